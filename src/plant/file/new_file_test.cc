// Omitted and outdated fields of a new plant file.

#include <gtest/gtest.h>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

TEST(NewFileTest, OmittedShareIsZero) {
  auto file = nlohmann::json::parse(format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":["main","audit"],
          "routing":"percentage","shares":{"audit":5}},
         {"name":"main","type":"sink"},{"name":"audit","type":"sink"})"));
  const auto omitted = unwrap_result(parse_plant(file.dump()));
  file["objects"][0]["shares"]["main"] = 0;
  EXPECT_EQ(omitted->objects[0].output_weights,
            unwrap_result(parse_plant(file.dump()))->objects[0].output_weights);
}

TEST(NewFileTest, OffsetsOfAnotherTimeZoneAreIgnored) {
  auto file = nlohmann::json::parse(unwrap_result(pin_plant(format_plant_file(
      R"({"name":"in","type":"source","interval":"1m","next":["out"]},
         {"name":"out","type":"sink"})",
      "", R"("calendars":[{"name":"day","time_zone":"Europe/Berlin",
                           "shifts":[{"start":"06:00","end":"14:00"}]}],)"))));
  nlohmann::json& calendar = file["calendars"][0];
  // Another tzdata release may have other rules for the future.
  calendar["utc_offsets"].erase(calendar["utc_offsets"].size() - 1);
  const auto get_offsets = [](auto plant) {
    return unwrap_result(std::move(plant))->calendars[0].utc_offsets;
  };
  const auto stored = get_offsets(parse_revision(file.dump(), nullptr));
  EXPECT_EQ(get_offsets(parse_plant(file.dump())), stored);
  for (const char* time_zone : {"Asia/Tokyo", "Africa/Lagos"}) {
    calendar["time_zone"] = time_zone;
    const auto expected = unwrap_result(load_utc_offsets(time_zone));
    EXPECT_EQ(get_offsets(parse_plant(file.dump())), expected);
    const std::string pinned = unwrap_result(pin_plant(file.dump()));
    EXPECT_EQ(get_offsets(parse_revision(pinned, nullptr)), expected);
  }
  calendar.erase("utc_offsets_zone");
  EXPECT_EQ(get_offsets(parse_revision(file.dump(), nullptr)), stored);
  // Moscow once had the offset of Dubai.
  calendar.update(
      R"({"time_zone":"Europe/Moscow","utc_offsets":[[0,14400]]})"_json);
  EXPECT_EQ(get_offsets(parse_plant(file.dump())).back().offset, 3 * kHour);
  calendar["utc_offsets_zone"] = "Europe/Moscow";
  EXPECT_EQ(get_offsets(parse_plant(file.dump())).size(), 1);
}

}  // namespace
}  // namespace twinwarp::plant
