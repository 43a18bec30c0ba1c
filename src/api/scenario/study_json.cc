#include "api/scenario/study_json.h"

#include <algorithm>
#include <cmath>

#include "plant/changes/changes.h"
#include "plant/definition/names.h"
#include "plant/definition/parameters.h"
#include "scenario/request.h"
#include "scenario/sensitivity.h"
#include "scenario/store/result_reader.h"
#include "scenario/study.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr int kMaxCandidateCount = 1000;
constexpr Duration kMaxStudyDuration = 100 * kMaxSimulatedDuration;
// A search has the coarsest resolution that gives it this many steps.
constexpr double kMinSearchStepCount = 50;

struct SearchParameter {
  enum Unit : std::uint8_t { kDuration, kInteger, kRate };

  std::string_view name;
  Unit unit = kDuration;
  bool is_higher_costlier = false;
};
constexpr auto kSearchParameters = std::to_array<SearchParameter>({
    {"overtime", SearchParameter::kDuration, true},
    {"mtbf", SearchParameter::kDuration, true},
    {"capacity", SearchParameter::kInteger, true},
    {"count", SearchParameter::kInteger, true},
    {"batch_size", SearchParameter::kInteger, true},
    {"cycle_time"},
    {"interval"},
    {"travel_time"},
    {"dwell_time"},
    {"mttr"},
    {"stop_for"},
    {"rework_rate", SearchParameter::kRate},
    {"scrap_rate", SearchParameter::kRate},
});

absl::Status check_study_change(const plant::PlantDefinition& plant,
                                std::string_view field, const json& change) {
  absl::Status status =
      plant::convert_changes(plant, json::array({change}), 0).status();
  if (status.ok()) return status;
  const std::string message(status.message());
  return absl::InvalidArgumentError(
      fmt::format("{}: {}", field, message.substr(message.find('.') + 1)));
}

absl::Status parse_sensitivity(const plant::PlantDefinition& plant,
                               const json& question, pb::Study& study) {
  FieldParser fields(question, "sensitivity.", {"parameter", "value", "area"});
  const auto parameter = plant::find_name<plant::Parameter>(
      plant::kParameterNames, fields.parse_string("parameter").value_or(""));
  if (!parameter || parameter <= plant::Parameter::kStopFor ||
      (parameter >= plant::Parameter::kWatch &&
       parameter < plant::Parameter::kRepairPriority))
    fields.refuse_field("parameter", "a parameter such as \"cycle_time\"");
  if (question.value("value", json()).is_null())
    fields.refuse_field("value", "a value such as \"*0.9\"");
  plant::Selection selection;
  if (const auto area = fields.parse_string("area")) {
    selection.area = plant.find_area(*area);
    if (!selection.area) fields.refuse_field("area", "an area of the plant");
  }
  TWINWARP_RETURN_IF_ERROR(fields.get_status());
  pb::SensitivityPlan& plan = *study.mutable_sensitivity();
  for (const plant::ObjectDefinition& object : plant.objects) {
    if (selection.matches(object) && plant::has_parameter(object, *parameter))
      plan.add_candidates()->set_object_name(std::string(object.name));
  }
  if (plan.candidates().empty() ||
      plan.candidates_size() > kMaxCandidateCount) {
    return absl::InvalidArgumentError(
        fmt::format("sensitivity: {} objects have parameter={}; select an area "
                    "with 1 to {}",
                    plan.candidates_size(), question["parameter"].dump(),
                    kMaxCandidateCount));
  }
  for (int index = 0; index < plan.candidates_size(); ++index) {
    TWINWARP_RETURN_IF_ERROR(check_study_change(
        plant, "sensitivity", create_candidate_change(study, index)));
  }
  return absl::OkStatus();
}

double choose_search_step(SearchParameter::Unit unit, double range) {
  if (unit == SearchParameter::kInteger) return 1;
  const double limit = range / kMinSearchStepCount;
  if (unit == SearchParameter::kRate)
    return std::pow(10, std::floor(std::log10(std::max(limit, 1e-9))));
  for (const Duration step :
       {kHour, kMinute, kSecond, kSecond / 10, kSecond / 100}) {
    if (static_cast<double>(step) <= limit) return static_cast<double>(step);
  }
  return kMillisecond;
}

