#include "kernel/optimism_window.h"

#include <algorithm>

namespace twinwarp {
namespace {

// The effect of a width shows in GVT only after two waves.
constexpr std::uint64_t kMinSampleWaveCount = 2;
// The window does not limit progress if GVT needs more waves to cross it.
constexpr double kMaxWavesPerWindow = 6;
constexpr double kMaxWidth = 1e17;

}  // namespace

OptimismWindow::OptimismWindow(Time start_time, double target_rollback_ratio)
    : target_rollback_ratio_(target_rollback_ratio),
      gvt_(start_time),
      sample_start_{.gvt = start_time} {}

void OptimismWindow::record_wave(Time gvt, std::uint64_t executed_count,
                                 std::uint64_t rolled_back_count) {
  gvt_ = gvt;
  if (++sample_wave_count_ < kMinSampleWaveCount || gvt == sample_start_.gvt) {
    return;
  }
  const double advance_per_wave =
      (static_cast<double>(gvt) - static_cast<double>(sample_start_.gvt)) /
      static_cast<double>(sample_wave_count_);
  const double rollback_ratio =
      static_cast<double>(rolled_back_count - sample_start_.rolled_back_count) /
      static_cast<double>(executed_count - sample_start_.executed_count + 1);
  // 1 with no rollback, 0 at the target and -1 at twice the target.
  const double headroom =
      std::max(1 - rollback_ratio / target_rollback_ratio_, -1.0);
  if (headroom < 0) {
    width_ *= 1 + headroom / 4;
  } else if (width_ < kMaxWavesPerWindow * advance_per_wave) {
    // Without any rollback so far, the time scale is still being searched.
    width_ = rolled_back_count == 0 ? 2 * std::max(width_, advance_per_wave)
                                    : width_ * (1 + headroom / 4);
  } else {
    width_ *= 0.95;
  }
  width_ = std::clamp(width_, 1.0, kMaxWidth);
  sample_start_ = {gvt, executed_count, rolled_back_count};
  sample_wave_count_ = 0;
}

Time OptimismWindow::get_horizon(Time end_time) const {
  Time horizon = 0;
  if (__builtin_add_overflow(gvt_, get_width(), &horizon)) return end_time;
  return std::min(horizon, end_time);
}

}  // namespace twinwarp
