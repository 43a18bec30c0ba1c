#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/node_context.h"
#include "consensus/register.pb.h"

namespace twinwarp {

// Adds the register of a new cluster, or of a restored one, to `batch`.
void write_initial_register(const pb::Genesis& genesis, Time commit_time,
                            const pb::ControlState& state, WriteBatch& batch);

// Until a Voter exists, tells rejoining voters that this node has no genesis.
void serve_empty_voter(Messenger& messenger);

// One Paxos acceptor of the control register. It does not trust its own disk
// after a restart, and votes only once it has read three voting peers or, if no
// quorum votes, every disk that is not declared lost. No timeout replaces that.
// Another process may have its index, so the same holds once it is superseded,
// unless its voting record and those of two peers rule that out.
class Voter {
 public:
  // Returns VoterReply::steady_time.
  using SteadyClock = std::function<std::optional<Time>()>;

  Voter(const NodeContext& context, SteadyClock read_steady_time);

  void tick();

  bool is_voting() const { return is_voting_; }
  std::uint64_t get_promised_ballot() const { return state_.promised_ballot(); }
  const pb::CrashVector& get_crash_vector() const {
    return state_.crash_vector();
  }
  // The peers whose disks this voter has yet to read, without those that only
  // wait for the others; empty if it votes.
  std::vector<NodeIndex> list_awaited_peers() const;
  // Why this voter does not vote; empty if it does.
  std::string describe_problem() const;

  // The last node from which this voter granted a request.
  std::optional<NodeIndex> get_leader() const { return leader_; }
  Duration get_leader_silence() const;

 private:
  using Reply = Callback<pb::VoterReply>;

  void handle_poll(NodeIndex candidate, Reply reply);
  void handle_prepare(NodeIndex proposer, const pb::PrepareRequest& request,
                      Reply reply);
  void handle_accept(NodeIndex proposer, pb::AcceptRequest& request,
                     Reply reply);
  void handle_rejoin(const pb::RejoinRequest& request, Reply reply);
  void handle_lost_voter(const pb::LostVoterNotice& notice);
  void record_leader(NodeIndex leader);
  void abandon_leader(NodeIndex leader);

  // `generation` is what another node knows of this voter.
  void rejoin_if_superseded(const pb::Generation& generation);
  void start_rejoin();
  void send_rejoin_request(NodeIndex peer, bool is_reciprocal);
  void record_rejoin_reply(NodeIndex peer, pb::VoterReply reply);
  // Returns null unless `peer` has replied in its newest known generation.
  const pb::VoterReply* find_rejoin_reply(NodeIndex peer) const;
  std::vector<NodeIndex> list_unread_peers() const;
  // Counts this voter and the peers that it has read, if they have a value.
  std::uint32_t count_disks() const;
  // Fails if this node is a former machine.
  absl::Status check_own_machine() const;
  // Returns how many unread peers were declared lost within `max_age`.
  std::size_t count_declared_peers(Duration max_age) const;
  bool has_read_voting_quorum() const;
  bool can_finish_rejoin() const;
  // Whether no other process can have taken this voter's index.
  bool can_resume_voting() const;
  void finish_rejoin();
  // Withdraws the vote if the declaration of skipped_peers_ may have failed.
  void expire_declaration();

  void store_state(bool includes_control_state);
  // Replies once everything that the reply reveals is durable.
  void send_reply(bool is_granted, bool includes_control_state, Reply reply);

  const NodeContext& context_;
  const SteadyClock read_steady_time_;
  DiskOwners& disk_owners_ = context_.network.get_disk_owners();
  // Without value.state, which is in control_state_.
  pb::VoterState state_;
  // Serialized, because only an election and a rejoin read it.
  std::string control_state_;
  bool is_voting_ = false;
  // Absent until this incarnation has voted.
  std::optional<pb::VotingRecord> voting_record_;
  // For each write in progress, the replies that wait for it.
  std::deque<std::vector<std::function<void()>>> pending_writes_;

  std::optional<NodeIndex> leader_;
  Time leader_contact_time_ = kInfinitePast;

  Time next_rejoin_request_time_ = 0;
  std::set<NodeIndex> rejoin_calls_;
  // These run, and can be read once they have copied the genesis.
  std::set<NodeIndex> empty_peers_;
  std::map<NodeIndex, std::uint64_t> rejoin_failure_counts_;
  // The last notice for each peer.
  std::map<NodeIndex, pb::LostVoterNotice> lost_peers_;
  // The peers that this voter has not read, until it accepts a value.
  std::vector<NodeIndex> skipped_peers_;
  // The monotonic time until which their declaration is certain to be pending.
  Time declaration_end_time_ = 0;
  // The change count of disk_owners_ for which rejoin_replies_ were requested.
  std::uint64_t owner_change_count_ = 0;
  std::map<NodeIndex, pb::VoterReply> rejoin_replies_;
};

}  // namespace twinwarp
