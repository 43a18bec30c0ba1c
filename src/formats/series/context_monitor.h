#pragma once

#include <cstddef>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// The names and values of the fields beside a value that do not select its
// sensor.
using ContextFields = std::vector<std::pair<std::string, std::string>>;

// Warns once for each field that differs between two values of one sensor. Such
// a field may be context, like "shift", or name two devices, like "gun"; the
// input does not show which. Thread-safe.
class ContextMonitor {
 public:
  // Field names come from the input, so further ones get no warning.
  static constexpr std::size_t kMaxWarningCount = 200;

  void record_context(const plant::PlantDefinition& plant, SensorIndex sensor,
                      const ContextFields& fields);

  // Returns those of the first value of `sensor`.
  ContextFields get_first_fields(SensorIndex sensor) const;

  // Returns the warnings since the last call.
  std::vector<std::string> take_warnings();

  // Includes those that take_warnings has returned.
  std::size_t get_warning_count() const;

 private:
  mutable std::mutex mutex_;
  // Of each sensor's first value; see truncate_fields.
  absl::flat_hash_map<SensorIndex, ContextFields> first_fields_;
  absl::flat_hash_set<std::string> reported_names_;
  std::vector<std::string> warnings_;
};

}  // namespace twinwarp
