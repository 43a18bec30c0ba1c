#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <tuple>

#include "kernel/event.h"
#include "plant/state/part_id.h"

namespace twinwarp {

inline constexpr std::array<std::string_view, 8> kStatusNames = {
    "working", "starved",   "blocked", "down",
    "setup",   "off_shift", "failed",  "removed"};

// A fact about one object has become true or false, or a counter has risen.
// Changes with equal keys add up, so a part that an object holds before and
// after an instant has none.
struct FactChange {
  enum class Kind : std::uint64_t {
    // The object holds `part`.
    kPart,
    // The count of the parts that it has sent to the object `number`.
    kHandOff,
    // `number` is an index in kStatusNames.
    kStatus,
    // `number` is a sensor.
    kAlarm,
    // The count of its discrepancies. The last is of the plant::Discrepancy
    // `number`, and involves `part`.
    kDiscrepancy,
    // It has shipped a body with the real ID `part`. The ID's home reports it.
    kShipment,
  };

  auto get_key() const {
    return std::tuple(time, kind, object, number, part.high, part.low);
  }

  Time time = 0;
  Kind kind = Kind::kPart;
  ObjectIndex object = 0;
  std::uint32_t number = 0;
  plant::PartId part;
  std::int64_t count = 1;
};

}  // namespace twinwarp
