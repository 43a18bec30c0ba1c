#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "cluster/node_context.h"
#include "consensus/register.pb.h"

namespace twinwarp {

// Wins one Paxos ballot of the control register and writes to it until another
// ballot supersedes it. Callbacks do not run after a failure.
class Proposer {
 public:
  // Receives a voter's clocks, and the monotonic time of the request.
  using ClockObserver = std::function<void(
      NodeIndex voter, const pb::VoterReply& reply, Time request_time)>;

  // What a proposer passes to the one for its node's next ballot.
  struct Handover {
    pb::RegisterValue value;
    pb::ControlState state;
    // A quorum has accepted both.
    bool is_chosen = false;
    std::set<NodeIndex> voters_with_state;
  };

  // Polls the voters, prepares a ballot above `minimum_ballot`, and writes the
  // register's value back, which makes the previous epoch's commit time final.
  // Then calls `on_elected`. With `handover` it needs no poll, and does not
  // wait for the write of a value that is chosen already.
  Proposer(const NodeContext& context, ClockObserver on_clock_sample,
           std::uint64_t minimum_ballot, std::function<void()> on_elected,
           std::optional<Handover> handover = std::nullopt);

  // Whether a quorum has granted a request of the last two heartbeats.
  bool has_recent_support() const;
  // Returns nothing unless has_recent_support(). Without a poll, a node that is
  // cut off would depose its successor when it returns.
  // It moves the state out, so only the destructor may follow.
  std::optional<Handover> create_handover();

  // Whether no other ballot was won since that of the constructor's `handover`.
  // Requires: on_elected has run.
  bool has_handover() const { return handover_.has_value(); }

  void tick();
  bool has_failed() const { return has_failed_; }
  // Whether this node may have been recorded as the leader by a voter.
  bool has_ballot() const { return ballot_ != 0; }
  std::uint64_t get_ballot() const { return ballot_; }

  // The newest proposals, which may not be chosen yet.
  const pb::ControlState& get_state() const { return state_; }
  Time get_commit_time() const { return value_.commit_time(); }
  const pb::RegisterValue& get_value() const { return value_; }

  // It is written with the next commit time, unless a source is added first.
  void set_lowest_watermark(Time time) { lowest_watermark_ = time; }

  // Each calls `done` once a quorum has durably accepted the change.
  void write_commit_time(Time commit_time,
                         std::span<const std::uint64_t> batch_counts,
                         std::function<void()> done);
  void write_state(absl::FunctionRef<void(pb::ControlState&)> modify,
                   std::function<void()> done);

  // Calls `done` once a quorum has confirmed, after this call, that it has the
  // newest proposal and no higher ballot.
  void confirm_leadership(std::function<void()> done);

  std::vector<NodeIndex> get_responsive_voters() const;

 private:
  struct VoterLink {
    // The last granted reply of the current phase.
    std::optional<pb::VoterReply> grant;
    std::uint64_t granted_round = 0;
    Time grant_time = kInfinitePast;
    // The monotonic time at which that request was sent.
    Time request_time = kInfinitePast;
    // The newest state was sent. A voter that has missed it refuses.
    bool has_state = false;
    // Its last call to end was granted.
    bool is_granting = true;
    std::uint32_t call_count = 0;
    // It was among the first to grant the last round.
    bool is_in_quorum = true;
    std::uint64_t sent_round = 0;
    Time send_time = kInfinitePast;
  };
  struct Waiter {
    std::uint64_t round = 0;
    Time start_time = 0;
    std::function<void()> done;
  };
  enum class Phase { kPoll, kPrepare, kAccept };

  template <typename Request>
  void request_grants(Phase phase, const Request& request);
  void record_grant(NodeIndex voter, absl::StatusOr<pb::VoterReply> reply);
  std::uint32_t count_grants(std::uint64_t round) const;
  void notify_superseded_voters() const;
  void start_prepare();
  void adopt_newest_value();
  void start_accept();
  bool needs_accept(const VoterLink& link) const;
  std::string serialize_control_state();
  // Returns an AcceptRequest with only state_, which has the whole placement.
  const std::string& serialize_state();
  void send_accept(NodeIndex voter);
  void handle_accept_reply(NodeIndex voter, std::uint64_t round,
                           Time request_time,
                           absl::StatusOr<pb::VoterReply> reply);

  const NodeContext& context_;
  const ClockObserver on_clock_sample_;
  std::function<void()> on_elected_;
  std::optional<Handover> handover_;
  Phase phase_ = Phase::kPoll;
  Time phase_start_time_ = 0;
  std::uint32_t refusal_count_ = 0;
  bool has_failed_ = false;
  std::uint64_t highest_ballot_;
  std::uint64_t ballot_ = 0;
  pb::CrashVector crash_vector_;
  // Without value.state, which is in state_.
  pb::RegisterValue value_;
  pb::ControlState state_;
  // The cached result of serialize_state, or empty.
  std::string serialized_state_;
  // A ControlState with only the configuration of serialized_epoch_. That of an
  // epoch never changes.
  std::string serialized_configuration_;
  std::optional<std::uint64_t> serialized_epoch_;
  std::optional<Time> lowest_watermark_;
  // Counts writes and confirmations.
  std::uint64_t round_ = 0;
  std::map<NodeIndex, VoterLink> voters_;
  std::deque<Waiter> waiters_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
