#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "replication/replica_server.h"
#include "twin/admission_dispatcher.h"
#include "twin/epoch_session.h"

namespace twinwarp {

// Follows the coordinator from epoch to epoch, passes each message to the epoch
// that it belongs to, and asks to join while this node is in none.
class Participant {
 public:
  // `on_begun` runs once the view has the primaries of a new epoch, and
  // `on_activated` once it shows a newly activated one.
  Participant(const NodeContext& context, NodeState& state,
              std::function<void()> on_begun,
              std::function<void()> on_activated);

  void tick();
  // Returns whether work remains.
  bool run_slice();
  NodeStatistics get_statistics() const;

 private:
  void register_handlers();
  // Returns null unless this node is in the epoch `number`.
  EpochSession* find_epoch(std::uint64_t number) const;
  void receive_directive(pb::Directive& directive);
  void handle_directive(pb::Directive& directive);
  void record_directive(const pb::Directive& directive);
  bool start_epoch(const pb::Directive& compressed);
  void start_runtime();
  void deliver_batches();
  void end_epoch();
  // This node is evicted in `epoch`, which may precede the one that it is in.
  void handle_eviction(std::uint64_t epoch);
  void end_fenced_term();
  bool is_active() const { return epoch_ && epoch_->is_active(); }
  std::string describe_inactivity() const;
  void request_join();

  const NodeContext& context_;
  NodeState& state_;
  const std::function<void()> on_begun_;
  const std::function<void()> on_activated_;
  ReplicaServer replica_server_;
  NodeStatistics statistics_;
  AdmissionDispatcher requests_{
      absl::FailedPreconditionError(describe_inactivity())};
  // The next epoch may continue it.
  std::unique_ptr<PrimaryTerm> term_;
  std::unique_ptr<EpochSession> epoch_;
  // The number of the last epoch_.
  std::uint64_t begun_epoch_ = 0;
  // No earlier epoch may begin, least of all one that handle_eviction has
  // ended.
  std::uint64_t eviction_epoch_ = 0;
  // Applies once epoch_ is activated.
  pb::DiskOwnerTable next_disk_owners_;
  std::vector<pb::Directive> deferred_directives_;
  // With their senders, which may recover an epoch before this node does.
  std::vector<std::pair<NodeIndex, pb::EventBatch>> undelivered_batches_;
  Time next_join_time_ = 0;
  Duration join_interval_ = 0;
};

}  // namespace twinwarp
