#include <gmock/gmock.h>
#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/text_format.h>

#include "formats/mqtt/mqtt_decoder.h"
#include "formats/sparkplug.pb.h"
#include "formats/test_plant.h"

namespace twinwarp {
namespace {

using google::protobuf::io::GzipOutputStream;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kRebirthTopic = "spBv1.0/g/NCMD/n";

class SparkplugDecoderTest : public testing::Test {
 public:
  static pb::SparkplugPayload parse_payload(const std::string& text) {
    pb::SparkplugPayload payload;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &payload));
    return payload;
  }

  // Returns the readings, the messages of the refusals and the commands'
  // topics.
  static std::vector<std::string> format_result(
      const MqttDecoder::Result& result) {
    std::vector<std::string> lines = format_batch(result.batch);
    for (const MqttMessage& command : result.commands)
      lines.push_back(command.topic);
    return lines;
  }

  std::vector<std::string> decode_bytes(const std::string& topic,
                                        const pb::SparkplugPayload& payload) {
    return format_result(decoder.decode_message(
        {"spBv1.0/g/" + topic, payload.SerializeAsString()}, times));
  }

  std::vector<std::string> decode_payload(const std::string& topic,
                                          const std::string& text) {
    return decode_bytes(topic, parse_payload(text));
  }

  void SetUp() override {
    options.tag_map =
        create_tag_map("g/n/d/gun/I,weld.b\nProperties/Amps,weld.current");
    EXPECT_THAT(decode_payload("NBIRTH/n", R"(timestamp: 100 seq: 0
        metrics {name: "bdSeq" long_value: 7}
        metrics {name: "Node Control/Rebirth" boolean_value: false}
        metrics {name: "a" alias: 1 datatype: 2 timestamp: 5 int_value: 65535}
        metrics {name: "done" alias: 2 datatype: 11 boolean_value: true})"),
                ElementsAre("a@100=-1"));
  }

  MqttFormatOptions options;
  MqttDecoder decoder{get_test_plant(), options};
  MqttDecoder::Times times{.earliest_time = 150 * kMillisecond};
};

TEST_F(SparkplugDecoderTest, AppliesAliasesQualityAndHistoricalTimes) {
  EXPECT_THAT(decode_payload("NDATA/n", R"(timestamp: 200 seq: 1
      metrics {alias: 1 timestamp: 50 is_historical: true int_value: 3}
      metrics {alias: 1 timestamp: 180 int_value: 4
               properties {keys: "Quality" values {long_value: 192}}}
      metrics {alias: 1 timestamp: 190 int_value: 4
               properties {keys: "Quality" values {int_value: 500}}}
      metrics {alias: 1 is_null: true}
      metrics {alias: 2 boolean_value: true})"),
              ElementsAre("a@50=3", "a@180=4", "a@190=null", "a@200=null",
                          "done@200=true"));
}

TEST_F(SparkplugDecoderTest, FlattensTemplatesAndEndsDevices) {
  const std::string birth = R"(timestamp: 300 metrics {name: "gun"
      template_value {metrics {name: "I" float_value: 0.5}}})";

  EXPECT_THAT(decode_payload("DBIRTH/n/d", birth + "seq: 1"),
              ElementsAre("weld.b@300=0.5"));
  EXPECT_THAT(decode_payload("DDEATH/n/d", "timestamp: 300 seq: 2"),
              ElementsAre("weld.b@300#1=null"));
  EXPECT_THAT(decode_payload("DBIRTH/n/d", birth + "seq: 3"),
              ElementsAre("weld.b@300#2=0.5"));
}

TEST_F(SparkplugDecoderTest, IgnoresDeathOfAnEarlierSession) {
  EXPECT_THAT(
      decode_payload("NDEATH/n", R"(metrics {name: "bdSeq" long_value: 6})"),
      IsEmpty());
  EXPECT_THAT(
      decode_payload("NDEATH/n", R"(metrics {name: "bdSeq" long_value: 7})"),
      ElementsAre("a@150=null", "done@150=null"));
  EXPECT_THAT(decode_payload("NDATA/n",
                             "timestamp: 200 metrics {alias: 1 int_value: 1}"),
              ElementsAre(HasSubstr("alias=1"), kRebirthTopic));
}

