#include <gtest/gtest.h>

#include "history/codec.h"
#include "replication/replica_store.h"
#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

TEST(WitnessSealingTest, ANewReplicaStoresTheSegmentThatItWasDiscarding) {
  ScriptedCluster cluster;
  const NodeContext& context = cluster.start_stub(0).context;
  SegmentStore segments(context.storage);
  ReplicaStore replicas(context, segments);
  Segment tail{.checkpoint = {{.time = kStartTime}}};
  for (int index = 1; index <= 20'000; ++index)
    tail.readings.insert({kStartTime + index});
  replicas.start_log(0, kStartTime, encode_segment(tail, kMaxTime));
  replicas.set_role(0, LogRole::kWitness);
  pb::CommitPoint commit;
  commit.set_time(context.get_layout().get_end_time({0, 0}));
  pb::Append append;
  append.set_record_index(1);
  append.add_lps(0);
  append.set_covered_time(commit.time());
  append.set_commit_time(commit.time());
  append.mutable_position()->set_batch_count(1);
  append.mutable_replicated_interval()->set_begin_time(kMinTime);
  append.mutable_replicated_interval()->set_end_time(commit.time());
  replicas.append_history(append, append.SerializeAsString());
  ASSERT_TRUE(replicas.advance_sealing(0, commit));
  ASSERT_EQ(replicas.find_replica(0)->id.index, 0);

  replicas.start_log(0, commit.time(), "");
  replicas.set_role(0, LogRole::kPrimary);
  replicas.seal_segments(0, commit);

  ASSERT_TRUE(segments.contains_segment({0, 0}));
  EXPECT_EQ(segments.read_segment({0, 0})->readings.size(), 20'000);
}

}  // namespace
}  // namespace twinwarp::scripted
