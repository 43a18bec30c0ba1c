#include "connectors/cluster_plant.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "formats/mqtt/mqtt_decoder.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RenamedSensorTest : public testing::Test {
 public:
  using Names = std::vector<std::string>;

  RenamedSensorTest() {
    options.uses_arrival_time = true;
    add_revision({{"weld.a"}}, std::nullopt);
  }

  // Each of `sensors` has the sensor's name in each revision so far, or
  // none if it is removed.
  void add_revision(const std::vector<Names>& sensors,
                    std::optional<Time> switch_time) {
    nlohmann::json document = {{"revision", sensors.back().size() - 1}};
    for (const Names& names : sensors) {
      if (names.empty()) continue;
      nlohmann::json entry = {{"name", names.back()},
                              {"index", &names - sensors.data()},
                              {"object", "weld"},
                              {"kind", "analog"},
                              {"lp", 0}};
      for (std::size_t revision = 0; revision + 1 < names.size(); ++revision) {
        entry["former_names"].push_back(
            {{"name", names[revision]}, {"last_revision", revision}});
      }
      document["sensors"].push_back(entry);
    }
    EXPECT_TRUE(add_sensors(document.dump(), switch_time, catalog).ok());
  }

  Names list_names(const MqttDecoder::Result& result) const {
    Names names;
    for (const ReadingBatch::Entry& entry : result.batch.entries) {
      names.push_back(plant::get_sensor_name(catalog, entry.reading.sensor,
                                             entry.reading.time));
    }
    for (const ReadingBatch::Refusal& refusal : result.batch.refusals)
      names.push_back(refusal.message);
    return names;
  }

  Names decode_value(const std::string& topic, const std::string& value = "1") {
    return list_names(decoder->decode_message({topic, value}, take_times()));
  }

  Names decode_will(const std::string& topic) {
    return list_names(decoder->decode_will({topic, "offline"}, take_times()));
  }

  Names decode_sparkplug(const std::string& topic) {
    const MqttDecoder::Times times = take_times();
    pb::SparkplugPayload payload;
    payload.set_timestamp(now / kMillisecond);
    pb::SparkplugMetric& metric = *payload.add_metrics();
    metric.set_name("a");
    metric.set_double_value(1);
    return list_names(decoder->decode_message(
        {"spBv1.0/g/" + topic, payload.SerializeAsString()}, times));
  }

  MqttDecoder::Times take_times() {
    now += kSecond;
    return {now, now};
  }

  plant::PlantDefinition catalog;
  MqttFormatOptions options;
  std::optional<MqttDecoder> decoder{std::in_place, catalog, options};
  Time now = 0;
};

TEST_F(RenamedSensorTest, WillFollowsEachRename) {
  decode_value("p/weld/a");
  add_revision({{"weld.a", "weld.b"}}, now);
  add_revision({{"weld.a", "weld.b", "weld.c"}}, now + 1);
  EXPECT_THAT(decode_will("p/weld/status"), ElementsAre("weld.c"));
}

TEST_F(RenamedSensorTest, FormerNameAppliesUntilTheSwitchAndBindsNoOther) {
  add_revision({{"weld.a", "weld.b"}}, 2 * kSecond);
  EXPECT_THAT(decode_value("p/weld/a"), ElementsAre("weld.a"));
  EXPECT_THAT(decode_will("p/weld/status"), ElementsAre("weld.a"));
  EXPECT_THAT(decode_value("p/weld/b"), ElementsAre("weld.b"));
}

TEST_F(RenamedSensorTest, UnitMayChangeOnlyWithTheName) {
  decode_value("p/weld/a", "1 kA");
  add_revision({{"weld.a", "weld.b"}}, now + kSecond);
  EXPECT_THAT(decode_value("p/weld/a", "2 kA"), ElementsAre("weld.a"));
  EXPECT_THAT(decode_value("p/weld/b", "900 A"), ElementsAre("weld.b"));
  EXPECT_THAT(decode_value("p/weld/b", "1 kA"),
              ElementsAre(testing::HasSubstr("units are not converted")));
}

