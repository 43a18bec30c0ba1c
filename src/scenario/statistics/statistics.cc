#include "scenario/statistics/statistics.h"

#include <algorithm>
#include <boost/math/distributions/binomial.hpp>
#include <boost/math/distributions/students_t.hpp>
#include <cmath>
#include <map>

namespace twinwarp {
namespace {

constexpr double kTailProbability = (1 - kConfidenceLevel) / 2;

// Memoized: a quantile takes microseconds, and a result has 100,000 intervals.
double get_student_quantile(std::uint32_t degrees_of_freedom) {
  thread_local std::map<std::uint32_t, double> quantiles;
  double& quantile = quantiles[degrees_of_freedom];
  if (quantile == 0) {
    quantile = boost::math::quantile(
        boost::math::students_t(degrees_of_freedom), 1 - kTailProbability);
  }
  return quantile;
}

}  // namespace

void MeanEstimator::add_sample(double value) {
  const double deviation = value - mean_;
  mean_ += deviation / static_cast<double>(++count_);
  squared_deviation_sum_ += deviation * (value - mean_);
}

std::optional<double> MeanEstimator::get_mean() const {
  if (count_ == 0) return std::nullopt;
  return mean_;
}

std::optional<double> MeanEstimator::compute_half_width() const {
  if (count_ < 2) return std::nullopt;
  const auto count = static_cast<double>(count_);
  const double variance = squared_deviation_sum_ / (count - 1);
  return get_student_quantile(count_ - 1) * std::sqrt(variance / count);
}

double compute_percentile(std::span<const double> sorted_samples, int percent) {
  const std::size_t count = sorted_samples.size();
  if (count < 2) return NAN;
  const std::size_t hundredths =
      std::clamp<std::size_t>(percent * (count + 1), 100, 100 * count);
  const double lower = sorted_samples[hundredths / 100 - 1];
  if (hundredths % 100 == 0) return lower;
  return std::lerp(lower, sorted_samples[hundredths / 100],
                   static_cast<double>(hundredths % 100) / 100);
}

ProbabilityEstimate estimate_probability(std::uint32_t success_count,
                                         std::uint32_t trial_count) {
  using boost::math::binomial;
  return {static_cast<double>(success_count) / trial_count,
          binomial::find_lower_bound_on_p(trial_count, success_count,
                                          kTailProbability),
          binomial::find_upper_bound_on_p(trial_count, success_count,
                                          kTailProbability)};
}

}  // namespace twinwarp
