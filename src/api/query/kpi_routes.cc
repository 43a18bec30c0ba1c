#include <nlohmann/json.hpp>

#include "api/query/kpi_reader.h"
#include "api/query/loss_routes.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

// Reports the plant and its areas, or one object.
class ReportReader : public KpiReader {
 public:
  ReportReader(ApiContext& context, Responder responder,
               std::optional<ObjectIndex> object, Interval interval,
               std::optional<Duration> step)
      : KpiReader(context, std::move(responder),
                  object ? create_object_query(context, "object_kpis", *object)
                         : PlantQuery{.function = "kpis"}),
        accumulator_(context.service.get_genesis(), object, interval.from,
                     interval.to, step) {}

 private:
  std::vector<KpiAccumulator::Sample> list_samples() const override {
    return accumulator_.get_samples();
  }

  absl::Status add_sample(const PlantAnswer& answer) override {
    KpiSample sample;
    for (const std::string& result : answer.results) {
      TWINWARP_ASSIGN_OR_RETURN(const auto lp, decode_kpi_sample(result));
      sample.merge(lp);
    }
    accumulator_.add_sample(*answer.plant, sample);
    return absl::OkStatus();
  }

  HttpResponse create_response() override {
    nlohmann::json body = accumulator_.take_report();
    body["consistency"] = "committed";
    return create_json_response(body);
  }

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
        TWINWARP_RETURN_IF_ERROR(count_kpi_steps(interval, step).status());
        std::make_shared<ReportReader>(context, responder, object, interval,
                                       step)
            ->start_reading();
        return absl::OkStatus();
      });
}

}  // namespace

void add_kpi_routes(ApiContext& context) {
  add_loss_routes(context);
  add_station_kpi_routes(context);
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