TEST_F(RenamedSensorTest, SavedStateFollowsTheRenamesBeforeARestart) {
  add_revision({{"weld.a", "weld.b"}}, now);
  decode_value("p/weld/b");
  pb::MqttState state;
  decoder->export_state(/*exports_all=*/true, state);
  catalog = {};
  add_revision({{"weld.a", "weld.b", "weld.c", "weld.d"}}, std::nullopt);
  decoder.emplace(catalog, options).import_state(state);
  EXPECT_THAT(decode_will("p/weld/status"), ElementsAre("weld.d"));
}

TEST_F(RenamedSensorTest, WillFollowsARestoreThatUndoesTheRename) {
  decode_value("p/weld/a");
  add_revision({{"weld.a", "weld.b"}}, now);
  add_revision({{"weld.a"}}, std::nullopt);
  EXPECT_THAT(decode_will("p/weld/status"), ElementsAre("weld.a"));
}

TEST_F(RenamedSensorTest, WillAndUnitFollowSensorsThatExchangeNames) {
  add_revision({{"weld.a"}, {"seal.a"}}, std::nullopt);
  decode_value("p/weld/a", "1 kA");
  add_revision({{"weld.a", "seal.a"}, {"seal.a", "weld.a"}}, now);
  EXPECT_THAT(decode_will("p/weld/status"), ElementsAre("seal.a"));
  EXPECT_THAT(decode_value("p/weld/a", "1 bar"), ElementsAre("weld.a"));
}

TEST_F(RenamedSensorTest, SavedStateFollowsSensorsThatExchangeNames) {
  decode_value("p/weld/a");
  pb::MqttState state;
  decoder->export_state(/*exports_all=*/true, state);
  add_revision({{"weld.a", "seal.a"}, {"seal.a", "weld.a"}}, std::nullopt);
  decoder.emplace(catalog, options).import_state(state);
  EXPECT_THAT(decode_will("p/weld/status"), ElementsAre("seal.a"));
}

TEST_F(RenamedSensorTest, SavedStateWithoutAValidIndexFollowsTheName) {
  decode_value("p/weld/a");
  pb::MqttState state;
  decoder->export_state(/*exports_all=*/true, state);
  add_revision({{"seal.a"}, {"weld.a"}}, std::nullopt);
  for (const bool has_index : {true, false}) {
    if (!has_index) state.mutable_sensors(0)->clear_index();
    decoder.emplace(catalog, options).import_state(state);
    EXPECT_THAT(decode_will("p/weld/status"), ElementsAre("weld.a"));
  }
}

TEST_F(RenamedSensorTest, SensorMayTakeTheNameOfARemovedOne) {
  add_revision({{"weld.a"}, {"seal.a"}}, std::nullopt);
  decode_value("p/seal/a");
  add_revision({{}, {"seal.a", "seal.b"}}, now);
  add_revision({{}, {"seal.a", "seal.b", "weld.a"}}, now + 1);
  EXPECT_THAT(decode_will("p/seal/status"), ElementsAre("weld.a"));
}

TEST_F(RenamedSensorTest, SparkplugDeathFollowsARename) {
  decode_sparkplug("DBIRTH/n/weld");
  add_revision({{"weld.a", "join.a"}}, now);
  EXPECT_THAT(decode_sparkplug("NDEATH/n"), ElementsAre("join.a"));
}

TEST_F(RenamedSensorTest, SparkplugDeathSkipsASensorWithAnotherDevice) {
  decode_sparkplug("DBIRTH/n/weld");
  add_revision({{"weld.a", "join.a"}}, now);
  EXPECT_THAT(decode_sparkplug("DBIRTH/n/join"), ElementsAre("join.a"));
  EXPECT_THAT(decode_sparkplug("DDEATH/n/weld"), IsEmpty());
  EXPECT_THAT(decode_sparkplug("DDEATH/n/join"), ElementsAre("join.a"));
}

}  // namespace
}  // namespace twinwarp
