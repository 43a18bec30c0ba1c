#pragma once

// Counters give flows, not contents: the number of parts between two gates is
// an estimate, which evidence corrects in both directions.

#include "plant/model/step.h"
#include "plant/model/tracking_hooks.h"
#include "plant/model/tracking_records.h"

namespace twinwarp::plant {

// Whether the section before this gate may hold parts that the model lacks.
bool is_content_undetermined(const Step& step, GateKind kind);

// Returns the modeled time that a part can plausibly have saved on its way to
// this gate.
Duration get_max_skipped_time(const Step& step);

// Whether this counter, whose finished part finds no space before the next
// gate, has more likely let it pass early than that part has vanished.
bool is_counter_ahead_of_ids(const Step& step);

// Appends a new part, which is adopted unless this object is a source.
void enter_part(Step& step, PartId id);

// Handles kRecall.
void correct_shipments(Step& step, const Message& message);

// Handles the reading of a presence or count sensor.
void apply_occupancy(Step& step, SensorIndex sensor, const Value& value);
void handle_debounce_timer(Step& step, SensorIndex sensor);

// Serves the MissingPartsRecord. Returns false while a sender has a credit.
bool enter_missing_parts(Step& step);

}  // namespace twinwarp::plant
