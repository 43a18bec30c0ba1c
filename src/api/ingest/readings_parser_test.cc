#include "api/ingest/readings_parser.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <bit>
#include <cmath>
#include <random>

#include "absl/strings/str_replace.h"
#include "api/test_plant.h"
#include "client/reading_json.h"
#include "http/limits.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

absl::StatusOr<IngestRequest> parse_body(const std::string& body) {
  return parse_readings_request(body, get_test_plant());
}

TEST(ReadingsParserTest, FindsTheSourceInAFragment) {
  EXPECT_EQ(find_source_name(R"({"source":"a","readings":[{"sen)"), "a");
  EXPECT_EQ(find_source_name(R"(ue":"source"}], "source" : "\u0061\"b"})"),
            "a\"b");
  EXPECT_EQ(find_source_name(R"({"value":"\"source\":\"a\""})"), "");
  EXPECT_EQ(find_source_name(R"({"source":"\x"})"), "");
  EXPECT_EQ(find_source_name(R"({"source":")" + std::string(2048, 'a')), "");
}

TEST(ReadingsParserTest, ParsesAllFields) {
  const auto request = parse_body(R"({
    "source": "gateway", "watermark": "1970-01-01T01:00:01+01:00",
    "max_disorder": "250ms", "readings": [
      {"sensor": "weld.current", "time": 1799301600123456789, "value": 7.5},
      {"value": true, "sequence": 3, "time": 2, "sensor": "weld.fault"},
      {"sensor": "weld.body", "time": 3, "value": "B-17"}]})");

  ASSERT_TRUE(request.ok()) << request.status();
  EXPECT_EQ(request->source, "gateway");
  EXPECT_EQ(request->watermark, kSecond);
  EXPECT_EQ(request->max_disorder, 250 * kMillisecond);
  EXPECT_THAT(
      request->readings,
      ElementsAre(Reading{1799301600123456789, 0, 0, Value::from_number(7.5)},
                  Reading{2, 1, 3, Value::from_boolean(true)},
                  Reading{3, 2, 0, Value::from_string("B-17")}));
}

TEST(ReadingsParserTest, PreservesEveryBitOfRandomDoubles) {
  std::mt19937_64 random(1);
  std::vector<double> numbers = {-0.0, 5e-324, 1e20, 9007199254740992.0};
  while (numbers.size() < 10'000) {
    const auto number = std::bit_cast<double>(random());
    if (std::isfinite(number)) numbers.push_back(number);
  }
  for (const double number : numbers) {
    std::string body = R"({"readings":[)";
    append_reading_json(
        body, {.sensor = "weld.current", .value = Value::from_number(number)});
    const auto request = parse_body(body + "]}");
    ASSERT_TRUE(request.ok()) << body;
    ASSERT_EQ(request->readings.at(0).value, Value::from_number(number));
  }
}

// Whitespace makes the body large enough to be parsed in pieces.
TEST(ReadingsParserTest, ParsesALargeBodyLikeASmallOne) {
  const std::string valid_body =
      R"({"source":"[\"",~"readings":[~{"sensor":"weld.body","time":1,)"
      R"("value":"],\\"}~,~[[],{}]~,~1e400,~{"sensor":"weld.current",)"
      R"("time":2,~"value":3}~],"watermark":5}~)";
  const std::string padding(kMaxBodyBytes, ' ');
  std::vector<std::string> bodies = {valid_body, R"({"readings":[~]})",
                                     R"({"readings":[1,~]})"};
  std::mt19937 random(1);
  for (std::size_t index = 0; index < valid_body.size(); ++index) {
    bodies.push_back(std::string(valid_body).erase(index, 1));
    bodies.push_back(
        std::string(valid_body).insert(index, 1, R"(,[]{}"\)"[random() % 7]));
  }
  for (const std::string& body : bodies) {
    const auto expected = parse_body(absl::StrReplaceAll(body, {{"~", " "}}));
    const auto actual = parse_body(absl::StrReplaceAll(body, {{"~", padding}}));
    ASSERT_EQ(actual.status().code(), expected.status().code()) << body;
    if (!expected.ok()) continue;
    EXPECT_EQ(actual->source, expected->source);
    EXPECT_EQ(actual->watermark, expected->watermark);
    EXPECT_EQ(actual->readings, expected->readings);
    EXPECT_EQ(actual->indexes, expected->indexes);
    EXPECT_EQ(actual->refusals.size(), expected->refusals.size());
  }
}

TEST(ReadingsParserTest, AnOversizedEntryIsRefusedAlone) {
  const auto request = parse_body(fmt::format(
      R"({{"readings":[[{}],{{"sensor":"weld.current","time":2,"value":3}}]}})",
      fmt::join(std::vector<int>(kMaxBodyBytes), ",")));
  ASSERT_TRUE(request.ok()) << request.status();
  EXPECT_THAT(request->indexes, ElementsAre(1));
  EXPECT_EQ(request->refusals.size(), 1);
}

TEST(ReadingsParserTest, AcceptsIntegersBeyond64BitsThatSpellADouble) {
  const auto request = parse_body(R"({"readings": [
      {"sensor": "weld.current", "time": 1, "value": 18446744073709551616},
      {"sensor": "weld.body", "time": 2, "value": "\"1e400"},
      {"sensor": "weld.current", "time": 3, "value": -123456789012345680000}]})");

  ASSERT_TRUE(request.ok()) << request.status();
  EXPECT_THAT(request->readings,
              ElementsAre(Reading{1, 0, 0, Value::from_number(0x1p64)},
                          Reading{2, 2, 0, Value::from_string("\"1e400")},
                          Reading{3, 0, 0,
                                  Value::from_number(-1.2345678901234568e20)}));
}

