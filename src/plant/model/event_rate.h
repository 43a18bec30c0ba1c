#pragma once

#include <cstddef>
#include <map>
#include <span>

#include "absl/status/status.h"
#include "kernel/reading.h"
#include "plant/model/definition.h"

// Bounds the events per simulated second of a plant, which a live twin must
// execute and store in real time. See journal/event-rate-limit.md.
namespace twinwarp::plant {

// For one LP, and for the average node.
inline constexpr double kMaxLiveEventRate = 20000;

// The objects whose parameters differ from those of the plant file.
using ParameterOverrides = std::map<ObjectIndex, Parameters>;

// Applies the result of convert_changes. Returns whether that lets any object
// work or fail faster.
bool apply_rate_changes(const PlantDefinition& plant,
                        std::span<const Reading> changes,
                        ParameterOverrides& overrides);

// Fails with kInvalidArgument, naming the busiest object and its rate, if an LP
// or the whole plant exceeds what `node_count` nodes sustain.
absl::Status check_event_rate(const PlantDefinition& plant,
                              const ParameterOverrides& overrides,
                              std::size_t node_count);

}  // namespace twinwarp::plant
