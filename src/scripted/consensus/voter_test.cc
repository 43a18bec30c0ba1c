#include "consensus/voter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "consensus/crash_vector.h"
#include "consensus/voting_record.h"
#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Node 0 runs the voter. Its peers answer with what the test puts in disks_.
class VoterTest : public ::testing::Test {
 protected:
  VoterTest() {
    for (pb::VoterReply& disk : disks_) {
      *disk.mutable_voter()->mutable_crash_vector() =
          create_crash_vector(VoterSet(5));
      disk.mutable_voter()->mutable_value()->set_commit_time(kStartTime);
    }
    restart_voter();
  }

  void restart_voter() {
    cluster_.stop_nodes({0});
    Stub& stub = cluster_.start_stub(0);
    voter_ = std::make_unique<Voter>(stub.context, [] { return std::nullopt; });
    stub.on_tick = [this] { voter_->tick(); };
  }

  void start_peers(const std::vector<NodeIndex>& peers, bool is_voting) {
    for (const NodeIndex peer : peers) {
      disks_.at(peer).set_is_voting(is_voting);
      cluster_.start_stub(peer)
          .messenger.register_service<pb::RejoinRequest, pb::VoterReply>(
              [this, peer](Peer, pb::RejoinRequest& request,
                           const Callback<pb::VoterReply>& reply) {
                raise_generation(
                    *disks_.at(peer).mutable_voter()->mutable_crash_vector(),
                    request.voter(), request.generation());
                reply(disks_.at(peer));
              });
    }
    cluster_.run_for(5 * kSecond);
  }

  void set_value(NodeIndex peer, std::uint64_t ballot, Time commit_time) {
    pb::VoterState& state = *disks_.at(peer).mutable_voter();
    state.set_promised_ballot(ballot);
    state.mutable_value()->mutable_version()->set_ballot(ballot);
    state.mutable_value()->set_commit_time(commit_time);
  }

  Stub& get_peer() { return *cluster_.get_machine(1).stub; }
  template <typename Request>
  absl::StatusOr<pb::VoterReply> call_voter(const Request& request) {
    return cluster_.wait_for_result(
        get_peer().call_node<pb::VoterReply>(0, request), kSecond);
  }
  absl::StatusOr<pb::VoterReply> prepare_ballot(std::uint64_t ballot) {
    pb::PrepareRequest request;
    request.set_ballot(ballot);
    return call_voter(request);
  }
  absl::StatusOr<pb::VoterReply> propose_value(std::uint64_t ballot,
                                               Time time) {
    pb::AcceptRequest request;
    request.mutable_value()->mutable_version()->set_ballot(ballot);
    request.mutable_value()->set_commit_time(time);
    *request.mutable_crash_vector() = create_crash_vector(VoterSet(5));
    return call_voter(request);
  }
  pb::VoterState read_state() { return call_voter(pb::PollRequest())->voter(); }

  void send_notice(NodeIndex lost, const pb::Generation& generation) {
    pb::LostVoterNotice notice;
    notice.set_lost_voter(lost);
    notice.set_poll_time(cluster_.get_time());
    *notice.mutable_generation() = generation;
    get_peer().messenger.send_message(0, notice);
    cluster_.run_for(kSecond);
  }
  pb::Generation read_generation() {
    return get_generation(read_state().crash_vector(), 0);
  }

  ScriptedCluster cluster_;
  std::array<pb::VoterReply, 5> disks_;
  std::unique_ptr<Voter> voter_;
};

TEST_F(VoterTest, DoesNotVoteFromItsOwnDisk) {
  start_peers({1}, true);
  EXPECT_FALSE(prepare_ballot(6)->is_granted());
  EXPECT_FALSE(propose_value(6, kStartTime + 1)->is_granted());
}

