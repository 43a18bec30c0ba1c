#include "api/query/reading_windows.h"
#include "api/routes.h"

namespace twinwarp {
namespace {

// GET /v1/readings.
class HistoryExport : public ReadingExport {
 public:
  HistoryExport(ApiContext& context, const ExportSelection& selection,
                Interval interval, std::shared_ptr<RequestControl> client,
                Quota::Reservation reservation)
      : ReadingExport(context, selection, std::move(reservation)),
        windows_(std::make_shared<ReadingWindows>(context, selection, interval,
                                                  std::move(client))) {}

 private:
  void read_next_window(const Callback<std::string>& done) override {
    windows_->is_complete() ? done("") : read_window(1, done);
  }

  void read_window(int attempt, const Callback<std::string>& done) {
    windows_->read_window(
        [self = std::shared_ptr<HistoryExport>(shared_from_this(), this),
         attempt, done](absl::StatusOr<std::vector<Reading>> readings) {
          if (readings.ok())
            return self->send_window(*std::move(readings), done);
          self->retry_window(readings.status(), attempt, done,
                             [=] { self->read_window(attempt + 1, done); });
        });
  }

  const std::shared_ptr<ReadingWindows> windows_;
};

absl::Status get_readings(ApiContext& context, HttpRequest& request,
                          const Responder& responder) {
  return confirm_interval(
      context, request, kMaxTime, responder, [=, &context](Interval interval) {
        TWINWARP_ASSIGN_OR_RETURN(
            const ExportSelection selection,
            parse_export_selection(context, request, interval));
        const auto start = [=, &context](Quota::Reservation reservation) {
          std::make_shared<HistoryExport>(context, selection, interval,
                                          responder.get_client(),
                                          std::move(reservation))
              ->start_response(responder);
        };
        reserve_query_memory(context, ReadingWindows::get_max_bytes(selection),
                             responder.on_result<Quota::Reservation>(start));
        return absl::OkStatus();
      });
}

}  // namespace

void add_export_routes(ApiContext& context) {
  ReadingWindows::register_function(context);
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/readings",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "sensor", "object", "compression",
                            "format"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_readings)});
}

}  // namespace twinwarp
