#include <gtest/gtest.h>

#include "cluster/control.pb.h"
#include "cluster/genesis_store.h"
#include "history/codec.h"
#include "replication/replication.pb.h"
#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

// Node 5 is a real replica of LP 0, and the test is its primary on node 0.
class ReplicaTest : public ::testing::Test {
 protected:
  static constexpr NodeIndex kReplica = 5;

  ReplicaTest() {
    restart_replica();
    EXPECT_TRUE(install_page(5, 0, {.has_tail = true}).ok());
  }

  void restart_replica() {
    cluster_.stop_nodes({kReplica});
    cluster_.start_nodes({kReplica});
    cluster_.run_for(kMillisecond);
    incarnation_ =
        call_replica<pb::PingReply>(pb::PingRequest())->incarnation();
  }

  template <typename Reply, typename Request>
  absl::StatusOr<Reply> call_replica(const Request& request) {
    return cluster_.wait_for_result(
        primary_.call_node<Reply>(kReplica, request), 200 * kMillisecond);
  }

  pb::RecoveryTarget create_target(std::uint64_t epoch,
                                   std::uint64_t previous_epoch) const {
    pb::RecoveryTarget target;
    target.set_epoch(epoch);
    target.set_incarnation(incarnation_);
    target.mutable_previous()->set_epoch(previous_epoch);
    target.mutable_previous()->set_time(commit_time_);
    target.mutable_previous()->add_batch_counts(committed_batch_count_);
    return target;
  }

  absl::StatusOr<pb::FenceReply> fence_replica(std::uint64_t epoch,
                                               std::uint64_t previous_epoch) {
    pb::FenceRequest request;
    *request.mutable_target() = create_target(epoch, previous_epoch);
    return call_replica<pb::FenceReply>(request);
  }

  struct Page {
    std::uint32_t index = 0;
    bool has_tail = false;
    bool is_last = true;
  };
  // Each page has one reading of its own.
  absl::Status install_page(std::uint64_t epoch, std::uint64_t previous_epoch,
                            Page page) {
    pb::InstallRequest request;
    *request.mutable_target() = create_target(epoch, previous_epoch);
    if (page.has_tail) {
      request.set_tail(
          encode_segment({.checkpoint = {{.time = kStartTime}}}, kStartTime));
    }
    append_reading({kStartTime + kHour + page.index},
                   *request.mutable_readings());
    request.set_page_index(page.index);
    request.set_is_last_page(page.is_last);
    return call_replica<pb::Empty>(request).status();
  }

  absl::Status append_batch(std::uint64_t epoch, Time covered_time) {
    pb::Append append;
    append.set_epoch(epoch);
    append.add_covered_lps(0);
    append.set_covered_time(covered_time);
    append.mutable_position()->set_batch_count(++batch_count_);
    return call_replica<pb::Empty>(append).status();
  }

  ScriptedCluster cluster_{{.node_count = 6}};
  Stub& primary_ = cluster_.start_stub(0);
  std::uint64_t incarnation_ = 0;
  Time commit_time_ = kStartTime;
  std::uint64_t batch_count_ = 0;
  std::uint64_t committed_batch_count_ = 0;
};

TEST_F(ReplicaTest, APageAfterALostOneMustBeRepeated) {
  EXPECT_TRUE(absl::IsUnavailable(install_page(6, 5, {.index = 1})));
  EXPECT_FALSE(append_batch(6, kStartTime + 1).ok());
  EXPECT_TRUE(install_page(6, 5, {.is_last = false}).ok());
  EXPECT_TRUE(install_page(6, 5, {.index = 1}).ok());
  EXPECT_TRUE(fence_replica(7, 6)->is_valid());
}

TEST_F(ReplicaTest, RefusesAppendsOfAFencedEpoch) {
  EXPECT_TRUE(append_batch(5, kStartTime + 1).ok());
  EXPECT_TRUE(fence_replica(6, 5).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(append_batch(5, kStartTime + 2)));
}

TEST_F(ReplicaTest, ARestartThatLosesTheFenceDoesNotReopenTheEpoch) {
  EXPECT_TRUE(fence_replica(6, 5).ok());
  restart_replica();
  EXPECT_TRUE(absl::IsFailedPrecondition(append_batch(5, kStartTime + 1)));
}

