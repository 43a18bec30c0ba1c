#include "connectors/message_reader.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <unistd.h>

#include <random>

#include "formats/test_plant.h"
#include "kernel/queued_sequence.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class MessageReaderTest : public testing::Test {
 public:
  using Lines = std::vector<std::string>;

  MessageReaderTest() {
    options.broker.topic_filters = {"p/#", "spBv1.0/#"};
    options.will_filters = {"p/+/status"};
    options.format.uses_arrival_time = true;
    options.state_file =
        fmt::format("{}/bridge-state-{}", testing::TempDir(), getpid());
    restart_bridge();
  }
  ~MessageReaderTest() override { std::filesystem::remove(options.state_file); }

  Lines restart_bridge() {
    reader.emplace(options, get_test_plant());
    return reconnect_bridge();
  }

  Lines reconnect_bridge() {
    return finish_batch(reader->start_connection(true, take_times()));
  }

  ReceivedMessage create_message(std::string topic, std::string payload) {
    return {{std::move(topic), std::move(payload), ++last_packet_id}, 1};
  }

  Lines deliver_message(const ReceivedMessage& message) {
    return finish_batch(reader->read_message(message, take_times()));
  }

  Lines redeliver_message(ReceivedMessage message) {
    message.is_redelivery = true;
    return deliver_message(message);
  }

  Lines publish_message(std::string topic, std::string payload) {
    return deliver_message(
        create_message(std::move(topic), std::move(payload)));
  }

  // Returns the readings, the refusals and the commands' topics.
  Lines finish_batch(const MqttDecoder::Result& result) {
    Lines lines = send_batch(result.batch);
    if (result.conflict) lines.push_back("conflict: " + *result.conflict);
    for (const MqttMessage& command : result.commands)
      lines.push_back(command.topic);
    const MqttDecoder::Times times = take_times();
    std::ranges::copy(
        send_batch(reader->finish_batch(times.arrival_time, times).batch),
        std::back_inserter(lines));
    EXPECT_TRUE(reader->save_state(std::nullopt).ok());
    return lines;
  }

  Lines send_batch(const ReadingBatch& batch) {
    for (const ReadingBatch::Entry& entry : batch.entries) {
      if (is_cluster_available)
        reader->get_decoder().get_tracker().record_decision(entry.reading);
    }
    return format_batch(batch);
  }

  // Matches a duplicate of the first completion, and one refusal.
  static auto create_conflict_matcher() {
    return ElementsAre("done@10000=1",
                       HasSubstr("conflict: the message has no timestamp"));
  }

  MqttDecoder::Times take_times() { return {5 * kSecond, ++now}; }

  BridgeOptions options;
  std::optional<MessageReader> reader;
  std::uint16_t last_packet_id = 0;
  bool is_cluster_available = true;
  Time now = 10 * kSecond;
};

TEST_F(MessageReaderTest, FaultsChangeNoReading) {
  std::mt19937 random(1);
  std::vector<ReceivedMessage> messages;
  for (int index = 0; index < 200; ++index) {
    const bool is_will = random() % 8 == 0;
    const std::string payload =
        is_will ? "offline"
                : fmt::format(R"({{"time": {}, "value": {}}})", 1 + index / 25,
                              random() % 2);
    for (const std::uint32_t subscription_id : {1, 2}) {
      messages.push_back(
          create_message(is_will ? "p/weld/status" : "p/weld/fault", payload));
      messages.back().subscription_id = subscription_id;
    }
  }
  std::vector<Lines> expected;
  expected.reserve(messages.size());
  for (const ReceivedMessage& message : messages)
    expected.push_back(deliver_message(message));
  std::filesystem::remove(options.state_file);
  restart_bridge();

  for (std::size_t index = 0; index < messages.size(); ++index) {
    if (random() % 6 == 0) {
      ASSERT_THAT(random() % 2 == 0 ? restart_bridge() : reconnect_bridge(),
                  IsEmpty());
      for (std::size_t earlier = index - std::min(index, random() % 8);
           earlier < index; ++earlier) {
        ASSERT_EQ(redeliver_message(messages[earlier]), expected[earlier]);
      }
    }
    ASSERT_EQ(deliver_message(messages[index]), expected[index]) << index;
  }
}

