#include <gtest/gtest.h>

#include <set>

#include "plant/generator/generator.h"
#include "plant/generator/ground_truth.h"
#include "plant/model/simulation.h"
#include "plant/testing/random_plant.h"

namespace twinwarp::plant {
namespace {

// Returns the digests after a live run and after the forecast that continues
// it.
std::pair<std::uint64_t, std::uint64_t> compute_live_and_forecast_digests(
    const std::shared_ptr<const PlantDefinition>& definition,
    const std::vector<Reading>& readings, Duration duration) {
  const PlantModel live_model(definition, 1, Mode::kLive);
  const Snapshot live =
      simulate_plant(live_model,
                     create_initial_snapshot(live_model, kTestStartTime),
                     readings, kTestStartTime + duration)
          .snapshot;
  const Snapshot forecast =
      simulate_plant(PlantModel(definition, 2, Mode::kForecast), live,
                     create_fork_readings(*definition, live),
                     live.time + duration)
          .snapshot;
  return {compute_digest(live), compute_digest(forecast)};
}

void expect_profiles_match_general_handler(
    const std::shared_ptr<const PlantDefinition>& definition,
    const std::vector<Reading>& readings, Duration duration) {
  const auto general = std::make_shared<PlantDefinition>(*definition);
  std::ranges::fill(general->summaries, ObjectSummary());
  EXPECT_EQ(compute_live_and_forecast_digests(definition, readings, duration),
            compute_live_and_forecast_digests(general, readings, duration));
}

TEST(ObjectProfileTest, RandomPlantsMatchTheGeneralHandler) {
  std::set<Profile> profiles;
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomPlant random_plant(seed);
    const auto definition = random_plant.draw_definition();
    expect_profiles_match_general_handler(
        definition,
        random_plant.draw_readings(*definition, seed % 3 * 20, 5 * kMinute),
        5 * kMinute);
    for (const ObjectSummary& summary : definition->summaries) {
      profiles.insert(summary.live_profile);
    }
  }
  EXPECT_EQ(profiles.size(), static_cast<std::size_t>(Profile::kGeneral) + 1);
}

TEST(ObjectProfileTest, RealisticPlantsMatchTheGeneralHandler) {
  for (const auto& [text, duration] :
       {std::pair(read_example("car-plant"), 4 * kHour),
        std::pair(generate_plant({.object_count = 600,
        .lp_count = 4,
        .reader_share = 0.1,
        .has_line_counters = true})
                      .value(),
                  5 * kMinute)}) {
    const auto definition = parse_plant(text).value();
    expect_profiles_match_general_handler(
        definition,
        GroundTruth(definition, 3, kTestStartTime)
            .run_until(kTestStartTime + duration),
        duration);
  }
}

}  // namespace
}  // namespace twinwarp::plant
