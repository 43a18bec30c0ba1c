#include "commit/report_collector.h"

#include <gtest/gtest.h>

#include "base/time.h"

namespace twinwarp {
namespace {

// Nodes 0 and 1 are primaries, and node 2 is only a replica.
pb::Configuration create_configuration() {
  pb::Configuration configuration;
  for (NodeIndex node = 0; node < 3; ++node)
    configuration.add_members()->set_index(node);
  for (const NodeIndex primary : {0, 1})
    configuration.add_lps()->add_replicas(primary);
  return configuration;
}

pb::Report create_report(std::uint64_t wave, Time minimum_time = 0) {
  pb::Report report;
  report.set_wave(wave);
  report.set_minimum_time(minimum_time);
  return report;
}

TEST(ReportCollectorTest, AWaveWaitsOnlyForThePrimaries) {
  ReportCollector collector(create_configuration());
  EXPECT_FALSE(collector.add_report(0, create_report(0)).has_value());
  EXPECT_TRUE(collector.add_report(1, create_report(0)).has_value());
  EXPECT_FALSE(collector.add_report(0, create_report(1, 30)).has_value());
  EXPECT_FALSE(collector.add_report(0, create_report(2, 40)).has_value());
  const pb::Report first =
      collector.add_report(1, create_report(1, 20)).value();
  EXPECT_EQ(first.minimum_time(), 20);
  EXPECT_EQ(first.minimum_node(), 1);
  EXPECT_EQ(first.missing_segment_count(), 1);
  EXPECT_EQ(collector.get_broadcast_wave(), 0);

  collector.add_report(2, create_report(0));
  collector.add_report(2, create_report(1));
  const pb::Report second =
      collector.add_report(1, create_report(2, 50)).value();
  EXPECT_EQ(second.minimum_time(), 40);
  EXPECT_EQ(second.missing_segment_count(), 0);
  EXPECT_EQ(collector.get_broadcast_wave(), 1);
}

}  // namespace
}  // namespace twinwarp