// The replica receives no Recover directive, which also has the switches.
TEST_F(ReplicaTest, StoresTheSwitchesOfAFenceRequest) {
  ScriptedDisk& disk = cluster_.get_disk(kReplica);
  const auto read_stored_genesis = [&] {
    return read_genesis(disk, kReplica).value().value_or(pb::Genesis());
  };
  pb::FenceRequest request;
  *request.mutable_target() = create_target(6, 5);
  pb::VersionSwitch& added = *request.mutable_target()->add_switches();
  added.set_time(commit_time_);
  added.set_model_version(read_stored_genesis().model_version());
  added.set_has_spread_segments(true);

  ASSERT_TRUE(call_replica<pb::FenceReply>(request).ok());
  disk.sync_writes();

  const pb::Genesis stored = read_stored_genesis();
  ASSERT_EQ(stored.switches_size(), 1);
  EXPECT_EQ(stored.switches(0).time(), added.time());
  EXPECT_TRUE(stored.switches(0).has_spread_segments());
}

TEST_F(ReplicaTest, AcknowledgesOnlyAfterItsSync) {
  cluster_.get_disk(kReplica).is_stalled = true;
  EXPECT_TRUE(absl::IsDeadlineExceeded(append_batch(5, kStartTime + 1)));
  EXPECT_TRUE(absl::IsDeadlineExceeded(install_page(6, 5, {})));
}

TEST_F(ReplicaTest, IsTrustedUntilItRestarts) {
  EXPECT_TRUE(fence_replica(6, 5)->is_trusted());
  restart_replica();
  EXPECT_TRUE(fence_replica(7, 5)->is_valid());
  EXPECT_FALSE(fence_replica(7, 5)->is_trusted());
}

TEST_F(ReplicaTest, IsInvalidIfItMissedAnEpochOrACommitBatch) {
  EXPECT_FALSE(fence_replica(7, 6)->is_valid());
  commit_time_ += 1;
  EXPECT_FALSE(fence_replica(8, 5)->is_valid());
}

TEST_F(ReplicaTest, AnOldDiskThatCoversTheCommitPointNeedsItsBatches) {
  EXPECT_TRUE(append_batch(5, kStartTime + kSecond).ok());
  restart_replica();
  commit_time_ += 1;
  committed_batch_count_ = 1;
  EXPECT_TRUE(fence_replica(6, 5)->is_valid());
  committed_batch_count_ = 2;
  EXPECT_FALSE(fence_replica(7, 5)->is_valid());
}

TEST_F(ReplicaTest, RefusesABatchAfterAGap) {
  EXPECT_TRUE(append_batch(5, kStartTime + 1).ok());
  ++batch_count_;
  EXPECT_TRUE(absl::IsUnavailable(append_batch(5, kStartTime + 3)));
}

TEST_F(ReplicaTest, RefusesAnInstallationForAnEarlierIncarnation) {
  const std::uint64_t earlier = incarnation_;
  restart_replica();
  incarnation_ = earlier;
  EXPECT_TRUE(absl::IsFailedPrecondition(install_page(6, 5, {})));
}

TEST_F(ReplicaTest, ANewTailIsInvalidUntilItsLastPage) {
  EXPECT_TRUE(install_page(7, 6, {.has_tail = true, .is_last = false}).ok());
  EXPECT_FALSE(fence_replica(7, 6)->is_valid());
  cluster_.run_for(5 * kMillisecond);
  restart_replica();
  EXPECT_FALSE(fence_replica(8, 6)->is_valid());
}

TEST_F(ReplicaTest, ARepeatedFirstPageDoesNotEraseLaterOnes) {
  const Page first{.has_tail = true, .is_last = false};
  for (const Page& page : {first, Page{.index = 1, .is_last = false}, first,
                           Page{.index = 2}, first}) {
    EXPECT_TRUE(install_page(7, 6, page).ok());
  }
  pb::TailRequest request;
  *request.mutable_target() = create_target(8, 7);
  request.set_max_reading_count(10);
  EXPECT_EQ(
      unpack_readings(call_replica<pb::TailReply>(request)->readings()).size(),
      3);
}

}  // namespace
}  // namespace twinwarp::scripted