TEST_F(SparkplugDecoderTest, RequestsRebirthAfterGapButNotAfterWrapOrRepeat) {
  for (int count = 2; count <= 600; ++count) {
    ASSERT_THAT(
        decode_payload("NDATA/n", fmt::format("seq: {}", count / 2 % 256)),
        IsEmpty());
  }
  EXPECT_THAT(decode_payload("NDATA/n", "seq: 90"),
              ElementsAre("a@150=null", "done@150=null", kRebirthTopic));
  times.arrival_time = kSecond;
  EXPECT_THAT(decode_payload("NDATA/n", "seq: 91"), IsEmpty());
  times.arrival_time = SparkplugDecoder::kRebirthInterval;
  EXPECT_THAT(decode_payload("NDATA/n", "seq: 92"), ElementsAre(kRebirthTopic));
}

TEST_F(SparkplugDecoderTest, RestoresTheOrderOfSwappedMessages) {
  const auto decode_data = [this](int sequence) {
    return decode_payload(
        "NDATA/n",
        fmt::format(
            "timestamp: 200 seq: {0} metrics {{alias: 1 int_value: {0}}}",
            sequence));
  };

  EXPECT_THAT(decode_data(2), IsEmpty());
  EXPECT_EQ(decoder.get_earliest_waiting_time(), times.earliest_time);
  EXPECT_THAT(decode_data(1), ElementsAre("a@200=1", "a@200#1=2"));
  EXPECT_EQ(decoder.get_earliest_waiting_time(), kMaxTime);
  EXPECT_THAT(decode_data(3), ElementsAre("a@200#2=3"));
  EXPECT_THAT(decode_data(5), IsEmpty());
  constexpr Time kDeadline = SparkplugDecoder::kReorderTimeout;
  EXPECT_THAT(format_result(decoder.expire_messages(kDeadline - 1, times)),
              IsEmpty());
  EXPECT_THAT(format_result(decoder.expire_messages(kDeadline, times)),
              ElementsAre("a@200#3=null", "done@150=null", HasSubstr("alias=1"),
                          kRebirthTopic));
}

TEST(SparkplugFilterTest, WidensAFilterThatOmitsMessagesOfAnEdgeNode) {
  EXPECT_EQ(widen_sparkplug_filter("spBv1.0/g/+/n/d"), "spBv1.0/g/+/n/#");
  EXPECT_EQ(widen_sparkplug_filter("spBv1.0/g/DDATA/#"), "spBv1.0/g/+/+/#");
  for (const std::string filter : {"spBv1.0/#", "spBv1.0/g/+/n/#", "p/a/b/c"}) {
    EXPECT_EQ(widen_sparkplug_filter(filter), std::nullopt);
  }
}

TEST_F(SparkplugDecoderTest, AliasesDoNotOutliveALostBirth) {
  const std::string data =
      "timestamp: 200 metrics {alias: 1 double_value: 61} seq: ";
  decode_payload("NDATA/n", "seq: 1");
  decode_payload("NDATA/n", "seq: 2");

  EXPECT_THAT(decode_payload("NDATA/n", data + "1"),
              ElementsAre("a@150=null", "done@150=null", HasSubstr("alias=1"),
                          kRebirthTopic));
  EXPECT_THAT(decode_payload("NDATA/n", data + "2"),
              ElementsAre(HasSubstr("alias=1")));
  decode_payload("NDATA/n", R"(timestamp: 200 seq: 3
      metrics {name: "a" int_value: 1} metrics {name: "done" int_value: 1})");
  // The death of the session whose birth was lost.
  EXPECT_THAT(
      decode_payload("NDEATH/n", R"(metrics {name: "bdSeq" long_value: 8})"),
      ElementsAre("a@200#1=null", "done@200#1=null"));
}

TEST_F(SparkplugDecoderTest, ReconnectEndsEverySession) {
  EXPECT_THAT(format_result(decoder.handle_reconnect(times)),
              ElementsAre("a@150=null", "done@150=null", kRebirthTopic));
  EXPECT_THAT(
      decode_payload("NDATA/n",
                     "timestamp: 200 seq: 1 metrics {alias: 1 int_value: 1}"),
      ElementsAre(HasSubstr("alias=1")));
}

