#include "commit/commit_reader.h"

#include <array>

#include "consensus/crash_vector.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

// Node 8 reads, and prefers the voters 0 (the coordinator), 1 and 2. The test
// answers each request.
class CommitReaderTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kEpoch = 5;

  CommitReaderTest() {
    for (NodeIndex voter = 0; voter < replies_.size(); ++voter) {
      replies_.at(voter).set_is_voting(true);
      replies_.at(voter).set_promised_ballot(kEpoch);
      *replies_.at(voter).mutable_crash_vector() =
          create_crash_vector(VoterSet(5));
      cluster_.start_stub(voter)
          .messenger.register_service<pb::BallotRequest, pb::BallotReply>(
              [this, voter](Peer, auto&, const auto& reply) {
                pending_.at(voter) = reply;
                ++request_count_;
              });
    }
    replies_[0].mutable_commit_point()->set_epoch(kEpoch);
    replies_[0].mutable_commit_point()->set_time(70);
    view_.configuration.set_epoch(kEpoch);
    reader_.start_epoch();
    stub_.on_tick = [this] {
      coordinator_.tick();
      reader_.advance_reads();
    };
  }

  Future<Time> start_read() {
    Future<Time> read = start_future<Time>([this](Callback<Time> done) {
      reader_.read_commit_point(std::move(done));
    });
    reader_.advance_reads();
    cluster_.run_for(2 * kMillisecond);
    return read;
  }
  void send_replies(const std::vector<NodeIndex>& voters) {
    for (const NodeIndex voter : voters) {
      std::exchange(pending_.at(voter), nullptr)(replies_.at(voter));
    }
    cluster_.run_for(20 * kMillisecond);
  }
  static std::optional<Time> get_answer(const Future<Time>& read) {
    const auto result = read->value_or(absl::UnknownError("is pending"));
    return result.ok() ? std::optional(*result) : std::nullopt;
  }

  ScriptedCluster cluster_{{.node_count = 9}};
  Stub& stub_ = cluster_.start_stub(8);
  ClusterView view_;
  CoordinatorClient coordinator_{stub_.context};
  CommitReader reader_{stub_.context, view_, coordinator_};
  std::array<pb::BallotReply, 5> replies_;
  std::array<Callback<pb::BallotReply>, 5> pending_;
  int request_count_ = 0;
};

TEST_F(CommitReaderTest, AsksOnlyAQuorum) {
  const Future<Time> read = start_read();
  send_replies({0, 1, 2});
  EXPECT_EQ(get_answer(read), 70);
  EXPECT_EQ(request_count_, 3);
}

TEST_F(CommitReaderTest, ReplacesASlowVoter) {
  const Future<Time> first = start_read();
  send_replies({0, 2});
  EXPECT_EQ(get_answer(first), std::nullopt);
  send_replies({4});
  EXPECT_EQ(get_answer(first), 70);

  request_count_ = 0;
  const Future<Time> second = start_read();
  send_replies({0, 2, 4});
  EXPECT_EQ(get_answer(second), 70);
  EXPECT_EQ(request_count_, 3);
}

TEST_F(CommitReaderTest, CountsNeitherAHigherPromiseNorARejoiningVoter) {
  replies_[1].set_promised_ballot(kEpoch + 1);
  replies_[2].set_is_voting(false);
  const Future<Time> read = start_read();
  send_replies({0, 1, 2});
  send_replies({3});
  EXPECT_EQ(get_answer(read), std::nullopt);
  send_replies({4});
  EXPECT_EQ(get_answer(read), 70);
}

TEST_F(CommitReaderTest, DoesNotCountAVoterThatAnotherProcessHasSuperseded) {
  replies_[1].mutable_crash_vector()->mutable_generations(2)->set_counter(1);
  const Future<Time> read = start_read();
  send_replies({0, 1, 2});
  EXPECT_EQ(get_answer(read), std::nullopt);
}

TEST_F(CommitReaderTest, FailsWithoutTheCoordinator) {
  const Future<Time> read = start_read();
  send_replies({1});
  send_replies({2, 3, 4});
  EXPECT_TRUE(absl::IsUnavailable(cluster_.wait_for_result(read).status()));
}

