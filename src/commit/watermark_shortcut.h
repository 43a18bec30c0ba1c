#pragma once

#include <algorithm>
#include <string>

#include "cluster/cluster_view.h"
#include "cluster/node_context.h"

namespace twinwarp {

// Sends watermarks straight to the coordinator, as far as that can take them.
// It only saves time: WatermarkRelay delivers every watermark later.
class WatermarkShortcut {
 public:
  WatermarkShortcut(const NodeContext& context, const ClusterView& view)
      : context_(context), view_(view) {}

  // Counts one request of a source. Returns whether this node may send its
  // watermark and its grants.
  bool take_permit() {
    // Bounds the coordinator's load at 2,500 requests a second.
    constexpr Duration kIntervalPerNode = 400 * kMicrosecond;
    // The commit point gains only if every source gets through.
    constexpr Duration kMaxUsefulInterval = 50 * kMillisecond;
    constexpr Duration kMaxBacklog = 500 * kMillisecond;
    const Duration interval =
        kIntervalPerNode * view_.configuration.members_size();
    const Time now = context_.get_running_time();
    backlog_end_time_ = std::min(std::max(backlog_end_time_, now) + interval,
                                 now + 2 * kMaxBacklog);
    return interval <= kMaxUsefulInterval &&
           backlog_end_time_ - now <= kMaxBacklog;
  }

  // Requires: the readings of `source` through `time` are durable, or were
  // decided by their primaries in the epoch of the view.
  void send_watermark(const std::string& source, Time time,
                      Time awaited_time = kMinTime) const {
    const pb::Configuration& configuration = view_.configuration;
    pb::AdmittedWatermark watermark;
    watermark.set_epoch(configuration.epoch());
    watermark.set_source(source);
    watermark.set_time(time);
    if (awaited_time > view_.commit_point.time()) {
      watermark.set_awaited_time(awaited_time);
    }
    context_.messenger.send_message(configuration.coordinator(), watermark);
  }

 private:
  const NodeContext& context_;
  const ClusterView& view_;
  // When the last watermark would be sent if the rate limit queued them. A node
  // whose sources keep exceeding the limit sends none.
  Time backlog_end_time_ = kInfinitePast;
};

}  // namespace twinwarp
