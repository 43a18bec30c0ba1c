#include "scripted/voter_load.h"

#include <gtest/gtest.h>

#include <cstdint>

namespace twinwarp::scripted {
namespace {

template <typename Message>
std::uint64_t count_frames(const ProcessorModel::Usage& usage) {
  const auto entry = usage.frame_counts.find(
      Messenger::hash_type_name(Message().GetTypeName()));
  return entry == usage.frame_counts.end() ? 0 : entry->second;
}

TEST(VoterLoadTest, VotersOfFourTimesTheNodesHandleNoMorePackets) {
  constexpr std::uint32_t kNodeCount = 132;
  VoterLoad small_load(kNodeCount / 4, kNodeCount / 4, 0);
  VoterLoad load(kNodeCount, kNodeCount, 0);

  const VoterLoad::Result small_steady = small_load.run_phase("steady");
  const VoterLoad::Result steady = load.run_phase("steady");
  for (const auto& [voter, usage] : steady.usages)
    EXPECT_LE(usage.packet_count,
              small_steady.usages.at(voter).packet_count * 11 / 10)
        << voter;

  // Node 0 is the coordinator, which the other nodes search for.
  const VoterLoad::Result small_pause = small_load.run_phase("pause");
  const VoterLoad::Result pause = load.run_phase("pause");
  EXPECT_TRUE(pause.is_recovered);
  EXPECT_LE(count_frames<pb::RoutePing>(pause.usages.at(0)),
            count_frames<pb::RoutePing>(small_pause.usages.at(0)));

  const VoterLoad::Result close = load.run_phase("close");
  EXPECT_TRUE(close.is_recovered);
  EXPECT_EQ(close.failed_request_count, 0);
  for (const auto& [voter, usage] : close.usages) {
    EXPECT_LT(usage.handshake_count, kMaxVoterCount) << voter;
    // Direct calls would take four for each of the two closes of a node.
    EXPECT_LT(usage.packet_count,
              steady.usages.at(0).packet_count * close.duration / kSecond +
                  2 * kNodeCount)
        << voter;
  }
}

}  // namespace
}  // namespace twinwarp::scripted