TEST_F(MessageReaderTest, WillAfterARestartFollowsTheNewestValue) {
  publish_message("p/seal/count", R"({"time": 9, "value": 3})");
  publish_message("p/seal/count", R"({"time": 8, "value": 2})");
  restart_bridge();

  EXPECT_THAT(publish_message("p/seal/status", "offline"),
              ElementsAre("seal.count@9000#1=null"));
}

TEST_F(MessageReaderTest, RecognizesWhatACrashedBrokerHadQueued) {
  publish_message("twinwarp/mqtt/marker", "1");
  ReceivedMessage queued = create_message("p/done", "1");
  queued.was_queued = true;
  const ReceivedMessage live = create_message("p/done", "1");
  deliver_message(queued);
  deliver_message(live);
  now += kSecond;
  reconnect_bridge();

  EXPECT_THAT(deliver_message(queued), create_conflict_matcher());
  // The broker gives the IDs since its last save to new messages.
  EXPECT_THAT(deliver_message(live), ElementsAre("done@11000=1"));
}

TEST_F(MessageReaderTest, MessageWithTheIdOfAFormerlyQueuedOneIsAConflict) {
  publish_message("twinwarp/mqtt/marker", "1");
  ReceivedMessage message = create_message("p/done", "1");
  message.was_queued = true;
  const Lines first = deliver_message(message);
  ASSERT_THAT(first, ElementsAre("done@10000=1"));
  now += kSecond;
  // The broker crashes without having saved it, and so reuses its packet ID.
  reconnect_bridge();
  --last_packet_id;

  EXPECT_THAT(publish_message("p/done", "1"), create_conflict_matcher());
}

TEST_F(MessageReaderTest, RenumberedMessagesAreNew) {
  for (int connection = 0; connection < 4; ++connection) {
    last_packet_id = 0;
    if (connection == 3) publish_message("twinwarp/mqtt/marker", "1");
    for (int index = 0; index < 3; ++index) {
      ReceivedMessage message = create_message("p/done", "1");
      message.was_queued = true;
      message.is_redelivery = connection == 3;
      EXPECT_THAT(deliver_message(message),
                  ElementsAre(fmt::format("done@1{}000=1", connection)));
    }
    now += kSecond;
    restart_bridge();
  }
}

TEST_F(MessageReaderTest, ReusedPacketIdMayFirstArriveAsARedelivery) {
  const ReceivedMessage message = create_message("p/done", "1");
  deliver_message(message);
  deliver_message({{"twinwarp/mqtt/marker", "1", 65535}});
  now += kSecond;
  restart_bridge();

  EXPECT_THAT(redeliver_message(message), ElementsAre("done@11000=1"));
}

TEST_F(MessageReaderTest, MessageWithoutSubscriptionIdHasNoCopy) {
  deliver_message({{"p/done", "1", ++last_packet_id}});

  EXPECT_THAT(publish_message("p/done", "1"), ElementsAre("done@10000=1"));
}

TEST_F(MessageReaderTest, RestartReportsTheGapInMessagesWithQos0) {
  pb::SparkplugPayload birth;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      R"(timestamp: 6000 seq: 0 metrics {name: "a" double_value: 1})", &birth));
  deliver_message({{"spBv1.0/g/NBIRTH/n", birth.SerializeAsString()}});
  deliver_message({{"p/weld.b", R"({"time": 1, "value": 1})"}});
  publish_message("p/weld.current", "1");

  EXPECT_THAT(restart_bridge(), ElementsAre("a@6000#1=null", "weld.b@5000=null",
                                            "spBv1.0/g/NCMD/n"));
  EXPECT_THAT(restart_bridge(), ElementsAre("spBv1.0/g/NCMD/n"));
}

