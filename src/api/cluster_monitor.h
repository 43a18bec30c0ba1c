#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "api/api_context.h"

namespace twinwarp {

struct FailedObject {
  ObjectIndex object = 0;
  std::uint32_t code = 0;
};

// Caches what a status request or a metrics scrape must not wait for. Only the
// coordinator polls, and only it exports the cluster-wide metrics.
class ClusterMonitor {
 public:
  explicit ClusterMonitor(ApiContext& context);

  // Copies the coordinator's list of failed objects if this node's is stale,
  // and then calls `done`, within kMaxRefreshWait.
  void refresh_failed_objects(const std::function<void()>& done);

  // In committed state at get_checked_time().
  const std::vector<FailedObject>& get_failed_objects() const {
    return failed_objects_;
  }
  std::optional<Time> get_checked_time() const { return checked_time_; }

  void write_metrics(MetricWriter& writer) const;

 private:
  static constexpr Duration kMaxRefreshWait = 100 * kMillisecond;

  bool is_coordinator() const;
  void poll_cluster();
  void check_failed_objects();
  void write_cluster_metrics(MetricWriter& writer) const;

  ApiContext& context_;
  std::optional<pb::ClusterStatus> status_;
  std::vector<FailedObject> failed_objects_;
  std::optional<Time> checked_time_;
  // On the monotonic clock.
  Time next_check_time_ = kMinTime;
  Time next_copy_time_ = kMinTime;
};

// Returns "active", "evicted", "relieved" or "drained".
std::string get_state_name(pb::Member::State state);

// Returns how far `time` is before `now`.
double get_lag_seconds(Time now, Time time);

}  // namespace twinwarp
