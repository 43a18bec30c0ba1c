#include "scenario/scheduler/run_cost_model.h"

#include <algorithm>
#include <cmath>

#include "scenario/request.h"
#include "scenario/run/time_warp_run.h"
#include "scenario/scheduler/lp_assignment.h"

namespace twinwarp {
namespace {

// A shorter run mostly measures its first and last rounds.
constexpr std::uint64_t kMinMeasuredEventCount = 20'000;
constexpr double kMinMeasuredEventsPerObject = 10;
constexpr double kLpSampleWeight = 0.5;
// A change can stop an LP in one run, so its object count keeps this weight.
constexpr double kObjectCountWeight = 0.2;
// A slower node delays each exchange too, however few LPs it has.
constexpr double kMaxHarmlessSlowdown = 1.3;

// These apply until a run is measured. They are those of a tightly coupled
// plant on separate machines; the wait is shared by all objects.
constexpr double kAssumedSequentialDuration = 250;
constexpr double kAssumedTimeWarpDuration = 600;
constexpr double kAssumedPlantWaitDuration = 110'000;

// Returns how much the slowest node lengthens the exchanges.
double get_wait_factor(std::span<const double> slowdowns) {
  const auto [min_slowdown, max_slowdown] = std::ranges::minmax(slowdowns);
  return std::sqrt(std::max(
      1.0, max_slowdown / std::max(min_slowdown, 1.0) / kMaxHarmlessSlowdown));
}

}  // namespace

RunCostModel::Measurement RunCostModel::Measurement::interpolate_toward(
    const Measurement& other, double weight) const {
  return {
      .octave = std::lerp(octave, other.octave, weight),
      .work_duration = std::lerp(work_duration, other.work_duration, weight),
      .wait_duration = std::lerp(wait_duration, other.wait_duration, weight),
      .time = other.time,
      .event_count = other.event_count};
}

RunCostModel::RunCostModel(std::span<const std::uint32_t> object_lps,
                           std::size_t lp_count)
    : object_count_(static_cast<double>(object_lps.size())),
      lp_object_shares_(lp_count) {
  for (const std::uint32_t lp : object_lps) {
    lp_object_shares_[lp] += 1 / object_count_;
  }
  lp_cost_shares_ = lp_object_shares_;
  for (WorkerIndex count = 1; count <= kMaxWorkerCount; ++count) {
    exchange_costs_.push_back(
        WorkerGrid(count, kMaxGridExtent).get_exchange_cost());
  }
}

void RunCostModel::record_run(const pb::RunProfile& profile, Time now) {
  const auto event_count = static_cast<double>(profile.event_count() + 1);
  if (profile.duration() < kSecond &&
      (event_count < kMinMeasuredEventCount ||
       event_count < kMinMeasuredEventsPerObject * object_count_)) {
    return;
  }
  has_regrouped_runs_ |= profile.is_regrouped();
  node_speeds_.record_run(profile, now);
  record_lp_costs(profile);
  Measurement sample = {.octave = std::log2(profile.workers_size()),
                        .time = now,
                        .event_count = event_count};
  std::vector<double> slowdowns;
  Duration wait_duration = profile.duration();
  for (const pb::RunProfile::Worker& worker : profile.workers()) {
    slowdowns.push_back(get_slowdown(worker.node(), now));
    sample.work_duration += static_cast<double>(worker.busy_duration()) /
                            slowdowns.back() / event_count;
    wait_duration -= std::min(worker.busy_duration(), profile.duration()) /
                     profile.workers_size();
  }
  sample.wait_duration = static_cast<double>(wait_duration) / event_count /
                         std::max(exchange_costs_.at(slowdowns.size()), 1.0) /
                         get_wait_factor(slowdowns);
  Measurement& measurement =
      measurements_.try_emplace(std::lround(sample.octave), sample)
          .first->second;
  measurement = measurement.interpolate_toward(
      sample, event_count / (event_count + measurement.event_count));
}

void RunCostModel::expire_measurements() {
  for (auto& [rounded_octave, measurement] : measurements_) {
    measurement.time = kMinTime;
    measurement.event_count = 0;
  }
}

void RunCostModel::record_lp_costs(const pb::RunProfile& profile) {
  double total_cost = 0;
  for (const auto& worker : profile.workers()) total_cost += worker.cost();
  for (const auto& entry : profile.lp_costs()) {
    double& share = lp_cost_shares_.at(entry.first);
    const double sample =
        std::lerp(entry.second / total_cost, lp_object_shares_[entry.first],
                  kObjectCountWeight);
    share = std::lerp(share, sample, kLpSampleWeight);
  }
}

RunCostModel::Measurement RunCostModel::estimate_measurement(
    double octave) const {
  if (octave == 0) {
    return measurements_.contains(0)
               ? measurements_.at(0)
               : Measurement{.work_duration = kAssumedSequentialDuration};
  }
  const Measurement* lower = nullptr;
  for (const auto& [rounded_octave, upper] : measurements_) {
    if (rounded_octave == 0) continue;
    if (upper.octave >= octave) {
      if (lower == nullptr) return upper;
      return lower->interpolate_toward(
          upper, (octave - lower->octave) / (upper.octave - lower->octave));
    }
    lower = &upper;
  }
  if (lower != nullptr) return *lower;
  return {.work_duration = kAssumedTimeWarpDuration,
          .wait_duration = kAssumedPlantWaitDuration / object_count_};
}

double RunCostModel::estimate_event_duration(
    std::span<const double> slowdowns) const {
  const double octave = std::log2(slowdowns.size());
  const Measurement measurement = estimate_measurement(octave);
  double total_speed = 0;
  for (const double slowdown : slowdowns) total_speed += 1 / slowdown;
  // The slowest worker has at least one LP.
  const double work_share = std::max(
      1 / total_speed, std::ranges::max(slowdowns) /
                           static_cast<double>(lp_cost_shares_.size()));
  return measurement.work_duration * work_share +
         measurement.wait_duration * exchange_costs_.at(slowdowns.size()) *
             get_wait_factor(slowdowns);
}

Time RunCostModel::get_measurement_time(std::size_t worker_count) const {
  const auto entry = measurements_.find(std::lround(std::log2(worker_count)));
  return entry == measurements_.end() ? kMinTime : entry->second.time;
}

void RunCostModel::assign_workers(const std::vector<NodeIndex>& nodes, Time now,
                                  pb::RunSpecification& specification) const {
  std::vector<double> slowdowns;
  for (const NodeIndex node : nodes) {
    specification.add_nodes(node);
    slowdowns.push_back(get_slowdown(node, now));
  }
  // The worker with the most events has the largest log, which limits the
  // window of all.
  std::vector<double> sorted_slowdowns = slowdowns;
  std::ranges::sort(sorted_slowdowns);
  for (double& slowdown : slowdowns)
    slowdown = std::max(slowdown, sorted_slowdowns[(nodes.size() - 1) / 2]);
  const auto lp_counts = assign_consecutive_lps(lp_cost_shares_, slowdowns);
  specification.mutable_lp_counts()->Add(lp_counts.begin(), lp_counts.end());
}

}  // namespace twinwarp
