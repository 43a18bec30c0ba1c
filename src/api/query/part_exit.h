#pragma once

#include <optional>
#include <string>

#include "api/api_context.h"

// When a part leaves the plant. The forecast records no departures.
namespace twinwarp {

// Whether the origin of the generated `id`, which has `state`, has yet to adopt
// that part, or as a source to hand it off or skip it. Once false, it is false
// at all later times, across edits.
bool is_entry_pending(const PlantVersion& version, const ObjectState& state,
                      const plant::PartId& id);

// Whether a source in `snapshot` has yet to release the part `id`.
bool is_release_pending(const PlantVersion& version, const Snapshot& snapshot,
                        const plant::PartId& id);

// Finds the departure of `id` through the committed `time`. Reads only the LP
// of its home object. Requires: plant::has_departure_record.
void query_departure(ApiContext& context,
                     const std::shared_ptr<RequestControl>& client,
                     const plant::PlantDefinition& plant,
                     const plant::PartId& id, Time time,
                     Callback<plant::DepartureLookup> done);

// A snapshot function whose argument is a valid part ID. Some result is not
// empty if the part is in the plant, or if a source has yet to release it.
inline constexpr char kExitPendingFunction[] = "exit_pending";

void register_exit_function(ApiContext& context);

// `answer` is from kExitPendingFunction.
bool is_exit_pending(const PlantAnswer& answer);

// Returns a time at most 100 ms before the part `id` leaves in `interval`, or
// nothing if it does not. Fails with kUnavailable unless the forecast that
// starts at interval.from is retained and has the part.
void predict_exit(ApiContext& context, std::string id, Interval interval,
                  Callback<std::optional<Time>> done);

// The error for a request whose reads got answers from two forecasts.
absl::Status create_forecast_replaced_error();

}  // namespace twinwarp
