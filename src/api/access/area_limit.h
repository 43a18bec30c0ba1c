#pragma once

#include <span>

#include "http/access_control.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

// `token` is null on a cluster without tokens. Thread-safe.
namespace twinwarp {

inline bool has_area_limit(const SharedToken& token) {
  return token && !token->areas.empty();
}

// Whether the object of `sensor` is in one of the areas of `token`.
bool may_write_sensor(const SharedToken& token,
                      const plant::PlantDefinition& plant, SensorIndex sensor);

// Requires: !may_write_sensor(token, plant, sensor).
std::string describe_area_refusal(const Token& token,
                                  const plant::PlantDefinition& plant,
                                  SensorIndex sensor);

// Fails with kPermissionDenied unless `token` may write all `readings`.
absl::Status check_area_limit(const SharedToken& token,
                              const plant::PlantDefinition& plant,
                              std::span<const Reading> readings);

}  // namespace twinwarp
