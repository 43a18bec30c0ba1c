#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "membership/failure_detector.h"
#include "membership/quarantine.h"

namespace twinwarp {

// A control node's knowledge of which nodes are usable. Every control node
// collects failure reports and join requests, so a new coordinator starts
// informed. These decisions affect only availability: safety rests on epochs.
class Membership {
 public:
  explicit Membership(const NodeContext& context);

  // Starts the health check that precedes an epoch. `activated` is the
  // register's configuration. Suspects are probed until
  // is_health_check_finished().
  void start_health_check(const pb::Configuration& activated);
  // Only the coordinator calls these two. The first is cheap.
  void probe_suspects() { detector_.probe_suspects(); }
  // The sorted `nodes` have left a directive unanswered for `duration`. The
  // takeover timeout applies to them if `is_commit_delayed`.
  void set_awaited_primaries(std::vector<NodeIndex> nodes, Duration duration,
                             bool is_commit_delayed);
  // Also probes the nodes that may join. `is_blocked`: no epoch can start
  // without more nodes.
  void send_probes(bool is_blocked);
  bool is_health_check_finished() const;
  // Evicts the nodes that failed the health check and returns the next epoch's
  // members. `ignores_quarantine`: the cluster cannot run without more nodes.
  std::vector<pb::Member> finish_health_check(
      std::uint64_t epoch, const std::set<NodeIndex>& drained,
      bool ignores_quarantine);

  // Whether `current` no longer matches the nodes that are usable.
  bool needs_new_epoch(const pb::Configuration& current,
                       const std::set<NodeIndex>& drained,
                       bool ignores_quarantine);

  // Whether a failure requires the next epoch to start at once.
  bool is_change_forced(const pb::Configuration& current,
                        const std::set<NodeIndex>& drained) const;

  // Whether `index` is slow or its disk is full, in any state, unless more
  // nodes have that problem than may be faulty. Nothing should wait for such a
  // node.
  bool is_impaired(NodeIndex index) const;

  void record_load(NodeIndex index, const pb::MachineLoad& load);

  // These are the last of the drained nodes to get LPs when too few others can.
  void set_lost_nodes(std::set<NodeIndex> nodes) {
    lost_nodes_ = std::move(nodes);
  }

  // The nodes to or from which a member may have lost a message.
  std::set<NodeIndex> list_reported_suspects() const;
  // Whether a failure must end the epoch `current` at once.
  bool has_suspects(const pb::Configuration& current) const;
  // Whether a member has been silent for the setting failure_timeout. On busy
  // machines, that precedes any change of the epoch by seconds.
  bool has_silent_member() const {
    return !detector_
                .list_silent_nodes(context_.get_settings().failure_timeout())
                .empty();
  }
  // Whether more peers than may be faulty have recently found this node silent.
  // True at most once in kDemotionDuration, in case the peers are the cause.
  bool take_own_demotion();
  // For a node's first activation, whose connections would delay any node.
  void forget_accusations() { accusation_times_.clear(); }
  // Whether `index` has recently asked to join, but fails the probes.
  bool is_unable_to_join(NodeIndex index) const;
  // The highest epoch that a probed node has acted in.
  std::uint64_t get_highest_epoch() const {
    return detector_.get_highest_epoch();
  }
  std::uint64_t get_eviction_count() const { return eviction_count_; }

 private:
  struct Node {
    // The identity under which the node last took part in an epoch.
    pb::Member member;
    bool is_evicted = false;
    // It was DRAINED in the last epoch, and so counts toward no fault limit.
    bool is_drained = false;
    Time absent_since = 0;
    Time restart_time = kInfinitePast;
    Quarantine eviction;
    Quarantine relief;
    // When the last epoch started in which it was silent.
    Time demotion_time = kInfinitePast;
    pb::MachineLoad load;
    Time saturation_time = kInfinitePast;

    pb::FailureReport report;
    Time report_time = kInfinitePast;
    // A later increase of the failure timeout does not extend it.
    Time report_expiry_time = kInfinitePast;
    Time degraded_since = kInfinitePast;
    Time degraded_time = kInfinitePast;
    // The same without the reports of a full disk.
    Time slow_time = kInfinitePast;
    Time join_time = kInfinitePast;
    std::uint64_t joining_incarnation = 0;
  };
  // Between two nodes that both answer the coordinator.
  struct Disconnection {
    Time start_time = 0;
    Time report_time = kInfinitePast;
  };
  // Of a zone of which some evicted nodes can join, and others cannot yet.
  struct ZoneReturn {
    // The lowest so far.
    std::size_t absent_count = 0;
    Time join_time = 0;
  };

  void record_failure_report(NodeIndex sender, const pb::FailureReport& report);
  void record_join(const pb::Member& member);
  void adopt_configuration(const pb::Configuration& configuration);
  bool has_recent_reply(NodeIndex index) const;
  bool is_recent(Time time) const;
  bool is_joining(const Node& node) const;
  bool can_join(NodeIndex index, bool ignores_quarantine) const;
  Time get_earliest_join_time(const Node& node) const;
  void update_zone_returns();
  bool is_member(NodeIndex index) const;
  bool is_cold_start() const;
  // How long a health check may wait for absent nodes after the last arrival.
  Duration get_absence_timeout() const;
  // The suspects that get no primary role in an epoch that starts now.
  std::set<NodeIndex> list_demoted_suspects() const;
  void evict_node(NodeIndex index);
  // Returns the member to evict because no route joins it with others.
  std::optional<NodeIndex> find_disconnected_node() const;
  void relieve_degraded_nodes(const pb::Configuration& current);
  // Moves the LPs off `node` for a while, unless too few nodes would remain.
  void relieve_node(NodeIndex node);
  // For a node that another coordinator has relieved.
  void continue_relief(NodeIndex index);
  bool is_degraded(const Node& node) const;
  std::size_t count_relieved() const;
  std::map<NodeIndex, pb::Member::State> choose_states(
      const std::set<NodeIndex>& drained) const;

  const NodeContext& context_;
  std::map<NodeIndex, Node> nodes_;
  std::set<NodeIndex> lost_nodes_;
  // The epochs that finish_health_check has served since another node's epoch.
  std::set<std::uint64_t> own_epochs_;
  std::optional<std::uint64_t> adopted_epoch_;
  std::optional<Time> check_start_time_;
  // The health check waits until these have answered or failed.
  std::set<NodeIndex> checked_nodes_;
  std::vector<NodeIndex> awaited_primaries_;
  FailureDetector detector_{context_};
  // By peer: when it last reported this node silent.
  std::map<NodeIndex, Time> accusation_times_;
  Time own_demotion_time_ = kInfinitePast;
  // By reporter and peer.
  std::map<std::pair<NodeIndex, NodeIndex>, Disconnection> disconnections_;
  // By the zone's name.
  std::map<std::string, ZoneReturn> zone_returns_;
  std::uint64_t suspected_epoch_ = 0;
  std::uint64_t eviction_count_ = 0;
};

}  // namespace twinwarp
