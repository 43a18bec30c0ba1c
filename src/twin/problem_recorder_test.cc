#include "twin/problem_recorder.h"

#include <gtest/gtest.h>

#include "commit/report_collector.h"
#include "kernel/chaotic_model.h"

namespace twinwarp {
namespace {

TEST(ProblemRecorderTest, ListsTheFirstCommittedFailuresAndCountsAll) {
  const std::string healthy(kStateHeaderSize, '\0');
  std::string failed = healthy;
  failed[0] = 9;
  const ChaoticModel model(31, 1);
  ProblemRecorder recorder(model,
                           Snapshot{.objects = {{0, healthy}, {1, failed}}});
  for (ObjectIndex object = 2; object <= 30; ++object) {
    recorder.record_state(object, object, failed);
  }
  pb::Report report;
  recorder.add_problems(20, report);
  EXPECT_EQ(report.failed_object_count(), 20);
  ASSERT_EQ(report.failed_objects_size(), kMaxProblemCount);
  EXPECT_EQ(report.failed_objects(0).object(), 1);
  EXPECT_EQ(report.failed_objects(0).code(), 9);
}

TEST(ProblemRecorderTest, OmitsARevokedFailure) {
  std::string failed(kStateHeaderSize, '\0');
  failed[0] = 9;
  const ChaoticModel model(2, 1);
  ProblemRecorder recorder(model, {});
  recorder.record_state(5, 0, failed);
  recorder.record_state(5, 1, failed);
  recorder.revoke_history(5, 0);
  recorder.revoke_history(6, 1);
  pb::Report report;
  recorder.add_problems(20, report);
  ASSERT_EQ(report.failed_object_count(), 1);
  EXPECT_EQ(report.failed_objects(0).object(), 1);
}

}  // namespace
}  // namespace twinwarp
