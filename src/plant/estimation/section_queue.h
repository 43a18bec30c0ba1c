#pragma once

// The IDs give the number of parts in a reader's section, but not where they
// wait. They wait before its slowest line. If the model is faster than that
// line, they pass it and wait before the reader, so the line pauses.

#include "plant/estimation/records.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// Called for each sighting after the first survey. Returns whether a queue
// proves that the section runs at its own pace until the next sighting.
bool observe_section_queue(Step& step, double mean_interval);
// Whether this kSupplyQuery is for handle_section_probe.
bool is_section_probe(const Event& event);
void handle_section_probe(Step& step, const Event& event);

}  // namespace twinwarp::plant
