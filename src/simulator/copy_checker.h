#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "replication/replication.pb.h"
#include "simulator/invariant_checker.h"
#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {

// Checks that a node deletes a committed, retained instant only if three other
// disks have it or have lost it by a fault, and never its last copy. The tail
// of a witness is a copy. Also checks that all copies of a sealed segment are
// equal. It reads the disks with code of its own.
class CopyChecker {
 public:
  CopyChecker(SimulatedCluster& cluster, const InvariantChecker& checker)
      : cluster_(cluster), checker_(checker) {}

  // `batch` is about to become durable on `disk`. A Violation is thrown by the
  // next task, because a crash applies batches in a destructor.
  void check_write(const Disk& disk, const WriteBatch& batch);
  // For a loss beyond the fault model: a node that has just verified the other
  // copies may delete the last one, until `time`.
  void allow_last_deletions(Time time) { last_deletion_deadline_ = time; }
  // `disk` is an old copy, with a register that knows of no commit after
  // `time`. A recovery voids its tails after that, even if they are the last
  // copies.
  void record_old_register(const Disk& disk, Time time) {
    old_commit_times_[&disk] = time;
  }
  // The checked copies of segments that were written as part of a block.
  std::uint64_t get_compacted_count() const { return compacted_count_; }

 private:
  using StoredValue = DiskContents::mapped_type;
  using InstantSet = boost::icl::interval_set<Time>;

  void check_deletions(const Disk& disk, const WriteBatch& batch);
  // Returns the LPs of which `batch` may delete history.
  std::set<LpIndex> list_affected_lps(const WriteBatch& batch) const;
  void record_log_append(const Disk& disk, const WriteBatch& batch);
  void check_segments(const WriteBatch& batch);
  // Notes the time if `disk` is damaged, or lacks its last log record.
  void observe_disk(const Disk& disk);
  // Returns those of `instants` that fewer than `count` of `disks` have.
  InstantSet find_scarce_instants(const InstantSet& instants, LpIndex lp,
                                  const std::vector<const Disk*>& disks,
                                  int count, bool counts_losses) const;
  void report_violation(const Violation& violation);
  // Learns the version switches and the ends of epochs from the running nodes.
  void observe_cluster();
  InstantSet find_sealed_instants(const Disk& disk, LpIndex lp) const;
  InstantSet find_tail_instants(const Disk& disk, LpIndex lp) const;

  SimulatedCluster& cluster_;
  const InvariantChecker& checker_;
  Time last_deletion_deadline_ = kMinTime;
  std::map<const Disk*, Time> old_commit_times_;
  std::uint64_t compacted_count_ = 0;
  pb::Genesis genesis_;
  std::map<const Disk*, std::string> last_log_keys_;
  // A disk may have lost the history through this time.
  std::map<const Disk*, Time> fault_times_;
  // The first copy of each segment, by its key.
  DiskContents segments_;
  // The commit time at the activation of each observed term of each LP.
  std::map<std::pair<LpIndex, std::uint64_t>, Time> activation_times_;
  // By LP and epoch, and then by batch_count: the commit time in the position
  // of each history batch that any disk ever had.
  std::map<std::pair<LpIndex, std::uint64_t>, std::map<std::uint64_t, Time>>
      batch_commit_times_;
  // A cache of parsed values.
  mutable std::map<std::weak_ptr<const std::string>, pb::LogRecord,
                   std::owner_less<>>
      records_;
};

}  // namespace twinwarp::simulator