TEST_F(VoterTest, RefusesToContinueABallotAfterAnotherPromise) {
  start_peers({1, 2, 3}, true);
  ASSERT_TRUE(prepare_ballot(7)->is_granted());
  pb::PrepareRequest request;
  request.set_ballot(11);
  request.set_previous_ballot(6);
  EXPECT_FALSE(call_voter(request)->is_granted());
  request.set_previous_ballot(7);
  EXPECT_TRUE(call_voter(request)->is_granted());
}

TEST_F(VoterTest, VotesAfterThreeVotingPeersButNotAfterTwo) {
  set_value(3, 8, kStartTime + 7);
  start_peers({1, 2}, true);
  EXPECT_FALSE(voter_->is_voting());

  start_peers({3}, true);
  ASSERT_TRUE(voter_->is_voting());
  EXPECT_EQ(read_state().promised_ballot(), 8);
  EXPECT_EQ(read_state().value().commit_time(), kStartTime + 7);
}

TEST_F(VoterTest, ColdStartWaitsForTheLastDiskWithoutATimeout) {
  set_value(4, 9, kStartTime + 7);
  start_peers({1, 2, 3}, false);
  cluster_.run_for(2 * kMinute);
  EXPECT_FALSE(voter_->is_voting());
  EXPECT_THAT(voter_->list_awaited_peers(), ElementsAre(4));
  EXPECT_THAT(voter_->describe_problem(), HasSubstr("control nodes [4]"));

  start_peers({4}, false);
  ASSERT_TRUE(voter_->is_voting());
  EXPECT_EQ(read_state().value().commit_time(), kStartTime + 7);
}

TEST_F(VoterTest, ReadsADiskThroughAPeerWhereTheLinkIsCut) {
  set_value(4, 9, kStartTime + 7);
  cluster_.get_network().cut_links(4, {0, 1, 2});
  start_peers({1, 2, 3, 4}, false);
  ASSERT_TRUE(voter_->is_voting());
  EXPECT_EQ(read_state().value().commit_time(), kStartTime + 7);
}

TEST_F(VoterTest, PrefersTheHigherBallotToTheLaterCommitTime) {
  set_value(1, 6, kStartTime + 9);
  set_value(2, 7, kStartTime + 8);
  start_peers({1, 2, 3, 4}, false);
  EXPECT_EQ(read_state().value().commit_time(), kStartTime + 8);
}

TEST_F(VoterTest, IgnoresAReplyFromBeforeThePeersRestart) {
  start_peers({1, 2}, true);
  cluster_.stop_nodes({2});
  pb::Generation generation;
  generation.set_counter(1);
  raise_generation(*disks_[3].mutable_voter()->mutable_crash_vector(), 2,
                   generation);
  start_peers({3}, true);
  EXPECT_FALSE(voter_->is_voting());
  EXPECT_THAT(voter_->list_awaited_peers(), ElementsAre(2, 4));
}

TEST_F(VoterTest, RejoinsAboveAGenerationThatARejoiningPeerKnows) {
  start_peers({1, 2, 3}, true);
  ASSERT_TRUE(voter_->is_voting());
  pb::RejoinRequest request;
  request.set_voter(1);
  const std::uint64_t counter = read_generation().counter() + kHour;
  request.mutable_receiver_generation()->set_counter(counter);
  const absl::StatusOr<pb::VoterReply> reply = call_voter(request);
  EXPECT_FALSE(reply->is_voting());
  EXPECT_EQ(get_generation(reply->voter().crash_vector(), 0).counter(),
            counter + 1);
}

TEST_F(VoterTest, ARunningVoterChangesItsGenerationWithTwoPeers) {
  start_peers({1, 2, 3}, true);
  cluster_.stop_nodes({2, 3});
  for (const NodeIndex peer : {1, 2}) {
    *disks_.at(peer).mutable_voting_record() =
        create_voting_record(disks_.at(peer).voter().crash_vector());
  }
  pb::RejoinRequest request;
  request.set_voter(3);
  request.mutable_receiver_generation()->set_counter(
      read_generation().counter() + kHour);
  EXPECT_FALSE(call_voter(request)->is_voting());
  cluster_.run_for(kSecond);
  EXPECT_FALSE(voter_->is_voting());

  start_peers({2}, true);
  EXPECT_TRUE(voter_->is_voting());
}

