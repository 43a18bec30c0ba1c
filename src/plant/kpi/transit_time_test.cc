#include <gtest/gtest.h>

#include <set>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

std::string format_linked_line(const char* type) {
  return format_plant_file(fmt::format(R"(
        {{"name":"in","type":"source","interval":"exponential 4m","next":["link"]}},
        {{"name":"link","type":"{}","capacity":99,"travel_time":"5m",
          "next":["weld"],"area":"link"}},
        {{"name":"weld","type":"station","cycle_time":"2m","next":["out"]}},
        {{"name":"out","type":"sink"}})",
                                       type));
}

// The working time follows that of a conveyor with the same travel_time.
TEST(TransitTimeTest, TransferWorksWhileItHasPartsInTransit) {
  TestPlant transfer(format_linked_line("transfer"));
  TestPlant conveyor(format_linked_line("conveyor"));
  const AreaIndex area = transfer.get_definition().find_area("link").value();
  const auto get_working_time = [&](const TestPlant& plant) {
    return plant.get_kpi_totals().areas.at(area).activity_milliseconds[0] *
           kMillisecond;
  };
  for (Duration time = kMinute; time < 8 * kHour; time += kMinute) {
    const Kpis kpis = transfer.measure_until(time).areas[area];
    ASSERT_GT(std::ranges::min(kpis.activity_shares), -1e-4);
    ASSERT_NEAR(kpis.oee.value(), kpis.activity_shares[0], 1e-4);
    const Duration lag =
        get_working_time(conveyor.run_until(time)) - get_working_time(transfer);
    ASSERT_GE(lag, -kMillisecond) << time;
    ASSERT_LE(lag, 5 * kMinute + kMillisecond) << time;
    if (time % (17 * kMinute) != 0) continue;
    for (TestPlant* plant : {&transfer, &conveyor})
      plant->add_changes(R"({"object":"link","stop_for":"100s"})");
  }
}

TEST(TransitTimeTest, TransferHasTheStatusOfAConveyor) {
  for (const Mode mode : {Mode::kLive, Mode::kForecast}) {
    TestPlant transfer(format_linked_line("transfer"), mode);
    TestPlant conveyor(format_linked_line("conveyor"), mode);
    const ObjectIndex link =
        transfer.get_definition().find_object("link").value();
    for (Duration time = kMinute; time < 8 * kHour; time += kMinute) {
      Snapshot snapshot = transfer.run_until(time).take_snapshot();
      if (mode == Mode::kForecast)
        snapshot = derive_transfer_activities(snapshot);
      ASSERT_EQ(get_status_name(snapshot.objects[link].bytes),
                conveyor.run_until(time).get_status("link"))
          << time;
      if (time % (17 * kMinute) != 0) continue;
      for (TestPlant* plant : {&transfer, &conveyor})
        plant->add_changes(R"({"object":"link","stop_for":"100s"})");
    }
  }
}

// Returns the state of "link" as a read of the live plant or a forecast has it.
nlohmann::json read_link_state(const TestPlant& plant, bool is_forecast) {
  if (!is_forecast) return plant.get_state("link");
  const ObjectIndex link = plant.get_definition().find_object("link").value();
  return convert_state_to_json(
      plant.get_definition(), link,
      derive_parts_in_transit(plant.take_snapshot()).objects[link].bytes);
}

TEST(TransitTimeTest, TransferListsThePartsThatASearchFindsInIt) {
  for (const char* sensors :
       {"", R"({"name":"reader","object":"weld","kind":"body_id"})"}) {
    TestPlant live(format_plant_file(R"(
        {"name":"in","type":"source","interval":"exponential 2m","next":"join"},
        {"name":"doors","type":"source","next":"join"},
        {"name":"join","type":"assembly","cycle_time":"1s","components":["doors"],"next":"oven"},
        {"name":"oven","type":"oven","capacity":1,"dwell_time":"1s","max_dwell_time":"1m","next":"link"},
        {"name":"link","type":"transfer","capacity":6,"travel_time":"5m","next":"weld"},
        {"name":"weld","type":"station","cycle_time":"100s","next":"out"},
        {"name":"out","type":"sink"})",
                                     sensors));
    TestPlant forecast(live.run_until(kHour), 1);
    for (Duration time = kHour + 1; time < 4 * kHour; time += kMinute) {
      for (TestPlant* plant : {&live, &forecast}) {
        const PlantDefinition& definition = plant->get_definition();
        std::multiset<nlohmann::json> expected;
        for (const PartLocation& location :
             list_parts(definition, plant->run_until(time).take_snapshot())) {
          if (definition.objects[location.object].name == "link")
            expected.insert(convert_to_json(definition, location));
        }
        const auto state = read_link_state(*plant, plant == &forecast);
        ASSERT_EQ(state["parts"].get<decltype(expected)>(), expected) << time;
        ASSERT_EQ(state["part_count"], expected.size());
      }
    }
  }
}

TEST(TransitTimeTest, LargeTransferCountsThePartsThatItDoesNotList) {
  for (const Mode mode : {Mode::kLive, Mode::kForecast}) {
    TestPlant plant(format_plant_file(R"(
        {"name":"in","type":"source","interval":"1s","next":"link"},
        {"name":"link","type":"transfer","capacity":1200,"travel_time":"1h","next":"out"},
        {"name":"out","type":"sink"})"),
                    mode);
    const auto state =
        read_link_state(plant.run_until(kHour / 2), mode == Mode::kForecast);
    EXPECT_EQ(state["part_count"], 1200);
    EXPECT_EQ(state["parts"].size(), 100);
  }
}

}  // namespace
}  // namespace twinwarp::plant
