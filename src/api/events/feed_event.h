#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "api/events/fact_change.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// One entry of the event feed. Trivially copyable.
struct FeedEvent {
  // In the order of kTypeNames.
  enum class Type : std::uint32_t {
    // `number` is the object at the other end of the link, or kNoObject.
    kEntered,
    kDeparted,
    // `number` is an index in kStatusNames.
    kStatus,
    // `number` is a sensor.
    kAlarm,
    // `number` is a plant::Discrepancy, or kReplacedId.
    kCorrection,
    // Only in responses.
    kProgress,
  };
  static constexpr std::array<std::string_view, 6> kTypeNames = {
      "entered", "departed", "status", "alarm", "correction", "progress"};
  // The part that was `replaced_part` is now `part`.
  static constexpr std::uint32_t kReplacedId = 0xffffffff;

  bool operator==(const FeedEvent&) const = default;

  Time time = 0;
  // Among all events of the plant at `time`.
  std::uint32_t index = 0;
  Type type = Type::kEntered;
  ObjectIndex object = 0;
  std::uint32_t number = plant::kNoObject;
  // For kAlarm, 1 if it begins. For a discrepancy, how many occurred.
  std::int64_t count = 0;
  // Zero for none.
  plant::PartId part;
  plant::PartId replaced_part;
};

// Returns the events in their one order. `changes` are all those of the whole
// plant at their times. Stored cursors depend on the result, so a release must
// not change it for history that an earlier one has committed. Model
// version 6 or later applies after `version_6_time`.
std::vector<FeedEvent> resolve_events(std::vector<FactChange> changes,
                                      Time version_6_time);

}  // namespace twinwarp
