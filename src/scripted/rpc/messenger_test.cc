#include <gtest/gtest.h>

#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

TEST(MessengerTest, AResetReportsPossibleLossOnEveryLane) {
  ScriptedCluster cluster;
  Messenger& messenger = cluster.start_stub(0).messenger;
  std::size_t failure_count = 0;
  for (const Lane lane : {Lane::kLive, Lane::kBulk, Lane::kScenario}) {
    messenger.add_failure_listener([&](NodeIndex) { ++failure_count; }, lane);
  }
  messenger.reset_link(1);
  EXPECT_EQ(failure_count, kLaneCount);
}

TEST(MessengerTest, OnlyTheRelayCanVouchForTheAddressOfAReplacedDisk) {
  ScriptedCluster cluster;
  cluster.get_machine(2).port.address = "node2:1";
  cluster.start_nodes({2});
  Stub& caller = cluster.start_stub(0);
  cluster.start_stub(1);
  cluster.run_for(10 * kMillisecond);
  pb::DiskOwnerTable table;
  table.set_epoch(1);
  pb::DiskOwner& owner = *table.add_owners();
  owner.set_index(2);
  owner.set_address("node2:1");
  owner.add_replaced_disk_ids(0);
  const auto ping_after_adoption = [&](NodeIndex node) {
    DiskOwners& owners = cluster.get_machine(node).port.get_disk_owners();
    table.set_cluster_id(owners.get_table().cluster_id());
    owners.adopt_table(table);
    return cluster.wait_for_result(
        start_future<pb::RoutePing>([&](Callback<pb::RoutePing> done) {
          caller.messenger.call_peer({2, 1}, Lane::kLive, pb::RoutePing(),
                                     kSecond, std::move(done));
        }));
  };
  EXPECT_FALSE(ping_after_adoption(0).ok());
  EXPECT_TRUE(ping_after_adoption(1).ok());
}

TEST(MessengerTest, ABusyDetourOfAHealedLinkEndsWhenItsRelayIsSilent) {
  constexpr Duration kLiveTimeout = 150 * kMillisecond;
  ScriptedCluster cluster;
  Messenger& messenger = cluster.start_stub(0).messenger;
  for (const NodeIndex node : {1, 2}) cluster.start_stub(node);
  messenger.get_routes().set_options({.node_count = 3,
                                      .live_timeout = kLiveTimeout,
                                      .transfer_timeout = kSecond});
  const auto is_relayed_after_calls = [&](Duration duration) {
    for (; duration > 0; duration -= kMillisecond) {
      messenger.call_peer<pb::RoutePing>(1, Lane::kLive, pb::RoutePing(),
                                         kSecond, [](const auto&) {});
      cluster.run_for(kMillisecond);
    }
    return messenger.get_routes()
        .get_channel(1, Lane::kLive)
        .route.is_relayed();
  };
  cluster.get_network().cut_links(0, {1});
  ASSERT_TRUE(is_relayed_after_calls(kSecond));
  EXPECT_TRUE(messenger.get_routes().describe_detour());
  cluster.get_network().heal_links();
  ASSERT_TRUE(is_relayed_after_calls(2 * kSecond));
  EXPECT_FALSE(messenger.get_routes().describe_detour());
  cluster.get_network().cut_links(2, {0, 1});
  EXPECT_FALSE(is_relayed_after_calls(kLiveTimeout + 20 * kMillisecond));
}

}  // namespace
}  // namespace twinwarp::scripted
