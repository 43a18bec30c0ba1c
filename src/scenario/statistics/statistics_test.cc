#include "scenario/statistics/statistics.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace twinwarp {
namespace {

TEST(MeanEstimatorTest, NeedsTwoSamplesForInterval) {
  MeanEstimator estimator;
  EXPECT_EQ(estimator.get_mean(), std::nullopt);
  estimator.add_sample(3);
  EXPECT_EQ(estimator.get_mean(), 3);
  EXPECT_EQ(estimator.compute_half_width(), std::nullopt);
}

TEST(MeanEstimatorTest, IntervalCoversTrueMeanAtConfidenceLevel) {
  constexpr int kTrialCount = 20'000;
  constexpr double kTrueMean = 1e9;
  std::mt19937_64 random(1);
  std::normal_distribution<double> distribution(kTrueMean, 1);
  int covered_count = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    MeanEstimator estimator;
    for (int sample = 0; sample < 3; ++sample)
      estimator.add_sample(distribution(random));
    const double error = std::abs(estimator.get_mean().value_or(0) - kTrueMean);
    if (error <= estimator.compute_half_width()) ++covered_count;
  }
  EXPECT_NEAR(static_cast<double>(covered_count) / kTrialCount,
              kConfidenceLevel, 0.006);
}

TEST(ProbabilityTest, MatchesClosedFormAtBothExtremes) {
  const double bound = std::pow(0.025, 1.0 / 30);
  EXPECT_NEAR(estimate_probability(30, 30).low, bound, 1e-9);
  EXPECT_EQ(estimate_probability(30, 30).high, 1);
  EXPECT_EQ(estimate_probability(0, 30).low, 0);
  EXPECT_NEAR(estimate_probability(0, 30).high, 1 - bound, 1e-9);
}

}  // namespace
}  // namespace twinwarp
