#include "api/events/feed_event.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "api/events/event_text.h"
#include "api/events/lp_observer.h"
#include "plant/state/held_parts.h"
#include "plant/testing/random_plant.h"

namespace twinwarp {
namespace {

using plant::kTestStartTime;
using EventType = FeedEvent::Type;

// Runs a plant one instant at a time, and derives the events of each.
class ObservedPlant {
 public:
  explicit ObservedPlant(const std::string& file)
      : plant_(file),
        version_(plant::unwrap_result(plant::parse_plant(file))),
        snapshot_(plant_.take_snapshot()) {
    add_entries({});
  }

  const PlantVersion& get_version() const { return version_; }
  const Snapshot& get_snapshot() const { return snapshot_; }

  void add_readings(const std::vector<Reading>& readings) {
    plant_.add_readings(readings);
    for (const Reading& reading : readings) reading_times_.insert(reading.time);
  }

  // Returns the events of the next instant, or of none at `end_time`.
  std::vector<FeedEvent> run_next_instant(Time end_time) {
    Time time = end_time;
    if (const auto next = reading_times_.upper_bound(snapshot_.time);
        next != reading_times_.end()) {
      time = std::min(time, *next);
    }
    for (const Event& event : snapshot_.pending_events)
      time = std::min(time, event.time);
    plant_.run_until(time - kTestStartTime);
    add_entries(std::exchange(snapshot_, plant_.take_snapshot()).objects);
    std::vector<FactChange> changes;
    while (observer_.advance_toward(version_, time, changes)) {
    }
    return resolve_events(changes, kMinTime);
  }

 private:
  void add_entries(const std::vector<ObjectState>& previous) {
    for (const ObjectState& state : snapshot_.objects) {
      if (previous.empty() || previous[state.object] != state)
        observer_.add_change(version_, snapshot_.time, state.object,
                             state.bytes);
    }
    for (const Event& event : snapshot_.pending_events) {
      if (event.send_time == snapshot_.time) observer_.add_event(event);
    }
  }

  plant::TestPlant plant_;
  const PlantVersion version_;
  Snapshot snapshot_;
  LpObserver observer_{kTestStartTime};
  std::set<Time> reading_times_;
};

// What a consumer knows.
struct ConsumerState {
  explicit ConsumerState(const ObservedPlant& plant) {
    for (const auto& part :
         plant.get_version().list_parts(plant.get_snapshot()))
      positions.emplace(part.object, part.id);
    for (const auto& [object, bytes] : plant.get_snapshot().objects) {
      statuses.push_back(plant.get_version().get_status_name(bytes));
      const plant::StateView state(bytes);
      sent_counts.push_back(plant::count_sent_parts(state));
      discrepancy_counts.push_back(
          state.copy_record<plant::DiscrepancyRecord>().count);
      alarm_counts.push_back(state.count_records<plant::ActiveSensorRecord>());
    }
  }

  void apply_event(const FeedEvent& event) {
    const bool is_replacement = event.type == EventType::kCorrection &&
                                event.number == FeedEvent::kReplacedId;
    if (event.part != plant::PartId{}) {
      if (event.type == EventType::kDeparted || is_replacement) {
        const auto part = is_replacement ? event.replaced_part : event.part;
        ASSERT_EQ(positions.erase({event.object, part.format_text()}), 1);
      }
      if (event.type == EventType::kEntered || is_replacement) {
        ASSERT_TRUE(
            positions.emplace(event.object, event.part.format_text()).second);
      }
    }
    if (event.type == EventType::kDeparted && event.number != plant::kNoObject)
      ++sent_counts[event.object];
    if (event.type == EventType::kStatus)
      statuses[event.object] = kStatusNames[event.number];
    if (event.type == EventType::kAlarm)
      alarm_counts[event.object] += event.count;
    if (event.type == EventType::kCorrection && !is_replacement)
      discrepancy_counts[event.object] += event.count;
  }

  bool operator==(const ConsumerState&) const = default;