TEST(ReadingsParserTest, RefusesOnlyTheInvalidReading) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {R"(7)", "reading=7"},
      {R"({"sensor":"x","time":1,"value":1})", R"(sensor="x")"},
      {R"({"sensor":"weld:mtbf","time":1,"value":"1h"})", "/v1/changes"},
      {R"({"sensor":"weld.current","value":1})", R"("time" is missing)"},
      {R"({"sensor":"weld.current","time":1.5,"value":1})", "time: 1.5"},
      {R"({"sensor":"weld.current","time":"2027-01-07T06:00:00","value":1})",
       "with an offset"},
      {R"({"sensor":"weld.current","time":1,"value":[1]})", "value=[1]"},
      {R"({"sensor":"weld.current","time":1,"value":9007199254740993})",
       "value=9007199254740993"},
      {R"({"sensor":"weld.current","time":1,"value":18446744073709551617})",
       "value=18446744073709551617"},
      {R"({"sensor":"weld.current","time":1,"value":-9223372036854775809})",
       "value=-9223372036854775809"},
      {R"({"sensor":"weld.current","time":1,"value":1e400})", "value=1e400"},
      {R"({"sensor":"weld.current","time":1e400,"value":1})", "1e400"},
      {R"({"sensor":"weld.fault","time":1,"value":"x"})", R"(value="x")"},
      {R"({"sensor":"weld.fault","time":1,"value":1,"sequence":-1})",
       "sequence=-1"},
      {R"({"sensor":"weld.fault","time":1,"value":1,"unit":1})", R"("unit")"}};
  for (const auto& [reading, expected_message] : cases) {
    const auto request = parse_body(fmt::format(
        R"({{"readings":[{0},{1},{0}]}})",
        R"({"sensor":"weld.current","time":1,"value":1})", reading));

    ASSERT_TRUE(request.ok()) << reading;
    EXPECT_THAT(request->indexes, ElementsAre(0, 2)) << reading;
    ASSERT_EQ(request->refusals.size(), 1U) << reading;
    EXPECT_EQ(request->refusals[0].index, 1U);
    EXPECT_THAT(request->refusals[0].message, HasSubstr(expected_message));
  }
}

TEST(ReadingsParserTest, RejectsInvalidBodyAndNamesTheCause) {
  std::string oversized = R"({"readings":[0)";
  for (std::size_t index = 0; index < kMaxReadingsPerRequest; ++index) {
    oversized += ",0";
  }
  const std::pair<std::string, std::string_view> cases[] = {
      {"", "not valid JSON"},
      {"{\n\"readings\": [}", "line 2"},
      {"[]", "body=[]"},
      {"{}", R"("readings" is missing)"},
      {R"({"readings":3})", "readings=3"},
      {R"({"readings":[],"readings":[]})", "repeated"},
      {R"({"readings":[],"watermrk":1})", R"("watermrk")"},
      {R"({"readings":[],"source":""})", R"(source="")"},
      {R"({"readings":[],"source":"a\nb"})", "control characters"},
      {R"({"readings":[],"max_disorder":"-1s"})", "max_disorder"},
      {R"({"readings":[],"watermark":"noon"})", R"(watermark: "noon")"},
      {std::string(100'000, '[') + std::string(100'000, ']'), "32 levels"},
      {oversized + "]}", "200000 readings"}};
  for (const auto& [body, expected_message] : cases) {
    const absl::Status status = parse_body(body).status();

    EXPECT_TRUE(absl::IsInvalidArgument(status)) << expected_message;
    EXPECT_THAT(status.ToString(), HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace twinwarp
