#include <gmock/gmock.h>

#include "formats/mqtt/mqtt_decoder.h"
#include "formats/test_plant.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

class MqttJsonTest : public testing::Test {
 public:
  std::vector<std::string> decode_payload(const std::string& topic,
                                          const std::string& payload) {
    const ReadingBatch batch =
        decoder.decode_message({topic, payload}, kTimes).batch;
    ignored_counts = batch.ignored.get_counts_by_rule();
    return format_batch(batch);
  }

  static constexpr MqttDecoder::Times kTimes{50 * kSecond, 60 * kSecond};
  IgnoredCounts::CountsByRule ignored_counts;
  MqttFormatOptions options;
  MqttDecoder decoder{get_test_plant(), options};
};

TEST_F(MqttJsonTest, AcceptsEachSpellingOfTime) {
  for (const std::string time :
       {"1799301600.25", "1799301600250", "1.79930160025e12",
        "1799301600250000", "1799301600250000000",
        R"("2027-01-07T07:00:00.25+01:00")"}) {
    EXPECT_THAT(
        decode_payload("p/a", R"({"Value": 1, "Timestamp": )" + time + "}"),
        ElementsAre("a@1799301600250=1"))
        << time;
  }
  EXPECT_THAT(
      decode_payload("p/a", R"({"value": 1, "time": "2027-01-07 06:00:00"})"),
      ElementsAre(HasSubstr("--time-zone")));
}

TEST_F(MqttJsonTest, KeepsEveryDigitOfTimesAndIds) {
  const ReadingBatch batch =
      decoder
          .decode_message({"p/seal.body", R"({"time": 1799301600.123456789,
                                  "value": 123456789012345678901234})"},
                          kTimes)
          .batch;

  const Reading& reading = batch.entries.at(0).reading;
  EXPECT_EQ(reading.time, 1799301600123456789);
  EXPECT_EQ(reading.value, Value::from_string("123456789012345678901234"));
}

TEST_F(MqttJsonTest, TakesTagsFromFieldNames) {
  options.tag_map = create_tag_map("p/gw/I,weld.b\nspare,");

  EXPECT_THAT(
      decode_payload("p/gw",
                     R"({"t": 1, "I": 2, "done": true, "spare": [], "U": 3,
                                 "weld": {"current": NaN}})"),
      ElementsAre("weld.b@1000=2", "done@1000=true", "weld.current@1000=null",
                  HasSubstr("tag=\"p/gw/U\"")));
}

TEST_F(MqttJsonTest, InvalidEntryDoesNotAffectTheList) {
  EXPECT_THAT(
      decode_payload("p/gw", R"({"timestamp": 9, "values": [
                  {"id": "done", "v": [1, 2]}, {"id": "a", "v": 1, "q": false, "t": 2},
                  {"id": "weld.b", "v": "7.6", "q": 192}, {"id": "a", "t": 1}]})"),
      ElementsAre("a@2000=null", "weld.b@9000=7.6", HasSubstr("value=[1,2]"),
                  HasSubstr("\"value\" is missing")));
}

TEST_F(MqttJsonTest, PlainPayloadNeedsTheArrivalTime) {
  EXPECT_THAT(decode_payload("p/a", "21.5"),
              ElementsAre(HasSubstr("--use-arrival-time")));
  options.uses_arrival_time = true;
  EXPECT_THAT(decode_payload("p/a", "21.5\n"), ElementsAre("a@60000=21.5"));
  EXPECT_THAT(decode_payload("p/weld.fault", "ON"),
              ElementsAre("weld.fault@60000=true"));
  EXPECT_THAT(decode_payload("p/seal.body", "AB123"),
              ElementsAre("seal.body@60000=\"AB123\""));
  EXPECT_THAT(decode_payload("p/a", "{\"value\": 1"),
              ElementsAre(HasSubstr("not JSON")));
}

