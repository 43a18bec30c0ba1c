#pragma once

#include <functional>
#include <map>
#include <string>

#include "clock/cluster_clock.h"
#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "rpc/reduction.h"
#include "sources/source_report.h"

namespace twinwarp {

// Carries watermarks up the tree to the coordinator, merging them on the way.
class WatermarkRelay {
 public:
  // `deliver` receives the watermarks while this node is the root.
  WatermarkRelay(const NodeContext& context, const ClusterView& view,
                 const ClusterClock& clock,
                 std::function<void(const pb::Watermarks&)> deliver);

  void publish_report(const std::string& source, const SourceReport& report);
  void forget_source(const std::string& source) { published_.erase(source); }

  // Repeats the recent watermarks, which the last epoch may have lost.
  void start_epoch();
  void flush_watermarks();

 private:
  struct Published {
    SourceReport report;
    Time running_time = 0;
  };

  // Keyed by source and SourceReport::source_version.
  using SourceReports =
      std::map<std::pair<std::string, std::uint64_t>, SourceReport>;

  const NodeContext& context_;
  const ClusterView& view_;
  const ClusterClock& clock_;
  const std::function<void(const pb::Watermarks&)> deliver_;
  std::map<std::string, Published> published_;
  Reduction<SourceReports, std::pair<std::string, SourceReport>> unsent_;
  Time next_send_time_ = 0;
  Time next_expiry_time_ = 0;
};

}  // namespace twinwarp
