#include "plant/flow/ideal_time.h"

#include <algorithm>
#include <cmath>

#include "plant/resources/availability.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

Duration get_ideal_cycle_time(const ObjectDefinition& object,
                              const StateView& state) {
  if (state.get_core().has_condition(kIsRemoved)) return 0;
  const Duration cycle_time =
      get_current_parameters(object, state).process_time.mean;
  if (!state.get_core().has_condition(kHasOverrides)) return cycle_time;
  return std::llround(static_cast<double>(cycle_time) *
                      state.copy_record<EstimatedRecord>().ideal_share);
}

// Returns the ideal cycle time of the job that follows `job_count` others.
Duration get_job_cycle_time(const ObjectDefinition& object,
                            const StateView& state, std::uint64_t job_count) {
  const auto* const started = state.find_record<StartedJobRecord>();
  return started != nullptr &&
                 job_count == state.copy_record<IdealTimeRecord>().job_count
             ? started->cycle_time
             : get_ideal_cycle_time(object, state);
}

// Returns the totals of the jobs that have ended.
IdealTimeRecord sum_finished_jobs(const ObjectDefinition& object,
                                  const StateView& state) {
  std::uint64_t job_count = state.copy_record<TotalsRecord>().scrapped_count -
                            state.copy_record<UnaccountedRecord>().count;
  for (std::size_t output = 0; output < state.get_outputs().size(); ++output) {
    job_count += count_departures(state, output);
  }
  if (state.get_core().part_count > 0 &&
      state.get_slot(0).stage == Stage::kFinished) {
    ++job_count;
  }
  const auto base = state.copy_record<IdealTimeRecord>();
  if (job_count == base.job_count) return base;
  return {base.ideal_time + get_job_cycle_time(object, state, base.job_count) +
              static_cast<Duration>(job_count - base.job_count - 1) *
                  get_ideal_cycle_time(object, state),
          job_count};
}

}  // namespace

Duration compute_ideal_time(const ObjectDefinition& object,
                            const StateView& state, Time time) {
  const auto [total, job_count] = sum_finished_jobs(object, state);
  const Core& core = state.get_core();
  if (core.part_count == 0) return total;
  const Slot& slot = state.get_slot(0);
  const Duration cycle_time = object.scale_by_variant(
      get_job_cycle_time(object, state, job_count), slot.part.variant);
  if (slot.is_awaiting_reading()) return total + cycle_time;
  if (slot.stage != Stage::kInProgress) return total;
  const Duration clock =
      core.work_clock + compute_work_progress(core, time - core.updated_at);
  return total + cycle_time -
         std::clamp<Duration>(slot.ready_clock - clock, 0, cycle_time);
}

void checkpoint_ideal_time(Step& step) {
  if (!is_station(step.get_object().type)) return;
  const IdealTimeRecord totals =
      sum_finished_jobs(step.get_object(), step.get_view());
  const Stage stage =
      step.get_core().part_count > 0 ? step.get_slot(0).stage : Stage::kWaiting;
  if (stage == Stage::kWaiting || stage == Stage::kFinished) {
    step.erase_all_records<StartedJobRecord>();
  } else {
    const Duration cycle_time = get_job_cycle_time(
        step.get_object(), step.get_view(), totals.job_count);
    step.upsert_record<StartedJobRecord>().cycle_time = cycle_time;
  }
  step.upsert_record<IdealTimeRecord>() = totals;
}

void set_removed_condition(Step& step, bool is_removed) {
  if (!is_station(step.get_object().type))
    return step.set_condition(kIsRemoved, is_removed);
  const Duration before =
      compute_ideal_time(step.get_object(), step.get_view(), step.get_time());
  step.erase_all_records<StartedJobRecord>();
  step.set_condition(kIsRemoved, is_removed);
  // step.get_object() still has the bypass parameters of a restored station.
  const CurrentObject current(step.get_plant(), step.get_index(),
                              step.get_view());
  const Duration after = compute_ideal_time(current.get_definition(),
                                            step.get_view(), step.get_time());
  step.upsert_record<IdealTimeRecord>().ideal_time += before - after;
}

void offset_unaccounted_part(Step& step) {
  if (is_station(step.get_object().type))
    --step.upsert_record<IdealTimeRecord>().job_count;
}

void add_variant_ideal_time(Step& step) {
  const ObjectDefinition& object = step.get_object();
  const Duration cycle_time = get_job_cycle_time(
      object, step.get_view(),
      sum_finished_jobs(object, step.get_view()).job_count - 1);
  const Duration variant_time =
      object.scale_by_variant(cycle_time, step.get_slot(0).part.variant);
  step.upsert_record<IdealTimeRecord>().ideal_time += variant_time - cycle_time;
}

}  // namespace twinwarp::plant
