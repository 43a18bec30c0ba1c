#pragma once

#include <optional>

#include "api/api_context.h"

namespace twinwarp {

// Gets nothing for a part that is not in retained history, and the time
// kMinTime for one without a departure record.
using PartSearchHandler =
    std::function<void(std::optional<plant::DepartureLookup>)>;

// Searches as GET /v1/parts/ID does. Requires: the part `id` is absent at the
// committed `time`.
void search_departed_part(ApiContext& context, const Responder& responder,
                          const plant::PartId& id, Time time,
                          PartSearchHandler on_result);

}  // namespace twinwarp
