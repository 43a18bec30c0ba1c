// True inventories, sensor outages and edits of area borders hit random plants
// that follow a ground truth. Each plant finally runs empty, so the output and
// the jobs of each area must equal the bodies that have entered.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "model/revision/edited_plant.h"
#include "plant/definition/parameters.h"
#include "plant/generator/ground_truth.h"
#include "plant/inventory/inventory_request.h"
#include "plant/testing/invariants.h"
#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

// What gives the twin's parts the IDs of the bodies.
enum class IdOrigin {
  kSourceReader,
  kOrders,
  kInventory,
  // Likewise, and an inventory at the start shows that the plant is empty.
  kLaterInventory,
};

enum class Incident {
  // The plant stands still, and an inventory follows.
  kStop,
  // Its sensors have bad quality meanwhile, and return before the inventory.
  kStopWithOutage,
  // They return after it.
  kInventoryInOutage,
  // The plant keeps running during that outage.
  kOutage,
  // An inventory of the running plant.
  kInventory,
  // No inventory.
  kEdit,
};

constexpr std::array kAreaNames = {"body", "paint", "finish"};

// Times are offsets from kTestStartTime. The truth's clock omits the stops.
class InventoryRun {
 public:
  InventoryRun(std::uint64_t seed, IdOrigin id_origin)
      : random_(seed),
        id_origin_(id_origin),
        has_loops_(seed % 3 == 2),
        twin_(draw_file()),
        truth_(twin_.plant, seed + 1000, kTestStartTime),
        totals_(count_kpis(*twin_.plant, twin_.snapshot)) {
    for (SensorIndex sensor = 0; sensor < get_plant().sensors.size();
         ++sensor) {
      if (get_plant().sensors[sensor].kind == SensorKind::kCounter)
        values_[sensor] = Value::from_number(0);
    }
    send_values(/*is_bad=*/false);
    if (id_origin == IdOrigin::kOrders) send_orders();
    if (id_origin == IdOrigin::kLaterInventory) send_inventory();
  }

  // Returns the differences from the truth, or nothing.
  std::string find_errors(Incident incident) {
    for (int count = 0; count < 2; ++count) {
      run_plant(40 * kMinute + static_cast<Duration>(random_() % kHour));
      run_incident(incident);
      if (draw_choice({false, true})) move_area_border();
    }
    run_plant(kHour);
    stop_source("1000h");
    for (const Reading& reading : unwrap_result(convert_changes(
             get_plant(),
             Json::parse(R"([{"object":"in","stop_for":"1000h"}])"),
             truth_time_)))
      truth_.add_reading(reading);
    run_plant(4 * kHour);
    const auto expected = static_cast<std::int64_t>(
        count_parts(get_plant(), truth_.take_snapshot()).shipped);
    const auto check_count = [&](std::string_view name, std::int64_t error) {
      if (std::abs(error) > 1) errors_ += fmt::format(" {}={:+}", name, error);
    };
    check_count("output", totals_.plant.job_count - expected);
    for (const auto& [area, job_count] : area_job_counts_) {
      if (area != "repair") check_count(area, job_count - expected);
    }
    // The first counter keeps a part of the source.
    check_count("present",
                static_cast<std::int64_t>(twin_.get_totals().present));
    return errors_;
  }

  bool has_loops() const { return has_loops_; }
  const Json& get_file() const { return twin_.file; }

 private:
  template <typename Choice>
  Choice draw_choice(std::initializer_list<Choice> choices) {
    return choices.begin()[random_() % choices.size()];
  }

  const PlantDefinition& get_plant() const { return *twin_.plant; }

  void add_gates(std::string_view object, std::vector<Json>& sensors) {
    if (draw_choice({false, false, true}))
      sensors.push_back(create_sensor(object, "counter"));
    if (draw_choice({false, false, true}) &&
        id_origin_ == IdOrigin::kSourceReader)
      sensors.push_back(create_sensor(object, "body_id"));
  }

