#include "membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "cluster/settings.h"
#include "cluster/timeouts.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

constexpr Duration kInitialQuarantine = 500 * kMillisecond;
constexpr Duration kSilenceQuarantineLimit = 8 * kSecond;
// A second restart within this time evicts a node.
constexpr Duration kCrashLoopWindow = kSecond;
constexpr Duration kInitialRelief = 15 * kSecond;
constexpr Duration kReliefLimit = 4 * kMinute;
constexpr Duration kLongSuspension = 3 * kSecond;
// The most nodes that broken links exclude at a time.
constexpr std::size_t kMaxCoverSize = 4;
// An evicted node sends no reports, so its last one counts for this long.
constexpr Duration kDegradedMemory = kMinute;
// A member that has not reported a problem for this long has recovered.
constexpr Duration kRecoveredDuration = 5 * kSecond;
// The costs of evicting a node. Each outweighs kMaxCoverSize of the next.
constexpr std::size_t kHealthyNodeCost = 100;
constexpr std::size_t kNodeCost = 10;
constexpr std::size_t kMemberCost = 1;

}  // namespace

Membership::Membership(const NodeContext& context)
    : context_(context), links_(context) {
  for (NodeIndex index = 0; index < context.genesis.node_count(); ++index) {
    nodes_[index].member.set_index(index);
  }
  context.messenger.register_receiver<pb::FailureReport>(
      [this](Peer peer, pb::FailureReport& report) {
        record_failure_report(peer.index, report);
      });
  context.messenger.register_receiver<pb::RelayedFailureReport>(
      [this](Peer, pb::RelayedFailureReport& relayed) {
        if (relayed.coordinator() == context_.get_index()) {
          return record_failure_report(relayed.sender(), relayed.report());
        }
        context_.messenger.send_message(relayed.coordinator(), relayed);
      });
  context.messenger.register_receiver<pb::SlowLinksNotice>(
      [this](Peer peer, pb::SlowLinksNotice&) {
        nodes_.at(peer.index).slow_links_time = context_.get_running_time();
      });
  context.messenger.register_service<pb::JoinRequest, pb::Empty>(
      [this](Peer, pb::JoinRequest& request, const Callback<pb::Empty>& reply) {
        record_join(request.member());
        reply(pb::Empty());
      });
}

void Membership::start_health_check(const pb::Configuration& activated) {
  links_.adopt_received_links();
  checked_nodes_ = {context_.get_index()};
  if (adopted_epoch_ != activated.epoch() &&
      !own_epochs_.contains(activated.epoch())) {
    adopt_configuration(activated);
    checked_nodes_.insert(activated.coordinator());
  }
  // After a restart this node has missed the failure reports, so it probes
  // everyone.
  const bool has_restarted =
      nodes_[context_.get_index()].member.incarnation() !=
      context_.self.incarnation();
  for (auto& [index, node] : nodes_) {
    // No switch waits for a node without LPs, so it may lack the revision.
    const bool may_lack_revision =
        node.probed_revision_id != get_newest_revision_id(context_.genesis) &&
        is_participant(activated, index) &&
        find_member(activated, index)->state() != pb::Member::ACTIVE;
    if ((has_restarted || may_lack_revision) && !node.is_evicted)
      checked_nodes_.insert(index);
    node.next_probe_time = kInfinitePast;
  }
  check_start_time_ = context_.get_running_time();
  send_probes(false);
}

void Membership::send_probes(bool is_blocked) {
  if (check_start_time_) check_silent_nodes();
  for (const auto& [index, node] : nodes_) {
    if (check_start_time_ && !node.is_evicted && is_recent(node.report_time) &&
        !node.report.suspects().empty()) {
      checked_nodes_.insert(index);
      checked_nodes_.insert(node.report.suspects().begin(),
                            node.report.suspects().end());
    }
  }
  if (check_start_time_) check_suspected_zones();
  const Time now = context_.get_running_time();
  for (const auto& [index, node] : nodes_) {
    const bool is_checked = check_start_time_ && !node.is_evicted &&
                            checked_nodes_.contains(index) &&
                            node.probe_time < *check_start_time_;
    // A node that does not know of its eviction would not ask to join.
    const bool may_join = is_joining(node) || (is_blocked && node.is_evicted);
    if ((is_checked || may_join) && !node.has_probe &&
        now >= node.next_probe_time) {
      send_probe(index);
    }
  }
  send_relayed_probes();
  links_.send_probes(
      [&](NodeIndex index) { return is_responsive(index, true); }, is_blocked);
}

