#pragma once

// The accounts of gates: what a counter, a completion bit or an ID reader has
// reported, and what has passed. plant/tracking/reconciliation.h moves the
// parts that make the two equal. Only a live plant has gates.

#include "kernel/reading.h"
#include "plant/state/step.h"
#include "plant/tracking/tracking_hooks.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// After this many parts against a sensor's word, its debt is lasting.
inline constexpr std::uint32_t kLastingDebtCount = 10;

// Whether `reading` would change the gate of `sensor`. A polled level that
// stays the same usually does not.
bool changes_gate(const StateView& state, const SensorDefinition& sensor,
                  const Reading& reading, Duration cycle_time);
void apply_gate_reading(Step& step, const SensorDefinition& sensor,
                        const Reading& reading);

// The parts that passed before `id` are no longer expected to be sighted.
void discard_earlier_passages(Step& step, PartId id);
// Matches the oldest sighting with the passage of `id`.
void confirm_passage(Step& step, PartId id);
// The part `id`, which has passed, is not expected to be sighted.
void discard_passage(Step& step, PartId id);
// `count` of the parts that have passed the gate did not exist.
void uncount_passages(Step& step, std::int64_t count);
void uncount_completions(Step& step, std::int64_t count);
// Gives up one part's evidence.
void discard_evidence(Step& step, GateKind kind);
// Counts a part that a gate's sensor should have reported and did not.
void count_contradiction(Step& step, GateKind kind);

// Sets a timer for each timeout that has none early enough.
void schedule_gate_timeouts(Step& step);
// Releases the gates whose timeout has expired.
void check_gate_timeouts(Step& step);

// Sends kGateStatus.
void notify_gate_dependents(Step& step);
// Handles kGateStatus.
void update_gate_dependent(Step& step, ObjectIndex gate,
                           const Message& message);

}  // namespace twinwarp::plant
