#include <gmock/gmock.h>

#include <random>

#include "formats/line_protocol/line_protocol_decoder.h"
#include "formats/mqtt/mqtt_decoder.h"
#include "formats/readings_file.h"
#include "formats/sparkplug.pb.h"
#include "formats/test_plant.h"

// Every format carries the same random values, and must store, refuse and
// ignore the same ones.
namespace twinwarp {
namespace {

struct InputValue {
  std::string tag;
  std::int64_t milliseconds = 0;
  // Absent for the text "junk".
  std::optional<double> number;
  bool is_good = true;

  std::string format_value(std::string_view quote) const {
    return number ? fmt::format("{}", *number)
                  : fmt::format("{0}junk{0}", quote);
  }
  std::string_view get_quality() const { return is_good ? "Good" : "Bad"; }
};

// What became of the input. The stored values are in order for each sensor.
struct Accounting {
  bool operator==(const Accounting&) const = default;

  void add_reading(const Reading& reading) {
    values[plant::get_sensor_name(get_test_plant(), reading.sensor)]
        .emplace_back(reading.time / kMillisecond, reading.value);
  }

  // Orders the readings as the cluster does.
  void add_batches(const std::vector<ReadingBatch>& batches) {
    std::map<std::tuple<Time, SensorIndex, std::uint32_t>, Reading> readings;
    for (const ReadingBatch& batch : batches) {
      refused_count += batch.refusals.size();
      ignored_count += batch.ignored.get_total_count();
      for (const ReadingBatch::Entry& entry : batch.entries) {
        const auto [stored, is_new] =
            readings.emplace(entry.reading.get_identity(), entry.reading);
        EXPECT_EQ(stored->second, entry.reading);
        duplicate_count += is_new ? 0 : 1;
      }
    }
    for (const auto& [identity, reading] : readings) add_reading(reading);
  }

  std::map<std::string, std::vector<std::pair<std::int64_t, Value>>> values;
  std::uint64_t duplicate_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t ignored_count = 0;
};

class ConservationTest : public testing::TestWithParam<int> {
 public:
  ConservationTest() {
    const std::array<std::string, 5> tags = {"a", "weld.b", "PLC.I", "spare",
                                             "unknown"};
    std::mt19937_64 random(GetParam());
    std::int64_t milliseconds = 1799301600000;
    for (int index = 0; index < 300; ++index) {
      milliseconds += random() % 4 == 0 ? 1 : 0;
      InputValue input{tags[random() % tags.size()], milliseconds};
      if (random() % 10 != 0) {
        input.number = random() % 2 == 0
                           ? static_cast<double>(random() % 2)
                           : std::normal_distribution<double>(0, 1e4)(random);
      }
      input.is_good = random() % 8 != 0;
      inputs.push_back(input);
      add_expected(input);
    }
  }

  void add_expected(const InputValue& input) {
    if (input.tag == "spare") {
      ++expected.ignored_count;
    } else if (input.tag == "unknown" || (input.is_good && !input.number)) {
      ++expected.refused_count;
    } else {
      const std::pair entry(input.milliseconds,
                            input.is_good
                                ? Value::from_number(input.number.value_or(0))
                                : Value::from_bad_quality());
      auto& values =
          expected.values[input.tag == "PLC.I" ? "weld.current" : input.tag];
      if (!values.empty() && values.back() == entry) {
        ++expected.duplicate_count;
      } else {
        values.push_back(entry);
      }
    }
  }

  Accounting decode_messages(const std::vector<MqttMessage>& messages) const {
    MqttFormatOptions options;
    options.tag_map = tag_map;
    MqttDecoder decoder(get_test_plant(), options);
    std::vector<ReadingBatch> batches;
    batches.reserve(messages.size());
    for (const MqttMessage& message : messages) {
      batches.push_back(decoder.decode_message(message, {}).batch);
    }
    Accounting actual;
    actual.add_batches(batches);
    return actual;
  }

