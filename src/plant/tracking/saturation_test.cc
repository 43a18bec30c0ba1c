#include <gtest/gtest.h>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

// `weld` runs at its modeled 60 s. `seal` is modeled at 45 s, takes
// `seal_interval`, and starts 30 parts late. With a `rework_rate`, the model
// samples repairs between the two, so that the store's content is a guess.
std::unique_ptr<TestPlant> run_lagging_counter(double rework_rate,
                                               Duration seal_interval) {
  Json check = create_station("check", kSecond);
  check.update({{"type", "inspection"},
                {"rework", "repair"},
                {"rework_rate", rework_rate},
                {"next", "store"}});
  Json repair = create_station("repair", kSecond);
  auto twin = std::make_unique<TestPlant>(format_series(
      {create_station("weld", kMinute), check, repair,
       create_buffer("store", 300), create_station("seal", 45 * kSecond)},
      {create_sensor("weld", "counter"), create_sensor("seal", "counter")}));
  add_counter_samples(*twin, "weld.counter", {kMinute, kMinute}, 2 * kShift);
  add_counter_samples(*twin, "seal.counter",
                      {.cycle_time = seal_interval,
                       .period = 5 * kSecond,
                       .delay = 30 * kMinute + 50 * kSecond},
                      2 * kShift);
  twin->run_until(2 * kShift);
  return twin;
}

Json find_cycle_estimate(const TestPlant& twin) {
  return twin.get_state("seal")["estimates"]["cycle_time"]["estimated"];
}

TEST(SaturationTest, GuessedQueueBehindASaturatedLineMovesUpstream) {
  const auto twin = run_lagging_counter(0.001, kMinute);
  EXPECT_LE(twin->count_held("store"), 2);
  EXPECT_EQ(find_cycle_estimate(*twin), nullptr);
  EXPECT_EQ(twin->get_totals().shipped, 929);
}

TEST(SaturationTest, CountedQueueStays) {
  EXPECT_NEAR(run_lagging_counter(0, kMinute)->count_held("store"), 30, 1);
}

TEST(SaturationTest, GrowingQueueStaysAndItsLineIsEstimated) {
  const auto twin = run_lagging_counter(0.001, 75 * kSecond);
  EXPECT_NEAR(twin->count_held("store"), 216, 2);
  EXPECT_EQ(find_cycle_estimate(*twin), "1m15s");
}

// The reader on `seal` adopts 15 bodies that really wait before `load`. Both
// lines are 20% slower than modeled, and each gap of `load` reaches `seal`.
TEST(SaturationTest, QueueThatDoesNotGrowInAStopMovesUpstream) {
  TestPlant twin(format_series(
      {create_buffer("bank", 40),
       create_station("load", 50 * kSecond),
       {{"name", "belt"},
        {"type", "conveyor"},
        {"capacity", 80},
        {"travel_time", "30m"}},
       create_station("seal", 50 * kSecond)},
      {create_sensor("in", "body_id"), create_sensor("load", "counter"),
       create_sensor("seal", "body_id"), create_sensor("seal", "counter")}));
  const auto get_load_time = [](int body) {
    return (body + (body + 100) / 50 * 6 - 60) * kMinute;
  };
  for (int body = 0; body < 1300; ++body) {
    const auto add_reading = [&](Duration time, const char* sensor,
                                 const auto& value) {
      if (time > 0) twin.add_reading(time, sensor, value);
    };
    const std::string id = fmt::format("VIN{}", body);
    const Duration time = get_load_time(body);
    add_reading(get_load_time(body - 15) + kSecond, "in.body_id", id);
    add_reading(time, "load.counter", body);
    add_reading(time + 30 * kMinute, "seal.body_id", id);
    add_reading(time + 30 * kMinute + 50 * kSecond, "seal.counter", body);
  }
  // Of the last 30 minutes, 6 were a gap.
  twin.run_until(get_load_time(1210) + 30 * kSecond);
  EXPECT_NEAR(twin.count_held("belt"), 24, 2);
  EXPECT_NEAR(twin.count_held("bank"), 14, 3);
}

// `seal` adopts parts at the start, and then stops for 30 minutes. Its
// line's sampled job times often make the next part late.
TEST(SaturationTest, LateLineAdoptsNoPartsWhileAQueueWaits) {
  Json clean = create_station("clean", kMinute);
  clean["cycle_time"] = "uniform 10s 130s";
  TestPlant twin(format_series(
      {create_station("weld", kMinute), create_buffer("store", 100), clean,
       create_station("seal", kMinute)},
      {create_sensor("weld", "counter"), create_sensor("seal", "counter")}));
  add_counter_samples(
      twin, "weld.counter",
      {.cycle_time = kMinute, .period = kMinute, .delay = 5 * kMinute}, kDay);
  for (int job = 0; job < 1400; ++job) {
    twin.add_reading((job + (job < 300 ? 0 : 30)) * kMinute + kSecond,
                     "seal.counter", job);
  }
  const auto queue_length = twin.run_until(6 * kHour).count_held("store");
  EXPECT_LT(queue_length, 80);
  EXPECT_NEAR(twin.run_until(23 * kHour).count_held("store"), queue_length, 2);
}

}  // namespace
}  // namespace twinwarp::plant
