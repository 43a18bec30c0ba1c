#include "plant/kpi/losses.h"

#include <gtest/gtest.h>

#include "plant/testing/random_plant.h"

namespace twinwarp::plant {
namespace {

// Samples `plant` each second, which suffices for times in whole seconds.
class LossRecording {
 public:
  LossRecording(const std::string& file, std::string_view changes,
                Duration length)
      : plant_(file, Mode::kForecast), length_(length) {
    plant_.add_changes(changes);
    for (Duration time = 0; time < length; time += kSecond) {
      const Snapshot snapshot = plant_.run_until(time + 1).take_snapshot();
      for (const ObjectState& state : snapshot.objects) {
        statuses_.push_back(derive_loss_status(
            plant_.get_definition(), state.object, state.bytes, time));
      }
    }
  }

  // Returns the seconds that `cause` makes `station` wait, or all stations.
  Duration get_charged_seconds(std::string_view cause, std::string_view station,
                               Duration window_length = kDay) const {
    const Loss loss = get_loss(cause, station, window_length);
    return (loss.starved_time + loss.blocked_time) / kSecond;
  }

  Loss get_loss(std::string_view cause, std::string_view station,
                Duration window_length = kDay) const {
    const PlantDefinition& plant = plant_.get_definition();
    LossAttributor attributor(std::nullopt, plant.find_object(station));
    for (Time begin = 0; begin < length_; begin += window_length) {
      const Time end = std::min(begin + window_length, length_);
      std::vector<LossStatus> statuses;
      for (const LossStatus& status : statuses_) {
        if (status.time >= begin && status.time < end)
          statuses.push_back(status);
      }
      attributor.add_window(plant, {begin, end}, std::move(statuses));
    }
    return attributor.get_losses().at(*plant.find_object(cause));
  }

 private:
  TestPlant plant_;
  Duration length_;
  std::vector<LossStatus> statuses_;
};

constexpr std::string_view kStopOfC =
    R"({"object":"c","stop_for":"600s","after":"1810s"})";

std::string format_station(std::string_view name, std::string_view next,
                           std::string_view fields = R"("cycle_time":"60s")") {
  return fmt::format(R"({{"name":"{}","type":"station",{},"next":[{}]}},)",
                     name, fields, next);
}

TEST(LossesTest, StopIsChargedAtEachStationOfAnUnbufferedLine) {
  const LossRecording line(
      format_plant_file(
          R"({"name":"in","type":"source","next":["a"]},)" +
          format_station("a", R"("b")") + format_station("b", R"("c")") +
          format_station("c", R"("d")") + format_station("d", R"("e")") +
          format_station("e", R"("out")") + R"({"name":"out","type":"sink"})"),
      kStopOfC, kHour);
  for (const char* const station : {"a", "b", "d", "e"})
    EXPECT_EQ(line.get_charged_seconds("c", station), 600) << station;
  EXPECT_EQ(line.get_charged_seconds("c", "c"), 0);
}

TEST(LossesTest, GapKeepsItsCauseThroughALongConveyorAndAcrossWindows) {
  const LossRecording line(
      format_plant_file(
          R"({"name":"in","type":"source","next":["c"]},
             {"name":"belt","type":"conveyor","capacity":99,
              "travel_time":"20m","next":["d"]},)" +
          format_station("c", R"("belt")") + format_station("d", R"("out")") +
          R"({"name":"out","type":"sink"})"),
      kStopOfC, 2 * kHour);
  // The line starts empty, so d first waits 21 minutes for c's first part.
  for (const Duration window_length : {kDay, 7 * kMinute, 11 * kSecond})
    EXPECT_EQ(line.get_charged_seconds("c", "d", window_length), 1260 + 600);
}

TEST(LossesTest, MergeChargesTheStoppedLane) {
  constexpr std::string_view kSlow = R"("cycle_time":"120s")";
  const LossRecording lanes(
      format_plant_file(R"({"name":"in","type":"source","next":["b","c"]},)" +
                        format_station("b", R"("d")", kSlow) +
                        format_station("c", R"("d")", kSlow) +
                        format_station("d", R"("out")") +
                        R"({"name":"out","type":"sink"})"),
      kStopOfC, kHour);
  EXPECT_NEAR(lanes.get_charged_seconds("c", "d"), 300, 60);
}

TEST(LossesTest, MissingComponentIsChargedOnBothSidesOfTheAssembly) {
  const LossRecording line(
      format_plant_file(
          R"({"name":"in","type":"source","next":["a"]},
             {"name":"doors","type":"source","next":["c"]},
             {"name":"join","type":"assembly","cycle_time":"60s",
              "components":["c"],"next":["e"]},)" +
          format_station("a", R"("join")") + format_station("c", R"("join")") +
          format_station("e", R"("out")") + R"({"name":"out","type":"sink"})"),
      kStopOfC, kHour);
  for (const char* const station : {"a", "join", "e"})
    EXPECT_NEAR(line.get_charged_seconds("c", station), 600, 60) << station;
}

