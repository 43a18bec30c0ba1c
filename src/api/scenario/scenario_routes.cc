#include "api/scenario/scenario_routes.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "api/scenario/due_order_json.h"
#include "api/scenario/forecast_record_json.h"
#include "api/scenario/scenario_csv.h"
#include "api/scenario/scenario_history.h"
#include "api/scenario/scenario_json.h"
#include "api/scenario/scenario_list.h"
#include "api/scenario/scenario_result_json.h"
#include "api/scenario/scenario_text.h"
#include "api/scenario/threshold_json.h"
#include "flow/overload_error.h"
#include "http/access_control.h"
#include "http/request_parsing.h"
#include "model/revision/plant_source.h"
#include "plant/definition/names.h"
#include "plant/kpi/state_json.h"
#include "plant/kpi/undetermined.h"
#include "scenario/change_memory.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

using nlohmann::json;
using OptionalArea = std::optional<plant::AreaIndex>;
using AreaName = std::optional<std::string>;

struct ScenarioApi {
  ApiContext& context;
  ScenarioService& scenarios;
  std::shared_ptr<Quota> pending_bytes =
      std::make_shared<Quota>(kMaxBufferedBodyBytes);
  // For what the edited plants that are being validated add to the live one.
  std::shared_ptr<Quota> edit_bytes = std::make_shared<Quota>(
      context.service.get_memory_account().get_budget_bytes() / 2);
};

pb::ScenarioRead::Detail get_detail(const AreaName& area) {
  return area ? pb::ScenarioRead::AREA_SERIES : pb::ScenarioRead::RESULT;
}

absl::StatusOr<std::string> parse_id(const HttpRequest& request) {
  const std::string& id = request.path_parameter;
  if (id.find_first_not_of(kScenarioIdCharacters) == std::string::npos)
    return id;
  return absl::NotFoundError(
      fmt::format("no scenario has id={}", quote_text(id)));
}

absl::Status check_revision(const ScenarioApi& api, std::uint32_t revision) {
  if (revision <= api.context.get_plant()->revision) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("this node lacks revision={} of the plant", revision));
}

// Returns a callback that answers with render(plant, record, area_index), on a
// worker thread. `plant` is the simulated one, which must have `area`.
template <typename Render>
Callback<pb::ScenarioRecord> render_record(const ScenarioApi& api,
                                           const Responder& responder,
                                           const AreaName& area,
                                           Render render) {
  return responder.on_result<pb::ScenarioRecord>(
      [=](pb::ScenarioRecord received) {
        const auto record =
            std::make_shared<pb::ScenarioRecord>(std::move(received));
        if (const absl::Status status =
                check_revision(api, record->request().revision());
            !status.ok()) {
          return responder.send_error(status);
        }
        Quota::Reservation reservation;
        if (!reserve_read_memory(api.context, responder, record->ByteSizeLong(),
                                 reservation))
          return;
        const auto respond = [=](const SharedModel& model) {
          OptionalArea area_index;
          if (area) {
            area_index = plant::find_name<plant::AreaIndex>(
                model->get_plant().get_definition().areas, *area);
            if (!area_index) {
              return responder.send_error(
                  absl::InvalidArgumentError(fmt::format(
                      "area={} is not an area of that revision of the plant",
                      quote_text(*area))));
            }
          }
          api.context.scenario_workers.respond_from_worker(
              responder, [=, held = reservation] {
                return render(model->get_plant().get_definition(), *record,
                              area_index);
              });
        };
        const TwinService& twin = api.context.service;
        // A scenario may have failed because its edit does not apply.
        const bool needs_edit = area || !record->result().empty();
        twin.get_models().load_model(
            find_revision_id(twin.get_genesis(), record->request().fork_time()),
            responder.on_result<SharedModel>(respond),
            needs_edit ? record->request().plant_delta() : "");
      });
}

