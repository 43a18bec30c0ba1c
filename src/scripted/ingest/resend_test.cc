#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class ResendTest : public ClusterFixture {
 protected:
  static IngestBatch create_batch(Time time, Value value,
                                  std::uint32_t sequence = 0) {
    return {.readings = {{time, 1, sequence, value}},
            .resend_options = {.resends_late_states = true,
                               .resends_quality_changes = true}};
  }
  IngestResult write_number(Time time, double number) {
    return write_batch(0, create_batch(time, Value::from_number(number)))
        .value();
  }
  std::vector<Value> list_values() {
    EXPECT_TRUE(wait_for_commit(0));
    std::vector<Value> values;
    for (const Reading& reading : list_readings(0, 1))
      values.push_back(reading.value);
    return values;
  }
};

TEST_F(ResendTest, ALateStateIsStoredOnceWithItsOriginalTime) {
  start_cluster();
  const Time time = read_commit_point(0).value();
  const IngestResult first = write_number(time, 1);
  EXPECT_EQ(first.admissions.at(0), Admission::kTooLate);
  EXPECT_GT(first.resends.at(0).time, first.commit_point);
  ASSERT_TRUE(wait_for_commit(0, kMinute));
  EXPECT_EQ(write_number(time, 1).resends.at(0).time, first.resends.at(0).time);
  EXPECT_EQ(list_values(),
            std::vector{Value::from_number(1).with_original_time(time)});
}

TEST_F(ResendTest, AStaleRequestDoesNotSupersedeANewerReading) {
  ScriptedCluster& cluster = start_cluster();
  const Time time = read_commit_point(0).value();
  write_number(cluster.get_time(), 0);
  // The newer reading is in the tail, and then only in its checkpoint.
  for (const Duration lead : {Duration{0}, kMinute}) {
    ASSERT_TRUE(wait_for_commit(0, lead));
    EXPECT_TRUE(write_number(time, 1).resends.empty());
  }
  EXPECT_EQ(list_values(), std::vector{Value::from_number(0)});
}

TEST_F(ResendTest, ResendsAreOrderedByTheirOriginalTimes) {
  start_cluster();
  const Time time = read_commit_point(0).value();
  for (const int age : {3, 1, 2}) write_number(time - age, age);
  EXPECT_EQ(list_values(),
            (std::vector{Value::from_number(3).with_original_time(time - 3),
                         Value::from_number(1).with_original_time(time - 1)}));
}

TEST_F(ResendTest, AReadingThatANewEpochAdmitsBeforeAResendRemainsTheState) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  set_quorum_stalled(4, true);
  cluster.run_for(200 * kMillisecond);
  const Time time = read_commit_point(0).value();
  ASSERT_GT(write_number(time, 1).resends.at(0).time, time + 1);
  const auto newer =
      submit_batch(0, create_batch(time + 1, Value::from_number(0)));
  cluster.run_for(10 * kMillisecond);
  cluster.stop_nodes({4});
  set_quorum_stalled(4, false);
  ASSERT_EQ(cluster.wait_for_result(newer).value().admissions.at(0),
            Admission::kAccepted);
  EXPECT_EQ(list_values().back(),
            Value::from_number(0).with_original_time(time + 1));
}

TEST_F(ResendTest, ARetryListsTheCorrectionOfItsFirstAttempt) {
  const Time time = start_cluster().get_time() + kSecond;
  write_number(time, 0);
  ASSERT_EQ(write_number(time, 1).resends.size(), 1);
  const IngestBatch batch{.readings = {{time, 1, 1, Value::from_number(2)}},
                          .resend_options = {.resends_late_states = true}};
  const Resend correction = write_batch(0, batch).value().resends.at(0);
  // The correction is in the tail, and then only in its checkpoint.
  for (const Duration lead : {Duration{0}, kMinute}) {
    ASSERT_TRUE(wait_for_commit(0, lead));
    const IngestResult retry = write_batch(0, batch).value();
    EXPECT_EQ(retry.admissions.at(0), Admission::kDuplicate);
    ASSERT_EQ(retry.resends.size(), 1);
    EXPECT_EQ(retry.resends[0].time, correction.time);
    EXPECT_EQ(retry.resends[0].sequence, correction.sequence);
  }
}

