#pragma once

// The sufficient statistics of plant/estimation/estimates.h. They are records
// (plant/state/records.h), so a fork has them without reading any history. The
// counts and sums decay with age.

#include <array>
#include <cstdint>

#include "plant/state/record_kind.h"
#include "plant/state/state.h"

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

// Exists on the objects of a counter's line, and from the first reading of a
// fault or a verdict on.
struct ObservationRecord {
  static constexpr RecordKind kKind = RecordKind::kObservation;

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
  // The modeled values at `time`. A change discards that value's observations.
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
  bool has_new_repair_model = false;
  std::uint8_t reserved = 0;
};

// Accompanies ObservationRecord from model version 4 on.
struct FaultObservationRecord {
  static constexpr RecordKind kKind = RecordKind::kFaultObservation;

  // The failures in ObservationRecord::repair_time.
  double repair_count = 0;
  // Those on which LineFactors::repair_time is based; 0 until they suffice.
  std::uint32_t line_repair_count = 0;
  // Whether a `fault` sensor has a good value, and none has bad quality. Only
  // then do work and faults count.
  std::uint32_t is_reporting = 0;
};

// Returns the values that an absent FaultObservationRecord stands for.
inline FaultObservationRecord derive_fault_observations(
    const ObservationRecord& record) {
  return {record.failure_count, record.line.failure_count};
}

// The `stop_for` of another object among a station and its devices. The key is
// that object.
struct PlannedStopRecord {
  static constexpr RecordKind kKind = RecordKind::kPlannedStop;

  Time stop_until = kMinTime;
};

// On an inspection whose outcomes a sensor has reported.
struct OutcomesRecord {
  static constexpr RecordKind kKind = RecordKind::kOutcomes;

  Time time = kMinTime;
  // The departures so far: all, to rework, and as scrap.
  std::array<std::uint64_t, 3> totals{};
  // Those of them for which rework, or scrap, was reported.
  double rework_sample_count = 0;
  double rework_count = 0;
  double scrap_sample_count = 0;
  double scrap_count = 0;
};

enum Outcome : std::uint32_t { kReworkOutcome, kScrapOutcome };

// Accompanies OutcomesRecord from model version 4 on. The key is an Outcome.
struct VerdictCountRecord {
  static constexpr RecordKind kKind = RecordKind::kVerdictCount;

  // The sensor's verdicts: all, the passes, those after a pass, and the
  // Outcome.
  double verdict_count = 0;
  double pass_count = 0;
  double repeated_pass_count = 0;
  double outcome_count = 0;
  // The samples of OutcomesRecord that the model itself had marked for rework.
  double marked_count = 0;
  // Those whose number no gate determined.
  double ungated_count = 0;
  // Those that ended while the sensor's last verdict was the Outcome.
  double held_count = 0;
  // The verdicts that equal the previous one.
  double repeated_count = 0;
};

// On an inspection: whether another object in its main flow has a closed gate.
struct FlowGateRecord {
  static constexpr RecordKind kKind = RecordKind::kFlowGate;

  // The inspections until the next query.
  std::uint32_t remaining_count = 0;
  std::uint32_t is_closed = 0;
};

// The increases of a counter from one survey of its line to the next.
inline constexpr std::size_t kSurveyJobCount = 64;

// What the objects of a line answer to its counter, alone or summed.
struct LineSurvey {
  // From fault sensors. A repair counts in units of its MTTR.
  float failure_count = 0;
  float expected_failure_count = 0;
  float repair_count = 0;
  float repair_sample_count = 0;
  // Of the objects on which none reports: the failures for each job that the
  // counter can see, and the delay by those that it cannot tell from a cycle.
  float expected_stop_count = 0;
  float expected_stop_time = 0;
  float expected_delay = 0;
};

// The intervals between counts in a LineModel.
struct LinePace {
  double mean_interval = 0;
  double max_interval = 0;
  std::uint32_t station_count = 0;
  // Whether a long cycle cannot be told from a failure.
  std::uint32_t has_variable_cycle = 0;
};

// The increases of a counter since its last survey.
struct CountWindow {
  // Of the intervals in which the line had supply and space, and no
  // disturbance.
  double job_count = 0;
  double job_time = 0;
  // The long ones among them, which the sums above leave out.
  double stop_count = 0;
  double stop_time = 0;
  // The jobs during which a stop would have counted.
  double exposed_job_count = 0;
  std::uint32_t reading_count = 0;
  // The readings that reported several jobs.
  std::uint32_t multiple_increase_count = 0;
};

// A sum over observations, and what the model expected of it.
struct ObservedRatio {
  double sample_count = 0;
  double observed_sum = 0;
  double expected_sum = 0;
};

// On a station with a counter or a completion bit, and on a reader that surveys
// its section. The kind 72 is its counterpart of model version 3, which nothing
// reads.
struct LineRecord {
  static constexpr RecordKind kKind = RecordKind::kLine;

  // Of the last survey.
  Time time = kMinTime;
  // The time of the last count, minus all time off shift until then.
  Time clock = 0;
  // Follows the median of all intervals between counts.
  double typical_interval = 0;
  // The mean of `pace`, with the estimated cycle times.
  double estimated_interval = 0;
  // The delay that the line has yet to make up for.
  double backlog_time = 0;
  // The interval of the neighbors that explained `intervals` at the last
  // survey, or 0.
  double neighbor_interval = 0;
  LinePace pace;
  CountWindow window;
  // The time of jobs, the number of stops, and their time in units of its mean.
  ObservedRatio intervals;
  ObservedRatio stops;
  ObservedRatio repairs;
  // Of the parts that were counted last.
  std::array<std::uint8_t, kSurveyJobCount> variants{};
  std::array<std::uint8_t, kSurveyJobCount> colors{};
  LineSurvey survey;
  // The counts until the line runs evenly again.
  std::uint8_t uneven_count = 0;
  // Whether the model has ever had no space behind the line.
  bool was_blocked = false;
  // In `variants` and `colors`.
  std::uint8_t next_part_index = 0;
  // The last intervals that have not reduced backlog_time. Three end it.
  std::uint8_t regular_count = 0;
};

