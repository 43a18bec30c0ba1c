#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "base/lifetime.h"
#include "base/semaphore.h"
#include "replication/binding_store.h"
#include "replication/replica_store.h"
#include "replication/segment_loader.h"
#include "replication/tail_pages.h"

namespace twinwarp {

// What the components that change this node's replicas share.
struct ReplicaContext {
  const NodeContext& node;
  ReplicaStore& replicas;
  SegmentLoader& loader;
  BindingStore& bindings;
};

// Replaces tails of this node by those of one other member of their logs. It
// copies only what differs.
class TailCopier {
 public:
  struct Source {
    PeerRoute route;
    pb::RecoveryTarget target;
    // A node that takes no part in the epoch is tried only twice.
    bool is_participant = true;
  };

  // `epoch_ends` must outlive the copier.
  TailCopier(const ReplicaContext& context, Source source,
             const EpochEnds& epoch_ends)
      : context_(context),
        source_(std::move(source)),
        epoch_ends_(epoch_ends) {}
  ~TailCopier();

  // `done` never runs within this call. The new tail is not durable yet then.
  void copy_tail(LpIndex lp, StatusCallback done);

 private:
  struct Transfer {
    StatusCallback done;
    pb::TailRequest request;
    bool is_old_tail_preserved = false;
    // Counted only for an evicted source.
    std::uint32_t failure_count = 0;
  };

  void start_transfer(LpIndex lp);
  void request_page(LpIndex lp);
  void handle_failure(LpIndex lp, const absl::Status& error);
  void store_page(LpIndex lp, pb::TailReply reply);
  void preserve_old_tail(LpIndex lp, Time end_time);
  void finish_transfer(LpIndex lp, const absl::Status& status);
  void post_step(WorkClass work_class, std::function<void()> step);

  const ReplicaContext context_;
  const Source source_;
  const EpochEnds& epoch_ends_;
  const PageLimits limits_{context_.node.memory_budget_bytes};
  AsyncSemaphore permits_{limits_.transfer_count};
  std::map<LpIndex, Transfer> transfers_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
