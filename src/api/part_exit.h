#pragma once

#include <optional>
#include <string>

#include "api/api_context.h"

// When a part leaves the plant in the forecast, which records no departures.
namespace twinwarp {

// A snapshot function whose argument is a valid part ID. Some result is not
// empty if the part is in the plant, or if a source has yet to release it.
inline constexpr char kExitPendingFunction[] = "exit_pending";

void register_exit_function(ApiContext& context);

// `answer` is from kExitPendingFunction.
bool is_exit_pending(const PlantAnswer& answer);

// Returns a time at most 100 ms before the part `id` leaves in `interval`, or
// nothing if it does not. Fails with kUnavailable unless the current forecast
// starts at interval.from and has the part.
void predict_exit(ApiContext& context, std::string id, Interval interval,
                  Callback<std::optional<Time>> done);

// The error for a request whose reads got answers from two forecasts.
absl::Status create_forecast_replaced_error();

}  // namespace twinwarp
