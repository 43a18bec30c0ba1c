#pragma once

// The calls by which the flow of parts informs and consults sensor tracking.
// plant/tracking builds on plant/flow, which knows only this interface of it.

#include <algorithm>

#include "plant/resources/availability.h"
#include "plant/state/step.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// Returns the parts that count as having left by `output`. It never falls.
inline std::int64_t count_departures(const StateView& state,
                                     std::size_t output) {
  const auto count =
      static_cast<std::int64_t>(state.get_outputs()[output].sent_count);
  if (!state.get_core().has_tracking_flag(kHasWithdrawnJobs)) return count;
  const auto jobs = state.copy_record<WithdrawnJobsRecord>(output);
  return std::max(count - jobs.count, jobs.departure_count);
}

// Defined in plant/estimation/estimates.cc.

// Called when a forecast begins. With `uses_estimates`, they replace the
// modeled parameters.
void end_estimation(Step& step, bool uses_estimates);

// Defined in plant/estimation/line_survey.cc.

// Called when the part at `position` passes this object's completion gate, or
// its reader if it has no such gate.
void observe_counted_part(Step& step, std::uint32_t position);
// Ends each event of an object with the flag kIsInLine.
void report_line_status(Step& step);
// Sends the values that changes have set to the nearest counters.
void notify_neighbor_counters(Step& step);

// Defined in plant/estimation/observations.cc.

// Called after a `stop_for` has changed StoppageRecord::stop_until.
void observe_planned_stop(Step& step);
// Called after sensors may have been removed.
void erase_removed_fault_signals(Step& step);
// Called after an edit. Discards the values of neighbors that differ from the
// plant file; those that a change has set are sent again.
void erase_outdated_neighbors(Step& step);
// Called after a change or an edit. Discards what was observed of the values
// that differ from `former` and `former_parameters`.
void revise_observations(Step& step, const ObjectDefinition& former,
                         const Parameters& former_parameters);

// Defined in plant/inventory/gate_settlement.cc.

// `count` of the parts that have arrived did not exist, or if it is negative,
// that many more did. Returns those that no census since `start_time` has
// corrected here; see CensusGainRecord.
std::int64_t absorb_census_gains(Step& step, std::int64_t count,
                                 Time start_time);

// Defined in plant/tracking/contents.cc.

// Whether a count sensor reports more parts than this object has. Only a search
// then takes one out.
bool is_below_reported_level(const Step& step);
// Whether it reports fewer, and this store behind an inspection has identified
// bodies. The model's loop is then too fast, so only a search brings a part.
bool is_above_reported_level(const Step& step);

// Defined in plant/tracking/corrections.cc.

// Called when an inspection ends. If its verdict sensor has not reported for
// this job, the part waits for the sensor's last delay plus the clock
// tolerance.
void await_verdict(Step& step);
bool is_awaiting_verdict(const Step& step);
// Called when evidence sends a part to repair that has no such verdict yet.
// A pending report of a failure then sends no other part.
void consume_rework_report(Step& step);
// Returns the outcome of the inspection that is ending, or Verdict::kNone if no
// sensor reports verdicts.
Verdict take_reported_verdict(Step& step);

// Defined in plant/tracking/directory.cc.

// The IDs that a source with a reader generates itself have serial numbers from
// here on, apart from those that it reads.
inline constexpr std::uint64_t kUnreadSerialOffset = 1000000000;