TEST_F(ResendTest, ARetryWithANewerLateReadingListsBothResends) {
  start_cluster();
  const Time time = read_commit_point(0).value();
  const Resend first = write_number(time - 1, 1).resends.at(0);
  IngestBatch batch = create_batch(time - 1, Value::from_number(1));
  batch.readings.push_back({time, 1, 0, Value::from_number(2)});

  const IngestResult retry = write_batch(0, batch).value();

  ASSERT_EQ(retry.resends.size(), 2);
  const auto repeated = std::ranges::find(retry.resends, 0U, &Resend::index);
  ASSERT_NE(repeated, retry.resends.end());
  EXPECT_EQ(repeated->time, first.time);
  EXPECT_EQ(repeated->sequence, first.sequence);
  EXPECT_EQ(list_values().size(), 2);
}

TEST_F(ResendTest, ARetryListsAResendThatIsSealedWithALaterReading) {
  ScriptedCluster& cluster = start_cluster();
  const Time time = read_commit_point(0).value();
  const Resend first = write_number(time, 1).resends.at(0);
  write_number(cluster.get_time(), 2);
  ASSERT_TRUE(wait_for_commit(0, kMinute));

  const IngestResult retry = write_number(time, 1);

  ASSERT_EQ(retry.resends.size(), 1);
  EXPECT_EQ(retry.resends[0].time, first.time);
}

TEST_F(ResendTest, NoCorrectionTakesTheIdentityOfAHighSequence) {
  constexpr std::uint32_t kSequence = 4'290'000'000;
  const Time time = start_cluster().get_time() + kSecond;
  const auto write_value = [&](int offset, double number) {
    return write_batch(0, create_batch(time, Value::from_number(number),
                                       kSequence + offset))
        .value();
  };
  write_value(0, 0);
  EXPECT_EQ(write_value(0, 1).resends.at(0).sequence, kSequence + 1);
  write_value(3, 0);
  EXPECT_TRUE(write_value(-1, 1).resends.empty());
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_EQ(list_values().at(3), Value::from_number(0));
}

TEST_F(ResendTest, QualityThatRecoversAtOneTimestampIsStoredAgain) {
  const Time time = start_cluster().get_time();
  const Value good = Value::from_number(7.5);
  write_number(time, 7.5);
  ASSERT_TRUE(
      write_batch(0, create_batch(time, Value::from_bad_quality(), 1)).ok());
  write_number(time, 7.5);
  write_number(time, 7.5);
  EXPECT_EQ(list_values(), (std::vector{good, Value::from_bad_quality(),
                                        good.with_original_time(time)}));
}

TEST_F(ResendTest, AnEventIsNotResentButItsBadQualityIs) {
  start_cluster();
  IngestBatch batch =
      create_batch(read_commit_point(0).value(), Value::from_number(1));
  batch.readings[0].sensor = kGateSensor;
  EXPECT_TRUE(write_batch(0, batch).value().resends.empty());
  batch.readings[0].value = Value::from_bad_quality();
  EXPECT_EQ(write_batch(0, batch).value().resends.size(), 1);
}

// Readings arrive out of order, before and after an advancing commit point.
TEST_F(ResendTest, EachNewestValueIsStoredAndNoOlderOneFollowsIt) {
  ScriptedCluster& cluster = start_cluster();
  cluster.run_for(4 * kSecond);
  std::mt19937 random(1);
  const auto draw_duration = [&](Duration limit) {
    return std::uniform_int_distribution<Duration>(0, limit)(random);
  };
  // The newest time that was sent, after each request.
  std::set<Time> missing_times;
  Time newest_time = kMinTime;
  std::size_t resend_count = 0;
  for (int request = 0; request < 300; ++request) {
    IngestBatch batch = create_batch(0, {});
    batch.readings.resize(1 + random() % 3, batch.readings[0]);
    for (Reading& reading : batch.readings) {
      reading.time = cluster.get_time() - draw_duration(4 * kSecond);
      reading.value = Value::from_number(static_cast<double>(random()));
      newest_time = std::max(newest_time, reading.time);
    }
    missing_times.insert(newest_time);
    resend_count += write_batch(random() % 5, batch).value().resends.size();
    cluster.run_for(draw_duration(kSecond));
  }
  EXPECT_GT(resend_count, 20);

  ASSERT_TRUE(wait_for_commit(0));
  // Of the last reading of each instant.
  std::map<Time, Time> original_times;
  for (const Reading& reading : list_readings(0, 1)) {
    original_times[reading.time] = reading.get_original_time();
    missing_times.erase(reading.get_original_time());
  }
  EXPECT_THAT(missing_times, ::testing::IsEmpty());
  EXPECT_TRUE(std::ranges::is_sorted(
      original_times, {}, [](const auto& entry) { return entry.second; }));
}

}  // namespace
}  // namespace twinwarp::scripted
