#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "replication/member_sync.h"

namespace twinwarp {

// Serves primaries from this node's replicas, and fences them by epoch.
class ReplicaServer {
 public:
  // `on_fenced` runs when an epoch begins here, before any replica changes. It
  // must destroy the LogRecovery of the earlier epoch.
  ReplicaServer(const ReplicaContext& context, std::function<void()> on_fenced);

  // Ends all epochs before `epoch` on this node. Returns false if a later one
  // has begun.
  bool begin_epoch(std::uint64_t epoch);
  // Requires: this node has recorded the switches with which `epoch` started.
  void record_activation(std::uint64_t epoch) { active_epoch_ = epoch; }

 private:
  struct ServedTail {
    TailSnapshot snapshot;
    Time use_time = 0;
  };

  // Ends the earlier epochs, if `target` is this incarnation.
  absl::Status adopt_target(const pb::RecoveryTarget& target);
  void serve_append(std::string_view body, Callback<pb::AppendReply> reply);
  void serve_sync(pb::SyncRequest& request, Callback<pb::SyncReply> reply);
  void post_fence(pb::FenceRequest request, Callback<pb::FenceReply> reply);
  pb::FenceReply describe_replicas(const pb::FenceRequest& request) const;
  absl::StatusOr<pb::TailReply> read_page(const pb::TailRequest& request);
  void schedule_expiry(std::uint64_t copy_id);
  absl::Status get_epoch_error(std::uint64_t epoch) const;

  const ReplicaContext context_;
  ReplicaStore& replicas_ = context_.replicas;
  const std::function<void()> on_fenced_;
  std::optional<std::uint64_t> active_epoch_;
  // Of the current epoch, by the first LP of each log.
  std::map<LpIndex, MemberSync> syncs_;
  // By TailRequest.copy_id.
  std::map<std::uint64_t, ServedTail> served_tails_;
  // The last record that was received.
  pb::Append append_;
};

}  // namespace twinwarp
