#pragma once

// What the model predicts for a counter, against which its observations are
// compared. All times are nanoseconds.

#include <vector>

#include "plant/estimation/records.h"
#include "plant/model/step.h"

namespace twinwarp::plant {

// A counter's line with unlimited supply and space, and without failures.
struct LineModel {
  struct Member {
    ObjectIndex object = 0;
    // How long it can stop without delaying a count.
    double slack_time = 0;
  };

  // From the counter's station up to the first station.
  std::vector<Member> members;
  LinePace pace;
};

// Simulates the line of this counter for the parts in `line`.
LineModel simulate_line(const Step& step, const LineRecord& line);

// Returns the mean cycle time of the parts in `line` over that without a
// variant.
double compute_variant_factor(const ObjectDefinition& object,
                              const LineRecord& line);

// The objects between a line and the next counters' lines. The twin only
// samples them, so it cannot tell when they starve or block the line.
struct UncountedNeighbors {
  // The longest mean interval between counts that they can cause.
  double max_interval = 0;
  // The sum of mttr / mtbf of those without a sensor for their failures.
  double down_share = 0;
};

UncountedNeighbors describe_uncounted_neighbors(const Step& step,
                                                const LineModel& model);

// Returns stratified samples whose mean is that of `distribution`.
std::array<double, 64> draw_moment_samples(const Distribution& distribution);

}  // namespace twinwarp::plant
