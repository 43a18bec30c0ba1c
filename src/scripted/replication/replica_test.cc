#include <gtest/gtest.h>

#include <limits>

#include "cluster/control.pb.h"
#include "cluster/genesis_store.h"
#include "history/codec.h"
#include "replication/tail_pages.h"
#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

// Node 5 is a real member of the log of LP 0, and the test is its primary on
// node 0.
class ReplicaTest : public ::testing::Test {
 protected:
  static constexpr NodeIndex kReplica = 5;

  ReplicaTest() {
    primary_.messenger.register_service<pb::TailRequest, pb::TailReply>(
        [this](Peer, pb::TailRequest& request, const auto& reply) {
          if (page_count_ < max_page_count_) reply(read_page(request));
        });
    restart_replica();
    EXPECT_TRUE(sync_replica(5, 0).ok());
  }

  pb::TailReply read_page(pb::TailRequest request) {
    ++page_count_;
    request.set_max_reading_count(200);
    pb::Reset state;
    state.set_epoch(request.target().epoch());
    state.set_covered_time(commit_time_);
    state.set_final_time(commit_time_);
    pb::TailReply reply =
        TailSnapshot(tail_, {}, state, request).read_page(request);
    sent_reading_count_ += reply.page().readings().headers_size();
    return reply;
  }

