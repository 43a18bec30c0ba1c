#include "ingest/disorder_watermark.h"
#include "ingest/gate_sources.h"
#include "scripted/source_fixture.h"
#include "sources/source_id.h"
#include "sources/source_table.h"
#include "storage/storage_key.h"

namespace twinwarp::scripted {
namespace {

class HoldTest : public SourceFixture {
 protected:
  // Sends a request with max_disorder as the API does, and waits for the next
  // flush.
  void send_disordered(const DisorderedRequest& request) {
    TwinService& service = get_cluster().get_service(2);
    ASSERT_TRUE(write_batch(2, {.source = "gateway",
                                .readings = {request.readings.begin(),
                                             request.readings.end()},
                                .derived_watermark = derive_watermark(
                                    request, service.get_cluster_time().value(),
                                    service.get_genesis())})
                    .ok());
    get_cluster().run_for(100 * kMillisecond);
  }

  void send_gate_reading() {
    const Time time = get_cluster().get_time();
    ASSERT_TRUE(write_batch(2, {.source = "gateway",
                                .watermark = time,
                                .readings = {{time, kGateSensor}}})
                    .ok());
    get_cluster().run_for(kSecond);
  }
  std::ptrdiff_t count_outages() {
    EXPECT_TRUE(wait_for_commit(2));
    return std::ranges::count_if(list_readings(2, kGateSensor),
                                 is_outage_reading);
  }

