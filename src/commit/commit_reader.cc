#include "commit/commit_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "consensus/crash_vector.h"

namespace twinwarp {
namespace {

// The range of the delay after which a round asks the remaining voters.
constexpr Duration kMinHedgeDelay = 2 * kMillisecond;
constexpr Duration kMaxHedgeDelay = 10 * kMillisecond;
// Leaves most of kRequestTimeout for the search of another coordinator.
constexpr Duration kRoundTimeout = kRequestTimeout / 10;
// A read that no wave has confirmed within this time starts a round.
constexpr Duration kWaveTimeout = 250 * kMillisecond;
// The reads within this time count as one. A client that reads in a loop is
// limited by its own round trips, and would lose the most by waiting for waves.
constexpr Duration kCountInterval = 10 * kMillisecond;

// Returns whether one of the voters knows a later generation of another. A
// process that is superseded may keep running, and misses later ballots.
bool has_superseded_voter(const std::map<NodeIndex, pb::CrashVector>& vectors) {
  for (const auto& [voter, own] : vectors) {
    for (const auto& [peer, other] : vectors) {
      if (get_order(get_generation(other, voter)) >
          get_order(get_generation(own, voter))) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

void CommitReader::read_commit_point(Callback<Time> done) {
  const Time now = context_.get_running_time();
  if (now >= next_count_time_) {
    next_count_time_ = now + kCountInterval;
    request_.set_read_count(request_.read_count() + 1);
  }
  reads_.push_back(
      {++last_read_id_, now, view_.received_wave, std::move(done)});
}

void CommitReader::confirm_epoch(std::uint64_t epoch, StatusCallback done) {
  read_commit_point(
      [this, epoch, done = std::move(done)](const absl::StatusOr<Time>& time) {
        if (std::max(delegated_epoch_, view_.configuration.membership_epoch()) >
            epoch) {
          return done(absl::UnavailableError(
              fmt::format("the members have changed since epoch {}", epoch)));
        }
        done(time.status());
      });
}

void CommitReader::start_epoch() {
  const NodeIndex self = context_.get_index();
  const NodeIndex coordinator = view_.configuration.coordinator();
  voters_.clear();
  for (const NodeIndex voter : context_.voters) {
    if (voter != coordinator) voters_.push_back(voter);
  }
  // A voter asks itself; the other nodes spread their requests evenly.
  auto first = std::ranges::find(voters_, self);
  if (first == voters_.end() && !voters_.empty()) {
    first = voters_.begin() + static_cast<int>(self % voters_.size());
  }
  std::rotate(voters_.begin(), first, voters_.end());
  voters_.insert(voters_.begin(), coordinator);
  round_.reset();
  last_attempted_id_ = 0;
  busy_end_time_ = kInfinitePast;
}

void CommitReader::advance_reads() {
  while (!reads_.empty() && reads_.front().wave < view_.confirmed_wave) {
    answer_reads(reads_.front().id);
  }
  if (reads_.empty()) return;
  const Time now = context_.get_running_time();
  while (!reads_.empty() &&
         now - reads_.front().arrival_time >= kRequestTimeout)
    answer_reads(reads_.front().id, coordinator_.create_timeout_error());
  const bool has_no_coordinator =
      voters_.empty() || coordinator_.is_searching();
  if (has_no_coordinator) delegate_reads();
  if (reads_.empty()) return;
  if (reads_.front().id <= last_delegated_id_) call_coordinator();
  if (has_no_coordinator) return;
  if (round_) {
    if (now - round_->start_time >=
        std::clamp(2 * round_duration_, kMinHedgeDelay, kMaxHedgeDelay)) {
      ask_voters(*round_, voters_.size());
    }
  } else if (last_attempted_id_ < last_read_id_ &&
             (now >= busy_end_time_ ||
              now - reads_.front().arrival_time >= kWaveTimeout)) {
    round_ = std::make_unique<Round>();
    Round& round = *round_;
    round.last_read_id = last_attempted_id_ = last_read_id_;
    round.start_time = now;
    ask_voters(round, context_.get_quorum_size());
    request_.Clear();
  }
}

void CommitReader::ask_voters(Round& round, std::size_t voter_count) {
  // No other voter can replace the coordinator's reply.
  if (!round.has_commit_point && round.asked_count > 0 &&
      round.confirming_voters.size() + 1 >= context_.get_quorum_size()) {
    return;
  }
  for (; round.asked_count < voter_count; ++round.asked_count) {
    const NodeIndex voter = voters_[round.asked_count];
    context_.messenger.call_peer<pb::BallotReply>(
        voter, Lane::kLive, request_, kRoundTimeout,
        round.lifetime.guard_callback(
            [this, &round,
             voter](const absl::StatusOr<pb::BallotReply>& reply) {
              handle_reply(round, voter, reply);
            }));
  }
}

void CommitReader::handle_reply(Round& round, NodeIndex voter,
                                const absl::StatusOr<pb::BallotReply>& reply) {
  const std::uint64_t epoch = view_.configuration.epoch();
  if (reply.ok() && reply->commit_point().epoch() == epoch) {
    TWINWARP_CHECK(voter == voters_.front());
    round.has_commit_point = true;
    view_.record_commit(epoch, reply->commit_point().time());
    busy_end_time_ = context_.get_running_time() + reply->busy_duration();
  }
  if (reply.ok() && reply->is_voting() && reply->promised_ballot() <= epoch) {
    round.confirming_voters.push_back(voter);
    round.crash_vectors[voter] = reply->crash_vector();
    if (has_superseded_voter(round.crash_vectors)) {
      round_.reset();
      return delegate_reads();
    }
  } else {
    ++round.refusal_count;
  }
  const std::size_t quorum_size = context_.get_quorum_size();
  if (round.has_commit_point && round.confirming_voters.size() >= quorum_size) {
    finish_round(round);
  } else if ((voter == voters_.front() && !round.has_commit_point) ||
             voters_.size() - round.refusal_count < quorum_size) {
    round_.reset();
    delegate_reads();
  } else if (round.refusal_count > 0) {
    ask_voters(round, voters_.size());
  }
}

void CommitReader::finish_round(const Round& round) {
  const Duration duration =
      std::min(context_.get_running_time() - round.start_time, kMaxHedgeDelay);
  round_duration_ += (duration - round_duration_) / 8;
  std::stable_partition(
      voters_.begin() + 1, voters_.end(), [&round](NodeIndex voter) {
        return std::ranges::count(round.confirming_voters, voter) > 0;
      });
  const std::uint64_t last_read_id = round.last_read_id;
  round_.reset();
  answer_reads(last_read_id);
}

void CommitReader::call_coordinator() {
  if (std::exchange(is_calling_coordinator_, true)) return;
  coordinator_.call_coordinator<pb::CommitPoint>(
      pb::CommitPointRequest(), kRequestTimeout,
      [this, id = last_read_id_](const absl::StatusOr<pb::CommitPoint>& point) {
        is_calling_coordinator_ = false;
        if (point.ok()) {
          view_.record_coordinator_point(*point);
          delegated_epoch_ =
              std::max(delegated_epoch_, point->membership_epoch());
        }
        answer_reads(id, point.status());
      });
}

void CommitReader::answer_reads(std::uint64_t last_read_id,
                                const absl::Status& status) {
  while (!reads_.empty() && reads_.front().id <= last_read_id) {
    const Callback<Time> done = std::move(reads_.front().done);
    reads_.pop_front();
    done(status.ok() ? absl::StatusOr<Time>(view_.commit_point.time())
                     : status);
  }
}

}  // namespace twinwarp
