#include "connectors/bridge_watermark.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

constexpr Duration kMarkerInterval = 50 * kMillisecond;
// A longer silence after a marker is an outage of the broker.
constexpr Duration kMaxBrokerSilence = 250 * kMillisecond;
// Further silences extend the last one.
constexpr std::size_t kMaxSilenceCount = 64;
// The watermark advances by at least 1 ns this often, which keeps the hold.
constexpr Duration kMaxWatermarkInterval = 100 * kMillisecond;
// Without a marker for this long, the watermark follows the timestamps.
constexpr Duration kMarkerTimeout = 2 * kSecond;
constexpr Duration kTimestampWindow = kSecond;
// It then runs at this multiple of real time. That keeps the hold, and leaves a
// growing margin for devices whose clocks are ahead, up to kMaxTimestampMargin.
constexpr int kFollowSpeed = 2;
constexpr Duration kMaxTimestampMargin = kMinute;

}  // namespace

void BridgeWatermark::start_connection(bool follows_outage) {
  unanswered_since_.reset();
  first_valid_marker_time_ = kMaxTime;
  grace_end_time_ =
      clock_.get_monotonic_time() + (follows_outage ? reconnect_grace_ : 0);
  follow_time_ = grace_end_time_ + kMarkerTimeout;
}

std::optional<Time> BridgeWatermark::take_due_marker() {
  const Time now = clock_.get_monotonic_time();
  if (now < next_marker_time_) return std::nullopt;
  next_marker_time_ = now + kMarkerInterval;
  const Time marker_time = clock_.get_wall_time();
  if (!unanswered_since_) {
    unanswered_since_ = now;
    unanswered_marker_time_ = marker_time;
  }
  if (now >= grace_end_time_) {
    first_valid_marker_time_ = std::min(first_valid_marker_time_, marker_time);
  }
  return marker_time;
}

bool BridgeWatermark::record_reception() {
  const Time now = clock_.get_monotonic_time();
  const Duration silence = now - unanswered_since_.value_or(now);
  unanswered_since_.reset();
  if (silence <= kMaxBrokerSilence) return false;
  const Duration grace = std::min(reconnect_grace_, 2 * silence);
  if (silences_.size() < kMaxSilenceCount) {
    silences_.push_back({.start_time = unanswered_marker_time_});
  }
  silences_.back().end_time = unanswered_marker_time_ + silence + grace;
  follow_time_ = std::max(follow_time_, now + grace + kMarkerTimeout);
  return true;
}

bool BridgeWatermark::is_valid_marker(Time marker_time) const {
  return marker_time >= first_valid_marker_time_ &&
         marker_time <= clock_.get_wall_time();
}

void BridgeWatermark::apply_marker(Time marker_time) {
  // The clock has stepped back.
  if (watermark_ > clock_.get_wall_time()) watermark_.reset();
  if (const std::optional<Time> time = limit_marker_time(marker_time)) {
    raise_watermark(limit_watermark_(*time - max_disorder_ - 1));
  }
  open_window_ = closed_window_ = std::nullopt;
  follow_time_ =
      std::max(follow_time_, clock_.get_monotonic_time() + kMarkerTimeout);
}

void BridgeWatermark::add_timestamp(Time reading_time, Time arrival_time) {
  // Neither a clock that has stopped nor one in the future shows the backlog.
  if (!watermark_ || reading_time <= *watermark_ + max_disorder_ + 1 ||
      reading_time > arrival_time) {
    return;
  }
  close_window(arrival_time);
  if (!open_window_) open_window_ = Window{arrival_time};
  if (reading_time < open_window_->lowest_time) {
    open_window_->lowest_time = reading_time;
    open_window_->is_from_device = reading_time != arrival_time;
  }
}

void BridgeWatermark::raise_watermark(Time closed_time) {
  if (closed_time > clock_.get_wall_time()) return;
  watermark_ = std::max(watermark_.value_or(kMinTime), closed_time);
}

std::optional<Time> BridgeWatermark::get_earliest_time() const {
  return watermark_ ? std::optional(*watermark_ + 1) : std::nullopt;
}

std::optional<Time> BridgeWatermark::take_watermark(Time limit) {
  const Time now = clock_.get_monotonic_time();
  follow_timestamps(now);
  if (!watermark_) return std::nullopt;
  const bool is_overdue = now - send_time_ >= kMaxWatermarkInterval;
  if (is_overdue && watermark_ == sent_watermark_) ++*watermark_;
  const Time watermark = std::min(*watermark_, limit - 1);
  if (!is_overdue && watermark == sent_watermark_) return std::nullopt;
  send_time_ = now;
  return sent_watermark_ = watermark;
}

std::optional<Time> BridgeWatermark::limit_marker_time(Time marker_time) {
  std::erase_if(silences_, [marker_time](const Silence& silence) {
    return silence.end_time <= marker_time;
  });
  std::optional<Time> limit = marker_time;
  for (Silence& silence : silences_) {
    if (marker_time < silence.start_time) continue;
    if (last_marker_time_ < silence.start_time)
      silence.limit = last_marker_time_;
    limit = std::min(limit, silence.limit);
  }
  last_marker_time_ = marker_time;
  return limit;
}

void BridgeWatermark::close_window(Time arrival_time) {
  if (open_window_ &&
      arrival_time - open_window_->start_time >= kTimestampWindow) {
    closed_window_ = std::exchange(open_window_, std::nullopt);
  }
}

void BridgeWatermark::follow_timestamps(Time now) {
  if (now - follow_time_ < kMarkerInterval) return;
  const Duration elapsed = now - std::exchange(follow_time_, now);
  close_window(clock_.get_wall_time());
  if (!watermark_ || !closed_window_) return;
  const Time limit = closed_window_->lowest_time - max_disorder_ - 1;
  Time watermark = std::min(limit, *watermark_ + kFollowSpeed * elapsed);
  if (closed_window_->is_from_device)
    watermark = std::max(watermark, limit - kMaxTimestampMargin);
  raise_watermark(std::min(watermark, limit_watermark_(limit)));
}

}  // namespace twinwarp
