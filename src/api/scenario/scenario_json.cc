#include "api/scenario/scenario_json.h"

#include <simdjson.h>

#include <array>
#include <limits>

#include "api/scenario/scenario_question.h"
#include "api/scenario/scenario_text.h"
#include "api/scenario/study_json.h"
#include "api/scenario/threshold_json.h"
#include "http/request_parsing.h"
#include "model/revision/plant_edit.h"
#include "plant/changes/changes.h"
#include "plant/definition/event_rate.h"
#include "plant/definition/names.h"
#include "scenario/change_memory.h"
#include "scenario/extension.h"
#include "scenario/request.h"
#include "scenario/study.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// In the order of pb::ScenarioRequest::Engine.
constexpr std::array<std::string_view, 3> kEngineNames = {"auto", "sequential",
                                                          "time_warp"};

// For a request with a precision or a study.
constexpr std::uint32_t kDefaultMaxReplicationCount = 30;

absl::Status parse_target(const json& object, pb::ScenarioTarget& target) {
  FieldParser fields(object, "target.", {"kpi", "area", "at_least", "at_most"});
  target.set_kpi(fields.parse_string("kpi").value_or(""));
  target.set_area(fields.parse_string("area").value_or(""));
  if (const auto bound = fields.parse_number("at_least"))
    target.set_at_least(*bound);
  if (const auto bound = fields.parse_number("at_most"))
    target.set_at_most(*bound);
  return fields.get_status();
}

absl::Status parse_precision(const json& object,
                             pb::ScenarioPrecision& precision) {
  FieldParser fields(object, "precision.", {"kpi", "half_width"});
  precision.set_kpi(fields.parse_string("kpi").value_or(""));
  const auto half_width = fields.parse_number("half_width");
  if (!half_width) fields.refuse_field("half_width", "a positive number");
  precision.set_half_width(half_width.value_or(0));
  return fields.get_status();
}

void parse_experiment(FieldParser& fields, pb::ScenarioRequest& request) {
  if (const auto extension = fields.parse_duration_field("extension"))
    request.set_extension(*extension);
  if (const auto interval = fields.parse_duration_field("sample_interval")) {
    request.set_sample_interval(*interval);
  }
  if (const auto seed = fields.parse_integer(
          "seed", 0, std::numeric_limits<std::uint64_t>::max())) {
    request.set_seed(*seed);
  }
  request.set_replication_count(
      fields.parse_integer("replications", 1, kMaxReplicationCount)
          .value_or(request.has_precision() || request.has_study()
                        ? kDefaultMaxReplicationCount
                        : 1));
  const std::string parameters =
      fields.parse_string("parameters").value_or("estimated");
  if (parameters != "estimated" && parameters != "modeled")
    fields.refuse_field("parameters", "estimated or modeled");
  request.set_uses_modeled_parameters(parameters == "modeled");
  const bool is_comparison = !request.alternatives().empty();
  const json* const flag =
      fields.find_field("baseline", &json::is_boolean, "true or false");
  request.set_includes_baseline(flag != nullptr ? flag->get<bool>()
                                                : is_comparison);
  if (is_comparison && !request.includes_baseline())
    fields.refuse_field("baseline", "true with alternatives or sweep");
  if (request.has_study() && request.includes_baseline())
    fields.refuse_field("baseline", "false with sensitivity or search");
}

void parse_execution(FieldParser& fields, pb::ScenarioRequest& request) {
  request.set_name(fields.parse_string("name").value_or(""));
  request.set_planner(fields.parse_string("planner").value_or(""));
  const auto engine = plant::find_name<pb::ScenarioRequest::Engine>(
      kEngineNames, fields.parse_string("engine").value_or("auto"));
  if (!engine) {
    fields.refuse_field(
        "engine", fmt::format("one of {}", fmt::join(kEngineNames, ", ")));
  }
  request.set_engine(engine.value_or(pb::ScenarioRequest::AUTOMATIC));
  request.set_worker_count(
      fields.parse_integer("workers", 2, kMaxWorkerCount).value_or(0));
}

