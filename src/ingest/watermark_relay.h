#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "cluster/cluster_clock.h"
#include "cluster/cluster_view.h"
#include "cluster/coordinator_client.h"

namespace twinwarp {

// Registers sources as holders, and carries their watermarks up the tree to the
// coordinator, merging them on the way.
class WatermarkRelay {
 public:
  // `deliver` receives the watermarks while this node is the root.
  WatermarkRelay(const NodeContext& context, const ClusterView& view,
                 const ClusterClock& clock, CoordinatorClient& coordinator,
                 std::function<void(const pb::Watermarks&)> deliver);

  // Calls `done`, possibly at once, when `source` is in the register as a
  // holder or `watermark` is too old for it to become one.
  void register_source(const std::string& source, Time watermark,
                       StatusCallback done);
  void close_source(const std::string& source, StatusCallback done);

  // Requires: the source's readings through `watermark` are decided.
  void publish_watermark(const std::string& source, Time watermark);

  // Repeats the recent watermarks, which the last epoch may have lost.
  void start_epoch(NodeIndex parent);
  void flush_watermarks();

 private:
  struct Published {
    Time watermark = kMinTime;
    Time running_time = 0;
  };

  void queue_watermark(const std::string& source, Time watermark);

  const NodeContext& context_;
  const ClusterView& view_;
  const ClusterClock& clock_;
  CoordinatorClient& coordinator_;
  const std::function<void(const pb::Watermarks&)> deliver_;
  std::optional<NodeIndex> parent_;
  // The source_version at which each source was known to hold.
  std::map<std::string, std::uint64_t> holders_;
  std::map<std::string, Published> published_;
  std::map<std::string, Time> unsent_;
  Time next_send_time_ = 0;
  Time next_expiry_time_ = 0;
};

}  // namespace twinwarp
