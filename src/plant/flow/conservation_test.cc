#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>

#include "kernel/threaded_engine.h"
#include "plant/generator/generator.h"
#include "plant/model/simulation.h"
#include "plant/testing/invariants.h"
#include "plant/testing/random_plant.h"

namespace twinwarp::plant {
namespace {

constexpr Duration kDuration = 5 * kMinute;
constexpr Time kEndTime = kTestStartTime + kDuration;

struct RandomRun {
  explicit RandomRun(std::uint64_t seed, int reading_count = 400)
      : random(seed),
        model(random.draw_definition(), seed, Mode::kLive),
        plant(model.get_definition()),
        readings(random.draw_readings(plant, reading_count, kDuration)),
        initial(create_initial_snapshot(model, kTestStartTime)) {}

  std::uint64_t compute_sequential_digest() const {
    return compute_digest(
        simulate_plant(model, initial, readings, kEndTime).snapshot);
  }

  RandomPlant random;
  PlantModel model;
  const PlantDefinition& plant;
  std::vector<Reading> readings;
  Snapshot initial;
};

TEST(ConservationTest, EachPartIsInOneLocationUnderArbitraryReadings) {
  PartTotals sum;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const RandomRun run(seed);
    SequentialEngine engine(run.model, run.initial);
    for (const Reading& reading : run.readings) engine.add_reading(reading);
    for (Time time = kTestStartTime + kMillisecond; time <= kEndTime;
         time += 3 * kSecond) {
      engine.run_until(time);
      const Snapshot snapshot = engine.take_snapshot();
      ASSERT_NO_FATAL_FAILURE(check_parts(run.plant, snapshot));
      ASSERT_NO_FATAL_FAILURE(check_capacities(run.plant, snapshot));
      ASSERT_NO_FATAL_FAILURE(check_loans(run.plant, snapshot));
      ASSERT_NO_FATAL_FAILURE(check_credits(run.plant, snapshot));
    }
    const Snapshot live = engine.take_snapshot();
    sum += count_parts(run.plant, live);
    const PlantModel forecast(run.model.share_definition(), seed + 1,
                              Mode::kForecast);
    ASSERT_NO_FATAL_FAILURE(check_parts(
        run.plant,
        simulate_plant(forecast, live, create_fork_readings(run.plant, live),
                       kEndTime + kDuration)
            .snapshot));
  }
  EXPECT_GT(sum.shipped, 3000);
  EXPECT_GT(sum.scrapped, 300);
  EXPECT_GT(sum.adopted, 30);
}

// A plant stands still only in a reported deadlock, and a reported deadlock
// never dissolves.
TEST(LivenessTest, StandstillAndDeadlockReportAgree) {
  int deadlock_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomRun run(seed, 0);
    const PlantModel model(run.model.share_definition(), seed, Mode::kForecast);
    const Snapshot early =
        simulate_plant(model, create_initial_snapshot(model, kTestStartTime),
                       {}, kEndTime)
            .snapshot;
    ASSERT_NO_FATAL_FAILURE(check_credits(run.plant, early));
    const Snapshot late =
        simulate_plant(model, early, {}, kEndTime + kDuration).snapshot;
    const auto cycles = find_deadlocks(run.plant, list_waits(run.plant, early));
    for (const auto& cycle : cycles) {
      for (const ObjectIndex object : cycle) {
        ASSERT_EQ(count_object_kpis(run.plant, early, object).job_count,
                  count_object_kpis(run.plant, late, object).job_count);
      }
    }
    deadlock_count += cycles.empty() ? 0 : 1;
    if (count_parts(run.plant, early).handoff_count ==
        count_parts(run.plant, late).handoff_count) {
      EXPECT_FALSE(
          find_deadlocks(run.plant, list_waits(run.plant, late)).empty());
    }
  }
  EXPECT_GT(deadlock_count, 30);
  EXPECT_LT(deadlock_count, 270);
}

