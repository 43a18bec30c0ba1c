#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "placement/placement.h"
#include "rpc/reduction.h"

namespace twinwarp {

// The most problems, and the most failed objects, that one report lists.
inline constexpr int kMaxProblemCount = 16;

void add_awaited_node(NodeIndex node, pb::Report& report);

// Forwards each directive of an epoch to this node's children, and sends the
// parent one report for the subtree, in the order of the directives.
class TreeReducer {
 public:
  TreeReducer(const NodeContext& context,
              const pb::Configuration& configuration);

  const TreePosition& get_position() const { return position_; }

  void forward_directive(const pb::Directive& directive);

  // Each directive needs one report from this node and one from each child.
  // Each of them reports in order.
  void add_own_report(pb::Report report);
  void add_report(NodeIndex node, pb::Report report);

 private:
  void send_report(pb::Report report) const;

  const NodeContext& context_;
  const std::uint64_t epoch_;
  const TreePosition position_;
  // One for each unanswered directive.
  std::deque<Reduction<pb::Report>> reductions_;
  // The wave of the first of those.
  std::uint64_t first_wave_ = 0;
  // The wave that each node reports next.
  std::map<NodeIndex, std::uint64_t> next_waves_;
};

}  // namespace twinwarp
