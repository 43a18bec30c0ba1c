#include "scenario/run/fork_cache.h"

#include "base/system_clock.h"
#include "simulator/scenario_fixture.h"

namespace twinwarp::simulator {
namespace {

class ForkCacheTest : public ScenarioFixture {
 protected:
  // One LP for each object. The first revision adds an object.
  static constexpr LpIndex kLpCount = 19;

  ForkCacheTest()
      : ScenarioFixture({.lp_count = kLpCount, .has_revisions = true}) {}
};

TEST_F(ForkCacheTest, AnEditThatChangesThePageSizeLeavesEachLpInTheForkOnce) {
  TwinService& twin = *cluster_.get_machine(1).get_service();
  const SystemClock clock;
  InlineExecutor executor;
  const ScenarioContext context{twin, clock, executor};
  // A page has two LPs before the edit, and one after it.
  ForkCache cache(context, /*page_object_count=*/2);
  std::size_t spanning_load_count = 0;
  int pending_count = 0;
  twin.apply_revision(create_revision(0, "edit"), [](const auto&) {});
  for (Time time = kSimulationStart; twin.get_genesis().switches().empty();
       ++time) {
    ++pending_count;
    cache.load_plant_fork(time, {}, [&](const absl::StatusOr<Fork>& fork) {
      --pending_count;
      if (!fork.ok()) return;
      spanning_load_count += twin.get_genesis().switches_size();
      std::multiset<ObjectIndex> objects;
      for (std::size_t index = 0; index < (*fork)->size(); ++index) {
        for (const auto& state : decompress_fork_part(*fork, index).objects)
          objects.insert(state.object);
      }
      EXPECT_EQ(objects.size(), kLpCount);
      for (ObjectIndex object = 0; object < kLpCount; ++object)
        EXPECT_EQ(objects.count(object), 1) << "object=" << object;
    });
    environment_.run_for(4 * kMillisecond);
  }
  ASSERT_TRUE(
      environment_.run_until(kMinute, [&] { return pending_count == 0; }));
  EXPECT_GT(spanning_load_count, 0);
}

}  // namespace
}  // namespace twinwarp::simulator
