#include "scenario/extension.h"

#include <algorithm>

#include "plant/definition/lead_time.h"
#include "scenario/arithmetic.h"
#include "scenario/change_effects.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

// The check period then starts one lead time after the changes.
constexpr int kInitialLeadTimeCount = 4;
// Of one run of a repetition: 50 h of the reference plant, or 40 s of CPU time.
constexpr Duration kMaxRepeatedObjectHours = 3'000'000;

// Stops counting beyond kMaxHorizon.
Time add_working_time(const plant::Schedule& schedule, Time time,
                      Duration remaining) {
  for (const Time limit = time + kMaxHorizon; remaining > 0 && time < limit;) {
    const plant::ShiftStatus status =
        schedule.is_followed
            ? schedule.calendar.get_shift_status(time, schedule.overtime)
            : plant::ShiftStatus();
    Duration step = std::min(status.valid_until, limit) - time;
    if (status.is_on_shift) {
      step = std::min(step, remaining);
      remaining -= step;
    }
    time += step;
  }
  return time;
}

void raise_horizon(Duration min_horizon, pb::ScenarioRequest& request) {
  // Whole intervals let similar requests share the results of baselines.
  const Duration interval = request.sample_interval();
  const Duration step = std::max(min_horizon - request.horizon(), interval);
  const Duration added = std::min(divide_rounding_up(step, interval) * interval,
                                  kMaxHorizon - request.horizon());
  request.set_extension(request.extension() + added);
  request.set_horizon(request.horizon() + added);
}

void set_effect_times(const plant::PlantDefinition& definition,
                      const ChangeEffects& effects, Time fork_time,
                      pb::SettlingPlan& plan) {
  if (effects.end_time == kMinTime) return;
  plan.set_change_duration(effects.end_time - fork_time);
  if (effects.schedule_effect_time != kMinTime)
    plan.set_schedule_effect_duration(effects.schedule_effect_time - fork_time);
  plan.set_lead_time(
      plant::estimate_lead_time(definition, effects.longest_times));
  plan.set_min_lead_time(plant::estimate_lead_time(
      definition, effects.longest_times, /*queue_occupancy=*/0));
  plan.set_cycle_time(plant::get_median_cycle_time(definition));
}

}  // namespace

void extend_horizon(const plant::PlantDefinition& definition,
                    const plant::Schedule& schedule,
                    pb::ScenarioRequest& request) {
  request.set_horizon(request.horizon() + request.extension());
  set_default_sample_interval(definition, request);
  // Without a baseline, a change has no cost to report.
  if (!request.includes_baseline()) return;
  pb::SettlingPlan plan;
  const bool has_edit = !request.plant_delta().empty();
  const ChangeEffects edit_effects = {.end_time = has_edit ? request.fork_time()
                                                           : kMinTime};
  ChangeEffects effects = edit_effects;
  for (const pb::ScenarioRequest& alternative : list_alternatives(request)) {
    const auto changes = convert_request_changes(definition, alternative);
    plan.add_has_only_stops(effects.add_changes(definition, changes.value()) &&
                            !has_edit);
    if (request.alternatives().empty()) continue;
    ChangeEffects own_effects = edit_effects;
    own_effects.add_changes(definition, *changes);
    set_effect_times(definition, own_effects, request.fork_time(),
                     *plan.add_alternative_plans());
  }
  if (effects.end_time == kMinTime) return;
  set_effect_times(definition, effects, request.fork_time(), plan);
  // A very large buffer is rarely half full.
  const Duration likely_lead_time =
      std::min(plan.lead_time(), 2 * plan.min_lead_time());
  plan.set_min_extended_horizon(
      add_working_time(schedule, effects.end_time,
                       kInitialLeadTimeCount * likely_lead_time) -
      request.fork_time());
  const bool has_late_change =
      effects.temporary_end_time != kMinTime &&
      add_working_time(schedule, effects.temporary_end_time, plan.lead_time()) >
          get_window(request).end;
  plan.set_is_extensible(!request.has_extension() &&
                         (has_late_change || !request.alternatives().empty()));
  if (plan.is_extensible() && has_late_change)
    raise_horizon(plan.min_extended_horizon(), request);
  *request.mutable_settling() = std::move(plan);
}

std::optional<pb::ScenarioRequest> lengthen_extension(
    pb::ScenarioRequest request, std::size_t object_count) {
  if (!request.settling().is_extensible() || request.horizon() >= kMaxHorizon)
    return std::nullopt;
  pb::SettlingPlan& plan = *request.mutable_settling();
  const bool has_min_horizon = request.horizon() >= plan.min_extended_horizon();
  plan.set_repetition_count(plan.repetition_count() + 1);
  raise_horizon(std::max(2 * request.horizon() - plan.change_duration(),
                         plan.min_extended_horizon()),
                request);
  if (has_min_horizon &&
      request.horizon() / kHour * static_cast<Duration>(object_count) >
          kMaxRepeatedObjectHours)
    return std::nullopt;
  return request;
}

std::optional<pb::ScenarioRequest> select_next_extension(
    pb::ScenarioRequest request, std::uint32_t replication_count,
    bool is_settled, std::size_t object_count) {
  if (!request.settling().is_extensible()) return std::nullopt;
  pb::SettlingPlan& plan = *request.mutable_settling();
  if (request.has_precision()) {
    if (plan.first_horizon() == 0 ||
        plan.first_horizon() == request.horizon()) {
      plan.set_first_horizon(request.horizon());
      plan.set_first_replication_count(replication_count);
    }
    plan.set_min_replication_count(replication_count);
  }
  if (!is_settled) {
    if (auto longer = lengthen_extension(request, object_count)) return longer;
  }
  if (plan.first_replication_count() == plan.min_replication_count())
    return std::nullopt;
  plan.set_repetition_count(plan.repetition_count() + 1);
  request.set_extension(request.extension() - request.horizon() +
                        plan.first_horizon());
  if (request.extension() == 0) request.clear_extension();
  request.set_horizon(plan.first_horizon());
  return request;
}

}  // namespace twinwarp
