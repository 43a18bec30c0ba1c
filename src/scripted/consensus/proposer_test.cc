#include "consensus/proposer.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <memory>

#include "consensus/crash_vector.h"
#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

// Node 0 runs the proposer. The test answers each prepare and accept.
class ProposerTest : public ::testing::Test {
 protected:
  ProposerTest() {
    for (const NodeIndex voter : cluster_.list_nodes()) {
      replies_.at(voter).set_is_voting(true);
      replies_.at(voter).set_is_granted(true);
      *get_state(voter).mutable_crash_vector() =
          create_crash_vector(VoterSet(5));
      Messenger& messenger = cluster_.start_stub(voter).messenger;
      messenger.register_service<pb::PollRequest, pb::VoterReply>(
          [this, voter](Peer, auto&, const auto& reply) {
            reply(replies_.at(voter));
          });
      messenger.register_service<pb::PrepareRequest, pb::VoterReply>(
          [this, voter](Peer, auto&, const auto& reply) {
            prepares_.at(voter) = reply;
          });
      messenger.register_service<pb::AcceptRequest, pb::VoterReply>(
          [this, voter](Peer, pb::AcceptRequest& request, const auto& reply) {
            proposal_ = request.value();
            accepts_.at(voter).push_back(reply);
          });
    }
  }

  void start_proposer(
      std::optional<Proposer::Handover> handover = std::nullopt) {
    is_elected_ = false;
    Stub& stub = *cluster_.get_machine(0).stub;
    proposer_ = std::make_unique<Proposer>(
        stub.context, [](NodeIndex, const pb::VoterReply&, Time) {}, 0,
        [this] { is_elected_ = true; }, std::move(handover));
    stub.on_tick = [this] { proposer_->tick(); };
    cluster_.run_for(5 * kMillisecond);
  }
  void elect_proposer() {
    start_proposer();
    send_replies({0, 1, 2});
    send_replies({0, 1, 2});
    ASSERT_TRUE(is_elected_);
  }

  pb::VoterState& get_state(NodeIndex voter) {
    return *replies_.at(voter).mutable_voter();
  }
  void send_replies(const std::vector<NodeIndex>& voters) {
    cluster_.run_for(3 * kMillisecond);
    for (const NodeIndex voter : voters) {
      if (auto& accepts = accepts_.at(voter); !accepts.empty()) {
        accepts.front()(replies_.at(voter));
        accepts.pop_front();
      } else {
        std::exchange(prepares_.at(voter), nullptr)(replies_.at(voter));
      }
    }
    cluster_.run_for(3 * kMillisecond);
  }

  ScriptedCluster cluster_;
  std::array<pb::VoterReply, 5> replies_;
  std::array<Callback<pb::VoterReply>, 5> prepares_;
  std::array<std::deque<Callback<pb::VoterReply>>, 5> accepts_;
  pb::RegisterValue proposal_;
  bool is_elected_ = false;
  std::unique_ptr<Proposer> proposer_;
};

TEST_F(ProposerTest, NeedsThreePromisesAndThreeAcceptances) {
  start_proposer();
  send_replies({0, 1});
  EXPECT_FALSE(proposal_.has_version());
  send_replies({2});
  EXPECT_EQ(proposal_.version().ballot(), proposer_->get_ballot());

  send_replies({3, 4});
  EXPECT_FALSE(is_elected_);
  send_replies({0});
  EXPECT_TRUE(is_elected_);
}

TEST_F(ProposerTest, WritesBackTheValueOfTheHighestBallot) {
  for (const auto& [voter, ballot, time] :
       {std::tuple(0, 1, 90), std::tuple(1, 3, 70), std::tuple(2, 2, 80)}) {
    get_state(voter).mutable_value()->mutable_version()->set_ballot(ballot);
    get_state(voter).mutable_value()->set_commit_time(time);
  }
  elect_proposer();
  EXPECT_EQ(proposal_.commit_time(), 70);
}

