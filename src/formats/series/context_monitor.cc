#include "formats/series/context_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <initializer_list>
#include <string_view>
#include <utility>

#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// Bounds the memory and the work for one sensor.
ContextFields truncate_fields(const ContextFields& fields) {
  constexpr std::size_t kMaxFieldCount = 32;
  constexpr std::size_t kMaxTextBytes = 100;
  ContextFields result;
  for (const auto& [name, value] : fields) {
    if (result.size() == kMaxFieldCount) break;
    result.emplace_back(name.substr(0, kMaxTextBytes),
                        value.substr(0, kMaxTextBytes));
  }
  return result;
}

// An absent field is empty.
std::string_view find_context_value(const ContextFields& fields,
                                    const std::string& name) {
  const auto field =
      std::ranges::find(fields, name, &ContextFields::value_type::first);
  return field == fields.end() ? std::string_view() : field->second;
}

}  // namespace

void ContextMonitor::record_context(const plant::PlantDefinition& plant,
                                    SensorIndex sensor,
                                    const ContextFields& fields) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = first_fields_.try_emplace(sensor);
  ContextFields& first = entry->second;
  if (first == fields) return;
  const ContextFields current = truncate_fields(fields);
  if (is_new) first = current;
  if (first == current) return;
  for (const ContextFields* const side : {&std::as_const(first), &current}) {
    for (const auto& [name, value] : *side) {
      const std::string_view first_value = find_context_value(first, name);
      const std::string_view current_value = find_context_value(current, name);
      if (first_value == current_value ||
          reported_names_.size() == kMaxWarningCount ||
          !reported_names_.insert(name).second) {
        continue;
      }
      warnings_.push_back(fmt::format(
          "sensor=\"{0}\" has values with {1}=\"{2}\" and with {1}=\"{3}\". If "
          "these are two devices, name that field \"device\" and map each with "
          "--tag-map; otherwise give it to --ignore-field (ignore_fields for "
          "line protocol)",
          plant::get_sensor_name(plant, sensor), name, first_value,
          current_value));
    }
  }
}

ContextFields ContextMonitor::get_first_fields(SensorIndex sensor) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = first_fields_.find(sensor);
  return entry == first_fields_.end() ? ContextFields() : entry->second;
}

std::vector<std::string> ContextMonitor::take_warnings() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(warnings_, {});
}

std::size_t ContextMonitor::get_warning_count() const {
  const std::scoped_lock lock(mutex_);
  return reported_names_.size();
}

}  // namespace twinwarp