json describe_request(const pb::ScenarioRequest& request) {
  json description = {
      {"name", request.name()},
      {"planner", request.planner()},
      {"at", format_time(request.fork_time())},
      {"sample_interval", format_duration(request.sample_interval())},
      {"seed", request.seed()},
      {"replications", request.replication_count()},
      {"baseline", request.includes_baseline()},
      {"changes", request.changes().empty() ? json::array()
                                            : json::parse(request.changes())},
      {"engine", kEngineNames.at(request.engine())}};
  const plant::Interval window = get_window(request);
  if (request.has_window_start()) {
    description["window"] = {{"from", format_time(window.begin)},
                             {"to", format_time(window.end)}};
  } else {
    description["horizon"] = format_duration(window.end - window.begin);
  }
  if (request.has_extension() && !request.settling().is_extensible())
    description["extension"] = format_duration(request.extension());
  for (const pb::ScenarioAlternative& alternative : request.alternatives()) {
    description["alternatives"].push_back(
        {{"name", alternative.name()},
         {"changes", json::parse(alternative.changes())}});
  }
  if (request.uses_modeled_parameters()) description["parameters"] = "modeled";
  if (!request.rank_kpi().empty()) description["rank_by"] = request.rank_kpi();
  if (request.worker_count() != 0)
    description["workers"] = request.worker_count();
  for (const std::string& difference : request.plant_differences())
    description["plant_differences"].push_back(difference);
  if (!request.plant_differences().empty())
    description["plant_scenario"] = request.id();
  if (const std::uint32_t count =
          request.settling().reproducing_replication_count();
      count > 0) {
    description["replications"] = count;
  } else if (request.has_precision()) {
    description["precision"] = {
        {"kpi", request.precision().kpi()},
        {"half_width", request.precision().half_width()}};
  }
  for (const pb::ScenarioThreshold& threshold : request.thresholds())
    description["thresholds"].push_back(describe_threshold(threshold));
  add_study_question(request, description);
  if (!request.has_target()) return description;
  const pb::ScenarioTarget& target = request.target();
  json& bounds = description["target"] = {{"kpi", target.kpi()}};
  if (!target.area().empty()) bounds["area"] = target.area();
  if (target.has_at_least()) bounds["at_least"] = target.at_least();
  if (target.has_at_most()) bounds["at_most"] = target.at_most();
  return description;
}

std::string_view get_status_name(const pb::ScenarioRecord& record) {
  // In the order of pb::ScenarioRecord::State.
  constexpr std::array<std::string_view, 4> kNames = {"running", "failed",
                                                      "cancelled", "done"};
  const bool is_queued =
      record.state() == pb::ScenarioRecord::UNFINISHED && !record.is_started();
  return is_queued ? "queued" : kNames.at(record.state());
}

// Replaces the object in the field "plant" with null, and returns its text.
std::string extract_plant_file(std::string& body) {
  const simdjson::padded_string padded(body);
  simdjson::ondemand::parser parser;
  auto document = parser.iterate(padded);
  std::string_view text;
  simdjson::ondemand::object plant;
  if (document["plant"].get(plant) != simdjson::SUCCESS ||
      plant.raw_json().get(text) != simdjson::SUCCESS) {
    return "";
  }
  text = text.substr(0, text.rfind('}') + 1);
  body.replace(text.data() - padded.data(), text.size(), "null");
  return std::string(text);
}

// Stops at a syntax error, which parse_plant_file reports.
std::size_t count_plant_entries(const std::string& file) {
  const simdjson::padded_string padded(file);
  simdjson::ondemand::parser parser;
  auto document = parser.iterate(padded);
  std::size_t count = 0;
  for (auto field : document.get_object()) {
    std::string_view key;
    if (field.unescaped_key().get(key) != simdjson::SUCCESS) break;
    if (key != "objects" && key != "sensors") continue;
    std::size_t entry_count = 0;
    auto value = field.value();
    const auto error = value.count_elements().get(entry_count);
    if (error != simdjson::SUCCESS && error != simdjson::INCORRECT_TYPE) break;
    count += entry_count;
  }
  return count;
}

