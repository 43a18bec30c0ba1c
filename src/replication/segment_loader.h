#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "history/segment_store.h"

namespace twinwarp {

// Reads sealed segments, first copying from another node those that this node
// lacks. Also serves this node's segments to others.
class SegmentLoader {
 public:
  SegmentLoader(const NodeContext& context, const ClusterView& view,
                SegmentStore& segments);

  // Calls `done`, possibly at once, with the segment or with kUnavailable.
  void load_segment(SegmentId id,
                    Callback<std::shared_ptr<const Segment>> done);

  // Calls `done` once a copy from another node is durable here, or no
  // reachable node has one.
  void copy_segment(SegmentId id, StatusCallback done);

  // The copies that are readable but not yet durable.
  std::size_t get_unsynced_count() const { return unsynced_count_; }

 private:
  struct Copy {
    // The nodes not yet asked, the most likely holder last.
    std::vector<NodeIndex> candidates;
    std::vector<StatusCallback> waiters;
  };

  std::vector<NodeIndex> list_candidates(LpIndex lp) const;
  void ask_next_candidate(SegmentId id);
  void finish_copy(SegmentId id, const absl::Status& status);

  const NodeContext& context_;
  const ClusterView& view_;
  SegmentStore& segments_;
  std::map<SegmentId, Copy> copies_;
  // For each LP, the node that sent its last copy.
  std::map<LpIndex, NodeIndex> last_holders_;
  std::size_t unsynced_count_ = 0;
};

}  // namespace twinwarp
