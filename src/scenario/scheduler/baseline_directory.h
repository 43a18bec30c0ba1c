#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "scenario/scheduler/node_pool.h"
#include "scenario/scheduler/run_monitor.h"
#include "scenario/scheduler/straggler_detector.h"

namespace twinwarp {

// What the scheduler knows of one baseline. It may be outdated, which costs
// time: a run that misses its baseline simulates the whole plant.
struct BaselineEntry {
  struct Copy {
    Duration horizon = 0;
    std::uint64_t incarnation = 0;
    // False while the node is fetching it.
    bool is_confirmed = true;
  };

  // Returns the horizon of the longest confirmed copy, or 0.
  Duration get_cached_horizon() const;

  pb::BaselineId id;
  std::map<NodeIndex, Copy> copies;
  // The serialized pb::RunResult of each recorded horizon.
  std::map<Duration, std::string> results;
  std::unique_ptr<RunMonitor> recording;
  std::uint32_t completed_recording_count = 0;
  std::uint32_t failed_recording_count = 0;
  bool has_moved_recording = false;
  Time last_use_time = 0;
};

// An entry is in use while a reference to it exists outside the directory.
using BaselineReference = std::shared_ptr<BaselineEntry>;

// Tracks the baselines in the nodes' caches, and the runs that record them. See
// journal/shared-baselines.md.
class BaselineDirectory {
 public:
  explicit BaselineDirectory(ScenarioContext& context) : context_(context) {}

  // Returns the suspected node of each recording that has failed.
  std::vector<NodeIndex> tick();

  // Returns an entry for each replication of `request`. Without
  // `creates_entries`, it is null unless some node has the baseline.
  std::vector<BaselineReference> acquire_entries(
      const pb::ScenarioRequest& request, bool creates_entries);

  // Returns the fork time from `min_time` on that has the most baselines for
  // `request`. With `counts_unrecorded`, one that is yet to come counts half.
  std::optional<Time> find_best_fork_time(const pb::ScenarioRequest& request,
                                          Time min_time,
                                          bool counts_unrecorded) const;

  bool fits_cache(Duration horizon) const;
  // Returns the median of the recent recordings with `horizon`, or 0.
  Duration get_recording_duration(Duration horizon) const {
    return horizon == recorded_horizon_ ? stragglers_.get_median_duration() : 0;
  }

  // Records or extends `entry` on a node of `idle_nodes`, which it returns.
  NodeIndex start_recording(BaselineEntry& entry, Duration horizon,
                            const std::vector<NodeIndex>& idle_nodes);

  // Returns the one of `idle_nodes`, which must not be empty, that has `entry`,
  // or else a fast one with few baselines in use.
  NodeIndex choose_node(const BaselineEntry& entry,
                        const std::vector<NodeIndex>& idle_nodes) const;
  // Returns how a run on `node` gets `entry`, and expects a copy there.
  pb::BaselineUse assign_copy(BaselineEntry& entry, NodeIndex node);

  // Takes the contents of a node's cache from `run`, which has a result.
  void update_copies(const RunMonitor& run);
  void set_copies(
      NodeIndex node,
      const google::protobuf::RepeatedPtrField<pb::CachedBaseline>& baselines);

  // Restarts slow recordings on idle nodes of `pool`, each at most once.
  void move_stragglers(NodePool& pool);

  void add_runs_to_pool(NodePool& pool) const;

 private:
  // The fork time, the seed and the sample interval.
  using Key = std::tuple<Time, std::uint64_t, Duration>;

  BaselineReference find_entry(const pb::ScenarioRequest& request,
                               Time fork_time, std::uint32_t replication) const;
  const BaselineReference& find_or_add_entry(const Key& key);
  bool is_expected(const BaselineEntry& entry) const;
  void remove_unused_entries();
  void remove_lost_copies();

  ScenarioContext& context_;
  std::map<Key, BaselineReference> entries_;
  // Of the latest recording, for each nanosecond of its horizon.
  std::optional<double> measured_byte_rate_;
  // Of the recordings with recorded_horizon_.
  StragglerDetector stragglers_;
  Duration recorded_horizon_ = 0;
  std::uint64_t checked_epoch_ = 0;
};

}  // namespace twinwarp
