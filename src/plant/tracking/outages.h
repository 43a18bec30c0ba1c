#pragma once

// What passes a released gate is a guess. A counter returns with the true
// number, and settles its debt by holding or pulling parts. A reader has to
// infer its debt, and cannot hold back a body that it sights, so it withdraws
// the parts that passed too early. See journal/outage-recovery.md.

#include <optional>

#include "plant/state/step.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

// From a counter to a reader whose Section::reference_counter it is.
struct ReferenceMessage {
  MessageKind kind = MessageKind::kReferenceCount;
  // Whether `count` can be compared with that of the previous message.
  bool is_continuous = false;
  // If true, the message has no `count`, and the previous ones are void.
  bool is_revocation = false;
  std::uint8_t reserved = 0;
  ObjectIndex reader = 0;
  // The bodies that have passed the reader, plus a constant.
  std::int64_t count = 0;
};

// When the last outage of this object's reader began.
struct ReleaseTimeRecord {
  static constexpr RecordKind kKind = RecordKind{295};

  Time time = kMaxTime;
};

// Whether a source with a reader has supplied `id` without reading it.
inline bool is_unread_id(const PartId& id) {
  return id.is_generated() && id.get_serial_number() >= kUnreadSerialOffset;
}

// Returns the inputs by which a correction may go upstream.
Links list_main_inputs(const Step& step);

void send_reference_counts(Step& step, bool is_continuous);
// Called when this counter's GateRecord::sensor_count starts from 0.
void revoke_reference_counts(Step& step);
void handle_reference_count(Step& step, ReferenceMessage message);
// The next reference count is not comparable with the previous ones.
void discard_reference_offset(Step& step);

// Called when this object's reader is released, and after its next reading.
// `is_unchanged` is whether its register still has the same ID.
void begin_reader_outage(Step& step);
void end_reader_outage(Step& step, bool is_unchanged);

// Whether the content before this gate is still affected by its last outage.
bool is_recovering(const Step& step, GateKind kind);

// Returns the parts that have passed this reader, minus the bodies up to that
// of its oldest sighting. Returns nothing unless an outage has left such a
// debt.
std::optional<std::int64_t> find_outage_difference(const Step& step);

// Called when a sighting has been matched with a part that already had its ID.
// `has_passed_early` is whether that part had passed before the sighting.
void confirm_sequence(Step& step, bool has_passed_early);
// Called after each match.
void clear_settled_difference(Step& step);

// A census has revoked `count` arrivals at this closed reader, which has made
// its own correction; see OutageRecord::missing_count.
void settle_missing_parts(Step& step, std::int64_t count);

// Whether this object has a closed gate, and no debt beyond one part.
bool has_settled_gate(const Step& step);

// Whether bodies may have passed this reader unsighted that the model has yet
// to pass.
bool may_lack_passages(const Step& step);
// Gives up such bodies if they are only an estimate. Returns whether it has.
bool discard_estimate(Step& step);

// This counter's job passes no part, because its section downstream is full.
void skip_count(Step& step);
// A skipped count is a guess. This counter passes its part after all if the
// section before it overflows.
bool has_skipped_count(const Step& step);
void restore_skipped_count(Step& step);
// A part without a real ID has been pushed past this reader, and not sighted.
void withdraw_forced_part(Step& step);

// A part overflows this counter's section. The reader before it may have
// overestimated its outage.
void return_unaccounted_part(Step& step);
// Lets the previous counter pass one more part; see SurplusRecord.
void move_surplus_upstream(Step& step);

// Tells each previous counter that this one adopts a part. Only their next
// increase shows whether they have stopped or were frozen.
void report_adoption(Step& step);
// Matches those parts with an increase that leaves `job_count` new jobs to end.
void match_adoptions(Step& step, std::int64_t job_count);
// Withdraws the finished part if the next counter has already adopted it, and
// returns whether it has. The job still counts.
bool withdraw_duplicate_part(Step& step);

// Handles kWithdrawal.
void handle_withdrawal(Step& step, const Event& event);

}  // namespace twinwarp::plant
