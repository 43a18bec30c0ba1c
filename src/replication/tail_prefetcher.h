#pragma once

#include <cstddef>
#include <map>
#include <memory>

#include "base/lifetime.h"
#include "cluster/control.pb.h"
#include "replication/replica_store.h"
#include "replication/tail_pages.h"

namespace twinwarp {

// Copies the readings of the tails that this node is about to get, while the
// current epoch still commits. They are stored as replicas of epoch 0, which
// are never valid, until an installation completes them.
class TailPrefetcher {
 public:
  TailPrefetcher(const NodeContext& context, ReplicaStore& replicas)
      : context_(context), replicas_(replicas) {}

  // Replaces the previous request. Replies once each tail is durable or its
  // source has failed. Requires: this node is in request.epoch.
  void prefetch_tails(pb::PrefetchRequest request, Callback<pb::Empty> reply);
  // Must be called when a later epoch begins.
  void cancel_request();

  // Describes the prefetched readings of target.lp, if they are from the epoch
  // that is being recovered.
  void describe_tail(const pb::RecoveryTarget& target,
                     pb::FenceReply& fence) const;
  // Must be called when an installation changes the replica of `lp`.
  void invalidate_tail(LpIndex lp) { origins_.erase(lp); }

 private:
  // A replica that had all the prefetched readings of an LP.
  struct Origin {
    bool operator==(const Origin&) const = default;

    std::uint64_t epoch = 0;
    std::uint64_t incarnation = 0;
  };
  struct Job {
    pb::PrefetchRequest request;
    Callback<pb::Empty> reply;
    int next_tail_index = 0;
    std::size_t transfer_count = 0;
    Lifetime lifetime;
  };

  void start_next_tail(Job& job);
  void create_empty_tail(const pb::PrefetchRequest& request, LpIndex lp);
  void fetch_page(Job& job, NodeIndex source, const pb::TailRequest& request);

  const NodeContext& context_;
  ReplicaStore& replicas_;
  const PageLimits limits_{context_.memory_budget_bytes};
  std::map<LpIndex, Origin> origins_;
  std::unique_ptr<Job> job_;
};

}  // namespace twinwarp
