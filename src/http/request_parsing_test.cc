#include "http/request_parsing.h"

#include <gmock/gmock.h>

#include "http/limits.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

HttpRequest create_request(std::string_view target) {
  HttpRequest request;
  EXPECT_TRUE(parse_target(target, request).ok()) << target;
  return request;
}

TEST(RequestParsingTest, DecodesQueryButNotPath) {
  const HttpRequest request = create_request("/a%2Fb?x=1%262&&y=c+d&z");

  EXPECT_EQ(request.path, "/a%2Fb");
  EXPECT_THAT(request.query,
              ElementsAre(Pair("x", "1&2"), Pair("y", "c d"), Pair("z", "")));
}

TEST(RequestParsingTest, RejectsInvalidEscapeAndRepeatedParameter) {
  for (const char* target : {"/a%2", "/a?x=%zz", "/a?x=1&x=2"}) {
    HttpRequest request;
    EXPECT_TRUE(absl::IsInvalidArgument(parse_target(target, request)))
        << target;
  }
}

TEST(RequestParsingTest, ParsesEverySpellingOfOneTime) {
  for (const std::string text :
       {"1500000000", "1970-01-01T00:00:01.5Z", "1970-01-01T01:00:01.5+01:00",
        "1970-01-01T01:00:01.5%2B01:00", "1969-12-31T23:00:01.5-01:00"}) {
    EXPECT_EQ(
        parse_time_parameter(create_request("/?at=" + text), "at").value(),
        1'500'000'000)
        << text;
  }
}

TEST(RequestParsingTest, RejectsIntegerOutsideItsRange) {
  for (const std::string text : {"0", "11", "-1", "1.0", "", "1e1"}) {
    const auto limit = parse_integer_parameter(
        create_request("/?limit=" + text), "limit", 1, 10);
    EXPECT_EQ(limit.status().message(),
              "limit=\"" + text + "\" must be an integer from 1 to 10");
  }
}

TEST(RequestParsingTest, AcceptsNestingUpToTheLimit) {
  const auto create_body = [](std::size_t depth) {
    return "{\"a\":" + std::string(depth - 1, '[') +
           std::string(depth - 1, ']') + "}";
  };

  EXPECT_TRUE(parse_json_object(create_body(kMaxJsonDepth)).ok());
  for (const std::size_t depth : {kMaxJsonDepth + 1, 100'000}) {
    EXPECT_EQ(parse_json_object(create_body(depth)).status(),
              create_depth_error());
  }
}

TEST(RequestParsingTest, RefusesAnOversizedDocumentBeforeItsEnd) {
  EXPECT_EQ(parse_json_object(std::string(1000, '[')).status(),
            create_depth_error());
  std::string body = "{\"a\":[";
  for (std::size_t count = 3; count < kMaxJsonValueCount; ++count) body += "0,";
  EXPECT_TRUE(parse_json_object(body + "0]}").ok());
  EXPECT_THAT(parse_json_object(body + "0,0,").status().ToString(),
              HasSubstr("exceeds the limit of 500000 JSON values"));
}

TEST(RequestParsingTest, ShortensAndEscapesQuotedText) {
  EXPECT_EQ(quote_text("a\"\n\xff"), "\"a\\\"\\n\xEF\xBF\xBD\"");
  EXPECT_THAT(quote_text(std::string(5000, 'x')),
              HasSubstr("x\"... (5000 bytes)"));
}

}  // namespace
}  // namespace twinwarp
