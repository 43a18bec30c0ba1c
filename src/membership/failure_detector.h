#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "cluster/control.pb.h"
#include "cluster/node_context.h"

namespace twinwarp {

// Measures the silence of nodes on a control node. A peer's report only raises
// a suspicion, and the coordinator's own probes decide, so that a faulty
// reporter harms no other node. See journal/failure-detector.md.
class FailureDetector {
 public:
  struct Probe {
    // The reply to the last successful probe.
    pb::Member member;
    RevisionId revision_id = 0;
    // Running times.
    Time reply_time = kInfinitePast;
    Time failure_time = kInfinitePast;
    Time next_time = kInfinitePast;
    bool is_pending = false;
    // See MachineLoad.
    Duration task_duration = 0;
  };

  explicit FailureDetector(const NodeContext& context) : context_(context) {}

  // `node` has not answered someone for `silence`, which may be negative to
  // allow it more time. The next reply to a probe ends the suspicion.
  void suspect_node(NodeIndex node, Duration silence);
  // Makes has_failed true for the suspect `node`, until it answers.
  void mark_failed(NodeIndex node) { suspicions_.at(node).failure_count = 2; }
  void forget_suspicion(NodeIndex node) { suspicions_.erase(node); }
  // For the reports and probes from before this node's election.
  void forget_old_suspicions();
  bool is_suspected(NodeIndex node) const { return suspicions_.contains(node); }
  // Returns the suspects that have left a probe unanswered, and have been
  // silent for `duration`.
  std::set<NodeIndex> list_silent_nodes(Duration duration) const;
  // Whether `node` refuses probes, or has been silent for the eviction timeout.
  bool has_failed(NodeIndex node) const;
  std::set<NodeIndex> list_suspects() const;

  void probe_suspects();
  // Has no effect if a probe is pending or has just ended. See ProbeRequest for
  // `eviction_epoch`.
  void send_probe(NodeIndex node, std::uint64_t eviction_epoch = 0);
  void allow_probe(NodeIndex node) { probes_[node].next_time = kInfinitePast; }
  void set_task_duration(NodeIndex node, Duration duration) {
    probes_[node].task_duration = duration;
  }
  const Probe& get_probe(NodeIndex node) const { return probes_[node]; }
  // The highest epoch that a probed node has acted in.
  std::uint64_t get_highest_epoch() const { return highest_epoch_; }
  // The running time at which a suspect last answered for the first time, or
  // after a failure. A node counts once after each forget_old_suspicions, so
  // that a crash loop prolongs no wait.
  Time get_arrival_time() const { return arrival_time_; }

 private:
  // Its times are observed times.
  struct Suspicion {
    Time start_time = 0;
    Time update_time = 0;
    // The longest that a peer has measured.
    Duration reported_silence = 0;
    std::optional<Time> first_probe_time = std::nullopt;
    int failure_count = 0;
  };

  bool is_old(NodeIndex node, const Suspicion& suspicion) const;
  bool is_silent(NodeIndex node, Duration duration) const;
  void record_failure(NodeIndex node);

  const NodeContext& context_;
  std::map<NodeIndex, Suspicion> suspicions_;
  mutable std::map<NodeIndex, Probe> probes_;
  std::uint64_t highest_epoch_ = 0;
  std::set<NodeIndex> arrived_nodes_;
  Time arrival_time_ = kInfinitePast;
};

}  // namespace twinwarp
