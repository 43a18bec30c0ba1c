#pragma once

#include <map>
#include <vector>

#include "absl/functional/function_ref.h"
#include "cluster/node_context.h"
#include "membership/membership.pb.h"
#include "membership/quarantine.h"
#include "membership/vertex_cover.h"

namespace twinwarp {

// A coordinator's record of the broken links between nodes that respond to it.
// A link stays broken until a probe crosses it, so that the record grows until
// it explains every failure. The other control nodes get a copy, with which the
// next coordinator continues.
class LinkMonitor {
 public:
  using NodePredicate = absl::FunctionRef<bool(NodeIndex)>;

  explicit LinkMonitor(const NodeContext& context);

  // `link` has ended an epoch. If it did so recently too, it is broken.
  void record_failure(NodePair link);
  // `link` has been silent for so long that one failure suffices.
  void mark_broken(NodePair link);
  // Replaces the record by the last coordinator's, if that is recent.
  void adopt_received_links();

  // Probes the broken links whose ends both respond. `ignores_quarantine`: the
  // cluster cannot run without more nodes.
  void send_probes(NodePredicate is_responsive, bool ignores_quarantine);

  // Returns the broken links whose ends both respond, newest failure first.
  std::vector<NodePair> list_broken_links(NodePredicate is_responsive) const;

 private:
  struct Link {
    Time failure_time = kInfinitePast;
    bool is_broken = false;
    // Paces the retries of a link that passes probes but fails under load.
    Quarantine quarantine;
    Time next_probe_time = kInfinitePast;
    // The last probe went from the second node to the first.
    bool is_reversed = false;
  };

  void send_probe(NodePair link, PeerRoute route);
  void share_links(const std::vector<NodePair>& broken);

  const NodeContext& context_;
  std::map<NodePair, Link> links_;
  std::vector<NodePair> shared_links_;
  Time next_share_time_ = kInfinitePast;
  pb::BrokenLinks received_links_;
  Time receive_time_ = kInfinitePast;
};

}  // namespace twinwarp
