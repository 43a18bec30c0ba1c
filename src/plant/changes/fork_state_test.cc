#include "plant/changes/fork_state.h"

#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

std::string format_reader_line() {
  return format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"10s","next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"in.id","object":"in","kind":"body_id"})");
}

// Returns a live twin that has shipped V0 to V`body_count - 1`.
std::unique_ptr<TestPlant> ship_read_bodies(int body_count) {
  auto live = std::make_unique<TestPlant>(format_reader_line());
  for (int body = 0; body < body_count; ++body)
    live->add_reading(kSecond + body * 10 * kSecond, "in.id",
                      fmt::format("V{}", body));
  live->run_until((5 + body_count * 10) * kSecond);
  return live;
}

std::size_t count_snapshot_bytes(const Snapshot& snapshot) {
  std::size_t size = 0;
  for (const ObjectState& state : snapshot.objects) size += state.bytes.size();
  return size;
}

TEST(ForkStateTest, SizeDoesNotDependOnTheNumberOfDepartures) {
  Snapshot early = ship_read_bodies(200)->take_snapshot();
  Snapshot late = ship_read_bodies(600)->take_snapshot();
  ASSERT_GT(count_snapshot_bytes(late), 2 * count_snapshot_bytes(early));

  prune_fork(early);
  prune_fork(late);

  EXPECT_EQ(count_snapshot_bytes(late), count_snapshot_bytes(early));
}

TEST(ForkStateTest, OrderOfAShippedBodyIsNotBuiltAgain) {
  const auto live = ship_read_bodies(5);
  const auto definition = unwrap_result(parse_plant(format_reader_line()));
  Snapshot fork = live->take_snapshot();
  std::vector<Reading> readings = unwrap_result(
      convert_changes(*definition, R"([{"orders":[{"id":"V2","sequence":1},
                                  {"id":"V9","sequence":2}]}])"_json,
                      fork.time));
  const std::vector<PartId> completed_ids = select_completed_ids(
      *definition, fork, list_ordered_ids(*definition, readings));
  prune_fork(fork);
  std::ranges::copy(create_fork_readings(*definition, fork),
                    std::back_inserter(readings));
  const auto is_built = [&](std::string_view id) {
    const PlantModel model(definition, 1, Mode::kForecast);
    SequentialEngine engine(model, fork);
    for (const Reading& reading : readings) engine.add_reading(reading);
    while (engine.get_time() < fork.time + kMinute) {
      engine.run_until(engine.get_time() + kSecond);
      if (find_part(*definition, engine.take_snapshot(), id)) return true;
    }
    return false;
  };
  ASSERT_TRUE(is_built("V2"));

  std::ranges::copy(
      create_departure_readings(*definition, completed_ids, fork.time),
      std::back_inserter(readings));

  EXPECT_FALSE(is_built("V2"));
  EXPECT_TRUE(is_built("V9"));
}

}  // namespace
}  // namespace twinwarp::plant
