#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/strings/str_replace.h"
#include "model/revision/edited_plant.h"
#include "plant/testing/invariants.h"
#include "plant/testing/random_plant.h"
#include "plant/tracking/directory.h"

namespace twinwarp::plant {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

// "weld" limits it to 30 jobs per hour, so "queue" is full.
EditedPlant start_line() {
  EditedPlant line(format_plant_file(
      R"({"name":"in","type":"source","interval":"30s","next":["queue"]},
         {"name":"queue","type":"buffer","capacity":4,"initial_parts":2,"next":["weld"]},
         {"name":"weld","type":"station","cycle_time":"2m","next":["out"]},
         {"name":"gun","type":"robot","station":"weld"},
         {"name":"out","type":"sink"})",
      R"({"name":"weld.fault","object":"weld","kind":"fault"},
         {"name":"gun.fault","object":"gun","kind":"fault"})",
      R"("calendar":"days","calendars":[{"name":"days","time_zone":"UTC",
         "shifts":[{"start":"06:00","end":"22:00"}]}],)"));
  line.run_for(kHour + kSecond);
  return line;
}

TEST(RevisionTest, AnEditOfJobTimesDiscardsTheirEstimate) {
  for (const json& fields :
       {R"({"variant_cycle_times":{"suv":"70s"}})"_json,
        R"({"changeover":{"by":"variant","time":"5s"}})"_json}) {
    EditedPlant line(format_plant_file(
        R"({"name":"in","type":"source","next":["weld"]},
           {"name":"weld","type":"station","cycle_time":"50s","next":["out"]},
           {"name":"out","type":"sink"})",
        R"({"name":"weld.counter","object":"weld","kind":"counter"})",
        R"("variants":{"suv":1},)"));
    for (int count = 0; count < 200; ++count) {
      line.apply_reading("weld.counter", Value::from_number(count));
      line.run_for(69 * kSecond);
    }
    EXPECT_TRUE(line.get_state("weld").contains("estimates"));
    line.get_entry("weld").update(fields);
    line.apply_file();
    EXPECT_FALSE(line.get_state("weld").contains("estimates")) << fields;
  }
}

TEST(RevisionTest, AnEquivalentFileIsNoRevision) {
  EditedPlant line = start_line();
  std::reverse(line.file["objects"].begin(), line.file["objects"].end());
  line.get_entry("queue")["initial_parts"] = 3;
  const PlantEdit edit = line.apply_file();
  EXPECT_EQ(edit.difference.count, 0);
  EXPECT_THAT(edit.difference.ignored_fields, ElementsAre("initial_parts"));
  EXPECT_EQ(line.plant->revision, 0);
}

TEST(RevisionTest, AParallelStationDoublesTheOutput) {
  EditedPlant line = start_line();
  line.file["objects"].push_back(line.get_entry("weld"));
  line.file["objects"].back()["name"] = "weld-2";
  line.get_entry("queue")["next"].push_back("weld-2");
  EXPECT_EQ(json(line.apply_file().difference.entries), R"([
      {"kind":"object","name":"queue","change":"changed","field":"next",
       "from":["weld"],"to":["weld","weld-2"]},
      {"kind":"object","name":"weld-2","change":"added"}])"_json);
  line.run_for(kSecond);
  EXPECT_EQ(line.run_for(kHour), 60);
  EXPECT_EQ(line.get_totals().withdrawn, 0);
}

TEST(RevisionTest, ThePartsOfARemovedObjectAreWithdrawn) {
  EditedPlant line = start_line();
  const json original = line.file;
  const PartTotals before = line.get_totals();
  line.erase_entry("queue");
  line.get_entry("in")["next"] = {"weld"};
  line.apply_file();
  line.run_for(1);
  EXPECT_EQ(line.get_totals().withdrawn, 4);
  EXPECT_EQ(line.get_totals().entered, before.entered);
  EXPECT_EQ(line.get_totals().handoff_count, before.handoff_count);
  EXPECT_EQ(line.run_for(kHour), 30);
  line.file = original;
  line.apply_file();
  EXPECT_EQ(line.run_for(kHour), 30);
  EXPECT_EQ(line.get_state("queue")["part_count"], 4);
  EXPECT_EQ(line.plant->objects.size(), 5);
  EXPECT_EQ(line.plant->find_object("queue", 0), 1);
  EXPECT_EQ(line.plant->find_object("queue", 1), std::nullopt);
}