TEST_F(MessageReaderTest, RestartRepeatsUndecidedBadQuality) {
  is_cluster_available = false;
  const auto deliver_payload = [this](const char* topic, const char* text) {
    pb::SparkplugPayload payload;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &payload));
    return deliver_message({{topic, payload.SerializeAsString()}});
  };
  deliver_payload("spBv1.0/g/NBIRTH/n", "timestamp: 6000 seq: 0");
  deliver_payload(
      "spBv1.0/g/DBIRTH/n/d",
      R"(timestamp: 6000 seq: 1 metrics {name: "a" double_value: 1})");
  EXPECT_THAT(deliver_payload("spBv1.0/g/DDEATH/n/d", "timestamp: 7000 seq: 2"),
              ElementsAre("a@7000=null"));
  deliver_message({{"p/weld.b", R"({"time": 7, "value": 1})"}});

  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    is_cluster_available = restart_count == 1;
    EXPECT_THAT(restart_bridge(),
                testing::UnorderedElementsAre(
                    "a@7000=null", "weld.b@7000#1=null", "spBv1.0/g/NCMD/n"));
  }
  EXPECT_THAT(restart_bridge(), ElementsAre("spBv1.0/g/NCMD/n"));
}

TEST_F(MessageReaderTest, SeriesKeepsItsSensorUntilTheTagMapChanges) {
  publish_message("p/booth/Temperature", "21");
  restart_bridge();
  EXPECT_THAT(publish_message("p/oven/Temperature", "180"),
              ElementsAre(HasSubstr("would merge")));

  options.format.tag_map = create_tag_map("p/booth/Temperature,");
  restart_bridge();
  EXPECT_THAT(publish_message("p/oven/Temperature", "180"),
              ElementsAre("Temperature@10000=180"));
}

TEST_F(MessageReaderTest, ReadsTheRecordsBeforeATruncatedOne) {
  publish_message("p/a", R"({"time": 9, "value": 0})");
  publish_message("p/weld.b", "1");
  std::filesystem::resize_file(
      options.state_file, std::filesystem::file_size(options.state_file) - 3);
  restart_bridge();

  EXPECT_THAT(publish_message("p/a", R"({"time": 9, "value": 1})"),
              ElementsAre("a@9000#1=1"));
}

TEST_F(MessageReaderTest, ReadsAStateFileOfFormat1) {
  last_packet_id = 1;
  const ReceivedMessage message = create_message("p/done", "1");
  const std::size_t hash =
      std::hash<std::string>()(std::string("p/done") + '\0' + "1");
  ASSERT_TRUE(write_file_durably(options.state_file,
                                 fmt::format("2 {} 7000000000\n", hash))
                  .ok());
  restart_bridge();

  EXPECT_THAT(redeliver_message(message), ElementsAre("done@7000=1"));
}

TEST_F(MessageReaderTest, RenumberedRedeliveriesKeepTheirTimes) {
  std::vector<ReceivedMessage> messages;
  std::vector<std::size_t> hashes;
  publish_message("p/done", "1");
  for (const char* const topic : {"p/done", "twinwarp/mqtt/marker", "p/done"}) {
    now += kSecond;
    messages.push_back(create_message(topic, "1"));
    hashes.push_back(compute_content_hash(messages.back()));
    // The last is lost with the connection.
    if (messages.size() < 3) deliver_message(messages.back());
  }
  reader.emplace(options, get_test_plant());
  finish_batch(reader->start_connection(true, take_times(), hashes));
  for (ReceivedMessage& message : messages) --message.packet_id;

  EXPECT_THAT(redeliver_message(messages[0]), ElementsAre("done@11000=1"));
  redeliver_message(messages[1]);
  EXPECT_THAT(redeliver_message(messages[2]), ElementsAre("done@13000=1"));
}

TEST_F(MessageReaderTest, RenumberedRedeliveryWithoutAMarkerIsAConflict) {
  ASSERT_THAT(publish_message("p/done", "1"), ElementsAre("done@10000=1"));
  now += kSecond;
  // The broker gets that PUBACK, and this message is lost with the connection.
  ReceivedMessage lost = create_message("p/done", "1");
  const std::vector<std::size_t> hashes = {compute_content_hash(lost)};
  finish_batch(reader->start_connection(true, take_times(), hashes));
  lost.packet_id = 1;

  EXPECT_THAT(redeliver_message(lost), create_conflict_matcher());
}