absl::Status parse_search(const plant::PlantDefinition& plant,
                          const json& question, pb::ScenarioRequest& request) {
  FieldParser fields(
      question, "search.",
      {"object", "area", "type", "parameter", "min", "max", "probability"});
  const auto* const parameter = std::ranges::find(
      kSearchParameters, fields.parse_string("parameter").value_or(""),
      &SearchParameter::name);
  if (parameter == kSearchParameters.end()) {
    std::vector<std::string_view> names;
    names.reserve(kSearchParameters.size());
    for (const SearchParameter& entry : kSearchParameters)
      names.push_back(entry.name);
    fields.refuse_field("parameter",
                        fmt::format("one of {}", fmt::join(names, ", ")));
    return fields.get_status();
  }
  const bool is_duration = parameter->unit == SearchParameter::kDuration;
  const auto parse_bound = [&](const char* name) -> double {
    const std::optional<double> bound =
        is_duration ? std::optional<double>(fields.parse_duration_field(name))
                    : fields.parse_number(name);
    // The change checks the range of the parameter.
    if (!bound || *bound < 0 ||
        (!is_duration && *bound > plant::kMaxQueueCapacity) ||
        *bound > static_cast<double>(plant::kMaxDuration))
      fields.refuse_field(name, "a value of the parameter");
    return bound.value_or(0);
  };
  const double min = parse_bound("min");
  const double max = parse_bound("max");
  if (max <= min) fields.refuse_field("max", "above min");
  const double probability = fields.parse_number("probability").value_or(0);
  if (probability <= 0 || probability > 1)
    fields.refuse_field("probability", "above 0 and at most 1");
  TWINWARP_RETURN_IF_ERROR(fields.get_status());
  pb::SearchPlan& plan = *request.mutable_study()->mutable_search();
  const bool ascends = parameter->is_higher_costlier;
  plan.set_cheapest_value(ascends ? min : max);
  plan.set_costliest_value(ascends ? max : min);
  plan.set_step((ascends ? 1 : -1) *
                choose_search_step(parameter->unit, max - min));
  plan.set_is_duration(is_duration);
  plan.set_probability(probability);
  for (const std::uint32_t step : {0U, count_search_steps(plan) - 1}) {
    const json change = create_search_change(request.study(), step);
    TWINWARP_RETURN_IF_ERROR(check_study_change(plant, "search", change));
    request.add_alternatives()->set_changes(json::array({change}).dump());
  }
  return absl::OkStatus();
}

json describe_sensitivity(const pb::ScenarioRequest& request,
                          const pb::ScenarioResult& result) {
  json entries = json::array();
  for (const RankedCandidate& candidate : rank_candidates(request, result)) {
    const MeanEstimator& gains = candidate.gains;
    const Estimate gain = create_estimate(
        static_cast<float>(gains.get_mean().value()),
        static_cast<float>(gains.compute_half_width().value_or(NAN)));
    entries.push_back({{"object", candidate.object_name},
                       {"gain",
                        {{"mean", *gain.mean},
                         {"low", gain.low ? json(*gain.low) : json()},
                         {"high", gain.high ? json(*gain.high) : json()}}},
                       {"replication_count", gains.get_count()},
                       {"is_confirmed", candidate.is_finalist},
                       {"may_be_best", candidate.may_be_best}});
  }
  return entries;
}

}  // namespace

absl::Status parse_study(const plant::PlantDefinition& plant,
                         FieldParser& fields, pb::ScenarioRequest& request) {
  const json* const sensitivity =
      fields.find_field("sensitivity", &json::is_object, "an object");
  const json* const search =
      fields.find_field("search", &json::is_object, "an object");
  TWINWARP_RETURN_IF_ERROR(fields.get_status());
  if (sensitivity == nullptr && search == nullptr) return absl::OkStatus();
  if ((sensitivity != nullptr && search != nullptr) ||
      !request.alternatives().empty()) {
    return absl::InvalidArgumentError(
        "sensitivity, search, alternatives and sweep exclude each other");
  }
  pb::Study& study = *request.mutable_study();
  study.set_question(
      serialize_json(search != nullptr ? *search : *sensitivity));
  return search != nullptr ? parse_search(plant, *search, request)
                           : parse_sensitivity(plant, *sensitivity, study);
}

absl::Status prepare_first_stage(pb::ScenarioRequest& request) {
  if (request.has_precision())
    return absl::InvalidArgumentError(
        "precision excludes sensitivity and search");
  if (request.study().has_search() && !request.has_target())
    return absl::InvalidArgumentError("target is missing; search requires it");
  // The changes of later stages count from this fork time too.
  request.set_allows_earlier_fork(false);
  request = begin_study(std::move(request));
  const std::uint32_t run_count = request.study().planned_run_count();
  if (request.horizon() * run_count <= kMaxStudyDuration)
    return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "horizon={} times the {} runs of all stages must not exceed {}",
      format_duration(request.horizon()), run_count,
      format_duration(kMaxStudyDuration)));
}

void add_study_question(const pb::ScenarioRequest& request, json& description) {
  if (!request.has_study()) return;
  description[request.study().has_search() ? "search" : "sensitivity"] =
      json::parse(request.study().question());
}

void add_study_result(const pb::ScenarioRequest& request,
                      const pb::ScenarioResult& result, json& description) {
  if (request.study().has_sensitivity())
    description["sensitivity"] = describe_sensitivity(request, result);
  if (!request.study().has_search()) return;
  const pb::SearchPlan& plan = request.study().search();
  json& search = description["search"] = description["target"];
  const bool is_found = plan.low_step() < count_search_steps(plan);
  search["value"] = is_found ? get_search_value(plan, plan.low_step()) : json();
  search["is_confirmed"] = is_found && search["high"] >= plan.probability();
}

}  // namespace twinwarp
