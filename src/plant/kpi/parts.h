#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// Trivially copyable. The totals of disjoint snapshots add up to their union's.
struct PartTotals {
  PartTotals& operator+=(const PartTotals& other);
  bool operator==(const PartTotals&) const = default;

  // Components count with their assembly. For a whole plant,
  // entered = present + shipped + scrapped + withdrawn.
  std::uint64_t entered = 0;
  std::uint64_t present = 0;
  std::uint64_t shipped = 0;
  std::uint64_t scrapped = 0;

  // Included in `entered` and in `present`, respectively. Only model version 1
  // has unlocated parts.
  std::uint64_t adopted = 0;
  std::uint64_t unlocated = 0;
  std::uint64_t handoff_count = 0;
  std::uint64_t discrepancy_count = 0;
  std::uint64_t failed_object_count = 0;
  // Parts that only the model had supplied. The stored what-if
  // results of model versions 1 and 2 end before it.
  std::uint64_t withdrawn = 0;
  // The objects of a forecast that have estimated parameters.
  std::uint64_t estimated_object_count = 0;
};

PartTotals count_parts(const PlantDefinition& definition,
                       const Snapshot& snapshot);

// The parts that left the plant because they could not move. They count as
// withdrawn, or before model version 3 as scrapped.
std::uint64_t count_unaccounted_parts(const Snapshot& snapshot);

// Returns {"entered", "present", "shipped", "scrapped", "withdrawn"}.
nlohmann::json convert_to_json(const PartTotals& totals);

struct PartLocation {
  std::string id;
  // The object that holds the part, or to which it is in transit.
  ObjectIndex object = 0;
  // When the part left `previous_object`, or else entered the plant.
  Time arrival_time = 0;
  // The location at arrival_time - 1, or kNoObject if the part did not exist.
  // Objects that it passed in zero time are skipped.
  ObjectIndex previous_object = kNoObject;
  // Indexes in PlantDefinition::variants and PlantDefinition::colors.
  std::uint8_t variant = 0;
  std::uint8_t color = 0;
  // 1 plus the number of components joined to it.
  std::uint32_t unit_count = 1;
  bool is_in_transit = false;
  bool is_unlocated = false;
  bool is_adopted = false;
  bool is_overdue = false;
  bool needs_rework = false;
};

nlohmann::json convert_to_json(const PlantDefinition& definition,
                               const PartLocation& location);

// Returns the parts in the states and pending events of `snapshot`.
std::vector<PartLocation> list_parts(const PlantDefinition& definition,
                                     const Snapshot& snapshot);

std::optional<PartLocation> find_part(const PlantDefinition& definition,
                                      const Snapshot& snapshot,
                                      std::string_view id);

// What the home object of an ID knows about its leaving the plant. Trivially
// copyable.
struct DepartureLookup {
  // kMinTime if it has no record.
  Time time = kMinTime;
  // If the ID left at or before this time, the state at this time tells when.
  Time eviction_time = kMinTime;
  ObjectIndex object = 0;
  DepartureReason reason = DepartureReason::kShipped;
};

// Requires: `snapshot` holds the home object of `id`.
DepartureLookup find_departure(const PlantDefinition& definition,
                               const Snapshot& snapshot, const PartId& id);

struct Departure {
  std::string id;
  // A sink, an inspection that scrapped the part or an assembly that joined it.
  ObjectIndex object = 0;
  Time time = 0;
};

// Returns the parts named by a "watch" change that have left the plant.
std::vector<Departure> list_departures(const PlantDefinition& definition,
                                       const Snapshot& snapshot);

}  // namespace twinwarp::plant
