#pragma once

// Moves parts and identities until this object's gates have no unmatched
// evidence.

#include "plant/model/step.h"
#include "plant/model/tracking_hooks.h"

namespace twinwarp::plant {

// Handles the messages from kLookupReply on.
void handle_tracking_message(Step& step, const Event& event,
                             const Message& message);

}  // namespace twinwarp::plant
