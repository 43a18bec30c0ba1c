#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <vector>

#include "scenario/scenario.pb.h"
#include "scenario/scheduler/node_speeds.h"

namespace twinwarp {

// The typical simulation time between two events of one object.
inline constexpr Duration kObjectEventInterval = 20 * kSecond;

// Predicts how long a run takes on given nodes, from the profiles of earlier
// runs. All durations are in nanoseconds for each event of the result. See
// journal/engine-choice.md.
class RunCostModel {
 public:
  RunCostModel(std::span<const std::uint32_t> object_lps, std::size_t lp_count);

  void record_run(const pb::RunProfile& profile, Time now);

  // The same for a run on idle nodes, to which discard_outliers returns.
  void record_calibration(const pb::RunProfile& profile, Time now);

  // Discards each measurement of several workers that is far above the
  // calibrated or assumed one, unless a run has recently confirmed it. One
  // disturbed run would otherwise keep all later ones on one node.
  void discard_outliers(Time now);

  // Keeps the estimates, but lets the next run of each size replace them.
  void expire_measurements();

  // `slowdowns` has one value for each worker; one worker means the sequential
  // engine.
  double estimate_event_duration(std::span<const double> slowdowns) const;

  // Returns when a run on about `worker_count` workers was last recorded, or
  // kMinTime.
  Time get_measurement_time(std::size_t worker_count) const;

  // Whether the estimates for several workers may hold only for runs that need
  // not keep LPs whole.
  bool has_regrouped_runs() const { return has_regrouped_runs_; }

  double get_slowdown(NodeIndex node, Time now) const {
    return node_speeds_.get_slowdown(node, now);
  }

  // The share of the time in which `node` runs, as it last reported. A run
  // advances only while all its nodes do, so estimate_event_duration is that of
  // nodes without stalls.
  double get_availability(NodeIndex node) const;
  void set_availability(NodeIndex node, double availability) {
    availabilities_[node] = availability;
  }

  // Returns the fewest workers, from `minimum` on, with which a run of
  // `event_count` events takes at most `duration`, or `maximum`.
  std::size_t find_min_worker_count(std::size_t minimum, std::size_t maximum,
                                    double event_count,
                                    Duration duration) const;

  // Sets the nodes of `specification`, and divides the LPs among them by their
  // measured costs and speeds.
  void assign_workers(const std::vector<NodeIndex>& nodes, Time now,
                      pb::RunSpecification& specification) const;

 private:
  struct Measurement {
    // Returns the values at `weight` of the way to `other`.
    Measurement interpolate_toward(const Measurement& other,
                                   double weight) const;

    // The base 2 logarithm of the worker count.
    double octave = 0;
    // The busy time of all workers together, on nodes of average speed.
    double work_duration = 0;
    // The time for which the average worker waits, divided by
    // WorkerGrid::get_exchange_cost.
    double wait_duration = 0;
    // These two are of the latest run.
    Time time = kMinTime;
    double event_count = 0;
  };

  // By the rounded octave.
  using Measurements = std::map<long, Measurement>;

  Measurement estimate_measurement(const Measurements& measurements,
                                   double octave) const;
  double estimate_event_duration(const Measurement& measurement,
                                 std::span<const double> slowdowns) const;
  void record_lp_costs(const pb::RunProfile& profile);

  const double object_count_;
  // By worker count.
  std::vector<double> exchange_costs_ = {0};
  NodeSpeeds node_speeds_;
  std::map<NodeIndex, double> availabilities_;
  bool has_regrouped_runs_ = false;
  // Each LP's share of the objects and of the cost of a run.
  std::vector<double> lp_object_shares_;
  std::vector<double> lp_cost_shares_;
  // Moving averages, and their values after the last calibration of each.
  Measurements measurements_;
  Measurements calibrations_;
};

}  // namespace twinwarp