// That process may vote with nodes 3 and 4.
TEST_F(VoterTest, NeedsThreePeersIfOneOfTwoKnowsAnotherProcessWithItsIndex) {
  start_peers({1, 2, 3}, true);
  cluster_.stop_nodes({3});
  pb::RejoinRequest request;
  request.set_voter(3);
  request.mutable_receiver_generation()->set_counter(
      read_generation().counter() + 1);
  for (const NodeIndex peer : {1, 2}) {
    *disks_.at(peer).mutable_voting_record() =
        create_voting_record(disks_.at(peer).voter().crash_vector());
  }
  record_generation(*disks_[2].mutable_voting_record(), 0,
                    request.receiver_generation());
  ASSERT_TRUE(call_voter(request).ok());
  record_generation(*disks_[2].mutable_voting_record(), 0, read_generation());
  cluster_.run_for(5 * kSecond);
  EXPECT_FALSE(voter_->is_voting());

  start_peers({3}, true);
  EXPECT_TRUE(voter_->is_voting());
}

TEST_F(VoterTest, ADeclarationAppliesOnlyToTheGenerationThatItNames) {
  start_peers({1, 2, 3}, false);
  const pb::Generation first = read_generation();
  send_notice(4, first);
  EXPECT_TRUE(voter_->is_voting());

  restart_voter();
  cluster_.run_for(5 * kSecond);
  send_notice(4, first);
  EXPECT_FALSE(voter_->is_voting());
  send_notice(4, read_generation());
  EXPECT_TRUE(voter_->is_voting());
}

TEST_F(VoterTest, ADeclarationHasNoEffectAfterItsRequestHasEnded) {
  start_peers({1, 2}, false);
  const pb::Generation generation = read_generation();
  send_notice(4, generation);
  cluster_.run_for(kRequestTimeout);
  start_peers({3}, false);
  EXPECT_FALSE(voter_->is_voting());
  // Withdrawing a vote would have raised it.
  EXPECT_EQ(read_generation().counter(), generation.counter());
}

TEST_F(VoterTest, StopsIfThreeDisksAreEmptyOrDeclaredLost) {
  disks_[2].mutable_voter()->clear_value();
  disks_[3].mutable_voter()->clear_value();
  start_peers({1, 2, 3}, false);
  send_notice(4, read_generation());
  EXPECT_FALSE(voter_->is_voting());
  EXPECT_THAT(voter_->describe_problem(), HasSubstr("[2, 3, 4] have empty"));
}

TEST_F(VoterTest, KeepsItsPromise) {
  start_peers({1, 2, 3}, true);
  EXPECT_TRUE(prepare_ballot(11)->is_granted());
  EXPECT_FALSE(prepare_ballot(11)->is_granted());
  EXPECT_FALSE(propose_value(6, kStartTime + 1)->is_granted());
  EXPECT_TRUE(propose_value(11, kStartTime + 2)->is_granted());
  EXPECT_EQ(read_state().value().commit_time(), kStartTime + 2);
}

TEST_F(VoterTest, RepliesOnlyAfterItsSync) {
  start_peers({1, 2, 3}, true);
  cluster_.get_disk(0).is_stalled = true;
  EXPECT_TRUE(absl::IsDeadlineExceeded(prepare_ballot(6).status()));
  EXPECT_TRUE(
      absl::IsDeadlineExceeded(propose_value(6, kStartTime + 1).status()));
  cluster_.get_disk(0).is_stalled = false;
  EXPECT_EQ(read_state().value().commit_time(), kStartTime + 1);
}

}  // namespace
}  // namespace twinwarp::scripted
