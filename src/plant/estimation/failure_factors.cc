#include "plant/estimation/failure_factors.h"

#include <algorithm>
#include <cmath>

#include "plant/estimation/estimates.h"
#include "plant/estimation/line_model.h"
#include "plant/estimation/observations.h"
#include "plant/resources/failure_times.h"

namespace twinwarp::plant {
namespace {

// Forks with one seed get the same draws within each period of this length.
constexpr Duration kDrawPeriod = 8 * kHour;

// Returns a factor with mean 1 and the relative standard error of the mean of
// `distribution`, which is the value of `parameter` in `estimates`.
double draw_error_factor(const ParameterEstimates& estimates,
                         Parameter parameter, const Distribution& distribution,
                         std::uint64_t random_bits) {
  const auto entry = std::ranges::find(estimates.entries, parameter,
                                       &ParameterEstimates::Entry::parameter);
  const auto sample_count = static_cast<double>(
      entry != estimates.entries.end() ? entry->sample_count : 0);
  const double error = compute_standard_deviation(distribution) /
                       static_cast<double>(distribution.mean) /
                       std::sqrt(kLinePriorCount + sample_count);
  constexpr auto kUnit = static_cast<double>(kSecond);
  const Distribution factors =
      *create_distribution("lognormal", std::array{kUnit, error * kUnit});
  return static_cast<double>(factors.draw_sample(
             derive_random_bits(random_bits, static_cast<int>(parameter)))) /
         kUnit;
}

}  // namespace

void enable_failure_factors(std::uint64_t run_seed, std::uint64_t plant_seed,
                            std::span<Reading> fork_readings) {
  if (run_seed == plant_seed) return;
  for (Reading& reading : fork_readings) {
    if (get_parameter(reading.sensor) == Parameter::kFork &&
        reading.value.get_number() == 0)
      reading.value = Value::from_number(kDrawnEstimatesValue);
  }
}

void draw_failure_factors(Step& step, bool draws_errors) {
  if (step.get_view().find_record<ObservationRecord>() == nullptr) return;
  const ParameterEstimates estimates =
      estimate_parameters(step.get_object(), step.get_view());
  const Parameters& parameters = estimates.parameters;
  if (parameters.mtbf.mean == 0) return;
  const auto period = static_cast<std::uint64_t>(step.get_time() / kDrawPeriod);
  FailureFactorsRecord record = {.repair_stream = period};
  if (draws_errors) {
    const auto* const line =
        step.get_view().find_record<LineMembershipRecord>();
    const std::uint64_t bits = step.draw_shared_bits(
        line != nullptr ? line->counter : step.get_index(),
        Purpose::kFailureFactors, period);
    // The rate keeps its mean, and with it the downtime.
    record.mtbf_factor = 1 / draw_error_factor(estimates, Parameter::kMtbf,
                                               parameters.mtbf, bits);
    record.mttr_factor = draw_error_factor(
        estimates, Parameter::kMttr, get_repair_distribution(parameters), bits);
  }
  step.append_record(record);
}

}  // namespace twinwarp::plant
