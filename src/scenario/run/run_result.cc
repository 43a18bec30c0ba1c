#include "scenario/run/run_result.h"

#include <algorithm>

#include "base/cooperative_yield.h"
#include "base/record_codec.h"
#include "plant/changes/thresholds.h"
#include "plant/kpi/bottleneck.h"
#include "plant/kpi/deadlock.h"
#include "plant/kpi/parameter_digest.h"
#include "plant/kpi/station_load.h"
#include "plant/kpi/stoppage_digest.h"
#include "plant/orders/due_orders.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxReportedDeadlockCount = 10;

void set_part_totals(const plant::PartTotals& totals, pb::RunOutcome& outcome) {
  outcome.clear_parts();
  append_record(*outcome.mutable_parts(), totals);
}

// The work in progress is the derivative of KpiCounters::part_milliseconds.
std::vector<std::int64_t> count_scope_contents(
    const plant::PlantDefinition& definition, const Snapshot& snapshot) {
  std::vector<std::int64_t> contents(definition.areas.size() + 1);
  for (const int sign : {-1, 1}) {
    const Time time = snapshot.time + (sign > 0 ? kMillisecond : 0);
    std::vector<plant::KpiShare> shares(definition.areas.size());
    const auto get_share = [&](plant::AreaIndex area) -> plant::KpiShare& {
      return shares.at(area);
    };
    for (const ObjectState& state : snapshot.objects)
      plant::add_object_kpis(definition, state.object, state.bytes, time,
                             get_share);
    for (const Event& event : snapshot.pending_events)
      plant::add_event_kpis(definition, event, time, get_share);
    for (std::size_t area = 0; area < shares.size(); ++area) {
      contents[0] += sign * shares[area].plant.part_milliseconds;
      contents[area + 1] += sign * shares[area].area.part_milliseconds;
    }
  }
  return contents;
}

void merge_outcome(const pb::RunOutcome& part, pb::RunOutcome& merged) {
  merged.set_digest(merged.digest() + part.digest());
  merged.set_event_count(merged.event_count() + part.event_count());
  plant::PartTotals totals = get_part_totals(merged);
  totals += get_part_totals(part);
  set_part_totals(totals, merged);
  merged.mutable_departures()->MergeFrom(part.departures());
  merged.mutable_crossings()->MergeFrom(part.crossings());
}

void complete_period(const plant::PlantDefinition& definition,
                     pb::RunResult::Period& period) {
  auto loads = decode_array<plant::StationLoad>(period.loads());
  // Unlike clear_loads, this frees the memory.
  std::string().swap(*period.mutable_loads());
  plant::pool_lane_loads(definition, loads);
  for (const auto& [objects, is_decided] :
       plant::list_bottleneck_candidates(definition, loads, loads)) {
    pb::BottleneckEstimates::Candidates& scope = *period.add_scopes();
    scope.mutable_objects()->Add(objects.begin(), objects.end());
    scope.set_is_decided(is_decided);
  }
}

void complete_due_orders(pb::RunResult& result) {
  auto orders = plant::resolve_due_orders(result.due_evidence());
  result.clear_due_evidence();
  result.mutable_outcome()->set_due_order_count(orders.size());
  orders.resize(std::min(orders.size(), plant::kMaxDueOrderCount));
  result.mutable_outcome()->set_due_orders(
      std::string(get_array_bytes(orders)));
}

void merge_all_but_samples(const pb::RunResult& part, pb::RunResult& merged) {
  merge_outcome(part.outcome(), *merged.mutable_outcome());
  merged.set_rolled_back_count(merged.rolled_back_count() +
                               part.rolled_back_count());
  merged.set_remote_event_count(merged.remote_event_count() +
                                part.remote_event_count());
  merged.set_remote_anti_message_count(merged.remote_anti_message_count() +
                                       part.remote_anti_message_count());
  pb::RunProfile profile = part.profile();
  // Several workers may have objects of one LP.
  for (auto& entry : *profile.mutable_lp_costs())
    entry.second +=
        (*merged.mutable_profile()->mutable_lp_costs())[entry.first];
  merged.mutable_profile()->MergeFrom(profile);
  merged.mutable_values()->MergeFrom(part.values());
  merged.set_stoppage_digest(merged.stoppage_digest() + part.stoppage_digest());
  merged.set_parameter_digest(merged.parameter_digest() +
                              part.parameter_digest());
  merged.mutable_waits()->append(part.waits());
  merged.mutable_due_evidence()->append(part.due_evidence());
  for (int scope = 0; scope < part.final_contents_size(); ++scope)
    merged.mutable_final_contents()->at(scope) += part.final_contents(scope);
  for (int index = 0; index < part.periods_size(); ++index)
    merged.mutable_periods(index)->mutable_loads()->append(
        part.periods(index).loads());
}

}  // namespace

KpiRecorder::KpiRecorder(SharedDefinition definition,
                         const pb::ScenarioRequest& request)
    : definition_(std::move(definition)),
      fork_time_(request.fork_time()),
      window_start_time_(request.window_start()),
      end_time_(request.fork_time() + request.horizon()),
      window_end_time_(end_time_ - std::max(request.extension(),
                                            request.recorded_extension())) {}

