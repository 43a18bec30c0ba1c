#include "plant/estimation/estimates.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "plant/estimation/observations.h"
#include "plant/resources/failure_times.h"

namespace twinwarp::plant {
namespace {

// The line, or else the model, weighs as much as this many failures of an
// object. Without a line, an estimate needs as many.
constexpr double kObjectPriorCount = 5;
constexpr double kMinInspectionCount = 200;
// Of the inspections. The model's pace sets the number of the ungated ones.
constexpr double kMaxUngatedShare = 0.2;
// Of the verdicts of a sensor that reports changes. It may resend its value.
constexpr double kMaxRepeatedShare = 0.05;

// Keeps 4 significant digits, so that the value is short as text.
void set_mean(Distribution& distribution, double nanoseconds) {
  const auto mean = static_cast<Duration>(
      std::clamp(nanoseconds, 1.0, static_cast<double>(kMaxDuration)));
  Duration unit = 1;
  while (mean / unit >= 10000) unit *= 10;
  distribution.mean = (mean + unit / 2) / unit * unit;
}

void add_entry(Parameter parameter, double sample_count,
               ParameterEstimates& estimates) {
  estimates.entries.push_back(
      {parameter, static_cast<std::uint64_t>(std::llround(sample_count))});
}

void estimate_failures(const ObjectDefinition& object, const StateView& state,
                       ParameterEstimates& estimates) {
  Parameters& parameters = estimates.parameters;
  auto record = state.copy_record<ObservationRecord>();
  const auto* const found = state.find_record<FaultObservationRecord>();
  FaultObservationRecord faults = derive_fault_observations(record);
  if (found != nullptr) {
    faults = *found;
    advance_observations(object, state.get_core(), record, faults);
  }
  const auto mtbf = static_cast<double>(record.mtbf);
  // Without modeled failures, there is no prior.
  const double prior_count = mtbf > 0 ? kObjectPriorCount : 0;
  const bool expects_failures =
      found != nullptr && mtbf > 0 &&
      record.exposure_time >= kObjectPriorCount * mtbf;
  if (const bool has_line = record.line.failure_count > 0 && mtbf > 0;
      has_line || expects_failures ||
      std::round(record.failure_count) >= kObjectPriorCount) {
    const double factor = has_line ? record.line.failure_rate : 1;
    if (record.mtbf == 0) parameters.mtbf = {Distribution::Kind::kExponential};
    // A chattering fault bit must not multiply the events of a forecast.
    set_mean(
        parameters.mtbf,
        std::max((prior_count * mtbf / factor + record.exposure_time) /
                     (prior_count + record.failure_count),
                 mtbf > 0 ? std::min<double>(mtbf / 10, kSecond) : kSecond));
    add_entry(Parameter::kMtbf,
              has_line ? record.line.failure_count : record.failure_count,
              estimates);
  }
  // The observed downtime includes the wait for the crew, which a run adds.
  if (object.repair_crew != kNoObject) return;
  if (const bool has_line = faults.line_repair_count > 0 && mtbf > 0;
      has_line || std::round(faults.repair_count) >= kObjectPriorCount) {
    const double factor = has_line ? record.line.repair_time : 1;
    parameters.mttr = get_repair_distribution(parameters);
    set_mean(parameters.mttr,
             (prior_count * static_cast<double>(parameters.mttr.mean) * factor +
              record.repair_time) /
                 (prior_count + faults.repair_count));
    add_entry(Parameter::kMttr,
              has_line ? faults.line_repair_count : faults.repair_count,
              estimates);
  }
}

// Estimates the rate of `outcome` from its `count` in `sample_count` modeled
// inspections. A marked part has that outcome with `marked_probability`.
void estimate_outcome_rate(const StateView& state, Outcome outcome,
                           double count, double sample_count,
                           std::optional<double> marked_probability,
                           ParameterEstimates& estimates) {
  if (sample_count <= 0) return;
  const auto counts = state.copy_record<VerdictCountRecord>(outcome);
  const double marked_share =
      marked_probability ? counts.marked_count / sample_count : 0;
  // A sensor that reports only changes or failures has too few passes in a row.
  const bool reports_each_part =
      counts.repeated_pass_count * counts.verdict_count >
      0.8 * counts.pass_count * counts.pass_count;
  if (reports_each_part &&
      find_closed_gate(state, kCompletionGate) == nullptr &&
      find_closed_gate(state, kReaderGate) == nullptr) {
    // The plant is far slower than its model, or the passes are a heartbeat.
    if (counts.verdict_count < sample_count / 2) return;
    count = counts.outcome_count;
    sample_count = counts.verdict_count;
  } else if (counts.ungated_count > kMaxUngatedShare * sample_count) {
    return;
  } else if (counts.pass_count >= kObjectPriorCount &&
             counts.repeated_count < kMaxRepeatedShare * counts.verdict_count) {
    // The sensor reports only changes, so consecutive failures are one verdict.
    count = std::max(count, counts.held_count);
  }
  // A forecast marks parts again.
  count -= sample_count * marked_share * marked_probability.value_or(0);
  sample_count *= 1 - marked_share;
  if (sample_count < kMinInspectionCount) return;
  const bool is_rework = outcome == kReworkOutcome;
  (is_rework ? estimates.parameters.rework_rate
             : estimates.parameters.scrap_rate) =
      std::round(1e5 * std::clamp(count, 0.0, sample_count) / sample_count) /
      1e5;
  add_entry(is_rework ? Parameter::kReworkRate : Parameter::kScrapRate,
            sample_count, estimates);
}

}  // namespace

ParameterEstimates estimate_parameters(const ObjectDefinition& object,
                                       const StateView& state) {
  ParameterEstimates estimates = {get_current_parameters(object, state)};
  Parameters& parameters = estimates.parameters;
  if (state.get_core().has_condition(kIsRemoved)) return estimates;
  if (const auto travel = state.copy_record<TravelTimeRecord>();
      travel.sample_count > 0 &&
      travel.modeled_time == parameters.process_time.mean) {
    set_mean(parameters.process_time, travel.estimated_time);
    add_entry(object.type == ObjectType::kOven ? Parameter::kDwellTime
                                               : Parameter::kTravelTime,
              static_cast<double>(travel.sample_count), estimates);
  }
  const auto* const record = state.find_record<ObservationRecord>();
  if (record == nullptr) return estimates;
  if (record->line.job_count > 0 && record->has_cycle_model(parameters) &&
      is_station(object.type) && record->cycle_time > 0) {
    set_mean(parameters.process_time,
             static_cast<double>(record->cycle_time) * record->line.cycle_time);
    add_entry(Parameter::kCycleTime, record->line.job_count, estimates);
  }
  if (can_fail(object.type) && record->has_failure_model(parameters))
    estimate_failures(object, state, estimates);
  if (!record->has_verdict_model(parameters)) return estimates;
  const auto outcomes = state.copy_record<OutcomesRecord>();
  // Without a rework output, every marked part is scrap.
  estimate_outcome_rate(
      state, kScrapOutcome, outcomes.scrap_count, outcomes.scrap_sample_count,
      object.has_rework_output ? std::nullopt : std::optional(1.0), estimates);
  estimate_outcome_rate(state, kReworkOutcome, outcomes.rework_count,
                        outcomes.rework_sample_count, 1 - parameters.scrap_rate,
                        estimates);
  return estimates;
}

void end_estimation(Step& step, bool uses_estimates) {
  step.erase_all_records<PeakContentRecord>();
  step.erase_all_records<SectionQueueRecord>();
  step.erase_all_records<LineRecord>();
  step.erase_all_records<LineDigestRecord>();
  step.erase_all_records<LineMemberRecord>();
  step.erase_all_records<SightingPaceRecord>();
  step.erase_all_records<GapLeaderRecord>();
  step.erase_all_records<TransitRecord>();
  step.erase_all_records<CommonFactorsRecord>();
  step.erase_all_records<ReportedFactorsRecord>();
  if (step.get_view().find_record<ObservationRecord>() == nullptr &&
      step.get_view().find_record<TravelTimeRecord>() == nullptr)
    return;
  const Duration cycle_time = step.get_parameters().process_time.mean;
  const Distribution mtbf = step.get_parameters().mtbf;
  const ParameterEstimates estimates =
      estimate_parameters(step.get_object(), step.get_view());
  step.erase_all_records<ObservationRecord>();
  step.erase_all_records<OutcomesRecord>();
  step.erase_all_records<TravelTimeRecord>();
  step.erase_all_records<LineNeighborRecord>();
  step.erase_all_records<PlannedStopRecord>();
  step.erase_all_records<FaultObservationRecord>();
  step.erase_all_records<VerdictCountRecord>();
  step.erase_all_records<FlowGateRecord>();
  step.erase_all_records<NeighborDownShareRecord>();
  leave_line(step);
  if (!uses_estimates || estimates.entries.empty()) return;
  step.upsert_record<OverrideRecord>().parameters = estimates.parameters;
  step.set_condition(kHasOverrides, true);
  revise_failure_time(step, mtbf);
  step.append_record(
      EstimatedRecord{static_cast<double>(cycle_time) /
                      static_cast<double>(std::max<Duration>(
                          estimates.parameters.process_time.mean, 1))});
}

}  // namespace twinwarp::plant
