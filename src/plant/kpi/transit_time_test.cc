#include <gtest/gtest.h>

#include "plant/model/test_plant.h"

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

}  // namespace
}  // namespace twinwarp::plant
