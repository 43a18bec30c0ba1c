#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using testing::ElementsAre;

class SequenceTest : public ClusterFixture {
 protected:
  // Writes one request, whose sequences count from 0.
  std::vector<Admission> write_values(Time time,
                                      const std::vector<double>& numbers) {
    IngestBatch batch{.identity = pb::RequestIdentity()};
    for (std::uint32_t index = 0; index < numbers.size(); ++index) {
      batch.readings.push_back(
          {time, 1, index, Value::from_number(numbers[index])});
    }
    return write_batch(0, batch).value().admissions;
  }
};

TEST_F(SequenceTest, ContinuesAfterAFailoverAndFindsSealedDuplicates) {
  ScriptedCluster& cluster = start_cluster();
  const Time time = cluster.get_time() + 30 * kSecond;
  write_values(time, {0, 1});
  EXPECT_THAT(write_values(time, {0}), ElementsAre(Admission::kAccepted));

  cluster.stop_nodes({1});
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_THAT(write_values(time, {0, 2}),
              ElementsAre(Admission::kDuplicate, Admission::kAccepted));

  ASSERT_TRUE(wait_for_commit(0, 2 * kMinute));
  EXPECT_THAT(write_values(time, {0, 2}),
              ElementsAre(Admission::kDuplicate, Admission::kDuplicate));
  EXPECT_THAT(write_values(time, {3}), ElementsAre(Admission::kTooLate));
  std::vector<double> numbers;
  for (const Reading& reading : list_readings(0, 1))
    numbers.push_back(reading.value.get_number());
  EXPECT_THAT(numbers, ElementsAre(0, 1, 0, 2));
}

}  // namespace
}  // namespace twinwarp::scripted
