#pragma once

#include <optional>
#include <string>

#include "api/api_context.h"

namespace twinwarp {

// No operator has drained the tiebreaker, although it has no LPs.
inline pb::Member::State get_reported_state(const pb::Member& member) {
  return member.is_tiebreaker() && member.state() == pb::Member::DRAINED
             ? pb::Member::ACTIVE
             : member.state();
}

// Caches what a metrics scrape must not wait for. Only the
// coordinator polls, and only it exports the cluster-wide metrics.
class ClusterMonitor {
 public:
  explicit ClusterMonitor(ApiContext& context);

  void write_metrics(MetricWriter& writer) const;

 private:
  bool is_coordinator() const;
  void poll_cluster();
  void write_cluster_metrics(MetricWriter& writer) const;

  ApiContext& context_;
  std::optional<pb::ClusterStatus> status_;
  std::uint64_t eviction_count_ = 0;
};

// Returns "active", "evicted", "relieved" or "drained".
std::string get_state_name(pb::Member::State state);

// Returns how far `time` is before `now`.
double get_lag_seconds(Time now, Time time);

}  // namespace twinwarp
