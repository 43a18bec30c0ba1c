#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/time.h"
#include "transport/network.h"

namespace twinwarp {

// Arranges the nodes that load the same fork in a binary tree, in the order of
// their first runs.
class ForkRelayTree {
 public:
  // Returns the ancestors of `node`, from the root down.
  std::vector<NodeIndex> add_node(Time fork_time, NodeIndex node, Time now) {
    std::erase_if(trees_, [now](const auto& item) {
      return now - item.second.creation_time > kTreeRetention;
    });
    std::vector<NodeIndex>& nodes =
        trees_.try_emplace(fork_time, Tree{now}).first->second.nodes;
    std::size_t index = std::ranges::find(nodes, node) - nodes.begin();
    if (index == nodes.size()) nodes.push_back(node);
    std::vector<NodeIndex> ancestors;
    while (index > 0) {
      index = (index - 1) / 2;
      ancestors.insert(ancestors.begin(), nodes[index]);
    }
    return ancestors;
  }

 private:
  // Less than ForkCache::kRetention.
  static constexpr Duration kTreeRetention = 50 * kSecond;

  struct Tree {
    Time creation_time = 0;
    std::vector<NodeIndex> nodes;
  };

  std::map<Time, Tree> trees_;
};

}  // namespace twinwarp
