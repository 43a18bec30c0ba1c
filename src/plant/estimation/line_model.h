#pragma once

// What the model predicts for a counter, against which its observations are
// compared. All times are nanoseconds.

#include <vector>

#include "plant/estimation/records.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// A counter's line with unlimited supply and space, and without failures.
struct LineModel {
  struct Member {
    ObjectIndex object = 0;
    // How long it can stop without delaying a count.
    double slack_time = 0;
    // The share of the counts that its stop delays.
    double flow_share = 1;
    // How much longer it can stop without costing a job, because free slots lie
    // between it and the slowest station before it.
    double idle_time = 0;
    // Whether its line is behind a slower one, and so makes up for a delay.
    bool recovers_delays = false;
  };

  // From the counter's station up to the first station.
  std::vector<Member> members;
  LinePace pace;
};

// Returns LineModel::members for the line of this counter.
std::vector<LineModel::Member> list_line_members(const Step& step);
// Simulates the line of this counter for the parts in `line`.
LineModel simulate_line(const Step& step, const LineRecord& line);
// Likewise for any `members` in series, of which the first has a slot.
LineModel simulate_line_members(const Step& step, const LineRecord& line,
                                std::vector<LineModel::Member> members);

// Returns the mean cycle time of the parts in `line` over that without a
// variant.
double compute_variant_factor(const ObjectDefinition& object,
                              const LineRecord& line);

// What the objects before and behind a line can do to its counts.
struct LineNeighbors {
  // The interval between counts that the slowest counted one would set.
  double counted_interval = 0;
  // Those of all counted ones. Until the queue at the slowest one has grown or
  // drained, a nearer one sets the pace.
  std::vector<double> counted_intervals;
  // The twin only samples the others, so it cannot tell when they starve or
  // block the line. This is the longest mean interval that they can cause.
  double max_interval = 0;
  // The sum of mttr / mtbf of those without a sensor for their failures.
  double down_share = 0;
  // Whether the twin samples the rejects of an inspection that no store
  // decouples from the line. Each real one is a gap between counts.
  bool has_sampled_rejects = false;
};

// Returns mttr / mtbf, or 0 if a sensor reports the failures of `object`.
double compute_unreported_down_share(const ObjectDefinition& object,
                                     const Parameters& model);

// With `uses_changes`, LineNeighborRecord::slowest replaces the plant file.
// `down_share` always follows the changes.
LineNeighbors describe_line_neighbors(const Step& step, const LineModel& model,
                                      bool uses_changes);

// Returns stratified samples whose mean is that of `distribution`.
std::array<double, 64> draw_moment_samples(const Distribution& distribution);
double compute_standard_deviation(const Distribution& distribution);

}  // namespace twinwarp::plant
