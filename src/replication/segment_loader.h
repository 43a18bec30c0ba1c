#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "history/segment_store.h"

namespace twinwarp {

// Names the segments [first.index, end) of first.lp and their interval of time.
std::string describe_segments(const SegmentLayout& layout, SegmentId first,
                              SegmentIndex end);

// Reads sealed segments, first copying from another node those that this node
// lacks. Also serves this node's segments to others.
class SegmentLoader {
 public:
  SegmentLoader(const NodeContext& context, const ClusterView& view,
                SegmentStore& segments);

  // Calls `done`, possibly at once, with the segment or with kUnavailable.
  void load_segment(SegmentId id,
                    Callback<std::shared_ptr<const Segment>> done);
  // The same for SegmentStore::search_segment.
  void search_segment(SegmentId id, const ReadingSet& keys,
                      Callback<std::shared_ptr<const Segment>> done);

  // Calls `done`, possibly at once, when a copy is durable here or no reachable
  // node has one.
  void copy_segment(SegmentId id, StatusCallback done);

 private:
  struct Copy {
    // The nodes not yet asked, the most likely holder last.
    std::vector<NodeIndex> candidates;
    std::vector<StatusCallback> waiters;
  };

  std::vector<NodeIndex> list_candidates(LpIndex lp) const;
  absl::Status get_missing_error(SegmentId id) const;
  void ask_next_candidate(SegmentId id);
  void finish_copy(SegmentId id, const absl::Status& status);

  const NodeContext& context_;
  const ClusterView& view_;
  SegmentStore& segments_;
  std::map<SegmentId, Copy> copies_;
  // For each LP, the node that sent its last copy.
  std::map<LpIndex, NodeIndex> last_holders_;
};

}  // namespace twinwarp
