#include "flow/flow_controller.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace twinwarp {
namespace {

// A limit that works removes its own cause, so it outlasts that by this long.
constexpr Duration kReleaseDelay = 3 * kSecond;
constexpr Duration kMinAdmissionWindow = 250 * kMillisecond;
// The window has this many seconds of work, so the nodes stay busy while the
// lowest source waits out its Retry-After.
constexpr int kWindowSeconds = 2;
// A window that followed the current advance would shrink with each stall, and
// so cause the next.
constexpr Duration kPeakDecayDuration = 20 * kSecond;
// The end of a hold or of an outage can advance it by any amount.
constexpr Duration kMaxAdvance = 10 * kSecond;
// How far the simulation may be behind its input before admission waits for it.
constexpr Duration kMaxSimulationBacklog = 250 * kMillisecond;

}  // namespace

void merge_flow_report(const pb::FlowReport& report, pb::FlowReport& merged) {
  if (report.limit().reason() > merged.limit().reason()) {
    *merged.mutable_limit() = report.limit();
  }
  if (report.is_engine_full()) merged.set_is_engine_full(true);
  if (report.has_delayed_time() &&
      (!merged.has_delayed_time() ||
       report.delayed_time() < merged.delayed_time())) {
    merged.set_delayed_time(report.delayed_time());
  }
}

std::string describe_flow_limit(const pb::FlowLimit& limit) {
  TWINWARP_CHECK(limit.reason() != pb::FlowLimit::NONE);
  const char* cause = "gets readings faster than it can store them";
  if (limit.reason() == pb::FlowLimit::MEMORY) {
    cause = "is short of memory_budget";
  } else if (limit.reason() == pb::FlowLimit::DISK_SPACE) {
    cause = "has a full disk";
  }
  return fmt::format("node {} {}", limit.node(), cause);
}

void FlowController::record_report(const pb::FlowReport& report,
                                   const Progress& progress,
                                   Time running_time) {
  close_limit_ =
      report.has_delayed_time() ? report.delayed_time() - 1 : kMaxTime;
  if (report.limit().reason() != pb::FlowLimit::NONE) {
    *directive_.emplace().mutable_limit() = report.limit();
    release_time_ = running_time + kReleaseDelay;
  } else if (running_time >= release_time_) {
    directive_.reset();
  }
  if (report.is_engine_full())
    min_window_end_time_ = running_time + kReleaseDelay;
  Time admission_horizon = kMaxTime;
  Time queue_horizon = kMaxTime;
  if (progress.lowest_watermark) {
    const Duration advance =
        measure_advance(*progress.lowest_watermark, running_time);
    const Duration window =
        std::max(kMinAdmissionWindow, kWindowSeconds * advance);
    const Time simulation_limit = progress.commit_time + kMaxSimulationBacklog;
    // The engine cannot spill the readings of a time that it has reached.
    admission_horizon =
        (running_time < min_window_end_time_ ? kMinAdmissionWindow : window) +
        (progress.target_time > simulation_limit ? simulation_limit
                                                 : *progress.lowest_watermark);
    queue_horizon = admission_horizon + window;
  }
  if (!directive_) return;
  directive_->set_admission_horizon(admission_horizon);
  directive_->set_queue_horizon(queue_horizon);
}

Duration FlowController::measure_advance(Time watermark, Time running_time) {
  if (!samples_.empty()) {
    const Duration elapsed =
        std::min(running_time - samples_.back().first, kPeakDecayDuration);
    peak_advance_ -=
        peak_advance_ / (kPeakDecayDuration / std::max<Duration>(elapsed, 1));
  }
  samples_.emplace_back(running_time, watermark);
  while (samples_.size() > 2 && samples_[1].first <= running_time - kSecond) {
    samples_.pop_front();
  }
  peak_advance_ =
      std::max(peak_advance_,
               std::min(watermark - samples_.front().second, kMaxAdvance));
  return peak_advance_;
}

}  // namespace twinwarp
