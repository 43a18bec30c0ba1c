#pragma once

// What happens to a part between its arrival at an object and its departure.

#include "plant/state/step.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// The failure code of an assembly whose part exceeds kMaxUnitCount.
inline constexpr std::uint32_t kUnitCountFailure = 1;

bool is_component_input(const AnyStep auto& step, std::size_t input) {
  return step.kHasSpecialRules &&
         step.get_input_links()[input].credit_mode == CreditMode::kComponent;
}

// Returns the ID of the next part that this object creates without a reading.
PartId create_next_id(Step& step);
// Returns a part with the ID `id`, and a variant and a color from this object's
// mix.
Part create_part(Step& step, const PartId& id);

// Appends the initial parts, with their jobs partly done.
void create_initial_parts(Step& step);

// On a source: starts the next part, which enters the plant when it leaves.
// Returns false on any other object, and on a removed source.
bool prepare_source_part(AnyStep auto& step);
// Does nothing unless this object is a source with such a part.
void discard_source_part(Step& step);

// Starts the job of a part that has just arrived, unless it needs to wait.
void begin_stay(AnyStep auto& step, Slot& slot);

// Makes `slot` ready after `setup_time` and a sampled process time.
void start_job(AnyStep auto& step, Slot& slot, Duration setup_time = 0);

// Takes the job at position 0 as far as possible; a source creates one first.
// Returns whether there is a part that may leave.
bool finish_first_job(AnyStep auto& step);

// Ends the job at position 0 now, if it is in progress.
void expedite_job(Step& step);

// Finishes the job at position 0 now, whatever it lacks and whatever stops the
// object. A pull has a `verdict`, which an inspection then gets.
void force_job_end(Step& step, Verdict verdict = Verdict::kNone);

// On an assembly: joins the component of `input` to the part at position 0,
// ahead of the job that uses it. Returns false if there is no such part.
bool join_component_early(Step& step, std::uint32_t input);
// On an assembly: joins the components that forced jobs went without.
void settle_component_debts(Step& step);

// Replaces the outcome of the inspection of the part at position 0.
void set_verdict(Step& step, Verdict verdict);

// Removes and returns the part at `position`, which leaves by the exit.
Slot end_stay(AnyStep auto& step, std::uint32_t position);

// Ships or scraps the finished part at position 0, if it ends here. Returns
// whether it does.
bool retire_first_part(AnyStep auto& step);

// Takes the part at position 0 out of the plant, because it cannot move.
void remove_unaccounted_part(Step& step);

// Takes the part at `position` out of the plant, because only the model had
// supplied it.
void withdraw_part(Step& step, std::uint32_t position);

}  // namespace twinwarp::plant
