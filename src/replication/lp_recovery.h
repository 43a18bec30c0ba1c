#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "replication/recovery_client.h"
#include "replication/replica_installer.h"

namespace twinwarp {

struct RecoveryOutcome {
  // An error if the reachable replicas may lack data.
  absl::Status status;
  // The absent replicas that recovery must read.
  std::vector<NodeIndex> awaited_nodes;
};

// Fails if the register, at `commit_time`, is older than what `node` was told.
absl::Status check_commit_time(Time commit_time, NodeIndex node,
                               Time announced_time);

// Runs on an LP's primary for the next epoch. Fences the previous replicas,
// takes their history through the commit time and the union of their later
// readings, and makes that durable on the next replicas. It needs one replica
// that has not restarted or else all that are not declared lost, however long
// they take to return.
class LpRecovery {
 public:
  // `client` must be destroyed together with the recovery. `done` never runs
  // within this call.
  LpRecovery(RecoveryClient& client, LpIndex lp,
             std::function<void(const RecoveryOutcome&)> done);

 private:
  bool is_first_epoch() const { return plan_.previous().epoch() == 0; }
  void fence_participants();
  void fence_evicted_replicas();
  bool has_trusted_replica() const;
  // The previous replicas that have not answered and are not declared lost.
  std::vector<NodeIndex> list_awaited_nodes() const;
  RecoveryOutcome check_replicas() const;
  void install_replicas();
  InstallationPlan plan_installation(NodeIndex node) const;
  std::string create_initial_tail() const;

  RecoveryClient& client_;
  const NodeContext& context_;
  const pb::Directive::Recover& plan_;
  const LpIndex lp_;
  const std::function<void(const RecoveryOutcome&)> done_;
  // The fences, or the installations, in progress.
  std::size_t pending_count_ = 0;
  std::map<NodeIndex, RoutedReply<pb::FenceReply>> fences_;
  std::list<ReplicaInstaller> installers_;
  absl::Status installation_status_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