TEST(RevisionTest, ASmallerCapacityWithdrawsTheNewestParts) {
  EditedPlant line = start_line();
  const json oldest = line.get_state("queue")["parts"][0];
  line.get_entry("queue").update({{"capacity", 1}, {"initial_parts", 0}});
  line.apply_file();
  EXPECT_EQ(line.get_state("queue")["parts"], json::array({oldest}));
  EXPECT_EQ(line.get_totals().withdrawn, 3);
}

TEST(RevisionTest, AnObjectOutOfServiceKeepsThePartsThatFitItsCapacity) {
  for (const auto& [fields, withdrawn_count] :
       {std::pair(R"({"capacity":6})", 0), std::pair(R"({"capacity":3})", 1),
        std::pair(R"({"type":"conveyor","travel_time":"1m"})", 0)}) {
    EditedPlant line = start_line();
    line.apply_changes(R"([{"object":"queue","remove":true}])");
    line.get_entry("queue").update(json::parse(fields));
    line.apply_file();
    EXPECT_EQ(line.get_totals().withdrawn, withdrawn_count) << fields;
  }
}

TEST(RevisionTest, TheFirstReaderGivesBodiesTheAttributesOfEarlierOrders) {
  EditedPlant line = start_line();
  line.file["colors"] = {{"white", 1}, {"red", 0}};
  line.apply_file();
  line.apply_changes(
      R"([{"orders":[{"id":"V1","sequence":1,"color":"red"}]}])");
  line.file["sensors"].push_back(
      {{"name", "weld.id"}, {"object", "weld"}, {"kind", "body_id"}});
  line.apply_file();
  line.run_for(kSecond);
  line.apply_reading("weld.id", Value::from_string("V1"));
  EXPECT_EQ(line.get_state("weld")["parts"][0]["id"], "V1");
  EXPECT_EQ(line.get_state("weld")["parts"][0]["color"], "red");
}

TEST(RevisionTest, ARenameKeepsTheStateAndMayStayInTheFile) {
  EditedPlant line = start_line();
  line.apply_reading("gun.fault", Value::from_number(1));
  line.get_entry("gun").update({{"name", "arm"}, {"renamed_from", "gun"}});
  line.get_entry("gun.fault", "sensors")
      .update({{"name", "arm.fault"},
               {"object", "arm"},
               {"renamed_from", "gun.fault"}});
  line.file["objects"].push_back(
      {{"name", "gun"}, {"type", "robot"}, {"station", "weld"}});
  line.apply_file();
  EXPECT_EQ(line.apply_file().difference.count, 0);
  EXPECT_EQ(line.run_for(kHour), 0);
  EXPECT_EQ(line.get_state("arm")["alarms"][0]["sensor"], "arm.fault");
  EXPECT_EQ(line.get_state("gun")["alarms"].size(), 0);
  EXPECT_EQ(find_sensor(*line.plant, "gun.fault", 0),
            find_sensor(*line.plant, "arm.fault"));
  EXPECT_EQ(find_sensor(*line.plant, "gun.fault"), std::nullopt);
  EXPECT_EQ(find_sensor(*line.plant, "arm.fault", 0), std::nullopt);
}

// Returns a line of the buffers `names`. Each has its former name, if any.
nlohmann::json create_renamed_line(
    const std::vector<std::pair<std::string, std::string>>& names) {
  nlohmann::json objects = {
      {{"name", "in"}, {"type", "source"}, {"interval", "1m"}}};
  for (const auto& [name, former_name] : names) {
    objects.back()["next"] = name;
    objects.push_back({{"name", name}, {"type", "buffer"}, {"capacity", 1}});
    if (!former_name.empty()) objects.back()["renamed_from"] = former_name;
  }
  objects.back()["next"] = "out";
  objects.push_back({{"name", "out"}, {"type", "sink"}});
  return {{"format", 1}, {"objects", objects}};
}

