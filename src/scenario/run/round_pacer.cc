#include "scenario/run/round_pacer.h"

#include <algorithm>

#include "scenario/arithmetic.h"

namespace twinwarp {
namespace {

// How many steps the horizon may be ahead of GVT.
constexpr Duration kMaxStepsPastGvt = 4;

}  // namespace

RoundPacer::RoundPacer(const PacingOptions& options, Time start_time,
                       std::vector<Time> sample_times)
    : options_(options),
      sample_times_(std::move(sample_times)),
      step_(static_cast<double>(options.initial_step)),
      gvt_(start_time),
      horizon_(start_time) {
  advance_horizon();
}

void RoundPacer::record_round(const RoundReport& report) {
  gvt_ = std::max(gvt_, report.gvt);
  const double event_headroom =
      static_cast<double>(options_.round_event_count) /
      static_cast<double>(report.max_executed_count + 1);
  const double rollback_ratio = static_cast<double>(report.rolled_back_count) /
                                static_cast<double>(report.executed_count + 1);
  // Rollbacks follow a long step only rounds later, so a step that changes
  // quickly oscillates. It does so only to find the model's time scale.
  has_rolled_back_ =
      has_rolled_back_ || rollback_ratio > options_.target_rollback_ratio / 10;
  const double rollback_headroom =
      has_rolled_back_
          ? 1.05 - 0.05 * rollback_ratio / options_.target_rollback_ratio
          : 2;
  step_ = std::clamp(
      step_ * std::clamp(std::min(event_headroom, rollback_headroom), 0.7, 2.0),
      1.0, static_cast<double>(options_.max_step));
  advance_horizon();
}

void RoundPacer::advance_horizon() {
  const auto step = static_cast<Duration>(step_);
  // GVT passes the horizon when no event is pending before it.
  const Time final_time = std::min(gvt_ - 1, sample_times_.back());
  horizon_ = std::max(horizon_, final_time);
  const auto sample_time = std::ranges::upper_bound(sample_times_, horizon_);
  if (sample_time != sample_times_.end()) {
    const Duration remainder = *sample_time - horizon_;
    horizon_ += remainder / divide_rounding_up(remainder, step);
  }
  horizon_ = std::min(horizon_, final_time + kMaxStepsPastGvt * step);
}

}  // namespace twinwarp