  // Each area has a store, one or two stages, and another store.
  std::string draw_file() {
    std::vector<Json> objects = {create_station("first", 5 * kSecond)};
    std::vector<Json> sensors;
    for (const std::string area : kAreaNames) {
      const auto add_store = [&](const std::string& name) {
        objects.push_back(
            {{"name", name},
             {"type", draw_choice({"conveyor", "conveyor", "transfer"})},
             {"area", area},
             {"capacity", 40},
             {"travel_time", draw_choice({"20s", "3m", "12m"})}});
      };
      const auto add_station = [&](const std::string& name, int seconds) {
        objects.push_back(create_station(name, 0, area));
        objects.back()["cycle_time"] =
            fmt::format("uniform {}s {}s", seconds - 1, seconds + 1);
      };
      add_store(area + "-entry");
      add_station(area + "-head", 40);
      add_gates(area + "-head", sensors);
      if (draw_choice({false, false, true})) {
        objects.back()["next"] = {area + "-a", area + "-b"};
        for (const char* const lane : {"-a", "-b"}) {
          add_station(area + lane, 90);
          objects.back()["next"] = area + "-tail";
        }
      }
      add_station(area + "-tail", 45);
      add_gates(area + "-tail", sensors);
      if (has_loops_ && draw_choice({false, true})) {
        objects.back().update({{"type", "inspection"},
                               {"rework_rate", 0.1},
                               {"rework", area + "-repair"},
                               {"next", area + "-exit"}});
        sensors.push_back(create_sensor(area + "-tail", "verdict"));
        add_store(area + "-repair");
        objects.back()["next"] = area + "-head";
        if (draw_choice({false, true})) objects.back()["area"] = "repair";
      }
      add_store(area + "-exit");
    }
    if (id_origin_ == IdOrigin::kSourceReader) {
      sensors.push_back(create_sensor("in", "body_id"));
      if (draw_choice({false, true}))
        sensors.push_back(create_sensor("out", "body_id"));
    } else if (id_origin_ >= IdOrigin::kInventory) {
      sensors.push_back(create_sensor("first", "counter"));
    }
    Json file = Json::parse(format_series(objects, sensors));
    file["objects"][0]["interval"] = "60s";
    return file.dump();
  }

  // The truth's P0-17 is VP0-17, which the twin cannot generate.
  static std::string convert_id(std::string_view id) {
    return fmt::format("V{}", id);
  }

  void send_orders() {
    Json orders;
    for (int number = 0; number < 400; ++number) {
      orders.push_back({{"id", convert_id(fmt::format("P0-{}", number))},
                        {"sequence", number + 1}});
    }
    run_twin(kMillisecond, unwrap_result(convert_changes(
                               get_plant(), Json::array({{{"orders", orders}}}),
                               twin_.snapshot.time)));
  }

  void stop_source(std::string_view duration) {
    if (id_origin_ == IdOrigin::kSourceReader) return;
    run_twin(kMillisecond,
             unwrap_result(convert_changes(
                 get_plant(),
                 Json::array({{{"object", "in"}, {"stop_for", duration}}}),
                 twin_.snapshot.time)));
  }

  void run_twin(Duration duration, std::vector<Reading> readings = {}) {
    std::ranges::sort(readings, ReadingOrder());
    twin_.run_for(duration, readings);
    check_parts(get_plant(), twin_.snapshot);
    const KpiTotals former =
        std::exchange(totals_, count_kpis(get_plant(), twin_.snapshot));
    for (const auto& [area, counters] : totals_.areas) {
      const std::int64_t increase =
          counters.job_count -
          (former.areas.contains(area) ? former.areas.at(area).job_count : 0);
      EXPECT_GE(increase, 0);
      area_job_counts_[std::string(get_plant().areas[area])] += increase;
    }
  }

