#include "replication/log_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "history/codec.h"
#include "placement/placement.h"
#include "placement/terms.h"

namespace twinwarp {
namespace {

pb::RecoveryTarget create_target(const pb::Directive& directive) {
  const pb::Directive::Recover& plan = directive.recover();
  pb::RecoveryTarget target;
  target.set_epoch(directive.epoch());
  target.set_oldest_term(get_oldest_term(plan.next()));
  *target.mutable_previous() = create_epoch_end(
      plan.previous(), directive.commit_time(), plan.batch_counts());
  *target.mutable_switches() = plan.switches();
  return target;
}

// Up to format 4, records have no index. Of two tails of one epoch, the older
// one then has fewer readings.
auto get_position(const pb::TailSummary& tail) {
  return std::tuple(tail.epoch(), tail.record_index(), tail.reading_count());
}

}  // namespace

absl::Status check_commit_time(Time commit_time, NodeIndex node,
                               Time announced_time) {
  if (announced_time <= commit_time) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "the control nodes have commit point {}, but node {} was told {}",
      format_time(commit_time), node, format_time(announced_time)));
}

LogRecovery::LogRecovery(const ReplicaContext& context,
                         const pb::Directive& directive,
                         std::function<void(LpIndex)> on_adopted,
                         std::function<void(const RecoveryOutcome&)> done)
    : context_(context),
      plan_(directive.recover()),
      target_(create_target(directive)),
      on_adopted_(std::move(on_adopted)),
      done_(std::move(done)),
      lps_(list_primary_lps(plan_.next(), node_.get_index())),
      undecided_lps_(lps_.begin(), lps_.end()),
      pending_count_(lps_.size()) {}

void LogRecovery::start_recovery() {
  if (lps_.empty()) return start_next_log(0);
  for (const LpIndex lp : lps_) {
    for (const NodeIndex node : list_fenced_nodes(lp))
      fences_[node].lps.push_back(lp);
  }
  for (const auto& [node, fence] : fences_) send_fence(node);
}

bool LogRecovery::is_trusted(NodeIndex node, std::uint64_t incarnation) const {
  return find_member(plan_.previous(), node)->incarnation() == incarnation;
}

// So many members intersect every write quorum.
std::size_t LogRecovery::get_fence_quorum_size(LpIndex lp) const {
  return plan_.previous().lps(static_cast<int>(lp)).witnesses_size() + 1;
}

std::set<NodeIndex> LogRecovery::list_fenced_nodes(LpIndex lp) const {
  const NodeIndex self = node_.get_index();
  // A primary has every record of its epoch.
  if (is_first_epoch() || (get_primary(plan_.previous(), lp) == self &&
                           is_trusted(self, node_.self.incarnation()))) {
    return {self};
  }
  const std::vector<NodeIndex> members = list_log_members(plan_.previous(), lp);
  std::set<NodeIndex> nodes = {self};
  std::size_t trusted_count = 0;
  for (const NodeIndex node : members) {
    if (!is_participant(plan_.next(), node)) continue;
    nodes.insert(node);
    if (is_trusted(node, find_member(plan_.next(), node)->incarnation()))
      ++trusted_count;
  }
  // An evicted node may only lack a link to the coordinator or to this node.
  if (trusted_count < get_fence_quorum_size(lp))
    nodes.insert(members.begin(), members.end());
  return nodes;
}

// A participant is asked until it answers, or the epoch ends.
void LogRecovery::send_fence(NodeIndex node) {
  pb::FenceRequest request;
  *request.mutable_target() = target_;
  request.mutable_lps()->Add(fences_.at(node).lps.begin(),
                             fences_.at(node).lps.end());
  const bool is_evicted = !is_participant(plan_.next(), node);
  send_hedged_call<pb::FenceReply>(
      node_.messenger,
      is_evicted ? node_.list_recovery_routes(
                       node, target_.epoch() / node_.voters.size())
                 : std::vector<PeerRoute>{node},
      request, 2 * node_.get_call_timeout(),
      lifetime_.guard_callback(
          [=, this](absl::StatusOr<RoutedReply<pb::FenceReply>> result) {
            if (undecided_lps_.empty()) return;
            if (result.ok()) fences_.at(node).result = *std::move(result);
            if (fences_.at(node).result || is_evicted)
              return finish_fence(node);
            node_.tasks.schedule_timer(
                RetryPolicy().initial_delay,
                lifetime_.guard_callback([=, this] { send_fence(node); }));
          }));
}

