#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace twinwarp {

inline constexpr double kConfidenceLevel = 0.95;

// The mean and variance of independent samples, after Welford (1962).
class MeanEstimator {
 public:
  void add_sample(double value);

  std::uint64_t get_count() const { return count_; }
  // Absent without a sample.
  std::optional<double> get_mean() const;

  // Returns half the width of Student's confidence interval of the mean. Absent
  // with fewer than two samples.
  std::optional<double> compute_half_width() const;

 private:
  // 64 bits leave no padding, so the object can be stored as its bytes.
  std::uint64_t count_ = 0;
  double mean_ = 0;
  double squared_deviation_sum_ = 0;
};

// Interpolates at the rank p (n + 1), below which a further sample falls with
// probability p. NaN with fewer than two samples.
double compute_percentile(std::span<const double> sorted_samples, int percent);

struct ProbabilityEstimate {
  double probability = 0;
  double low = 0;
  double high = 0;
};

// Returns the Clopper-Pearson interval. Requires: trial_count > 0.
ProbabilityEstimate estimate_probability(std::uint32_t success_count,
                                         std::uint32_t trial_count);

}  // namespace twinwarp
