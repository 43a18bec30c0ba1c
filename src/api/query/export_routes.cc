#include <fmt/format.h>

#include <algorithm>

#include "api/query/reading_export.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "history/codec.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

// The LPs of one query share this many readings equally, whatever their rate.
constexpr std::size_t kMaxQueryReadingCount = 500'000;
// For one segment, whose result the protocol thread serializes in one step.
constexpr std::size_t kMaxSegmentReadingCount = 20'000;
constexpr Duration kMaxWindowLength = 30 * kSecond;
// After a complete window with fewer readings, the next has the maximal length.
constexpr std::size_t kMinWindowReadingCount = 4096;

// Its result is the time through which it is complete, or kMaxTime if that is
// `to`, followed by pb::Readings.
class WindowMapper : public SegmentMapper, private SegmentVisitor {
 public:
  WindowMapper(std::shared_ptr<const plant::PlantDefinition> plant,
               const MapArguments& arguments)
      : SegmentVisitor(select_readings(arguments.from, arguments.to)),
        plant_(std::move(plant)),
        filter_(decode_record<ReadingFilter>(arguments.argument)) {}

  SegmentVisitor& get_visitor() override { return *this; }
  std::optional<std::string> finish_mapping() override {
    return encode_record(complete_time_) + columns_.SerializeAsString();
  }

 private:
  void visit_readings(ReadingRange readings) override {
    for (const Reading& reading : readings) {
      if (reading.time > complete_time_) return;
      if (!filter_.matches_reading(*plant_, reading)) continue;
      append_reading(reading, columns_);
      if (++reading_count_ == filter_.max_count) {
        complete_time_ = reading.time;
        truncate_selection(complete_time_);
      }
    }
  }

  const std::shared_ptr<const plant::PlantDefinition> plant_;
  const ReadingFilter filter_;
  pb::Readings columns_;
  std::uint32_t reading_count_ = 0;
  Time complete_time_ = kMaxTime;
};

// Returns the time through which the results of one LP are complete.
Time get_complete_time(const std::vector<std::string>& segments) {
  Time time = kMaxTime;
  for (const std::string& segment : segments) {
    time = std::min(time, decode_record<Time>(segment));
  }
  return time;
}

struct Window {
  // In ReadingOrder.
  std::vector<Reading> readings;
  Time end_time = 0;
};

Window merge_window(const HistoryResult& lps, Time end_time) {
  Window window{.end_time = end_time};
  for (const auto& segments : lps) {
    window.end_time = std::min(window.end_time, get_complete_time(segments));
  }
  for (const auto& segments : lps) {
    for (const std::string& segment : segments) {
      pb::Readings columns;
      TWINWARP_CHECK(columns.ParseFromArray(segment.data() + sizeof(Time),
                                            segment.size() - sizeof(Time)));
      for (const Reading& reading : unpack_readings(columns)) {
        if (reading.time <= window.end_time) window.readings.push_back(reading);
      }
    }
  }
  std::sort(window.readings.begin(), window.readings.end(), ReadingOrder());
  return window;
}

// GET /v1/readings.
class HistoryExport : public ReadingExport {
 public:
  HistoryExport(ApiContext& context, ExportSelection selection,
                Interval interval, std::shared_ptr<RequestControl> client,
                Quota::Reservation reservation)
      : ReadingExport(context, std::move(selection), std::move(reservation)),
        remaining_(interval),
        client_(std::move(client)) {}

 private:
  void read_next_window(const Callback<std::string>& done) override {
    if (remaining_.from == remaining_.to) return done("");
    read_window(get_selection().lps, 1, done);
  }

  std::shared_ptr<HistoryExport> share_export() {
    return {shared_from_this(), this};
  }

  Time get_window_end() const {
    return std::min(remaining_.to, remaining_.from + window_length_);
  }

  void read_window(const std::vector<LpIndex>& lps, int attempt,
                   const Callback<std::string>& done) {
    ReadingFilter filter = get_selection().filter;
    filter.max_count = std::clamp<std::size_t>(
        kMaxQueryReadingCount / lps.size(), 1, kMaxSegmentReadingCount);
    get_context().service.query_history(
        {"readings", encode_record(filter), remaining_.from, get_window_end(),
         lps, /*is_point_query=*/false, client_},
        [self = share_export(), lps, attempt,
         done](absl::StatusOr<HistoryResult> results) {
          if (results.ok())
            return self->accept_results(lps, *std::move(results), done);
          self->retry_window(results.status(), attempt, done, [=] {
            self->read_window(lps, attempt + 1, done);
          });
        });
  }

  // A few busy LPs would shorten the window of all, so they are read again,
  // each with a larger share.
  void accept_results(const std::vector<LpIndex>& lps, HistoryResult results,
                      const Callback<std::string>& done) {
    const auto is_complete = [](const std::vector<std::string>& segments) {
      return get_complete_time(segments) == kMaxTime;
    };
    const bool repeats_query =
        lps.size() > kMaxQueryReadingCount / kMaxSegmentReadingCount &&
        2 * std::ranges::count_if(results, is_complete) > std::ssize(lps);
    std::vector<LpIndex> busy_lps;
    for (std::size_t index = 0; index < lps.size(); ++index) {
      if (repeats_query && !is_complete(results[index])) {
        busy_lps.push_back(lps[index]);
      } else {
        results_.push_back(std::move(results[index]));
      }
    }
    if (!busy_lps.empty()) return read_window(busy_lps, 1, done);
    get_context().query_worker.run_task(
        [results = std::exchange(results_, {}), end_time = get_window_end()] {
          return merge_window(results, end_time);
        },
        [self = share_export(), done](Window window) {
          self->advance_window(window);
          self->send_window(std::move(window.readings), done);
        });
  }

  void advance_window(const Window& window) {
    const Duration length = window.end_time - remaining_.from;
    window_length_ = std::min(
        kMaxWindowLength,
        window.end_time == get_window_end() &&
                window.readings.size() < kMinWindowReadingCount
            ? kMaxWindowLength
            : std::max(length + length / 4 + kMillisecond, window_length_ / 4));
    remaining_.from = window.end_time;
  }

  // What has yet to be read.
  Interval remaining_;
  const std::shared_ptr<RequestControl> client_;
  Duration window_length_ = kMaxWindowLength;
  // Of the window that is being read.
  HistoryResult results_;
};

absl::Status get_readings(ApiContext& context, HttpRequest& request,
                          const Responder& responder) {
  return confirm_interval(
      context, request, kMaxTime, responder, [=, &context](Interval interval) {
        TWINWARP_ASSIGN_OR_RETURN(
            const ExportSelection selection,
            parse_export_selection(context, request, interval));
        const std::size_t reading_count =
            std::min(kMaxQueryReadingCount,
                     selection.lps.size() * kMaxSegmentReadingCount);
        const auto start = [=, &context](Quota::Reservation reservation) {
          std::make_shared<HistoryExport>(context, selection, interval,
                                          responder.get_client(),
                                          std::move(reservation))
              ->start_response(responder);
        };
        reserve_query_memory(context, reading_count * kBytesPerExportedReading,
                             responder.on_result<Quota::Reservation>(start));
        return absl::OkStatus();
      });
}

}  // namespace

void add_export_routes(ApiContext& context) {
  context.service.register_history_function(
      "readings", {.create_mapper =
                       [&context](const MapArguments& arguments) {
                         return std::make_unique<WindowMapper>(
                             context.get_plant(), arguments);
                       },
                   .needs_model = false});
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/readings",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "sensor", "object"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_readings)});
}

}  // namespace twinwarp