Callback<pb::ScenarioRecord> render_scenario(const ScenarioApi& api,
                                             const Responder& responder,
                                             const AreaName& area_name,
                                             bool has_full_detail = false) {
  return render_record(
      api, responder, area_name,
      [has_full_detail](const plant::PlantDefinition& plant,
                        const pb::ScenarioRecord& record, OptionalArea area) {
        json body = describe_scenario(record);
        if (has_full_detail)
          body["text"] = describe_request_text(record.request());
        body["result"] = describe_result(plant, record, area);
        // The answers for the results of earlier releases keep their members.
        if (body["result"].contains("is_settled") &&
            body["status"] != "running")
          body.update(plant::describe_undetermined_contents(plant));
        return create_json_response(body);
      });
}

void send_scenario_id(const Responder& responder,
                      const pb::ScenarioRecord& record) {
  const std::string& id = record.request().id();
  HttpResponse response = create_json_response({{"id", id}}, 202);
  response.headers.emplace_back("Location", "/v1/scenarios/" + id);
  responder.send_response(std::move(response));
}

void submit_scenario_request(const ScenarioApi& api, const Responder& responder,
                             const SubmissionId& submission,
                             pb::ScenarioRequest request) {
  if (const SharedToken& token = responder.get_client()->token;
      token && request.planner().empty()) {
    request.set_planner(token->name);
  }
  const auto send_id = std::bind_front(send_scenario_id, responder);
  read_scenario_history(api.context, responder, std::move(request),
                        [=](pb::ScenarioRequest complete_request) {
                          api.scenarios.submit_scenario(
                              std::move(complete_request),
                              responder.on_result<pb::ScenarioRecord>(send_id),
                              submission.request_id,
                              responder.get_client()->check_awaited,
                              submission.attempt);
                        });
}

absl::Status create_pending_bytes_error() {
  return create_overload_error("this node is reading other plant files");
}

// Reserves the memory in which the edited plant of `body` exceeds `plant`.
absl::StatusOr<Quota::Reservation> reserve_edit_memory(
    const ScenarioApi& api, const plant::PlantDefinition& plant,
    const ScenarioBody& body) {
  // Measured for an object, as the peak of create_plant_edit.
  constexpr std::size_t kBytesPerEntry = 2000;
  const std::size_t added_count =
      body.plant_entry_count -
      std::min(body.plant_entry_count,
               plant.objects.size() + plant.sensors.size());
  const std::size_t bytes = added_count * kBytesPerEntry;
  if (bytes > api.edit_bytes->get_limit()) {
    return absl::ResourceExhaustedError(fmt::format(
        "plant adds {} objects and sensors, which need {} MiB, and the memory "
        "budget allows {} MiB; add fewer, or raise the budget",
        added_count, bytes >> 20, api.edit_bytes->get_limit() >> 20));
  }
  if (auto reservation = api.edit_bytes->reserve_amount(bytes))
    return reservation;
  return create_pending_bytes_error();
}

// Parses `body` for the revision of the plant at `fork_time`.
void parse_scenario(const ScenarioApi& api, const Responder& responder,
                    const std::shared_ptr<const ScenarioBody>& body,
                    Time fork_time) {
  const auto parse_body = [=](const SharedPlantVersion& version,
                              const LiveParameters& live,
                              const std::vector<ScheduleOverride>& overrides) {
    const auto reservation =
        reserve_edit_memory(api, version->get_definition(), *body);
    if (!reservation.ok()) return responder.send_error(reservation.status());
    const auto submit =
        responder.on_result<pb::ScenarioRequest>(std::bind_front(
            submit_scenario_request, api, responder, body->submission));
    const pb::Genesis& genesis = api.context.service.get_genesis();
    ModelSource source;
    if (!body->plant_file.empty()) {
      source = create_model_source(genesis, get_newest_revision_id(genesis));
      source.deltas.resize(version->get_definition().revision);
    }
    api.context.scenario_workers.run_task(
        [=, source = std::move(source), held = *reservation] {
          return parse_scenario_request(version->get_definition(), source,
                                        fork_time, overrides, live, *body);
        },
        submit);
  };
  const auto read_overrides = [=](const SharedPlantVersion& version,
                                  const LiveParameters& live) {
    read_schedule_overrides(api.context, responder, version->get_definition(),
                            fork_time, body->needs_schedule,
                            std::bind_front(parse_body, version, live));
  };
  const auto read_parameters = [=](const SharedPlantVersion& version) {
    if (body->plant_file.empty()) return read_overrides(version, {});
    query_committed_parameters(api.context, responder.get_client(), fork_time,
                               responder.on_result<LiveParameters>(
                                   std::bind_front(read_overrides, version)));
  };
  load_plant_version(api.context, fork_time,
                     responder.on_result<SharedPlantVersion>(read_parameters));
}

