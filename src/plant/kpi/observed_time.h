#pragma once

// The time in which sensors, and not the model, determined the KPIs of an
// object. See journal/observed-share.md.

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

class Step;

// Whether such a sensor reports the jobs, stops or verdicts of its object.
constexpr bool is_kpi_sensor(SensorKind kind) {
  return is_gate(kind) || reports_faults(kind) || kind == SensorKind::kVerdict;
}

// Starts or stops the object's observed time. Call it after the status or the
// set of its KPI sensors may have changed.
void update_observed_time(Step& step);

// Summed over the objects of a scope that have KPI sensors. Only differences
// within one revision of the plant have a meaning.
struct ObservedTime {
  ObservedTime& operator+=(const ObservedTime& other) {
    observed_milliseconds += other.observed_milliseconds;
    in_service_milliseconds += other.in_service_milliseconds;
    return *this;
  }

  std::int64_t observed_milliseconds = 0;
  std::int64_t in_service_milliseconds = 0;
};
using ObservedTimes = std::map<AreaIndex, ObservedTime>;

// Counts only `object`, if it is given.
ObservedTimes count_observed_times(const PlantDefinition& definition,
                                   const Snapshot& snapshot,
                                   std::optional<ObjectIndex> object);

// Returns the KPI observed_share of `area`, or of all areas. Returns nothing if
// no object with KPI sensors was in service.
std::optional<double> derive_observed_share(const ObservedTimes& from,
                                            const ObservedTimes& to,
                                            std::optional<AreaIndex> area);

// Adds observed_share to the object, or else to the plant and the areas, of
// `report`, which has the form of GET /v1/kpis.
void add_observed_shares(const PlantDefinition& definition,
                         const ObservedTimes& from, const ObservedTimes& to,
                         nlohmann::json& report);

}  // namespace twinwarp::plant