TEST_F(MessageReaderTest, StalledRenumberedRedeliveryIsAConflict) {
  publish_message("twinwarp/mqtt/marker", "1");
  ReceivedMessage message = create_message("p/done", "1");
  ASSERT_THAT(deliver_message(message), ElementsAre("done@10000=1"));
  now += kSecond;
  // No redelivery arrives within kRedeliveryTimeout.
  reconnect_bridge();
  message.packet_id = 1;

  EXPECT_THAT(redeliver_message(message), create_conflict_matcher());
}

TEST_F(MessageReaderTest, MarkerProvesThatARenumberedRedeliveryIsNew) {
  const ReceivedMessage message = create_message("p/done", "1");
  deliver_message(message);
  publish_message("twinwarp/mqtt/marker", std::to_string(now));
  now += kSecond;
  reconnect_bridge();

  EXPECT_THAT(redeliver_message(message), ElementsAre("done@11000=1"));
}

TEST_F(MessageReaderTest, MarksTheEventsOfABacklogAndTheNextOne) {
  const auto read_sequence = [this](bool is_backlog) {
    return reader
        ->read_message(create_message("p/done", "1"),
                       {5 * kSecond, ++now, is_backlog})
        .batch.entries.at(0)
        .reading.sequence;
  };

  EXPECT_EQ(read_sequence(false), 0);
  EXPECT_EQ(read_sequence(true), kQueuedEventSequence);
  EXPECT_EQ(read_sequence(false), kQueuedEventSequence);
  EXPECT_EQ(read_sequence(false), 0);
}

TEST_F(MessageReaderTest, WillFollowsAValueWithinALargeMaxAhead) {
  reader->get_decoder().get_tracker().set_max_ahead(kHour);
  publish_message("p/seal/count", R"({"time": 600, "value": 3})");

  EXPECT_THAT(publish_message("p/seal/status", "offline"),
              ElementsAre("seal.count@600000#1=null"));
}

TEST_F(MessageReaderTest, CrashedBrokersQueueMayStartAtPacketId1) {
  deliver_message({{"twinwarp/mqtt/marker", "1", 65535}});
  ReceivedMessage queued = create_message("p/done", "1");
  queued.was_queued = true;
  deliver_message(queued);
  now += kSecond;
  restart_bridge();

  EXPECT_THAT(deliver_message(queued), create_conflict_matcher());
}

TEST_F(MessageReaderTest, LostSessionIsBadQualityAlsoForQos1) {
  publish_message("p/weld/fault", R"({"time": 1, "value": 1})");

  EXPECT_THAT(restart_bridge(), IsEmpty());
  EXPECT_THAT(finish_batch(reader->start_connection(false, take_times())),
              ElementsAre("weld.fault@5000=null"));
}

TEST_F(MessageReaderTest, WillAffectsTheCurrentTopicsBelowItsParent) {
  const auto publish_value = [this](const char* topic, const char* sensor) {
    publish_message(
        topic,
        fmt::format(R"({{"sensor": "{}", "t": 1, "value": 1}})", sensor));
  };
  publish_value("p/d1", "a");
  publish_value("p/d1/x", "weld.b");
  publish_value("p/d10", "weld.fault");
  publish_value("p/d1/y", "weld.current");
  publish_value("p/d2", "weld.current");

  EXPECT_THAT(publish_message("p/d1/status", "offline"),
              ElementsAre("a@5000=null", "weld.b@5000=null"));
  EXPECT_THAT(publish_message("p/d1/status", "offline"), IsEmpty());
}

TEST_F(MessageReaderTest, PublishedEventIsNoReading) {
  options.broker.topic_filters = {"#"};

  EXPECT_THAT(publish_message("twinwarp/events/correction/seal",
                              R"({"time": 1, "count": 1})"),
              IsEmpty());
}

}  // namespace
}  // namespace twinwarp
