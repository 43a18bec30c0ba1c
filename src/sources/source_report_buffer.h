#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "clock/cluster_clock.h"
#include "cluster/node_context.h"
#include "sources/source_report.h"

namespace twinwarp {

// Merges this node's reports about sources until its next pb::NodeUpdate.
class SourceReportBuffer {
 public:
  SourceReportBuffer(const NodeContext& context, const ClusterClock& clock)
      : context_(context), clock_(clock) {}

  void publish_report(const std::string& source, const SourceReport& report);
  void forget_source(const std::string& source) { published_.erase(source); }

  // Repeats the recent watermarks, which the last epoch may have lost.
  void start_epoch();

  bool has_reports() const { return !unsent_.empty(); }
  pb::Watermarks take_reports();

 private:
  struct Published {
    SourceReport report;
    Time running_time = 0;
  };

  void add_report(const std::string& source, const SourceReport& report) {
    unsent_[{source, report.source_version}].merge_report(report);
  }

  const NodeContext& context_;
  const ClusterClock& clock_;
  std::map<std::string, Published> published_;
  // Keyed by source and SourceReport::source_version.
  std::map<std::pair<std::string, std::uint64_t>, SourceReport> unsent_;
  Time next_expiry_time_ = 0;
};

}  // namespace twinwarp