TEST_F(SparkplugDecoderTest, DecompressesGzipAndDeflate) {
  int sequence = 0;
  for (const auto format : {GzipOutputStream::GZIP, GzipOutputStream::ZLIB}) {
    pb::SparkplugPayload envelope = parse_payload(
        R"(uuid: "SPBV1.0_COMPRESSED" metrics {name: "algorithm" string_value: "any"})");
    google::protobuf::io::StringOutputStream body(envelope.mutable_body());
    GzipOutputStream::Options gzip_options;
    gzip_options.format = format;
    GzipOutputStream stream(&body, gzip_options);
    parse_payload(fmt::format("timestamp: 200 seq: {} ", ++sequence) +
                  "metrics {alias: 1 double_value: 8.5}")
        .SerializeToZeroCopyStream(&stream);
    stream.Close();

    EXPECT_THAT(decode_bytes("NDATA/n", envelope), ElementsAre("a@200=8.5"));
    envelope.mutable_body()->pop_back();
    EXPECT_THAT(decode_bytes("NDATA/n", envelope),
                ElementsAre(HasSubstr("compressed")));
  }
}

TEST_F(SparkplugDecoderTest, ReadsAMappedPropertyMetric) {
  EXPECT_THAT(decode_payload("NDATA/n", R"(timestamp: 200 seq: 1
      metrics {name: "Properties/Amps" double_value: 8}
      metrics {name: "Properties/OS" string_value: "Linux"})"),
              ElementsAre("weld.current@200=8"));
}

TEST_F(SparkplugDecoderTest, ValuesOfOneMillisecondKeepTheirOrder) {
  EXPECT_THAT(decode_payload("NDATA/n", R"(timestamp: 200 seq: 1
      metrics {name: "weld.fault" boolean_value: true}
      metrics {name: "weld.fault" boolean_value: false})"),
              ElementsAre("weld.fault@200=true", "weld.fault@200#1=false"));
}

TEST_F(SparkplugDecoderTest, BirthDoesNotOverrideANewerChange) {
  const auto finish_batch = [this] {
    return format_result(decoder.expire_messages(0, times));
  };
  decode_payload("NBIRTH/n", R"(timestamp: 500 seq: 0
      metrics {name: "weld.fault" timestamp: 200 boolean_value: true}
      metrics {name: "seal.count" timestamp: 200 double_value: 5})");

  decode_payload("NDATA/n", R"(timestamp: 600 seq: 1
      metrics {name: "weld.fault" timestamp: 190 boolean_value: false}
      metrics {name: "weld.fault" timestamp: 300 is_historical: true
               boolean_value: false})");
  EXPECT_THAT(finish_batch(), IsEmpty());
  EXPECT_THAT(decode_payload("NDATA/n", R"(timestamp: 600 seq: 2
      metrics {name: "weld.fault" timestamp: 400 boolean_value: false}
      metrics {name: "seal.count" timestamp: 400 double_value: 6})"),
              ElementsAre("weld.fault@400=false", "seal.count@500#1=6"));
  EXPECT_THAT(finish_batch(), ElementsAre("weld.fault@500#1=false"));
}

TEST_F(SparkplugDecoderTest, DeathFollowsTheNewestTimeThatIsNotRefused) {
  decode_payload("NDATA/n", R"(timestamp: 900 seq: 1
      metrics {alias: 1 int_value: 1}
      metrics {alias: 1 timestamp: 300 is_historical: true int_value: 2}
      metrics {alias: 2 timestamp: 3600000 boolean_value: true})");

  EXPECT_THAT(decode_payload("NDEATH/n", ""),
              ElementsAre("a@900#1=null", "done@150=null"));
}

TEST_F(SparkplugDecoderTest, RepeatsTheRequestUntilTheBirthArrives) {
  const auto advance_interval = [this] {
    times.arrival_time += SparkplugDecoder::kRebirthInterval;
    return format_result(decoder.expire_messages(0, times));
  };
  EXPECT_THAT(decode_payload("NDATA/n", "seq: 90"),
              ElementsAre("a@150=null", "done@150=null", kRebirthTopic));

  EXPECT_THAT(advance_interval(), ElementsAre(kRebirthTopic));
  decode_payload("NBIRTH/n", "timestamp: 200 seq: 0");
  EXPECT_THAT(advance_interval(), IsEmpty());
}

TEST_F(SparkplugDecoderTest, BirthRestatesWhatIsNoEvent) {
  const std::string birth =
      R"(seq: 0 metrics {name: "done" boolean_value: false} timestamp: )";
  // A 0 would turn a sensor that sends only completions into a level.
  EXPECT_THAT(decode_payload("NBIRTH/n", birth + "200"), IsEmpty());
  decode_payload("NDATA/n", R"(timestamp: 300 seq: 1
      metrics {name: "done" boolean_value: false})");

  EXPECT_THAT(decode_payload("NBIRTH/n", birth + "400"),
              ElementsAre("done@400=false"));
  EXPECT_THAT(decode_payload("NBIRTH/n", R"(timestamp: 500 seq: 0
      metrics {name: "done" is_null: true})"),
              ElementsAre("done@500=null"));
}