  // Restarts all nodes without the binding of kFaultSensor, closes a source or
  // lets its hold expire, and returns the number of that sensor's outages.
  std::ptrdiff_t count_outages_without_binding(bool upgrades, bool closes) {
    ClusterOptions options{.lps_per_node = 2};
    options.settings.set_segment_duration(kSecond);
    ScriptedCluster& cluster = start_cluster(options);
    EXPECT_TRUE(write_reading(2, kFaultSensor));
    cluster.run_for(3 * kSecond);
    cluster.stop_nodes(cluster.list_nodes());
    for (const NodeIndex node : cluster.list_nodes())
      cluster.get_disk(node).image.erase(encode_key('O', {0}));
    if (upgrades) cluster.upgrade_model();
    cluster.start_nodes(cluster.list_nodes());
    EXPECT_TRUE(wait_for_commit(2));
    send_heartbeat();
    if (closes) {
      EXPECT_TRUE(close_source().ok());
    }
    EXPECT_TRUE(wait_for_commit(2, kSecond));
    return std::ranges::count_if(list_readings(2, kFaultSensor),
                                 is_outage_reading);
  }
};

TEST_F(HoldTest, ASensorWhoseBindingHasNotArrivedGetsNoOutage) {
  EXPECT_EQ(count_outages_without_binding(/*upgrades=*/false, /*closes=*/false),
            0);
}

TEST_F(HoldTest, ASensorThatAnEarlierReleaseHasNotBoundGetsEachExpiry) {
  EXPECT_EQ(count_outages_without_binding(/*upgrades=*/true, /*closes=*/false),
            1);
}

TEST_F(HoldTest, ACloseMarksNoSensorWhoseSourceIsUnknown) {
  EXPECT_EQ(count_outages_without_binding(/*upgrades=*/true, /*closes=*/true),
            0);
}

TEST_F(HoldTest, ACloseIsLoggedAsAnOutageAlsoIfTheCoordinatorThenFails) {
  ScriptedCluster& cluster = start_cluster();
  send_gate_reading();
  ASSERT_TRUE(close_source().ok());
  EXPECT_EQ(count_outages(), 1);
  send_gate_reading();
  // The primary of the gate then gets no wave that names the source.
  cluster.stop_nodes({kGateSensor});
  ASSERT_TRUE(close_source().ok());
  cluster.stop_nodes({0});
  EXPECT_EQ(count_outages(), 2);
}

TEST_F(HoldTest, AnOutageNamesItsSourceAndFollowsItsWatermark) {
  ScriptedCluster& cluster = start_cluster();
  send_gate_reading();
  const Time other_watermark = send_heartbeat("other");
  cluster.run_for(4 * kSecond);
  const Time watermark = send_heartbeat();
  cluster.run_for(3 * kSecond);
  ASSERT_TRUE(close_source().ok());
  ASSERT_EQ(read_commit_point(2).value(), other_watermark);
  ASSERT_EQ(count_outages(), 1);
  const Reading outage = list_readings(2, kGateSensor).back();
  EXPECT_EQ(outage.time, watermark + 1);
  EXPECT_EQ(outage.value.get_provenance().source_id,
            compute_source_id("gateway"));
}

TEST_F(HoldTest, ADeathIsVoidOnlyAfterAValueOfAnotherSource) {
  ScriptedCluster& cluster = start_cluster();
  const Time known_time = cluster.get_time() - 1;
  send_gate_reading();
  const Reading death{cluster.get_time(), kGateSensor, 0,
                      Value::from_bad_quality().with_original_time(known_time)};
  for (const auto& [source, expected] :
       {std::pair("other", Admission::kDuplicate),
        {"gateway", Admission::kAccepted}}) {
    const auto result = write_batch(2, {.source = source, .readings = {death}});
    EXPECT_EQ(result.value().admissions.at(0), expected);
  }
}

TEST_F(HoldTest, ASourceThatAdvancesBehindWallClockKeepsItsHold) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  // Each request first times out on two nodes.
  for (int count = 0; count < 10; ++count) {
    const Time time = cluster.get_time();
    cluster.run_for(4 * kSecond);
    const auto result = write_batch(
        2, {.source = "gateway", .watermark = time, .readings = {{time, 1}}});
    ASSERT_EQ(result.value().admissions.at(0), Admission::kAccepted);
  }
}

TEST_F(HoldTest, ADerivedWatermarkThatFallsAfterAHeartbeatIsNoWrongClock) {
  constexpr Duration kMaxDisorder = 1800 * kMillisecond;
  ScriptedCluster& cluster = start_cluster();
  for (int count = 0; count < 15; ++count) {
    send_disordered(
        {.max_disorder = kMaxDisorder, .arrival_time = cluster.get_time()});
  }
  for (int count = 0; count < 15; ++count) {
    const Reading reading{cluster.get_time() - 1500 * kMillisecond, 1};
    send_disordered({.max_disorder = kMaxDisorder, .readings = {&reading, 1}});
    ASSERT_NE(read_source_state(), "wrong_clock");
  }
  for (int count = 0; count < 15; ++count) {
    send_disordered({.max_disorder = kMaxDisorder,
                     .heartbeat_time = cluster.get_time() - kHour});
  }
  EXPECT_EQ(read_source_state(), "wrong_clock");
}

TEST_F(HoldTest, InputAfterASuspensionMayBeAsOldAsItsStart) {
  Time now = kStartTime;
  ScriptedNetwork network;
  const Machine machine(now, network, 0);
  TaskQueue tasks(machine);
  now += 5 * kSecond;
  for (; now < kStartTime + 6 * kSecond; now += kMillisecond) {
    ASSERT_EQ(now - tasks.get_max_input_age(), kStartTime);
  }
  now += kMillisecond;
  EXPECT_EQ(tasks.get_max_input_age(), 0);
}

TEST_F(HoldTest, ASourceWithADerivedWatermarkConfirmsAStepOfAllClocks) {
  constexpr Duration kStep = 2 * kMinute;
  ScriptedCluster& cluster = start_cluster();
  send_disordered({.heartbeat_time = cluster.get_time()});
  for (const NodeIndex node : cluster.list_nodes())
    cluster.get_machine(node).clock_error = kStep;
  for (int count = 0; count < 10; ++count)
    send_disordered({.heartbeat_time = cluster.get_time()});
  EXPECT_FALSE(read_status(0).healthy());
  for (int count = 0; count < 30; ++count) {
    send_disordered({.heartbeat_time = cluster.get_time() + kStep});
  }
  EXPECT_GT(read_commit_point(0).value(),
            cluster.get_time() + kStep - 2 * kSecond);
  EXPECT_TRUE(read_status(0).healthy());
}

TEST_F(HoldTest, StatusKeepsALostSourceUntilItReturnsOrIsClosed) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  send_heartbeat("other");
  cluster.run_for(11 * kMinute);
  cluster.stop_nodes({0});
  ASSERT_TRUE(wait_for_commit(2));
  EXPECT_EQ(read_source_state(), "expired");
  send_heartbeat();
  cluster.run_for(100 * kMillisecond);
  EXPECT_EQ(read_source_state(), "current");
  ASSERT_TRUE(close_source("other").ok());
  EXPECT_EQ(read_source_state("other"), "");
}