  void run_plant(Duration duration, bool has_readings = true) {
    const Duration offset = twin_.snapshot.time - truth_time_;
    truth_time_ += duration;
    std::vector<Reading> readings = truth_.run_until(truth_time_);
    for (Reading& reading : readings) {
      reading.time += offset;
      if (get_plant().sensors[reading.sensor].kind == SensorKind::kBodyId) {
        reading.value =
            Value::from_string(convert_id(reading.value.get_string()));
      }
      if (get_plant().sensors[reading.sensor].kind != SensorKind::kVerdict)
        values_[reading.sensor] = reading.value;
    }
    if (!has_readings) readings.clear();
    run_twin(duration, readings);
  }

  void send_values(bool is_bad) {
    std::vector<Reading> readings;
    for (const auto& [sensor, value] : values_) {
      readings.push_back({twin_.snapshot.time + 1, sensor, 0,
                          is_bad ? Value::from_bad_quality() : value});
    }
    run_twin(kMillisecond, readings);
  }

  Json list_contents(const Snapshot& snapshot, bool is_truth) const {
    Json objects;
    for (const ObjectDefinition& object : get_plant().objects) {
      if (has_parameter(object, Parameter::kInventory))
        objects[std::string(object.name)] = Json::array();
    }
    Snapshot sorted = snapshot;
    std::ranges::sort(sorted.pending_events, {}, &Event::get_key);
    visit_parts(sorted, [&](ObjectIndex object, const Slot& slot, Holding) {
      const std::string name(get_plant().objects[object].name);
      const PartId& id = slot.part.id;
      if (!objects.contains(name)) return;
      // Readers report the truth's serial numbers without that offset.
      objects[name].push_back(
          is_truth ? convert_id(fmt::format(
                         "P0-{}", id.get_serial_number() % kUnreadSerialOffset))
                   : id.format_text());
    });
    return objects;
  }

  void send_inventory() {
    const Json expected = list_contents(truth_.take_snapshot(), true);
    const Duration delay = 2 * kCorrectionLeadTime;
    run_twin(delay,
             unwrap_result(
                 convert_inventory(
                     get_plant(), unwrap_result(list_inventory_rows(expected)),
                     twin_.snapshot.time + delay,
                     [&](ObjectIndex object) {
                       return get_plant().objects[object].parameters.capacity;
                     }))
                 .readings);
    const Json actual = list_contents(twin_.snapshot, false);
    for (const auto& [name, ids] : expected.items()) {
      for (const Json& id : ids) {
        if (std::ranges::count(actual[name], id) != 1)
          errors_ += fmt::format(" {} is not in {}", id.dump(), name);
      }
    }
  }

  void run_incident(Incident incident) {
    if (incident == Incident::kEdit) return move_area_border();
    if (incident == Incident::kInventory) return send_inventory();
    const Duration duration = draw_choice({5, 15, 30}) * kMinute;
    if (incident != Incident::kStop) send_values(/*is_bad=*/true);
    if (incident == Incident::kOutage) {
      run_plant(duration, /*has_readings=*/false);
    } else {
      // The twin would otherwise build orders that the plant has yet to start.
      if (id_origin_ == IdOrigin::kOrders)
        stop_source(format_duration(duration));
      run_twin(duration);
    }
    if (incident == Incident::kInventoryInOutage) send_inventory();
    if (incident != Incident::kStop) send_values(/*is_bad=*/false);
    run_twin(3 * kSecond);
    if (incident != Incident::kInventoryInOutage) send_inventory();
  }

  // Moves the border between two areas to either side of their adjacent stores.
  void move_area_border() {
    const std::size_t index = random_() % (kAreaNames.size() - 1);
    const std::string upstream = kAreaNames.at(index);
    const std::string downstream = kAreaNames.at(index + 1);
    const int upstream_count = draw_choice({0, 1, 2});
    twin_.get_entry(upstream + "-exit")["area"] =
        upstream_count > 0 ? upstream : downstream;
    twin_.get_entry(downstream + "-entry")["area"] =
        upstream_count > 1 ? upstream : downstream;
    twin_.apply_file();
    totals_ = count_kpis(get_plant(), twin_.snapshot);
    run_twin(kMillisecond);
  }

