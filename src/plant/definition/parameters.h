#pragma once

// The implicit sensors of an object, and the meaning of their values.

#include <array>
#include <string_view>
#include <variant>

#include "absl/status/statusor.h"
#include "kernel/reading.h"
#include "plant/definition/sensors.h"
#include "plant/orders/order_values.h"
#include "plant/state/part_id.h"

namespace twinwarp::plant {

// The values are part of the stored format: append only.
enum class Parameter : std::uint32_t {
  kFork,
  kStopFor,
  kCycleTime,
  kInterval,
  kTravelTime,
  kDwellTime,
  kMtbf,
  kMttr,
  kCapacity,
  kCount,
  kBatchSize,
  kReworkRate,
  kScrapRate,
  kCalendar,
  kOvertime,
  kVariantMix,
  kColorMix,
  kWatch,
  kInsert,
  kRemove,
  kAddSensor,
  kRemoveSensor,
  kSelection,
  kSelectedValue,
  kOrder,
  kInventory,
  kMovePart,
  kRemovePart,
  kThreshold,
  kDue,
  kRepairPriority,
  kRemainingRepairTime,
};
inline constexpr std::array<std::string_view, 32> kParameterNames = {
    "fork",
    "stop_for",
    "cycle_time",
    "interval",
    "travel_time",
    "dwell_time",
    "mtbf",
    "mttr",
    "capacity",
    "count",
    "batch_size",
    "rework_rate",
    "scrap_rate",
    "calendar",
    "overtime",
    "variant_mix",
    "color_mix",
    "watch",
    "insert",
    "remove",
    "add_sensor",
    "remove_sensor",
    "selection",
    "selected_value",
    "order",
    "inventory",
    "move_part",
    "remove_part",
    "threshold",
    "due",
    "repair_priority",
    "remaining_repair_time"};

inline constexpr SensorIndex kSensorsPerObject = 32;
static_assert(kParameterNames.size() <= kSensorsPerObject);

constexpr SensorIndex get_parameter_sensor(ObjectIndex object,
                                           Parameter parameter) {
  return kFirstParameterSensor + object * kSensorsPerObject +
         static_cast<SensorIndex>(parameter);
}
// These require is_parameter_sensor(sensor).
constexpr ObjectIndex get_parameter_object(SensorIndex sensor) {
  return (sensor - kFirstParameterSensor) / kSensorsPerObject;
}
constexpr Parameter get_parameter(SensorIndex sensor) {
  return static_cast<Parameter>(sensor % kSensorsPerObject);
}

struct Selection {
  bool matches(const ObjectDefinition& object) const {
    return object.is_declared() && object.area == area.value_or(object.area) &&
           object.type == type.value_or(object.type);
  }

  std::optional<AreaIndex> area;
  std::optional<ObjectType> type;
};

// Whether only the readings of model versions 1 and 2 have `parameter`.
constexpr bool is_retired(Parameter parameter) {
  return parameter == Parameter::kInsert ||
         parameter == Parameter::kAddSensor ||
         parameter == Parameter::kSelection ||
         parameter == Parameter::kSelectedValue;
}

// Whether a change of `parameter` for a whole area applies to `type`. Conveyors
// and ovens keep running outside the shifts.
constexpr bool is_area_parameter(ObjectType type, Parameter parameter) {
  return parameter != Parameter::kCalendar || follows_shifts(type);
}

// Whether users can set `parameter` on `object`, which excludes kFork and
// kThreshold. A spare has the parameters of every type that it could become.
bool has_parameter(const ObjectDefinition& object, Parameter parameter);

struct StopChange {
  Duration duration = 0;
};
struct RepairPriorityChange {
  std::uint32_t priority = 0;
};
struct RepairTimeChange {
  Duration remaining_time = 0;
};
struct WeightChange {
  // As for WeightRecord.
  std::uint32_t key = 0;
  double weight = 0;
};
// From the value "true" or "false".
struct RemovalChange {
  bool is_removed = true;
};
// From "SENSOR true" or "SENSOR false"; SENSOR is an index.
struct SensorRemovalChange {
  SensorIndex sensor = 0;
  bool is_removed = true;
};
// The travel time of a transfer, which is not in Parameters.
struct TransferTimeChange {
  Duration travel_time = 0;
};
inline constexpr std::uint32_t kMaxInventoryObjectPartCount = 2000;
// An inventory is its number of parts, followed by their IDs at the same time.
struct PartCorrection {
  Parameter parameter = Parameter::kInventory;
  std::uint32_t part_count = 0;
  // Zero for the number of parts.
  PartId id;
};
// Like PartId::parse_text, but leaves room for later serial numbers.
std::optional<PartId> parse_correctable_id(std::string_view text);

// The new parameters, or a change to something else. A PartId is to be watched.
using ParameterChange =
    std::variant<Parameters, StopChange, WeightChange, PartId, RemovalChange,
                 SensorRemovalChange, OrderChange, TransferTimeChange,
                 PartCorrection, DueChange, RepairPriorityChange,
                 RepairTimeChange>;

// Interprets `value`, which may be relative to `current`, or to the input link
// of a transfer. Whether it fails depends on neither. Requires:
// has_parameter(object, parameter).
absl::StatusOr<ParameterChange> interpret_change(const PlantDefinition& plant,
                                                 const ObjectDefinition& object,
                                                 Parameters current,
                                                 Parameter parameter,
                                                 const Value& value);

// Returns the parameters of `next`, an edit of `former`. A value of `overrides`
// stays if both have its parameter, unless the edit changes it too. The
// calendar is that of `next`.
Parameters merge_overrides(const ObjectDefinition& former,
                           const ObjectDefinition& next,
                           const Parameters& overrides);

}  // namespace twinwarp::plant
