#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <map>
#include <set>
#include <tuple>

#include "replication/replication.pb.h"
#include "simulator/invariant_checker.h"
#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {

// Checks that no node deletes the last copy of a committed, retained instant,
// however many faults were injected. It reads the disks with code of its own.
class CopyChecker {
 public:
  CopyChecker(SimulatedCluster& cluster, const InvariantChecker& checker)
      : cluster_(cluster), checker_(checker) {}

  // `batch` is about to become durable on `disk`. A Violation is thrown by the
  // next task, because a crash applies batches in a destructor.
  void check_write(const Disk& disk, const WriteBatch& batch);

 private:
  using StoredValue = DiskContents::mapped_type;
  using InstantSet = boost::icl::interval_set<Time>;

  void check_deletions(const Disk& disk, const WriteBatch& batch);
  // Returns the LPs of which `batch` may delete history.
  std::set<LpIndex> list_affected_lps(const WriteBatch& batch) const;
  void record_log_append(const Disk& disk, const WriteBatch& batch);
  // Learns the version switches and the ends of epochs from the running nodes.
  void observe_cluster();
  InstantSet find_sealed_instants(const Disk& disk, LpIndex lp) const;
  // `disk` is `original`, or a changed copy of it.
  InstantSet find_tail_instants(const Disk& disk, const Disk& original,
                                LpIndex lp) const;

  SimulatedCluster& cluster_;
  const InvariantChecker& checker_;
  pb::Genesis genesis_;
  // The commit time at the activation of each epoch that has been observed.
  std::map<std::uint64_t, Time> activation_times_;
  // The last history batch that a disk ever had for an LP and an epoch.
  std::map<std::tuple<const Disk*, LpIndex, std::uint64_t>, std::uint64_t>
      batch_counts_;
  // A cache of parsed values.
  mutable std::map<std::weak_ptr<const std::string>, pb::LogRecord,
                   std::owner_less<>>
      records_;
};

}  // namespace twinwarp::simulator
