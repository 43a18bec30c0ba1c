#include "api/query/reading_windows.h"
#include "api/query/trend.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "http/request_parsing.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

constexpr Duration kDefaultTrendLength = 8 * kHour;
constexpr Duration kDefaultTrendStep = kMinute;
constexpr char kLastReadingsFunction[] = "last_readings";

// Returns the entries of the sensor in the argument.
std::string select_last_readings(const LpState& state,
                                 const MapArguments& arguments) {
  const auto sensor = decode_record<SensorIndex>(arguments.argument);
  std::string bytes;
  for (const Reading& reading : state.last_readings) {
    if (reading.sensor == sensor) append_record(bytes, reading);
  }
  return bytes;
}

// Aggregates the windows of an export, so the trend does not depend on how the
// history is stored.
struct TrendReader : std::enable_shared_from_this<TrendReader> {
  TrendReader(ApiContext& api_context, Responder request_responder,
              ExportSelection sensor, Trend empty_trend, Interval interval)
      : context(api_context),
        responder(std::move(request_responder)),
        selection(std::move(sensor)),
        trend(std::move(empty_trend)),
        start_time(interval.from),
        windows(std::make_shared<ReadingWindows>(context, selection, interval,
                                                 responder.get_client())) {}

  // The interval may begin within an outage of the sensor `name`.
  void start_reading(const std::string& name, Quota::Reservation granted) {
    reservation = std::move(granted);
    const auto plant = context.get_plant();
    // The sensor may get that name within the interval.
    const std::optional<SensorIndex> sensor =
        selection.filter.sensor != ReadingFilter::kAny
            ? selection.filter.sensor
            : plant::find_sensor(*plant, name,
                                 plant->find_revision(start_time));
    if (!sensor) return read_next_window();
    context.service.query_history(
        {kLastReadingsFunction,
         encode_record(*sensor),
         start_time,
         start_time,
         {context.service.get_model().get_sensor_lp(*sensor)},
         /*is_point_query=*/true,
         responder.get_client()},
        responder.on_result<HistoryResult>(
            [self = shared_from_this()](const HistoryResult& lps) {
              self->trend.set_last_readings(self->start_time,
                                            decode_records<Reading>(lps.at(0)));
              self->read_next_window();
            }));
  }

  void read_next_window() {
    if (windows->is_complete()) {
      return context.query_worker.respond_from_worker(
          responder, [self = shared_from_this()] {
            return HttpResponse{.body = self->trend.format_json()};
          });
    }
    windows->read_window(responder.on_result<std::vector<Reading>>(
        std::bind_front(&TrendReader::add_window, shared_from_this())));
  }

  void add_window(std::vector<Reading> readings) {
    context.query_worker.run_task(
        [this, plant = context.get_plant(), readings = std::move(readings)] {
          for (const Reading& reading : readings) {
            if (selection.matches_names(*plant, reading))
              trend.add_reading(reading);
          }
          return true;
        },
        [self = shared_from_this()](bool /*unused*/) {
          self->read_next_window();
        });
  }

  ApiContext& context;
  const Responder responder;
  const ExportSelection selection;
  Trend trend;
  const Time start_time;
  const std::shared_ptr<ReadingWindows> windows;
  Quota::Reservation reservation;
};

absl::Status get_trend(ApiContext& context, HttpRequest& request,
                       const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const auto requested_step,
                            parse_duration_parameter(request, "step"));
  TWINWARP_ASSIGN_OR_RETURN(const auto from,
                            parse_time_parameter(request, "from"));
  const Duration step = requested_step.value_or(kDefaultTrendStep);
  if (step == 0) return absl::InvalidArgumentError("step must be positive");
  return confirm_interval(
      context, request, kDefaultTrendLength, responder,
      [=, &context, name = request.path_parameter](Interval interval) {
        TWINWARP_ASSIGN_OR_RETURN(
            const ExportSelection selection,
            select_exported_readings(context, name, std::nullopt, interval));
        // The steps stay aligned with a `from` before the start time.
        const Duration offset = (interval.from % step -
                                 from.value_or(interval.from) % step + step) %
                                step;
        const Interval steps{interval.from - offset, interval.to};
        TWINWARP_ASSIGN_OR_RETURN(const std::size_t trend_bytes,
                                  Trend::estimate_bytes(steps, step));
        reserve_query_memory(
            context, ReadingWindows::get_max_bytes(selection) + trend_bytes,
            responder.on_result<Quota::Reservation>(
                [=, &context](Quota::Reservation reservation) {
                  std::make_shared<TrendReader>(context, responder, selection,
                                                Trend(steps, step), interval)
                      ->start_reading(name, std::move(reservation));
                }));
        return absl::OkStatus();
      });
}

}  // namespace

void add_trend_routes(ApiContext& context) {
  context.service.register_history_function(
      kLastReadingsFunction,
      {.create_mapper = std::bind_front(
           create_state_mapper, StateSelection{.has_last_readings = true},
           select_last_readings),
       .needs_model = false});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/sensors/{name}/trend",
                            .role = Role::kRead,
                            .query_parameters = {"from", "to", "step"},
                            .confirmation = Confirmation::kBeforeRefusal,
                            .handler = bind_context(context, get_trend)});
}

}  // namespace twinwarp
