#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <random>

#include "history/change_codec.h"
#include "history/codec.h"
#include "replication/replica_store.h"
#include "storage/memory_storage.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

constexpr LpIndex kDurabilityLpCount = 3;
constexpr Duration kStep = 100 * kMillisecond;

// A node with only its replicas, whose LP i has the one object i. Unless a test
// advances `now`, no log is truncated and no call times out.
struct ReplicaNode : Clock, Network {
  explicit ReplicaNode(NodeIndex index,
                       decltype(MemoryStorage::entries) disk = {})
      : context{create_member(index),
                2,
                1 << 20,
                1 << 20,
                false,
                genesis,
                model,
                *this,
                *this,
                storage,
                messenger,
                tasks,
                backoff,
                versions,
                models} {
    *genesis.mutable_settings() = get_default_settings();
    genesis.mutable_settings()->set_segment_duration(kSecond);
    storage.entries = std::move(disk);
    segments.emplace(storage);
    replicas.emplace(context, *segments);
  }

  static pb::Member create_member(NodeIndex index) {
    pb::Member member;
    member.set_index(index);
    member.set_incarnation(1);
    return member;
  }

  Time get_wall_time() const override { return 0; }
  Time get_monotonic_time() const override { return now; }
  void send_message(NodeIndex, Lane, std::string) override {}
  void set_address(NodeIndex, const std::string&) override {}
  void reset_link(NodeIndex) override {}
  std::size_t get_queued_bytes(NodeIndex, Lane) const override { return 0; }

  void install_empty_replica(LpIndex lp) {
    replicas->record_epoch(1, /*oldest_term=*/1);
    replicas->start_log(
        lp, 0, encode_segment({.checkpoint = {{.objects = {{lp, ""}}}}}, 0));
  }

  // Appends a commit batch that changes the object of `lp`.
  void append_step(LpIndex lp) {
    const Time time = replicas->find_replica(lp)->covered_time + kStep;
    pb::Append append;
    ChangeEncoder().append_state(time, lp, std::to_string(time),
                                 *append.mutable_changes());
    append.add_lps(lp);
    append.set_covered_time(time);
    replicas->append_history(append, append.SerializeAsString());
  }

  void sync_log() {
    replicas->flush_log();
    storage.sync_writes();
  }

  // Returns a value that differs for any two states of the replica.
  std::string describe_replica(LpIndex lp) const {
    const Replica* replica = replicas->find_replica(lp);
    if (replica == nullptr) return "";
    // That cache changes the encoding, but not the contents.
    Segment tail = replica->tail;
    tail.compressed_checkpoint = {};
    return std::to_string(replica->covered_time) +
           encode_segment(tail, kMaxTime);
  }

  Time now = 0;
  pb::Genesis genesis;
  PartitionedModel model{.object_lps = {0, 1, 2},
                         .lp_count = kDurabilityLpCount};
  MemoryStorage storage;
  TaskQueue tasks{*this};
  Messenger messenger{*this, tasks, 1};
  TimeoutBackoff backoff;
  ModelStore models{
      genesis, {[this](const ModelSource&) { return model; }}, tasks};
  VersionRecorder versions{genesis, 0, storage, messenger, models};
  NodeContext context;
  std::optional<SegmentStore> segments;
  std::optional<ReplicaStore> replicas;
};

class ReplicaDurabilityTest : public testing::Test {
 protected:
  ReplicaDurabilityTest() {
    spdlog::set_level(spdlog::level::off);
    for (LpIndex lp = 0; lp < kDurabilityLpCount; ++lp) {
      node.install_empty_replica(lp);
      past_states[lp] = {"", node.describe_replica(lp)};
    }
    node.sync_log();
  }

  // Writes one record for each step.
  void run_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      const LpIndex lp = random() % kDurabilityLpCount;
      node.append_step(lp);
      pb::CommitPoint commit;
      commit.set_time(node.replicas->find_replica(lp)->covered_time);
      node.replicas->seal_segments(lp, commit);
      node.sync_log();
      past_states[lp].insert(node.describe_replica(lp));
    }
  }

  // Appends `segment_count` segments to LP 0, and runs all steps that follow.
  void seal_in_steps(int segment_count) {
    for (int step = 0; step < segment_count * kSecond / kStep; ++step)
      node.append_step(0);
    pb::CommitPoint commit;
    commit.set_time(node.replicas->find_replica(0)->covered_time);
    while (node.replicas->advance_sealing(0, commit)) {
    }
  }

  std::mt19937 random{1};
  ReplicaNode node{1};
  std::map<LpIndex, std::set<std::string>> past_states;
};

