#pragma once

// The jobs of a sink with a closed reader are its sightings, plus the lost
// reads that other sensors prove. See journal/sink-reader.md.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Tells Section::supplied_sink that this gate has reported `count` parts.
void report_sink_supply(Step& step, std::int64_t count);
// Handles kSinkSupply.
void add_sink_supply(Step& step, std::int64_t count);
// Called at a reader's first reading, after `passage_count` parts. Unless that
// many would have released its gate, they count as unsighted.
void begin_sink_output(Step& step, std::size_t passage_count);
// Called before a sighting confirms the passage of `id`.
void measure_sighting_lag(Step& step, PartId id);
// The ID sequence suggests that the body `id` has passed this reader unread.
void count_unread_job(Step& step, PartId id);
// This reader has sighted `id`, which so has not passed it before.
void revoke_unread_job(Step& step, PartId id);
// Withdraws or adds shipments until their total equals the evidence. Requires:
// the object is a sink of a live plant.
void settle_sink_output(Step& step);

// For the recall of a body that an inventory has counted as shipped. The reader
// was not closed then, so its total of jobs includes that body.
void revoke_inferred_job(Step& step);

}  // namespace twinwarp::plant