absl::StatusOr<PlantEdit> parse_plant_file(const plant::PlantDefinition& plant,
                                           const ModelSource& source,
                                           const LiveParameters& live,
                                           const std::string& file,
                                           pb::ScenarioRequest& request) {
  constexpr std::size_t kMaxDifferenceCount = 20;
  if (file.empty()) return PlantEdit();
  TWINWARP_ASSIGN_OR_RETURN(PlantEdit edit,
                            create_plant_edit(source, plant, file));
  if (edit.delta.empty()) return edit;
  TWINWARP_RETURN_IF_ERROR(plant::check_event_rate(
      *edit.definition, convert_overrides(live, *edit.definition),
      kMaxWorkerCount));
  if (edit.delta.size() > kMaxPlantDeltaBytes) {
    return absl::InvalidArgumentError(
        fmt::format("plant differs by {} compressed bytes from GET /v1/plant; "
                    "the limit is {}",
                    edit.delta.size(), kMaxPlantDeltaBytes));
  }
  request.set_plant_delta(edit.delta);
  request.set_edited_area_count(edit.definition->areas.size());
  const std::size_t count = edit.difference.count;
  for (std::size_t index = 0; index < std::min(count, kMaxDifferenceCount);
       ++index)
    request.add_plant_differences(
        format_difference(edit.difference.entries[index]));
  if (count > kMaxDifferenceCount) {
    request.add_plant_differences(
        fmt::format("{} more differences", count - kMaxDifferenceCount));
  }
  return edit;
}

}  // namespace

absl::StatusOr<ScenarioBody> split_scenario_body(std::string body) {
  ScenarioBody parts{.plant_file = extract_plant_file(body)};
  if (body.size() > kMaxRequestBytes) {
    return absl::ResourceExhaustedError(
        fmt::format("the body without its plant exceeds the limit of {} bytes",
                    kMaxRequestBytes));
  }
  TWINWARP_ASSIGN_OR_RETURN(const json object, parse_json_object(body));
  if (!parts.plant_file.empty())
    parts.plant_entry_count = count_plant_entries(parts.plant_file);
  if (const json at = object.value("at", json());
      !at.is_null() && at != "now") {
    TWINWARP_ASSIGN_OR_RETURN(parts.fork_time, parse_json_time(at, "at"));
  }
  if (const json id = object.value("plant_scenario", json());
      id.is_string() && parts.plant_file.empty())
    parts.plant_scenario = id;
  const bool includes_baseline = object.value("baseline", json()) == true ||
                                 object.contains("alternatives") ||
                                 object.contains("sweep");
  parts.needs_schedule =
      object.contains("window") || object.contains("shift") ||
      (includes_baseline && object.value("extension", json()).is_null());
  parts.request = std::move(body);
  return parts;
}

