#include "membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "cluster/settings.h"
#include "cluster/timeouts.h"
#include "placement/placement.h"
#include "placement/primary_selection.h"
#include "placement/zones.h"

namespace twinwarp {
namespace {

constexpr Duration kInitialQuarantine = 500 * kMillisecond;
constexpr Duration kSilenceQuarantineLimit = 8 * kSecond;
// A second restart within this time evicts a node.
constexpr Duration kCrashLoopWindow = kSecond;
constexpr Duration kInitialRelief = 15 * kSecond;
constexpr Duration kReliefLimit = 4 * kMinute;
constexpr Duration kLongSuspension = 3 * kSecond;
// A lossy link stalls about once in this time.
constexpr Duration kAccusationLifetime = 3 * kSecond;
// No probe shows that a node has a route to its peers again.
constexpr Duration kDisconnectionQuarantine = 30 * kSecond;
// The substitutes of a demoted node cannot keep up in a saturated cluster.
constexpr Duration kSaturatedDemotionDuration = 2 * kSecond;

// Whether even the noisiest nodes should lead their LPs. A large cluster always
// has a few that would limit its commit more than their substitutes do.
bool needs_all_primaries(const NodeContext& context) {
  return context.backoff.is_saturated() &&
         context.get_member_count() < kLargeClusterNodeCount;
}

Duration get_demotion_duration(const NodeContext& context) {
  return needs_all_primaries(context) ? kSaturatedDemotionDuration
                                      : kDemotionDuration;
}

}  // namespace

Membership::Membership(const NodeContext& context) : context_(context) {
  for (NodeIndex index = 0; index < context.genesis.node_count(); ++index) {
    nodes_[index].member.set_index(index);
  }
  context.messenger.register_service<pb::FailureReport, pb::Empty>(
      [this](Peer peer, pb::FailureReport& report,
             const Callback<pb::Empty>& reply) {
        record_failure_report(peer.index, report);
        reply(pb::Empty());
      });
  context.messenger.register_service<pb::JoinRequest, pb::Empty>(
      [this](Peer, pb::JoinRequest& request, const Callback<pb::Empty>& reply) {
        record_join(request.member());
        reply(pb::Empty());
      });
}

void Membership::start_health_check(const pb::Configuration& activated) {
  detector_.forget_old_suspicions();
  if (adopted_epoch_ != activated.epoch() &&
      !own_epochs_.contains(activated.epoch())) {
    adopt_configuration(activated);
  }
  // After a restart this node has missed the failure reports, so it probes
  // everyone.
  const bool has_restarted =
      nodes_[context_.get_index()].member.incarnation() !=
      context_.self.incarnation();
  checked_nodes_.clear();
  for (const auto& [index, node] : nodes_) {
    // No switch waits for a node without LPs, so it may lack the revision.
    const bool may_lack_revision =
        detector_.get_probe(index).revision_id !=
            get_newest_revision_id(context_.genesis) &&
        is_participant(activated, index) &&
        find_member(activated, index)->state() != pb::Member::ACTIVE;
    if (node.is_evicted) {
      detector_.forget_suspicion(index);
    } else if (has_restarted || may_lack_revision) {
      checked_nodes_.insert(index);
    }
    detector_.allow_probe(index);
  }
  for (const NodeIndex index : checked_nodes_) {
    detector_.suspect_node(index, -std::ssize(checked_nodes_) * kProbeDuration);
  }
  // Nobody reports a node whose observers have failed with it. A few suspects
  // are usual on noisy machines, and the probes would saturate this node.
  for (const auto& [name, zone] : create_zone_map(activated)) {
    const auto count_nodes = [this, &nodes = zone](auto predicate) {
      return std::ranges::count_if(nodes,
                                   std::bind_front(predicate, &detector_));
    };
    if (count_nodes(&FailureDetector::has_failed) < 2 &&
        count_nodes(&FailureDetector::is_suspected) <
            std::max<std::ptrdiff_t>(2, std::ssize(zone) / 2))
      continue;
    for (const NodeIndex index : zone) {
      if (is_member(index)) detector_.suspect_node(index, 0);
    }
  }
  check_start_time_ = context_.get_running_time();
  // Like every node, this one must have loaded the newest revision.
  detector_.send_probe(context_.get_index());
  send_probes(false);
}

void Membership::send_probes(bool is_blocked) {
  detector_.probe_suspects();
  std::erase_if(disconnections_, [this](const auto& entry) {
    return !is_recent(entry.second.report_time);
  });
  const std::uint64_t epoch =
      own_epochs_.empty() ? adopted_epoch_.value_or(0) : *own_epochs_.rbegin();
  for (const auto& [index, node] : nodes_) {
    // A whole zone may wait for the next epoch.
    if (const FailureDetector::Probe& probe = detector_.get_probe(index);
        !is_blocked && is_joining(node) && can_join(index, true) &&
        probe.member.incarnation() == node.joining_incarnation &&
        context_.get_running_time() - probe.reply_time <
            context_.get_failure_timeout()) {
      continue;
    }
    // A node that does not know of its eviction would not ask to join.
    if (is_joining(node) || (is_blocked && node.is_evicted))
      detector_.send_probe(index, node.is_evicted ? epoch : 0);
  }
  update_zone_returns();
}

// The first node of a zone that can join would start an epoch in which most
// primaries restart, and so would each later group.
void Membership::update_zone_returns() {
  struct Counts {
    std::size_t ready_count = 0;
    std::size_t absent_count = 0;
  };
  const Time now = context_.get_running_time();
  std::map<std::string, Counts> zones;
  for (const auto& [index, node] : nodes_) {
    if (!node.is_evicted || node.member.zone().empty()) continue;
    Counts& counts = zones[node.member.zone()];
    ++(can_join(index, true) && now >= node.eviction.end_time
           ? counts.ready_count
           : counts.absent_count);
  }
  const auto previous_returns = std::exchange(zone_returns_, {});
  for (const auto& [zone, counts] : zones) {
    if (counts.ready_count == 0 || counts.absent_count == 0 ||
        counts.ready_count + counts.absent_count <= kMaxFaultCount) {
      continue;
    }
    // A stale connection hides a node for at most this timeout. Only a new
    // minimum prolongs the wait, so that a crash loop does not.
    const auto previous = previous_returns.find(zone);
    zone_returns_[zone] =
        previous != previous_returns.end() &&
                previous->second.absent_count <= counts.absent_count
            ? previous->second
            : ZoneReturn{counts.absent_count,
                         now + context_.get_silent_link_timeout()};
  }
}

bool Membership::is_health_check_finished() const {
  TWINWARP_CHECK(check_start_time_.has_value());
  if (detector_.get_probe(context_.get_index()).is_pending) return false;
  const std::set<NodeIndex> demoted = list_demoted_suspects();
  bool has_absent_node = false;
  for (const NodeIndex index : detector_.list_suspects()) {
    if (detector_.has_failed(index)) {
      has_absent_node |= !nodes_.at(index).is_drained;
      continue;
    }
    // The reports about the last epoch continue until the next one starts.
    if (detector_.get_probe(index).reply_time < *check_start_time_ &&
        (checked_nodes_.contains(index) || !demoted.contains(index))) {
      return false;
    }
  }
  // After a long suspension, each connection that a peer has abandoned can fail
  // a probe.
  const bool has_resumed = context_.tasks.get_max_input_age() > kLongSuspension;
  return !has_absent_node || !(is_cold_start() || has_resumed) ||
         context_.get_running_time() -
                 std::max(*check_start_time_, detector_.get_arrival_time()) >=
             get_absence_timeout();
}

std::vector<pb::Member> Membership::finish_health_check(
    std::uint64_t epoch, const std::set<NodeIndex>& drained,
    bool ignores_quarantine) {
  TWINWARP_CHECK(check_start_time_.has_value());
  const Time now = context_.get_running_time();
  // The timeouts of a zone's nodes end one after another, and the last ones
  // would cost another epoch.
  if (std::cmp_greater(
          std::ranges::count_if(
              detector_.list_suspects(),
              [this](NodeIndex index) { return detector_.has_failed(index); }),
          kMaxFaultCount)) {
    for (const NodeIndex silent :
         detector_.list_silent_nodes(context_.get_silence_timeout())) {
      if (detector_.get_probe(silent).reply_time <
          nodes_.at(silent).demotion_time)
        detector_.mark_failed(silent);
    }
  }
  const std::optional<NodeIndex> disconnected = find_disconnected_node();
  for (auto& [index, node] : nodes_) {
    const bool may_join = can_join(index, ignores_quarantine);
    if (index == context_.get_index()) {
      node.member = context_.self;
      node.is_evicted = false;
    } else if (index == disconnected) {
      node.eviction.end_time = now + kDisconnectionQuarantine;
      evict_node(index);
    } else if (!node.is_evicted &&
               (detector_.has_failed(index) ||
                // One that restarts within every recovery passes each probe.
                (may_join && now - std::exchange(node.restart_time, now) <
                                 kCrashLoopWindow))) {
      node.eviction.start_period(now, kInitialQuarantine,
                                 kSilenceQuarantineLimit);
      evict_node(index);
      node.absent_since = *check_start_time_;
    } else if (may_join ||
               (!node.is_evicted &&
                detector_.get_probe(index).reply_time >= check_start_time_)) {
      const pb::Member& member = detector_.get_probe(index).member;
      // A replacement has none of its predecessor's faults. But a crash loop
      // may have an empty disk each time.
      if (node.member.incarnation() != 0 &&
          member.disk_id() != node.member.disk_id()) {
        Node replacement;
        replacement.restart_time = node.restart_time;
        replacement.eviction = node.eviction;
        node = replacement;
      }
      node.member = member;
      node.is_evicted = false;
    }
  }
  check_start_time_.reset();
  checked_nodes_.clear();
  awaited_primaries_.clear();
  TWINWARP_CHECK(own_epochs_.empty() || *own_epochs_.rbegin() < epoch);
  own_epochs_.insert(epoch);

  const std::set<NodeIndex> silent = list_demoted_suspects();
  std::vector<pb::Member> members;
  for (const auto& [index, state] : choose_states(drained)) {
    Node& node = nodes_[index];
    if (silent.contains(index)) {
      spdlog::info("node {} is silent", index);
      node.demotion_time = now;
    }
    pb::Member& member = members.emplace_back(node.member);
    member.set_state(state);
    member.clear_continued_term();
    member.set_is_silent(silent.contains(index));
    // An epoch shortly before the end saves one at the end.
    member.set_is_demoted(now - node.demotion_time <
                          get_demotion_duration(context_) * 5 / 6);
    *member.mutable_load() = node.load;
    member.mutable_load()->set_is_saturated(now - node.saturation_time <
                                            kSaturationWindow);
    if (needs_all_primaries(context_))
      member.mutable_load()->clear_stall_milliseconds();
    node.is_drained = state == pb::Member::DRAINED;
    node.report.clear_suspects();
  }
  return members;
}

bool Membership::needs_new_epoch(const pb::Configuration& current,
                                 const std::set<NodeIndex>& drained,
                                 bool ignores_quarantine) {
  // Only an eviction gives a log other members, and commit waits for that.
  // The other silent nodes would become those members, and block it again.
  if (has_blocked_log(current, detector_.list_silent_nodes(
                                   context_.get_failure_timeout()))) {
    for (const NodeIndex index :
         detector_.list_silent_nodes(context_.get_silence_timeout()))
      detector_.mark_failed(index);
  }
  if (has_suspects(current)) return true;
  // A join may wait for long, and a relief must not wait with it.
  relieve_degraded_nodes(current);
  for (const auto& [index, node] : nodes_) {
    if (can_join(index, ignores_quarantine)) return true;
  }
  const auto states = choose_states(drained);
  // While other nodes are still demoted, their epochs end the demotions.
  Time demotion_time = kMinTime;
  for (const pb::Member& member : current.members()) {
    if (states.at(member.index()) != member.state()) return true;
    if (member.is_demoted() && member.state() == pb::Member::ACTIVE)
      demotion_time =
          std::max(demotion_time, nodes_.at(member.index()).demotion_time);
  }
  return demotion_time != kMinTime &&
         context_.get_running_time() - demotion_time >=
             get_demotion_duration(context_);
}

bool Membership::is_change_forced(const pb::Configuration& current,
                                  const std::set<NodeIndex>& drained) const {
  return has_suspects(current) ||
         std::ranges::any_of(choose_states(drained), [&](const auto& entry) {
           const auto [index, state] = entry;
           return (is_member(index) && can_join(index, false)) ||
                  (state != pb::Member::ACTIVE && is_impaired(index) &&
                   !(list_replica_lps(current, index).empty() &&
                     list_witness_lps(current, index).empty()));
         });
}

bool Membership::is_impaired(NodeIndex index) const {
  const Node& node = nodes_.at(index);
  return node.relief.end_time > context_.get_running_time() ||
         (node.is_drained && is_degraded(node) &&
          std::cmp_less_equal(std::ranges::count_if(nodes_,
                                                    [this](const auto& entry) {
                                                      return is_degraded(
                                                          entry.second);
                                                    }),
                              kMaxFaultCount));
}

void Membership::record_load(NodeIndex index, const pb::MachineLoad& load) {
  Node& node = nodes_.at(index);
  node.load = load;
  if (load.is_saturated()) node.saturation_time = context_.get_running_time();
  detector_.set_task_duration(index, load.task_microseconds() * kMicrosecond);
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

// A whole period under each new coordinator might never end.
void Membership::continue_relief(NodeIndex index) {
  Node& node = nodes_.at(index);
  const Time degraded_time = node.degraded_time;
  relieve_node(index);
  if (degraded_time == kInfinitePast) return;
  node.degraded_time = degraded_time;
  node.relief.end_time =
      std::min(node.relief.end_time, degraded_time + node.relief.duration);
}

void Membership::set_awaited_primaries(std::vector<NodeIndex> nodes,
                                       Duration duration,
                                       bool is_commit_delayed) {
  for (const NodeIndex index : nodes) detector_.suspect_node(index, duration);
  if (!is_commit_delayed) nodes.clear();
  awaited_primaries_ = std::move(nodes);
}

std::set<NodeIndex> Membership::list_reported_suspects() const {
  std::set<NodeIndex> suspects;
  for (const auto& [index, node] : nodes_)
    suspects.insert(node.report.suspects().begin(),
                    node.report.suspects().end());
  return suspects;
}

bool Membership::has_suspects(const pb::Configuration& current) const {
  const std::set<NodeIndex> suspects = detector_.list_suspects();
  std::set<NodeIndex> silent =
      detector_.list_silent_nodes(context_.get_silence_timeout());
  std::ranges::set_intersection(
      detector_.list_silent_nodes(context_.get_takeover_timeout()),
      awaited_primaries_, std::inserter(silent, silent.end()));
  // No recovery can end while a log lacks its quorum.
  if (std::ranges::any_of(
          suspects,
          [this](NodeIndex index) { return detector_.has_failed(index); }) ||
      (has_replaceable_primary(current, silent) &&
       !has_blocked_log(current, silent)) ||
      find_disconnected_node()) {
    return true;
  }
  return suspected_epoch_ >= current.epoch() &&
         std::ranges::any_of(nodes_, [&](const auto& entry) {
           const pb::FailureReport& report = entry.second.report;
           return report.epoch() == current.epoch() &&
                  !report.suspects().empty();
         });
}

bool Membership::take_own_demotion() {
  const Time now = context_.get_running_time();
  std::erase_if(accusation_times_, [now](const auto& entry) {
    return now - entry.second > kAccusationLifetime;
  });
  if (accusation_times_.size() <= kMaxFaultCount ||
      now - own_demotion_time_ < kDemotionDuration) {
    return false;
  }
  spdlog::warn("node {} resigns as the coordinator: {} peers found it silent",
               context_.get_index(), accusation_times_.size());
  own_demotion_time_ = now;
  return true;
}

bool Membership::is_unable_to_join(NodeIndex index) const {
  const Node& node = nodes_.at(index);
  const FailureDetector::Probe& probe = detector_.get_probe(index);
  return node.join_time > node.absent_since &&
         probe.failure_time > std::max(probe.reply_time, node.absent_since) &&
         context_.get_running_time() - node.join_time <
             2 * context_.get_silent_link_timeout();
}

void Membership::record_failure_report(NodeIndex sender,
                                       const pb::FailureReport& report) {
  const auto found = nodes_.find(sender);
  // These arrive late, often after their epoch, because their link has stalled.
  // A mutual silence is a stall of the link, and not of either machine.
  // An evicted node has found all nodes silent, if it was cut off.
  for (const pb::FailureReport::Silence& silence : report.silences()) {
    if (silence.node() == context_.get_index() && is_member(sender) &&
        (silence.duration() >= context_.get_silence_timeout() ||
         is_recent(found->second.demotion_time))) {
      accusation_times_[sender] = context_.get_running_time();
    }
  }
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
  node.report_expiry_time = now + context_.get_failure_timeout();
  if (report.is_degraded()) node.degraded_time = now;
  if (report.is_degraded() && !report.is_disk_full()) node.slow_time = now;
  if (!report.suspects().empty())
    suspected_epoch_ = std::max(suspected_epoch_, report.epoch());
  const auto suspect_member = [this](NodeIndex index, Duration silence) {
    if (is_member(index)) detector_.suspect_node(index, silence);
  };
  for (const pb::FailureReport::Silence& silence : report.silences()) {
    suspect_member(silence.node(), silence.duration());
  }
  for (const NodeIndex index : report.suspects()) suspect_member(index, 0);
  for (const NodeIndex index : report.unreachable_peers()) {
    suspect_member(index, 0);
    suspect_member(sender, 0);
    // The silence of either end would explain the report.
    if (!has_recent_reply(sender) || !has_recent_reply(index)) {
      disconnections_.erase({sender, index});
      continue;
    }
    Disconnection& disconnection = disconnections_[{sender, index}];
    if (!is_recent(disconnection.report_time)) disconnection.start_time = now;
    disconnection.report_time = now;
  }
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
    detector_.allow_probe(member.index());
  }
  node.joining_incarnation = member.incarnation();
  node.join_time = context_.get_running_time();
}

void Membership::adopt_configuration(const pb::Configuration& configuration) {
  adopted_epoch_ = configuration.epoch();
  accusation_times_.clear();
  own_epochs_.clear();
  zone_returns_.clear();
  for (auto& [index, node] : nodes_) {
    node.is_evicted = index >= context_.genesis.node_count();
    node.absent_since = context_.get_running_time();
  }
  for (const pb::Member& member : configuration.members()) {
    context_.learn_address(member);
    Node& node = nodes_[member.index()];
    node.member = member;
    node.load = member.load();
    if (node.load.is_saturated())
      node.saturation_time = context_.get_running_time();
    node.is_evicted = member.state() == pb::Member::EVICTED;
    node.is_drained = member.state() == pb::Member::DRAINED;
    node.demotion_time =
        member.is_demoted() ? context_.get_running_time() : kInfinitePast;
    if (member.state() == pb::Member::RELIEVED) continue_relief(member.index());
    // The voters have waited this long for the previous coordinator.
    if (member.is_silent() || member.index() == configuration.coordinator())
      detector_.suspect_node(member.index(), context_.get_silence_timeout());
  }
}

bool Membership::is_member(NodeIndex index) const {
  const auto node = nodes_.find(index);
  return node != nodes_.end() && !node->second.is_evicted;
}

bool Membership::has_recent_reply(NodeIndex index) const {
  return index == context_.get_index() ||
         is_recent(detector_.get_probe(index).reply_time);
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

bool Membership::can_join(NodeIndex index, bool ignores_quarantine) const {
  const Node& node = nodes_.at(index);
  const FailureDetector::Probe& probe = detector_.get_probe(index);
  if (!is_recent(probe.reply_time) || probe.reply_time <= probe.failure_time)
    return false;
  if (!node.is_evicted)
    return probe.member.incarnation() != node.member.incarnation();
  // A node that has yet to load the newest revision would block the recovery.
  return probe.reply_time > node.absent_since &&
         probe.revision_id == get_newest_revision_id(context_.genesis) &&
         (ignores_quarantine ||
          context_.get_running_time() >= get_earliest_join_time(node));
}

Time Membership::get_earliest_join_time(const Node& node) const {
  const auto zone = zone_returns_.find(node.member.zone());
  return std::max(node.eviction.end_time, zone == zone_returns_.end()
                                              ? kInfinitePast
                                              : zone->second.join_time);
}

bool Membership::is_cold_start() const {
  std::size_t restarted_count = 0;
  std::size_t running_count = 0;
  for (const auto& [index, node] : nodes_) {
    const FailureDetector::Probe& probe = detector_.get_probe(index);
    if (node.is_evicted || probe.reply_time < check_start_time_) continue;
    const bool has_restarted =
        probe.member.incarnation() != node.member.incarnation();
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

// To wait, or a second epoch, would cost more than a needless demotion, unless
// the cluster is saturated.
std::set<NodeIndex> Membership::list_demoted_suspects() const {
  return detector_.list_silent_nodes(context_.backoff.is_saturated()
                                         ? context_.get_silence_timeout()
                                         : context_.get_heartbeat_interval());
}

void Membership::evict_node(NodeIndex index) {
  Node& node = nodes_[index];
  node.is_evicted = true;
  node.absent_since = context_.get_running_time();
  detector_.forget_suspicion(index);
  ++eviction_count_;
  spdlog::warn("node {} is evicted", index);
}

// A faulty node is an end of more such links than its peers are.
std::optional<NodeIndex> Membership::find_disconnected_node() const {
  std::map<NodeIndex, int> link_counts;
  bool is_due = false;
  for (const auto& [link, disconnection] : disconnections_) {
    if (!is_recent(disconnection.report_time) || !is_member(link.first) ||
        !is_member(link.second)) {
      continue;
    }
    ++link_counts[link.first];
    ++link_counts[link.second];
    is_due |= disconnection.report_time - disconnection.start_time >=
              2 * std::max(kEvictionTimeout, context_.get_eviction_timeout());
  }
  if (!is_due) return std::nullopt;
  link_counts.erase(context_.get_index());
  return std::ranges::max_element(link_counts, {},
                                  [this](const auto& entry) {
                                    return std::tuple(
                                        entry.second,
                                        is_degraded(nodes_.at(entry.first)),
                                        entry.first);
                                  })
      ->first;
}

void Membership::relieve_degraded_nodes(const pb::Configuration& current) {
  const Time now = context_.get_running_time();
  std::set<NodeIndex> degraded;
  for (const auto& [index, node] : nodes_) {
    if (is_degraded(node) && !node.is_drained) {
      degraded.insert(index);
    }
  }
  // Slowness comes and goes, so it counts for longer than a full disk.
  const auto was_slow = [now](const auto& entry) {
    return now - entry.second.slow_time < kInitialRelief &&
           !entry.second.is_drained;
  };
  // Such nodes cross the threshold in turn, sooner with a relieved one's LPs.
  const auto is_nearly_starved = [](const auto& entry) {
    return entry.second.load.is_nearly_starved() && !entry.second.is_evicted;
  };
  const bool is_slowness_common =
      std::cmp_greater(std::ranges::count_if(nodes_, was_slow), kMaxFaultCount);
  const bool is_starvation_common =
      std::cmp_greater(std::ranges::count_if(nodes_, is_nearly_starved),
                       std::max(kMaxFaultCount, nodes_.size() / 2));
  // Many degraded nodes have a common cause, which moving LPs would not remove.
  if (degraded.size() > kMaxFaultCount) return;
  for (const NodeIndex index : degraded) {
    const Node& node = nodes_[index];
    const bool has_common_cause =
        (is_slowness_common ||
         (is_starvation_common && node.load.is_nearly_starved())) &&
        !node.report.is_disk_full() && !has_blocked_log(current, degraded);
    if (node.relief.end_time > now || has_common_cause ||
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
         context_.get_running_time() <= node.report_expiry_time;
}

std::size_t Membership::count_relieved() const {
  const Time now = context_.get_running_time();
  return std::ranges::count_if(nodes_, [now](const auto& entry) {
    return !entry.second.is_evicted && !entry.second.is_drained &&
           entry.second.relief.end_time > now;
  });
}

std::map<NodeIndex, pb::Member::State> Membership::choose_states(
    const std::set<NodeIndex>& drained) const {
  const Time now = context_.get_running_time();
  std::map<NodeIndex, pb::Member::State> states;
  std::uint32_t active_count = 0;
  for (const auto& [index, node] : nodes_) {
    pb::Member::State& state = states[index];
    if (node.is_evicted) {
      state = pb::Member::EVICTED;
    } else if (drained.contains(index) || node.member.is_tiebreaker()) {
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