TEST_F(MqttJsonTest, MessageIdIsNoTag) {
  const std::string payload = R"({"id": "msg-17", "ts": 1, "value": 7.5})";

  EXPECT_THAT(decode_payload("p/a", payload), ElementsAre("a@1000=7.5"));
  options.tag_map = create_tag_map("p/I,weld.b\n*,");
  EXPECT_THAT(decode_payload("p/I", payload), ElementsAre("weld.b@1000=7.5"));
}

TEST_F(MqttJsonTest, ReadsNestedValuesWithOrWithoutTagMap) {
  for (const std::string rows : {"", "a,a\nweld.fault,weld.fault\n*,"}) {
    options.tag_map = create_tag_map(rows);
    EXPECT_THAT(
        decode_payload(
            "p/gw", R"({"ts": 1, "values": {"a": 7.5, "weld.fault": false}})"),
        ElementsAre("a@1000=7.5", "weld.fault@1000=false"));
  }
}

TEST_F(MqttJsonTest, ReadsOpcUaPubSub) {
  EXPECT_THAT(
      decode_payload("p/opc",
                     R"({"Timestamp": 1, "Payload": {"weld.current": 7.5}})"),
      ElementsAre("weld.current@1000=7.5"));
  EXPECT_THAT(decode_payload("p/weld.current",
                             R"({"Value": 7.5, "SourceTimestamp": 2})"),
              ElementsAre("weld.current@2000=7.5"));
  EXPECT_THAT(
      decode_payload("p/ua", R"({"MessageId": "7", "MessageType": "ua-data",
      "PublisherId": "plc", "Messages": [{"DataSetWriterId": 1, "SequenceNumber": 5,
      "MetaDataVersion": {"MajorVersion": 1}, "Timestamp": 9, "Status": 0, "Payload": {
        "a": {"Value": {"Type": 11, "Body": 1.5}, "SourceTimestamp": 3, "ServerTimestamp": 4},
        "weld.b": {"Status": {"Code": 2150694912, "Symbol": "BadNoCommunication"}}}}]})"),
      ElementsAre("a@3000=1.5", "weld.b@9000=null"));
}

