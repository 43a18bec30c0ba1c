#pragma once

// The contents and outputs that a plant's sensors do not determine, with bounds
// from gate counts and capacities. See journal/undetermined-values.md.

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Of an object with a gate, changed parameters or an UnexplainedGainRecord.
// Trivially copyable.
struct FlowSample {
  ObjectIndex object = 0;
  std::uint32_t capacity = 0;
  // The passages that the gate has reported, and those in the twin.
  std::int64_t sensor_count = 0;
  std::int64_t admitted_count = 0;
  std::uint32_t has_closed_gate = 0;
  std::uint32_t has_scrap_rate = 0;
  Time unexplained_gain_time = kMinTime;
};

std::vector<FlowSample> list_flow_samples(const PlantDefinition& definition,
                                          const Snapshot& snapshot);

// Returns the fields "undetermined" and "undetermined_count" for the contents
// at `to` and the outputs since `from`, which is at `start_time`. If `from` is
// empty, only capacities give bounds.
nlohmann::json describe_undetermined_values(const PlantDefinition& definition,
                                            Time start_time,
                                            std::span<const FlowSample> from,
                                            std::span<const FlowSample> to);
// Likewise for the contents alone, with the capacities of the plant file.
nlohmann::json describe_undetermined_contents(
    const PlantDefinition& definition);

}  // namespace twinwarp::plant
