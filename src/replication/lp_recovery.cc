#include "replication/lp_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "history/codec.h"

namespace twinwarp {

absl::Status check_commit_time(Time commit_time, NodeIndex node,
                               Time announced_time) {
  if (announced_time <= commit_time) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "the control nodes have commit point {}, but node {} was told {}",
      format_time(commit_time), node, format_time(announced_time)));
}

LpRecovery::LpRecovery(RecoveryClient& client, LpIndex lp,
                       std::function<void(const RecoveryOutcome&)> done)
    : client_(client),
      context_(client.get_context()),
      plan_(client.get_plan()),
      lp_(lp),
      done_(std::move(done)) {
  context_.tasks.post_task(
      WorkClass::kRecovery,
      lifetime_.guard_callback([this] { fence_participants(); }));
}

void LpRecovery::fence_participants() {
  // A next replica is valid too if an earlier attempt installed it, so repeated
  // attempts make progress.
  const auto& next_replicas = get_replicas(plan_.next(), lp_);
  std::set<NodeIndex> nodes(next_replicas.begin(), next_replicas.end());
  if (!is_first_epoch()) {
    const auto& previous_replicas = get_replicas(plan_.previous(), lp_);
    nodes.insert(previous_replicas.begin(), previous_replicas.end());
  }
  for (const NodeIndex node : nodes) {
    if (!is_participant(plan_.next(), node)) continue;
    ++pending_count_;
    client_.call_replica<pb::FenceReply>(
        lp_, client_.get_address(node), Lane::kLive, pb::FenceRequest(),
        [this, node](const absl::StatusOr<pb::FenceReply>& reply) {
          fences_.emplace(node, RoutedReply<pb::FenceReply>{node, *reply});
          if (--pending_count_ == 0) fence_evicted_replicas();
        });
  }
}

// An evicted node may only lack a link to the coordinator or to this node.
void LpRecovery::fence_evicted_replicas() {
  const std::vector<NodeIndex> awaited = list_awaited_nodes();
  if (awaited.empty()) return install_replicas();
  pending_count_ = awaited.size();
  for (const NodeIndex node : awaited) {
    client_.fence_evicted_replica(
        lp_, node,
        [this, node](const absl::StatusOr<RoutedReply<pb::FenceReply>>& fence) {
          if (fence.ok()) fences_.emplace(node, *fence);
          if (--pending_count_ == 0) install_replicas();
        });
  }
}

bool LpRecovery::has_trusted_replica() const {
  return std::ranges::any_of(fences_, [](const auto& entry) {
    return entry.second.reply.is_valid() && entry.second.reply.is_trusted();
  });
}

std::vector<NodeIndex> LpRecovery::list_awaited_nodes() const {
  if (is_first_epoch() || has_trusted_replica()) return {};
  // A replica that has restarted may have an old disk. At most two of the three
  // are old, empty or declared lost, but the third may be any of the others.
  std::vector<NodeIndex> awaited;
  for (const NodeIndex node : get_replicas(plan_.previous(), lp_)) {
    if (!fences_.contains(node) &&
        std::ranges::count(plan_.lost_nodes(), node) == 0) {
      awaited.push_back(node);
    }
  }
  return awaited;
}

RecoveryOutcome LpRecovery::check_replicas() const {
  // An installation would void the committed history of such a replica.
  for (const auto& [node, fence] : fences_) {
    if (absl::Status status =
            check_commit_time(client_.get_directive().commit_time(), node,
                              fence.reply.announced_time());
        !status.ok()) {
      return {std::move(status)};
    }
  }
  if (is_first_epoch() || has_trusted_replica()) return {};
  if (std::vector<NodeIndex> awaited = list_awaited_nodes(); !awaited.empty()) {
    return {absl::UnavailableError(fmt::format(
                "LP {} may have its only current copy on nodes [{}]", lp_,
                fmt::join(awaited, ", "))),
            awaited};
  }
  const auto& replicas = get_replicas(plan_.previous(), lp_);
  std::vector<NodeIndex> damaged_nodes;
  for (const NodeIndex node : replicas) {
    if (!fences_.contains(node) || !fences_.at(node).reply.is_valid()) continue;
    if (!fences_.at(node).reply.has_log_gap()) return {};
    damaged_nodes.push_back(node);
  }
  if (!damaged_nodes.empty()) {
    return {absl::DataLossError(
        fmt::format("LP {} has no complete copy: nodes [{}] have lost a log "
                    "record, and no other node has its history",
                    lp_, fmt::join(damaged_nodes, ", ")))};
  }
  return {absl::DataLossError(fmt::format(
      "LP {} has no copy: nodes [{}] lack its history or are declared lost",
      lp_, fmt::join(replicas, ", ")))};
}

void LpRecovery::install_replicas() {
  if (const RecoveryOutcome outcome = check_replicas(); !outcome.status.ok()) {
    return done_(outcome);
  }
  const auto& nodes = get_replicas(plan_.next(), lp_);
  TWINWARP_CHECK(pending_count_ == 0 && installers_.empty());
  pending_count_ = nodes.size();
  std::string initial_tail;
  for (const NodeIndex node : nodes) {
    InstallationPlan plan = plan_installation(node);
    if (plan.needs_history && is_first_epoch()) {
      if (initial_tail.empty()) initial_tail = create_initial_tail();
      plan = {.node = node, .initial_tail = initial_tail};
    }
    installers_.emplace_back(client_, lp_, std::move(plan),
                             [this](const absl::Status& status) {
                               installation_status_.Update(status);
                               if (--pending_count_ == 0)
                                 done_({installation_status_});
                             });
  }
}

InstallationPlan LpRecovery::plan_installation(NodeIndex node) const {
  const pb::FenceReply& own = fences_.at(node).reply;
  InstallationPlan plan{.node = node, .needs_history = !own.is_valid()};
  // This node's own replica first, and evicted nodes last.
  std::vector<NodeIndex> candidates;
  for (const auto& [candidate, fence] : fences_) {
    if (fence.reply.is_valid()) candidates.push_back(candidate);
  }
  std::ranges::stable_sort(candidates, {}, [this](NodeIndex candidate) {
    return std::pair(candidate != context_.get_index(),
                     !is_participant(plan_.next(), candidate));
  });
  // Prefetched readings may be unacknowledged. They are part of the union only
  // if the replica that they came from still has them.
  plan.keeps_readings = std::ranges::any_of(candidates, [&](NodeIndex source) {
    return fences_.at(source).reply.incarnation() ==
           own.prefetch_source_incarnation();
  });
  if (own.is_valid() || plan.keeps_readings) plan.known_runs = own.runs();
  // One source for each distinct set of readings.
  std::set<std::uint64_t> digests;
  if (own.is_valid()) digests.insert(own.reading_digest());
  for (const NodeIndex candidate : candidates) {
    const auto& [route, fence] = fences_.at(candidate);
    if (digests.insert(fence.reading_digest()).second) {
      plan.sources.push_back({route, fence.incarnation()});
    }
  }
  TWINWARP_CHECK(is_first_epoch() || own.is_valid() || !plan.sources.empty());
  return plan;
}

std::string LpRecovery::create_initial_tail() const {
  const PartitionedModel& model = context_.model;
  std::vector<ObjectIndex> objects;
  for (ObjectIndex object = 0; object < model.object_lps.size(); ++object) {
    if (model.object_lps[object] == lp_) objects.push_back(object);
  }
  const Time start_time = context_.genesis.start_time();
  return encode_segment({.checkpoint = {create_initial_snapshot(
                             *model.model, start_time, objects)}},
                        start_time);
}

}  // namespace twinwarp
