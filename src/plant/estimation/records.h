#pragma once

// The sufficient statistics of plant/estimation/estimates.h. They are records
// (plant/model/records.h), so a fork has them without reading any history. The
// counts and sums decay with age.

#include <array>
#include <cstdint>

#include "plant/model/state.h"

namespace twinwarp::plant {

// The estimated values of a line divided by the modeled ones.
struct LineFactors {
  float cycle_time = 1;
  float failure_rate = 1;
  float repair_time = 1;
  // What they are based on; 0 until that suffices.
  std::uint32_t job_count = 0;
  std::uint32_t failure_count = 0;
};

// Exists on the objects of a counter's line, and from a fault or a verdict on.
struct ObservationRecord {
  static constexpr std::uint16_t kKind = 70;

  bool has_cycle_model(const Parameters& model) const {
    return cycle_time == model.process_time.mean;
  }
  bool has_failure_model(const Parameters& model) const {
    return mtbf == model.mtbf.mean && mttr == model.mttr.mean;
  }
  bool has_verdict_model(const Parameters& model) const {
    return rework_rate == model.rework_rate && scrap_rate == model.scrap_rate;
  }

  Time time = kMinTime;
  // The modeled values at `time`. A change discards the observations.
  Duration cycle_time = 0;
  Duration mtbf = 0;
  Duration mttr = 0;
  double rework_rate = 0;
  double scrap_rate = 0;
  // The total time that counted toward a failure, at `time`.
  Duration exposure_clock = 0;
  // The total time down when the current fault began, if there is one.
  Duration down_clock = kMaxTime;

  double exposure_time = 0;
  double failure_count = 0;
  double repair_time = 0;
  LineFactors line;
  // Whether the line has yet to learn of such a change.
  bool has_new_cycle_model = false;
  bool has_new_failure_model = false;
  std::uint16_t reserved = 0;
};

// On an inspection whose outcomes a sensor has reported.
struct OutcomesRecord {
  static constexpr std::uint16_t kKind = 71;

  Time time = kMinTime;
  // The departures so far: all, to rework, and as scrap.
  std::array<std::uint64_t, 3> totals{};
  // Those of them for which rework, or scrap, was reported.
  double rework_sample_count = 0;
  double rework_count = 0;
  double scrap_sample_count = 0;
  double scrap_count = 0;
};

// What the objects of a line answer to its counter, alone or summed.
struct LineSurvey {
  // The longest modeled cycle, with its changeovers.
  float cycle_time = 0;
  // Of the objects with a fault sensor. A repair counts in units of its MTTR.
  float failure_count = 0;
  float expected_failure_count = 0;
  float repair_count = 0;
  // Of the other objects: the failures for each job that the counter can see.
  float expected_stop_count = 0;
  float expected_stop_time = 0;
  std::uint16_t station_count = 0;
  // Whether a long cycle cannot be told from a failure.
  bool has_variable_cycle = false;
  std::uint8_t reserved = 0;
};

// On a station with a counter or a completion bit.
struct LineRecord {
  static constexpr std::uint16_t kKind = 72;

  // Of the last survey.
  Time time = kMinTime;
  // Core::work_clock at the last count.
  Duration clock = 0;
  // Follows the median of all intervals between counts.
  double typical_interval = 0;
  // The intervals between counts in which the line had supply and space.
  double interval_count = 0;
  double interval_time = 0;
  // The long ones among them, which the sums above leave out.
  double stop_count = 0;
  double stop_time = 0;
  LineSurvey survey;
  // The counts since the survey, and those until the line runs evenly again.
  std::uint8_t count = 0;
  std::uint8_t uneven_count = 0;
  // Whether the model has ever had no space behind the line.
  bool was_blocked = false;
  std::uint8_t reserved = 0;
};

static_assert(sizeof(ObservationRecord) == 112 && sizeof(LineRecord) == 88);

}  // namespace twinwarp::plant
