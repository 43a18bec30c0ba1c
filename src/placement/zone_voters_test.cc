#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "placement/zones.h"

namespace twinwarp {
namespace {

TEST(ZoneVotersTest, VoterOutsideTheEpochIsOutsideNoZone) {
  pb::ClusterStatus status;
  pb::Configuration configuration;
  for (const char* zone : {"north", "north", "", "south", "south"}) {
    pb::Member& member = *configuration.add_members();
    member.set_index(status.voters_size());
    member.set_zone(zone);
    status.add_voters(member.index());
  }
  EXPECT_EQ(describe_zone_risk(configuration, status), "");

  configuration.mutable_members(2)->set_state(pb::Member::EVICTED);

  EXPECT_THAT(describe_zone_risk(configuration, status),
              testing::HasSubstr("[3, 4] vote outside zone \"north\""));
}

}  // namespace
}  // namespace twinwarp