TEST_F(HoldTest, ANewCoordinatorHasExactlyTheSourcesThatWereNotClosed) {
  ScriptedCluster& cluster = start_cluster();
  for (const char* source : {"c", "e", "a", "d", "b"}) send_heartbeat(source);
  for (const char* source : {"e", "a", "c"}) {
    ASSERT_TRUE(close_source(source).ok());
  }
  cluster.stop_nodes({0});
  cluster.run_for(3 * kSecond);
  const pb::ClusterStatus status = read_status(2);
  std::vector<std::string> holders;
  for (const pb::SourceStatus& source : status.sources()) {
    if (source.holding()) holders.push_back(source.name());
  }
  EXPECT_THAT(holders, ::testing::ElementsAre("b", "d"));
}

TEST_F(HoldTest, ARepeatedRequestDoesNotRegisterAClosedSource) {
  ScriptedCluster& cluster = start_cluster();
  const Time first_watermark = send_heartbeat();
  cluster.run_for(100 * kMillisecond);
  const Time last_watermark = send_heartbeat();
  ASSERT_TRUE(close_source().ok());
  for (const Time watermark : {last_watermark, first_watermark}) {
    ASSERT_TRUE(
        write_batch(3, {.source = "gateway", .watermark = watermark}).ok());
    EXPECT_EQ(read_source_state(), "");
  }
  ASSERT_TRUE(
      write_batch(3, {.source = "gateway", .watermark = first_watermark - 1})
          .ok());
  EXPECT_EQ(read_source_state(), "current");
}

TEST_F(HoldTest, OnlyAClosedSourceHasToRegisterAgain) {
  ScriptedCluster& cluster = start_cluster();
  const auto measure_heartbeat = [&](const char* source) {
    cluster.run_for(100 * kMillisecond);
    const Time start_time = send_heartbeat(source);
    return cluster.get_time() - start_time;
  };
  EXPECT_GT(measure_heartbeat("other"), 0);
  send_heartbeat();
  ASSERT_TRUE(close_source().ok());
  EXPECT_EQ(measure_heartbeat("other"), 0);
  EXPECT_GT(measure_heartbeat("gateway"), 0);
  EXPECT_EQ(read_source_state(), "current");
}

TEST_F(HoldTest, ANodeThatMissedACloseRegistersTheSourceAgain) {
  ClusterView view;
  view.configuration.set_epoch(5);
  view.holders = {"gateway"};
  pb::Directive directive;
  directive.set_epoch(15);
  view.record_released_sources(directive, /*previous_epoch=*/5);
  EXPECT_THAT(view.holders, ::testing::ElementsAre("gateway"));
  view.record_released_sources(directive, /*previous_epoch=*/10);
  EXPECT_THAT(view.holders, ::testing::IsEmpty());
}

TEST_F(HoldTest, OnlyARequestThatArrivedBeforeTheClosePrecedesIt) {
  const pb::Settings settings;
  SourceTable sources(settings);
  sources.add_holder("gateway", kStartTime, 0);
  sources.close_source("gateway", /*source_version=*/7, 0);
  pb::HoldRequest::Entry request;
  request.set_source("gateway");
  request.set_epoch(5);
  request.set_source_version(7);
  EXPECT_TRUE(sources.precedes_close(request, /*epoch=*/5));
  EXPECT_FALSE(sources.precedes_close(request, /*epoch=*/10));
  request.set_source_version(8);
  EXPECT_FALSE(sources.precedes_close(request, /*epoch=*/5));
}

TEST_F(HoldTest, StatusListsSourcesWhoseClocksAreAnHourOff) {
  ScriptedCluster& cluster = start_cluster();
  ASSERT_TRUE(close_source("closed").ok());
  for (const auto& [source, offset] :
       {std::pair("ahead", kHour), {"behind", -kHour}, {"closed", -kHour}}) {
    ASSERT_TRUE(write_batch(2, {.source = source,
                                .watermark = cluster.get_time() + offset})
                    .ok());
  }
  cluster.run_for(kMinute);
  EXPECT_EQ(read_source_state("ahead"), "wrong_clock");
  EXPECT_EQ(read_source_state("behind"), "behind");
  EXPECT_EQ(read_source_state("closed"), "");
  EXPECT_TRUE(read_status(0).healthy());
}

