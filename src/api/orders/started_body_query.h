#pragma once

#include <vector>

#include "api/api_context.h"
#include "api/orders/started_order.h"

namespace twinwarp {

// The body of a started order that no reader has identified. Trivially
// copyable.
struct StartedBody {
  plant::PartId id;
  ProvisionalIdRange range;
  // The part that stands for the body, or else the one with which it started.
  plant::PartId provisional_id;
  std::uint64_t is_present = 0;
};

void register_started_body_functions(ApiContext& context);

// Finds those of `ids` that are such bodies at the committed `time`.
void query_started_bodies(
    ApiContext& context, const Responder& responder,
    const std::vector<plant::PartId>& ids, Time time,
    const std::function<void(std::vector<StartedBody>)>& on_success);

}  // namespace twinwarp
