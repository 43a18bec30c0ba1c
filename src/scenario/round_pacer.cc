#include "scenario/round_pacer.h"

#include <algorithm>

namespace twinwarp {
namespace {

// The step shrinks while a greater share of the executed events is undone.
constexpr double kTargetRollbackRatio = 0.3;
// How many steps the horizon may be ahead of GVT, which trails it by two.
constexpr Duration kMaxStepsPastGvt = 4;

}  // namespace

RoundPacer::RoundPacer(const PacingOptions& options, Time start_time,
                       Time end_time)
    : options_(options),
      end_time_(end_time),
      step_(static_cast<double>(options.initial_step)),
      gvt_(start_time),
      horizon_(start_time) {
  advance_horizon();
}

void RoundPacer::record_round(const RoundReport& report) {
  gvt_ = std::max(gvt_, report.gvt.get_gvt().value_or(gvt_));
  const double event_headroom =
      static_cast<double>(options_.round_event_count) /
      static_cast<double>(report.max_executed_count + 1);
  const double rollback_headroom =
      kTargetRollbackRatio * static_cast<double>(report.executed_count + 1) /
      static_cast<double>(report.rolled_back_count + 1);
  step_ = std::clamp(
      step_ * std::clamp(std::min(event_headroom, rollback_headroom), 0.7, 2.0),
      1.0, static_cast<double>(options_.max_step));
  advance_horizon();
}

void RoundPacer::advance_horizon() {
  const auto step = static_cast<Duration>(step_);
  // GVT passes the horizon when no event is pending before it.
  const Time gvt = std::min(gvt_, end_time_);
  horizon_ = std::min({std::max(horizon_, gvt) + step,
                       gvt + kMaxStepsPastGvt * step, end_time_});
}

}  // namespace twinwarp
