#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "scenario/scheduler/run_attempts.h"
#include "scenario/scheduler/run_producer.h"
#include "scenario/scheduler/straggler_detector.h"

namespace twinwarp {

// A serialized pb::RunResult.
using SharedResult = std::shared_ptr<const std::string>;

struct ResultLocation {
  // All workers of an unfinished run. The first has the result.
  std::vector<NodeIndex> nodes;
  bool is_running = false;
  double progress = 1;
};
// By pb::RunSpecification::result_key.
using ResultLocations = std::map<std::string, ResultLocation>;

// What the scheduler knows of one baseline. It may be outdated, which costs
// time: a run that misses its baseline simulates the whole plant.
struct BaselineEntry {
  struct Copy {
    Duration horizon = 0;
    std::size_t size_bytes = 0;
    std::uint64_t incarnation = 0;
  };
  struct Result {
    // See pb::ScenarioRequest::recorded_extension.
    Duration extension = 0;
    // Null once it has been evicted.
    SharedResult bytes;
  };

  // Returns the horizon of the longest copy, or 0.
  Duration get_cached_horizon() const;
  // Returns the nodes that have, record or receive it.
  std::set<NodeIndex> list_nodes() const;
  // Returns the first of `nodes` that has a copy.
  std::optional<NodeIndex> find_copy(const std::vector<NodeIndex>& nodes) const;
  // Returns how a run on `node` gets the longest copy.
  pb::BaselineUse specify_use(NodeIndex node) const;
  // Returns how long a further short run would wait for a node with a copy.
  Duration estimate_wait(Time now) const;

  pb::BaselineId id;
  std::map<NodeIndex, Copy> copies;
  // By recorded horizon.
  std::map<Duration, Result> results;
  std::optional<RunAttempts> recording;
  Duration recording_extension = 0;
  std::uint32_t completed_recording_count = 0;
  std::uint32_t failed_recording_count = 0;
  // The copies in progress, by target node.
  std::map<NodeIndex, std::unique_ptr<RunMonitor>> transfers;
  std::uint32_t failed_transfer_count = 0;
  // The expected duration of all runs that wait for this baseline.
  Duration demand = 0;
  // The part of `demand` that is short runs; see BaselinePlan::has_short_runs.
  Duration short_demand = 0;
  // Whether most requests need it, so that it gets a second copy in advance.
  bool is_hot = false;
  // When no short run waited for it, or one started.
  Time last_served_time = 0;
  Time last_use_time = 0;
};

// An entry is in use while a reference to it exists outside the directory.
using BaselineReference = std::shared_ptr<BaselineEntry>;

// Tracks the baselines in the nodes' caches, and the runs that record them. See
// journal/shared-baselines.md.
class BaselineDirectory : public RunProducer {
 public:
  explicit BaselineDirectory(ScenarioContext& context) : context_(context) {}

  std::vector<NodeIndex> tick() override;
  bool needs_dispatch() const override {
    return !list_entries_to_copy().empty();
  }
  bool start_runs(DispatchStage stage, NodePool& pool) override;
  // A recording for which runs wait counts as an early run.
  void add_runs_to_pool(NodePool& pool,
                        pb::RunPriority priority) const override;

  // Returns an entry for each replication of `request`. Without
  // `creates_entries`, it is null unless some node has the baseline.
  std::vector<BaselineReference> acquire_entries(
      const pb::ScenarioRequest& request, bool creates_entries);

  // Returns the fork time from `min_time` on that has the most baselines for
  // `request`. A shorter one counts half, and so does, with
  // `counts_unrecorded`, one that is yet to come.
  std::optional<Time> find_best_fork_time(const pb::ScenarioRequest& request,
                                          Time min_time,
                                          bool counts_unrecorded) const;

  // `used_bytes` of a node's cache are taken by other baselines.
  bool fits_cache(Duration horizon, std::size_t used_bytes = 0) const;
  // Returns the median of the recent recordings with `horizon`, or 0.
  Duration get_recording_duration(Duration horizon) const {
    return horizon == recorded_horizon_ ? stragglers_.get_median_duration() : 0;
  }