TEST_F(MqttJsonTest, ReadsTelegrafJson) {
  const auto decode_oven = [this](const std::string& oven) {
    return decode_payload("telegraf",
                          R"({"fields": {"Temperature": 21}, "name": "modbus",
        "timestamp": 1, "tags": {"name": ")" +
                              oven + "\"}}");
  };

  EXPECT_THAT(decode_oven("1"), ElementsAre("Temperature@1000=21"));
  EXPECT_THAT(decode_oven("2"), ElementsAre(HasSubstr("would merge")));
}

TEST_F(MqttJsonTest, ReadsQualityWhereverItIs) {
  for (
      const std::string payload :
      {R"({"time": 1, "value": 0, "status": "BadNoCommunication"})",
       R"({"time": 1, "value": 0, "statusCode": 2150694912})",
       R"({"time": 1, "value": 0, "info": {"value": 3, "quality": "Bad"}})",
       R"({"time": 1, "value": 0, "value_quality": 24})",
       R"({"time": 1, "quality": "Bad", "readings": [{"sensor": "a", "value": 0}]})"}) {
    EXPECT_THAT(decode_payload("p/a", payload), ElementsAre("a@1000=null"))
        << payload;
  }
}

TEST_F(MqttJsonTest, OtherFieldsAreIgnoredAndCounted) {
  const std::pair<std::string, std::string> fields[] = {
      {"status", R"("RUNNING")"},
      {"status", "200"},
      {"status", "24"},
      {"status", R"({"Code": 24})"},
      {"statusCode", "24"},
      {"state", R"("auto")"},
      {"error", "false"},
      {"unit", R"("kA")"},
      {"limits", "[1, 9]"},
      {"time", "55"},
      {"receivedAt", R"("2027-01-07T06:00:00Z")"}};
  for (const auto& [key, value] : fields) {
    EXPECT_THAT(decode_payload(
                    "p/a", fmt::format(R"({{"ts": 1, "value": 2, "{}": {}}})",
                                       key, value)),
                ElementsAre("a@1000=2"))
        << key << '=' << value;
    EXPECT_THAT(ignored_counts, ElementsAre(Pair("unused field " + key, 1)));
  }
}

TEST_F(MqttJsonTest, MachineStatusIsNoQualityUnlessTheUserNamesIt) {
  const auto decode_status = [this](const std::string& status) {
    return decode_payload(
        "p/weld", R"({"ts": 1, "weld.fault": 17, "status": )" + status + "}");
  };

  for (const std::string status :
       {R"("OK")", R"("ERROR")", R"("NOK")", "false", "500"}) {
    EXPECT_THAT(decode_status(status), ElementsAre("weld.fault@1000=17"))
        << status;
  }
  options.fields.quality = "status";
  EXPECT_THAT(decode_status(R"("ERROR")"),
              ElementsAre("weld.fault@1000#1=null"));
}

TEST_F(MqttJsonTest, TwoDifferentTimesAreRefusedUntilOneIsNamed) {
  const std::string payload =
      R"({"ts": 1799301600, "time": 1799301700, "value": 2})";

  EXPECT_THAT(decode_payload("p/a", payload),
              ElementsAre(HasSubstr("--time-field")));
  options.fields.time = "time";
  EXPECT_THAT(decode_payload("p/a", payload), ElementsAre("a@1799301700000=2"));
}

TEST_F(MqttJsonTest, KnownTopicWinsOverANameInThePayload) {
  for (const std::string rows : {"", "p/weld.current,weld.current\n*,"}) {
    options.tag_map = create_tag_map(rows);
    for (const std::string key : {"name", "tagName"}) {
      EXPECT_THAT(
          decode_payload("p/weld.current", R"({"ts": 1, "value": 7.5, ")" +
                                               key + R"(": "db12"})"),
          ElementsAre("weld.current@1000=7.5"));
    }
  }
  options.tag_map = create_tag_map("p/I,a\np/oven/T,weld.b\n*,");
  EXPECT_THAT(
      decode_payload("p/I", R"({"ts": 1, "value": 3, "name": "Temperature"})"),
      ElementsAre("a@1000=3"));
  EXPECT_THAT(
      decode_payload("p/I", R"({"ts": 2, "value": 3, "name": "Voltage"})"),
      ElementsAre(HasSubstr("would merge")));
  EXPECT_THAT(
      decode_payload("p/oven", R"({"ts": 1, "T": 4, "name": "Oven 1"})"),
      ElementsAre("weld.b@1000=4"));
}

TEST_F(MqttJsonTest, ContextMayChangeUnlessTheNameIsBare) {
  const auto decode_line = [this](int line) {
    return decode_payload(
        "p/weld",
        fmt::format(
            R"({{"ts": {0}, "id": "m{0}", "line": {0}, "current": 7, "Temperature": 8}})",
            line));
  };

  EXPECT_THAT(decode_line(1),
              ElementsAre("weld.current@1000=7", "Temperature@1000=8"));
  EXPECT_THAT(decode_line(2),
              ElementsAre("weld.current@2000=7", HasSubstr("would merge")));
}

TEST_F(MqttJsonTest, ReadsNeuronErrorsAsBadQuality) {
  options.tag_map = create_tag_map("Fault,weld.fault\nCurrent,weld.current");
  const auto decode_upload = [this](const std::string& node,
                                    const std::string& members) {
    return decode_payload(
        "p/upload",
        fmt::format(R"({{"node": "{}", "group": "g", {}}})", node, members));
  };

  EXPECT_THAT(
      decode_upload(
          "plc",
          R"("timestamp": 1, "values": {}, "errors": {"Fault": 3002, "Current": 3002})"),
      ElementsAre("weld.fault@1000=null", "weld.current@1000=null"));
  EXPECT_THAT(
      decode_upload(
          "plc",
          R"("timestamp": 2, "values": {"Fault": 0}, "errors": {}, "metas": {"Fault": {"q": 3}})"),
      ElementsAre("weld.fault@2000=0"));
  EXPECT_THAT(
      decode_upload(
          "plc",
          R"("timestamp": 3, "tags": [{"name": "Fault", "error": 2014}])"),
      ElementsAre("weld.fault@3000=null"));
  EXPECT_THAT(
      decode_upload(
          "oven", R"("timestamp": 4, "tags": [{"name": "Fault", "value": 1}])"),
      ElementsAre(HasSubstr("would merge")));
}