bool Membership::is_health_check_finished() const {
  TWINWARP_CHECK(check_start_time_.has_value());
  const Time start_time = *check_start_time_;
  std::set<NodeIndex> absent_nodes;
  for (const NodeIndex index : checked_nodes_) {
    const auto node = nodes_.find(index);
    if (node == nodes_.end() || node->second.is_evicted ||
        node->second.probe_time >= start_time) {
      continue;
    }
    if (node->second.probe_failure_time < start_time) return false;
    if (!node->second.is_drained) absent_nodes.insert(index);
  }
  // More absences than the fault model allows usually mean that nodes are still
  // starting, or that this node's own connections are stale. After a long
  // suspension, each connection that a peer has abandoned can fail a probe.
  const bool has_resumed = context_.tasks.get_max_input_age() > kLongSuspension;
  const bool waits_for_absent =
      is_cold_start() || has_resumed
          ? !absent_nodes.empty()
          : !is_within_fault_model(get_zones(), absent_nodes);
  return !waits_for_absent ||
         context_.get_running_time() - std::max(start_time, arrival_time_) >=
             get_absence_timeout();
}

std::vector<pb::Member> Membership::finish_health_check(
    std::uint64_t epoch, const std::set<NodeIndex>& drained,
    bool ignores_quarantine) {
  TWINWARP_CHECK(check_start_time_.has_value());
  const Time start_time = *check_start_time_;
  const Time now = context_.get_running_time();
  if (is_false_positive())
    context_.backoff.record_false_positive(context_.get_failure_timeout(), now);
  record_link_failures();
  for (auto& [index, node] : nodes_) {
    const bool is_self = index == context_.get_index();
    if (is_self) {
      node.probed = context_.self;
      node.is_evicted = false;
    }
    if (node.is_evicted) continue;
    const bool has_restarted = can_join(node, ignores_quarantine);
    // One that restarts within every recovery would pass each probe.
    const bool is_crash_loop =
        has_restarted && !is_self &&
        now - std::exchange(node.restart_time, now) < kCrashLoopWindow;
    if (is_self ||
        (!is_crash_loop && (has_restarted || node.probe_time >= start_time))) {
      node.member = node.probed;
    } else if (is_crash_loop || checked_nodes_.contains(index)) {
      node.eviction.start_period(now, kInitialQuarantine,
                                 kSilenceQuarantineLimit);
      evict_node(index);
      node.absent_since = start_time;
    }
  }
  const std::set<NodeIndex> cut_off = choose_cut_off_nodes(ignores_quarantine);
  for (auto& [index, node] : nodes_) {
    if (cut_off.contains(index)) {
      if (!node.is_evicted) evict_node(index);
    } else if (node.is_evicted && can_join(node, ignores_quarantine)) {
      node.member = node.probed;
      node.is_evicted = false;
    }
  }
  relieve_slow_predecessors();
  check_start_time_.reset();
  checked_nodes_.clear();
  TWINWARP_CHECK(own_epochs_.empty() || *own_epochs_.rbegin() < epoch);
  TWINWARP_CHECK(!nodes_.at(context_.get_index()).is_evicted);
  own_epochs_.insert(epoch);

  std::vector<pb::Member> members;
  for (const auto& [index, state] : choose_states(drained)) {
    members.push_back(nodes_[index].member);
    members.back().set_state(state);
    nodes_[index].is_drained = state == pb::Member::DRAINED;
    nodes_[index].report.clear_suspects();
  }
  return members;
}