TEST_F(ProposerTest, ContinuesAChosenValueAfterThePromisesAlone) {
  elect_proposer();
  proposer_->write_commit_time(5, {}, [] {});
  send_replies({0, 1, 2});
  const std::uint64_t ballot = proposer_->get_ballot();
  start_proposer(proposer_->create_handover().value());
  send_replies({0, 1, 2});
  EXPECT_TRUE(is_elected_);
  EXPECT_GT(proposal_.version().ballot(), ballot);
  EXPECT_EQ(proposal_.commit_time(), 5);
}

TEST_F(ProposerTest, WritesBackAHandoverThatIsNotChosen) {
  elect_proposer();
  for (const NodeIndex accepted_count : {2, 3}) {
    proposer_->write_commit_time(accepted_count, {}, [] {});
    cluster_.run_for(3 * kMillisecond);
    accepts_ = {};
    for (NodeIndex voter = 0; voter < accepted_count; ++voter)
      *get_state(voter).mutable_value() = proposal_;
    start_proposer(proposer_->create_handover().value());
    send_replies({0, 1, 2});
    EXPECT_EQ(is_elected_, accepted_count == 3);
    send_replies({0, 1, 2});
    EXPECT_TRUE(is_elected_);
    EXPECT_EQ(proposal_.commit_time(), accepted_count);
  }
}

TEST_F(ProposerTest, CreatesNoHandoverWithoutRecentGrants) {
  elect_proposer();
  cluster_.run_for(
      2 * cluster_.get_machine(0).stub->context.get_heartbeat_interval());
  EXPECT_FALSE(proposer_->has_failed());
  EXPECT_FALSE(proposer_->create_handover().has_value());
}

TEST_F(ProposerTest, DiscardsTheGrantOfAVoterThatHasRestartedSince) {
  elect_proposer();
  bool is_chosen = false;
  proposer_->write_commit_time(5, {}, [&] { is_chosen = true; });
  send_replies({1});
  pb::Generation generation;
  generation.set_counter(1);
  raise_generation(*get_state(2).mutable_crash_vector(), 1, generation);
  send_replies({2, 0});
  EXPECT_FALSE(is_chosen);

  // Voter 3 first answers the write of the election.
  send_replies({3});
  EXPECT_FALSE(is_chosen);
  send_replies({3});
  EXPECT_TRUE(is_chosen);
}

TEST_F(ProposerTest, SendsUpToThreeWritesWithoutWaiting) {
  elect_proposer();
  Time chosen_time = 0;
  for (const Time time : {1, 2, 3, 4, 5}) {
    proposer_->write_commit_time(time, {}, [&, time] { chosen_time = time; });
  }
  cluster_.run_for(3 * kMillisecond);
  EXPECT_EQ(accepts_[1].size(), 3);
  for (const Time expected_time : {1, 2, 3, 5}) {
    send_replies({0, 1, 2});
    EXPECT_EQ(chosen_time, expected_time);
  }
}

TEST_F(ProposerTest, ConfirmsLeadershipOnlyWithNewRepliesFromAQuorum) {
  elect_proposer();
  bool is_confirmed = false;
  proposer_->confirm_leadership([&] { is_confirmed = true; });
  send_replies({0, 1, 3, 4});
  EXPECT_FALSE(is_confirmed);
  send_replies({2});
  EXPECT_TRUE(is_confirmed);
}

TEST_F(ProposerTest, FailsWhenAVoterHasPromisedAHigherBallot) {
  elect_proposer();
  bool is_chosen = false;
  proposer_->write_commit_time(5, {}, [&] { is_chosen = true; });
  replies_[1].set_is_granted(false);
  get_state(1).set_promised_ballot(proposer_->get_ballot() + 1);
  send_replies({0, 1, 2});
  EXPECT_TRUE(proposer_->has_failed());
  EXPECT_FALSE(is_chosen);
}

TEST_F(ProposerTest, DoesNotPrepareUnlessAQuorumHasLostItsCoordinator) {
  for (const NodeIndex voter : {2, 3, 4})
    replies_.at(voter).set_is_granted(false);
  start_proposer();
  EXPECT_TRUE(proposer_->has_failed());
  EXPECT_FALSE(proposer_->has_ballot());
}

}  // namespace
}  // namespace twinwarp::scripted
