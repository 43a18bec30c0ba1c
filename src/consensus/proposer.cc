#include "consensus/proposer.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.h"
#include "consensus/crash_vector.h"
#include "consensus/lost_nodes.h"

namespace twinwarp {

Proposer::Proposer(const NodeContext& context, ClockObserver on_clock_sample,
                   std::uint64_t minimum_ballot,
                   std::function<void()> on_elected,
                   std::optional<Handover> handover)
    : context_(context),
      on_clock_sample_(std::move(on_clock_sample)),
      on_elected_(std::move(on_elected)),
      handover_(std::move(handover)),
      highest_ballot_(minimum_ballot),
      crash_vector_(create_crash_vector(context.voters)) {
  if (handover_ && handover_->value.version().ballot() >= minimum_ballot) {
    highest_ballot_ = handover_->value.version().ballot();
    start_prepare();
    return;
  }
  handover_.reset();
  // The poll keeps a node that hears nobody from deposing a live coordinator.
  request_grants(Phase::kPoll, pb::PollRequest());
}

bool Proposer::has_recent_support() const {
  const Time oldest_time = context_.clock.get_monotonic_time() -
                           2 * context_.get_heartbeat_interval();
  const auto is_recent = [oldest_time](const auto& entry) {
    return entry.second.request_time >= oldest_time;
  };
  return !has_failed_ &&
         std::cmp_greater_equal(std::ranges::count_if(voters_, is_recent),
                                context_.get_quorum_size());
}

std::optional<Proposer::Handover> Proposer::create_handover() {
  if (!has_recent_support()) return std::nullopt;
  Handover handover{value_, std::move(state_), waiters_.empty()};
  for (const auto& [voter, link] : voters_) {
    if (link.has_state) handover.voters_with_state.insert(voter);
  }
  return handover;
}

void Proposer::tick() {
  if (has_failed_) return;
  if (context_.get_running_time() - phase_start_time_ >
          context_.get_call_timeout() &&
      (phase_ != Phase::kAccept ||
       get_responsive_voters().size() < context_.get_quorum_size())) {
    has_failed_ = true;
  } else if (phase_ == Phase::kAccept) {
    for (const NodeIndex voter : context_.voters) {
      // The interval shrinks together with the voters' timeouts.
      if (context_.get_running_time() - voters_[voter].send_time >=
              context_.get_heartbeat_interval() ||
          needs_accept(voters_[voter])) {
        send_accept(voter);
      }
    }
  }
}

void Proposer::write_commit_time(Time commit_time,
                                 std::span<const std::uint64_t> batch_counts,
                                 std::function<void()> done) {
  TWINWARP_CHECK(phase_ == Phase::kAccept);
  TWINWARP_CHECK(commit_time >= value_.commit_time());
  value_.set_commit_time(commit_time);
  if (lowest_watermark_) value_.set_lowest_watermark(*lowest_watermark_);
  value_.mutable_batch_counts()->Assign(batch_counts.begin(),
                                        batch_counts.end());
  value_.mutable_version()->set_sequence(value_.version().sequence() + 1);
  confirm_leadership(std::move(done));
}

void Proposer::write_state(absl::FunctionRef<void(pb::ControlState&)> modify,
                           std::function<void()> done) {
  TWINWARP_CHECK(phase_ == Phase::kAccept);
  const int source_count = state_.sources_size();
  modify(state_);
  serialized_state_.clear();
  if (state_.sources_size() > source_count) {
    lowest_watermark_.reset();
    value_.clear_lowest_watermark();
  }
  value_.mutable_version()->set_sequence(value_.version().sequence() + 1);
  *value_.mutable_state_version() = value_.version();
  for (auto& [voter, link] : voters_) link.has_state = false;
  confirm_leadership(std::move(done));
}

void Proposer::confirm_leadership(std::function<void()> done) {
  waiters_.push_back({++round_, context_.get_running_time(), std::move(done)});
  for (const NodeIndex voter : context_.voters) {
    if (needs_accept(voters_[voter])) send_accept(voter);
  }
}

bool Proposer::needs_accept(const VoterLink& link) const {
  // A voter that refused or failed is retried only as a heartbeat.
  if (!link.is_granting) return false;
  // A write need not wait for the previous one, but a slow voter gets no queue.
  constexpr std::uint32_t kMaxCallCount = 3;
  if (link.call_count >= kMaxCallCount) return false;
  if (!link.has_state) return true;
  // Rounds are frequent, so they ask only a quorum unless that is slow.
  constexpr Duration kHedgeDelay = 10 * kMillisecond;
  return link.sent_round < round_ && !waiters_.empty() &&
         (link.is_in_quorum ||
          context_.get_running_time() - waiters_.front().start_time >=
              kHedgeDelay);
}

std::vector<NodeIndex> Proposer::get_responsive_voters() const {
  std::vector<NodeIndex> responsive;
  const Time now = context_.get_running_time();
  for (const auto& [voter, link] : voters_) {
    if (link.grant && now - link.grant_time <= context_.get_call_timeout() &&
        is_reply_current(*link.grant, voter, crash_vector_)) {
      responsive.push_back(voter);
    }
  }
  return responsive;
}

template <typename Request>
void Proposer::request_grants(Phase phase, const Request& request) {
  phase_ = phase;
  phase_start_time_ = context_.get_running_time();
  refusal_count_ = 0;
  for (const NodeIndex voter : context_.voters) voters_[voter] = {};
  for (const NodeIndex voter : context_.voters) {
    context_.messenger.call_peer<pb::VoterReply>(
        voter, Lane::kLive, request, context_.get_call_timeout(),
        lifetime_.guard_callback(
            [this, phase, voter](absl::StatusOr<pb::VoterReply> reply) {
              if (phase == phase_ && !has_failed_) {
                record_grant(voter, std::move(reply));
              }
            }));
  }
}

void Proposer::record_grant(NodeIndex voter,
                            absl::StatusOr<pb::VoterReply> reply) {
  if (reply.ok()) {
    merge_crash_vector(crash_vector_, reply->voter().crash_vector());
    highest_ballot_ =
        std::max(highest_ballot_, reply->voter().promised_ballot());
  }
  if (!reply.ok() || !reply->is_granted()) {
    // A refusal may concern a state that has already passed, so it ends the
    // attempt early instead of waiting for voters that may be dead.
    ++refusal_count_;
    context_.tasks.schedule_timer(
        context_.get_heartbeat_interval() / 2,
        lifetime_.guard_callback([this, phase = phase_] {
          has_failed_ |= phase == phase_ && phase == Phase::kPoll;
        }));
    has_failed_ = voters_.size() - refusal_count_ < context_.get_quorum_size();
    return;
  }
  voters_[voter].grant = *std::move(reply);
  notify_superseded_voters();
  if (count_grants(0) < context_.get_quorum_size()) return;
  if (phase_ == Phase::kPoll) return start_prepare();
  start_accept();
}

// Otherwise only an accept request would tell them, and the election may need
// their votes.
void Proposer::notify_superseded_voters() const {
  for (const auto& [voter, link] : voters_) {
    const auto& grant = link.grant;
    if (!grant || is_reply_current(*grant, voter, crash_vector_)) continue;
    pb::SupersededNotice notice;
    *notice.mutable_generation() = get_generation(crash_vector_, voter);
    context_.messenger.send_message(voter, notice);
  }
}

std::uint32_t Proposer::count_grants(std::uint64_t round) const {
  std::uint32_t count = 0;
  for (const auto& [voter, link] : voters_) {
    if (link.grant && link.granted_round >= round &&
        is_reply_current(*link.grant, voter, crash_vector_)) {
      ++count;
    }
  }
  return count;
}

void Proposer::start_prepare() {
  // Ballots of different nodes differ modulo the number of voters.
  ballot_ = highest_ballot_ + 1;
  while (context_.voters.get_node(ballot_) != context_.get_index()) ++ballot_;
  pb::PrepareRequest request;
  request.set_ballot(ballot_);
  if (handover_) request.set_previous_ballot(highest_ballot_);
  request_grants(Phase::kPrepare, request);
}

void Proposer::adopt_newest_value() {
  const pb::RegisterValue* newest = nullptr;
  for (const auto& [voter, link] : voters_) {
    if (!link.grant) continue;
    const pb::RegisterValue& value = link.grant->voter().value();
    if (newest == nullptr ||
        get_order(value.version()) > get_order(newest->version())) {
      newest = &value;
    }
  }
  TWINWARP_CHECK(newest != nullptr);
  TWINWARP_CHECK(newest->version().ballot() < ballot_);
  state_ = newest->state();
  value_.set_commit_time(newest->commit_time());
  *value_.mutable_batch_counts() = newest->batch_counts();
  if (newest->has_lowest_watermark()) {
    value_.set_lowest_watermark(newest->lowest_watermark());
  }
}

void Proposer::start_accept() {
  // No voter of the quorum has promised a ballot between the handover's and
  // this one, so no other node has written since.
  if (handover_) {
    value_.Swap(&handover_->value);
    state_.Swap(&handover_->state);
  } else {
    adopt_newest_value();
  }
  const int lost_count = state_.lost_nodes_size();
  // A write that was in progress usually precedes the promises.
  bool has_quorum_accepted = true;
  for (auto& [voter, link] : voters_) {
    const pb::VoterReply& grant =
        link.grant ? *link.grant : pb::VoterReply::default_instance();
    for (const NodeIndex skipped : grant.skipped_voters()) {
      if (!is_declared_lost(state_, skipped))
        *state_.add_lost_nodes() = create_lost_node(state_, skipped);
    }
    has_quorum_accepted &=
        !link.grant || get_order(grant.voter().value().version()) ==
                           get_order(value_.version());
    link = {.has_state =
                handover_ && handover_->voters_with_state.contains(voter)};
  }
  value_.mutable_version()->set_ballot(ballot_);
  phase_ = Phase::kAccept;
  phase_start_time_ = context_.get_running_time();
  if (!handover_ || state_.lost_nodes_size() > lost_count)
    return write_state([](pb::ControlState&) {}, std::move(on_elected_));
  if (!handover_->is_chosen && !has_quorum_accepted)
    return confirm_leadership(std::move(on_elected_));
  confirm_leadership([] {});
  on_elected_();
}

// Protobuf merges messages that are concatenated.
std::string Proposer::serialize_control_state() {
  if (!state_.has_configuration()) return serialize_message(state_);
  pb::ControlState placement;
  placement.set_allocated_configuration(state_.release_configuration());
  if (const std::uint64_t epoch = placement.configuration().epoch();
      std::exchange(serialized_epoch_, epoch) != epoch) {
    serialized_configuration_ = serialize_message(placement);
  }
  std::string bytes = serialized_configuration_ + serialize_message(state_);
  state_.set_allocated_configuration(placement.release_configuration());
  return bytes;
}

const std::string& Proposer::serialize_state() {
  if (serialized_state_.empty()) {
    pb::AcceptRequest request;
    request.set_serialized_state(serialize_control_state());
    *request.mutable_disk_owners() = state_.disk_owners();
    serialized_state_ = serialize_message(request);
  }
  return serialized_state_;
}

void Proposer::send_accept(NodeIndex voter) {
  VoterLink& link = voters_[voter];
  if (has_failed_) return;
  ++link.call_count;
  link.sent_round = round_;
  link.send_time = context_.get_running_time();
  pb::AcceptRequest request;
  *request.mutable_value() = value_;
  *request.mutable_crash_vector() = crash_vector_;
  std::string body = serialize_message(request);
  // Protobuf merges messages that are concatenated.
  if (!std::exchange(link.has_state, true)) body += serialize_state();
  context_.messenger.call_with_body<pb::VoterReply, pb::AcceptRequest>(
      voter, Lane::kLive, std::move(body), context_.get_call_timeout(),
      lifetime_.guard_callback(
          [this, voter, round = round_,
           request_time = context_.clock.get_monotonic_time()](
              absl::StatusOr<pb::VoterReply> reply) {
            if (reply.ok()) {
              on_clock_sample_(voter, *reply, request_time);
            }
            handle_accept_reply(voter, round, request_time, std::move(reply));
          }));
}

void Proposer::handle_accept_reply(NodeIndex voter, std::uint64_t round,
                                   Time request_time,
                                   absl::StatusOr<pb::VoterReply> reply) {
  VoterLink& link = voters_[voter];
  --link.call_count;
  link.is_granting = reply.ok() && reply->is_granted();
  if (!reply.ok() || has_failed_) return;
  const pb::VoterState& state = reply->voter();
  merge_crash_vector(crash_vector_, state.crash_vector());
  if (!reply->is_granted()) {
    link.has_state = get_order(state.value().state_version()) ==
                     get_order(value_.state_version());
    has_failed_ = reply->is_voting() && state.promised_ballot() > ballot_;
    return;
  }
  link.grant = *std::move(reply);
  link.granted_round = round;
  link.request_time = request_time;
  link.grant_time = context_.get_running_time();
  while (!waiters_.empty() &&
         count_grants(waiters_.front().round) >= context_.get_quorum_size()) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    for (auto& [index, other] : voters_) {
      other.is_in_quorum = other.granted_round >= waiter.round;
    }
    waiter.done();
  }
  if (needs_accept(link)) send_accept(voter);
}

}  // namespace twinwarp
