#include "twin/catch_up_window.h"

#include <algorithm>
#include <cstdint>

namespace twinwarp {
namespace {

// Undoing fewer events costs less than a wave.
constexpr std::uint64_t kMinStormCount = 1000;
// Rollbacks are harmless while a closed time becomes final this soon.
constexpr Duration kMaxFinalizationDelay = 150 * kMillisecond;
// GVT needs about three waves to cross the window. With a width of this many
// wave durations, it advances twice as fast as wall-clock.
constexpr int kMinWidthWaveCount = 6;

}  // namespace

void CatchUpWindow::record_wave(const pb::Directive::Wave& wave,
                                const TimeWarpStatistics& statistics,
                                Time running_time) {
  if (wave.final_time() >= awaited_close_time_) {
    awaited_close_time_ = wave.close_time();
    wait_start_time_ = running_time;
  }
  const Duration wave_width = kMinWidthWaveCount * wave.mean_duration();
  const bool is_gvt_delayed =
      running_time - wait_start_time_ > kMaxFinalizationDelay + wave_width;
  const std::uint64_t executed_count =
      statistics.executed_count - sample_statistics_.executed_count;
  const std::uint64_t rolled_back_count =
      statistics.rolled_back_count - sample_statistics_.rolled_back_count;
  const bool is_storm =
      rolled_back_count > std::max(kMinStormCount, executed_count / 2);
  if (is_storm || wave.final_time() >= sample_final_time_ + width_) {
    sample_statistics_ = statistics;
    sample_final_time_ = wave.final_time();
    // A narrow window is what keeps GVT from being delayed.
    const bool shrinks =
        is_storm && (is_gvt_delayed || wave.is_bulk() || width_ < kSecond);
    requested_width_ =
        shrinks ? width_ / 2 : requested_width_ + requested_width_ / 4;
  }
  requested_width_ =
      wave.is_bulk()
          ? std::clamp(requested_width_, kMinBulkWidth, kMaxBulkWidth)
          : std::clamp(requested_width_, kMinWidth, kMaxWidth);
  width_ =
      std::max(wave_width, wave.has_window_width()
                               ? std::min(requested_width_, wave.window_width())
                               : requested_width_);
}

}  // namespace twinwarp
