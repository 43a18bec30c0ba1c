#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "membership/link_monitor.h"
#include "membership/quarantine.h"
#include "membership/silence_prober.h"
#include "placement/zones.h"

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
  // Probes suspects, broken links and nodes that may join. Only the coordinator
  // calls it. `is_blocked`: no epoch can start without more nodes.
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

  // Returns the members that the next epoch is expected to have, or nothing if
  // a failure requires it to start at once.
  std::optional<std::vector<pb::Member>> plan_members(
      const pb::Configuration& current,
      const std::set<NodeIndex>& drained) const;

  // These are the last of the drained nodes to get LPs when too few others can.
  void set_lost_nodes(std::set<NodeIndex> nodes) {
    lost_nodes_ = std::move(nodes);
  }

  // Moves the LPs off `node` for a while, unless too few nodes would remain.
  void relieve_node(NodeIndex node);

  // Whether this node is the smaller loss than the nodes that it would have to
  // evict, so that another control node should coordinate.
  bool is_coordinator_cut_off() const;
  void record_resignation() { has_resigned_ = true; }

  LinkMonitor& get_links() { return links_; }
  // Returns the broken links whose ends both respond, newest failure first.
  std::vector<NodePair> list_broken_links() const;

  // Whether some node has recently reported a failure in `epoch`.
  bool has_suspects(std::uint64_t epoch) const;
  // The highest epoch that a probed node has acted in.
  std::uint64_t get_highest_epoch() const { return highest_epoch_; }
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

    pb::FailureReport report;
    Time report_time = kInfinitePast;
    Time degraded_since = kInfinitePast;
    Time degraded_time = kInfinitePast;
    Time slow_links_time = kInfinitePast;
    Time join_time = kInfinitePast;
    std::uint64_t joining_incarnation = 0;

    bool has_probe = false;
    Time next_probe_time = kInfinitePast;
    // The last successful probe.
    pb::Member probed;
    RevisionId probed_revision_id = 0;
    Time probe_time = kInfinitePast;
    Duration probe_duration = 0;
    Time probe_failure_time = kInfinitePast;

    Time next_relayed_probe_time = kInfinitePast;
    // It has answered through a relay since the last direct probe was sent.
    bool has_relayed_reply = false;
    // The consecutive times that it answered through a relay but not directly.
    int relay_only_count = 0;
  };

  void record_failure_report(NodeIndex sender, const pb::FailureReport& report);
  void record_join(const pb::Member& member);
  void adopt_configuration(const pb::Configuration& configuration);
  void check_silent_nodes();
  void check_suspected_zones();
  ZoneMap get_zones() const;
  // Whether the fault model allows the eviction of `nodes`, and enough healthy
  // nodes would remain for all replicas of an LP.
  bool can_continue_without(const std::set<NodeIndex>& nodes) const;
  // Returns the cheapest zone whose eviction removes all `links`, if any.
  std::set<NodeIndex> find_covering_zone(
      const std::vector<NodePair>& links) const;
  bool is_absent(NodeIndex index) const;
  void send_probe(NodeIndex index);
  void send_relayed_probes();
  bool is_recent(Time time) const;
  bool is_joining(const Node& node) const;
  bool can_join(const Node& node, bool ignores_quarantine) const;
  // Whether the health check found every suspect running.
  bool is_false_positive() const;
  bool is_cold_start() const;
  // How long a health check may wait for absent nodes after the last arrival.
  Duration get_absence_timeout() const;
  // Whether `index` could be a member if all its links worked.
  bool is_responsive(NodeIndex index, bool ignores_quarantine) const;
  void evict_node(NodeIndex index);
  void record_link_failures();
  std::size_t get_eviction_cost(NodeIndex index) const;
  // Returns the nodes to leave out so that no link between members is broken.
  std::set<NodeIndex> choose_cut_off_nodes(bool ignores_quarantine) const;
  void relieve_slow_predecessors();
  void relieve_degraded_nodes();
  bool is_degraded(const Node& node) const;
  std::size_t count_relieved() const;
  std::map<NodeIndex, pb::Member::State> choose_states(
      const std::set<NodeIndex>& drained,
      const std::set<NodeIndex>& joining = {}) const;

  const NodeContext& context_;
  std::map<NodeIndex, Node> nodes_;
  std::set<NodeIndex> lost_nodes_;
  // The epochs that finish_health_check has served since another node's epoch.
  std::set<std::uint64_t> own_epochs_;
  std::optional<std::uint64_t> adopted_epoch_;
  std::optional<Time> check_start_time_;
  std::set<NodeIndex> checked_nodes_;
  // When a node last answered its first probe of a health check.
  Time arrival_time_ = kInfinitePast;
  bool has_resigned_ = false;
  LinkMonitor links_;
  SilenceProber silences_{context_};
  std::uint64_t relayed_probe_count_ = 0;
  std::uint64_t highest_epoch_ = 0;
  std::uint64_t suspected_epoch_ = 0;
  std::uint64_t eviction_count_ = 0;
};

}  // namespace twinwarp