void LogRecovery::finish_fence(NodeIndex node) {
  Fence& fence = fences_.at(node);
  fence.is_pending = false;
  // A start record would void committed history.
  const absl::Status status =
      fence.result ? check_commit_time(target_.previous().time(), node,
                                       fence.result->reply.announced_time())
                   : absl::OkStatus();
  for (const LpIndex lp : fence.lps) {
    if (!undecided_lps_.contains(lp)) continue;
    if (!status.ok()) finish_adoption(status);
    if (!status.ok() || decide_lp(lp)) undecided_lps_.erase(lp);
  }
}

const pb::TailSummary* LogRecovery::find_tail(NodeIndex node,
                                              LpIndex lp) const {
  const auto entry = fences_.find(node);
  if (entry == fences_.end() || !entry->second.result) return nullptr;
  const std::vector<LpIndex>& lps = entry->second.lps;
  const auto found = std::ranges::lower_bound(lps, lp);
  return found == lps.end() || *found != lp
             ? nullptr
             : &entry->second.result->reply.tails(
                   static_cast<int>(found - lps.begin()));
}

bool LogRecovery::has_trusted_quorum(LpIndex lp) const {
  std::size_t trusted_count = 0;
  for (const NodeIndex node : list_log_members(plan_.previous(), lp)) {
    if (find_tail(node, lp) == nullptr ||
        !is_trusted(node, fences_.at(node).result->reply.incarnation())) {
      continue;
    }
    if (node == get_primary(plan_.previous(), lp)) return true;
    ++trusted_count;
  }
  return trusted_count >= get_fence_quorum_size(lp);
}

