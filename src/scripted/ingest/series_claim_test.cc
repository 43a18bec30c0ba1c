#include "ingest/series_claim_store.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class SeriesClaimTest : public ClusterFixture {
 protected:
  // More than one page.
  static constexpr int kSensorCount = 600;

  static pb::SeriesClaims create_claims(const std::string& tag) {
    pb::SeriesClaims claims;
    for (int index = 0; index < kSensorCount; ++index) {
      pb::SeriesClaim& claim = *claims.add_claims();
      claim.set_sensor(std::to_string(index));
      claim.set_tag(tag);
    }
    return claims;
  }

  void store_unconfirmed_claims(NodeIndex node, const std::string& tag) {
    const pb::SeriesClaims claims = create_claims(tag);
    for (const pb::SeriesClaim& claim : claims.claims()) {
      get_cluster().get_disk(node).image[get_claim_key(claim.sensor())] =
          claim.SerializeAsString();
    }
  }

  // An empty `expected_owner` means that none is confirmed.
  void expect_owner(const std::string& tag, const std::string& expected_owner) {
    const auto future =
        start_future<pb::SeriesClaims>([&](Callback<pb::SeriesClaims> done) {
          get_cluster().get_service(0).claim_series(create_claims(tag),
                                                    std::move(done));
        });
    const pb::SeriesClaims owners =
        get_cluster().wait_for_result(future).value();
    ASSERT_EQ(owners.claims_size(), kSensorCount);
    for (const pb::SeriesClaim& owner : owners.claims()) {
      ASSERT_EQ(owner.is_confirmed() ? owner.tag() : "", expected_owner);
    }
  }
};

TEST_F(SeriesClaimTest, OnlyAMajorityMakesAnOwner) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  for (const NodeIndex node : cluster.list_nodes())
    store_unconfirmed_claims(node, node < 2 ? "a" : "b");
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_FALSE(cluster.get_disk(0).image.contains(get_claim_key("0")));
  cluster.stop_nodes({3, 4});
  expect_owner("a", "");
  expect_owner("b", "");

  cluster.start_nodes({3, 4});
  ASSERT_TRUE(wait_for_commit(4, kSecond));
  expect_owner("a", "b");
  cluster.stop_nodes({3, 4});
  expect_owner("a", "b");
}

TEST_F(SeriesClaimTest, RestartedControlNodeKnowsItsOwnersWithoutARound) {
  ScriptedCluster& cluster = start_cluster();
  const std::size_t initial_key_count = cluster.get_disk(0).image.size();
  expect_owner("a", "a");
  EXPECT_LT(cluster.get_disk(0).image.size(),
            initial_key_count + kSensorCount / 10);
  ASSERT_TRUE(wait_for_commit(0));

  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(0));
  cluster.stop_nodes({1, 2, 3, 4});
  expect_owner("a", "a");
}

// The previous release reads no pages, and may still open such a disk.
TEST_F(SeriesClaimTest, ANodeWithoutPeersKeepsItsSingleClaims) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  store_unconfirmed_claims(0, "a");
  cluster.start_nodes({0});
  cluster.run_for(10 * kSecond);
  EXPECT_TRUE(cluster.get_disk(0).image.contains(get_claim_key("0")));
}

TEST_F(SeriesClaimTest, OwnerSurvivesTheReplacementOfEachDisk) {
  ScriptedCluster& cluster = start_cluster();
  expect_owner("a", "a");
  for (const NodeIndex node : cluster.list_nodes()) {
    cluster.stop_nodes({node});
    cluster.get_disk(node).image.clear();
    cluster.start_nodes({node});
    ASSERT_TRUE(wait_for_commit(node, 5 * kSecond));
  }
  expect_owner("b", "a");
}

}  // namespace
}  // namespace twinwarp::scripted
