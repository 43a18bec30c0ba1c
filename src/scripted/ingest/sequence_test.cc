#include <algorithm>
#include <random>

#include "ingest/sequence_assigner.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using testing::Each;
using testing::ElementsAre;

// A symbol is a digit, or "-" for bad quality.
class SequenceTest : public ClusterFixture {
 protected:
  static constexpr SensorIndex kStateSensor = 1;

  void SetUp() override { time_ = start_cluster().get_time() + 20 * kSecond; }

  // Writes one request of line protocol.
  std::vector<Admission> write_symbols(
      SensorIndex sensor, std::string_view symbols,
      std::optional<Time> heartbeat_time = std::nullopt,
      const std::vector<Reading>& later_readings = {}) {
    IngestBatch batch{.resend_options = {.resends_quality_changes = true,
                                         .is_ordered_by_arrival = true}};
    batch.is_abandoned = [this] { return is_abandoned_; };
    pb::RequestIdentity& identity = batch.identity.emplace();
    if (heartbeat_time) identity.set_heartbeat_time(*heartbeat_time);
    for (const char symbol : symbols) {
      batch.readings.push_back({time_, sensor, 0,
                                symbol == '-'
                                    ? Value::from_bad_quality()
                                    : Value::from_number(symbol - '0')});
    }
    std::ranges::copy(later_readings, std::back_inserter(batch.readings));
    assign_occurrence_indexes(
        batch.readings, [](SensorIndex index) { return index == kGateSensor; });
    return write_batch(0, batch).value().admissions;
  }

  // Waits until time_ is sealed. Resends are in parentheses.
  std::string export_symbols(SensorIndex sensor) {
    EXPECT_TRUE(wait_for_commit(0, kMinute));
    std::string symbols;
    for (const Reading& reading : list_readings(0, sensor)) {
      const std::string symbol =
          reading.value.get_type() == Value::Type::kBadQuality
              ? "-"
              : std::to_string(static_cast<int>(reading.value.get_number()));
      symbols += reading.value.is_resent() ? "(" + symbol + ")" : symbol;
    }
    return symbols;
  }

  Time get_value_time() const { return time_; }
  void close_connections() { is_abandoned_ = true; }

 private:
  Time time_ = 0;
  bool is_abandoned_ = false;
};

TEST_F(SequenceTest, AnAbandonedRequestRestoresNoState) {
  write_symbols(kStateSensor, "1");
  write_symbols(kStateSensor, "0");
  close_connections();
  write_symbols(kStateSensor, "1");
  EXPECT_EQ(export_symbols(kStateSensor), "10");
}

TEST_F(SequenceTest, ContinuesAfterAFailoverAndFindsSealedDuplicates) {
  write_symbols(kStateSensor, "01");
  get_cluster().stop_nodes({1});
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  EXPECT_THAT(write_symbols(kStateSensor, "02"),
              ElementsAre(Admission::kDuplicate, Admission::kAccepted));
  EXPECT_EQ(export_symbols(kStateSensor), "012");

  EXPECT_THAT(write_symbols(kStateSensor, "02"), Each(Admission::kDuplicate));
  EXPECT_THAT(write_symbols(kStateSensor, "3"), Each(Admission::kTooLate));
  EXPECT_EQ(export_symbols(kStateSensor), "012");
}

TEST_F(SequenceTest, RepeatedPulseIsADuplicateAfterARestart) {
  write_symbols(kGateSensor, "01", 1);
  ScriptedCluster& cluster = get_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_THAT(write_symbols(kGateSensor, "01", 2), Each(Admission::kDuplicate));
  EXPECT_EQ(export_symbols(kGateSensor), "01");
}

TEST_F(SequenceTest, NoPartOfARequestIsStoredTwiceInAnyOrder) {
  std::mt19937 random(1);
  std::string symbols;
  for (int index = 0; index < 40; ++index) symbols += "01-"[random() % 3];
  for (const SensorIndex sensor : {kStateSensor, kGateSensor}) {
    write_symbols(sensor, symbols);
    for (int index = 0; index < 200; ++index) {
      const std::size_t begin = random() % symbols.size();
      const std::string part = symbols.substr(begin, 1 + random() % 40);
      EXPECT_THAT(write_symbols(sensor, part, random() % 4),
                  Each(Admission::kDuplicate))
          << "part=" << part;
    }
  }
}

TEST_F(SequenceTest, ZeroOfABitReturnsInARequestWithALaterTime) {
  write_symbols(kGateSensor, "01");
  for (int attempt = 0; attempt < 2; ++attempt) {
    write_symbols(
        kGateSensor, "0", std::nullopt,
        {{get_value_time() + 1, kGateSensor, 0, Value::from_number(1)}});
  }
  EXPECT_EQ(export_symbols(kGateSensor), "01(0)1");
}

TEST_F(SequenceTest, LastWriteWinsUnlessItsHeartbeatIsOlder) {
  write_symbols(kStateSensor, "10", 2);
  write_symbols(kStateSensor, "1", 1);
  write_symbols(kStateSensor, "2", 1);
  EXPECT_EQ(export_symbols(kStateSensor), "102(0)");
  write_symbols(kStateSensor, "1", 1);
  EXPECT_EQ(export_symbols(kStateSensor), "102(0)");
  write_symbols(kStateSensor, "1", 2);
  write_symbols(kStateSensor, "1", 2);
  write_symbols(kStateSensor, "0");
  EXPECT_EQ(export_symbols(kStateSensor), "102(0)(1)(0)");
}

TEST_F(SequenceTest, HeartbeatWithAWrongDateSupersedesNothing) {
  write_symbols(kStateSensor, "10", get_value_time() + kHour);
  write_symbols(kStateSensor, "1", get_value_time());
  EXPECT_EQ(export_symbols(kStateSensor), "10(1)");
}

}  // namespace
}  // namespace twinwarp::scripted
