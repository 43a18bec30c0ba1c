#pragma once

#include <boost/icl/interval_set.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "consensus/register.pb.h"
#include "replication/offline_replicas.h"
#include "transport/network.h"

namespace twinwarp {

// The disk of a stopped node. Writes are discarded, and never become durable.
class OfflineDisk : public Storage {
 public:
  explicit OfflineDisk(std::string name) : name_(std::move(name)) {}

  const std::string& get_name() const { return name_; }
  void write(WriteBatch, std::function<void()>) final {}
  DiskSpace get_space() final { return {}; }

 private:
  std::string name_;
};

using TimeSet = boost::icl::interval_set<Time>;

// The committed history that any number of disks of one cluster prove. They may
// be old or damaged. See journal/offline-backup.md. Reads may throw
// StorageError.
class OfflineHistory {
 public:
  // Reads all history once. Ignores the disks without a genesis, and fails if
  // none has one, or if they belong to different clusters.
  static absl::StatusOr<OfflineHistory> read_disks(
      const std::vector<OfflineDisk*>& disks, ModelLoader loader);

  // Has the newest switches and settings of all disks.
  const pb::Genesis& get_genesis() const { return genesis_; }
  // The newest of any voter, or an empty one.
  const pb::ControlState& get_control_state() const { return control_state_; }
  // Those with a genesis.
  const std::vector<OfflineDisk*>& get_disks() const { return disks_; }
  const std::set<NodeIndex>& get_nodes() const { return nodes_; }
  LpIndex get_lp_count() const { return lp_count_; }
  TimeSet get_retained_times() const;
  SegmentLayout get_layout() const {
    return create_segment_layout(genesis_, lp_count_);
  }
  // The latest time that any disk shows as committed.
  Time get_commit_time() const { return commit_time_; }
  // The retained times through get_commit_time that no disk has of `lp`.
  const TimeSet& get_missing_times(LpIndex lp) const {
    return missing_times_[lp];
  }
  // The other retained times, at which the disks have all LPs.
  TimeSet find_complete_times() const;

  // Both require a retained `time` that is not missing.
  absl::StatusOr<SegmentCopy> read_segment_at(LpIndex lp, Time time);
  absl::StatusOr<LpState> read_state(LpIndex lp, Time time);

 private:
  absl::Status merge_geneses(const std::vector<OfflineDisk*>& disks);
  CommitEvidence read_registers();
  std::optional<SegmentCopy> read_sealed_segment(OfflineDisk& disk,
                                                 SegmentId id) const;
  // Returns the copy that extends furthest.
  std::optional<SegmentCopy> read_segment(SegmentId id);
  void find_missing_times(Time tail_end_time);

  pb::Genesis genesis_;
  pb::ControlState control_state_;
  std::vector<OfflineDisk*> disks_;
  std::set<NodeIndex> nodes_;
  LpIndex lp_count_ = 0;
  Time commit_time_ = kMinTime;
  std::map<SegmentId, SegmentCopy> tail_segments_;
  // By LP: the index in disks_ of the last source of a sealed segment.
  std::vector<std::size_t> source_indexes_;
  std::vector<TimeSet> missing_times_;
};

}  // namespace twinwarp