TEST(RevisionTest, SecondExchangeOfNamesNeedsAFileWithoutTheFirst) {
  EditedPlant line(create_renamed_line({{"a", ""}, {"b", ""}}).dump());
  const auto first_index = line.plant->find_object("a");
  line.file = create_renamed_line({{"b", "a"}, {"a", "b"}});
  line.apply_file();

  const nlohmann::json exchange = create_renamed_line({{"a", "b"}, {"b", "a"}});
  EXPECT_THAT(
      create_plant_edit(line.source, *line.plant, exchange.dump())
          .status()
          .ToString(),
      HasSubstr(R"(object "b": renamed_from="a" has already taken effect)"));
  line.file = create_renamed_line({{"b", ""}, {"a", ""}});
  EXPECT_EQ(line.apply_file().difference.count, 2);
  line.file = exchange;
  line.apply_file();
  EXPECT_EQ(line.plant->find_object("a"), first_index);
  line.get_entry("a")["capacity"] = 2;
  EXPECT_EQ(line.apply_file().difference.count, 1);
}

TEST(RevisionTest, NamesCanShiftTwice) {
  EditedPlant line(create_renamed_line({{"s1", ""}, {"s2", ""}}).dump());
  const auto first_index = line.plant->find_object("s1");
  line.file = create_renamed_line({{"s1", ""}, {"s2", "s1"}, {"s3", "s2"}});
  line.apply_file();
  line.file = create_renamed_line(
      {{"s1", ""}, {"s2", "s1"}, {"s3", "s2"}, {"s4", "s3"}});
  line.apply_file();
  EXPECT_EQ(line.plant->find_object("s3"), first_index);
}

TEST(RevisionTest, RefusesARenameFromAnUnknownName) {
  EditedPlant line = start_line();
  line.get_entry("in").update({{"name", "start"}, {"renamed_from", "inn"}});
  EXPECT_THAT(create_plant_edit(line.source, *line.plant, line.file.dump())
                  .status()
                  .ToString(),
              HasSubstr(R"(object "start": renamed_from="inn": no object)"));
}

TEST(RevisionTest, RemovingAFaultyRobotRestartsItsStation) {
  EditedPlant line = start_line();
  line.apply_reading("gun.fault", Value::from_number(1));
  line.erase_entry("gun");
  line.erase_entry("gun.fault", "sensors");
  line.apply_file();
  EXPECT_EQ(line.run_for(kHour), 30);
}

TEST(RevisionTest, AChangeStaysUnlessTheFileSetsTheSameParameter) {
  EditedPlant line = start_line();
  line.apply_changes(
      R"([{"object":"weld","set":{"cycle_time":"3m","mttr":"9m"}},
                         {"sensor":"weld.fault","remove":true}])");
  line.get_entry("weld")["cycle_time"] = "1m";
  line.apply_file();
  line.apply_reading("weld.fault", Value::from_number(1));
  EXPECT_EQ(line.get_state("weld")["parameters"]["cycle_time"], "1m");
  EXPECT_EQ(line.get_state("weld")["parameters"]["mttr"], "9m");
  EXPECT_EQ(line.get_state("weld")["status"], "working");
}

TEST(RevisionTest, HolidaysAndTimeZonesApplyAtOnce) {
  EditedPlant line = start_line();
  line.file["calendars"][0]["holidays"] = {"2027-01-04"};
  line.apply_file();
  EXPECT_EQ(line.run_for(22 * kHour), 0);
  // The stored file has the offsets of UTC. It is 05:00 there.
  line.file =
      json::parse(unwrap_result(read_revised_plant(line.source)).file());
  line.file["calendars"][0]["time_zone"] = "Europe/Berlin";
  line.apply_file();
  EXPECT_EQ(line.run_for(30 * kMinute), 15);
}

TEST(RevisionTest, PartsKeepAColorThatIsNoLongerBuilt) {
  EditedPlant line = start_line();
  line.file["colors"] = {{"red", 1}};
  line.apply_file();
  line.run_for(5 * kMinute);
  EXPECT_EQ(line.get_state("weld")["parts"][0]["color"], "default");
  line.run_for(kHour);
  EXPECT_EQ(line.get_state("weld")["parts"][0]["color"], "red");
}