bool has_directory(const AnyStep auto& step) {
  return step.is_live() && step.get_plant().has_body_id_sensors;
}
// Whether the home object of `id` knows when that part is in the plant. Without
// has_directory, it does not follow the part, and only orders consult it.
bool is_presence_recorded(const AnyStep auto& step, const PartId& id) {
  return has_directory(step) || (step.is_live() && !id.is_generated());
}
// The result is the same in all revisions of `plant`.
ObjectIndex get_home_object(const PlantDefinition& plant, const PartId& id);
// Whether only a reading can give `id` to a part.
bool is_real_id(const PlantDefinition& plant, const PartId& id);
// The home of an initial part is the object that starts with it.
void register_initial_part(Step& step, const PartId& id);
// These require is_presence_recorded. The part is at this object, or has left
// the plant from it.
void report_location(Step& step, PartId id);
void report_departure(Step& step, PartId id, DepartureReason reason);
// Whether this sink's first part may yet get the ID of a pending sighting. If
// it shipped now, that sighting would take a second part.
bool is_awaiting_identity(const Step& step);
// Gives `arrival` the identity that it got in transit.
void apply_announcement(Step& step, Slot& arrival);
// A pull has brought `arrival` through this transfer without a delay. It gets
// the identity of the first part in transit, and each of those gets the next
// one's, so that no ID overtakes another.
void rotate_transit_identities(Step& step, Slot& arrival);
inline void assign_identity(Slot& slot, const Identity& identity) {
  slot.part.id = identity.id;
  slot.part.variant = identity.variant;
  slot.part.color = identity.color;
  slot.part.is_adopted = identity.is_adopted;
  slot.arrival_time = identity.arrival_time;
  slot.set_previous_object(identity.previous_object);
}
// Returns the record of the part that `arrival` is as its sender knew it.
inline const InTransitRecord* find_announcement(const StateView& state,
                                                const Slot& arrival) {
  if (!state.get_core().has_tracking_flag(kHasAnnouncedParts)) return nullptr;
  return state.search_records<InTransitRecord>(
      [&](std::uint32_t, const InTransitRecord& record) {
        return record.sent_id == arrival.part.id &&
               record.send_time == arrival.arrival_time;
      });
}

// Defined in plant/tracking/discrepancies.cc.

// `id` is zero if no part is involved.
void record_discrepancy(Step& step, Discrepancy discrepancy, PartId id = {});

// Defined in plant/tracking/gates.cc.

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
// Called when the job at position 0 is due. Returns whether it may end; if not,
// it awaits its reading.
bool accept_completion(Step& step);
// Counts a job that ends with or without evidence. `is_pulled` is whether
// evidence from downstream ends it.
void count_completion(Step& step, bool is_pulled);
// Counts a part that passes this object's reader.
void count_passage(Step& step, PartId id);
// Whether a closed gate reports what this object would sample for `output`; see
// GateDependent.
bool has_closed_dependency(const Step& step, std::size_t output);
// Erases the gates whose sensors have been removed.
void erase_removed_gates(Step& step);
// Turns the object of a live plant into that of a forecast.
void end_tracking(Step& step);

// Defined in plant/tracking/reconciliation.cc.

// Does what is possible now. Returns false if the object is locked. Requires:
// the object has the flag kIsTracked.
bool reconcile_evidence(Step& step);

// Defined in plant/tracking/search.cc.

// Whether a push has found a slot here in this instant. The credit that it
// got must not be revoked before the part has used it.
bool has_served_push(const Step& step);

// Defined in plant/tracking/splits.cc.

// Tells the splits before this object whether its closed reader has a free
// slot.
void report_reader_vacancy(Step& step);
// Returns whether the next part waits for the reader at `output`, which has
// granted no credit, instead of leaving by a later output.
bool await_sighting(Step& step, std::size_t output);
// Returns another output with a credit if the part in `slot` waits for `output`
// although that branch was idle.
std::optional<std::size_t> divert_part(Step& step, const Slot& slot,
                                       std::size_t output);

// Defined in plant/tracking/statuses.cc.

// Whether a part could leave. Merges and readers grant no credit in advance, so
// they count as free.
bool has_space(const Step& step);
// Corrects the model's `prediction` for a tracked object.
ActivityPrediction revise_prediction(Step& step, ActivityPrediction prediction);
// Whether the object is stopped, and only by `running` sensors.
bool is_only_not_running(const Step& step);
// Whether it also has a closed completion gate. It then admits a part, because
// it is down only if it has one.
bool is_idle_gate(const Step& step);
// Called before evidence ends a job outside the calendar.
void count_overtime_job(Step& step);

}  // namespace twinwarp::plant
