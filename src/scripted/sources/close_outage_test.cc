#include <vector>

#include "scripted/source_fixture.h"

namespace twinwarp::scripted {
namespace {

using ::testing::ElementsAre;

constexpr bool kOutage = true;
constexpr bool kValue = false;

class CloseOutageTest : public SourceFixture {
 protected:
  // Sends a reading without a watermark, and lets 1 s pass.
  void send_gate_reading(const std::string& source, Time time) {
    const auto result =
        write_batch(2, {.source = source, .readings = {{time, kGateSensor}}});
    EXPECT_EQ(result.value().admissions.at(0), Admission::kAccepted);
    get_cluster().run_for(kSecond);
  }

  // Holds, sends one reading, closes the source after `hold_duration`, and lets
  // `absence` pass.
  void poll_gate(Duration absence, Duration hold_duration = 0,
                 bool is_poll = false) {
    const Time time = get_cluster().get_time();
    EXPECT_TRUE(write_batch(2, {.source = "gateway",
                                .watermark = time - 1,
                                .readings = {{time, kGateSensor}}})
                    .ok());
    for (Duration held = 0; held < hold_duration; held += kSecond) {
      get_cluster().run_for(kSecond);
      send_heartbeat();
    }
    EXPECT_TRUE(close_source("gateway", is_poll).ok());
    get_cluster().run_for(absence);
  }

  // Sends ten readings without a hold, whose values differ by `increase`.
  void send_periodic_readings(double increase,
                              SensorIndex sensor = kGateSensor) {
    for (int index = 0; index < 10; ++index) {
      const Reading reading{get_cluster().get_time(), sensor, 0,
                            Value::from_number(index * increase)};
      EXPECT_TRUE(write_batch(2, {.readings = {reading}}).ok());
      get_cluster().run_for(kSecond);
    }
  }

  bool has_outage(SensorIndex sensor = kGateSensor) {
    EXPECT_TRUE(wait_for_commit(2));
    return is_outage_reading(list_readings(2, sensor).back());
  }

  // Closes "other". Returns whether each reading of the gate is an outage.
  std::vector<bool> list_outage_flags() {
    EXPECT_TRUE(close_source("other").ok());
    EXPECT_TRUE(wait_for_commit(2));
    std::vector<bool> flags;
    for (const Reading& reading : list_readings(2, kGateSensor))
      flags.push_back(is_outage_reading(reading));
    return flags;
  }
};

TEST_F(CloseOutageTest, ReadingsAfterACloseGetNoFurtherOutage) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat("other");
  cluster.run_for(kSecond);
  send_gate_reading("gateway", cluster.get_time());
  ASSERT_TRUE(close_source().ok());
  cluster.run_for(kSecond);
  for (int count = 0; count < 2; ++count)
    send_gate_reading("gateway", cluster.get_time());
  EXPECT_THAT(list_outage_flags(),
              ElementsAre(kValue, kOutage, kValue, kValue));
}

TEST_F(CloseOutageTest, ASuccessorsReadingFromBeforeTheClosePreventsTheOutage) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat("other");
  cluster.run_for(kSecond);
  const Time time = cluster.get_time();
  send_gate_reading("gateway", time);
  ASSERT_TRUE(close_source().ok());
  send_gate_reading("successor", time + 1);
  EXPECT_THAT(list_outage_flags(), ElementsAre(kValue, kValue));
}

TEST_F(CloseOutageTest, AnOlderReadingDoesNotPreventTheOutage) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat("other");
  cluster.run_for(kSecond);
  const Time time = cluster.get_time();
  send_gate_reading("gateway", time);
  ASSERT_TRUE(close_source().ok());
  send_gate_reading("successor", time - 1);
  EXPECT_THAT(list_outage_flags(), ElementsAre(kValue, kValue, kOutage));
}

TEST_F(CloseOutageTest, ACloseThatWaitsForAnotherHolderSurvivesTheCoordinator) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat("other");
  cluster.run_for(kSecond);
  send_gate_reading("gateway", cluster.get_time());
  ASSERT_TRUE(close_source().ok());
  cluster.stop_nodes({0});
  cluster.run_for(3 * kSecond);
  EXPECT_THAT(list_outage_flags(), ElementsAre(kValue, kOutage));
}

TEST_F(CloseOutageTest, ANewHoldEndsTheOutageWithAWatermarkBeforeIt) {
  ScriptedCluster& cluster = start_cluster({.lps_per_node = 2});
  const Time time = cluster.get_time();
  IngestBatch batch{.source = "gateway",
                    .watermark = time,
                    .readings = {{time, kFaultSensor}},
                    .resend_options = {.resends_late_states = true}};
  ASSERT_TRUE(write_batch(2, batch).ok());
  cluster.run_for(100 * kMillisecond);
  ASSERT_TRUE(close_source().ok());
  ASSERT_TRUE(wait_for_commit(2));
  ASSERT_TRUE(is_outage_reading(list_readings(2, kFaultSensor).back()));
  // A repeat of the request from before the close starts no hold.
  EXPECT_THAT(write_batch(2, batch).value().resends, ::testing::IsEmpty());
  batch.watermark = time + 1;
  EXPECT_EQ(write_batch(2, batch).value().resends.size(), 1);
}

