#pragma once

// Counters give flows, not contents: the number of parts between two gates is
// an estimate, which evidence corrects in both directions.

#include "plant/state/step.h"
#include "plant/tracking/tracking_hooks.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// On a counter: an inventory has listed its whole section, so that holds no
// unknown initial parts.
struct ListedSectionRecord {
  static constexpr RecordKind kKind = RecordKind{298};

  std::uint64_t reserved = 0;
};

// Whether the section before this gate may hold parts that the model lacks.
bool is_content_undetermined(const Step& step, GateKind kind);
// Whether the counter here has adopted the parts of a section that the model
// started empty. Those are a lower bound, because a queue only shows when it
// drains.
bool may_hide_initial_queue(const Step& step);

// Returns the modeled time that a part can plausibly have saved on its way to
// this gate.
Duration get_max_skipped_time(const Step& step);

// Whether a section that turns out too empty has given up another one's
// surplus.
bool can_move_surplus(const Step& step);

// Whether this counter, whose finished part finds no space before the next
// gate, has more likely let it pass early than that part has vanished.
bool is_counter_ahead_of_ids(const Step& step);

// Appends a new part, which is adopted unless this object is a source.
void enter_part(Step& step, PartId id);

// Withdraws up to `max_count` parts without a real ID, newest first. Returns
// their number.
std::int64_t withdraw_anonymous_parts(Step& step, std::int64_t max_count);

// Likewise for the parts that are in transit to this transfer.
std::int64_t withdraw_anonymous_arrivals(Step& step, std::int64_t max_count);

// Called when evidence withdraws a part from the section here (`count` is 1),
// or adds one (-1). If a guessed flow is the cause, corrects that flow.
void balance_content(Step& step, int count, const PartId& id = {});

// Revokes `count` shipments of this sink, or adds jobs if it is negative.
void recall_shipments(Step& step, std::int64_t count);
// Handles kRecall.
void correct_shipments(Step& step, const Message& message);

// Handles the reading of a presence or count sensor.
void apply_occupancy(Step& step, SensorIndex sensor, const Value& value);
void handle_debounce_timer(Step& step, SensorIndex sensor);
void handle_level_probe(Step& step, Message probe);

// Maintains the LevelMismatchRecord, and corrects a mismatch that lasts. A
// sensor that reports changes is silent while only the model's content drifts.
void check_level_mismatch(Step& step);

// Ends a MissingPartsRecord whose surplus cannot be pushed on: withdraws the
// oldest parts, whatever their IDs. A later sighting adopts such a body again.
void withdraw_surplus_bodies(Step& step);

// Serves the MissingPartsRecord. Returns false while a sender has a credit.
bool enter_missing_parts(Step& step);

}  // namespace twinwarp::plant
