#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "absl/strings/string_view.h"

namespace twinwarp::plant {

// The spellings in a plant file, in the order of the enumerators.
inline constexpr std::array<std::string_view, 14> kTypeNames = {
    "source",     "sink",      "station",      "robot",    "assembly",
    "inspection", "buffer",    "conveyor",     "transfer", "oven",
    "agv",        "agv_fleet", "carrier_pool", "crew"};
inline constexpr std::array<std::string_view, 10> kSensorKindNames = {
    "analog",   "fault", "running", "cycle_complete", "counter",
    "presence", "count", "body_id", "verdict",        "agv_position"};
inline constexpr std::array<std::string_view, 3> kAlarmEffectNames = {
    "slow", "stop", "rework"};
inline constexpr std::array<std::string_view, 2> kSignalModeNames = {"level",
                                                                     "event"};
inline constexpr std::array<std::string_view, 5> kRoutingNames = {
    "first_free", "round_robin", "percentage", "variant", "color"};

// Returns the index of `name` in `names`, converted to `Index`.
template <typename Index, typename Names>
std::optional<Index> find_name(const Names& names, std::string_view name) {
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) return std::nullopt;
  return static_cast<Index>(match - names.begin());
}

inline absl::string_view convert_to_absl(std::string_view text) {
  return {text.data(), text.size()};
}

}  // namespace twinwarp::plant
