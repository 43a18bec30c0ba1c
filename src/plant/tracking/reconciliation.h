#pragma once

// Moves parts and identities until this object's gates have no unmatched
// evidence.

#include "plant/state/step.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

// Handles the messages from kLookupReply on.
void handle_tracking_message(Step& step, const Event& event,
                             const Message& message);

}  // namespace twinwarp::plant