  std::set<std::pair<ObjectIndex, std::string>> positions;
  std::vector<std::string_view> statuses;
  std::vector<std::uint64_t> sent_counts;
  std::vector<std::uint64_t> discrepancy_counts;
  std::vector<std::uint64_t> alarm_counts;
};

TEST(FeedEventTest, ConsumerOfRandomPlantsHasTheStateAfterEachInstant) {
  constexpr Duration kDuration = 2 * kMinute;
  std::map<EventType, int> counts;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    plant::RandomPlant random(seed);
    ObservedPlant plant(random.draw_valid_file());
    plant.add_readings(random.draw_readings(
        plant.get_version().get_definition(), seed % 3 * 100, kDuration));
    ConsumerState consumer(plant);
    for (int step = 0;
         step < 500 && plant.get_snapshot().time < kTestStartTime + kDuration;
         ++step) {
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      // No object holds a part without an ID after the instant.
      std::map<ObjectIndex, int> nameless_counts;
      for (const auto& event :
           plant.run_next_instant(kTestStartTime + kDuration)) {
        ASSERT_NO_FATAL_FAILURE(consumer.apply_event(event));
        ++counts[event.type];
        if (event.part != plant::PartId{}) continue;
        nameless_counts[event.object] +=
            (event.type == EventType::kEntered ? 1 : 0) -
            (event.type == EventType::kDeparted ? 1 : 0);
      }
      ASSERT_THAT(nameless_counts, testing::Each(testing::Pair(testing::_, 0)));
      ASSERT_TRUE(consumer == ConsumerState(plant));
    }
  }
  EXPECT_EQ(counts.size(), 5);
}

TEST(FeedEventTest, ListsTheObjectsThatAPartPassesInZeroTime) {
  ObservedPlant plant(plant::format_plant_file(R"(
      {"name": "in", "type": "source", "interval": "1h", "next": ["weld"]},
      {"name": "weld", "type": "station", "cycle_time": "1m", "initial_parts": 1,
       "next": ["queue"]},
      {"name": "queue", "type": "buffer", "capacity": 4, "next": ["out"]},
      {"name": "out", "type": "sink"})"));
  const plant::PlantDefinition& definition =
      plant.get_version().get_definition();
  std::vector<std::string> steps;
  while (plant.get_snapshot().time < kTestStartTime + 90 * kSecond) {
    for (const auto& event :
         plant.run_next_instant(kTestStartTime + 90 * kSecond)) {
      if (event.part != plant::PartId::generate_id(1, 0)) continue;
      steps.push_back(fmt::format(
          "{} {}", FeedEvent::kTypeNames[static_cast<std::size_t>(event.type)],
          definition.objects[event.object].name));
    }
  }
  EXPECT_THAT(steps, testing::ElementsAre("departed weld", "entered queue",
                                          "departed queue", "entered out",
                                          "departed out"));
}

// Returns the real IDs that leave a line whose one reader sights VIN0 to VIN3.
std::vector<std::string> list_shipped_ids(const std::string& reader_object) {
  ObservedPlant plant(R"({"format": 1, "objects": [
      {"name": "in", "type": "source", "next": ["store"]},
      {"name": "store", "type": "buffer", "capacity": 5, "next": ["check"]},
      {"name": "check", "type": "station", "cycle_time": "20s", "next": ["out"]},
      {"name": "out", "type": "sink"}],
      "sensors": [{"name": "id", "kind": "body_id", "object": ")" +
                      reader_object + "\"}]}");
  Time time = kTestStartTime;
  for (const char* id : {"VIN0", "VIN1", "VIN2", "VIN3"}) {
    time += 5 * kSecond;
    plant.add_readings({{time, 0, 0, Value::from_string(id)}});
  }
  std::vector<std::string> shipped_ids;
  while (plant.get_snapshot().time < time + 30 * kSecond) {
    for (const auto& event : plant.run_next_instant(time + 30 * kSecond)) {
      if (event.type == EventType::kDeparted &&
          event.number == plant::kNoObject && !event.part.is_generated())
        shipped_ids.push_back(event.part.format_text());
    }
  }
  return shipped_ids;
}

TEST(FeedEventTest, RenamedPartDoesNotOvertakeTheOneThatShips) {
  EXPECT_THAT(list_shipped_ids("check"),
              testing::ElementsAre("VIN0", "VIN1", "VIN2", "VIN3"));
}

TEST(FeedEventTest, ShipsTheIdsThatTheSinksReaderSights) {
  EXPECT_THAT(list_shipped_ids("out"),
              testing::ElementsAre("VIN0", "VIN1", "VIN2", "VIN3"));
}

TEST(FeedEventTest, InventoryExchangesPartsExceptInEarlierHistory) {
  using enum FactChange::Kind;
  const plant::PartId withdrawn = plant::PartId::parse_text("VIN2").value();
  const plant::PartId adopted = plant::PartId::parse_text("VIN3").value();
  const std::vector<FactChange> changes = {
      {kTestStartTime, kPart, 1, 0, withdrawn, -1},
      {kTestStartTime, kPart, 1, 0, adopted, 1},
      {kTestStartTime, kDiscrepancy, 1,
       static_cast<std::uint32_t>(plant::Discrepancy::kManualCorrection)}};
  const auto is_event = [](EventType type, plant::PartId part) {
    return testing::AllOf(testing::Field(&FeedEvent::type, type),
                          testing::Field(&FeedEvent::part, part));
  };

  EXPECT_THAT(resolve_events(changes, kTestStartTime - 1),
              testing::ElementsAre(is_event(EventType::kDeparted, withdrawn),
                                   is_event(EventType::kEntered, adopted),
                                   is_event(EventType::kCorrection, {})));
  EXPECT_THAT(resolve_events(changes, kTestStartTime),
              testing::ElementsAre(is_event(EventType::kCorrection, adopted),
                                   is_event(EventType::kCorrection, {})));
}

TEST(FeedEventTest, ConsumerOfALongBufferHasTheStateAfterEachInstant) {
  ObservedPlant plant(plant::format_plant_file(R"(
      {"name": "in", "type": "source", "interval": "700ms", "next": ["store"]},
      {"name": "store", "type": "buffer", "capacity": 200, "initial_parts": 100,
       "next": ["weld"]},
      {"name": "weld", "type": "station", "cycle_time": "1s", "next": ["out"]},
      {"name": "out", "type": "sink"})"));
  ConsumerState consumer(plant);
  constexpr Time kEndTime = kTestStartTime + kMinute;
  while (plant.get_snapshot().time < kEndTime) {
    for (const auto& event : plant.run_next_instant(kEndTime))
      ASSERT_NO_FATAL_FAILURE(consumer.apply_event(event));
    ASSERT_TRUE(consumer == ConsumerState(plant));
  }
}

TEST(EventCursorTest, ParsesOnlyItsOwnTextOfTheSameCluster) {
  const EventCursor cursor = {kTestStartTime, 7};
  const std::string text = format_event_cursor(9, cursor);
  EXPECT_EQ(parse_event_cursor(9, text).value(), cursor);
  EXPECT_TRUE(absl::IsOutOfRange(parse_event_cursor(8, text).status()));
  for (std::size_t size = 0; size < text.size(); ++size) {
    EXPECT_TRUE(absl::IsInvalidArgument(
        parse_event_cursor(9, text.substr(0, size)).status()));
  }
}

}  // namespace
}  // namespace twinwarp