TEST(RevisionTest, UnaffectedObjectsKeepTheirBytes) {
  EditedPlant factory(read_example("car-plant"));
  factory.run_for(2 * kHour);
  factory.file["description"] = "first";
  factory.apply_file();
  const std::uint64_t digest = compute_digest(factory.snapshot);
  factory.file["description"] = "second";
  EXPECT_LT(factory.apply_file().delta.size(), 500);
  EXPECT_EQ(factory.plant->revision, 2);
  EXPECT_EQ(compute_digest(factory.snapshot), digest);
}

// Each part is in the directory at its location.
void check_directory(const PlantDefinition& plant, const Snapshot& snapshot) {
  if (!plant.has_body_id_sensors) return;
  visit_parts(snapshot, [&](ObjectIndex object, const Slot& slot, Holding) {
    const PartId& id = slot.part.id;
    const auto* const record =
        StateView(snapshot.objects[get_home_object(plant, id)].bytes)
            .find_record_by_id<DirectoryRecord>(id);
    ASSERT_NE(record, nullptr) << id.format_text();
    ASSERT_EQ(record->location, object) << id.format_text();
  });
}

TEST(RevisionTest, ANewReaderCannotDuplicateTheNextPartOfASource) {
  for (const bool has_order : {false, true}) {
    EditedPlant line = start_line();
    if (has_order)
      line.apply_changes(R"([{"orders":[{"id":"VIN1","sequence":1}]}])");
    const std::string id = StateView(line.snapshot.objects[0].bytes)
                               .get_slot(0)
                               .part.id.format_text();
    for (const std::string object : {has_order ? "out" : "in", "weld"}) {
      line.file["sensors"].push_back(
          {{"name", object + ".id"}, {"object", object}, {"kind", "body_id"}});
    }
    line.apply_file();
    line.run_for(kSecond);
    line.apply_reading("weld.id", Value::from_string(id));
    EXPECT_EQ(line.get_state("weld")["parts"][0]["id"], id);
    for (int minute = 0; minute < 5; ++minute) {
      line.run_for(kMinute);
      ASSERT_NO_FATAL_FAILURE(check_parts(*line.plant, line.snapshot));
      ASSERT_NO_FATAL_FAILURE(check_directory(*line.plant, line.snapshot));
    }
  }
}

// Replaces the file by one with some or all entries of another random plant.
void edit_randomly(RandomPlant& random, json& file) {
  for (json edited;;) {
    const json other = json::parse(random.draw_valid_file());
    edited = random.draw_index(8) == 0 ? other : file;
    for (int count = 0; count < 2; ++count) {
      const int index = random.draw_index(RandomPlant::kObjectCount);
      edited["objects"][index] = other["objects"][index];
    }
    edited["sensors"] = other["sensors"];
    if (random.draw_index(2) == 0) edited["sensors"] = file["sensors"];
    std::string text = edited.dump();
    // A new name removes an object and adds another.
    const std::string name =
        edited["objects"][random.draw_index(edited["objects"].size())]["name"];
    if (random.draw_index(2) == 0) {
      absl::StrReplaceAll({{'"' + name + '"', '"' + name + "x\""}}, &text);
    }
    edited = json::parse(text);
    const std::vector<PlantError> errors = validate_plant(text);
    for (const PlantError& error : errors) {
      if (error.section == "sensors") edited["sensors"][*error.index] = nullptr;
    }
    std::erase(edited["sensors"].get_ref<json::array_t&>(), json());
    if (edited["sensors"].empty() || !validate_plant(edited.dump()).empty())
      continue;
    file = edited;
    return;
  }
}