TEST_F(MqttJsonTest, ReadsEachEncodingOfAnOpcUaValue) {
  const std::pair<std::string, std::string> encodings[] = {
      {R"({"UaType": 1, "Value": true})", "true"},
      {R"({"UaType": 1, "SourcePicoseconds": 5})", "false"},
      {R"({"UaType": 6})", "0"},
      {R"({"UaType": 1, "StatusCode": {"Code": 2150694912}})", "null"},
      {R"({"UaType": 1, "Status": 2150694912})", "null"},
      {R"({"UaType": 19, "Value": {"Code": 2150694912}})", "null"},
      {R"({"Type": 1, "Body": false})", "false"},
      {R"({"Type": 19, "Body": 2150694912})", "null"},
      {R"({"Code": 2150694912, "Symbol": "BadNoCommunication"})", "null"},
      {R"({"value": {"dataType": "Int16", "value": 7}, "statusCode": {"value": 0}})",
       "7"},
      {R"({"value": {"dataType": "Null"}, "statusCode": {"value": 2150694912}})",
       "null"}};
  int time = 0;
  for (const QualityCodes& codes :
       {QualityCodes(), *QualityCodes::parse_text("opc-ua"),
        *QualityCodes::parse_text("0")}) {
    options.fields.quality_codes = codes;
    for (const auto& [json, expected] : encodings) {
      const std::string payload =
          fmt::format(R"({{"Timestamp": {}, "Payload": {{"weld.fault": {}}}}})",
                      ++time, json);
      EXPECT_THAT(
          decode_payload("p/ua", payload),
          ElementsAre(fmt::format("weld.fault@{}000={}", time, expected)))
          << json;
    }
  }
}

TEST_F(MqttJsonTest, CountsOpcUaMessagesWithoutValues) {
  for (
      const std::string payload :
      {R"({"MessageType": "ua-data", "Messages": [{"DataSetWriterId": 1, "SequenceNumber": 4, "MessageType": "ua-keepalive"}]})",
       R"({"MessageType": "ua-metadata", "MetaData": {"Fields": [{"Name": "a", "BuiltInType": 11}]}})"}) {
    EXPECT_THAT(decode_payload("p/ua", payload), IsEmpty());
    EXPECT_EQ(ignored_counts["OPC UA message without values"], 1);
  }
}

TEST_F(MqttJsonTest, NestedObjectsDoNotReplaceTheTimeOrQualityOfAValue) {
  for (const std::string members :
       {R"("previous": {"value": 0, "quality": "Bad"})",
        R"("limits": {"valid": false})",
        R"("quality": "Good", "backup": {"quality": "Bad"})",
        R"("backup": {"value": 1, "sourceTimestamp": 1})"}) {
    EXPECT_THAT(decode_payload("p/a", R"({"value": 7.5, "timestamp": 2, )" +
                                          members + "}"),
                ElementsAre("a@2000=7.5"))
        << members;
  }
}

TEST_F(MqttJsonTest, LastUpdateDescribesTheValue) {
  const auto decode_with_object = [this](const std::string& key) {
    return decode_payload("p/a", R"({"value": 7.5, "time": 2, ")" + key +
                                     R"(": {"quality": "Bad"}})");
  };
  EXPECT_THAT(decode_with_object("lastUpdate"), ElementsAre("a@2000=null"));
  EXPECT_THAT(decode_with_object("last_updated"), ElementsAre("a@2000=null"));
  EXPECT_THAT(decode_with_object("lastError"), ElementsAre("a@2000#1=7.5"));
}

