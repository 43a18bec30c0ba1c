#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "base/record_codec.h"
#include "http/request_parsing.h"
#include "query/kpi_accumulator.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr Duration kDefaultKpiLength = 8 * kHour;
// Each step restores the whole plant once.
constexpr std::int64_t kMaxStepCount = 48;
// Reads the samples of a KpiAccumulator from history.
class KpiReader : public std::enable_shared_from_this<KpiReader> {
 public:
  KpiReader(ApiContext& context, Responder responder,
            std::optional<ObjectIndex> object, Interval interval,
            std::optional<Duration> step)
      : context_(context),
        responder_(std::move(responder)),
        object_(object),
        accumulator_(context.service.get_genesis(), object, interval.from,
                     interval.to, step) {}

  void read_next_sample() {
    const KpiAccumulator::Sample* sample = accumulator_.find_next_sample();
    if (sample == nullptr) return send_report();
    PlantQuery query =
        object_ ? create_object_query(context_, "object_kpis", *object_)
                : PlantQuery{.function = "kpis"};
    query.reads_migrated_state =
        sample->kind == KpiAccumulator::SampleKind::kAfterSwitch;
    query_plant(context_, responder_.get_client(), {.time = sample->time},
                query,
                responder_.on_result<PlantAnswer>(std::bind_front(
                    &KpiReader::add_sample, shared_from_this())));
  }

 private:
  void add_sample(PlantAnswer answer) {
    context_.query_worker.run_task(
        [self = shared_from_this(), answer = std::move(answer)] {
          KpiSample sample;
          for (const std::string& result : answer.results) {
            TWINWARP_ASSIGN_OR_RETURN(const auto lp, decode_kpi_sample(result));
            sample.merge(lp);
          }
          self->accumulator_.add_sample(*answer.plant, sample);
          return absl::OkStatus();
        },
        [self = shared_from_this()](const absl::Status& status) {
          status.ok() ? self->read_next_sample()
                      : self->responder_.send_error(status);
        });
  }

  void send_report() {
    context_.query_worker.respond_from_worker(
        responder_, [self = shared_from_this()] {
          json body = self->accumulator_.take_report();
          body["consistency"] = "committed";
          return create_json_response(body);
        });
  }

  ApiContext& context_;
  const Responder responder_;
  const std::optional<ObjectIndex> object_;
  KpiAccumulator accumulator_;
};

absl::Status get_kpis(ApiContext& context, HttpRequest& request,
                      const Responder& responder) {
  const std::optional<std::string> name(request.find_query("object"));
  TWINWARP_ASSIGN_OR_RETURN(const auto step,
                            parse_duration_parameter(request, "step"));
  return confirm_interval(
      context, request, kDefaultKpiLength, responder,
      [&context, responder, name, step](Interval interval) {
        std::optional<ObjectIndex> object;
        if (name) {
          TWINWARP_ASSIGN_OR_RETURN(object,
                                    resolve_object(context, *name, interval));
        }
        const Duration length = interval.to - interval.from;
        if (step && *step <= (length - 1) / kMaxStepCount) {
          return absl::InvalidArgumentError(fmt::format(
              "step={} divides the interval of {} into more than {} steps",
              format_duration(*step), format_duration(length), kMaxStepCount));
        }
        std::make_shared<KpiReader>(context, responder, object, interval, step)
            ->read_next_sample();
        return absl::OkStatus();
      });
}

}  // namespace

void add_kpi_routes(ApiContext& context) {
  register_snapshot_function(
      context, "kpis",
      [](const PlantVersion& plant, const Snapshot& snapshot,
         std::string_view /*argument*/) {
        return encode_kpi_sample(
            take_kpi_sample(plant, snapshot, std::nullopt));
      });
  register_snapshot_function(
      context, "object_kpis",
      [](const PlantVersion& plant, const Snapshot& snapshot,
         std::string_view argument) {
        const auto object = decode_record<ObjectIndex>(argument);
        return encode_kpi_sample(take_kpi_sample(plant, snapshot, object));
      });
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/kpis",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "step", "object"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_kpis)});
}

}  // namespace twinwarp