TEST(RevisionTest, RandomEditsConservePartsLoansAndCredits) {
  PartTotals sum;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    RandomPlant random(seed);
    EditedPlant live(random.draw_valid_file());
    for (int round = 0; round < 6; ++round) {
      SCOPED_TRACE(fmt::format("seed={} round={}", seed, round));
      for (const Duration duration :
           {kMillisecond, 2 * kSecond - kMillisecond, 30 * kSecond}) {
        std::vector<Reading> readings =
            random.draw_readings(*live.plant, duration / kSecond, duration);
        for (Reading& reading : readings)
          reading.time += live.snapshot.time - kTestStartTime - kMicrosecond;
        live.run_for(duration, readings);
        for (const auto check : {check_parts, check_capacities, check_loans,
                                 check_credits, check_directory}) {
          ASSERT_NO_FATAL_FAILURE(check(*live.plant, live.snapshot));
        }
      }
      edit_randomly(random, live.file);
      live.apply_file();
    }
    sum += live.get_totals();
  }
  EXPECT_GT(sum.shipped, 500);
  EXPECT_GT(sum.withdrawn, 500);
}

// The IDs are among those that RandomPlant::draw_readings reports.
json draw_order_change(RandomPlant& random, const json& file) {
  const json& source = file["objects"][random.draw_index(2)]["name"];
  json changes;
  for (int count = 0, number = random.draw_index(12); count < 3;
       ++count, ++number) {
    changes[0]["orders"].push_back({{"id", fmt::format("VIN{}", number)},
                                    {"sequence", number},
                                    {"source", source}});
  }
  return changes;
}

void check_forecast_ids(const EditedPlant& live, const json& changes) {
  std::vector<Reading> readings =
      unwrap_result(convert_changes(*live.plant, changes, live.snapshot.time));
  std::ranges::copy(create_fork_readings(*live.plant, live.snapshot, false),
                    std::back_inserter(readings));
  std::ranges::sort(readings, ReadingOrder());
  check_parts(*live.plant,
              simulate_plant({live.plant, 2, Mode::kForecast}, live.snapshot,
                             readings, live.snapshot.time + 10 * kSecond)
                  .snapshot);
}

TEST(RevisionTest, OneIdIsOneBodyAcrossRandomOrdersAndEdits) {
  int body_count = 0;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    RandomPlant random(seed);
    json file = json::parse(random.draw_valid_file());
    EditedPlant live(file.dump());
    for (int round = 0; round < 24 && !HasFailure(); ++round) {
      SCOPED_TRACE(fmt::format("seed={} round={}", seed, round));
      if (round % 4 == 0) {
        if (random.draw_index(2) == 0) edit_randomly(random, file);
        live.file = file;
        if (random.draw_index(2) == 0) {
          std::erase_if(
              live.file["sensors"].get_ref<json::array_t&>(),
              [](const json& sensor) { return sensor["kind"] == "body_id"; });
        }
        live.apply_file();
      }
      check_forecast_ids(live, draw_order_change(random, file));
      std::vector<Reading> readings =
          random.draw_readings(*live.plant, 6, 3 * kSecond);
      for (Reading& reading : readings)
        reading.time += live.snapshot.time - kTestStartTime;
      live.run_for(3 * kSecond, readings);
      live.apply_changes(draw_order_change(random, file).dump().c_str());
      check_parts(*live.plant, live.snapshot);
      for (const PartLocation& part : list_parts(*live.plant, live.snapshot))
        body_count += part.id.starts_with("VIN");
    }
  }
  EXPECT_GT(body_count, 3000);
}

TEST(RevisionTest, ARevisedPlantStandsStillOnlyInAReportedDeadlock) {
  int running_count = 0;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    RandomPlant random(seed);
    json file = json::parse(random.draw_valid_file());
    EditedPlant live(file.dump());
    for (int round = 0; round < 3; ++round) {
      edit_randomly(random, file);
      live.file = file;
      live.file.erase("sensors");
      live.apply_file();
      live.run_for(round < 2 ? 20 * kSecond : 5 * kMinute);
    }
    const std::uint64_t handoff_count = live.get_totals().handoff_count;
    live.run_for(5 * kMinute);
    if (live.get_totals().handoff_count > handoff_count) {
      ++running_count;
      continue;
    }
    EXPECT_FALSE(
        find_deadlocks(*live.plant, list_waits(*live.plant, live.snapshot))
            .empty())
        << "seed=" << seed;
  }
  EXPECT_GT(running_count, 15);
}

}  // namespace
}  // namespace twinwarp::plant