// Calls `done` with the edited plant file of the scenario `id`.
void read_scenario_plant_file(const ScenarioApi& api, const std::string& id,
                              const Callback<std::string>& done) {
  const absl::Status error = absl::InvalidArgumentError(
      fmt::format("plant_scenario={} must be the ID of a stored scenario with "
                  "an edited plant",
                  quote_text(id)));
  if (id.find_first_not_of(kScenarioIdCharacters) != std::string::npos)
    return done(error);
  api.scenarios.read_scenario(
      id, pb::ScenarioRead::RESULT,
      [=](const absl::StatusOr<pb::ScenarioRecord>& record) {
        if (!record.ok())
          return done(absl::IsNotFound(record.status()) ? error
                                                        : record.status());
        const pb::ScenarioRequest& request = record->request();
        if (request.plant_delta().empty()) return done(error);
        if (const absl::Status status = check_revision(api, request.revision());
            !status.ok())
          return done(status);
        const pb::Genesis& genesis = api.context.service.get_genesis();
        ModelSource source = create_model_source(
            genesis, find_revision_id(genesis, request.fork_time()));
        source.deltas.push_back(request.plant_delta());
        api.context.scenario_workers.run_task(
            [source = std::move(source)]() -> absl::StatusOr<std::string> {
              TWINWARP_ASSIGN_OR_RETURN(const pb::RevisedPlant plant,
                                        read_revised_plant(source));
              return plant.file();
            },
            done);
      });
}

void submit_scenario_body(const ScenarioApi& api, const Responder& responder,
                          const SubmissionId& submission, std::string body_text,
                          const Quota::Reservation& reservation) {
  api.context.scenario_workers.run_task(
      [text = std::move(body_text)] { return split_scenario_body(text); },
      [=](absl::StatusOr<ScenarioBody> parts) {
        if (absl::IsResourceExhausted(parts.status())) {
          return responder.send_response(create_error_response(
              413, "too_large", std::string(parts.status().message())));
        }
        if (!parts.ok()) return responder.send_error(parts.status());
        parts->submission = submission;
        parts->change_memory_bytes = get_change_memory_bytes(
            api.context.service.get_memory_account().get_budget_bytes());
        const auto pending =
            std::make_shared<std::pair<ScenarioBody, Quota::Reservation>>(
                *std::move(parts), reservation);
        const std::shared_ptr<const ScenarioBody> body(pending,
                                                       &pending->first);
        const auto confirm_fork_time = [=] {
          confirm_time(api.context, body->fork_time, "at",
                       responder.on_result<Time>(std::bind_front(
                           parse_scenario, api, responder, body)));
        };
        if (body->plant_scenario.empty()) return confirm_fork_time();
        read_scenario_plant_file(
            api, body->plant_scenario,
            responder.on_result<std::string>([=](std::string file) {
              pending->second = api.pending_bytes->reserve_amount(file.size());
              if (!pending->second)
                return responder.send_error(create_pending_bytes_error());
              pending->first.plant_file = std::move(file);
              confirm_fork_time();
            }));
      });
}