TEST_F(MqttJsonTest, ValueThatADeviceBufferedBeforeItsWillIsRepeated) {
  decode_payload("p/weld/fault", R"({"ts": 1, "value": 1})");
  decoder.decode_will({"p/weld/state", "offline"}, kTimes);

  for (const int time : {2, 3, 4}) {
    decode_payload("p/weld/fault",
                   fmt::format(R"({{"ts": {}, "value": {}}})", time, time % 2));
  }

  EXPECT_THAT(format_batch(decoder.expire_messages(0, kTimes).batch),
              ElementsAre("weld.fault@50000#1=0"));
}

TEST_F(MqttJsonTest, ReadsTheQualityCodesOfIndustrialEdge) {
  EXPECT_THAT(
      decode_payload("p/edge", R"({"seq": 1, "vals": [
      {"id": "a", "qc": 0, "ts": 1, "val": 5},
      {"id": "a", "qc": 1, "ts": 2, "val": 5},
      {"id": "a", "qc": 2, "ts": 3, "val": 5},
      {"id": "a", "qc": 3, "ts": 4, "val": 5}]})"),
      ElementsAre("a@1000=null", "a@2000=null", "a@3000=5", "a@4000=5"));
  EXPECT_THAT(decode_payload("p/weld.b", R"({"ts": 1, "value": 5, "qc": 0})"),
              ElementsAre("weld.b@1000=5"));
}

TEST_F(MqttJsonTest, UserNamesThePaths) {
  options.fields = {.time = "head.at",
                    .tags = {"src"},
                    .value = "m.x",
                    .quality = "m.ok",
                    .quality_codes = QualityCodes::parse_text("1").value()};

  EXPECT_THAT(decode_payload("p/gw", R"([
      {"head": {"at": 1}, "src": "a", "m": {"x": 5, "ok": 1}, "time": 7},
      {"head": {"at": 2}, "src": "a", "m": {"x": 5, "ok": 0}}])"),
              ElementsAre("a@1000=5", "a@2000=null"));
}

TEST_F(MqttJsonTest, CapitalLettersBesideSeriesAreQuantities) {
  options.tag_map = create_tag_map("a,a\nTemperature,Temperature\n*,");

  EXPECT_THAT(
      decode_payload("p/m",
                     R"({"ts": 1, "V": 231.0, "a": 7.5, "Temperature": 40})"),
      ElementsAre("a@1000=7.5", "Temperature@1000=40"));
  EXPECT_THAT(decode_payload("p/m", R"({"ts": 2, "Q": -12, "a": 7.7})"),
              ElementsAre("a@2000=7.7"));
}

TEST_F(MqttJsonTest, TwoSeriesDoNotShareASensor) {
  const std::string payload = R"({"ts": 1, "value": 21.5})";
  const auto conflict = ElementsAre(HasSubstr("would merge"));

  EXPECT_THAT(decode_payload("p/booth/Temperature", payload),
              ElementsAre("Temperature@1000=21.5"));
  EXPECT_THAT(decode_payload("p/oven/Temperature", payload), conflict);
  EXPECT_THAT(decode_payload("p/oven", R"({"ts": 1, "Temperature": 3})"),
              conflict);
  EXPECT_THAT(decode_payload("p/a", R"({"ts": 1, "device": 1, "value": 3})"),
              ElementsAre("a@1000=3"));
  EXPECT_THAT(decode_payload("p/a", R"({"ts": 2, "device": 2, "value": 3})"),
              conflict);
  options.tag_map = create_tag_map("p/oven/Temperature,Temperature");
  EXPECT_THAT(decode_payload("p/oven/Temperature", payload),
              ElementsAre("Temperature@1000=21.5"));
  EXPECT_THAT(decode_payload("p/booth/Temperature", payload), conflict);
}

