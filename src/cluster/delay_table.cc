#include "cluster/delay_table.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace twinwarp {
namespace {

constexpr Duration kDelayHalfLife = 20 * kSecond;
// A long delay tends to recur after minutes, unless it belongs to the start.
constexpr Duration kPeakLifetime = kHour;
constexpr Duration kStartupDuration = 10 * kSecond;
constexpr Duration kMaxTimeoutFactor = 8;
constexpr std::size_t kMaxOutlierCount = 2;
constexpr Duration kMinOutlierGap = 60 * kMillisecond;

}  // namespace

pb::Delay create_delay(Duration duration, NodeIndex observer, NodeIndex peer) {
  pb::Delay delay;
  delay.set_duration(duration);
  delay.set_observer(observer);
  delay.set_peer(peer);
  return delay;
}

Duration DelayTable::Estimate::get_timeout(Duration minimum) const {
  // The second is short enough for the default settings to keep the lag near
  // 2 s through a failure.
  return std::max(
      std::min(decaying_maximum * 5 / 2, kMaxTimeoutFactor * minimum),
      peak >= minimum ? minimum * 5 / 3 : minimum);
}

Duration DelayTable::get_timeout(Duration minimum, NodeIndex observer,
                                 NodeIndex peer) const {
  Duration timeout = common_.get_timeout(minimum);
  for (const auto& [node, estimate] : outliers_) {
    if (node != observer && node != peer) continue;
    timeout = std::max(timeout, estimate.get_timeout(minimum));
  }
  return timeout;
}

void DelayTable::record_delay(const pb::Delay& delay, Time now) {
  decay_estimates(now);
  raise_estimate(find_estimate(delay), delay.duration());
}

void DelayTable::record_common_delay(Duration duration, Time now) {
  decay_estimates(now);
  raise_estimate(common_, duration);
}

void DelayTable::write_delays(Time now, pb::Directive& directive) {
  decay_estimates(now);
  const auto write_estimate = [](const Estimate& estimate,
                                 pb::DelayEstimate& message) {
    message.set_decaying_maximum(estimate.decaying_maximum);
    message.set_peak(estimate.peak);
  };
  write_estimate(common_, *directive.mutable_common_delay());
  for (const auto& [node, estimate] : outliers_) {
    pb::DelayEstimate& message = *directive.add_outlier_delays();
    message.set_node(node);
    write_estimate(estimate, message);
  }
}

void DelayTable::adopt_delays(const pb::Directive& directive, Time now) {
  decay_estimates(now);
  const auto read_estimate = [now](const pb::DelayEstimate& message,
                                   const Estimate& previous) {
    return Estimate{message.decaying_maximum(), message.peak(),
                    message.peak() == previous.peak ? previous.peak_time : now};
  };
  common_ = read_estimate(directive.common_delay(), common_);
  auto previous = std::exchange(outliers_, {});
  for (const pb::DelayEstimate& message : directive.outlier_delays()) {
    outliers_[message.node()] =
        read_estimate(message, previous[message.node()]);
  }
}

DelayTable::Estimate& DelayTable::find_estimate(const pb::Delay& delay) {
  Estimate* found = nullptr;
  for (auto& [node, estimate] : outliers_) {
    if ((node == delay.observer() || node == delay.peer()) &&
        (found == nullptr ||
         estimate.decaying_maximum > found->decaying_maximum)) {
      found = &estimate;
    }
  }
  if (found != nullptr) return *found;
  // A slow ping does not show which of its ends is the cause.
  if (delay.observer() != delay.peer() || delay.duration() < kMinOutlierGap)
    return common_;
  if (outliers_.size() == kMaxOutlierCount) {
    const auto lowest = std::ranges::min_element(
        outliers_, {},
        [](const auto& entry) { return entry.second.decaying_maximum; });
    const Estimate& displaced = lowest->second;
    if (delay.duration() <= displaced.decaying_maximum) return common_;
    // Its timeout must not fall.
    common_.decaying_maximum =
        std::max(common_.decaying_maximum, displaced.decaying_maximum);
    if (displaced.peak > common_.peak) {
      common_.peak = displaced.peak;
      common_.peak_time = displaced.peak_time;
    }
    outliers_.erase(lowest);
  }
  return outliers_[delay.peer()];
}

void DelayTable::raise_estimate(Estimate& estimate, Duration duration) const {
  if (duration > std::max(estimate.decaying_maximum, estimate.peak) &&
      update_time_ - start_time_ > kStartupDuration) {
    estimate.peak = duration;
    estimate.peak_time = update_time_;
  }
  estimate.decaying_maximum = std::max(estimate.decaying_maximum, duration);
}

void DelayTable::decay_estimates(Time now) {
  start_time_ = std::min(start_time_, now);
  const double factor =
      std::exp2(static_cast<double>(std::exchange(update_time_, now) - now) /
                kDelayHalfLife);
  const auto decay_estimate = [&](Estimate& estimate) {
    if (now - estimate.peak_time > kPeakLifetime) estimate.peak = 0;
    estimate.decaying_maximum = static_cast<Duration>(
        static_cast<double>(estimate.decaying_maximum) * factor);
  };
  decay_estimate(common_);
  for (auto& [node, estimate] : outliers_) decay_estimate(estimate);
}

}  // namespace twinwarp
