#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "history/compactor.h"
#include "history/scrubber.h"
#include "replication/replica_store.h"
#include "replication/segment_loader.h"

namespace twinwarp {

// Makes a node's stored history match the placement of one activated epoch, in
// the background: seals complete segments, scrubs and compacts stored ones,
// copies missing ones, and deletes those that are expired or belong elsewhere.
class HistoryMaintainer {
 public:
  // view.configuration is the epoch's. Seals the tails of a former member.
  HistoryMaintainer(const NodeContext& context, const ClusterView& view,
                    ReplicaStore& replicas, SegmentStore& segments,
                    SegmentLoader& loader, Scrubber& scrubber,
                    Compactor& compactor);

  // `is_history_complete`: no member of this epoch lacks a segment or a tail.
  void tick(bool is_history_complete);

  // Includes the tails that lack the start record of this epoch.
  std::uint64_t get_missing_count() const { return missing_count_; }
  // The missing segments that every participant has lacked for some seconds.
  std::uint64_t get_lost_count() const;
  // The stored segments that do not count as copies until they are verified.
  std::uint64_t get_unverified_count() const { return unverified_count_; }
  // Names the segments of which no copy could be found, and the findings and
  // delays of the scrubber.
  const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  void seal_former_tail(LpIndex lp, const pb::CommitPoint& end);
  void seal_next_lp(int unsynced_count);
  void continue_sealing(const pb::CommitPoint& commit, int unsynced_count);
  void post_sealing_step(const pb::CommitPoint& commit, int unsynced_count);
  SegmentIndexSet find_missing(LpIndex lp, SegmentIndex begin) const;
  void count_missing();
  void count_lost_segments();
  void copy_next_segments();
  // Moves next_index_ past the missing segments of the returned one's file.
  std::optional<SegmentId> take_next_missing();
  void expire_segments();
  std::vector<LpIndex> list_kept_lps() const;
  // Releases the segments of each LP whose own replicas are complete.
  void release_complete_lps();
  void release_history();
  void update_warnings();
  void add_unavailable_warning();

  const NodeContext& context_;
  const ClusterView& view_;
  ReplicaStore& replicas_;
  SegmentStore& segments_;
  SegmentLoader& loader_;
  Scrubber& scrubber_;
  Compactor& compactor_;
  // Of which this node is a replica, a witness, and either.
  const std::vector<LpIndex> lps_;
  const std::vector<LpIndex> witness_lps_;
  std::vector<LpIndex> member_lps_;
  // Other LPs, whose tails have no complete segment left.
  std::vector<LpIndex> former_lps_;
  Time next_scan_time_ = 0;
  bool is_sealing_ = false;
  // Of the LP at seal_position_.
  int sealing_step_count_ = 0;
  // In member_lps_, of the LP that was chosen last for sealing.
  std::size_t seal_position_ = 0;
  std::uint64_t missing_count_ = 0;
  std::uint64_t unverified_count_ = 0;
  pb::CompleteLps complete_lps_;
  Time next_release_time_ = 0;
  // The missing segments whose last copy attempt failed.
  std::map<LpIndex, SegmentIndexSet> unavailable_;
  // Those for which every participant replied in that attempt.
  std::map<LpIndex, SegmentIndexSet> lost_segments_;
  std::uint64_t lost_count_ = 0;
  // The running time at which lost_count_ last rose.
  Time last_loss_time_ = 0;
  // For the first segment of each named range, see find_span_begin.
  std::map<SegmentId, SegmentIndex> span_begins_;
  std::vector<std::string> warnings_;
  // Those of witness_lps_ that each release has kept.
  std::vector<LpIndex> unreleased_lps_ = witness_lps_;
  bool has_released_ = false;
  // The position of the current pass over the missing segments.
  std::size_t lp_position_ = 0;
  SegmentIndex next_index_ = 0;
  std::size_t copy_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinwarp
