#pragma once

#include <memory>
#include <vector>

#include "http/access_control.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

// An inventory takes each listed body from wherever it is, and an order takes
// its ID from any other source.
namespace twinwarp {

struct ApiContext;

void register_area_function(ApiContext& context);

// Fails with kPermissionDenied if `readings` would take a body or an order that
// the committed state has outside the areas of `token`. Requires:
// has_area_limit(token).
void check_area_effects(ApiContext& context, const SharedToken& token,
                        std::shared_ptr<const plant::PlantDefinition> plant,
                        std::vector<Reading> readings,
                        const StatusCallback& done);

}  // namespace twinwarp
