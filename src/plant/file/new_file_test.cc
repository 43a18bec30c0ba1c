// Mistakes that are refused in a new plant file, but not in a stored one.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plant/model/test_plant.h"

namespace twinwarp::plant {
namespace {

void expect_refusal_unless_stored(const std::string& text, const char* reason) {
  EXPECT_EQ(validate_plant(text).size(), 1);
  EXPECT_THAT(parse_plant(text).status().ToString(),
              testing::HasSubstr(reason));
  EXPECT_FALSE(pin_plant(text).ok());
  EXPECT_TRUE(parse_revision(text, nullptr).ok());
}

TEST(NewFileTest, SharesMustNameEverySuccessor) {
  auto file = nlohmann::json::parse(format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":["main","audit"],
          "routing":"percentage","shares":{"audit":5}},
         {"name":"main","type":"sink"},{"name":"audit","type":"sink"})"));
  expect_refusal_unless_stored(file.dump(), "shares.main: is required");
  EXPECT_FALSE(parse_edited_plant(file.dump()).ok());
  file["objects"][0]["shares"]["main"] = 0;
  EXPECT_TRUE(parse_plant(file.dump()).ok());
}

TEST(NewFileTest, OffsetsMustBeThoseOfTheTimeZone) {
  auto file = nlohmann::json::parse(unwrap_result(pin_plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":["out"]},
         {"name":"out","type":"sink"})",
      "", R"("calendars":[{"name":"day","time_zone":"Europe/Berlin",
                           "shifts":[{"start":"06:00","end":"14:00"}]}],)"))));
  nlohmann::json& calendar = file["calendars"][0];
  // Another tzdata release may have other rules for the future.
  calendar["utc_offsets"].erase(calendar["utc_offsets"].size() - 1);
  EXPECT_TRUE(parse_plant(file.dump()).ok());
  for (const char* time_zone : {"Asia/Tokyo", "Africa/Lagos"}) {
    calendar["time_zone"] = time_zone;
    expect_refusal_unless_stored(file.dump(), time_zone);
  }
}

}  // namespace
}  // namespace twinwarp::plant