absl::Status post_scenario(const ScenarioApi& api, HttpRequest& request,
                           const Responder& responder) {
  Quota::Reservation reservation =
      api.pending_bytes->reserve_amount(request.body.size());
  if (!reservation) return create_pending_bytes_error();
  const std::string request_id(request.find_query("request_id").value_or(""));
  // A body that was accepted may be invalid at a later commit point.
  api.scenarios.reserve_submission(
      request_id, [=, text = std::move(request.body)](
                      const absl::StatusOr<pb::ScenarioRecord>& record,
                      std::uint64_t attempt) mutable {
        if (record.ok()) return send_scenario_id(responder, *record);
        if (!absl::IsNotFound(record.status()))
          return responder.send_error(record.status());
        // After a 503 the attempt may still be accepted, so it keeps its
        // reservation until that expires.
        const Responder releasing_responder(
            [=](HttpResponse response) {
              if (response.status < 500)
                api.scenarios.release_submission(request_id, attempt);
              responder.send_response(std::move(response));
            },
            *responder.get_client());
        submit_scenario_body(api, releasing_responder, {request_id, attempt},
                             std::move(text),
                             std::exchange(reservation, nullptr));
      });
  return absl::OkStatus();
}

absl::Status list_scenarios(const ScenarioApi& api, HttpRequest& request,
                            const Responder& responder) {
  return send_scenario_list(api.context, api.scenarios, request, responder);
}

absl::Status get_scenario(const ScenarioApi& api, HttpRequest& request,
                          const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string id, parse_id(request));
  const AreaName area_name(request.find_query("area"));
  TWINWARP_ASSIGN_OR_RETURN(const bool has_full_detail,
                            parse_full_detail(request));
  TWINWARP_RETURN_IF_ERROR(api.context.service.check_quorum());
  api.scenarios.read_scenario(
      id, get_detail(area_name),
      render_scenario(api, responder, area_name, has_full_detail));
  return absl::OkStatus();
}

absl::Status delete_scenario(const ScenarioApi& api, HttpRequest& request,
                             const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string id, parse_id(request));
  api.scenarios.cancel_scenario(id,
                                render_scenario(api, responder, std::nullopt),
                                responder.get_client()->check_awaited);
  return absl::OkStatus();
}

absl::Status get_scenario_csv(const ScenarioApi& api, HttpRequest& request,
                              const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string id, parse_id(request));
  const auto render_csv = [id](const plant::PlantDefinition& plant,
                               const pb::ScenarioRecord& record,
                               OptionalArea /*area*/) {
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
                         is_result_partial(record) ? "-partial" : "")},
            {"Twinwarp-Consistency", "speculative"}}};
  };
  api.scenarios.read_scenario(
      id, pb::ScenarioRead::AREA_SERIES,
      render_record(api, responder, std::nullopt, render_csv));
  return absl::OkStatus();
}

absl::Status get_forecast(const ScenarioApi& api, HttpRequest& request,
                          const Responder& responder) {
  const AreaName area_name(request.find_query("area"));
  TWINWARP_ASSIGN_OR_RETURN(const Time now,
                            api.context.service.get_cluster_time());
  const auto render_forecast = [now](const plant::PlantDefinition& plant,
                                     const pb::ScenarioRecord& record,
                                     OptionalArea area) {
    const Time commit_point = record.request().fork_time();
    json body = plant::describe_undetermined_contents(plant);
    body.update({{"consistency", "speculative"},
                 {"commit_point", format_time(commit_point)},
                 {"age_seconds", static_cast<double>(std::max<Duration>(
                                     now - commit_point, 0)) /
                                     kSecond},
                 {"result", describe_result(plant, record, area)}});
    return create_json_response(body);
  };
  api.scenarios.read_forecast(
      get_detail(area_name),
      render_record(api, responder, area_name, render_forecast));
  return absl::OkStatus();
}

absl::Status get_forecast_record(const ScenarioApi& api, HttpRequest& request,
                                 const Responder& responder) {
  constexpr std::uint64_t kDefaultLength = 22;
  constexpr std::uint64_t kMaxLength = 100;
  TWINWARP_ASSIGN_OR_RETURN(
      const auto limit,
      parse_integer_parameter(request, "limit", 1, kMaxLength));
  api.scenarios.list_forecasts(
      limit.value_or(kDefaultLength),
      responder.on_result<pb::ScenarioRecords>([=](pb::ScenarioRecords list) {
        api.context.scenario_workers.respond_from_worker(
            responder, [list = std::move(list)] {
              return create_json_response(describe_forecast_record(list));
            });
      }));
  return absl::OkStatus();
}