TEST_F(MqttJsonTest, ValuesOfOneInstantKeepTheirOrderAndRepeatsTheirIdentity) {
  const std::string pulse = R"([{"t": 1, "v": 1}, {"t": 1, "v": 0}])";

  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(decode_payload("p/done", pulse),
                ElementsAre("done@1000=1", "done@1000#1=0"));
  }
  EXPECT_THAT(decode_payload("p/done", R"({"t": 1, "v": 1})"),
              ElementsAre("done@1000#2=1"));
}

TEST_F(MqttJsonTest, WillReportsTheSensorsOfItsDevice) {
  decode_payload("p/oven/a", R"({"ts": 1, "value": 1})");
  decode_payload("p/oven2/weld.b", R"({"ts": 1, "value": 1})");
  const auto decode_will = [this](const std::string& payload) {
    return format_batch(
        decoder.decode_will({"p/oven/state", payload}, kTimes).batch);
  };

  EXPECT_THAT(decode_will("online"), IsEmpty());
  EXPECT_THAT(decode_will("asleep"),
              ElementsAre(HasSubstr("online or offline")));
  EXPECT_THAT(decode_will(R"({"online": false})"), ElementsAre("a@50000=null"));
}

TEST_F(MqttJsonTest, IdsWithOneTimeInAMessageAreSeries) {
  EXPECT_THAT(decode_payload("p/a", R"([{"id": "x", "t": 1, "v": 1},
      {"id": "y", "t": 1, "v": 2}, {"id": "z", "t": 2, "v": 3}])"),
              ElementsAre("a@1000=1", "a@2000=3", HasSubstr("would merge")));
}

TEST_F(MqttJsonTest, RobotIsADeviceUnlessItHoldsSeries) {
  decode_payload("p/weld.b", R"({"t": 1, "robot": "R1", "value": 1})");
  EXPECT_THAT(
      decode_payload("p/weld.b", R"({"t": 2, "robot": "R2", "value": 2})"),
      ElementsAre(HasSubstr("would merge")));
  options.tag_map = create_tag_map("robot.speed,a");
  EXPECT_THAT(decode_payload("p", R"({"t": 1, "robot": {"speed": 3}})"),
              ElementsAre("a@1000=3"));
}

TEST_F(MqttJsonTest, QualityBesideOeeFiguresIsNoCertainCode) {
  EXPECT_THAT(decode_payload("p/a", R"({"t": 1, "value": 1, "OEE": 55,
      "availability": 91, "quality": 64})"),
              ElementsAre(HasSubstr("no certain meaning")));
}

TEST_F(MqttJsonTest, SeriesKeepsItsNamesWithoutTheRobot) {
  EXPECT_THAT(decode_payload("p", R"({"t": 1, "station": "weld",
      "robot": "R1", "tag": "b", "value": 1})"),
              ElementsAre("weld.b@1000=1"));
  decode_payload("p", R"({"t": 1, "robot": "R1", "sensor": "a", "v": 1})");
  EXPECT_THAT(
      decode_payload("q", R"({"t": 2, "robot": "R1", "sensor": "a", "v": 2})"),
      ElementsAre("a@2000=2"));
  EXPECT_THAT(
      decode_payload("q", R"({"t": 3, "robot": "R2", "sensor": "a", "v": 3})"),
      ElementsAre(HasSubstr("would merge")));
}

TEST_F(MqttJsonTest, LargeNegativeIntegerInvalidatesNoOtherValue) {
  EXPECT_THAT(decode_payload("p", R"({"t": 1, "a": -100000000000000000000,
      "weld.b": 2})"),
              ElementsAre(HasSubstr("a@1000=-1"), "weld.b@1000=2"));
}