  // Precedes the addition of each waiting run to BaselineEntry::demand.
  void reset_demand();
  void add_demand(BaselineEntry& entry, Duration run_duration, bool is_short);
  // Returns how much longer the short runs of `entry` will wait than all runs
  // would if any node could take them.
  Duration estimate_excess_wait(const BaselineEntry& entry) const;

  // Records or extends `entry` on a node of `idle_nodes`, which it returns.
  // Starts nothing if that would evict a baseline for which a run waits.
  std::optional<NodeIndex> start_recording(
      BaselineEntry& entry, Duration horizon, Duration extension,
      const std::vector<NodeIndex>& idle_nodes);

  // A later start_recording continues the recordings in progress among these.
  void set_result_locations(ResultLocations locations) {
    result_locations_ = std::move(locations);
  }

  // Takes the contents of a node's cache from `run`, which has an outcome.
  void update_copies(const RunMonitor& run);
  void set_copies(
      NodeIndex node,
      const google::protobuf::RepeatedPtrField<pb::CachedBaseline>& baselines);

  // Adds a run on each node that has the only copy of a baseline in use.
  void reserve_used_nodes(NodePool& pool) const;

 private:
  // The fork time, the seed and the sample interval.
  using Key = std::tuple<Time, std::uint64_t, Duration>;

  // The baselines that one node has, records or receives.
  struct CacheLoad {
    double penalty = 1;
    // Of those for which runs wait, and with one copy of each current one.
    std::size_t awaited_bytes = 0;
    std::size_t current_bytes = 0;
  };

  BaselineReference find_entry(const pb::ScenarioRequest& request,
                               Time fork_time, std::uint32_t replication) const;
  const BaselineReference& find_or_add_entry(const Key& key);
  // Whether a request uses it, or a new one could share it.
  bool is_current(const BaselineReference& entry) const;
  bool is_expected(const BaselineEntry& entry) const;
  std::map<NodeIndex, CacheLoad> measure_cache_loads() const;
  // Returns a fast one of `nodes` that has few baselines in use, and the memory
  // for `entry` with `horizon`.
  std::optional<NodeIndex> choose_node(
      const BaselineEntry& entry, Duration horizon,
      const std::vector<NodeIndex>& nodes) const;
  std::unique_ptr<RunMonitor> start_run(pb::RunSpecification specification,
                                        NodeIndex node);
  // Repeats the slowest recordings on idle nodes of `pool`.
  void start_backup_recordings(NodePool& pool);
  // Copies the baselines with the longest excess waits to nodes that have no
  // awaited one, `idle_nodes` first, as far as a copy takes less time than
  // that.
  void start_transfers(const std::vector<NodeIndex>& idle_nodes);
  Duration estimate_transfer_duration() const;
  // Ignores those that are overdue.
  bool has_awaited_transfers() const;
  // By their excess wait, the longest first.
  std::multimap<Duration, BaselineEntry*, std::greater<>> list_entries_to_copy()
      const;
  void poll_transfers(BaselineEntry& entry);
  void remove_unused_entries();
  void remove_lost_copies();

  ScenarioContext& context_;
  std::map<Key, BaselineReference> entries_;
  ResultLocations result_locations_;
  BaselineEntry::Copy latest_copy_;
  // Of the latest recording, for each nanosecond of its horizon.
  std::optional<double> measured_byte_rate_;
  // Of the recordings with recorded_horizon_.
  StragglerDetector stragglers_;
  Duration recorded_horizon_ = 0;
  // The sum of BaselineEntry::demand.
  Duration total_demand_ = 0;
  // Of the latest transfer.
  std::optional<Duration> transfer_duration_;
  Time commit_point_ = kMinTime;
  std::uint64_t checked_epoch_ = 0;
  // Those that get runs. No run may wait for a copy on another node.
  std::set<NodeIndex> eligible_nodes_;
};

}  // namespace twinwarp