// Beside a LineRecord; see plant/estimation/line_digest.h.
struct LineDigestRecord {
  static constexpr RecordKind kKind = RecordKind::kLineDigest;

  // Of the objects of the line or section, and their devices.
  std::uint64_t digest = 0;
};

// Beside a LineRecord, for an object of the line that differs from the plant
// file or has been disturbed since the last survey. The key is that object.
struct LineMemberRecord {
  static constexpr RecordKind kKind = RecordKind::kLineMember;

  Distribution process_time;
  std::uint32_t capacity = 0;
  std::uint32_t is_removed = 0;
  // Since when it waits, or is stopped or slowed, for a known cause.
  Time disturbance_time = kMaxTime;
};

// On a station with a counter, for an object before or behind it that a change
// has affected. The key is that object.
struct LineNeighborRecord {
  static constexpr RecordKind kKind = RecordKind::kLineNeighbor;

  LineMemberRecord current;
  // Since the last survey.
  LineMemberRecord slowest;
};

// On a station with a counter: the compute_unreported_down_share of a changed
// object or device before or behind it, which is the key. With its own index as
// the key, the LineNeighbors::down_share of its last survey.
struct NeighborDownShareRecord {
  static constexpr RecordKind kKind = RecordKind::kNeighborDownShare;

  double share = 0;
};

// On a carrier pool of a counter's line, or on the last of the consecutive
// stores behind it. The key is the counter's object.
struct PeakContentRecord {
  static constexpr RecordKind kKind = RecordKind::kPeakContent;

  // The decaying maximum of the loans, or of the parts in those stores.
  double content = 0;
};

// Beside the LineRecord of a reader; see plant/estimation/section_queue.h.
struct SectionQueueRecord {
  static constexpr RecordKind kKind = RecordKind::kSectionQueue;

  std::uint64_t sighting_count = 0;
  // Up to this `sighting_count`, the next section's queue may block the reader.
  std::uint64_t congestion_end_count = 0;
  // See SectionModel.
  std::uint32_t limit_distance = 0;
  // The replies to the last probe: all waiting parts, and those behind the
  // slowest line.
  std::uint32_t waiting_count = 0;
  std::uint32_t misplaced_count = 0;
  // Whether the reader's object has lacked space since the last probe.
  std::uint16_t was_blocked = 0;
  std::uint16_t has_supply = 0;
};

// On a reader; see plant/estimation/gap_leaders.h for this and the next three.
struct SightingPaceRecord {
  static constexpr RecordKind kKind = RecordKind::kSightingPace;

  // The time of the last sighting, minus all time off shift until then.
  Time clock = kMinTime;
  // Follows the median of the intervals.
  double typical_interval = 0;
};

// On a reader: a body that followed a gap at the previous reader, at `time`.
struct GapLeaderRecord {
  static constexpr RecordKind kKind = RecordKind::kGapLeader;

  PartId id;
  Time time = 0;
};

// On a reader whose section consists mostly of travel and dwell times.
struct TransitRecord {
  static constexpr RecordKind kKind = RecordKind::kTransit;

  // Of the last gap leaders that no queue has delayed.
  std::array<Duration, 16> transit_times{};
  std::uint64_t sample_count = 0;
  // The sums of the last survey: the modeled times that get a factor, and the
  // estimates of the others.
  Duration travel_time = 0;
  Duration work_time = 0;
  // The `travel_time` to which the samples belong.
  Duration sampled_travel_time = 0;
};

// On a conveyor or an oven in that section.
struct TravelTimeRecord {
  static constexpr RecordKind kKind = RecordKind::kTravelTime;

  Duration modeled_time = 0;
  double estimated_time = 0;
  // 0 without an estimate.
  std::uint64_t sample_count = 0;
};

// Beside a LineRecord; see plant/estimation/common_factors.h.
struct CommonFactorsRecord {
  static constexpr RecordKind kKind = RecordKind::kCommonFactors;

  // LineRecord::clock at the last survey.
  Time clock = 0;
  std::uint64_t survey_count = 0;
  // Follows the lower quartile of the time between two surveys, over the
  // modeled one. The line cannot be slower.
  double max_cycle_factor = 1;
  // The counts are those of the lines.
  LineFactors factors;
  bool has_corrected_cycle = false;
  bool has_corrected_failures = false;
  std::uint16_t reserved = 0;
};

// On the object that collects them: the own factors of the line whose gate is
// the key. The oldest report is first.
struct ReportedFactorsRecord {
  static constexpr RecordKind kKind = RecordKind::kReportedFactors;

  LineFactors factors;
  std::uint32_t reserved = 0;
};

// On an object with the flag kIsInLine.
struct LineMembershipRecord {
  static constexpr RecordKind kKind = RecordKind::kLineMembership;

  ObjectIndex counter = 0;
  // What it has last told the counter.
  std::uint32_t is_disturbed = 0;
};

static_assert(sizeof(ObservationRecord) == 112 && sizeof(LineRecord) == 352);

}  // namespace twinwarp::plant
