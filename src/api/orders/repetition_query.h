#pragma once

#include <cstdint>
#include <span>

#include "api/api_context.h"
#include "kernel/reading.h"

namespace twinwarp {

void register_repetition_function(ApiContext& context);

// Returns the query that checks the orders among `readings`; it has no LPs if
// none needs a check. Thread-safe.
PlantQuery create_repetition_query(const plant::PlantDefinition& plant,
                                   std::span<const Reading> readings);

// Calls `done` with the number of orders that repeat ended ones at the commit
// point, or with kAlreadyExists if they may be repetitions as well as new.
void query_repetitions(ApiContext& context, const Responder& responder,
                       PlantQuery query, Callback<std::uint32_t> done);

}  // namespace twinwarp