void query_forecast(const ScenarioApi& api, Time time, const PlantQuery& query,
                    Callback<PlantAnswer> done) {
  pb::ForecastQuery message;
  message.set_function(query.function);
  message.set_argument(query.argument);
  message.set_time(time);
  message.set_fork_time(query.fork_time);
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
        if (absl::Status status = check_revision(api, answer->revision());
            !status.ok()) {
          return done(std::move(status));
        }
        complete_answer(api.context, answer->commit_point(),
                        {time,
                         answer->commit_point(),
                         {answer->values().begin(), answer->values().end()}},
                        [done](absl::StatusOr<PlantAnswer> completed) {
                          // A forecast has the current model version.
                          if (completed.ok()) {
                            completed->plant = std::make_shared<PlantVersion>(
                                completed->plant->share_definition());
                          }
                          done(std::move(completed));
                        });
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
  const auto plant = api.context.get_plant();
  const auto forecast =
      api.scenarios.read_local_forecast([&](const pb::ScenarioRecord& first) {
        return !plant->thresholds.empty() || has_due_orders(first);
      });
  if (!forecast) return;
  write_threshold_metrics(*plant, *forecast, writer);
  write_due_metrics(*forecast, writer);
}

}  // namespace

void add_scenario_routes(ApiContext& context, ScenarioService& scenarios) {
  const ScenarioApi api = {context, scenarios};
  const auto add_route = [&](const char* method, const char* pattern, Role role,
                             std::vector<std::string> parameters,
                             auto handler) {
    context.router.add_route(
        {.method = method,
         .pattern = pattern,
         .role = role,
         .query_parameters = std::move(parameters),
         .max_body_bytes = method == std::string_view("POST")
                               ? kMaxRequestWithPlantBytes
                               : kMaxRequestBytes,
         .confirmation = Confirmation::kBeforeRefusal,
         .handler = std::bind_front(handler, api)});
  };
  add_route("POST", "/v1/scenarios", Role::kPlan, {"request_id"},
            post_scenario);
  add_route("GET", "/v1/scenarios", Role::kRead, {"limit", "before", "search"},
            list_scenarios);
  add_route("GET", "/v1/scenarios/{id}", Role::kRead, {"area", "detail"},
            get_scenario);
  add_route("DELETE", "/v1/scenarios/{id}", Role::kPlan, {}, delete_scenario);
  add_route("GET", "/v1/scenarios/{id}/csv", Role::kRead, {}, get_scenario_csv);
  add_route("GET", "/v1/forecast", Role::kRead, {"area"}, get_forecast);
  add_route("GET", "/v1/forecast/record", Role::kRead, {"limit"},
            get_forecast_record);

  for (const auto& entry : context.snapshot_functions) {
    const bool reads_parts = entry.first == "object";
    const bool reads_statuses = entry.first == "map" || reads_parts;
    scenarios.register_forecast_function(
        entry.first, [function = entry.second, reads_statuses, reads_parts](
                         const PlantVersion& plant, const Snapshot& snapshot,
                         std::string_view argument) {
          if (!reads_statuses) return function(plant, snapshot, argument);
          Snapshot derived = plant::derive_transfer_activities(snapshot);
          if (reads_parts)
            derived = plant::derive_parts_in_transit(std::move(derived));
          return function(plant,
                          plant::derive_device_activities(
                              plant.get_definition(), std::move(derived)),
                          argument);
        });
  }
  register_scenario_history_function(context);
  context.query_forecast = std::bind_front(query_forecast, api);
  context.metric_sources.emplace_back(std::bind_front(write_metrics, api));
}

}  // namespace twinwarp
