#include "membership/failure_detector.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

// On a saturated node, a message waits for a task before it is read, and for
// another before it is sent. Tasks vary, so a probe gets twice that time.
constexpr int kProbeTaskCount = 4;

}  // namespace

void FailureDetector::suspect_node(NodeIndex node, Duration silence) {
  if (node == context_.get_index()) return;
  const Time now = context_.tasks.get_observed_time();
  const Time start_time = now - std::min(silence, context_.get_running_time() -
                                                      probes_[node].reply_time);
  // No probe has ended an earlier suspicion while this node did not coordinate.
  if (const auto suspicion = suspicions_.find(node);
      suspicion != suspicions_.end() && is_old(node, suspicion->second)) {
    suspicions_.erase(suspicion);
  }
  Suspicion& suspicion =
      suspicions_.try_emplace(node, Suspicion{start_time}).first->second;
  suspicion.update_time = now;
  suspicion.reported_silence = std::max(suspicion.reported_silence, silence);
}

bool FailureDetector::is_old(NodeIndex node, const Suspicion& suspicion) const {
  return !probes_[node].is_pending &&
         context_.tasks.get_observed_time() - suspicion.update_time >
             context_.get_silence_timeout();
}

void FailureDetector::forget_old_suspicions() {
  arrived_nodes_.clear();
  std::erase_if(suspicions_, [this](const auto& entry) {
    return is_old(entry.first, entry.second);
  });
  for (auto& [node, suspicion] : suspicions_) {
    const Probe& probe = probes_[node];
    if (!probe.is_pending && context_.get_running_time() - probe.failure_time >
                                 2 * context_.get_heartbeat_interval()) {
      suspicion = {suspicion.start_time, suspicion.update_time,
                   suspicion.reported_silence};
    }
  }
}

std::set<NodeIndex> FailureDetector::list_silent_nodes(
    Duration duration) const {
  std::set<NodeIndex> nodes;
  for (const auto& [node, suspicion] : suspicions_) {
    if (is_silent(node, duration)) nodes.insert(node);
  }
  return nodes;
}

bool FailureDetector::has_failed(NodeIndex node) const {
  const auto suspicion = suspicions_.find(node);
  // The first failure may be that of an old connection or route.
  return suspicion != suspicions_.end() &&
         (suspicion->second.failure_count > 1 ||
          is_silent(node, context_.get_eviction_timeout()));
}

std::set<NodeIndex> FailureDetector::list_suspects() const {
  std::set<NodeIndex> nodes;
  for (const auto& [node, suspicion] : suspicions_) nodes.insert(node);
  return nodes;
}

bool FailureDetector::is_silent(NodeIndex node, Duration duration) const {
  const Suspicion& suspicion = suspicions_.at(node);
  const Time now = context_.tasks.get_observed_time();
  if (!suspicion.first_probe_time || now - suspicion.start_time < duration)
    return false;
  const Duration heartbeat = context_.get_heartbeat_interval();
  const Duration busy_timeout =
      kProbeTaskCount * (probes_[node].task_duration +
                         probes_[context_.get_index()].task_duration);
  // Unless the report is repeated, the node may have answered its reporter.
  const Duration required_silence =
      std::min(duration, context_.get_silence_timeout()) - heartbeat;
  const Duration unreported_timeout =
      suspicion.reported_silence < required_silence ? required_silence : 0;
  return now - *suspicion.first_probe_time >=
         std::max({heartbeat / 2, unreported_timeout,
                   std::min(busy_timeout, context_.get_failure_timeout())});
}

void FailureDetector::probe_suspects() {
  for (auto& [node, suspicion] : suspicions_) {
    send_probe(node);
    if (suspicion.first_probe_time || !probes_[node].is_pending) continue;
    const Time now = context_.tasks.get_observed_time();
    suspicion.first_probe_time = now;
    // Reports can hasten a demotion, but not an eviction.
    suspicion.start_time =
        std::max(suspicion.start_time, now - context_.get_silence_timeout());
  }
}

void FailureDetector::send_probe(NodeIndex node, std::uint64_t eviction_epoch) {
  if (context_.get_running_time() < probes_[node].next_time ||
      std::exchange(probes_[node].is_pending, true)) {
    return;
  }
  // Many probes at once, on new connections, take longer than one.
  const Duration backlog =
      static_cast<Duration>(suspicions_.size()) * kProbeDuration;
  pb::ProbeRequest request;
  request.set_eviction_epoch(eviction_epoch);
  request.set_revision_id(get_newest_revision_id(context_.genesis));
  request.mutable_padding()->resize(kJumboFrameBytes);
  context_.messenger.call_peer<pb::ProbeReply>(
      node, Lane::kLive, request, context_.get_eviction_timeout() + backlog,
      [this, node, backlog, revision_id = request.revision_id()](
          absl::StatusOr<pb::ProbeReply> reply) {
        Probe& probe = probes_[node];
        const Time now = context_.get_running_time();
        probe.is_pending = false;
        probe.next_time = now + context_.get_heartbeat_interval() + backlog;
        if (!reply.ok()) return record_failure(node);
        if (suspicions_.erase(node) > 0 &&
            probe.reply_time <= probe.failure_time &&
            arrived_nodes_.insert(node).second) {
          arrival_time_ = now;
        }
        probe.member = reply->member();
        probe.revision_id = revision_id;
        probe.reply_time = now;
        highest_epoch_ = std::max(highest_epoch_, reply->epoch());
      });
}

void FailureDetector::record_failure(NodeIndex node) {
  probes_[node].failure_time = context_.get_running_time();
  const auto suspicion = suspicions_.find(node);
  if (suspicion == suspicions_.end()) return;
  suspicion->second.update_time = context_.tasks.get_observed_time();
  if (++suspicion->second.failure_count == 1) allow_probe(node);
}

}  // namespace twinwarp
