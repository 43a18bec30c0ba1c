#pragma once

#include <cstddef>
#include <vector>

#include "replication/tail_copier.h"

namespace twinwarp {

// Serves the SyncRequests of one log on a member other than its primary. It
// must be destroyed when its log ends on this node.
class MemberSync {
 public:
  MemberSync(const ReplicaContext& context, pb::SyncRequest request);

  // A request that arrives during another one shares its result.
  void sync_replicas(std::uint64_t released_index,
                     Callback<pb::SyncReply> reply);

  const pb::SyncRequest& get_request() const { return request_; }

 private:
  void post_step(WorkClass work_class);
  // Returns whether the LP at `index` of the request needs no further step.
  bool advance_replica(int index);
  void finish_step(const absl::Status& status);
  LogRole get_role() const {
    return request_.is_witness() ? LogRole::kWitness : LogRole::kBackup;
  }

  const ReplicaContext context_;
  pb::SyncRequest request_;
  TailCopier copier_;
  std::vector<Callback<pb::SyncReply>> replies_;
  int next_index_ = 0;
  // The copies in progress, and the pass over the LPs.
  std::size_t pending_count_ = 0;
  absl::Status status_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
