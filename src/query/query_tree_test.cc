#include "query/query_tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace twinwarp {
namespace {

QueryAssignments assign_to_all_nodes(NodeIndex node_count) {
  QueryAssignments assignments;
  for (NodeIndex node = 0; node < node_count; ++node) {
    assignments.Add()->set_node(node);
  }
  return assignments;
}

// The union of the trees of several queries. Node 0 is the coordinator.
struct TreeUnion {
  explicit TreeUnion(NodeIndex node_count)
      : peers(node_count), evaluation_counts(node_count) {}

  // Returns the height of the tree.
  int add_tree(NodeIndex root, QueryAssignments assignments) {
    QueryTreeNode node = split_assignments(std::move(assignments), root, 0);
    if (node.own_assignment) ++evaluation_counts[root];
    EXPECT_LE(node.subtrees.size(), kQueryFanOut);
    int height = 0;
    for (QueryTreeNode::Subtree& subtree : node.subtrees) {
      parents.insert(root);
      peers[root].insert(subtree.root);
      peers[subtree.root].insert(root);
      height = std::max(
          height, 1 + add_tree(subtree.root, std::move(subtree.assignments)));
    }
    return height;
  }

  std::vector<std::set<NodeIndex>> peers;
  std::vector<NodeIndex> evaluation_counts;
  std::set<NodeIndex> parents;
};

TEST(QueryTreeTest, NodeHasFewPeersWhenAllNodesAreRoots) {
  for (const NodeIndex node_count : {1, 5, 11, 80, 347, 1000}) {
    TreeUnion trees(node_count);
    for (NodeIndex root = 0; root < node_count; ++root) {
      EXPECT_LE(trees.add_tree(root, assign_to_all_nodes(node_count)), 3);
    }
    for (NodeIndex node = 0; node < node_count; ++node) {
      ASSERT_EQ(trees.evaluation_counts[node], node_count);
      ASSERT_LE(trees.peers[node].size(), 8 * kQueryFanOut);
    }
  }
}

TEST(QueryTreeTest, CoordinatorAndFailedNodesAreLeaves) {
  TreeUnion trees(80);
  for (NodeIndex root = 40; root < 80; ++root) {
    QueryAssignments assignments = assign_to_all_nodes(80);
    assignments[17].set_failure_count(1);
    trees.add_tree(root, std::move(assignments));
  }
  EXPECT_FALSE(trees.parents.contains(0));
  EXPECT_FALSE(trees.parents.contains(17));
  EXPECT_TRUE(trees.parents.contains(18));
}

}  // namespace
}  // namespace twinwarp
