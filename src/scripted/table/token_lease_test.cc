#include "table/token_lease.h"

#include <map>

#include "placement/tree.h"
#include "scripted/cluster_fixture.h"
#include "table/table_keys.h"

namespace twinwarp::scripted {
namespace {

class TokenLeaseTest : public ClusterFixture {
 protected:
  TokenLease& start_lease(NodeIndex node) {
    Machine& machine = get_cluster().get_machine(node);
    return leases_
        .try_emplace(node, get_cluster().get_service(node), machine,
                     *machine.table)
        .first->second;
  }
  int count_token_rows(NodeIndex node) {
    return read_token_rows(*get_cluster().get_machine(node).table_store)
        .rows_size();
  }

  std::map<NodeIndex, TokenLease> leases_;
};

TEST_F(TokenLeaseTest, WipedNodeBorrowsNoLeaseThatLacksAConfirmedRevocation) {
  constexpr NodeIndex kRevoker = 4;
  constexpr NodeIndex kLeaf = 5;
  ScriptedCluster& cluster =
      start_cluster({.node_count = 16, .has_voter_table = true});
  const auto list_parents = [&] {
    return find_tree_position(cluster.get_service(0).get_configuration(), kLeaf)
        .parents;
  };
  ASSERT_EQ(list_parents().size(), 2);
  for (const NodeIndex node : cluster.list_nodes()) start_lease(node);
  cluster.run_for(2 * kSecond);
  for (const auto& [node, lease] : leases_) ASSERT_TRUE(lease.is_valid());

  // The revocation reaches no ancestor of the leaf.
  ScriptedNetwork& network = cluster.get_network();
  for (const NodeIndex voter : {1, 2, 3, 4})
    network.cut_lane(voter, 0, Lane::kBulk);
  for (const NodeIndex parent : list_parents())
    network.cut_lane(kRevoker, parent, Lane::kBulk);
  pb::TableRows revocation;
  revocation.add_rows()->set_key({kTokenRowPrefix});
  leases_.at(kRevoker).publish_rows(revocation, kTokenLeaseDuration,
                                    [](const absl::Status&) {});
  cluster.run_for(kSecond);
  ASSERT_EQ(count_token_rows(kLeaf), 1);
  ASSERT_EQ(count_token_rows(list_parents()[0]), 0);

  cluster.stop_nodes({kLeaf});
  leases_.erase(kLeaf);
  cluster.get_disk(kLeaf).image.clear();
  cluster.start_nodes({kLeaf});
  ASSERT_TRUE(wait_for_commit(kLeaf));
  const TokenLease& lease = start_lease(kLeaf);
  EXPECT_FALSE(cluster.run_until(5 * kSecond, [&] {
    return lease.is_valid() && count_token_rows(kLeaf) == 0;
  }));
  network.heal_links();
  EXPECT_TRUE(cluster.run_until(kSecond, [&] { return lease.is_valid(); }));
  EXPECT_EQ(count_token_rows(kLeaf), 1);
}

}  // namespace
}  // namespace twinwarp::scripted
