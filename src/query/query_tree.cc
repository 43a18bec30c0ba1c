#include "query/query_tree.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace twinwarp {

QueryTreeNode split_assignments(QueryAssignments assignments, NodeIndex self,
                                NodeIndex coordinator) {
  QueryTreeNode node;
  const std::size_t count = assignments.size();
  const std::size_t range_count = std::min(count, kQueryFanOut);
  for (std::size_t range = 0; range < range_count; ++range) {
    const std::size_t end = (range + 1) * count / range_count;
    const std::size_t begin = range * count / range_count;
    QueryTreeNode::Subtree subtree;
    std::optional<std::tuple<std::uint32_t, bool, std::size_t>> root_rank;
    for (std::size_t index = begin; index < end; ++index) {
      pb::QueryAssignment& assignment = assignments[static_cast<int>(index)];
      if (assignment.node() == self) {
        node.own_assignment = std::move(assignment);
        continue;
      }
      const std::tuple rank(assignment.failure_count(),
                            assignment.node() == coordinator,
                            (index + self) % (end - begin));
      if (!root_rank || rank < *root_rank) {
        root_rank = rank;
        subtree.root = assignment.node();
      }
      subtree.assignments.Add(std::move(assignment));
    }
    if (root_rank) node.subtrees.push_back(std::move(subtree));
  }
  return node;
}

}  // namespace twinwarp