bool Membership::needs_new_epoch(const pb::Configuration& current,
                                 const std::set<NodeIndex>& drained,
                                 bool ignores_quarantine) {
  if (has_suspects(current.epoch())) return true;
  // A join may wait for long, and a relief must not wait with it.
  relieve_degraded_nodes();
  const std::set<NodeIndex> cut_off = choose_cut_off_nodes(ignores_quarantine);
  for (const auto& [index, node] : nodes_) {
    if (cut_off.contains(index) ? !node.is_evicted
                                : can_join(node, ignores_quarantine)) {
      return true;
    }
  }
  const auto states = choose_states(drained);
  return std::any_of(current.members().begin(), current.members().end(),
                     [&states](const pb::Member& member) {
                       return states.at(member.index()) != member.state();
                     });
}

std::optional<std::vector<pb::Member>> Membership::plan_members(
    const pb::Configuration& current,
    const std::set<NodeIndex>& drained) const {
  if (has_suspects(current.epoch())) return std::nullopt;
  const std::set<NodeIndex> cut_off = choose_cut_off_nodes(false);
  std::set<NodeIndex> joining;
  for (const auto& [index, node] : nodes_) {
    if (!cut_off.contains(index) && !can_join(node, false)) continue;
    if (!node.is_evicted) return std::nullopt;
    if (!cut_off.contains(index)) joining.insert(index);
  }
  std::vector<pb::Member> members;
  for (const auto& [index, state] : choose_states(drained, joining)) {
    if (state == pb::Member::RELIEVED &&
        !list_replica_lps(current, index).empty()) {
      return std::nullopt;
    }
    const Node& node = nodes_.at(index);
    members.push_back(joining.contains(index) ? node.probed : node.member);
    members.back().set_state(state);
  }
  return members;
}

void Membership::relieve_node(NodeIndex node) {
  const Time now = context_.get_running_time();
  nodes_[node].degraded_time = now;
  Quarantine& relief = nodes_[node].relief;
  if (relief.end_time > now) {
    relief.end_time = std::max(relief.end_time, now + kInitialRelief);
    return;
  }
  for (auto& [index, other] : nodes_) {
    if (now - other.degraded_time > kInitialRelief &&
        count_relieved() >= kMaxFaultCount) {
      other.relief.end_time = std::min(other.relief.end_time, now);
    }
  }
  if (count_relieved() >= kMaxFaultCount) return;
  // A large cluster loses more by a premature return than it gains by the node.
  const int factor =
      context_.get_member_count() >= kLargeClusterNodeCount ? 40 : 1;
  relief.start_period(now, factor * kInitialRelief, factor * kReliefLimit);
  spdlog::warn("node {} is slow or its disk is full: relieved for {}", node,
               format_duration(relief.duration));
}

bool Membership::is_coordinator_cut_off() const {
  const NodeIndex self = context_.get_index();
  std::vector<NodePair> links = list_broken_links();
  for (const auto& [index, node] : nodes_) {
    // Once could be a node that is slow, or that has just started.
    if (node.relay_only_count >= 2)
      links.emplace_back(std::minmax(self, index));
  }
  if (links.empty()) return false;
  // If links between two zones fail, their voters would resign in turn.
  const std::set<NodeIndex> covering_zone = find_covering_zone(links);
  if (!covering_zone.empty() && can_continue_without(covering_zone))
    return false;
  const auto find_cover = [&](bool may_include_self) {
    return find_vertex_cover(
        links, kMaxCoverSize,
        [&](NodeIndex index) -> std::optional<std::size_t> {
          if (index == self && !may_include_self) return std::nullopt;
          return get_eviction_cost(index);
        });
  };
  const auto best = find_cover(true);
  const auto own = find_cover(false);
  // The role has returned to this node, so the other ends may be faulty.
  if (has_resigned_ && own && can_continue_without(own->nodes)) return false;
  return best && (!own || best->cost / kNodeCost < own->cost / kNodeCost);
}

std::vector<NodePair> Membership::list_broken_links() const {
  return links_.list_broken_links(
      [this](NodeIndex index) { return is_responsive(index, true); });
}

bool Membership::has_suspects(std::uint64_t epoch) const {
  if (suspected_epoch_ < epoch) return false;
  return std::any_of(nodes_.begin(), nodes_.end(), [epoch](const auto& entry) {
    const pb::FailureReport& report = entry.second.report;
    return report.epoch() == epoch && !report.suspects().empty();
  });
}

