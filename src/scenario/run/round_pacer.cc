#include "scenario/run/round_pacer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace twinwarp {
namespace {

// A higher measured cost means that the worker was not scheduled, which a
// narrower window would not shorten. With this bound the window shrinks only
// while rounds have many events, so it cannot collapse.
constexpr double kMaxEventDuration = 2 * kMicrosecond;
// Applies if the clock is too coarse to measure a round.
constexpr double kMinEventDuration = 50;
// The share of an event's cost that a long round adds in cache misses. It
// limits the window of a run without rollbacks.
constexpr double kCacheMissShare = 0.03;
// The window does not limit progress if GVT needs more rounds to cross it.
constexpr double kMaxRoundsPerWindow = 7;
constexpr double kMaxWindow = 1e17;
// The window grows up to the first, and shrinks above the second, since a
// worker at its memory budget undoes valid events.
constexpr double kTargetLogUsage = 0.8;
constexpr double kMaxLogUsage = 0.95;
// Bounds how many rounds a worker that is always slow causes.
constexpr double kRequiredWindowShare = 0.3;
// A multiple of the workers' mean busy time.
constexpr double kExecutionTimeoutFactor = 1;

template <typename Number>
void update_average(double& average, Number sample) {
  average = std::lerp(average, static_cast<double>(sample), 0.2);
}

}  // namespace

RoundPacer::RoundPacer(const PacingOptions& options, Time start_time,
                       Time end_time)
    : options_(options),
      end_time_(end_time),
      gvt_(start_time),
      horizon_(start_time),
      window_(static_cast<double>(options.initial_window)),
      gvt_advance_(window_) {}

void RoundPacer::record_round(const RoundReport& report) {
  const Time previous_gvt = std::exchange(gvt_, std::max(gvt_, report.gvt));
  if (report.max_executed_count > 0) {
    // GVT passes the horizon when no event is pending before it.
    update_average(gvt_advance_,
                   std::clamp(horizon_, previous_gvt, gvt_) - previous_gvt);
    update_window(report);
  }
  horizon_ =
      std::clamp(std::min(gvt_, end_time_) + static_cast<Duration>(window_),
                 horizon_, end_time_);
}

Time RoundPacer::get_required_time() const {
  return std::min(horizon_,
                  std::min(gvt_, end_time_) +
                      static_cast<Duration>(kRequiredWindowShare * window_));
}

Duration RoundPacer::get_execution_timeout() const {
  return std::max(
      options_.min_exchange_duration,
      static_cast<Duration>(kExecutionTimeoutFactor * mean_busy_duration_));
}

void RoundPacer::update_window(const RoundReport& report) {
  update_average(round_duration_, report.get_round_duration());
  update_average(mean_busy_duration_,
                 report.busy_duration_sum / report.worker_count);
  update_average(busy_duration_, report.max_busy_duration);
  update_average(executed_count_, report.max_executed_count);
  update_average(rolled_back_count_, report.max_rolled_back_count);
  // Undoing an event costs about as much as executing it.
  const double operation_count = executed_count_ + rolled_back_count_;
  const double event_duration = std::clamp(
      busy_duration_ / operation_count, kMinEventDuration, kMaxEventDuration);
  // A late worker is busy during the exchange too, so the mean also counts.
  const double max_execution_duration = operation_count * event_duration;
  const double execution_duration =
      std::midpoint(max_execution_duration,
                    std::min(mean_busy_duration_, max_execution_duration));
  const double exchange_duration =
      std::max(round_duration_ - execution_duration,
               static_cast<double>(options_.min_exchange_duration));
  const double wasted_duration =
      (2 * rolled_back_count_ + kCacheMissShare * executed_count_) *
      event_duration;
  const double previous_window = window_;
  // 1 without waste, and 0 at the target.
  const double headroom =
      1 - wasted_duration / (options_.target_waste_ratio * exchange_duration);
  if (report.max_log_usage > kMaxLogUsage) {
    // The horizon never decreases, so the usage falls only rounds later.
    if (window_ > gvt_advance_ / 2) window_ *= 0.9;
  } else if (headroom < 0) {
    window_ *= 1 + 0.05 * std::max(headroom, -1.0);
  } else if (gvt_ > horizon_) {
    window_ *= 1 + headroom;
  } else if (window_ < kMaxRoundsPerWindow * gvt_advance_) {
    window_ *= 1 + 0.2 * headroom;
  }
  const double max_growth =
      std::max(1.0, kTargetLogUsage / std::max(report.max_log_usage, 0.01));
  window_ = std::clamp(std::min(window_, previous_window * max_growth), 1.0,
                       kMaxWindow);
}

}  // namespace twinwarp