  std::mt19937_64 random_;
  const IdOrigin id_origin_;
  const bool has_loops_;
  EditedPlant twin_;
  GroundTruth truth_;
  Time truth_time_ = kTestStartTime;
  // The last value of each sensor.
  std::map<SensorIndex, Value> values_;
  // Those of the twin's snapshot, and their sums over all revisions.
  KpiTotals totals_;
  std::map<std::string, std::int64_t> area_job_counts_;
  std::string errors_;
};

// In a plant with repair loops, only the invariants of each cut must hold.
void check_random_plants(IdOrigin id_origin, Incident incident) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed={} id_origin={} incident={}", seed,
                             static_cast<int>(id_origin),
                             static_cast<int>(incident)));
    InventoryRun run(seed, id_origin);
    const std::string errors = run.find_errors(incident);
    if (!run.has_loops()) {
      EXPECT_EQ(errors, "") << run.get_file();
    }
  }
}

TEST(InventoryPropertyTest, JobsEqualTheTruthAfterInventories) {
  for (const IdOrigin id_origin :
       {IdOrigin::kSourceReader, IdOrigin::kOrders}) {
    for (const Incident incident : {Incident::kStop, Incident::kInventory})
      check_random_plants(id_origin, incident);
  }
}

TEST(InventoryPropertyTest, JobsEqualTheTruthAfterOutages) {
  for (const Incident incident : {Incident::kStopWithOutage, Incident::kOutage})
    check_random_plants(IdOrigin::kOrders, incident);
}

TEST(InventoryPropertyTest, JobsEqualTheTruthAfterEdits) {
  for (const IdOrigin id_origin :
       {IdOrigin::kSourceReader, IdOrigin::kOrders, IdOrigin::kInventory})
    check_random_plants(id_origin, Incident::kEdit);
}

TEST(InventoryPropertyTest, JobsEqualTheTruthAfterGeneratedPartsAreReplaced) {
  for (const Incident incident : {Incident::kStop, Incident::kStopWithOutage})
    check_random_plants(IdOrigin::kLaterInventory, incident);
}

TEST(InventoryPropertyTest, ReturningReaderCorrectsNoListedPartAgain) {
  for (const Incident incident :
       {Incident::kStopWithOutage, Incident::kInventoryInOutage})
    check_random_plants(IdOrigin::kSourceReader, incident);
}

TEST(InventoryPropertyTest, JobsEqualTheTruthInPlantsWithRepairLoops) {
  for (const std::uint64_t seed : {2, 5, 29, 47}) {
    for (const IdOrigin id_origin : {IdOrigin::kSourceReader, IdOrigin::kOrders,
                                     IdOrigin::kLaterInventory}) {
      for (const Incident incident :
           {Incident::kStop, Incident::kInventoryInOutage}) {
        EXPECT_EQ(InventoryRun(seed, id_origin).find_errors(incident), "")
            << "seed=" << seed << " id_origin=" << static_cast<int>(id_origin)
            << " incident=" << static_cast<int>(incident);
      }
    }
  }
}

TEST(InventoryPropertyTest, PullsThroughTransfersKeepTheJobsOfAreas) {
  EXPECT_EQ(
      InventoryRun(12, IdOrigin::kSourceReader).find_errors(Incident::kOutage),
      "");
  EXPECT_EQ(
      InventoryRun(1019, IdOrigin::kSourceReader).find_errors(Incident::kEdit),
      "");
}

// Known issue: An inventory can leave the jobs of areas wrong.
TEST(InventoryPropertyTest,
     JobsEqualTheTruthAfterUnreadBodiesOrFirstInventory) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(InventoryRun(1077, IdOrigin::kSourceReader)
                                        .find_errors(Incident::kOutage),
                                    ""),
                          "body=");
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(
          InventoryRun(0, IdOrigin::kInventory).find_errors(Incident::kStop),
          ""),
      "output=");
}

}  // namespace
}  // namespace twinwarp::plant