void Membership::record_failure_report(NodeIndex sender,
                                       const pb::FailureReport& report) {
  const auto found = nodes_.find(sender);
  // A report about an epoch that this node has already ended is resolved.
  if (found == nodes_.end() ||
      (!own_epochs_.empty() && report.epoch() < *own_epochs_.rbegin())) {
    return;
  }
  Node& node = found->second;
  const Time now = context_.get_running_time();
  if (!node.report.is_degraded() || !is_recent(node.report_time)) {
    node.degraded_since = now;
  }
  node.report = report;
  node.report_time = now;
  if (!report.suspects().empty()) {
    suspected_epoch_ = std::max(suspected_epoch_, report.epoch());
  }
  if (report.is_degraded()) node.degraded_time = now;
}

void Membership::record_join(const pb::Member& member) {
  // A one-node cluster has one copy of each LP, which must stay on its voter.
  if (context_.genesis.node_count() == 1 && member.index() != 0) return;
  context_.learn_address(member);
  const auto [entry, is_new] = nodes_.try_emplace(member.index());
  Node& node = entry->second;
  if (is_new) {
    node.member = member;
    node.is_evicted = true;
  }
  if (node.joining_incarnation != member.incarnation()) {
    node.next_probe_time = kInfinitePast;
  }
  node.joining_incarnation = member.incarnation();
  node.join_time = context_.get_running_time();
}

void Membership::adopt_configuration(const pb::Configuration& configuration) {
  adopted_epoch_ = configuration.epoch();
  own_epochs_.clear();
  for (auto& [index, node] : nodes_) {
    node.is_evicted = index >= context_.genesis.node_count();
    node.absent_since = context_.get_running_time();
    node.relay_only_count = 0;
  }
  for (const pb::Member& member : configuration.members()) {
    context_.learn_address(member);
    Node& node = nodes_[member.index()];
    node.member = member;
    node.is_evicted = member.state() == pb::Member::EVICTED;
    node.is_drained = member.state() == pb::Member::DRAINED;
    if (member.state() == pb::Member::RELIEVED) relieve_node(member.index());
  }
}

// No probe could overtake the ping that such a node has left unanswered.
void Membership::check_silent_nodes() {
  const Time now = context_.get_running_time();
  for (const auto& [index, ping_time] : silences_.get_ping_times()) {
    const auto node = nodes_.find(index);
    if (node == nodes_.end() || node->second.is_evicted) continue;
    checked_nodes_.insert(index);
    // The ping followed two heartbeat intervals of silence.
    const Duration timeout = context_.get_failure_timeout(index) -
                             2 * context_.get_heartbeat_interval();
    if (now - ping_time >= timeout &&
        node->second.probe_time < check_start_time_) {
      node->second.probe_failure_time = now;
    }
  }
}

// Nobody reports a node whose observers have failed with it, and each such node
// would cost another recovery.
void Membership::check_suspected_zones() {
  std::set<NodeIndex> suspects;
  for (const auto& [index, time] : silences_.get_ping_times())
    suspects.insert(index);
  for (const auto& [index, node] : nodes_) {
    if (is_recent(node.report_time))
      suspects.insert(node.report.suspects().begin(),
                      node.report.suspects().end());
  }
  const auto is_suspected = [&](NodeIndex index) {
    return suspects.contains(index);
  };
  for (const auto& [name, nodes] : get_zones()) {
    if (std::ranges::count_if(nodes, is_suspected) > 1)
      checked_nodes_.insert(nodes.begin(), nodes.end());
  }
}

ZoneMap Membership::get_zones() const {
  ZoneMap zones;
  for (const auto& [index, node] : nodes_) {
    if (!node.member.zone().empty()) zones[node.member.zone()].insert(index);
  }
  return zones;
}

bool Membership::can_continue_without(const std::set<NodeIndex>& nodes) const {
  const std::size_t healthy_count =
      std::ranges::count_if(nodes_, [&](const auto& entry) {
        return !nodes.contains(entry.first) && !is_absent(entry.first) &&
               get_eviction_cost(entry.first) >= kHealthyNodeCost;
      });
  return is_within_fault_model(get_zones(), nodes) &&
         healthy_count >= context_.get_replica_count();
}

