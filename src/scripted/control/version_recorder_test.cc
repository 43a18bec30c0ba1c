#include "cluster/version_recorder.h"

#include <gtest/gtest.h>

#include "cluster/genesis_store.h"
#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

TEST(VersionRecorderTest, StoresASwitchOnDisk) {
  ScriptedCluster cluster;
  VersionSwitches switches;
  pb::VersionSwitch& added = *switches.Add();
  added.set_time(kStartTime + kSecond);
  added.set_model_version(7);

  ASSERT_TRUE(cluster.start_stub(0).versions.record_switches(switches).ok());
  cluster.get_disk(0).sync_writes();

  const pb::Genesis stored =
      read_genesis(cluster.get_disk(0), 0).value().value_or(pb::Genesis());
  ASSERT_EQ(stored.switches_size(), 1);
  EXPECT_EQ(stored.switches(0).time(), added.time());
  EXPECT_EQ(stored.switches(0).model_version(), added.model_version());
}

TEST(VersionRecorderTest, OnlyAnUpgradeMayPrecedeAKnownSwitch) {
  ScriptedCluster cluster;
  VersionRecorder& recorder = cluster.start_stub(0).versions;
  // Each entry has the seconds after the start, and the model version.
  const auto record_switches =
      [&](std::initializer_list<std::pair<int, ModelVersion>> entries) {
        VersionSwitches switches;
        for (const auto& [seconds, model_version] : entries) {
          pb::VersionSwitch& added = *switches.Add();
          added.set_time(kStartTime + seconds * kSecond);
          added.set_model_version(model_version);
        }
        return recorder.record_switches(switches);
      };
  ASSERT_TRUE(record_switches({{2, 1}, {3, 1}}).ok());

  EXPECT_TRUE(absl::IsDataLoss(record_switches({{1, 1}, {2, 1}, {3, 1}})));
  EXPECT_TRUE(absl::IsDataLoss(record_switches({{1, 2}, {2, 2}})));
  EXPECT_TRUE(absl::IsDataLoss(record_switches({{1, 2}, {2, 2}, {4, 2}})));
  EXPECT_TRUE(record_switches({{1, 2}, {2, 2}, {3, 2}, {4, 2}}).ok());
}

}  // namespace
}  // namespace twinwarp::scripted
