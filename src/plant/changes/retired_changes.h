#pragma once

// Applies the changes that use spares and sensor slots (model/version2/
// spares.h). No new ones are accepted, but model version 2 may have
// acknowledged some for a time after the upgrade.
//
// To enter the link from U to D, a spare S sends kDivert to U. U gives its end
// of the link, with the credits, to S (kAttach) and tells D (kRelink). All of
// it takes one instant, and no part changes its location.

#include <optional>

#include "plant/definition/parameters.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// If `value` belongs to a change by area or type that selects this inserted
// spare, returns the parameter to set. Requires: is_retired(parameter).
std::optional<Parameter> apply_retired_change(Step& step, Parameter parameter,
                                              const Value& value);

// Handles kDivert, kAttach and kRelink.
void handle_insertion_message(Step& step, const Event& event);

// Returns whether `message` is not for this object. Forwards one that the
// former receiver of an output sent before it learned of an insertion. Drops
// one that speculation delivers to a spare without links.
bool intercept_message(Step& step, const Event& event, const Message& message);

}  // namespace twinwarp::plant