// Each object is on a random thread, so zero-delay messages cross threads.
TEST(EquivalenceTest, TimeWarpEqualsSequentialWhenEveryEventIsUndoneAndRedone) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    RandomRun run(seed);
    std::vector<WorkerIndex> owners(run.plant.objects.size());
    for (WorkerIndex& owner : owners) owner = run.random.draw_index(2);
    ThreadedEngine engine(run.model, run.initial, owners, 2,
                          {.verifies_rollback = true});
    for (const Reading& reading : run.readings) engine.add_reading(reading);
    engine.run_until(kEndTime);
    EXPECT_EQ(compute_digest(engine.take_snapshot()),
              run.compute_sequential_digest())
        << "seed=" << seed;
  }
}

// With per-object rollback the handler meets states that no sequential run has.
TEST(EquivalenceTest, ShuffledStragglersGiveTheSequentialDigest) {
  std::uint64_t rolled_back_count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RandomRun run(seed, 200);
    TimeWarpEngine engine(
        run.model, run.initial,
        std::make_shared<std::vector<WorkerIndex>>(run.plant.objects.size()), 0,
        {});
    std::vector<Reading> shuffled = run.readings;
    std::shuffle(shuffled.begin(), shuffled.end(), std::mt19937_64(seed));
    for (const Reading& reading : shuffled) {
      engine.run_events(kEndTime, run.random.draw_index(500));
      engine.add_reading(reading);
    }
    while (engine.run_events(kEndTime, 1000) > 0) {
    }
    engine.commit_through(kEndTime, nullptr);
    EXPECT_EQ(compute_digest(engine.take_snapshot()),
              run.compute_sequential_digest())
        << "seed=" << seed;
    rolled_back_count += engine.get_statistics().rolled_back_count;
  }
  EXPECT_GT(rolled_back_count, 10000);
}

TEST(EquivalenceTest, GeneratedPlantHasOneDigestOnAnyThreadCount) {
  const PlantModel model(
      unwrap_result(parse_plant(unwrap_result(generate_plant({400, 4, 7})))), 1,
      Mode::kLive);
  const Snapshot initial = create_initial_snapshot(model, kTestStartTime);
  const std::vector<Reading> readings =
      RandomPlant(1).draw_readings(model.get_definition(), 2000, kDuration);
  const SimulationResult expected =
      simulate_plant(model, initial, readings, kEndTime);
  check_parts(model.get_definition(), expected.snapshot);
  for (const std::size_t thread_count : {1, 2, 5}) {
    const SimulationResult result =
        simulate_plant(model, initial, readings, kEndTime, thread_count);
    EXPECT_EQ(compute_digest(result.snapshot),
              compute_digest(expected.snapshot));
    EXPECT_EQ(result.event_count, expected.event_count);
  }
}

// Since model version 3, the 24 bits after a part's ID are its unit_count.
TEST(ConservationTest, StoredBodyKeepsAndReachesTheMaximumUnitCount) {
  constexpr std::uint32_t kStoredCount = 16'777'214;
  const PlantModel model(unwrap_result(parse_plant(format_plant_file(R"(
      {"name":"in","type":"source","interval":"1h","next":"rack"},
      {"name":"rack","type":"buffer","capacity":1,"initial_parts":1,"next":"join"},
      {"name":"bolts","type":"source","next":"join"},
      {"name":"join","type":"assembly","cycle_time":"1m","components":["bolts"],
       "next":"out"},
      {"name":"out","type":"sink"})"))),
                         1, Mode::kLive);
  const PlantDefinition& plant = model.get_definition();
  Snapshot snapshot = create_initial_snapshot(model, kTestStartTime);
  std::string& bytes =
      snapshot.objects[plant.find_object("rack").value()].bytes;
  const std::size_t offset = StateView(bytes).get_core().get_slot_offset(0);
  std::memcpy(&bytes[kStateHeaderSize + offset + sizeof(PartId)], &kStoredCount,
              3);
  EXPECT_EQ(count_parts(plant, snapshot).present, kStoredCount);

  SequentialEngine engine(model, snapshot);
  engine.run_until(kTestStartTime + 10 * kMinute);
  EXPECT_EQ(count_parts(plant, engine.take_snapshot()).shipped,
            kStoredCount + 1);
}

}  // namespace
}  // namespace twinwarp::plant
