// The part of Coordinator that describes the cluster to operators.

#include <fmt/format.h>

#include <algorithm>

#include "control/coordinator.h"
#include "control/retention_change.h"
#include "control/settings_change.h"
#include "placement/placement.h"
#include "placement/zones.h"

namespace twinwarp {

pb::ClusterStatus Coordinator::get_status(
    const pb::StatusRequest& request) const {
  pb::ClusterStatus status;
  const pb::Configuration& activated = proposer_.get_state().configuration();
  if (request.has_known_epoch() && request.known_epoch() == activated.epoch()) {
    status.mutable_configuration()->set_epoch(activated.epoch());
  } else {
    *status.mutable_configuration() = activated;
  }
  status.set_commit_point(driver_ ? driver_->get_commit_time()
                                  : proposer_.get_commit_time());
  status.set_now(clock_.get_time());
  status.set_confirmed(true);
  if (driver_) *status.mutable_coordinator_point() = get_commit_point();
  *status.mutable_settings() =
      get_newest_settings(context_, proposer_.get_state());
  status.set_eviction_count(membership_.get_eviction_count());
  const std::vector<NodeIndex> voters = proposer_.get_responsive_voters();
  status.mutable_voters()->Assign(voters.begin(), voters.end());
  *status.mutable_drained_nodes() = proposer_.get_state().drained_nodes();
  for (const pb::LostNode& lost : proposer_.get_state().lost_nodes()) {
    status.add_lost_nodes(lost.index());
  }
  if (const auto catch_up = state_.catch_up.get_catch_up()) {
    *status.mutable_catch_up() = *catch_up;
  }
  const bool are_sources_current = holds_.add_status(status);
  const bool has_zones = std::ranges::any_of(
      activated.members(),
      [](const pb::Member& member) { return !member.zone().empty(); });
  if (has_zones) status.set_zone_risk("the cluster is recovering from a fault");
  status.set_missing_segment_count(count_missing_copies());
  if (!driver_ || !driver_->get_report()) {
    status.set_holding_commit(describe_recovery());
    const std::vector<NodeIndex>& awaited = state_.blocking_cause.awaited_nodes;
    status.mutable_awaited_nodes()->Assign(awaited.begin(), awaited.end());
    return status;
  }
  const pb::Report& report = *driver_->get_report();
  status.set_holding_commit(driver_->describe_limit());
  *status.mutable_flow_limit() = driver_->get_flow_limit();
  status.set_lost_segment_count(report.lost_segment_count());
  status.set_committed_event_count(report.committed_event_count());
  status.set_rolled_back_count(report.rolled_back_count());
  *status.mutable_failed_objects() = report.failed_objects();
  status.set_failed_object_count(report.failed_object_count());
  *status.mutable_disagreements() = report.disagreements();
  status.set_disagreement_count(report.disagreement_count());
  status.mutable_warnings()->MergeFrom(report.problems());
  if (const auto warning = describe_limiting_backup(context_.get_settings(),
                                                    proposer_.get_state(),
                                                    status.commit_point());
      warning && report.is_disk_nearly_full()) {
    status.add_warnings(*warning);
  }
  add_warnings(status);
  const bool has_fault = membership_.has_suspects(configuration_) ||
                         membership_.has_silent_member();
  if (has_zones && !has_fault) {
    status.set_zone_risk(describe_zone_risk(
        activated, status, report.zone_risk(), clock_.find_wrong_clock()));
  }

  bool is_healthy = are_sources_current && !driver_->is_stalled() &&
                    !has_fault && !has_deferred_primaries_ &&
                    status.missing_segment_count() == 0 &&
                    status.now() - status.commit_point() <
                        std::max(kCurrentSourceLag,
                                 context_.get_settings().lateness() + kSecond);
  for (const NodeIndex voter : context_.voters) {
    is_healthy &= !is_participant(configuration_, voter) ||
                  std::binary_search(voters.begin(), voters.end(), voter);
  }
  if (const Duration lead = status.commit_point() - status.now();
      lead > kCurrentSourceLag) {
    is_healthy = false;
    status.add_warnings(fmt::format(
        "the commit point is {} ahead of wall-clock, so current readings are "
        "refused; the clocks of most control nodes are or were wrong",
        format_duration(lead / kSecond * kSecond)));
  }
  status.set_healthy(is_healthy);
  return status;
}

std::uint64_t Coordinator::count_missing_copies() const {
  // The move that follows needs further copies.
  const std::uint64_t min_count = has_deferred_members_ ? 1 : 0;
  if (context_.get_running_time() < recount_end_time_) return min_count;
  // Whoever waits for 0 before stopping a node must keep waiting.
  if (!driver_ || !driver_->get_report()) return context_.model.lp_count;
  return std::max(min_count, driver_->get_report()->missing_segment_count());
}

std::string Coordinator::describe_recovery() const {
  const std::string& cause = state_.blocking_cause.description;
  return cause.empty() ? fmt::format("epoch {} is being recovered",
                                     proposer_.get_ballot())
                       : "stopped: " + cause;
}

void Coordinator::add_warnings(pb::ClusterStatus& status) const {
  if (context_.get_replica_count() == 1) {
    status.add_warnings(kOneNodeWarning);
  }
  if (status.missing_segment_count() > 0) {
    status.add_warnings(
        fmt::format("{} history segments lack a copy on a current replica",
                    status.missing_segment_count()));
  }
  if (has_deferred_primaries_) status.add_warnings(kPrimaryReturnWarning);
  const std::set<NodeIndex> drained = get_drained_nodes();
  for (const NodeIndex node : status.lost_nodes()) {
    if (!drained.contains(node)) {
      status.add_warnings(fmt::format("node {} is declared lost", node));
    }
  }
  for (const pb::Member& member : configuration_.members()) {
    if (member.state() == pb::Member::RELIEVED) {
      status.add_warnings(fmt::format(
          "node {} has no LPs because it is slow or its disk is full",
          member.index()));
    } else if (member.state() == pb::Member::EVICTED &&
               (!drained.contains(member.index()) ||
                context_.voters.contains_node(member.index()))) {
      status.add_warnings(fmt::format("node {} is evicted", member.index()));
      if (!membership_.is_unable_to_join(member.index())) continue;
      status.add_warnings(fmt::format(
          "nodes {} and {} run, but cannot exchange data; check their "
          "firewalls, MTUs and file descriptor limits",
          context_.get_index(), member.index()));
    }
  }
}

}  // namespace twinwarp
