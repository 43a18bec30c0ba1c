#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "absl/types/span.h"
#include "replication/member_sync.h"

namespace twinwarp {

// Serves primaries from this node's replicas, and fences them by term.
class ReplicaServer {
 public:
  // Both callbacks run before any replica changes. `on_epoch_ended` runs when
  // an epoch begins here, and must destroy the LogRecovery of the earlier one.
  // `on_fenced` must destroy a LogWriter with an LP for which is_fenced holds.
  ReplicaServer(const ReplicaContext& context,
                std::function<void()> on_epoch_ended,
                std::function<void()> on_fenced);

  // Ends all earlier epochs on this node, and the logs that `next` does not
  // continue. Returns false if a later epoch has begun.
  bool begin_epoch(const pb::Configuration& next);
  // Whether a later log than that of `term` has begun for one of `lps`.
  bool is_fenced(absl::Span<const LpIndex> lps, std::uint64_t term) const;
  // Requires: this node has recorded the switches with which `epoch` started.
  void record_activation(std::uint64_t epoch) { active_epoch_ = epoch; }

 private:
  struct ServedTail {
    TailSnapshot snapshot;
    LpIndex lp = 0;
    std::uint64_t term = 0;
    Time use_time = 0;
  };

  void raise_epoch(std::uint64_t epoch, std::uint64_t oldest_term);
  void end_fenced_logs();
  // Ends the earlier epochs and the earlier logs of `lps`, if `target` is this
  // incarnation.
  absl::Status adopt_target(const pb::RecoveryTarget& target,
                            absl::Span<const LpIndex> lps);
  void serve_append(std::string_view body, Callback<pb::AppendReply> reply);
  void serve_sync(pb::SyncRequest& request, Callback<pb::SyncReply> reply);
  void post_fence(pb::FenceRequest request, Callback<pb::FenceReply> reply);
  pb::FenceReply describe_replicas(const pb::FenceRequest& request) const;
  absl::StatusOr<pb::TailReply> read_page(const pb::TailRequest& request);
  void schedule_expiry(std::uint64_t copy_id);
  absl::Status get_epoch_error(std::uint64_t epoch) const;

  const ReplicaContext context_;
  ReplicaStore& replicas_ = context_.replicas;
  const std::function<void()> on_epoch_ended_;
  const std::function<void()> on_fenced_;
  std::optional<std::uint64_t> active_epoch_;
  // By the first LP of each log.
  std::map<LpIndex, MemberSync> syncs_;
  // By TailRequest.copy_id.
  std::map<std::uint64_t, ServedTail> served_tails_;
  // The last record that was received.
  pb::Append append_;
};

}  // namespace twinwarp