std::optional<NodeIndex> LogRecovery::find_highest_tail(LpIndex lp) const {
  std::vector<NodeIndex> candidates;
  for (const auto& [node, fence] : fences_) {
    const pb::TailSummary* tail = find_tail(node, lp);
    if (tail != nullptr && tail->has_history() &&
        tail->epoch() >= get_lp_term(plan_.previous(), lp)) {
      candidates.push_back(node);
    }
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::max(candidates, {}, [&](NodeIndex node) {
    return std::pair(get_position(*find_tail(node, lp)),
                     is_participant(plan_.next(), node));
  });
}

bool LogRecovery::decide_lp(LpIndex lp) {
  const pb::TailSummary* own_tail = find_tail(node_.get_index(), lp);
  if (own_tail == nullptr) return false;
  if (is_first_epoch()) {
    finish_adoption(absl::OkStatus());
    return true;
  }
  const std::optional<NodeIndex> source = find_highest_tail(lp);
  if (!source || !has_trusted_quorum(lp)) {
    if (std::ranges::any_of(list_fenced_nodes(lp), [this](NodeIndex node) {
          return fences_.at(node).is_pending;
        })) {
      return false;
    }
    if (const absl::Status status = check_untrusted_tails(lp); !status.ok()) {
      finish_adoption(status);
      return true;
    }
  }
  if (own_tail->has_history() &&
      own_tail->reading_digest() == find_tail(*source, lp)->reading_digest()) {
    finish_adoption(absl::OkStatus());
  } else {
    adopt_tail(lp, *source);
  }
  return true;
}

// A member that has restarted may have an old disk. At most two of a record's
// three holders are old, empty or declared lost, but the third may be any
// member.
absl::Status LogRecovery::check_untrusted_tails(LpIndex lp) {
  const std::vector<NodeIndex> members = list_log_members(plan_.previous(), lp);
  std::vector<NodeIndex> awaited_nodes;
  std::vector<NodeIndex> damaged_nodes;
  bool has_complete_tail = false;
  for (const NodeIndex node : members) {
    const pb::TailSummary* tail = find_tail(node, lp);
    if (tail == nullptr) {
      if (std::ranges::count(plan_.lost_nodes(), node) == 0)
        awaited_nodes.push_back(node);
    } else if (tail->has_history() &&
               tail->epoch() >= get_lp_term(plan_.previous(), lp)) {
      if (tail->has_log_gap()) damaged_nodes.push_back(node);
      has_complete_tail |= !tail->has_log_gap();
    }
  }
  if (!awaited_nodes.empty()) {
    outcome_.awaited_nodes.insert(awaited_nodes.begin(), awaited_nodes.end());
    return absl::UnavailableError(
        fmt::format("LP {} may have its only current copy on nodes [{}]", lp,
                    fmt::join(awaited_nodes, ", ")));
  }
  if (has_complete_tail) return absl::OkStatus();
  if (!damaged_nodes.empty()) {
    return absl::DataLossError(
        fmt::format("LP {} has no complete copy: nodes [{}] have lost a log "
                    "record, and no other node has its history",
                    lp, fmt::join(damaged_nodes, ", ")));
  }
  return absl::DataLossError(fmt::format(
      "LP {} has no copy: nodes [{}] lack its history or are declared lost", lp,
      fmt::join(members, ", ")));
}

void LogRecovery::adopt_tail(LpIndex lp, NodeIndex source) {
  Fence& fence = fences_.at(source);
  const bool is_evicted = !is_participant(plan_.next(), source);
  if (!fence.copier) {
    pb::RecoveryTarget target = target_;
    target.set_incarnation(fence.result->reply.incarnation());
    fence.copier.emplace(
        context_,
        TailCopier::Source{fence.result->route, std::move(target), !is_evicted},
        plan_.next().epoch_ends());
  }
  fence.copier->copy_tail(lp, [this, is_evicted](const absl::Status& status) {
    // A participant that refuses has restarted or is in a later epoch, and
    // either ends this one.
    if (status.ok() || is_evicted) finish_adoption(status);
  });
}

std::string LogRecovery::create_initial_tail(LpIndex lp) const {
  const PartitionedModel& model = node_.model;
  std::vector<ObjectIndex> objects;
  for (ObjectIndex object = 0; object < model.object_lps.size(); ++object) {
    if (model.object_lps[object] == lp) objects.push_back(object);
  }
  const Time start_time = node_.genesis.start_time();
  return encode_segment({.checkpoint = {create_initial_snapshot(
                             *model.model, start_time, objects)}},
                        start_time);
}

void LogRecovery::finish_adoption(const absl::Status& status) {
  if (!status.ok()) outcome_.problems.emplace_back(status.message());
  if (--pending_count_ > 0) return;
  post_step([this] {
    if (!outcome_.problems.empty()) return done_(outcome_);
    start_next_log(0);
  });
}

// The initial tails of hundreds of LPs are too much for one task.
void LogRecovery::start_next_log(std::size_t index) {
  const pb::CommitPoint& commit = target_.previous();
  for (; index < lps_.size(); ++index) {
    const LpIndex lp = lps_[index];
    const bool is_new =
        is_first_epoch() && !find_tail(node_.get_index(), lp)->has_history();
    context_.replicas.start_log(lp, commit.time(),
                                is_new ? create_initial_tail(lp) : "");
    context_.replicas.set_role(lp, LogRole::kPrimary);
    if (is_new) return post_step([=, this] { start_next_log(index + 1); });
  }
  pending_count_ = lps_.size() + 1;
  writer_ = std::make_unique<LogWriter>(node_, plan_.next(), target_,
                                        context_.replicas);
  for (const LpIndex lp : lps_) {
    post_step([this, lp] {
      on_adopted_(lp);
      finish_step();
    });
  }
  writer_->await_durable([this](const absl::Status& status) {
    if (status.ok()) finish_step();
  });
}

void LogRecovery::finish_step() {
  if (--pending_count_ == 0) done_(outcome_);
}

void LogRecovery::post_step(std::function<void()> step) {
  node_.tasks.post_task(WorkClass::kRecovery,
                        lifetime_.guard_callback(std::move(step)));
}

}  // namespace twinwarp