TEST_F(MqttJsonTest, OverflowingExponentIsBadQuality) {
  EXPECT_THAT(decode_payload("p", R"([{"t": 1, "a": 1e999, "weld.b": 2e1},
      {"t": 2, "a": -1.5E+9999, "weld.b": 1e-999}])"),
              ElementsAre("a@1000=null", "weld.b@1000=20", "a@2000=null",
                          "weld.b@2000=0"));
}

TEST_F(MqttJsonTest, EmptyFieldNamesNoRobot) {
  decode_payload("p/a", R"({"t": 1, "value": 1})");
  EXPECT_THAT(decode_payload("p/a", R"([{"t": 2, "robot": null, "value": 2},
      {"t": 3, "robot": "", "value": 3}])"),
              ElementsAre("a@2000=2", "a@3000=3"));
}

TEST_F(MqttJsonTest, ToolSeparatesSeries) {
  for (const auto& entry :
       {std::pair("p/weld/b", R"({{"t": {0}, "gun": {0}, "value": 1}})"),
        {"p/weld/b", R"({{"t": {0}, "gun": {0}, "v": 1}})"},
        {"p/weld/b", R"({{"t": {0}, "meta": {{"tool": {0}}}, "value": 1}})"},
        {"p", R"({{"t": {0}, "axis": {0}, "sensor": "a", "value": 1}})"},
        {"p/weld", R"({{"t": {0}, "gun": "G{0}", "b": 1}})"},
        {"p/weld",
         R"({{"t": {0}, "tags": {{"gun": "G{0}"}}, "fields": {{"b": 1}}}})"}}) {
    const char* const format = entry.second;
    MqttDecoder new_decoder(get_test_plant(), options);
    const auto decode_tool = [&](int tool) {
      const std::string payload = fmt::format(fmt::runtime(format), tool);
      return format_batch(
          new_decoder.decode_message({entry.first, payload}, kTimes).batch);
    };
    EXPECT_THAT(decode_tool(1), ElementsAre(testing::EndsWith("=1"))) << format;
    EXPECT_THAT(decode_tool(2), ElementsAre(HasSubstr("would merge")))
        << format;
  }
}

TEST_F(MqttJsonTest, BindingWithoutAToolAdmitsTheFirstTool) {
  decode_payload("p/weld/b", R"({"t": 1, "value": 1})");
  EXPECT_THAT(decode_payload("p/weld/b", R"({"t": 2, "gun": 1, "value": 2})"),
              ElementsAre(testing::EndsWith("=2")));
}

TEST_F(MqttJsonTest, ToolFieldOfADeviceMayBeASeries) {
  options.tag_map = create_tag_map("weld.tool,a");
  EXPECT_THAT(
      decode_payload("p", R"({"t": 1, "device": "weld", "tool": "7", "b": 2})"),
      ElementsAre(testing::EndsWith("=7"), testing::EndsWith("=2")));
}

TEST_F(MqttJsonTest, BooleanNamesNoRobot) {
  decode_payload("p/a", R"({"t": 1, "robot": true, "value": 1})");
  EXPECT_THAT(decode_payload("p/a", R"({"t": 2, "robot": false, "value": 2})"),
              ElementsAre("a@2000=2"));
}

TEST_F(MqttJsonTest, WarnsOnceOfAFieldThatVariesForOneSensor) {
  const auto list_warnings = [this](const std::string& payload) {
    return decoder.decode_message({"p/weld/b", payload}, kTimes).warnings;
  };
  options.fields.ignored = {"shift"};
  EXPECT_THAT(list_warnings(R"({"t": 1, "id": 1, "lot": 1, "line": 1,
      "meta": {"user": 1}, "shift": 1, "unit": "A", "value": 1})"),
              IsEmpty());
  const std::string second = R"({"t": 2, "id": 2, "lot": 2, "line": 2,
      "meta": {"user": 2}, "shift": 2, "unit": "A", "value": 2})";
  EXPECT_THAT(list_warnings(second),
              testing::UnorderedElementsAre(
                  HasSubstr("id=\"2\""), HasSubstr("lot=\"2\""),
                  HasSubstr("line=\"2\""), HasSubstr("user=\"2\"")));
  EXPECT_THAT(list_warnings(second), IsEmpty());
}

