#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "plant/testing/invariants.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

TEST(ZeroCapacityTest, BufferBeforeReadersHoldsNoPart) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"50s","next":["diverter"]},
         {"name":"diverter","type":"buffer","capacity":0,"next":["booth","spare"]},
         {"name":"booth","type":"station","cycle_time":"50s","next":["out"]},
         {"name":"spare","type":"station","cycle_time":"50s","next":["out"]},
         {"name":"out","type":"sink"})",
      R"({"name":"booth.id","object":"booth","kind":"body_id"},
         {"name":"spare.id","object":"spare","kind":"body_id"})"));
  for (int index = 1; index <= 30; ++index) {
    plant.add_reading(100 * kSecond * index,
                      index % 3 == 0 ? "spare.id" : "booth.id",
                      fmt::format("V{}", index));
  }
  for (Duration time = kSecond; time < kHour; time += 10 * kSecond) {
    ASSERT_EQ(plant.run_until(time).count_held("diverter"), 0) << time;
    check_credits(plant.get_definition(), plant.take_snapshot());
  }
  EXPECT_GE(plant.get_totals().shipped, 30);
}

TEST(ZeroCapacityTest, OvenReservesItsExitInAnEnlargedBuffer) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"30s","next":["oven"]},
         {"name":"oven","type":"oven","capacity":10,"dwell_time":"5m",
          "max_dwell_time":"6m","next":["store"]},
         {"name":"store","type":"buffer","capacity":0,"next":["check"]},
         {"name":"check","type":"inspection","cycle_time":"1m","next":["out"]},
         {"name":"out","type":"sink"})"));
  plant.run_until(kHour).add_changes(
      R"({"object":"store","set":{"capacity":20}})");
  const PartTotals former = plant.run_until(2 * kHour).get_totals();
  EXPECT_GT(former.scrapped, 0);
  EXPECT_EQ(plant.run_until(4 * kHour).get_totals().shipped,
            former.shipped + 120);
  check_credits(plant.get_definition(), plant.take_snapshot());
}

TEST(ZeroCapacityTest, CreditCoversOnlyTheRequestedPart) {
  TestPlant plant(format_plant_file(
      R"({"name":"in","type":"source","next":"store"},
         {"name":"store","type":"buffer","capacity":5,"next":["diverter","spare"]},
         {"name":"diverter","type":"buffer","capacity":0,"next":["small","large"],
          "routing":"variant","routes":{"suv":"large"}},
         {"name":"small","type":"station","cycle_time":"50s","next":"out"},
         {"name":"large","type":"station","cycle_time":"170s","next":"out"},
         {"name":"spare","type":"station","cycle_time":"73s","next":"out"},
         {"name":"out","type":"sink"})",
      "", R"("variants":{"sedan":1,"suv":1},)"));
  for (Duration time = kSecond; time < 4 * kHour; time += 10 * kSecond) {
    ASSERT_EQ(plant.run_until(time).count_held("diverter"), 0) << time;
    const bool is_suv =
        plant.get_state("store")["parts"][0]["variant"] == "suv";
    ASSERT_EQ(plant.count_held(is_suv ? "large" : "small"), 1) << time;
    check_credits(plant.get_definition(), plant.take_snapshot());
  }
}

// Stations s0 to s2 supply the buffers b0 to b3 of capacity 0, which lead to
// each other and to the stations t0 to t2. With `has_loop`, t0 leads to s0.
nlohmann::json draw_buffer_network(std::uint32_t seed, bool has_loop) {
  std::mt19937 random(seed);
  const std::vector<std::string> targets = {"b0", "b1", "b2", "b3",
                                            "t0", "t1", "t2"};
  nlohmann::json objects = {{{"name", "out"}, {"type", "sink"}}};
  const auto add_station = [&](const std::string& name, const char* next) {
    objects.push_back({{"name", name},
                       {"type", "station"},
                       {"cycle_time", fmt::format("{}s", 20 + random() % 130)},
                       {"next", {next}}});
  };
  // Adds a random output among the targets after `index`.
  const auto add_split = [&](std::size_t index) {
    nlohmann::json& object = objects.back();
    const std::string& other =
        targets[index + 1 + random() % (targets.size() - index - 1)];
    if (random() % 4 == 0) return;
    object["next"].push_back(other);
    object["routing"] = std::array{"first_free", "round_robin", "percentage",
                                   "color", "variant"}[random() % 5];
    if (object["routing"] == "color") object["routes"] = {{"red", other}};
    if (object["routing"] == "variant") object["routes"] = {{"suv", other}};
    if (object["routing"] == "percentage")
      object["shares"] = {{object["next"][0], 1}, {other, 1}};
  };
  for (std::size_t index = 0; index < 3; ++index) {
    const std::string name = fmt::format("s{}", index);
    objects.push_back(
        {{"name", name + "-in"}, {"type", "source"}, {"next", name}});
    add_station(name, targets[index].c_str());
    add_split(index);
    objects.push_back({{"name", fmt::format("t{}-in", index)},
                       {"type", "source"},
                       {"interval", "1h"},
                       {"next", targets[4 + index]}});
    add_station(targets[4 + index], has_loop && index == 0 ? "s0" : "out");
  }
  for (std::size_t index = 0; index < 4; ++index) {
    objects.push_back({{"name", targets[index]},
                       {"type", "buffer"},
                       {"capacity", 0},
                       {"next", {targets[index + 1]}}});
    add_split(index + 1);
  }
  return {{"format", 1},
          {"objects", objects},
          {"colors", {{"red", 1}, {"white", 1}}},
          {"variants", {{"suv", 1}, {"sedan", 1}}}};
}

