#include "membership/load_meter.h"

#include <algorithm>
#include <utility>

#include "membership/slow_node_detector.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

constexpr Duration kLoadWindow = 250 * kMillisecond;
constexpr Duration kMaxTimelyTickGap = 15 * kMillisecond;
// An engine that is never idle for this long does not keep up with its input.
constexpr Duration kSlowBusyDuration = kSecond;

double divide_durations(Duration part, Duration whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace

void LoadMeter::tick() {
  const Time now = context_.clock.get_monotonic_time();
  tick_delay_ += std::max<Duration>(
      now - std::exchange(tick_time_, now) - kMaxTimelyTickGap, 0);
  if (now - window_start_time_ < kLoadWindow) return;
  const Duration window = now - std::exchange(window_start_time_, now);
  const Duration cpu_time = context_.clock.get_cpu_time();
  cpu_share_ = divide_durations(
      cpu_time - std::exchange(window_start_cpu_time_, cpu_time), window);
  // Late ticks show the time that other threads and machines have taken.
  const double delay_share =
      divide_durations(std::exchange(tick_delay_, 0), window);
  utilization_ = cpu_share_ + delay_share;
  starvation_.record_window(delay_share, cpu_share_);
  if (context_.get_member_count() >= kLargeClusterNodeCount) {
    stalls_.record_window(delay_share, cpu_share_);
  }
}

pb::LoadReport LoadMeter::create_report(const PeerMonitor& monitor) const {
  const double engine_slowness = divide_durations(
      context_.get_running_time() - idle_time_, kSlowBusyDuration);
  return create_load_report(
      {.node = context_.get_index(),
       .slowness = std::max({monitor.get_slowness(),
                             starvation_.is_starved() ? 1.0 : 0.0,
                             engine_slowness, stalls_.get_slowness()}),
       .is_ambiguous = monitor.has_single_peer(),
       .cpu_share = cpu_share_,
       .utilization = utilization_});
}

}  // namespace twinwarp