TEST_F(CommitReaderTest, ReadsShareOnlyARoundThatStartsAfterTheirArrival) {
  const Future<Time> first = start_read();
  const Future<Time> second = start_read();
  const Future<Time> third = start_read();
  send_replies({0, 1, 2});
  replies_[0].mutable_commit_point()->set_time(80);
  send_replies({0, 1, 2});
  EXPECT_EQ(get_answer(first), 70);
  EXPECT_EQ(get_answer(second), 80);
  EXPECT_EQ(get_answer(third), 80);
}

TEST_F(CommitReaderTest, WaitsForALaterWaveWhileTheCoordinatorIsBusy) {
  replies_[0].set_busy_duration(kSecond);
  start_read();
  send_replies({0, 1, 2});

  view_.received_wave = {kEpoch, 7};
  const Future<Time> read = start_read();
  view_.confirmed_wave = {kEpoch, 7};
  cluster_.run_for(20 * kMillisecond);
  view_.record_commit(kEpoch, 80);
  view_.confirmed_wave = {kEpoch, 8};
  cluster_.run_for(20 * kMillisecond);
  EXPECT_EQ(get_answer(read), 80);
  EXPECT_EQ(request_count_, 3);

  // No wave confirms this one.
  view_.received_wave = {kEpoch, 9};
  const Future<Time> unconfirmed = start_read();
  cluster_.run_for(300 * kMillisecond);
  send_replies({0, 1, 2});
  EXPECT_EQ(get_answer(unconfirmed), 80);
}

class CommitReadTest : public ClusterFixture {
 protected:
  // Starts a read on every node in each of `count` intervals of 10 ms. None may
  // return less than a read that ended before it started.
  void read_on_all_nodes(int count) {
    for (int index = 0; index < count; ++index) {
      for (const NodeIndex node : get_cluster().list_nodes()) {
        get_cluster().get_service(node).get_commit_point(
            [this, minimum = newest_time_, start = get_cluster().get_time()](
                const absl::StatusOr<Time>& time) {
              if (!time.ok()) return;
              EXPECT_GE(*time, minimum);
              newest_time_ = std::max(newest_time_, *time);
              max_latency_ =
                  std::max(max_latency_, get_cluster().get_time() - start);
            });
      }
      get_cluster().run_for(10 * kMillisecond);
    }
  }

  Time newest_time_ = kMinTime;
  Duration max_latency_ = 0;
};

TEST_F(CommitReadTest, TakesOneRoundTrip) {
  start_cluster({.node_count = 7});
  read_on_all_nodes(20);
  // One step until the requests leave, and two hops.
  EXPECT_EQ(max_latency_, 3 * kMillisecond);
}

TEST_F(CommitReadTest, WavesAnswerReadsWhileASourceHoldsTheCommitPoint) {
  ScriptedCluster& cluster = start_cluster({.node_count = 24});
  const Time watermark = cluster.get_time();
  ASSERT_TRUE(
      write_batch(6, {.source = "gateway", .watermark = watermark}).ok());
  read_on_all_nodes(200);
  EXPECT_EQ(newest_time_, watermark);
  EXPECT_GT(max_latency_, 10 * kMillisecond);
  EXPECT_LT(max_latency_, 60 * kMillisecond);
}

TEST_F(CommitReadTest, WavesAnswerNoReadWithoutAQuorum) {
  ClusterOptions options{.node_count = 16};
  options.settings.set_lateness(0);
  ScriptedCluster& cluster = start_cluster(options);
  ASSERT_TRUE(set_drained(0, true).ok());
  cluster.run_for(3 * kSecond);
  read_on_all_nodes(100);
  ASSERT_GT(max_latency_, 10 * kMillisecond);
  ASSERT_LT(max_latency_, 50 * kMillisecond);

  // Node 0 has no LPs, and no voter is its child, so the waves continue.
  cluster.get_network().cut_links(0, {1, 2, 3, 4});
  const Future<Time> read = start_future<Time>([&](Callback<Time> done) {
    cluster.get_service(9).get_commit_point(std::move(done));
  });
  cluster.run_for(90 * kMillisecond);
  EXPECT_FALSE(read->has_value());

  read_on_all_nodes(300);
  EXPECT_GT(newest_time_, cluster.get_time() - kSecond);
}

}  // namespace
}  // namespace twinwarp::scripted
