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

// A cluster in which most nodes have relays.
class AuditRelayTest : public TokenLeaseTest {
 protected:
  static constexpr NodeIndex kNodeCount = 40;

  void SetUp() override {
    start_cluster({.node_count = kNodeCount, .has_voter_table = true});
    for (const NodeIndex node : get_cluster().list_nodes()) start_lease(node);
    get_cluster().run_for(2 * kSecond);
  }

  // Does what precedes an audited request.
  void admit_request(NodeIndex node) {
    const auto count_success = [this](const absl::Status& status) {
      success_count_ += status.ok() ? 1 : 0;
    };
    pb::TableRows rows;
    rows.add_rows()->set_key(encode_key(kAuditRowPrefix, {node}));
    get_cluster().get_machine(node).table->forward_rows(rows, 2 * kSecond,
                                                        count_success);
    leases_.at(node).renew_lease(count_success);
  }
  int count_audit_rows(NodeIndex node) {
    return get_cluster()
        .get_machine(node)
        .table_store->read_window({kAuditRowPrefix}, kTableEnd)
        .rows_size();
  }

  NodeIndex success_count_ = 0;
};

TEST_F(AuditRelayTest, RequestsOfAllNodesShareFewCallsToTheVoters) {
  int write_count = 0;
  get_cluster().get_network().observe_messages<pb::TableRows>(
      [&](const pb::TableRows&) { ++write_count; });

  for (NodeIndex node = 5; node < kNodeCount; ++node) admit_request(node);

  ASSERT_TRUE(get_cluster().run_until(
      kSecond, [&] { return success_count_ == 2 * (kNodeCount - 5); }));
  EXPECT_EQ(count_audit_rows(0), kNodeCount - 5);
  // Each of the root's ten children writes its own row, and each of the four
  // relays among them also those of its children.
  EXPECT_EQ(write_count, 5 * (10 + 4));
}

TEST_F(AuditRelayTest,
       RequestSeesAnEarlierRevocationDespiteAnUnreachableRelay) {
  constexpr NodeIndex kLeaf = 5;
  ScriptedCluster& cluster = get_cluster();
  const auto relays = cluster.get_machine(kLeaf).table->list_relays();
  ASSERT_EQ(relays.size(), 2);
  pb::TableRows revocation;
  revocation.add_rows()->set_key({kTokenRowPrefix});
  for (const NodeIndex voter : {2, 3, 4})
    cluster.get_machine(voter).table_store->merge_rows(revocation.rows());
  cluster.get_network().set_receiving(relays[0].target, false);

  admit_request(kLeaf);

  ASSERT_TRUE(cluster.run_until(100 * kMillisecond,
                                [&] { return success_count_ == 2; }));
  EXPECT_EQ(count_token_rows(kLeaf), 1);
}

}  // namespace
}  // namespace twinwarp::scripted
