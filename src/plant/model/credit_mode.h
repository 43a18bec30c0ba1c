#pragma once

// A buffer without slots must learn of each part from a request. Otherwise it
// keeps a credit of its successor, which blocks the other inputs of a merge. So
// a change to capacity 0 switches its input to CreditMode::kOnRequest until the
// next edit of the plant.

#include "plant/model/step.h"

namespace twinwarp::plant {

// Follows a possible change of the capacity of any object.
void update_input_credit_mode(Step& step);

// Handles kRequestMode.
void switch_output_to_requests(Step& step, std::size_t output);

}  // namespace twinwarp::plant
