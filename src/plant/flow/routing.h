#pragma once

// Which part leaves an object next, and by which output.

#include <optional>

#include "plant/state/step.h"

namespace twinwarp::plant {

// Returns the number of parts that have left by a regular output.
std::uint64_t count_routed_parts(const ObjectDefinition& object,
                                 const StateView& state);

// Returns the output for the part of `slot` if that output has a credit.
// Otherwise requests one where that is necessary.
std::optional<std::size_t> select_output(AnyStep auto& step, const Slot& slot);

// Returns the output that any routing but Routing::kFirstFree selects for
// `part`. The choice depends on the number of parts sent, so it is stable while
// the part is blocked.
std::size_t select_fixed_output(AnyStep auto& step, const Part& part);

// Like select_output, with Routing::kFirstFree.
std::optional<std::size_t> select_free_output(AnyStep auto& step, Part part);

// Returns the only regular output that `part` may take, unless it may take any.
std::optional<std::size_t> find_required_output(AnyStep auto& step,
                                                const Part& part);

// Requests a credit for `part`, which has not arrived yet.
void request_output(Step& step, const Part& part);

// Returns the position of the oldest part that continues the current color
// batch, or 0 if the batch is complete or there is no such part.
std::uint32_t select_batch_part(const Step& step);

// True only if select_output would return and change nothing, for every part.
bool awaits_all_outputs(Step& step);

// Adds `part`, which is leaving, to the current batch or starts a new one.
void count_batch_part(Step& step, const Part& part);

}  // namespace twinwarp::plant