TEST_F(SparkplugDecoderTest, SensorThatANewSessionOmitsHasBadQuality) {
  const std::string metric =
      R"( metrics {name: "Temperature" double_value: 21})";
  decode_payload("DBIRTH/n/oven", "timestamp: 200 seq: 1" + metric);
  decode_payload("DBIRTH/n/seal", R"(timestamp: 200 seq: 2
      metrics {name: "count" double_value: 5})");
  decode_payload("NBIRTH/n", R"(timestamp: 300 seq: 0
      metrics {name: "done" boolean_value: true})");
  decode_payload("DBIRTH/n/oven", "timestamp: 300 seq: 1" + metric);

  EXPECT_THAT(format_result(decoder.expire_messages(kSecond, times)),
              IsEmpty());
  EXPECT_THAT(format_result(decoder.expire_messages(5 * kSecond, times)),
              ElementsAre("a@150=null", "seal.count@200#1=null"));
}

TEST_F(SparkplugDecoderTest, TwoDevicesDoNotShareASensor) {
  const std::string birth =
      R"(timestamp: 200 metrics {name: "Temperature" double_value: 21} seq: )";

  EXPECT_THAT(decode_payload("DBIRTH/n/booth", birth + "1"),
              ElementsAre("Temperature@200=21"));
  EXPECT_THAT(decode_payload("DBIRTH/n/oven", birth + "2"),
              ElementsAre(HasSubstr("would merge")));
}

TEST_F(SparkplugDecoderTest, RefusesWhatItCannotReadExactly) {
  EXPECT_THAT(decode_payload("NDATA/n", R"(seq: 1
      metrics {alias: 1 int_value: 1}
      metrics {name: "Temperature" timestamp: 1 int_value: 200})"),
              ElementsAre(HasSubstr("timestamp=0"), HasSubstr("datatype")));
  EXPECT_THAT(decode_payload("DDATA/n", ""),
              ElementsAre(HasSubstr("topic must be")));
}

TEST_F(SparkplugDecoderTest, EachGapIsBadQualityUntilTheNextValue) {
  const std::string data =
      R"(timestamp: 200 metrics {name: "a" double_value: 1} seq: )";

  EXPECT_THAT(
      decode_payload("NDATA/n", data + "50"),
      ElementsAre("a@150=null", "done@150=null", "a@200=1", kRebirthTopic));
  EXPECT_THAT(decode_payload("NDATA/n", "seq: 51"), IsEmpty());
  EXPECT_THAT(decode_payload("NDATA/n", "seq: 53"),
              ElementsAre("a@200#1=null"));
}

TEST_F(SparkplugDecoderTest, NullTemplateInstanceHasNullMembers) {
  decode_payload("DBIRTH/n/d", R"(timestamp: 300 seq: 1 metrics {name: "gun"
      datatype: 19 template_value {metrics {name: "I" float_value: 0.5}}})");

  EXPECT_THAT(decode_payload("DDATA/n/d", R"(timestamp: 400 seq: 2
                  metrics {name: "gun" is_null: true})"),
              ElementsAre("weld.b@400=null"));
}

TEST_F(SparkplugDecoderTest, GapIsALossOnlyIfOtherDevicesAreVisible) {
  decoder.set_subscribed_topics([](const std::string& topic) {
    return topic.ends_with("/n") || topic.ends_with("/n/d");
  });
  const auto create_message = [](const std::string& device, int sequence) {
    return MqttMessage{
        "spBv1.0/g/DDATA/n/" + device,
        parse_payload(fmt::format("seq: {}", sequence)).SerializeAsString()};
  };

  const auto result = decoder.decode_message(create_message("d", 90), times);
  EXPECT_THAT(format_batch(result.batch), IsEmpty());
  EXPECT_THAT(result.warnings, ElementsAre(HasSubstr("spBv1.0/g/+/n/#")));
  decoder.skip_message(create_message("other", 91), times);
  EXPECT_THAT(decode_payload("DDATA/n/d", "seq: 93"),
              ElementsAre("a@150=null", "done@150=null"));
}

}  // namespace
}  // namespace twinwarp
