#include "plant/estimation/estimates.h"

#include <algorithm>
#include <cmath>

#include "plant/estimation/records.h"
#include "plant/model/failure_times.h"

namespace twinwarp::plant {
namespace {

// The line, or else the model, weighs as much as this many failures of an
// object. Without a line, an estimate needs as many.
constexpr double kObjectPriorCount = 5;
constexpr double kMinInspectionCount = 200;

// Keeps 4 significant digits, so that the value is short as text.
void set_mean(Distribution& distribution, double nanoseconds) {
  const auto mean = static_cast<Duration>(
      std::clamp(nanoseconds, 1.0, static_cast<double>(kMaxDuration)));
  Duration unit = 1;
  while (mean / unit >= 10000) unit *= 10;
  distribution.mean = (mean + unit / 2) / unit * unit;
}

double compute_rate(double count, double sample_count) {
  return std::round(1e5 * count / sample_count) / 1e5;
}

void add_entry(Parameter parameter, double sample_count,
               ParameterEstimates& estimates) {
  estimates.entries.push_back(
      {parameter, static_cast<std::uint64_t>(std::llround(sample_count))});
}

void estimate_failures(const ObservationRecord& record,
                       ParameterEstimates& estimates) {
  Parameters& parameters = estimates.parameters;
  const double count = record.failure_count;
  const auto mtbf = static_cast<double>(record.mtbf);
  const bool has_line = record.line.failure_count > 0 && mtbf > 0;
  if (!has_line && std::round(count) < kObjectPriorCount) return;
  const LineFactors line = has_line ? record.line : LineFactors{};
  // Without modeled failures, there is no prior.
  const double prior_count = mtbf > 0 ? kObjectPriorCount : 0;
  if (record.mtbf == 0) parameters.mtbf = {Distribution::Kind::kExponential};
  if (record.mttr == 0) parameters.mttr = kDefaultRepairTime;
  // A chattering fault bit must not multiply the events of a forecast.
  set_mean(
      parameters.mtbf,
      std::max((prior_count * mtbf / line.failure_rate + record.exposure_time) /
                   (prior_count + count),
               mtbf > 0 ? std::min<double>(mtbf / 10, kSecond) : kSecond));
  set_mean(parameters.mttr,
           (prior_count * static_cast<double>(parameters.mttr.mean) *
                line.repair_time +
            record.repair_time) /
               (prior_count + count));
  for (const Parameter parameter : {Parameter::kMtbf, Parameter::kMttr})
    add_entry(parameter, has_line ? line.failure_count : count, estimates);
}

}  // namespace

ParameterEstimates estimate_parameters(const ObjectDefinition& object,
                                       const StateView& state) {
  ParameterEstimates estimates = {get_current_parameters(object, state)};
  Parameters& parameters = estimates.parameters;
  const auto* const record = state.find_record<ObservationRecord>();
  if (record == nullptr || state.get_core().has_condition(kIsRemoved))
    return estimates;
  if (record->line.job_count > 0 && record->has_cycle_model(parameters) &&
      is_station(object.type) && record->cycle_time > 0) {
    set_mean(parameters.process_time,
             static_cast<double>(record->cycle_time) * record->line.cycle_time);
    add_entry(Parameter::kCycleTime, record->line.job_count, estimates);
  }
  if (can_fail(object.type) && record->has_failure_model(parameters))
    estimate_failures(*record, estimates);
  if (!record->has_verdict_model(parameters)) return estimates;
  const auto outcomes = state.copy_record<OutcomesRecord>();
  if (outcomes.rework_sample_count >= kMinInspectionCount) {
    parameters.rework_rate =
        compute_rate(outcomes.rework_count, outcomes.rework_sample_count);
    add_entry(Parameter::kReworkRate, outcomes.rework_sample_count, estimates);
  }
  if (outcomes.scrap_sample_count >= kMinInspectionCount) {
    parameters.scrap_rate =
        compute_rate(outcomes.scrap_count, outcomes.scrap_sample_count);
    add_entry(Parameter::kScrapRate, outcomes.scrap_sample_count, estimates);
  }
  return estimates;
}

void end_estimation(Step& step, bool uses_estimates) {
  if (step.get_view().find_record<ObservationRecord>() == nullptr) return;
  const Duration cycle_time = step.get_parameters().process_time.mean;
  const Distribution mtbf = step.get_parameters().mtbf;
  const ParameterEstimates estimates =
      estimate_parameters(step.get_object(), step.get_view());
  step.erase_all_records<ObservationRecord>();
  step.erase_all_records<OutcomesRecord>();
  step.erase_all_records<LineRecord>();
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