void KpiRecorder::record_sample(const Snapshot& snapshot) {
  record_totals(plant::count_kpis(*definition_, snapshot));
  if (snapshot.time == end_time_) record_final_state(snapshot);
}

void KpiRecorder::record_totals(plant::KpiTotals totals) {
  StationSample sample = {totals.time, std::exchange(totals.stations, {})};
  if (!std::ranges::is_sorted(sample.stations, {}, &plant::ActiveTime::object))
    std::ranges::sort(sample.stations, {}, &plant::ActiveTime::object);
  if (result_.samples().empty() || sample.time == window_start_time_)
    window_start_ = sample;
  if (sample.time == end_time_) {
    if (window_end_time_ < end_time_) {
      record_period(window_start_, window_end_);
      record_period(window_end_, sample);
    }
    record_period(window_start_, sample);
  } else if (sample.time == window_end_time_) {
    window_end_ = sample;
  }
  result_.add_samples(plant::encode_kpi_totals(totals));
}

void KpiRecorder::record_period(const StationSample& from,
                                const StationSample& to) {
  plant::StationLoadMeter meter(*definition_, {from.time, to.time});
  std::string& loads = *result_.add_periods()->mutable_loads();
  for (std::size_t index = 0; index < to.stations.size(); ++index) {
    plant::ActiveTime increase = to.stations[index];
    increase.add_times(from.stations[index], -1);
    append_record(loads, meter.measure_load(increase));
  }
}

void KpiRecorder::record_final_state(const Snapshot& snapshot) {
  pb::RunOutcome& outcome = *result_.mutable_outcome();
  outcome.set_digest(compute_digest(snapshot));
  set_part_totals(plant::count_parts(*definition_, snapshot), outcome);
  for (const std::int64_t count : count_scope_contents(*definition_, snapshot))
    result_.add_final_contents(count);
  result_.set_stoppage_digest(plant::compute_stoppage_digest(snapshot));
  result_.set_parameter_digest(
      plant::compute_parameter_digest(*definition_, snapshot));
  for (const auto& departure : plant::list_departures(*definition_, snapshot)) {
    // The live twin may have watched the same body.
    if (departure.time <= fork_time_) continue;
    pb::Departure& entry = *outcome.add_departures();
    entry.set_id(departure.id);
    entry.set_object(departure.object);
    entry.set_time(departure.time);
  }
  for (const auto& [key, time] : plant::list_threshold_crossings(snapshot)) {
    pb::ThresholdCrossing& entry = *outcome.add_crossings();
    entry.set_key(key);
    entry.set_time(time);
  }
  result_.set_due_evidence(
      plant::collect_due_evidence(*definition_, snapshot, fork_time_));
  for (const plant::Wait& wait : plant::list_waits(*definition_, snapshot)) {
    append_record(*result_.mutable_waits(), wait);
  }
}

pb::RunResult merge_run_results(std::vector<pb::RunResult> parts) {
  pb::RunResult& merged = parts.front();
  for (int sample = 0; sample < merged.samples_size(); ++sample) {
    plant::KpiTotals totals;
    for (const pb::RunResult& part : parts) {
      totals.merge(get_sample_totals(part, sample));
    }
    merged.set_samples(sample, plant::encode_kpi_totals(totals));
  }
  for (std::size_t index = 1; index < parts.size(); ++index) {
    merge_all_but_samples(parts[index], merged);
  }
  return std::move(merged);
}

void complete_run_result(const plant::PlantDefinition& definition,
                         pb::RunResult& result) {
  for (pb::RunResult::Period& period : *result.mutable_periods())
    complete_period(definition, period);
  auto& crossings = *result.mutable_outcome()->mutable_crossings();
  std::sort(crossings.begin(), crossings.end(),
            [](const auto& left, const auto& right) {
              return left.key() < right.key();
            });
  complete_due_orders(result);
  const auto waits = decode_array<plant::Wait>(result.waits());
  result.clear_waits();
  if (waits.empty()) return;
  auto cycles = plant::find_deadlocks(definition, waits);
  cycles.resize(std::min(cycles.size(), kMaxReportedDeadlockCount));
  for (const std::vector<ObjectIndex>& cycle : cycles) {
    result.mutable_outcome()->add_deadlocks()->mutable_objects()->Add(
        cycle.begin(), cycle.end());
  }
}

plant::KpiTotals get_sample_totals(const pb::RunResult& result,
                                   int sample_index) {
  count_work_steps(result.samples(sample_index).size() / 64);
  return plant::decode_kpi_totals(result.samples(sample_index)).value();
}

plant::PartTotals get_part_totals(const pb::RunOutcome& outcome) {
  std::string encoded = outcome.parts();
  encoded.resize(sizeof(plant::PartTotals));
  return decode_record<plant::PartTotals>(encoded);
}

}  // namespace twinwarp
