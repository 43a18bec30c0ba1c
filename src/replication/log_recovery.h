#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/control.pb.h"
#include "replication/log_writer.h"
#include "replication/tail_copier.h"

namespace twinwarp {

struct RecoveryOutcome {
  // Why the reachable members may lack data; empty after a success.
  std::vector<std::string> problems;
  // The absent members that recovery must read.
  std::set<NodeIndex> awaited_nodes;
};

// Fails if the register, at `commit_time`, is older than what `node` was told.
absl::Status check_commit_time(Time commit_time, NodeIndex node,
                               Time announced_time);

// Starts the logs of the LPs of which this node is the next primary. For each,
// it fences the previous members, adopts the tail with the highest position,
// and makes a start record durable on a quorum of the next members.
//
// It needs the previous primary, or all but two previous members, in the
// incarnations that the previous epoch names. Otherwise it needs all that are
// not declared lost, however long they take to return.
class LogRecovery {
 public:
  // `directive` must outlive the recovery, and its epoch must have begun on
  // this node. `on_adopted` runs in a task of its own when the replica of an LP
  // is ready, and before `done`.
  LogRecovery(const ReplicaContext& context, const pb::Directive& directive,
              std::function<void(LpIndex)> on_adopted,
              std::function<void(const RecoveryOutcome&)> done);

  // Without LPs, `done` runs within this call.
  void start_recovery();
  bool has_lps() const { return !lps_.empty(); }
  // Requires: `done` has run without a problem.
  std::unique_ptr<LogWriter> take_writer() { return std::move(writer_); }

 private:
  struct Fence {
    std::vector<LpIndex> lps;
    bool is_pending = true;
    // Absent unless it has succeeded.
    std::optional<RoutedReply<pb::FenceReply>> result;
    std::optional<TailCopier> copier;
  };

  bool is_first_epoch() const { return plan_.previous().epoch() == 0; }
  // Whether the previous epoch names this incarnation, which so has lost
  // nothing.
  bool is_trusted(NodeIndex node, std::uint64_t incarnation) const;
  std::size_t get_fence_quorum_size(LpIndex lp) const;
  std::set<NodeIndex> list_fenced_nodes(LpIndex lp) const;
  void send_fence(NodeIndex node);
  void finish_fence(NodeIndex node);
  bool has_trusted_quorum(LpIndex lp) const;
  // Returns null without a reply of `node` about `lp`.
  const pb::TailSummary* find_tail(NodeIndex node, LpIndex lp) const;
  std::optional<NodeIndex> find_highest_tail(LpIndex lp) const;
  // Returns false if further replies are needed.
  bool decide_lp(LpIndex lp);
  absl::Status check_untrusted_tails(LpIndex lp);
  void adopt_tail(LpIndex lp, NodeIndex source);
  std::string create_initial_tail(LpIndex lp) const;
  void finish_adoption(const absl::Status& status);
  // `index` is in lps_.
  void start_next_log(std::size_t index);
  void finish_step();
  void post_step(std::function<void()> step);

  const ReplicaContext context_;
  const NodeContext& node_ = context_.node;
  const pb::Directive::Recover& plan_;
  const pb::RecoveryTarget target_;
  const std::function<void(LpIndex)> on_adopted_;
  const std::function<void(const RecoveryOutcome&)> done_;
  const std::vector<LpIndex> lps_;
  std::set<LpIndex> undecided_lps_;
  std::map<NodeIndex, Fence> fences_;
  // The adoptions, and later the steps that precede `done`.
  std::size_t pending_count_ = 0;
  RecoveryOutcome outcome_;
  std::unique_ptr<LogWriter> writer_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
