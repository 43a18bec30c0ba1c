#pragma once

// A buffer without slots must learn of each part from a request. Otherwise it
// keeps a credit of its successor, which blocks the other inputs of a merge. So
// a change to capacity 0 switches its input to CreditMode::kOnRequest until the
// next edit of the plant. Behind an oven, a change from 0 switches it to
// CreditMode::kImmediate, so that the oven can reserve its exit.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Follows a possible change of the capacity of any object.
void update_input_credit_mode(Step& step);

// Handles kRequestMode, whose `flag` selects CreditMode::kImmediate.
void switch_output_credit_mode(Step& step, const Message& message);

}  // namespace twinwarp::plant