std::set<NodeIndex> Membership::find_covering_zone(
    const std::vector<NodePair>& links) const {
  std::set<NodeIndex> best;
  std::size_t best_cost = SIZE_MAX;
  for (const auto& zone : get_zones()) {
    const std::set<NodeIndex>& nodes = zone.second;
    std::size_t cost = 0;
    for (const NodeIndex index : nodes) cost += get_eviction_cost(index);
    if (cost < best_cost && !nodes.contains(context_.get_index()) &&
        std::ranges::all_of(links, [&nodes](const NodePair& link) {
          return nodes.contains(link.first) || nodes.contains(link.second);
        })) {
      best = nodes;
      best_cost = cost;
    }
  }
  return best;
}

bool Membership::is_absent(NodeIndex index) const {
  const Node& node = nodes_.at(index);
  return node.is_evicted ? !can_join(node, true)
                         : checked_nodes_.contains(index) &&
                               node.probe_failure_time > node.probe_time;
}

void Membership::send_probe(NodeIndex index) {
  nodes_[index].has_probe = true;
  // Many probes at once, on new connections, take longer than one.
  const Duration backlog =
      static_cast<Duration>(checked_nodes_.size()) * 2 * kMillisecond;
  pb::ProbeRequest request;
  request.set_is_evicted(nodes_[index].is_evicted);
  request.set_revision_id(get_newest_revision_id(context_.genesis));
  context_.messenger.call_peer<pb::ProbeReply>(
      index, Lane::kLive, request,
      context_.get_failure_timeout(index) - context_.get_heartbeat_interval() +
          backlog,
      [this, index, backlog, start_time = context_.get_running_time(),
       revision_id = request.revision_id(),
       follows_relayed_reply =
           std::exchange(nodes_[index].has_relayed_reply, false)](
          absl::StatusOr<pb::ProbeReply> reply) {
        Node& node = nodes_[index];
        const Time now = context_.get_running_time();
        node.has_probe = false;
        node.next_probe_time =
            now + context_.get_heartbeat_interval() + backlog;
        if (!reply.ok()) {
          node.probe_failure_time = now;
          node.relay_only_count += follows_relayed_reply ? 1 : 0;
          return;
        }
        node.relay_only_count = 0;
        if (node.probe_time < check_start_time_) arrival_time_ = now;
        node.probed = reply->member();
        node.probed_revision_id = revision_id;
        node.probe_time = now;
        node.probe_duration = now - start_time;
        highest_epoch_ = std::max(highest_epoch_, reply->epoch());
      });
}

void Membership::send_relayed_probes() {
  const auto unusable_count =
      std::ranges::count_if(nodes_, [&](const auto& entry) {
        return entry.second.is_evicted || is_absent(entry.first);
      });
  const Time now = context_.get_running_time();
  const Duration timeout = context_.get_failure_timeout();
  for (auto& entry : nodes_) {
    const NodeIndex index = entry.first;
    Node& node = entry.second;
    // With one node left out, no other coordinator could do better.
    if (unusable_count < 2 || !is_absent(index)) {
      node.relay_only_count = 0;
      continue;
    }
    if (now < node.next_relayed_probe_time) continue;
    node.next_relayed_probe_time = now + timeout * (1 + unusable_count / 8);
    send_hedged_call<pb::PingReply>(
        context_.messenger,
        list_relayed_routes(context_.get_index(), index,
                            context_.configured_node_count,
                            relayed_probe_count_++),
        pb::PingRequest(), timeout / 2, [this, index](const auto& reply) {
          Node& probed = nodes_[index];
          if (!reply.ok()) {
            probed.relay_only_count = 0;
            return;
          }
          probed.has_relayed_reply = true;
          if (!probed.has_probe) send_probe(index);
        });
  }
}

bool Membership::is_recent(Time time) const {
  return context_.get_running_time() - time <=
         2 * context_.get_failure_timeout();
}

bool Membership::is_joining(const Node& node) const {
  return is_recent(node.join_time +
                   context_.get_member_count() * kJoinIntervalPerNode) &&
         (node.is_evicted ||
          node.joining_incarnation != node.member.incarnation());
}