TEST_F(ReplicaDurabilityTest, LostRecordsLeaveEachReplicaInOneOfItsPastStates) {
  constexpr int kStepCount = 100;
  run_steps(kStepCount);
  for (int trial = 0; trial < 300; ++trial) {
    auto disk = node.storage.entries;
    std::uint64_t last_lost = 0;
    for (int count = 0; count <= trial % 3; ++count) {
      const std::uint64_t sequence = random() % kStepCount;
      last_lost = std::max(last_lost, sequence);
      disk.erase(encode_key('l', {sequence}));
      if (trial % 5 == 0) disk[encode_key('l', {sequence})] = "\xff";
    }

    ReplicaNode restarted(1, disk);

    for (LpIndex lp = 0; lp < kDurabilityLpCount; ++lp) {
      const std::string state = restarted.describe_replica(lp);
      ASSERT_TRUE(past_states[lp].contains(state)) << "trial=" << trial;
      // A tail that was logged again needs no earlier record.
      ASSERT_TRUE(last_lost >= node.replicas->find_replica(lp)->base_sequence ||
                  state == node.describe_replica(lp));
      if (!state.empty()) restarted.append_step(lp);
    }
    restarted.sync_log();
    const ReplicaNode restarted_again(1, restarted.storage.entries);
    for (LpIndex lp = 0; lp < kDurabilityLpCount; ++lp) {
      ASSERT_EQ(restarted_again.describe_replica(lp),
                restarted.describe_replica(lp));
    }
  }
}

TEST_F(ReplicaDurabilityTest, UncommittedReadingsDoNotPreventTruncation) {
  node.model.sensor_lps = {0};
  pb::Append append;
  for (Time time = kHour; time < kHour + 100; ++time)
    append_reading({.time = time}, *append.mutable_readings());
  node.replicas->append_history(append, append.SerializeAsString());

  run_steps(600);

  EXPECT_GT(node.replicas->find_replica(0)->base_sequence, 300);
}

TEST_F(ReplicaDurabilityTest, ATailWithoutRecordsDoesNotPreventTruncation) {
  for (int step = 0; step < 10'000; ++step) {
    node.now += kMillisecond;
    seal_in_steps(step % 10 == 0 ? 1 : 0);
    node.replicas->log_idle_tail();
    node.sync_log();
  }

  EXPECT_FALSE(node.storage.entries.contains(encode_key('l', {0})));
  const ReplicaNode restarted(1, node.storage.entries);
  EXPECT_EQ(restarted.describe_replica(1), node.describe_replica(1));
}

TEST_F(ReplicaDurabilityTest, ChangesCountUpToTheShareOfTheTails) {
  for (int step = 0; step < 20'000; ++step) node.append_step(0);
  EXPECT_EQ(node.replicas->limit_memory(),
            node.context.memory_budget_bytes / 5 * 2);
}

TEST_F(ReplicaDurabilityTest, ATailIsLoggedAgainOnceItsSegmentIsDurable) {
  seal_in_steps(1);
  EXPECT_EQ(node.replicas->find_replica(0)->base_sequence, 0);
  node.sync_log();

  seal_in_steps(0);

  EXPECT_GT(node.replicas->find_replica(0)->base_sequence, 0);
}

TEST_F(ReplicaDurabilityTest, ACatchUpLogsATailWithoutWaitingForItsSegments) {
  seal_in_steps(2);

  EXPECT_GT(node.replicas->find_replica(0)->base_sequence, 0);
}

TEST_F(ReplicaDurabilityTest, ARunningNodeRewritesItsTailsWhenDamageIsFound) {
  run_steps(50);
  node.storage.entries.clear();

  node.storage.notify_damage_listeners();
  node.storage.sync_writes();

  const ReplicaNode restarted(1, node.storage.entries);
  for (LpIndex lp = 0; lp < kDurabilityLpCount; ++lp) {
    EXPECT_EQ(restarted.describe_replica(lp), node.describe_replica(lp));
  }
}

TEST_F(ReplicaDurabilityTest, ALogGapIsRememberedUntilTheNextEpoch) {
  run_steps(3);
  const auto has_log_gap = [](const ReplicaNode& source) {
    const ReplicaNode restarted(1, source.storage.entries);
    return restarted.replicas->find_replica(0)->has_log_gap;
  };
  EXPECT_FALSE(has_log_gap(node));
  node.storage.entries.erase(encode_key('l', {2}));
  ReplicaNode damaged(1, node.storage.entries);
  damaged.sync_log();
  EXPECT_TRUE(has_log_gap(damaged));

  damaged.replicas->record_epoch(2, /*oldest_term=*/2);
  damaged.replicas->start_log(0, 0);
  damaged.sync_log();

  EXPECT_FALSE(has_log_gap(damaged));
}

TEST_F(ReplicaDurabilityTest, KeepsATailUntilTheGenesisHasItsVersion) {
  pb::VersionSwitch& version_switch = *node.genesis.add_switches();
  version_switch.set_time(kStep);
  node.replicas->start_log(
      0, kStep,
      encode_segment(
          {.checkpoint = {{.time = kStep, .objects = {{0, ""}}}}, .version = 1},
          kStep));
  node.append_step(0);
  node.sync_log();

  // Its genesis has no switch. It rewrites its log, and restarts again.
  ReplicaNode reverted(1, node.storage.entries);
  reverted.storage.entries.clear();
  reverted.storage.notify_damage_listeners();
  reverted.storage.sync_writes();
  ReplicaNode restarted(1, reverted.storage.entries);
  EXPECT_EQ(restarted.replicas->find_replica(0), nullptr);
  *restarted.genesis.add_switches() = version_switch;
  restarted.replicas->assign_missing_ids();

  ASSERT_EQ(restarted.describe_replica(0), node.describe_replica(0));
  EXPECT_EQ(restarted.replicas->find_replica(0)->id, (SegmentId{0, 1}));
}

}  // namespace
}  // namespace twinwarp