TEST(LossesTest, StopOfTheBodyLineIsChargedAtTheFeeder) {
  const LossRecording line(
      format_plant_file(
          R"({"name":"in","type":"source","next":["c"]},
             {"name":"doors","type":"source","next":["feeder"]},
             {"name":"join","type":"assembly","cycle_time":"60s",
              "components":["feeder"],"next":["out"]},)" +
          format_station("c", R"("join")") +
          format_station("feeder", R"("join")", R"("cycle_time":"10s")") +
          R"({"name":"out","type":"sink"})"),
      kStopOfC, kHour);
  EXPECT_NEAR(line.get_charged_seconds("c", "feeder"), 600, 60);
  EXPECT_EQ(line.get_charged_seconds("feeder", "feeder"), 0);
}

TEST(LossesTest, StoppedPoolIsNotSlow) {
  const LossRecording line(
      format_plant_file(
          R"({"name":"in","type":"source","next":["load"]},
             {"name":"c","type":"carrier_pool","count":5},)" +
          format_station("load", R"("unload")",
                         R"("cycle_time":"60s","load_carrier":"c")") +
          format_station("unload", R"("out")",
                         R"("cycle_time":"60s","unload_carrier":true)") +
          R"({"name":"out","type":"sink"})"),
      kStopOfC, kHour);
  EXPECT_NEAR(line.get_charged_seconds("c", "load"), 600, 60);
  EXPECT_EQ(line.get_loss("c", "load").slow_time, 0);
}

// Runs `plant` through `end_time`, and returns the statuses at the start and
// after each instant with an event or a reading, which is in a whole second.
std::vector<LossStatus> record_statuses(TestPlant& plant, Time end_time) {
  std::vector<LossStatus> statuses;
  for (Snapshot snapshot = plant.take_snapshot(); snapshot.time < end_time;) {
    for (const ObjectState& state : snapshot.objects) {
      statuses.push_back(derive_loss_status(
          plant.get_definition(), state.object, state.bytes, snapshot.time));
    }
    Time time = std::min(end_time, (snapshot.time / kSecond + 1) * kSecond);
    for (const Event& event : snapshot.pending_events)
      time = std::min(time, event.time);
    snapshot = plant.run_until(time - kTestStartTime).take_snapshot();
  }
  return statuses;
}

TEST(LossesTest, WaitsEqualTheKpisOfRandomPlants) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RandomPlant random(seed);
    TestPlant plant(random.draw_valid_file());
    const PlantDefinition& definition = plant.get_definition();
    plant.add_readings(
        random.draw_readings(definition, seed % 2 * 100, 2 * kMinute));
    const Snapshot from =
        plant.run_until(random.draw_index(kSecond) + 20 * kSecond)
            .take_snapshot();
    const Interval window = {from.time, from.time + 90 * kSecond};
    const std::vector<LossStatus> statuses = record_statuses(plant, window.end);
    const Snapshot to = plant.take_snapshot();
    for (ObjectIndex index = 0; index < definition.objects.size(); ++index) {
      if (!is_station(definition.objects[index].type)) continue;
      LossAttributor attributor(std::nullopt, index);
      attributor.add_window(definition, window, statuses);
      const auto get_times = [&](const Snapshot& snapshot) {
        Core core = StateView(snapshot.objects[index].bytes).get_core();
        core.accumulate_until(snapshot.time);
        return core.activity_times;
      };
      const KpiCounters first = count_object_kpis(definition, from, index);
      const KpiCounters last = count_object_kpis(definition, to, index);
      for (const auto& [activity, member] :
           {std::pair(Activity::kStarved, &Loss::starved_time),
            std::pair(Activity::kBlocked, &Loss::blocked_time)}) {
        Duration wait = 0;
        for (const Loss& loss : attributor.get_losses()) wait += loss.*member;
        const auto activity_index = static_cast<std::size_t>(activity);
        EXPECT_EQ(wait, get_times(to)[activity_index] -
                            get_times(from)[activity_index])
            << "seed=" << seed << " station=" << index;
        // A KPI counter is rounded down to milliseconds at both ends.
        const Duration kpi_wait =
            (last.activity_milliseconds[activity_index] -
             first.activity_milliseconds[activity_index]) *
            kMillisecond;
        EXPECT_LT(std::abs(wait - kpi_wait), kMillisecond)
            << "seed=" << seed << " station=" << index;
      }
    }
  }
}

}  // namespace
}  // namespace twinwarp::plant
