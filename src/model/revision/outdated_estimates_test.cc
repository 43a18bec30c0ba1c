// An estimate ends with the objects or the value from which it was derived.

#include <gtest/gtest.h>

#include "model/revision/edited_plant.h"
#include "plant/state/message.h"

namespace twinwarp::plant {
namespace {

nlohmann::json find_estimate(const EditedPlant& plant, std::string_view object,
                             const char* parameter) {
  return plant.get_state(object)["estimates"][parameter]["estimated"];
}

TEST(OutdatedEstimatesTest, RemovedStationEndsTheCycleFactorOfItsLine) {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","next":"clean"},
         {"name":"clean","type":"station","cycle_time":"60s","next":"weld"},
         {"name":"weld","type":"station","cycle_time":"40s","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"count","object":"weld","kind":"counter"})"));
  int count = 0;
  const auto count_jobs = [&](int job_count) {
    for (const int end = count + job_count; count < end; ++count) {
      line.run_for(39 * kSecond);
      line.apply_reading("count", Value::from_number(count));
    }
  };
  count_jobs(900);
  line.get_entry("out")["area"] = "shipping";
  line.apply_file();
  count_jobs(1);
  ASSERT_EQ(find_estimate(line, "clean", "cycle_time"), "40s");

  line.erase_entry("clean");
  line.get_entry("in")["next"] = "weld";
  line.apply_file();
  count_jobs(1);
  EXPECT_EQ(find_estimate(line, "weld", "cycle_time"), nullptr);
  count_jobs(260);
  EXPECT_EQ(find_estimate(line, "weld", "cycle_time"), "40s");
}

TEST(OutdatedEstimatesTest, RemovedLinesSupplyNoCommonFactor) {
  std::string objects;
  std::string sensors;
  const std::vector<std::string> names = {"starved", "a", "b", "c"};
  for (const std::string& name : names) {
    objects += fmt::format(
        R"({1}{{"name":"{0}-in","type":"source",{2}"next":"{0}"}},
           {{"name":"{0}","type":"station","cycle_time":"50s","next":"{0}-out"}},
           {{"name":"{0}-out","type":"sink"}})",
        name, objects.empty() ? "" : ",",
        name == "starved" ? R"("interval":"80s",)" : "");
    sensors +=
        fmt::format(R"({1}{{"name":"{0}","object":"{0}","kind":"counter"}})",
                    name, sensors.empty() ? "" : ",");
  }
  EditedPlant plant(format_plant_file(objects, sensors));
  int step = 0;
  const auto run_lines = [&](std::size_t line_count, int step_count = 800) {
    for (const int end = step + step_count; step < end; ++step) {
      std::vector<Reading> readings;
      for (SensorIndex sensor = 0; sensor < line_count; ++sensor) {
        const int count = sensor == 0 ? step / 2 : step;
        readings.push_back(
            {plant.snapshot.time + 1, sensor, 0, Value::from_number(count)});
      }
      plant.run_for(40 * kSecond, readings);
    }
  };
  run_lines(names.size());
  ASSERT_EQ(find_estimate(plant, "starved", "cycle_time"), "40s");
  // The reports of the lines arrive after the edit.
  const auto is_pending_report = [&](const Event& event) {
    return event.payload.decode<MessageKind>() == MessageKind::kCommonFactors &&
           event.sender == plant.plant->find_object("a");
  };
  while (std::ranges::none_of(plant.snapshot.pending_events, is_pending_report))
    run_lines(names.size(), 1);

  for (const std::string name : {"a", "b", "c"}) {
    plant.erase_entry(name, "sensors");
    for (const char* const suffix : {"-in", "", "-out"})
      plant.erase_entry(name + suffix);
  }
  plant.apply_file();
  run_lines(1);
  EXPECT_EQ(find_estimate(plant, "starved", "cycle_time"), nullptr);
}

TEST(OutdatedEstimatesTest, CorrectedTravelTimeIsNotCorrectedAgain) {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","interval":"100s","next":"load"},
         {"name":"load","type":"station","cycle_time":"20s","next":"belt"},
         {"name":"belt","type":"conveyor","capacity":60,"travel_time":"2000s",
          "next":"unload"},
         {"name":"unload","type":"station","cycle_time":"20s","next":"out"},
         {"name":"out","type":"sink"})",
      R"({"name":"first","object":"load","kind":"body_id"},
         {"name":"last","object":"unload","kind":"body_id"})"));
  std::vector<Reading> readings;
  Time time = line.snapshot.time;
  for (int body = 0; body < 200; ++body) {
    time += (body % 5 == 4 ? 1200 : 100) * kSecond;
    const Value id = Value::from_string(fmt::format("VIN{}", body));
    readings.push_back({time, 0, 0, id});
    readings.push_back({time + 2420 * kSecond, 1, 0, id});
  }
  const auto run_until_gap = [&] {
    std::vector<Reading> due;
    std::ranges::copy_if(readings, std::back_inserter(due), [&](auto reading) {
      return reading.time > line.snapshot.time &&
             reading.time <= line.snapshot.time + 1600 * kSecond;
    });
    std::ranges::sort(due, ReadingOrder());
    line.run_for(1600 * kSecond, due);
  };
  for (int gap = 0; gap < 15; ++gap) run_until_gap();
  ASSERT_EQ(find_estimate(line, "belt", "travel_time"), "40m");

  line.get_entry("belt")["travel_time"] = "40m";
  line.apply_file();
  run_until_gap();
  EXPECT_EQ(find_estimate(line, "belt", "travel_time"), nullptr);
  for (int gap = 0; gap < 15; ++gap) run_until_gap();
  EXPECT_EQ(find_estimate(line, "belt", "travel_time"), "40m");
}

}  // namespace
}  // namespace twinwarp::plant
