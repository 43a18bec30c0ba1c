#include "cluster/model_store.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

// Each model is estimated at 1 MiB.
class ModelStoreTest : public testing::Test, public Clock {
 protected:
  static constexpr RevisionId kRevisionCount = 6;

  ModelStoreTest() {
    for (RevisionId id = 1; id <= kRevisionCount; ++id)
      genesis.add_revisions()->set_id(id);
    EXPECT_TRUE(store.update_newest_model().ok());
  }

  Time get_wall_time() const override { return now; }
  Time get_monotonic_time() const override { return now; }

  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end; now += 5 * kMillisecond) {
      tasks.get_running_time();
      store.tick();
      while (tasks.has_tasks()) tasks.run_next_task();
    }
  }

  Time now = 0;
  pb::Genesis genesis;
  TaskQueue tasks{*this};
  ModelStore store{
      genesis,
      {[](const ModelSource&) {
        return PartitionedModel{.object_lps = std::vector<LpIndex>(1024)};
      }},
      tasks};
};

TEST_F(ModelStoreTest, KeepsTheLatestUnusedModelsThatFitAndAtLeastOne) {
  for (const RevisionId fitting_count : {0, 3}) {
    store.set_idle_limit(fitting_count << 20);
    for (RevisionId id = 1; id <= kRevisionCount; ++id) {
      store.get_model(id);
      run_for(100 * kMillisecond);
    }
    run_for(6 * kSecond);
    for (RevisionId id = 1; id <= kRevisionCount; ++id) {
      EXPECT_EQ(store.find_model(id) != nullptr,
                id == kRevisionCount || id > kRevisionCount - fitting_count)
          << "id=" << id;
    }
  }
}

TEST_F(ModelStoreTest, AQueryAcrossRevisionsLeavesOnlyTheLastInMemory) {
  store.set_idle_limit(0);
  for (RevisionId id = 1; id < kRevisionCount; ++id) {
    genesis.add_switches()->set_revision_id(id);
    store.get_model(id);
    run_for(100 * kMillisecond);
    // Revision 0 is the newest model of the store.
    EXPECT_EQ(store.find_model(id - 1) != nullptr, id == 1) << "id=" << id;
  }
}

TEST_F(ModelStoreTest, ASwitchFindsTheModelOfAnAnnouncedRevision) {
  const pb::Revision revision = create_revision(0, "edit");
  SharedModel loaded;
  store.load_revision(revision, [&](const auto& model) { loaded = *model; });
  run_for(10 * kMillisecond);
  ASSERT_NE(loaded, nullptr);
  EXPECT_EQ(store.find_model(revision.id()), loaded);
}

}  // namespace
}  // namespace twinwarp
