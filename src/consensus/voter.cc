#include "consensus/voter.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "consensus/crash_vector.h"
#include "consensus/voter_record.h"
#include "consensus/voting_record.h"

namespace twinwarp {
namespace {

constexpr Duration kRejoinInterval = 50 * kMillisecond;
// A declaration ends a rejoin only while its request is certain to be pending.
constexpr Duration kPendingDeclarationAge = kRequestTimeout / 2;
// The vote is withdrawn unless a value is accepted by this age. The probe
// before a declaration takes up to a quarter of its request's time.
constexpr Duration kMaxUndecidedDeclarationAge = 3 * kRequestTimeout / 4;
// A declaration combines with the earlier requests of the same command.
constexpr Duration kMaxDeclarationAge = 3 * kRequestTimeout;

}  // namespace

void write_initial_register(const pb::Genesis& genesis, Time commit_time,
                            const pb::ControlState& state, WriteBatch& batch) {
  pb::VoterState voter;
  voter.set_promised_ballot(state.configuration().epoch());
  voter.mutable_value()->set_commit_time(commit_time);
  *voter.mutable_crash_vector() = create_crash_vector(VoterSet(genesis));
  const std::string bytes = serialize_message(state);
  write_voter_record(voter, &bytes, batch);
}

void serve_empty_voter(Messenger& messenger) {
  messenger.admit_without_cluster<pb::RejoinRequest>();
  messenger.register_service<pb::RejoinRequest, pb::VoterReply>(
      [](Peer, auto&, const auto& reply) { reply(pb::VoterReply()); });
}

Voter::Voter(const NodeContext& context, SteadyClock read_steady_time)
    : context_(context), read_steady_time_(std::move(read_steady_time)) {
  pb::ControlState control_state;
  if (!read_voter_record(context.storage, state_, control_state)) {
    *state_.mutable_crash_vector() = create_crash_vector(context.voters);
  }
  control_state_ = serialize_message(control_state);
  disk_owners_.adopt_table(control_state.disk_owners());
  context.record_members(control_state.configuration());
  context.storage.add_damage_listener([this] { store_state(true); });

  Messenger& messenger = context.messenger;
  messenger.register_service<pb::PollRequest, pb::VoterReply>(
      [this](Peer peer, pb::PollRequest&, Reply reply) {
        handle_poll(peer.index, std::move(reply));
      });
  messenger.register_service<pb::PrepareRequest, pb::VoterReply>(
      [this](Peer peer, pb::PrepareRequest& request, Reply reply) {
        handle_prepare(peer.index, request, std::move(reply));
      });
  messenger.register_service<pb::AcceptRequest, pb::VoterReply>(
      [this](Peer peer, pb::AcceptRequest& request, Reply reply) {
        handle_accept(peer.index, request, std::move(reply));
      });
  messenger.register_service<pb::RejoinRequest, pb::VoterReply>(
      [this](Peer, pb::RejoinRequest& request, Reply reply) {
        handle_rejoin(request, std::move(reply));
      });
  messenger.register_service<pb::AwaitedPeersRequest, pb::AwaitedPeers>(
      [this](Peer, auto&, const Callback<pb::AwaitedPeers>& reply) {
        pb::AwaitedPeers awaited;
        for (const NodeIndex peer : list_awaited_peers())
          awaited.add_nodes(peer);
        if (awaited.nodes().empty()) return reply(absl::NotFoundError(""));
        *awaited.mutable_members() =
            parse_message<pb::ControlState>(control_state_)
                .configuration()
                .members();
        reply(awaited);
      });
  messenger.register_receiver<pb::LostVoterNotice>(
      [this](Peer, pb::LostVoterNotice& notice) { handle_lost_voter(notice); });
  messenger.register_receiver<pb::SupersededNotice>(
      [this](Peer, pb::SupersededNotice& notice) {
        rejoin_if_superseded(notice.generation());
      });
  messenger.register_receiver<pb::Resignation>(
      [this](Peer peer, pb::Resignation&) { abandon_leader(peer.index); });
  messenger.add_failure_listener(
      [this](NodeIndex peer) { abandon_leader(peer); });

  start_rejoin();
}

void Voter::tick() {
  expire_declaration();
  if (!check_own_machine().ok()) {
    if (is_voting_) start_rejoin();
    return;
  }
  if (is_voting_) return;
  if (const std::uint64_t count = disk_owners_.get_change_count();
      std::exchange(owner_change_count_, count) != count) {
    rejoin_replies_.clear();
  }
  if (can_resume_voting()) {
    const NodeIndex self = context_.get_index();
    record_generation(*voting_record_, self,
                      get_generation(state_.crash_vector(), self));
    return finish_rejoin();
  }
  if (can_finish_rejoin()) {
    if (!has_read_voting_quorum()) skipped_peers_ = list_unread_peers();
    for (const NodeIndex peer : skipped_peers_) {
      declaration_end_time_ =
          std::max(declaration_end_time_, lost_peers_.at(peer).poll_time() +
                                              kMaxUndecidedDeclarationAge);
    }
    voting_record_ = create_voting_record(state_.crash_vector());
    return finish_rejoin();
  }
  const Time now = context_.get_running_time();
  if (now < next_rejoin_request_time_) return;
  next_rejoin_request_time_ = now + kRejoinInterval;
  for (const NodeIndex peer : context_.voters) {
    if (peer != context_.get_index() && rejoin_calls_.insert(peer).second) {
      send_rejoin_request(peer, false);
    }
  }
}

std::vector<NodeIndex> Voter::list_unread_peers() const {
  std::vector<NodeIndex> unread;
  if (is_voting_) return unread;
  for (const NodeIndex peer : context_.voters) {
    if (peer != context_.get_index() && find_rejoin_reply(peer) == nullptr) {
      unread.push_back(peer);
    }
  }
  return unread;
}

std::vector<NodeIndex> Voter::list_awaited_peers() const {
  std::vector<NodeIndex> awaited = list_unread_peers();
  // An empty node cannot get the genesis before a quorum of others has started.
  if (count_disks() < context_.get_quorum_size()) {
    std::erase_if(awaited, [this](NodeIndex peer) {
      return empty_peers_.contains(peer);
    });
  }
  return awaited;
}

std::uint32_t Voter::count_disks() const {
  std::uint32_t count = state_.has_value() ? 1 : 0;
  for (const NodeIndex peer : context_.voters) {
    const pb::VoterReply* reply = find_rejoin_reply(peer);
    count += reply != nullptr && reply->voter().has_value() ? 1 : 0;
  }
  return count;
}

std::string Voter::describe_problem() const {
  if (is_voting_) return "";
  if (const absl::Status status = check_own_machine(); !status.ok()) {
    return std::string(status.message());
  }
  if (const auto awaited = list_awaited_peers();
      count_declared_peers(kMaxDeclarationAge) < awaited.size()) {
    return fmt::format(
        "the control register waits for control nodes [{}], which may have its "
        "newest value; start them, or run `twinwarp cluster declare-lost` with "
        "all of them",
        fmt::join(awaited, ", "));
  }
  std::vector<NodeIndex> missing;
  for (const NodeIndex peer : context_.voters) {
    const pb::VoterReply* reply = find_rejoin_reply(peer);
    if (peer == context_.get_index()
            ? !state_.has_value()
            : reply == nullptr || !reply->voter().has_value()) {
      missing.push_back(peer);
    }
  }
  return fmt::format(
      "the control register cannot be recovered: control nodes [{}] have empty "
      "disks or are declared lost; at most two may be",
      fmt::join(missing, ", "));
}

Duration Voter::get_leader_silence() const {
  return context_.tasks.get_observed_time() - leader_contact_time_;
}

void Voter::handle_poll(NodeIndex candidate, Reply reply) {
  const bool is_leader_lost =
      get_leader_silence() >=
      context_.get_coordinator_timeout() - context_.get_heartbeat_interval();
  send_reply(is_voting_ && (leader_ == candidate || is_leader_lost), false,
             std::move(reply));
}

void Voter::handle_prepare(NodeIndex proposer,
                           const pb::PrepareRequest& request, Reply reply) {
  expire_declaration();
  const std::uint64_t ballot = request.ballot();
  const bool is_continuation = request.previous_ballot() != 0;
  if (is_continuation && state_.promised_ballot() > request.previous_ballot())
    return send_reply(false, false, std::move(reply));
  // Strictly greater, so that a restarted proposer cannot win a ballot twice.
  const bool is_granted = is_voting_ && ballot > state_.promised_ballot();
  if (is_granted) {
    state_.set_promised_ballot(ballot);
    record_leader(proposer);
    store_state(false);
  }
  send_reply(is_granted, is_granted && !is_continuation, std::move(reply));
}

void Voter::handle_accept(NodeIndex proposer, pb::AcceptRequest& request,
                          Reply reply) {
  expire_declaration();
  rejoin_if_superseded(
      get_generation(request.crash_vector(), context_.get_index()));
  const pb::RegisterValue& value = request.value();
  if (!is_voting_ || value.version().ballot() < state_.promised_ballot()) {
    return send_reply(false, false, std::move(reply));
  }
  record_leader(proposer);
  if (get_order(value.version()) > get_order(state_.value().version())) {
    const bool changes_state = get_order(value.state_version()) !=
                               get_order(state_.value().state_version());
    if (changes_state && !request.has_serialized_state()) {
      return send_reply(false, false, std::move(reply));
    }
    if (changes_state) {
      control_state_.swap(*request.mutable_serialized_state());
      disk_owners_.adopt_table(request.disk_owners());
    }
    state_.set_promised_ballot(value.version().ballot());
    *state_.mutable_value() = value;
    store_state(changes_state);
  }
  skipped_peers_.clear();
  lost_peers_.clear();
  send_reply(true, false, std::move(reply));
}

void Voter::handle_rejoin(const pb::RejoinRequest& request, Reply reply) {
  expire_declaration();
  rejoin_if_superseded(request.receiver_generation());
  // A voter that rejoins stores the generation before it votes, or learns it
  // again after a restart. So a cold start can read a disk that takes no write.
  if (raise_generation(*state_.mutable_crash_vector(), request.voter(),
                       request.generation())) {
    if (is_voting_) store_state(false);
  }
  // The caller may fail at its first write, which follows the last reply.
  if (!is_voting_ && !request.is_reciprocal() &&
      find_rejoin_reply(request.voter()) == nullptr)
    send_rejoin_request(request.voter(), true);
  if (voting_record_) {
    record_generation(*voting_record_, request.voter(), request.generation());
  }
  send_reply(true, true, std::move(reply));
}

void Voter::handle_lost_voter(const pb::LostVoterNotice& notice) {
  const pb::Generation& own =
      get_generation(state_.crash_vector(), context_.get_index());
  if (!is_voting_ && get_order(notice.generation()) == get_order(own)) {
    // Another command may have failed.
    std::erase_if(lost_peers_, [&notice](const auto& entry) {
      return entry.second.command_id() != notice.command_id() &&
             notice.poll_time() - entry.second.poll_time() >
                 kPendingDeclarationAge;
    });
    lost_peers_[notice.lost_voter()] = notice;
  }
}

void Voter::record_leader(NodeIndex leader) {
  leader_ = leader;
  leader_contact_time_ = context_.tasks.get_observed_time();
}

void Voter::abandon_leader(NodeIndex leader) {
  if (leader_ != leader) return;
  leader_contact_time_ =
      std::min(leader_contact_time_, context_.tasks.get_observed_time() -
                                         context_.get_coordinator_timeout());
}

void Voter::rejoin_if_superseded(const pb::Generation& generation) {
  // An earlier incarnation may have announced a higher generation to a
  // minority.
  if (raise_generation(*state_.mutable_crash_vector(), context_.get_index(),
                       generation)) {
    start_rejoin();
  }
}

void Voter::expire_declaration() {
  if (!skipped_peers_.empty() &&
      context_.clock.get_monotonic_time() > declaration_end_time_) {
    start_rejoin();
  }
}

void Voter::start_rejoin() {
  is_voting_ = false;
  // Otherwise can_resume_voting would skip them again.
  if (!std::exchange(skipped_peers_, {}).empty()) voting_record_.reset();
  pb::Generation& own = *state_.mutable_crash_vector()->mutable_generations(
      get_voter_rank(state_.crash_vector(), context_.get_index()));
  // Safety needs only the increment. Wall-clock makes it rare that an earlier
  // incarnation, which reached a minority only, has the higher generation.
  own.set_counter(std::max<std::int64_t>(own.counter() + 1,
                                         context_.clock.get_wall_time()));
  own.set_incarnation(context_.self.incarnation());
  rejoin_replies_.clear();
}

void Voter::send_rejoin_request(NodeIndex peer, bool is_reciprocal) {
  pb::RejoinRequest request;
  request.set_is_reciprocal(is_reciprocal);
  request.set_voter(context_.get_index());
  *request.mutable_generation() =
      get_generation(state_.crash_vector(), context_.get_index());
  *request.mutable_receiver_generation() =
      get_generation(state_.crash_vector(), peer);
  const std::uint64_t failure_count = rejoin_failure_counts_[peer];
  send_hedged_call<pb::VoterReply>(
      context_.messenger,
      failure_count == 0
          ? std::vector<PeerRoute>{peer}
          : context_.list_recovery_routes(peer, failure_count - 1),
      request, 2 * context_.get_failure_timeout(),
      [this, peer, change_count = disk_owners_.get_change_count()](
          absl::StatusOr<RoutedReply<pb::VoterReply>> routed) {
        rejoin_calls_.erase(peer);
        if (is_voting_ || change_count != disk_owners_.get_change_count())
          return;
        empty_peers_.erase(peer);
        if (routed.ok() && !routed->reply.has_voter()) {
          empty_peers_.insert(peer);
          ++rejoin_failure_counts_[peer];
        } else if (routed.ok()) {
          record_rejoin_reply(peer, std::move(routed->reply));
        } else {
          ++rejoin_failure_counts_[peer];
        }
      });
}

void Voter::record_rejoin_reply(NodeIndex peer, pb::VoterReply reply) {
  disk_owners_.adopt_table(reply.voter().value().state().disk_owners());
  const NodeIndex self = context_.get_index();
  const auto own = get_order(get_generation(state_.crash_vector(), self));
  const auto recorded =
      get_order(get_generation(reply.voter().crash_vector(), self));
  merge_crash_vector(*state_.mutable_crash_vector(),
                     reply.voter().crash_vector());
  if (recorded > own) return start_rejoin();
  if (recorded == own) rejoin_replies_[peer] = std::move(reply);
}

const pb::VoterReply* Voter::find_rejoin_reply(NodeIndex peer) const {
  const auto entry = rejoin_replies_.find(peer);
  return entry != rejoin_replies_.end() &&
                 is_reply_current(entry->second, peer, state_.crash_vector())
             ? &entry->second
             : nullptr;
}

absl::Status Voter::check_own_machine() const {
  return disk_owners_.check_machine(
      context_.get_index(), context_.self.disk_id(), context_.self.address());
}

std::size_t Voter::count_declared_peers(Duration max_age) const {
  return std::ranges::count_if(list_unread_peers(), [&](NodeIndex peer) {
    const auto entry = lost_peers_.find(peer);
    // The node that took the declaration may be the one that is cut off.
    return entry != lost_peers_.end() &&
           rejoin_failure_counts_.contains(peer) &&
           rejoin_failure_counts_.at(peer) > 0 &&
           context_.clock.get_monotonic_time() - entry->second.poll_time() <=
               max_age;
  });
}

bool Voter::can_resume_voting() const {
  if (!voting_record_) return false;
  using Witness = std::pair<NodeIndex, const pb::VotingRecord*>;
  const auto are_consistent = [](const Witness& left, const Witness& right) {
    return !has_successor(*left.second, left.first, *right.second) &&
           !has_successor(*right.second, right.first, *left.second);
  };
  const Witness self(context_.get_index(), &*voting_record_);
  std::vector<Witness> witnesses;
  for (const auto& [peer, reply] : rejoin_replies_) {
    const Witness witness(peer, &reply.voting_record());
    if (!reply.has_voting_record() || find_rejoin_reply(peer) == nullptr ||
        !are_consistent(self, witness)) {
      continue;
    }
    if (std::ranges::any_of(witnesses,
                            std::bind_front(are_consistent, witness))) {
      return true;
    }
    witnesses.push_back(witness);
  }
  return false;
}

bool Voter::has_read_voting_quorum() const {
  std::uint32_t voting_count = 0;
  for (const NodeIndex peer : context_.voters) {
    if (const pb::VoterReply* reply = find_rejoin_reply(peer)) {
      voting_count += reply->is_voting() ? 1 : 0;
    }
  }
  return voting_count >= context_.get_quorum_size();
}

bool Voter::can_finish_rejoin() const {
  if (has_read_voting_quorum()) return true;

  // No quorum votes, so any disk may be old. A chosen value is on three disks,
  // of which at most two are old, empty or declared lost. The third may be any
  // of the others, so all of them must be read.
  const std::size_t unread_count = list_unread_peers().size();
  return count_declared_peers(kMaxDeclarationAge) == unread_count &&
         (unread_count == 0 ||
          count_declared_peers(kPendingDeclarationAge) > 0) &&
         count_disks() >= context_.get_quorum_size();
}

void Voter::finish_rejoin() {
  for (auto& [peer, reply] : rejoin_replies_) {
    pb::VoterState& other = *reply.mutable_voter();
    state_.set_promised_ballot(
        std::max(state_.promised_ballot(), other.promised_ballot()));
    if (other.has_value() &&
        (!state_.has_value() || get_order(other.value().version()) >
                                    get_order(state_.value().version()))) {
      control_state_ = serialize_message(other.value().state());
      other.mutable_value()->clear_state();
      *state_.mutable_value() = other.value();
    }
  }
  TWINWARP_CHECK(state_.has_value());
  TWINWARP_CHECK(state_.promised_ballot() >= state_.value().version().ballot());
  rejoin_replies_.clear();
  rejoin_failure_counts_.clear();
  if (skipped_peers_.empty()) lost_peers_.clear();
  empty_peers_.clear();
  is_voting_ = true;
  // Gives a running coordinator one heartbeat to make contact.
  leader_contact_time_ = context_.tasks.get_observed_time() -
                         context_.get_silence_timeout() +
                         context_.get_heartbeat_interval();
  store_state(true);
  spdlog::info("node {} votes: ballot={} commit_time={}", context_.get_index(),
               state_.promised_ballot(),
               format_time(state_.value().commit_time()));
}

void Voter::store_state(bool includes_control_state) {
  WriteBatch batch{.may_overtake_segments = true};
  write_voter_record(state_, includes_control_state ? &control_state_ : nullptr,
                     batch);
  pending_writes_.emplace_back();
  context_.storage.write(std::move(batch), [this] {
    const auto replies = std::move(pending_writes_.front());
    pending_writes_.pop_front();
    for (const auto& send : replies) send();
  });
}

void Voter::send_reply(bool is_granted, bool includes_control_state,
                       Reply reply) {
  pb::VoterReply message;
  *message.mutable_voter() = state_;
  if (includes_control_state && state_.has_value()) {
    *message.mutable_voter()->mutable_value()->mutable_state() =
        parse_message<pb::ControlState>(control_state_);
  }
  if (includes_control_state && voting_record_) {
    *message.mutable_voting_record() = *voting_record_;
  }
  message.mutable_skipped_voters()->Assign(skipped_peers_.begin(),
                                           skipped_peers_.end());
  message.set_is_voting(is_voting_);
  message.set_is_granted(is_granted);
  auto send = [this, message = std::move(message),
               reply = std::move(reply)]() mutable {
    message.set_wall_time(context_.clock.get_wall_time());
    message.set_monotonic_time(context_.clock.get_monotonic_time());
    if (const auto time = read_steady_time_()) message.set_steady_time(*time);
    reply(std::move(message));
  };
  if (pending_writes_.empty()) return send();
  pending_writes_.back().emplace_back(std::move(send));
}

}  // namespace twinwarp