TEST_F(CloseOutageTest, ANewEpochRepeatsNoUncommittedOutage) {
  ScriptedCluster& cluster = start_cluster();
  send_gate_reading("gateway", send_heartbeat() + 1);
  const Time watermark = send_heartbeat();
  // The other source keeps the commit point before that watermark.
  for (Duration advance = 0; read_source_state() != "expired"; ++advance) {
    ASSERT_LT(advance, 40);
    ASSERT_TRUE(write_batch(2, {.source = "other",
                                .watermark = watermark - kSecond + advance})
                    .ok());
    cluster.run_for(kSecond / 2);
  }
  cluster.run_for(kSecond / 10);
  send_gate_reading("gateway", cluster.get_time());
  cluster.stop_nodes({0});
  cluster.run_for(3 * kSecond);
  EXPECT_THAT(list_outage_flags(), ElementsAre(kValue, kOutage, kValue));
}

TEST_F(CloseOutageTest, ANewEpochRepeatsNoOutageOfAWrongClock) {
  ScriptedCluster& cluster = start_cluster();
  send_gate_reading("gateway", send_heartbeat() + 1);
  ASSERT_TRUE(write_batch(2, {.source = "gateway",
                              .watermark = cluster.get_time() + kHour})
                  .ok());
  cluster.run_for(kMinute);
  send_gate_reading("gateway", cluster.get_time());
  cluster.run_for(2 * kMinute);
  cluster.stop_nodes({0});
  cluster.run_for(3 * kSecond);
  EXPECT_THAT(list_outage_flags(), ElementsAre(kValue, kOutage, kValue));
}

TEST_F(CloseOutageTest, APollerHasNoOutageFromItsSecondPollOn) {
  start_cluster();
  for (int count = 0; count < 3; ++count) poll_gate(15 * kSecond);
  EXPECT_THAT(list_outage_flags(),
              ElementsAre(kValue, kOutage, kValue, kValue));
}

TEST_F(CloseOutageTest, AStatedPollMayLastLongerThanItsTimeout) {
  ScriptedCluster& cluster = start_cluster();
  for (int count = 0; count < 4; ++count)
    poll_gate(2 * kSecond, 20 * kSecond, /*is_poll=*/true);
  EXPECT_THAT(list_outage_flags(),
              ElementsAre(kValue, kOutage, kValue, kValue, kValue));
  cluster.run_for(13 * kSecond);
  EXPECT_TRUE(has_outage());
}

TEST_F(CloseOutageTest, ALongHoldIsNoPollUnlessItsCloseStatesThat) {
  start_cluster();
  for (int count = 0; count < 2; ++count) poll_gate(15 * kSecond, 3 * kSecond);
  EXPECT_THAT(list_outage_flags(),
              ElementsAre(kValue, kOutage, kValue, kOutage));
}

TEST_F(CloseOutageTest, APollOfSeveralHoldsHasNoOutageOnceItsIntervalRecurs) {
  start_cluster();
  const auto send_two_polls = [this] {
    for (int index = 1; index <= 16; ++index)
      poll_gate(index % 8 == 0 ? 30 * kSecond : kSecond);
    return std::ranges::count(list_outage_flags(), kOutage);
  };
  const auto outage_count = send_two_polls();
  EXPECT_EQ(send_two_polls(), outage_count);
}

TEST_F(CloseOutageTest, APollOfConsecutiveHoldsHasNoOutageFromItsSecondOn) {
  start_cluster();
  const auto send_poll = [this] {
    for (int index = 1; index <= 16; ++index)
      poll_gate(index == 16 ? 30 * kSecond : kSecond / 10);
    return std::ranges::count(list_outage_flags(), kOutage);
  };
  const auto outage_count = send_poll();
  EXPECT_EQ(send_poll(), outage_count);
}

TEST_F(CloseOutageTest, APollerThatBacksOffHasNoFurtherOutage) {
  start_cluster();
  for (Duration absence = kSecond; absence <= 32 * kSecond; absence *= 2)
    poll_gate(absence);
  EXPECT_EQ(std::ranges::count(list_outage_flags(), kOutage), 1);
}

TEST_F(CloseOutageTest, APollersOutagesDoNotExtendItsTimeout) {
  start_cluster();
  for (const Duration absence : {80 * kSecond, 40 * kSecond, 15 * kSecond}) {
    for (int count = 0; count < 2; ++count) poll_gate(kSecond);
    poll_gate(absence);
    EXPECT_TRUE(has_outage());
  }
}

