#pragma once

// A few failures leave their rate and their repair time uncertain. A
// replication of a forecast draws both from that uncertainty, by one factor for
// all objects of a line. See journal/bugs/forecast_interval_is_too_narrow.md.

#include <span>

#include "plant/state/step.h"

namespace twinwarp::plant {

// The value of a fork reading that uses the estimates, and draws their errors.
inline constexpr double kDrawnEstimatesValue = 2;

// Makes the result of create_fork_readings draw the factors, unless it keeps
// the modeled parameters. The replication with `plant_seed` draws none, so that
// a single run has the estimates themselves.
void enable_failure_factors(std::uint64_t run_seed, std::uint64_t plant_seed,
                            std::span<Reading> fork_readings);

// Appends the FailureFactorsRecord of an object whose failures sensors observe.
// Without `draws_errors`, its factors are 1. Called before end_estimation.
void draw_failure_factors(Step& step, bool draws_errors);

}  // namespace twinwarp::plant
