#include "api/scenario_routes.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/scenario_csv.h"
#include "api/scenario_json.h"
#include "api/scenario_list.h"
#include "api/scenario_result_json.h"
#include "api/scenario_text.h"
#include "http/request_parsing.h"
#include "plant/kpi/state_json.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

using nlohmann::json;
using OptionalArea = std::optional<plant::AreaIndex>;

struct ScenarioApi {
  ApiContext& context;
  ScenarioService& scenarios;
};

pb::ScenarioRead::Detail get_detail(OptionalArea area) {
  return area ? pb::ScenarioRead::AREA_SERIES : pb::ScenarioRead::RESULT;
}

absl::StatusOr<std::string> parse_id(const HttpRequest& request) {
  const std::string& id = request.path_parameter;
  if (id.find_first_not_of(kScenarioIdCharacters) == std::string::npos)
    return id;
  return absl::NotFoundError(
      fmt::format("no scenario has id={}", quote_text(id)));
}

// Returns a callback that answers with `render(record)`, on a worker thread.
template <typename Render>
Callback<pb::ScenarioRecord> render_record(const ScenarioApi& api,
                                           const Responder& responder,
                                           Render render) {
  return responder.on_result<pb::ScenarioRecord>(
      [&workers = api.context.workers, responder,
       render](pb::ScenarioRecord record) {
        workers.respond_from_worker(
            responder,
            [render, record = std::move(record)] { return render(record); });
      });
}

Callback<pb::ScenarioRecord> render_scenario(const ScenarioApi& api,
                                             const Responder& responder,
                                             OptionalArea area,
                                             bool has_full_detail = false) {
  return render_record(api, responder,
                       [&plant = api.context.plant, area,
                        has_full_detail](const pb::ScenarioRecord& record) {
                         json body = describe_scenario(record);
                         if (has_full_detail)
                           body["text"] =
                               describe_request_text(record.request());
                         body["result"] = describe_result(plant, record, area);
                         return create_json_response(body);
                       });
}

void submit_scenario_request(const ScenarioApi& api, const Responder& responder,
                             pb::ScenarioRequest request) {
  const auto send_id = [responder](const pb::ScenarioRecord& record) {
    const std::string& id = record.request().id();
    HttpResponse response = create_json_response({{"id", id}}, 202);
    response.headers.emplace_back("Location", "/v1/scenarios/" + id);
    responder.send_response(std::move(response));
  };
  const auto time = request.has_fork_time() ? std::optional(request.fork_time())
                                            : std::nullopt;
  confirm_time(api.context, time, "at",
               responder.on_result<Time>(
                   [api, responder, send_id,
                    request = std::move(request)](Time fork_time) mutable {
                     request.set_fork_time(fork_time);
                     api.scenarios.submit_scenario(
                         std::move(request),
                         responder.on_result<pb::ScenarioRecord>(send_id));
                   }));
}

absl::Status post_scenario(const ScenarioApi& api, HttpRequest& request,
                           const Responder& responder) {
  api.context.workers.run_task(
      [&plant = api.context.plant, body = std::move(request.body)] {
        return parse_scenario_request(plant, body);
      },
      responder.on_result<pb::ScenarioRequest>(
          std::bind_front(submit_scenario_request, api, responder)));
  return absl::OkStatus();
}

absl::Status list_scenarios(const ScenarioApi& api, HttpRequest& request,
                            const Responder& responder) {
  return send_scenario_list(api.context.workers, api.scenarios, request,
                            responder);
}

absl::Status get_scenario(const ScenarioApi& api, HttpRequest& request,
                          const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string id, parse_id(request));
  TWINWARP_ASSIGN_OR_RETURN(const OptionalArea area,
                            parse_area(api.context, request));
  TWINWARP_ASSIGN_OR_RETURN(const bool has_full_detail,
                            parse_full_detail(request));
  api.scenarios.read_scenario(
      id, get_detail(area),
      render_scenario(api, responder, area, has_full_detail));
  return absl::OkStatus();
}

absl::Status delete_scenario(const ScenarioApi& api, HttpRequest& request,
                             const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string id, parse_id(request));
  api.scenarios.cancel_scenario(id,
                                render_scenario(api, responder, std::nullopt));
  return absl::OkStatus();
}

absl::Status get_scenario_csv(const ScenarioApi& api, HttpRequest& request,
                              const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string id, parse_id(request));
  const auto render_csv = [&plant = api.context.plant,
                           id](const pb::ScenarioRecord& record) {
    if (record.result().empty()) {
      return create_error_response(
          409, "conflict",
          fmt::format("scenario id={} has no completed replication", id));
    }
    return HttpResponse{
        .content_type = "text/csv; charset=utf-8",
        .body = format_scenario_csv(plant, record),
        .headers = {
            {"Content-Disposition",
             fmt::format("attachment; filename=\"scenario-{}{}.csv\"", id,
                         is_result_partial(record) ? "-partial" : "")}}};
  };
  api.scenarios.read_scenario(id, pb::ScenarioRead::AREA_SERIES,
                              render_record(api, responder, render_csv));
  return absl::OkStatus();
}

