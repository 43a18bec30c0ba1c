#include "plant/kpi/losses.h"

#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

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
        statuses_.push_back(
            derive_loss_status(plant_.get_definition(), state, time));
      }
    }
  }

  // Returns the seconds that `cause` makes `station` wait, or all stations.
  Duration get_charged_seconds(std::string_view cause, std::string_view station,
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
    const Loss& loss = attributor.get_losses().at(*plant.find_object(cause));
    return (loss.starved_time + loss.blocked_time) / kSecond;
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

}  // namespace
}  // namespace twinwarp::plant
