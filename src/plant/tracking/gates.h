#pragma once

// The accounts of gates: what a counter, a completion bit or an ID reader has
// reported, and what has passed. plant/tracking/reconciliation.h moves the
// parts that make the two equal. Only a live plant has gates.

#include "kernel/reading.h"
#include "plant/model/step.h"
#include "plant/tracking/records.h"

namespace twinwarp::plant {

// After this many parts against a sensor's word, its debt is lasting.
inline constexpr std::uint32_t kLastingDebtCount = 10;

// Returns null unless the gate exists and is closed.
inline const GateRecord* find_closed_gate(const StateView& state,
                                          GateKind kind) {
  if (!state.get_core().has_tracking_flag(kIsTracked)) return nullptr;
  const auto* const gate = state.find_record<GateRecord>(kind);
  return gate != nullptr && gate->is_closed() ? gate : nullptr;
}

// Whether this source supplies only the bodies that it reads. Unlike other
// gates, it does so before its first reading too.
bool is_gated_source(const Step& step);

// Whether `reading` would change the gate of `sensor`. A polled level that
// stays the same usually does not.
bool changes_gate(const StateView& state, const SensorDefinition& sensor,
                  const Reading& reading, Duration cycle_time);
void apply_gate_reading(Step& step, const SensorDefinition& sensor,
                        const Reading& reading);

// Called when the job at position 0 is due. Returns whether it may end; if not,
// it awaits its reading.
bool accept_completion(Step& step);
// Counts a job that ends with or without evidence. `is_pulled` is whether
// evidence from downstream ends it.
void count_completion(Step& step, bool is_pulled);

// Counts a part that passes this object's reader.
void count_passage(Step& step, PartId id);
// Matches the oldest sighting with the passage of `id`. Parts that passed
// before it are no longer expected to be sighted.
void confirm_passage(Step& step, PartId id);
// The part `id`, which has passed, is not expected to be sighted.
void write_off_passage(Step& step, PartId id);
// Gives up one part's evidence.
void discard_evidence(Step& step, GateKind kind);
// Counts a part that a gate's sensor should have reported and did not.
void count_contradiction(Step& step, GateKind kind);

// Releases the gates whose timeout has expired.
void check_gate_timeouts(Step& step);

// Handles kGateStatus.
void update_gate_dependent(Step& step, ObjectIndex gate,
                           const Message& message);
// Whether a closed gate reports what this object would sample for `output`; see
// GateDependent.
bool has_closed_dependency(const Step& step, std::size_t output);

// Erases the gates whose sensors have been removed.
void erase_removed_gates(Step& step);
// Turns the object of a live plant into that of a forecast.
void end_tracking(Step& step);

}  // namespace twinwarp::plant