bool Membership::can_join(const Node& node, bool ignores_quarantine) const {
  if (!is_recent(node.probe_time) ||
      node.probe_time <= node.probe_failure_time) {
    return false;
  }
  if (!node.is_evicted) {
    return node.probed.incarnation() != node.member.incarnation();
  }
  return node.probe_time > node.absent_since &&
         (ignores_quarantine ||
          context_.get_running_time() >= node.eviction.end_time);
}

bool Membership::is_false_positive() const {
  bool has_report = false;
  for (const auto& [index, node] : nodes_) {
    if (node.is_evicted || !checked_nodes_.contains(index)) continue;
    if (node.probe_time < check_start_time_ ||
        node.probed.incarnation() != node.member.incarnation()) {
      return false;
    }
    has_report |= !node.report.suspects().empty();
  }
  return has_report;
}

bool Membership::is_cold_start() const {
  std::size_t restarted_count = 0;
  std::size_t running_count = 0;
  for (const auto& [index, node] : nodes_) {
    if (node.is_evicted || node.probe_time < check_start_time_) continue;
    const bool has_restarted =
        node.probed.incarnation() != node.member.incarnation();
    ++(has_restarted ? restarted_count : running_count);
  }
  return running_count == 0 && restarted_count > 0;
}

Duration Membership::get_absence_timeout() const {
  const Duration grace_period = context_.get_settings().grace_period();
  if (adopted_epoch_ != 0 || !own_epochs_.empty()) return grace_period;
  // The genesis reaches a new cluster level by level. Starting early would put
  // all LPs on a few nodes, and then move them again and again.
  constexpr Duration kMaxFactor = 12;
  return grace_period *
         std::min<Duration>(kMaxFactor, context_.genesis.node_count() /
                                            context_.voters.size());
}

bool Membership::is_responsive(NodeIndex index, bool ignores_quarantine) const {
  // Only the previous coordinator may have heard of a new node.
  const auto node = nodes_.find(index);
  return node != nodes_.end() && (!node->second.is_evicted ||
                                  can_join(node->second, ignores_quarantine));
}

void Membership::evict_node(NodeIndex index) {
  Node& node = nodes_[index];
  node.is_evicted = true;
  node.absent_since = context_.get_running_time();
  ++eviction_count_;
  spdlog::warn("node {} is evicted", index);
}

void Membership::record_link_failures() {
  // A node that is silent or has restarted explains a report by itself.
  const auto has_kept_running = [this](NodeIndex index) {
    const auto node = nodes_.find(index);
    return node != nodes_.end() && !node->second.is_evicted &&
           node->second.probe_time >= check_start_time_ &&
           node->second.probed.incarnation() ==
               node->second.member.incarnation();
  };
  std::set<NodePair> links;
  for (const auto& [index, node] : nodes_) {
    if (!has_kept_running(index) || !is_recent(node.report_time)) continue;
    for (const NodeIndex suspect : node.report.suspects()) {
      if (!has_kept_running(suspect)) continue;
      if (std::ranges::count(node.report.failed_transfer_peers(), suspect) >
          0) {
        links_.mark_broken(std::minmax(index, suspect));
      } else {
        links.insert(std::minmax(index, suspect));
      }
    }
  }
  for (const NodePair& link : links) links_.record_failure(link);
}

std::size_t Membership::get_eviction_cost(NodeIndex index) const {
  const Node& node = nodes_.at(index);
  const Time now = context_.get_running_time();
  // Until this time, the node would have reported a problem.
  const Time observed_time = node.is_evicted ? node.absent_since : now;
  const bool is_healthy =
      now - node.degraded_time > kDegradedMemory ||
      (observed_time - node.degraded_time > kRecoveredDuration &&
       observed_time >= node.relief.end_time);
  return (is_healthy ? kHealthyNodeCost : 0) + kNodeCost +
         (node.is_evicted ? 0 : kMemberCost);
}

