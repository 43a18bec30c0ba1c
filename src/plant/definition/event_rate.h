#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <vector>

#include "absl/status/status.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

// Bounds the events per simulated second of a plant, which a live twin must
// execute and store in real time. See journal/event-rate-limit.md.
namespace twinwarp::plant {

// For one LP, and for the average node.
inline constexpr double kMaxLiveEventRate = 20000;

struct ParameterOverride {
  Parameters parameters;
  bool is_removed = false;
};

// The objects that changes have made differ from the plant file.
using ParameterOverrides = std::map<ObjectIndex, ParameterOverride>;

// Returns for each object the most parts a second that can lastingly pass it.
std::vector<double> bound_part_rates(const PlantDefinition& plant,
                                     const ParameterOverrides& overrides);

// Whether `change`, a result of convert_changes, matters to check_event_rate.
bool affects_event_rate(const Reading& change);

// Applies the result of convert_changes. Returns whether that lets any object
// work or fail faster, or take more parts.
bool apply_rate_changes(const PlantDefinition& plant,
                        std::span<const Reading> changes,
                        ParameterOverrides& overrides);

// Fails with kInvalidArgument, naming the busiest object and its rate, if an LP
// or the whole plant exceeds what `node_count` nodes sustain, or if a
// source could supply more than kMaxInstantSupply parts at once.
absl::Status check_event_rate(const PlantDefinition& plant,
                              const ParameterOverrides& overrides,
                              std::size_t node_count);

}  // namespace twinwarp::plant