absl::StatusOr<pb::ScenarioRequest> parse_scenario_request(
    const plant::PlantDefinition& plant, const ModelSource& source,
    Time fork_time, const std::vector<ScheduleOverride>& overrides,
    const LiveParameters& live, const ScenarioBody& body) {
  TWINWARP_ASSIGN_OR_RETURN(const json object, parse_json_object(body.request));
  FieldParser fields(object, "", {"horizon",        "at",
                                  "seed",           "replications",
                                  "baseline",       "changes",
                                  "target",         "sample_interval",
                                  "name",           "planner",
                                  "engine",         "workers",
                                  "plant",          "window",
                                  "shift",          "extension",
                                  "alternatives",   "sweep",
                                  "rank_by",        "parameters",
                                  "plant_scenario", "plant_differences",
                                  "precision",      "thresholds",
                                  "sensitivity",    "search"});
  if (object.value("plant", json()) != nullptr)
    fields.refuse_field("plant", "the object of a plant file");
  if (fields.parse_string("plant_scenario") == "")
    fields.refuse_field("plant_scenario", "the ID of a scenario");
  if (fields.find_field("plant_differences", &json::is_array, "an array") !=
          nullptr &&
      body.plant_file.empty())
    fields.refuse_field("plant_differences",
                        "absent without plant or plant_scenario");
  TWINWARP_RETURN_IF_ERROR(fields.get_status());
  pb::ScenarioRequest request;
  request.set_fork_time(fork_time);
  request.set_revision(plant.revision);
  TWINWARP_ASSIGN_OR_RETURN(
      const PlantEdit edit,
      parse_plant_file(plant, source, live, body.plant_file, request));
  const plant::PlantDefinition& simulated =
      edit.definition ? *edit.definition : plant;
  // The steps below list the values, so their number is checked first.
  const json changes = object.value("changes", json());
  const std::size_t value_count =
      plant::count_change_values(simulated, changes);
  TWINWARP_RETURN_IF_ERROR(
      check_change_value_count(value_count, body.change_memory_bytes));
  const plant::Schedule schedule =
      resolve_main_schedule(plant, overrides, simulated, changes);
  TWINWARP_RETURN_IF_ERROR(parse_question(schedule, fields, request));
  for (const pb::ScenarioAlternative& alternative : request.alternatives()) {
    TWINWARP_RETURN_IF_ERROR(check_change_value_count(
        value_count + plant::count_change_values(
                          simulated, json::parse(alternative.changes())),
        body.change_memory_bytes));
  }
  TWINWARP_RETURN_IF_ERROR(parse_study(simulated, fields, request));
  if (const auto shift = fields.parse_string("shift"))
    extend_shift_window(plant, overrides, simulated, *shift, request);
  if (request.has_study()) request.clear_alternatives();
  TWINWARP_RETURN_IF_ERROR(resolve_clock_times(schedule, request));
  if (const json* const precision =
          fields.find_field("precision", &json::is_object, "an object")) {
    TWINWARP_RETURN_IF_ERROR(
        parse_precision(*precision, *request.mutable_precision()));
  }
  parse_experiment(fields, request);
  parse_execution(fields, request);
  const json* target =
      fields.find_field("target", &json::is_object, "an object");
  TWINWARP_RETURN_IF_ERROR(fields.get_status());
  if (target != nullptr) {
    TWINWARP_RETURN_IF_ERROR(parse_target(*target, *request.mutable_target()));
  }
  TWINWARP_RETURN_IF_ERROR(
      parse_request_thresholds(simulated, object, request));
  request.set_allows_earlier_fork(object.value("at", json()).is_null() &&
                                  !request.has_window_start() &&
                                  edit.delta.empty());
  TWINWARP_RETURN_IF_ERROR(validate_request(simulated, request));
  extend_horizon(simulated, schedule, request);
  if (request.has_study())
    TWINWARP_RETURN_IF_ERROR(prepare_first_stage(request));
  set_selected_objects(simulated, request);
  request.set_question(format_question(restore_submitted_request(request)));
  return request;
}

json describe_scenario(const pb::ScenarioRecord& record) {
  const pb::ScenarioExecution& execution = record.execution();
  json description = {
      {"id", record.request().id()},
      {"status", get_status_name(record)},
      {"consistency", "speculative"},
      {"progress", record.progress()},
      {"submitted_at", format_time(record.request().submit_time())},
      {"request",
       describe_request(restore_submitted_request(record.request()))},
      {"execution",
       {{"sequential_run_count", execution.sequential_run_count()},
        {"time_warp_run_count", execution.time_warp_run_count()},
        {"differential_run_count", execution.differential_run_count()},
        {"shared_run_count", execution.shared_run_count()},
        {"recovered_run_count", execution.recovered_run_count()},
        {"worker_count", execution.worker_count()},
        {"failed_attempt_count", execution.failed_attempt_count()},
        {"round_count", execution.round_count()},
        {"rolled_back_count", execution.rolled_back_count()},
        {"remote_event_count", execution.remote_event_count()},
        {"remote_anti_message_count", execution.remote_anti_message_count()},
        {"wall_seconds",
         static_cast<double>(execution.wall_duration()) / kSecond}}}};
  // Records of earlier releases have no offset, and keep their description.
  if (const int offset_minutes = record.request().utc_offset_minutes()) {
    description["utc_offset_minutes"] = offset_minutes;
  }
  if (record.state() == pb::ScenarioRecord::FAILED) {
    // In the order of pb::FailureCause.
    constexpr std::array kCodes = {"expired", "invalid", "too_large",
                                   "unavailable"};
    description["error"] = {{"code", kCodes.at(record.failure_cause())},
                            {"message", record.error()}};
  }
  return description;
}

}  // namespace twinwarp
