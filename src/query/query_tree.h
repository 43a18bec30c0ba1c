#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "query/query.pb.h"
#include "transport/network.h"

namespace twinwarp {

inline constexpr std::size_t kQueryFanOut = 10;

using QueryAssignments =
    google::protobuf::RepeatedPtrField<pb::QueryAssignment>;

// One node's part of the tree of a query.
struct QueryTreeNode {
  struct Subtree {
    NodeIndex root = 0;
    QueryAssignments assignments;
  };

  std::optional<pb::QueryAssignment> own_assignment;
  // At most kQueryFanOut.
  std::vector<Subtree> subtrees;
};

// Divides `assignments`, which are sorted by node, into ranges. The root of a
// range depends on `self`, so the trees of all nodes together form a butterfly
// network, in which each node has O(log n) peers. A node that has failed in
// this query, or else the coordinator, is a root only if no other can be.
QueryTreeNode split_assignments(QueryAssignments assignments, NodeIndex self,
                                NodeIndex coordinator);

}  // namespace twinwarp
