#include "api/query/late_routes.h"

#include <fmt/format.h>

#include <algorithm>

#include "api/query/reading_export.h"
#include "cluster/settings.h"

namespace twinwarp {
namespace {

// GET /v1/late-readings.
class LateExport : public ReadingExport {
 public:
  LateExport(ApiContext& context, LateArchive& archive,
             ExportSelection selection, Interval interval,
             Quota::Reservation reservation)
      : ReadingExport(context, std::move(selection), std::move(reservation)),
        archive_(archive),
        begin_(get_first_position(interval.from + 1)),
        end_(get_first_position(interval.to + 1)) {}

 private:
  void read_next_window(const Callback<std::string>& done) override {
    begin_ == end_ ? done("") : read_window(1, done);
  }

  void read_window(int attempt, const Callback<std::string>& done) {
    archive_.read_window(create_late_read(begin_, end_),
                         [this, self = shared_from_this(), attempt,
                          done](absl::StatusOr<pb::LateWindow> window) {
                           if (window.ok())
                             return decode_window(*std::move(window), done);
                           retry_window(window.status(), attempt, done,
                                        [this, self, attempt, done] {
                                          read_window(attempt + 1, done);
                                        });
                         });
  }

  void decode_window(pb::LateWindow window, const Callback<std::string>& done) {
    const LatePosition end = unpack_position(window.end());
    get_context().query_worker.run_task(
        [window = std::move(window), begin = std::exchange(begin_, end), end,
         filter = get_selection().filter, plant = get_context().get_plant()] {
          std::vector<Reading> readings;
          for (const pb::LateBlock& page : window.pages()) {
            std::ranges::copy_if(
                decode_late_block(page).value(), std::back_inserter(readings),
                [&](const Reading& reading) {
                  const LatePosition position = compute_position(reading);
                  return begin <= position && position < end &&
                         filter.matches_reading(*plant, reading);
                });
            sort_distinct_readings(readings);
          }
          return readings;
        },
        [this, self = shared_from_this(), done](std::vector<Reading> readings) {
          send_window(std::move(readings), done);
        });
  }

  LateArchive& archive_;
  // Of what has yet to be read.
  LatePosition begin_;
  const LatePosition end_;
};

absl::Status get_late_readings(ApiContext& context, LateArchive& archive,
                               HttpRequest& request,
                               const Responder& responder) {
  return confirm_interval(
      context, request, kMaxTime, responder,
      [=, &context, &archive](Interval interval) {
        const Time floor =
            get_retention_floor(context.service.get_genesis().settings(),
                                context.service.get_statistics().commit_point);
        if (interval.from < floor) {
          return absl::OutOfRangeError(fmt::format(
              "from={} is before the retained history, which begins at {}",
              format_time(interval.from), format_time(floor)));
        }
        TWINWARP_ASSIGN_OR_RETURN(
            const ExportSelection selection,
            parse_export_selection(context, request, interval));
        const auto start = [=, &context,
                            &archive](Quota::Reservation reservation) {
          std::make_shared<LateExport>(context, archive, selection, interval,
                                       std::move(reservation))
              ->start_response(responder);
        };
        // The voters' pages may differ.
        reserve_query_memory(
            context, 3 * kMaxLatePageReadingCount * kBytesPerExportedReading,
            responder.on_result<Quota::Reservation>(start));
        return absl::OkStatus();
      });
}

absl::Status read_late_pages(LateArchive& archive, HttpRequest& request,
                             const Responder& responder) {
  pb::LateRead read;
  if (!read.ParseFromString(request.body))
    return absl::InvalidArgumentError("the body is not a twinwarp.pb.LateRead");
  archive.read_window(read, responder.on_result<pb::LateWindow>(
                                [responder](const pb::LateWindow& window) {
                                  responder.send_response(
                                      {.content_type = "application/x-protobuf",
                                       .body = window.SerializeAsString()});
                                }));
  return absl::OkStatus();
}

}  // namespace

void add_late_routes(ApiContext& context, LateArchive& archive) {
  context.admission.set_late_archive(archive);
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/late-readings",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "sensor", "object", "compression",
                            "format"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = std::bind_front(get_late_readings, std::ref(context),
                                  std::ref(archive))});
  context.router.add_route(
      {.method = "POST",
       .pattern = "/v1/late-pages",
       .max_body_bytes = 16 << 10,
       .allows_late_execution = true,
       .audit = Audit::kNone,
       .handler = std::bind_front(read_late_pages, std::ref(archive))});
}

}  // namespace twinwarp
