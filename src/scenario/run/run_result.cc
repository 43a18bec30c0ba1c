#include "scenario/run/run_result.h"

#include <algorithm>

#include "base/cooperative_yield.h"
#include "base/record_codec.h"
#include "plant/changes/thresholds.h"
#include "plant/kpi/deadlock.h"
#include "plant/kpi/station_load.h"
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

void merge_interval(const pb::RunResult::Interval& part,
                    pb::RunResult::Interval& merged) {
  merged.mutable_lane_loads()->append(part.lane_loads());
  auto& longest = *merged.mutable_area_bottlenecks();
  for (const auto& entry : part.area_bottlenecks()) {
    update_longest_active(entry.second, longest[entry.first]);
  }
}

// The lanes of one split may have run on different nodes.
void complete_interval(const plant::PlantDefinition& definition,
                       pb::RunResult::Interval& interval) {
  if (interval.lane_loads().empty()) return;
  auto loads = decode_array<plant::ActiveTime>(interval.lane_loads());
  interval.clear_lane_loads();
  plant::pool_lane_loads(definition, loads);
  pb::Bottleneck candidate;
  for (const plant::ActiveTime& load : loads) {
    candidate.set_object(load.object);
    candidate.set_milliseconds(load.milliseconds);
    update_longest_active(candidate,
                          (*interval.mutable_area_bottlenecks())[load.area]);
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

void merge_intervals(const auto& part, auto& merged) {
  for (int index = 0; index < part.size(); ++index)
    merge_interval(part[index], merged[index]);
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
  merged.mutable_waits()->append(part.waits());
  merged.mutable_due_evidence()->append(part.due_evidence());
  for (int scope = 0; scope < part.final_contents_size(); ++scope)
    merged.mutable_final_contents()->at(scope) += part.final_contents(scope);
  merge_intervals(part.intervals(), *merged.mutable_intervals());
  merge_intervals(part.cumulative_intervals(),
                  *merged.mutable_cumulative_intervals());
  if (part.has_extension_interval())
    merge_interval(part.extension_interval(),
                   *merged.mutable_extension_interval());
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
  std::vector<plant::ActiveTime> stations = std::exchange(totals.stations, {});
  if (!std::ranges::is_sorted(stations, {}, &plant::ActiveTime::object)) {
    std::ranges::sort(stations, {}, &plant::ActiveTime::object);
  }
  if (result_.samples().empty() || totals.time == window_start_time_) {
    first_stations_ = stations;
    first_time_ = totals.time;
  }
  if (!result_.samples().empty()) {
    record_bottlenecks(previous_stations_, stations,
                       {previous_time_, totals.time}, *result_.add_intervals());
    record_bottlenecks(first_stations_, stations, {first_time_, totals.time},
                       *result_.add_cumulative_intervals());
  }
  if (window_end_time_ < end_time_) {
    if (totals.time == window_end_time_) window_end_stations_ = stations;
    if (totals.time == end_time_)
      record_bottlenecks(window_end_stations_, stations,
                         {window_end_time_, end_time_},
                         *result_.mutable_extension_interval());
  }
  result_.add_samples(plant::encode_kpi_totals(totals));
  previous_stations_ = std::move(stations);
  previous_time_ = totals.time;
}

void KpiRecorder::record_bottlenecks(const std::vector<plant::ActiveTime>& from,
                                     const std::vector<plant::ActiveTime>& to,
                                     plant::Interval times,
                                     pb::RunResult::Interval& interval) const {
  plant::StationLoadMeter meter(*definition_, times);
  pb::Bottleneck candidate;
  pb::Bottleneck* longest = nullptr;
  // Sorted by object, like `to`.
  std::span lane_stations(definition_->lane_stations);
  for (std::size_t index = 0; index < to.size(); ++index) {
    if (index == 0 || to[index].area != to[index - 1].area) {
      longest = &(*interval.mutable_area_bottlenecks())[to[index].area];
    }
    candidate.set_object(to[index].object);
    plant::ActiveTime increase = to[index];
    increase.add_times(from[index], -1);
    increase.milliseconds = meter.compute_load(increase);
    while (!lane_stations.empty() && lane_stations[0].station < increase.object)
      lane_stations = lane_stations.subspan(1);
    if (!lane_stations.empty() && lane_stations[0].station == increase.object) {
      append_record(*interval.mutable_lane_loads(), increase);
      continue;
    }
    candidate.set_milliseconds(increase.milliseconds);
    update_longest_active(candidate, *longest);
  }
}

void KpiRecorder::record_final_state(const Snapshot& snapshot) {
  pb::RunOutcome& outcome = *result_.mutable_outcome();
  outcome.set_digest(compute_digest(snapshot));
  set_part_totals(plant::count_parts(*definition_, snapshot), outcome);
  for (const std::int64_t count : count_scope_contents(*definition_, snapshot))
    result_.add_final_contents(count);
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
  result_.set_due_evidence(plant::collect_due_evidence(snapshot, fork_time_));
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
  for (auto* const intervals :
       {result.mutable_intervals(), result.mutable_cumulative_intervals()}) {
    for (pb::RunResult::Interval& interval : *intervals)
      complete_interval(definition, interval);
  }
  if (result.has_extension_interval())
    complete_interval(definition, *result.mutable_extension_interval());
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

void update_longest_active(const pb::Bottleneck& candidate,
                           pb::Bottleneck& longest) {
  if (std::pair(candidate.milliseconds(), longest.object()) >
      std::pair(longest.milliseconds(), candidate.object())) {
    longest = candidate;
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