TEST_F(CloseOutageTest, AnOverduePollIsAnOutageAlsoAfterAFailover) {
  ScriptedCluster& cluster = start_cluster();
  for (int count = 0; count < 2; ++count) poll_gate(3 * kSecond);
  cluster.stop_nodes({0});
  cluster.run_for(15 * kSecond);
  EXPECT_THAT(list_outage_flags(),
              ElementsAre(kValue, kOutage, kValue, kOutage));
}

TEST_F(CloseOutageTest, APollerThatKeepsItsHoldHasAnOutageOnlyAtItsClose) {
  ScriptedCluster& cluster = start_cluster();
  for (int count = 0; count < 2; ++count) poll_gate(kSecond);
  for (int count = 0; count < 20; ++count) {
    send_heartbeat();
    cluster.run_for(kSecond);
  }
  EXPECT_EQ(list_readings(2, kGateSensor).size(), 3);
  ASSERT_TRUE(close_source().ok());
  EXPECT_THAT(list_outage_flags(),
              ElementsAre(kValue, kOutage, kValue, kOutage));
}

TEST_F(CloseOutageTest, AWriterWithoutAHoldHasAnOutageOnlyIfItHasPolled) {
  ScriptedCluster& cluster = start_cluster({.lps_per_node = 2});
  send_periodic_readings(/*increase=*/1);
  cluster.run_for(20 * kSecond);
  EXPECT_FALSE(has_outage());
  send_periodic_readings(/*increase=*/0);
  cluster.run_for(8 * kSecond);
  EXPECT_FALSE(has_outage());
  cluster.run_for(6 * kSecond);
  EXPECT_TRUE(has_outage());
}

TEST_F(CloseOutageTest, ARepeatedStateOrAFormerPollIsNoPoll) {
  ScriptedCluster& cluster = start_cluster({.lps_per_node = 2});
  send_periodic_readings(/*increase=*/0, kFaultSensor);
  send_periodic_readings(/*increase=*/0);
  cluster.run_for(2 * kSecond);
  send_gate_reading("", cluster.get_time());
  cluster.run_for(20 * kSecond);
  EXPECT_FALSE(has_outage(kFaultSensor));
  EXPECT_FALSE(has_outage());
}

TEST_F(CloseOutageTest,
       APollThatIsDueWhileAllNodesAreDownIsMarkedAtItsDeadline) {
  ScriptedCluster& cluster = start_cluster();
  for (int count = 0; count < 2; ++count) poll_gate(kSecond);
  const Time stop_time = cluster.get_time();
  cluster.stop_nodes(cluster.list_nodes());
  cluster.run_for(kMinute);
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(has_outage());
  EXPECT_LT(list_readings(2, kGateSensor).back().time,
            stop_time + 15 * kSecond);
}

TEST_F(CloseOutageTest, APollBeforeItsOverdueTimeIsClosedStillEndsAnOutage) {
  ScriptedCluster& cluster = start_cluster();
  send_periodic_readings(/*increase=*/0);
  send_gate_reading("", cluster.get_time() + 30 * kSecond);
  ASSERT_TRUE(wait_for_commit(2, 31 * kSecond));
  const auto readings = list_readings(2, kGateSensor);
  ASSERT_EQ(readings.size(), 12);
  EXPECT_TRUE(is_outage_reading(readings[10]));
}

TEST_F(CloseOutageTest, ANewPrimaryContinuesTheTimeoutOfAPolledSensor) {
  ScriptedCluster& cluster = start_cluster({.lps_per_node = 2});
  for (int count = 0; count < 3; ++count)
    send_periodic_readings(/*increase=*/0);
  cluster.stop_nodes({0, 1});
  cluster.run_for(6 * kSecond);
  EXPECT_FALSE(has_outage());
  cluster.run_for(10 * kSecond);
  EXPECT_TRUE(has_outage());
}

TEST_F(CloseOutageTest, ANewPrimaryContinuesARunOfPolls) {
  ScriptedCluster& cluster = start_cluster({.lps_per_node = 2});
  const Time start_time = cluster.get_time();
  for (int index = 1; index <= 15; ++index) {
    const Time time = start_time + index * 5 * kSecond;
    cluster.run_for(time - cluster.get_time());
    const Reading reading{time, kGateSensor, 0, Value::from_number(0)};
    ASSERT_TRUE(write_batch(2, {.readings = {reading}}).ok());
    if (index == 12) cluster.stop_nodes({0, 1});
  }
  cluster.run_for(15 * kSecond);
  EXPECT_FALSE(has_outage());
  cluster.run_for(10 * kSecond);
  EXPECT_TRUE(has_outage());
}

}  // namespace
}  // namespace twinwarp::scripted
