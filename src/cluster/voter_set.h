#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "cluster/cluster.pb.h"
#include "transport/network.h"

namespace twinwarp {

inline constexpr std::uint32_t kMaxVoterCount = 5;

inline std::uint32_t get_voter_count(std::uint32_t node_count) {
  return node_count == 1 ? 1 : kMaxVoterCount;
}

// The control nodes in ascending order. They never change.
class VoterSet {
 public:
  // Without `nodes`, the voters are the first nodes of the cluster.
  explicit VoterSet(std::uint32_t node_count,
                    std::span<const NodeIndex> nodes = {})
      : size_(get_voter_count(node_count)) {
    if (nodes.size() == size_) std::ranges::copy(nodes, nodes_.begin());
  }
  VoterSet(std::uint32_t node_count,
           const google::protobuf::RepeatedField<NodeIndex>& nodes)
      : VoterSet(node_count, std::span(nodes.data(), nodes.size())) {}
  explicit VoterSet(const pb::Genesis& genesis)
      : VoterSet(genesis.node_count(), genesis.voters()) {}
  explicit VoterSet(const pb::Configuration& configuration)
      : VoterSet(configuration.members_size(), configuration.voters()) {}

  const NodeIndex* begin() const { return nodes_.data(); }
  const NodeIndex* end() const { return begin() + size_; }
  std::uint32_t size() const { return size_; }
  std::uint32_t get_quorum_size() const { return size_ / 2 + 1; }

  bool contains_node(NodeIndex node) const { return get_rank(node) < size_; }
  // Returns size() if `node` is no voter.
  std::uint32_t get_rank(NodeIndex node) const {
    return std::find(begin(), end(), node) - begin();
  }
  // `rank` wraps around.
  NodeIndex get_node(std::uint64_t rank) const { return nodes_[rank % size_]; }
  NodeIndex get_successor(NodeIndex node) const {
    return get_node(get_rank(node) + 1);
  }

 private:
  std::array<NodeIndex, kMaxVoterCount> nodes_ = {0, 1, 2, 3, 4};
  std::uint32_t size_;
};

}  // namespace twinwarp
