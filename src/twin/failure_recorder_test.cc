#include "twin/failure_recorder.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

TEST(FailureRecorderTest, ListsTheFirstCommittedFailuresAndCountsAll) {
  const std::string healthy(kStateHeaderSize, '\0');
  std::string failed = healthy;
  failed[0] = 9;
  FailureRecorder recorder(Snapshot{.objects = {{0, healthy}, {1, failed}}});
  for (ObjectIndex object = 2; object <= 30; ++object) {
    recorder.record_state(object, object, failed);
  }
  pb::Report report;
  recorder.add_failures(20, report);
  EXPECT_EQ(report.failed_object_count(), 20);
  ASSERT_EQ(report.failed_objects_size(), kMaxProblemCount);
  EXPECT_EQ(report.failed_objects(0).object(), 1);
  EXPECT_EQ(report.failed_objects(0).code(), 9);
}

}  // namespace
}  // namespace twinwarp
