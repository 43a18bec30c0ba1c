#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using testing::ElementsAre;

class SequenceTest : public ClusterFixture {
 protected:
  // Writes one request, whose sequences count from 0.
  std::vector<Admission> write_values(
      Time time, const std::vector<double>& numbers,
      const std::vector<Time>& heartbeat_times = {}) {
    pb::RequestIdentity identity;
    if (!heartbeat_times.empty()) {
      identity.mutable_heartbeats()->set_first_time(heartbeat_times.front());
      identity.mutable_heartbeats()->set_last_time(heartbeat_times.back());
    }
    IngestBatch batch{.identity = identity};
    for (std::uint32_t index = 0; index < numbers.size(); ++index) {
      batch.readings.push_back(
          {time, 1, index, Value::from_number(numbers[index])});
    }
    return write_batch(0, batch).value().admissions;
  }

  // Writes a request whose first line no other request has.
  void write_regrouped(const std::vector<Reading>& readings) {
    IngestBatch batch{.readings = readings};
    batch.identity.emplace().set_first_line_hash(++request_count_);
    EXPECT_TRUE(write_batch(0, batch).ok());
  }

  static Reading create_reading(Time time, double number,
                                std::uint32_t sequence = 0) {
    return {time, 1, sequence, Value::from_number(number)};
  }

  // Returns a whole second that is not closed yet.
  Time start_cluster_before_second() {
    return (start_cluster().get_time() / kSecond + 30) * kSecond;
  }

  std::vector<double> list_committed_numbers() {
    EXPECT_TRUE(wait_for_commit(0, 2 * kMinute));
    std::vector<double> numbers;
    for (const Reading& reading : list_readings(0, 1))
      numbers.push_back(reading.value.get_number());
    return numbers;
  }

 private:
  std::uint64_t request_count_ = 0;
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

TEST_F(SequenceTest, LongerRetryRepeatsOnlyItsFirstAttempt) {
  const Time time = start_cluster_before_second();
  write_values(time, {0, 1}, {time + 1});
  write_values(time, {0}, {time + 2});
  for (int copy_index = 0; copy_index < 2; ++copy_index)
    write_values(time, {0, 1, 0}, {time + 2, time + 3});
  // A delayed first attempt, and enough retries to evict its record.
  write_values(time, {0}, {time + 2});
  for (Duration offset = 4; offset < 16; ++offset)
    write_values(time, {0, 1, 0}, {time + 2, time + offset});
  EXPECT_THAT(list_committed_numbers(), ElementsAre(0, 1, 0, 1, 0));
}

TEST_F(SequenceTest, RetryThatAddsEarlierValuesRepeatsThem) {
  const Time time = start_cluster_before_second();
  write_values(time, {0}, {time + 1});
  write_values(time, {1}, {time + 2});
  write_values(time, {0, 1}, {time + 2, time + 3});
  EXPECT_THAT(list_committed_numbers(), ElementsAre(0, 1));
}

TEST_F(SequenceTest, OnlyAWholeSecondHasTheSamePulseTwice) {
  const Time second = start_cluster_before_second();
  for (const Time time : {second, second + kMillisecond}) {
    const std::vector pulse = {create_reading(time, 1),
                               create_reading(time, 0, 1)};
    write_regrouped(pulse);
    write_regrouped(pulse);
  }
  EXPECT_THAT(list_committed_numbers(), ElementsAre(1, 0, 1, 0, 1, 0));
}

TEST_F(SequenceTest, PulseRecursIfAllRecentTimesAreRounded) {
  const Time second = start_cluster_before_second();
  // After the offset of 201 ms, that of 300 ms is no rounded time.
  for (const int offset_ms : {100, 201, 300}) {
    const Time time = second + offset_ms * kMillisecond;
    const std::vector pulse = {create_reading(time, 1),
                               create_reading(time, offset_ms, 1)};
    write_regrouped(pulse);
    write_regrouped(pulse);
  }
  EXPECT_THAT(list_committed_numbers(),
              ElementsAre(1, 100, 1, 100, 1, 201, 1, 300));
}

TEST_F(SequenceTest, RegroupedRetryOfSeveralTimesIsADuplicate) {
  const Time time = start_cluster_before_second();
  const std::vector readings = {
      create_reading(time, 1), create_reading(time, 0, 1),
      create_reading(time + kSecond, 1), create_reading(time + kSecond, 0, 1)};
  write_regrouped(readings);
  write_regrouped(readings);
  EXPECT_THAT(list_committed_numbers(), ElementsAre(1, 0, 1, 0));
}

TEST_F(SequenceTest, SplitRetryWithAFineTimestampIsADuplicate) {
  const Time time = start_cluster_before_second() + kMillisecond;
  write_values(time, {1, 2, 3, 4, 5});
  write_values(time, {1, 2});
  write_values(time, {3, 4});
  write_values(time, {5});
  EXPECT_THAT(list_committed_numbers(), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(SequenceTest, RetryBehindALaterTimeRestoresNoValue) {
  const Time time = start_cluster_before_second();
  write_regrouped({create_reading(time, 1)});
  write_regrouped({create_reading(time, 0)});
  write_regrouped({create_reading(time + kSecond, 5)});
  write_regrouped({create_reading(time, 1)});
  EXPECT_THAT(list_committed_numbers(), ElementsAre(1, 0, 5));
}

TEST_F(SequenceTest, RetryThatRepeatsAnEarlierTimeRestoresNoValue) {
  const Time time = start_cluster_before_second();
  const std::vector readings = {create_reading(time - kSecond, 5),
                                create_reading(time, 1)};
  write_regrouped(readings);
  write_regrouped({create_reading(time, 0)});
  write_regrouped(readings);
  EXPECT_THAT(list_committed_numbers(), ElementsAre(5, 1, 0));
}

TEST_F(SequenceTest, ValueReturnsInARequestWithANewTime) {
  const Time time = start_cluster_before_second();
  write_regrouped({create_reading(time, 1), create_reading(time, 0, 1)});
  const std::vector readings = {create_reading(time, 1),
                                create_reading(time + kSecond, 5)};
  write_regrouped(readings);
  write_regrouped(readings);
  EXPECT_THAT(list_committed_numbers(), ElementsAre(1, 0, 1, 5));
}

}  // namespace
}  // namespace twinwarp::scripted