  const TagMap tag_map = create_tag_map("PLC.I,weld.current\nspare,");
  std::vector<InputValue> inputs;
  Accounting expected;
};

TEST_P(ConservationTest, Csv) {
  std::string text = "time (ms),tag,value,quality\n";
  for (const InputValue& input : inputs) {
    text += fmt::format("{},{},{},{}\n", input.milliseconds, input.tag,
                        input.format_value(""), input.get_quality());
  }
  ReadingsFileOptions options;
  options.tag_map = tag_map;
  std::uint64_t error_count = 0;
  options.handle_invalid_row = [&](const std::string&) { ++error_count; };

  const ReadingsFile file =
      parse_plant_readings(text, get_test_plant(), options).value();

  Accounting actual{.duplicate_count = file.duplicate_count,
                    .refused_count = file.invalid_count,
                    .ignored_count = file.ignored.get_total_count()};
  for (const Reading& reading : file.readings) actual.add_reading(reading);
  EXPECT_EQ(actual, expected);
  EXPECT_EQ(error_count, expected.refused_count);
}

TEST_P(ConservationTest, LineProtocol) {
  std::string text;
  for (const InputValue& input : inputs) {
    text += fmt::format("opcua,id=7 {}={},Quality=\"{}\" {}\n", input.tag,
                        input.format_value("\""), input.get_quality(),
                        input.milliseconds);
  }
  SeriesBindings bindings;
  const SeriesResolver resolver(get_test_plant(), tag_map, bindings, {});

  ReadingBatch batch =
      decode_line_protocol(text, resolver, {.precision = kMillisecond})->batch;
  // The cluster assigns the sequences of line protocol.
  std::map<SensorIndex, Reading> last_readings;
  for (ReadingBatch::Entry& entry : batch.entries) {
    Reading& last = last_readings[entry.reading.sensor];
    if (last.time == entry.reading.time)
      entry.reading.sequence = get_next_sequence(last, entry.reading.value);
    last = entry.reading;
  }
  Accounting actual;
  actual.add_batches({batch});

  EXPECT_EQ(actual, expected);
}

TEST_P(ConservationTest, Json) {
  const std::array<std::string_view, 3> layouts = {
      R"({{"ts": {1}, "id": "{0}", "value": {2}, "quality": "{3}"}})",
      R"({{"ts": {1}, "{0}": {2}, "status": "{3}"}})",
      R"({{"values": {{"{0}": {{"v": {2}, "t": {1}, "q": "{3}"}}}}}})"};
  std::vector<MqttMessage> messages;
  messages.reserve(inputs.size());
  for (const InputValue& input : inputs) {
    messages.push_back(
        {"plant/gateway",
         fmt::format(fmt::runtime(layouts[messages.size() % layouts.size()]),
                     input.tag, input.milliseconds, input.format_value("\""),
                     input.get_quality())});
  }

  EXPECT_EQ(decode_messages(messages), expected);
}

TEST_P(ConservationTest, Sparkplug) {
  std::vector<MqttMessage> messages;
  pb::SparkplugPayload payload;
  for (const InputValue& input : inputs) {
    pb::SparkplugMetric& metric = *payload.add_metrics();
    metric.set_name(input.tag);
    metric.set_timestamp(input.milliseconds);
    metric.set_string_value("junk");
    if (input.number) metric.set_double_value(*input.number);
    metric.mutable_properties()->add_keys("Quality");
    metric.mutable_properties()->add_values()->set_int_value(input.is_good ? 192
                                                                           : 0);
    if (payload.metrics_size() < 3) continue;
    payload.set_seq(messages.size());
    messages.push_back({"spBv1.0/g/NDATA/n", payload.SerializeAsString()});
    payload.Clear();
  }

  EXPECT_EQ(decode_messages(messages), expected);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConservationTest, testing::Range(1, 11));

}  // namespace
}  // namespace twinwarp