std::set<NodeIndex> Membership::choose_cut_off_nodes(
    bool ignores_quarantine) const {
  std::vector<NodePair> links = links_.list_broken_links([&](NodeIndex index) {
    return is_responsive(index, ignores_quarantine);
  });
  const auto get_cost = [this](NodeIndex index) -> std::optional<std::size_t> {
    if (index == context_.get_index()) return std::nullopt;
    return get_eviction_cost(index);
  };
  // Beyond the fault model, the oldest failures get another attempt.
  for (;; links.pop_back()) {
    if (auto cover = find_vertex_cover(links, kMaxCoverSize, get_cost)) {
      return std::move(cover->nodes);
    }
    if (auto zone = find_covering_zone(links); !zone.empty()) return zone;
  }
}

// A notice alone may rest on one delayed message.
void Membership::relieve_slow_predecessors() {
  for (const auto& [index, node] : nodes_) {
    if (!node.is_evicted && node.probe_time >= check_start_time_ &&
        node.probe_duration >
            get_slow_link_round_trip_time(context_.get_settings()) &&
        context_.get_running_time() - node.slow_links_time <
            kDirectiveTimeout) {
      relieve_node(index);
    }
  }
}

void Membership::relieve_degraded_nodes() {
  const Time now = context_.get_running_time();
  std::vector<NodeIndex> degraded;
  for (const auto& [index, node] : nodes_) {
    if (is_degraded(node) && !node.is_drained) {
      degraded.push_back(index);
    }
  }
  // Many degraded nodes have a common cause, which moving LPs would not remove.
  if (degraded.size() > kMaxFaultCount) return;
  for (const NodeIndex index : degraded) {
    const Node& node = nodes_[index];
    if (node.relief.end_time > now ||
        now - node.degraded_since < 2 * context_.get_heartbeat_interval()) {
      continue;
    }
    // A node that may have recovered gives way to one that is degraded now.
    for (auto& [other_index, other] : nodes_) {
      if (other.relief.end_time > now && !is_degraded(other) &&
          count_relieved() >= kMaxFaultCount) {
        other.relief.end_time = now;
      }
    }
    relieve_node(index);
  }
}

bool Membership::is_degraded(const Node& node) const {
  return !node.is_evicted && node.report.is_degraded() &&
         context_.get_running_time() - node.report_time <=
             2 * context_.get_heartbeat_interval();
}

std::size_t Membership::count_relieved() const {
  const Time now = context_.get_running_time();
  return std::ranges::count_if(nodes_, [now](const auto& entry) {
    return !entry.second.is_evicted && !entry.second.is_drained &&
           entry.second.relief.end_time > now;
  });
}

std::map<NodeIndex, pb::Member::State> Membership::choose_states(
    const std::set<NodeIndex>& drained,
    const std::set<NodeIndex>& joining) const {
  const Time now = context_.get_running_time();
  std::map<NodeIndex, pb::Member::State> states;
  std::uint32_t active_count = 0;
  for (const auto& [index, node] : nodes_) {
    pb::Member::State& state = states[index];
    const pb::Member& member =
        joining.contains(index) ? node.probed : node.member;
    if (node.is_evicted && !joining.contains(index)) {
      state = pb::Member::EVICTED;
    } else if (drained.contains(index) || member.is_tiebreaker()) {
      state = pb::Member::DRAINED;
    } else if (node.relief.end_time > now) {
      state = pb::Member::RELIEVED;
    } else {
      state = pb::Member::ACTIVE;
      ++active_count;
    }
  }
  // Nodes without LPs are the reserve: drained ones first, then relieved ones,
  // the tiebreaker, degraded ones, and last those that are to set their data
  // aside.
  std::vector<std::tuple<bool, bool, bool, bool, NodeIndex>> reserve;
  for (const auto& [index, state] : states) {
    if (state == pb::Member::DRAINED || state == pb::Member::RELIEVED) {
      reserve.emplace_back(lost_nodes_.contains(index),
                           is_degraded(nodes_.at(index)),
                           nodes_.at(index).member.is_tiebreaker(),
                           state == pb::Member::RELIEVED, index);
    }
  }
  std::ranges::sort(reserve);
  for (const auto& entry : reserve) {
    if (active_count++ >= context_.get_replica_count()) break;
    states[std::get<NodeIndex>(entry)] = pb::Member::ACTIVE;
  }
  return states;
}

}  // namespace twinwarp