TEST_F(HoldTest, EachHoldThatEndsWithTheHighestWatermarkIsLogged) {
  ScriptedCluster& cluster = start_cluster();
  for (int count = 1; count <= 2; ++count) {
    send_gate_reading();
    ASSERT_TRUE(
        write_batch(2, {.source = "gateway", .watermark = kMaxTime}).ok());
    cluster.run_for(20 * kSecond);
    ASSERT_EQ(read_source_state(), "wrong_clock");
    EXPECT_EQ(count_outages(), count);
  }
}

TEST_F(HoldTest, ALostHoldIsLoggedOnceAfterARestartOfAllNodes) {
  ScriptedCluster& cluster = start_cluster();
  send_gate_reading();
  for (int count = 0; count < 2; ++count) {
    cluster.stop_nodes(cluster.list_nodes());
    cluster.start_nodes(cluster.list_nodes());
    EXPECT_EQ(count_outages(), 1);
  }
}

TEST_F(HoldTest, TheGateBindingOfAnEarlierFormatIsUsedAndMovesIntoAPage) {
  ScriptedCluster& cluster = start_cluster();
  send_gate_reading();
  cluster.stop_nodes(cluster.list_nodes());
  const std::string key = encode_key('o', {kGateSensor});
  for (const NodeIndex node : cluster.list_nodes()) {
    DiskImage& image = cluster.get_disk(node).image;
    const auto page = image.extract(encode_key('O', {0}));
    ASSERT_TRUE(page);
    image[key] = parse_message<pb::GateBindings>(page.mapped())
                     .entries(0)
                     .SerializeAsString();
  }
  cluster.start_nodes(cluster.list_nodes());
  EXPECT_EQ(count_outages(), 1);

  ASSERT_TRUE(write_batch(2, {.source = "other",
                              .readings = {{cluster.get_time() + kSecond,
                                            kGateSensor}}})
                  .ok());
  cluster.run_for(kSecond);
  for (const NodeIndex node : cluster.list_nodes()) {
    EXPECT_FALSE(cluster.get_disk(node).image.contains(key));
    EXPECT_TRUE(cluster.get_disk(node).image.contains(encode_key('O', {0})));
  }
}

TEST_F(HoldTest, ALostHoldIsLoggedAfterAllReplicasOfItsGateHaveMoved) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  send_gate_reading();
  for (const NodeIndex node : {3, 4, 5}) {
    ASSERT_TRUE(set_drained(node, true).ok());
    cluster.run_for(2 * kSecond);
  }
  EXPECT_EQ(count_outages(), 1);
}

TEST_F(HoldTest, EveryNodeKnowsEveryHolderAfterARestartOfAllNodes) {
  ScriptedCluster& cluster = start_cluster();
  for (const char* source : {"first", "second", "closed"})
    send_heartbeat(source);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(5 * kSecond);
  ASSERT_TRUE(close_source("closed").ok());
  for (const NodeIndex node : cluster.list_nodes()) {
    EXPECT_TRUE(cluster.get_service(node).is_known_holder("first"));
    EXPECT_TRUE(cluster.get_service(node).is_known_holder("second"));
    EXPECT_FALSE(cluster.get_service(node).is_known_holder("closed"));
  }
}

// Telegraf chooses a random node for each flush, and resends late states.
TEST_F(HoldTest, ASourceThatReachesOnlyCutOffNodesEqualsADeadOne) {
  ScriptedCluster& cluster = start_cluster();
  send_gate_reading();
  cluster.get_network().cut_links(4, {0, 1, 2, 3});
  const Time time = cluster.get_time();
  const IngestBatch batch{.source = "gateway",
                          .watermark = time,
                          .readings = {{time, 1}},
                          .resend_options = {.resends_late_states = true}};
  while (cluster.get_time() < time + 15 * kSecond)
    ASSERT_FALSE(write_batch(4, batch).ok());
  EXPECT_EQ(read_source_state(), "expired");
  EXPECT_EQ(count_outages(), 1);

  const IngestResult result = write_batch(2, batch).value();
  EXPECT_EQ(result.admissions.at(0), Admission::kTooLate);
  ASSERT_TRUE(wait_for_commit(2, kSecond));
  EXPECT_THAT(list_readings(2, 1),
              ::testing::ElementsAre(
                  ::testing::Field(&Reading::time, result.resends.at(0).time)));
  send_heartbeat();
  EXPECT_EQ(read_source_state(), "current");
}

}  // namespace
}  // namespace twinwarp::scripted