absl::Status get_forecast(const ScenarioApi& api, HttpRequest& request,
                          const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const OptionalArea area,
                            parse_area(api.context, request));
  const auto render_forecast = [&plant = api.context.plant, area,
                                now = api.context.clock.get_wall_time()](
                                   const pb::ScenarioRecord& record) {
    const Time commit_point = record.request().fork_time();
    return create_json_response(
        {{"consistency", "speculative"},
         {"commit_point", format_time(commit_point)},
         {"age_seconds",
          static_cast<double>(std::max<Duration>(now - commit_point, 0)) /
              kSecond},
         {"result", describe_result(plant, record, area)}});
  };
  api.scenarios.read_forecast(get_detail(area),
                              render_record(api, responder, render_forecast));
  return absl::OkStatus();
}

void query_forecast(const ScenarioApi& api, Time time, const PlantQuery& query,
                    Callback<PlantAnswer> done) {
  pb::ForecastQuery message;
  message.set_function(query.function);
  message.set_argument(query.argument);
  message.set_time(time);
  message.mutable_lps()->Add(query.lps.begin(), query.lps.end());
  api.scenarios.query_forecast(
      message, [api, time, query, done = std::move(done)](
                   const absl::StatusOr<pb::ForecastAnswer>& answer) {
        if (absl::IsFailedPrecondition(answer.status())) {
          // The time was committed while the query was on its way.
          return query_plant(api.context, /*client=*/nullptr, {.time = time},
                             query,
                             [done](absl::StatusOr<PlantAnswer> committed) {
                               if (committed.ok())
                                 committed->commit_point = committed->time;
                               done(std::move(committed));
                             });
        }
        if (!answer.ok()) return done(answer.status());
        done(PlantAnswer{time,
                         answer->commit_point(),
                         {answer->values().begin(), answer->values().end()},
                         &api.context.service.get_model().get_plant()});
      });
}

void write_metrics(const ScenarioApi& api, MetricWriter& writer) {
  const ScenarioStatistics statistics = api.scenarios.get_statistics();
  writer.add_gauge(
      "unfinished_scenarios",
      "Queued and running what-ifs; 0 except on the scheduler's node.",
      static_cast<double>(statistics.unfinished_scenario_count));
  writer.add_gauge("scenario_workers",
                   "What-if and forecast runs on this node.",
                   static_cast<double>(statistics.active_worker_count));
  writer.add_gauge("scenario_baselines", "Baselines in this node's cache.",
                   static_cast<double>(statistics.baseline_count));
}

}  // namespace

void add_scenario_routes(ApiContext& context, ScenarioService& scenarios) {
  const ScenarioApi api = {context, scenarios};
  const auto add_route = [&](const char* method, const char* pattern, Role role,
                             std::vector<std::string> parameters,
                             auto handler) {
    context.router.add_route({.method = method,
                              .pattern = pattern,
                              .role = role,
                              .query_parameters = std::move(parameters),
                              .max_body_bytes = kMaxRequestBytes,
                              .handler = std::bind_front(handler, api)});
  };
  add_route("POST", "/v1/scenarios", Role::kPlan, {}, post_scenario);
  add_route("GET", "/v1/scenarios", Role::kRead, {"limit", "before", "search"},
            list_scenarios);
  add_route("GET", "/v1/scenarios/{id}", Role::kRead, {"area", "detail"},
            get_scenario);
  add_route("DELETE", "/v1/scenarios/{id}", Role::kPlan, {}, delete_scenario);
  add_route("GET", "/v1/scenarios/{id}/csv", Role::kRead, {}, get_scenario_csv);
  add_route("GET", "/v1/forecast", Role::kRead, {"area"}, get_forecast);

  const PlantVersion& plant = context.service.get_model().get_plant();
  for (const auto& entry : context.snapshot_functions) {
    const bool reads_statuses = entry.first == "map" || entry.first == "object";
    scenarios.register_forecast_function(
        entry.first, [&plant, function = entry.second, reads_statuses](
                         const Snapshot& snapshot, std::string_view argument) {
          if (!reads_statuses) return function(plant, snapshot, argument);
          return function(
              plant,
              plant::derive_device_activities(plant.get_definition(), snapshot),
              argument);
        });
  }
  context.query_forecast = std::bind_front(query_forecast, api);
  context.metric_sources.emplace_back(std::bind_front(write_metrics, api));
}

}  // namespace twinwarp
