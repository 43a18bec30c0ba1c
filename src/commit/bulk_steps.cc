#include "commit/bulk_steps.h"

#include <algorithm>

#include "base/check.h"

namespace twinwarp {
namespace {

// Exceeds the history that a primary may have written ahead of the closed time.
constexpr Duration kWriteAheadMargin = 2 * kSecond;
// Sealing a span stores a link for each of its segments, in one task.
constexpr Duration kMaxStepSegmentCount = 1024;
// Each step costs a checkpoint of every LP. A longer one takes more memory, and
// loses more work when the epoch ends. See journal/bulk-catch-up.md.
constexpr Duration kMinStepDuration = 250 * kMillisecond;
constexpr Duration kMaxStepDuration = 8 * kSecond;
constexpr Duration kStepDurationPerMebibyte = 16 * kMillisecond;
// Exceeds the advance of GVT in one slow wave.
constexpr Duration kMinGain = kSecond;
constexpr double kMaxStepGrowth = 8;
constexpr std::size_t kMaxStepCount = 2;
// Divides the limits of a step while a disk is nearly full.
constexpr int kNearlyFullDivisor = 8;

}  // namespace

BulkSteps::BulkSteps(Duration segment_duration, std::size_t memory_budget_bytes)
    : min_length_(2 * segment_duration + kWriteAheadMargin),
      max_length_(
          std::max(min_length_, kMaxStepSegmentCount * segment_duration)),
      max_step_duration_(
          std::clamp(static_cast<Duration>(memory_budget_bytes >> 20) *
                         kStepDurationPerMebibyte,
                     kMinStepDuration, kMaxStepDuration)) {}

bool BulkSteps::has_boundaries(const SegmentLayout& layout, LpIndex lp_count,
                               Time close_time, Time target_time) const {
  const Time end_time = close_time + min_length_;
  if (end_time > target_time) return false;
  for (LpIndex lp = 0; lp < lp_count; ++lp) {
    const SegmentId id =
        layout.find_segment(lp, close_time + kWriteAheadMargin);
    if (layout.get_end_time(id) > end_time) return false;
  }
  return true;
}

bool BulkSteps::record_progress(Time final_time, Time running_time) {
  const Duration lag = running_time - final_time;
  max_lag_ = std::max(max_lag_, lag);
  return max_lag_ - lag >= kMinGain;
}

std::optional<Time> BulkSteps::start_step(Time final_time, Time close_time,
                                          Time target_time, Time running_time) {
  TWINWARP_CHECK(!is_active() || close_time == end_times_.back());
  if (target_time - close_time < min_length_ ||
      end_times_.size() >= kMaxStepCount ||
      (is_active() && final_time < close_time)) {
    return std::nullopt;
  }
  max_lag_ = running_time - final_time;
  first_start_time_ = std::min(first_start_time_, running_time);
  const int divisor = is_disk_nearly_full_ ? kNearlyFullDivisor : 1;
  const Duration max_length = std::max(min_length_, max_length_ / divisor);
  // The end of the epoch so loses at most about a third of its work.
  const Duration step_duration =
      std::min(std::max(kMinStepDuration, max_step_duration_ / divisor),
               2 * kSecond + (running_time - first_start_time_) / 2);
  const double growth = std::min(
      kMaxStepGrowth, static_cast<double>(step_duration) /
                          static_cast<double>(running_time - start_time_ + 1));
  length_ =
      std::clamp(static_cast<Duration>(static_cast<double>(length_) * growth),
                 min_length_, std::min(max_length, target_time - close_time));
  start_time_ = part_start_time_ = running_time;
  part_begin_time_ = close_time + kWriteAheadMargin;
  return end_times_.emplace_back(close_time + length_);
}

std::optional<Time> BulkSteps::split_slow_step(Time final_time,
                                               Time running_time) {
  if (final_time <= part_begin_time_) part_start_time_ = running_time;
  // Each LP needs the end of a segment in what remains of both parts.
  const Time split_time = final_time + min_length_;
  if (!is_active() || end_times_.back() - split_time < min_length_ ||
      running_time - part_start_time_ < max_step_duration_ * 3 / 2) {
    return std::nullopt;
  }
  end_times_.insert(end_times_.end() - 1, split_time);
  part_begin_time_ = split_time;
  part_start_time_ = running_time;
  return split_time;
}

std::optional<Time> BulkSteps::take_written_step(Time final_time,
                                                 Time unwritten_time) {
  std::optional<Time> end_time;
  for (; is_active() && end_times_.front() <= final_time &&
         end_times_.front() < unwritten_time;
       end_times_.pop_front()) {
    end_time = end_times_.front();
  }
  return end_time;
}

}  // namespace twinwarp