TEST(ZeroCapacityTest, NetworkOfBuffersHoldsNoPart) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    const std::string file = draw_buffer_network(seed, false).dump();
    SCOPED_TRACE(file);
    TestPlant plant(file);
    for (Duration time = kSecond; time < 2 * kHour; time += 37 * kSecond) {
      plant.run_until(time);
      for (const char* buffer : {"b0", "b1", "b2", "b3"}) {
        ASSERT_EQ(StateView(plant.get_bytes(buffer)).get_core().part_count, 0)
            << buffer;
      }
    }
    check_credits(plant.get_definition(), plant.take_snapshot());
    const auto shipped_count = plant.get_totals().shipped;
    ASSERT_GT(plant.run_until(3 * kHour).get_totals().shipped,
              shipped_count + 10);
  }
}

TEST(ZeroCapacityTest, DeadlockThroughASplitIsListedAlsoDuringAStop) {
  int deadlock_count = 0;
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    const std::string file = draw_buffer_network(seed, true).dump();
    SCOPED_TRACE(file);
    TestPlant plant(file);
    const bool is_listed =
        !plant.run_until(20 * kHour).list_deadlocks().empty();
    const int departed_count = plant.count_departed("t0");
    const bool is_stuck =
        plant.run_until(30 * kHour).count_departed("t0") == departed_count;
    ASSERT_EQ(is_listed, is_stuck);
    deadlock_count += is_stuck ? 1 : 0;
    for (int index = 0; index < 4; ++index) {
      plant.add_changes(
          fmt::format(R"({{"object":"b{}","stop_for":"50m"}})", index));
      const bool is_listed_in_stop =
          !plant.run_until((30 + index) * kHour + 40 * kMinute)
               .list_deadlocks()
               .empty();
      ASSERT_LE(is_stuck, is_listed_in_stop) << index;
      ASSERT_LE(is_listed_in_stop,
                !plant.run_until((31 + index) * kHour).list_deadlocks().empty())
          << index;
    }
  }
  EXPECT_GT(deadlock_count, 50);
}

TEST(ZeroCapacityTest, ChangeBehindAnExplicitReservationIsRefused) {
  auto file = nlohmann::json::parse(format_plant_file(
      R"({"name":"rare","type":"source","interval":"1h","next":"oven"},
         {"name":"oven","type":"oven","capacity":2,"dwell_time":"1m","next":"cooling"},
         {"name":"cooling","type":"buffer","capacity":2,"next":"merge"},
         {"name":"main","type":"source","interval":"1m","next":"merge"},
         {"name":"merge","type":"station","cycle_time":"10s","next":"out"},
         {"name":"out","type":"sink"})"));
  const auto changes = R"([{"object":"cooling","set":{"capacity":0}}])"_json;
  TestPlant plant(file.dump());
  plant.add_changes(changes[0].dump());
  EXPECT_GE(plant.run_until(8 * kHour).get_totals().shipped, 470);

  file["objects"][1]["reserve_exit"] = true;
  EXPECT_THAT(
      convert_changes(*unwrap_result(parse_plant(file.dump())), changes, 0)
          .status()
          .ToString(),
      testing::HasSubstr(R"(oven "oven" has reserve_exit=true)"));
}

}  // namespace
}  // namespace twinwarp::plant
