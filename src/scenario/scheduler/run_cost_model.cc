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
// See discard_outliers.
constexpr double kMinOutlierRatio = 2;
constexpr Duration kOutlierLifetime = 20 * kSecond;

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
  auto running_duration = static_cast<double>(profile.duration());
  double mean_busy_duration = 0;
  for (const pb::RunProfile::Worker& worker : profile.workers()) {
    slowdowns.push_back(get_slowdown(worker.node(), now));
    const auto busy_duration = static_cast<double>(worker.busy_duration());
    sample.work_duration += busy_duration / slowdowns.back() / event_count;
    mean_busy_duration += busy_duration / profile.workers_size();
    running_duration *= get_availability(worker.node());
  }
  sample.wait_duration = std::max(running_duration - mean_busy_duration, 0.0) /
                         event_count /
                         std::max(exchange_costs_.at(slowdowns.size()), 1.0) /
                         get_wait_factor(slowdowns);
  Measurement& measurement =
      measurements_.try_emplace(std::lround(sample.octave), sample)
          .first->second;
  measurement = measurement.interpolate_toward(
      sample, event_count / (event_count + measurement.event_count));
}

void RunCostModel::record_calibration(const pb::RunProfile& profile, Time now) {
  record_run(profile, now);
  const auto entry =
      measurements_.find(std::lround(std::log2(profile.workers_size())));
  if (entry != measurements_.end()) calibrations_[entry->first] = entry->second;
}

void RunCostModel::discard_outliers(Time now) {
  std::erase_if(measurements_, [&](const auto& entry) {
    const Measurement& measurement = entry.second;
    if (entry.first == 0 || measurement.time > now - kOutlierLifetime)
      return false;
    const std::vector<double> slowdowns(
        std::lround(std::exp2(measurement.octave)), 1);
    return estimate_event_duration(measurement, slowdowns) >
           kMinOutlierRatio *
               estimate_event_duration(
                   estimate_measurement(calibrations_, measurement.octave),
                   slowdowns);
  });
  measurements_.insert(calibrations_.begin(), calibrations_.end());
}

void RunCostModel::expire_measurements() {
  for (Measurements* const measurements : {&measurements_, &calibrations_}) {
    for (auto& [rounded_octave, measurement] : *measurements) {
      measurement.time = kMinTime;
      measurement.event_count = 0;
    }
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
    const Measurements& measurements, double octave) const {
  if (octave == 0) {
    return measurements.contains(0)
               ? measurements.at(0)
               : Measurement{.work_duration = kAssumedSequentialDuration};
  }
  const Measurement* lower = nullptr;
  for (const auto& [rounded_octave, upper] : measurements) {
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
  return estimate_event_duration(
      estimate_measurement(measurements_, std::log2(slowdowns.size())),
      slowdowns);
}

double RunCostModel::estimate_event_duration(
    const Measurement& measurement, std::span<const double> slowdowns) const {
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

double RunCostModel::get_availability(NodeIndex node) const {
  const auto entry = availabilities_.find(node);
  return entry == availabilities_.end() ? 1 : entry->second;
}

std::size_t RunCostModel::find_min_worker_count(std::size_t minimum,
                                                std::size_t maximum,
                                                double event_count,
                                                Duration duration) const {
  std::vector<double> slowdowns(minimum, 1);
  while (slowdowns.size() < maximum &&
         event_count * estimate_event_duration(slowdowns) >
             static_cast<double>(duration)) {
    slowdowns.push_back(1);
  }
  return slowdowns.size();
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