  void restart_replica() {
    cluster_.run_for(5 * kMillisecond);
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

  pb::TailSummary fence_replica(std::uint64_t epoch,
                                std::uint64_t previous_epoch) {
    pb::FenceRequest request;
    *request.mutable_target() = create_target(epoch, previous_epoch);
    request.add_lps(0);
    return call_replica<pb::FenceReply>(request).value().tails(0);
  }

  // Starts `epoch` with tail_.
  absl::Status sync_replica(std::uint64_t epoch, std::uint64_t previous_epoch) {
    pb::SyncRequest request;
    *request.mutable_target() = create_target(epoch, previous_epoch);
    request.add_lps(0);
    request.add_reading_digests(get_reading_digest());
    record_index_ = page_count_ = sent_reading_count_ = 0;
    return call_replica<pb::SyncReply>(request).status();
  }

  // The record also has a reading that is not in tail_.
  absl::Status append_batch(std::uint64_t epoch, Time covered_time) {
    pb::Append append;
    append.set_epoch(epoch);
    append.set_record_index(++record_index_);
    append.add_lps(0);
    append.set_covered_time(covered_time);
    append.mutable_position()->set_batch_count(record_index_);
    append_reading({covered_time + kMinute}, *append.mutable_readings());
    return call_replica<pb::AppendReply>(append).status();
  }

  void add_readings(Time first_time, int count) {
    for (int index = 0; index < count; ++index)
      tail_.readings.insert({first_time + index});
  }
  std::uint64_t get_reading_digest() const {
    return hash_readings(get_readings_after(tail_.readings, commit_time_));
  }

  ScriptedCluster cluster_{{.node_count = 6}};
  Stub& primary_ = cluster_.start_stub(0);
  Segment tail_{.checkpoint = {{.time = kStartTime}}};
  std::uint64_t incarnation_ = 0;
  Time commit_time_ = kStartTime;
  std::uint64_t record_index_ = 0;
  std::uint64_t committed_batch_count_ = 0;
  // Since the last sync_replica.
  int page_count_ = 0;
  int sent_reading_count_ = 0;
  int max_page_count_ = std::numeric_limits<int>::max();
};

TEST_F(ReplicaTest, RefusesAppendsOfAFencedEpoch) {
  EXPECT_TRUE(append_batch(5, kStartTime + 1).ok());
  fence_replica(6, 5);
  EXPECT_TRUE(absl::IsFailedPrecondition(append_batch(5, kStartTime + 2)));
}

TEST_F(ReplicaTest, ARestartThatLosesTheFenceDoesNotReopenTheEpoch) {
  fence_replica(6, 5);
  restart_replica();
  EXPECT_TRUE(absl::IsUnavailable(append_batch(5, kStartTime + 1)));
  EXPECT_EQ(fence_replica(7, 5).record_index(), 0);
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
  EXPECT_TRUE(absl::IsDeadlineExceeded(sync_replica(6, 5)));
}

TEST_F(ReplicaTest, KeepsItsPositionThroughARestart) {
  EXPECT_TRUE(append_batch(5, kStartTime + 1).ok());
  EXPECT_TRUE(append_batch(5, kStartTime + 2).ok());
  restart_replica();
  const pb::TailSummary tail = fence_replica(6, 5);
  EXPECT_EQ(tail.epoch(), 5);
  EXPECT_EQ(tail.record_index(), 2);
}

TEST_F(ReplicaTest, LacksTheHistoryOfAnEpochThatItHasMissed) {
  EXPECT_TRUE(append_batch(5, kStartTime + kSecond).ok());
  commit_time_ += 1;
  EXPECT_TRUE(fence_replica(7, 5).has_history());
  EXPECT_FALSE(fence_replica(7, 6).has_history());
}

TEST_F(ReplicaTest, ALaggingTailThatCoversTheCommitPointNeedsItsBatches) {
  commit_time_ += 1;
  EXPECT_TRUE(append_batch(5, kStartTime + kSecond).ok());
  committed_batch_count_ = 1;
  EXPECT_TRUE(fence_replica(6, 5).has_history());
  committed_batch_count_ = 2;
  EXPECT_FALSE(fence_replica(7, 5).has_history());
}

TEST_F(ReplicaTest, LacksTheHistoryOfAListedTermWithoutACommittedBatch) {
  commit_time_ += 1;
  EXPECT_TRUE(append_batch(5, kStartTime + kSecond).ok());
  pb::FenceRequest request;
  *request.mutable_target() = create_target(7, 6);
  request.add_lps(0);
  pb::CommitPoint& end = *request.mutable_target()->mutable_previous();
  end.add_continued_terms(5);
  for (const std::uint64_t batch_count : {0, 1}) {
    end.set_batch_counts(0, batch_count);
    EXPECT_EQ(call_replica<pb::FenceReply>(request)->tails(0).has_history(),
              batch_count > 0);
  }
}

TEST_F(ReplicaTest, RefusesARecordAfterAGap) {
  EXPECT_TRUE(append_batch(5, kStartTime + 1).ok());
  ++record_index_;
  EXPECT_TRUE(absl::IsUnavailable(append_batch(5, kStartTime + 3)));
}

TEST_F(ReplicaTest, AcknowledgesARepeatedRecordWithoutApplyingIt) {
  EXPECT_TRUE(append_batch(5, kStartTime + 1).ok());
  EXPECT_TRUE(append_batch(5, kStartTime + 2).ok());
  record_index_ = 0;
  EXPECT_TRUE(append_batch(5, kStartTime + 3).ok());
  const pb::TailSummary tail = fence_replica(6, 5);
  EXPECT_EQ(tail.record_index(), 2);
  EXPECT_EQ(tail.reading_count(), 2);
}

TEST_F(ReplicaTest, RefusesAStartRecordForAnEarlierIncarnation) {
  const std::uint64_t earlier = incarnation_;
  restart_replica();
  incarnation_ = earlier;
  EXPECT_TRUE(absl::IsAborted(sync_replica(6, 5)));
}

TEST_F(ReplicaTest, RefusesAStartRecordBeforeItsCommitPoint) {
  commit_time_ += kSecond;
  EXPECT_TRUE(sync_replica(6, 5).ok());
  commit_time_ -= 1;
  EXPECT_TRUE(absl::IsDataLoss(sync_replica(7, 6)));
}

TEST_F(ReplicaTest, AnEqualTailNeedsNoCopy) {
  EXPECT_TRUE(sync_replica(6, 5).ok());
  EXPECT_EQ(page_count_, 0);
}

TEST_F(ReplicaTest, ACopyReplacesTheReadingsThatDifferAndSendsFewOthers) {
  add_readings(kStartTime + kHour, 2000);
  EXPECT_TRUE(sync_replica(6, 5).ok());
  EXPECT_TRUE(append_batch(6, kStartTime + 1).ok());
  add_readings(kStartTime + 2 * kHour, 10);

  EXPECT_TRUE(sync_replica(7, 6).ok());

  EXPECT_LT(sent_reading_count_, 300);
  restart_replica();
  EXPECT_EQ(fence_replica(8, 7).reading_digest(), get_reading_digest());
}

TEST_F(ReplicaTest, AnUnfinishedCopyLeavesTheOldTail) {
  EXPECT_TRUE(append_batch(5, kStartTime + 1).ok());
  add_readings(kStartTime + kHour, 2000);
  max_page_count_ = 3;
  EXPECT_TRUE(absl::IsDeadlineExceeded(sync_replica(6, 5)));
  for (const std::uint64_t epoch : {7, 8}) {
    const pb::TailSummary tail = fence_replica(epoch, 5);
    EXPECT_EQ(tail.epoch(), 5);
    EXPECT_EQ(tail.record_index(), 1);
    EXPECT_EQ(tail.reading_count(), 1);
    restart_replica();
  }
}

}  // namespace
}  // namespace twinwarp::scripted
