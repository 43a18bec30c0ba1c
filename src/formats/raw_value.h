#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>

#include "absl/status/statusor.h"
#include "formats/csv/csv_table.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// A value as a format carries it. The sensor's kind decides whether text such
// as "007" is a number, and whether a large integer is an ID.
using RawValue =
    std::variant<Value, std::string_view, std::int64_t, std::uint64_t>;

// Returns the value that `raw` means for `sensor`. Fails if a reading cannot
// hold it exactly, or if the sensor's kind excludes it.
absl::StatusOr<Value> convert_raw_value(const plant::PlantDefinition& plant,
                                        SensorIndex sensor, const RawValue& raw,
                                        const NumberFormat& numbers);

struct TextWithUnit {
  std::string_view number;
  std::string_view unit;
};

// Splits text such as "7.5 kA" or "45%", if `sensor` is analog.
std::optional<TextWithUnit> split_unit(const plant::PlantDefinition& plant,
                                       SensorIndex sensor, const RawValue& raw);

// Whether each reading of `sensor` is an occurrence, which must not be
// repeated.
bool is_event_sensor(const plant::PlantDefinition& plant, SensorIndex sensor);

// Whether `text` is a name for an active fault, such as "Alarm".
bool is_fault_name(std::string_view text);

}  // namespace twinwarp