TEST_F(MqttJsonTest, ContextOfOneEntryDoesNotApplyToTheNext) {
  const std::string entry = R"({"t": 1, "sensor": "a", "v": 1})";
  decode_payload("p", R"([{"t": 1, "sensor": "weld.b", "v": 1, "lot": 1}, )" +
                          entry + "]");
  EXPECT_THAT(decoder.decode_message({"p", entry}, kTimes).warnings, IsEmpty());
}

TEST_F(MqttJsonTest, BadStatusCodeIsBadInEachSerialization) {
  const auto decode_status = [&](const std::string& status) {
    return decode_payload(
        "p/a", R"({"t": 1, "value": 2, "statusCode": )" + status + "}");
  };
  for (const std::string status :
       {R"({"code": 2147811328, "symbol": "BadTimeout"})",
        R"({"Value": 2147811328})", R"({"_value": 2147811328})",
        R"({"name": "BadTimeout"})", R"x("StatusCode(BadTimeout)")x",
        R"x("StatusCode(value=2147811328)")x", R"("ua.StatusCodes.BadTimeout")",
        R"("StatusCode{name=Bad_Timeout, value=0x800A0000, quality=bad}")"}) {
    EXPECT_THAT(decode_status(status), ElementsAre("a@1000=null")) << status;
  }
  for (const std::string status :
       {R"({"code": 0})", R"x("StatusCode(Good)")x", "200", R"("RUNNING")"}) {
    EXPECT_THAT(decode_status(status), ElementsAre("a@1000#1=2")) << status;
  }
  for (const std::string status : {R"({"bits": 7})", R"("<BadTimeout>")"}) {
    EXPECT_THAT(decode_status(status), ElementsAre(HasSubstr("statusCode")));
  }
}

TEST_F(MqttJsonTest, QualityDescribesAFieldInAnotherSpelling) {
  options.tag_map = create_tag_map("p/Speed.Value,a\n*,");

  EXPECT_THAT(decode_payload(
                  "p", R"({"t": 1, "Speed.Value": 0, "speed.Quality": "Bad"})"),
              ElementsAre("a@1000=null"));
}

TEST_F(MqttJsonTest, ErrorTextIsNoUnit) {
  EXPECT_THAT(decode_payload("p/a", R"({"t": 1, "value": "0 Timeout"})"),
              ElementsAre(HasSubstr("Timeout")));
  EXPECT_THAT(decode_payload("p/a", R"({"t": 2, "value": "7.5 kA"})"),
              ElementsAre("a@2000=7.5"));
}

TEST_F(MqttJsonTest, RetainedWillAppliesOnceAlsoAfterARestart) {
  const MqttMessage retained{"p/state", "offline", 0, /*is_retained=*/true};
  const auto apply_will = [&](MqttDecoder& target, const MqttMessage& will) {
    return format_batch(target.decode_will(will, kTimes).batch);
  };
  decode_payload("p/a", R"({"ts": 1, "value": 1})");
  EXPECT_THAT(apply_will(decoder, retained), ElementsAre("a@50000=null"));
  decode_payload("p/a", R"({"ts": 2, "value": 1})");
  pb::MqttState state;
  decoder.export_state(/*exports_all=*/false, state);
  MqttDecoder restarted(get_test_plant(), options);
  restarted.import_state(state);
  restarted.take_result();

  EXPECT_THAT(apply_will(restarted, retained), IsEmpty());
  apply_will(restarted, {"p/state", "online"});
  EXPECT_THAT(apply_will(restarted, {"p/state", "offline", 1, true}),
              IsEmpty());
  apply_will(restarted, {"p/state", "online"});
  EXPECT_THAT(apply_will(restarted, retained), ElementsAre(HasSubstr("=null")));
}

}  // namespace
}  // namespace twinwarp
