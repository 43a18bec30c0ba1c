#pragma once

#include <cstdint>
#include <set>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "commit/update_batch.h"
#include "placement/tree.h"
#include "sources/source_report_buffer.h"

namespace twinwarp {

// This node's part in the two trees. Sends its updates to both parents, and
// forwards those of its descendants in batches, without waiting for any of
// them. See journal/two-trees.md.
class TreeRelay {
 public:
  explicit TreeRelay(const NodeContext& context) : context_(context) {}

  // Discards this node's unsent update, except for the watermarks of an
  // activated epoch.
  void start_epoch(const pb::Configuration& configuration);
  void record_activation() { is_activated_ = true; }
  const TreePosition& get_position() const { return position_; }

  template <typename Message>
  void forward_message(const Message& message) const {
    for (const NodeIndex child : position_.children) {
      context_.messenger.send_message(child, message);
    }
  }
  // Sends `point` to the children below which a primary awaits it.
  void announce_commit(const pb::CommitPoint& point);

  // These add to this node's next update.
  void add_report(pb::Report report);
  // Unless `is_urgent`, it causes no update of its own.
  void set_grant(const pb::Grant& grant, bool is_urgent);
  void add_watermark(pb::DurableWatermark watermark);
  // Asks for a pb::CommitPoint once `time` is committed.
  void await_commit(Time time);

  void receive_updates(NodeIndex child, pb::UpdateBatch& batch);

  // Call before each Messenger::flush_messages. On the root, returns the
  // updates for the coordinator: each once, and those of one node in order.
  pb::UpdateBatch flush_updates(SourceReportBuffer& source_reports);

 private:
  bool is_flush_due(const SourceReportBuffer& source_reports) const;
  pb::UpdateBatch take_own_update(SourceReportBuffer& source_reports);
  // On the root: returns whether `update` is new and follows its predecessor.
  bool accept_update(const SerializedUpdate& update);

  const NodeContext& context_;
  std::uint64_t epoch_ = 0;
  bool is_activated_ = false;
  TreePosition position_;
  pb::NodeUpdate own_update_;
  std::vector<Time> own_awaited_times_;
  bool is_own_update_urgent_ = false;
  std::uint64_t sent_count_ = 0;
  pb::UpdateBatch relayed_updates_;
  // Of later epochs. A child may start an epoch before its parent.
  std::vector<std::pair<NodeIndex, pb::UpdateBatch>> early_batches_;
  // On the root: the epoch and sequence of each node's last accepted update.
  absl::flat_hash_map<NodeIndex, std::pair<std::uint64_t, std::uint64_t>>
      accepted_;
  // The latest one that this node knows in epoch_.
  pb::CommitPoint commit_point_;
  // Each awaited time, with the child from which it came.
  std::set<std::pair<Time, NodeIndex>> commit_waiters_;
  // The mean, at the sustained rate.
  Duration packet_interval_ = 0;
  // These are running times.
  Time send_time_ = kInfinitePast;
  // When the last packet to a parent would leave at the sustained rate.
  Time backlog_end_time_ = kInfinitePast;
};

}  // namespace twinwarp
