#pragma once

#include <string>

#include "cluster/cluster_view.h"
#include "cluster/node_context.h"

namespace twinwarp {

// Sends grants and admitted watermarks up the tree, in batches. Unlike those of
// WatermarkRelay they are urgent, and void once their epoch ends.
class GrantRelay {
 public:
  GrantRelay(const NodeContext& context, const ClusterView& view);

  void add_grant(const pb::Grant& grant);
  // Requires: the readings of `source` through `time` are durable, or were
  // decided by their primaries in the epoch of the view.
  void add_watermark(const std::string& source, Time time,
                     std::uint64_t source_version = 0);

  // Call before each Messenger::flush_messages.
  void flush_batch();

 private:
  pb::GrantBatch& get_unsent_batch();

  const NodeContext& context_;
  const ClusterView& view_;
  pb::GrantBatch unsent_;
  // These are running times.
  Time send_time_ = kInfinitePast;
  // When the last packet to the parent would leave at the sustained rate.
  Time backlog_end_time_ = kInfinitePast;
};

}  // namespace twinwarp
