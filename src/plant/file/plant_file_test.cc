#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "absl/strings/str_cat.h"
#include "absl/strings/substitute.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

std::string get_error(const std::string& text) {
  return std::string(parse_plant(text).status().message());
}

TEST(PlantFileTest, ErrorsNameTheEntryTheFieldAndTheValue) {
  struct Case {
    const char* pointer;
    const char* value;
    const char* expected;
  };
  const std::vector<Case> cases = {
      {"/format", "2", "format=2"},
      {"/objects", "[]", "objects=[]"},
      {"/calendar", R"("night")", R"(calendar="night")"},
      {"/calendars", R"([{"name":"c","time_zone":"Mars/Base","shifts":[]}])",
       R"(calendar "c": time_zone="Mars/Base")"},
      {"/objects/0/next", R"(["out"])",
       R"(object "in": interval: must be positive)"},
      {"/objects/1", "7", "objects[1]: 7"},
      {"/objects/1/type", R"("press")", R"(object "weld": type="press")"},
      {"/objects/1/next", R"(["nowhere"])",
       R"(next=["nowhere"]: no object is named)"},
      {"/objects/1/next", R"(["in"])", R"(the source "in" cannot receive)"},
      {"/objects/1/next", "null", R"(object "weld": next: must name)"},
      {"/objects/1/cycle_time/mean", R"("-5s")", R"(cycle_time.mean="-5s")"},
      {"/objects/1/mtbf/distribution", R"("zipf")",
       R"(mtbf.distribution="zipf")"},
      {"/objects/1/mttr", "null", "mttr: is required"},
      {"/objects/1/lp", "-1", "lp=-1"},
      {"/objects/2/capacity", "-1", R"(object "queue": capacity=-1)"},
      {"/objects/2/capacity", "2.5", "capacity=2.5"},
      {"/objects/2/capacity", "2000000", "capacity=2000000"},
      {"/objects/2/initial_parts", "5", "initial_parts=5"},
      {"/objects/3/cycle_time", "55",
       "cycle_time=55: must be a duration with a unit"},
      {"/objects/3/cycletime", R"("5s")", R"(cycletime="5s": is unknown)"},
      {"/objects/3/name", R"("weld")", R"(name="weld": is already)"},
      {"/sensors/0/object", R"("press")",
       R"(sensor "weld.fault": object="press")"},
      {"/sensors/0/kind", R"("verdict")",
       R"(kind="verdict": requires an inspection)"},
      {"/sensors/0/name", R"("weld:mtbf")", R"(name="weld:mtbf")"},
      {"/sensors/1/min", "13", "min=13: exceeds max=12"},
  };
  for (const Case& entry : cases) {
    Json file = Json::parse(read_example("weld-line"));
    file[Json::json_pointer(entry.pointer)] = Json::parse(entry.value);
    EXPECT_THAT(get_error(file.dump()), HasSubstr(entry.expected));
  }
}

TEST(PlantFileTest, SyntaxErrorNamesItsLine) {
  EXPECT_THAT(get_error("{\n\"format\": 1,\n]"), HasSubstr("line 3"));
  EXPECT_THAT(get_error(""), HasSubstr("not valid JSON"));
  EXPECT_THAT(get_error(std::string(100000, '[')), HasSubstr("not valid JSON"));
}

TEST(PlantFileTest, RejectsALoopThatTakesNoTime) {
  EXPECT_THAT(get_error(format_plant_file(R"(
      {"name":"a","type":"buffer","capacity":2,"initial_parts":1,"next":["b"]},
      {"name":"b","type":"buffer","capacity":2,"next":["a"]})")),
              HasSubstr("no object takes time"));
}

TEST(PlantFileTest, RejectsASourceWhosePartsCanBeScrappedInZeroTime) {
  EXPECT_THAT(get_error(format_plant_file(R"(
      {"name":"in","type":"source","next":["check"]},
      {"name":"check","type":"inspection","cycle_time":"0s","next":["weld"]},
      {"name":"weld","type":"station","cycle_time":"1m","next":["out"]},
      {"name":"out","type":"sink"})")),
              HasSubstr(R"(object "in": interval: must be positive)"));
}

TEST(PlantFileTest, ListsEveryMistake) {
  EXPECT_EQ(validate_plant(format_plant_file(R"(
      {"name":"a","type":"buffer","capacity":-1,"next":["c"]},
      {"name":"b","type":"oven","capacity":2,"next":["a"]})"))
                .size(),
            3);
}

TEST(PlantFileTest, AcceptsAByteOrderMark) {
  EXPECT_EQ(get_error("\xef\xbb\xbf" + read_example("weld-line")), "");
}

TEST(PlantFileTest, PinnedFileGivesTheSamePlant) {
  const std::string text = read_example("body-and-paint");
  TestPlant original(text);
  TestPlant pinned(unwrap_result(pin_plant(text)));
  EXPECT_GT(pinned.get_definition().lp_count, 1);
  EXPECT_EQ(pinned.get_definition().list_object_lps(),
            original.get_definition().list_object_lps());
  EXPECT_EQ(compute_digest(pinned.run_until(kDay).take_snapshot()),
            compute_digest(original.run_until(kDay).take_snapshot()));
}

TEST(PlantFileTest, MutatedFileIsRefusedOrConservesParts) {
  const Json example = Json::parse(read_example("body-and-paint"));
  const Json leaves = example.flatten();
  const Json extremes =
      R"([null, 0, 1, -1, 1e30, "", "0s", "1ms", "87600h", [], {}, true])"_json;
  std::mt19937_64 random(1);
  const auto draw_leaf = [&] {
    return std::next(leaves.begin(), random() % leaves.size());
  };
  int valid_count = 0;
  for (int trial = 0; trial < 600; ++trial) {
    Json file = example;
    const std::string pointer = draw_leaf().key();
    file[Json::json_pointer(pointer)] =
        trial % 2 == 0 ? *draw_leaf() : extremes[random() % extremes.size()];
    if (!validate_plant(file.dump()).empty()) continue;
    ++valid_count;
    const PartTotals totals = TestPlant(file.dump(), Mode::kForecast)
                                  .run_until(10 * kMinute)
                                  .get_totals();
    EXPECT_EQ(totals.failed_object_count, 0) << pointer;
    EXPECT_EQ(totals.entered,
              totals.present + totals.shipped + totals.scrapped);
  }
  EXPECT_GT(valid_count, 50);
}

TEST(PlantFileTest, ReportsASyntaxErrorInOrBetweenEntries) {
  for (const char* entries :
       {"$0 $1", "$0,,$1", "$0,$1,", "$0,tru,$1", R"($0,"key": 1},$1)"}) {
    const auto errors = validate_plant(absl::Substitute(
        absl::StrCat(R"({"format": 1, "objects": [)", entries, "]}"),
        R"({"name": "a", "type": "source", "next": ["b"]})",
        R"({"name": "b", "type": "sink"})"));

    ASSERT_EQ(errors.size(), 1) << entries;
    EXPECT_TRUE(errors[0].reason.starts_with(
        "is not valid JSON: parse error at line 1"))
        << errors[0].reason;
  }
}

}  // namespace
}  // namespace twinwarp::plant
