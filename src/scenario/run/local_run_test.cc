#include "scenario/run/local_run.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "plant/generator/generator.h"
#include "plant/generator/ground_truth.h"
#include "plant/model/simulation.h"
#include "plant/testing/random_plant.h"
#include "scenario/request.h"
#include "scenario/run/oracle_run.h"

namespace twinwarp {
namespace {

// MessageDifferencer crashes on map fields under ThreadSanitizer.
std::string serialize_result(const pb::RunResult& result) {
  std::string bytes;
  google::protobuf::io::StringOutputStream stream(&bytes);
  google::protobuf::io::CodedOutputStream output(&stream);
  output.SetSerializationDeterministic(true);
  EXPECT_TRUE(result.SerializeToCodedStream(&output));
  output.Trim();
  return bytes;
}

using plant::kTestStartTime;

// What-ifs from one live state, compared with SequentialEngine.
class WhatIfCase {
 public:
  static constexpr Duration kLiveDuration = 5 * kMinute;

  WhatIfCase(SharedDefinition definition, std::uint64_t seed,
             const std::vector<Reading>& live_readings,
             Duration sample_interval)
      : definition_(std::move(definition)),
        random_(seed),
        sample_interval_(sample_interval) {
    const plant::PlantModel model(definition_, seed, plant::Mode::kLive);
    start_ = plant::simulate_plant(
                 model, create_initial_snapshot(model, kTestStartTime),
                 live_readings, kTestStartTime + kLiveDuration)
                 .snapshot;
    pb::ScenarioRequest& request = *unchanged_.mutable_request();
    request.set_fork_time(start_.time);
    request.set_seed(seed);
    request.set_sample_interval(sample_interval);
    for (const int sample_count : {3, 8}) {
      request.set_horizon(sample_count * sample_interval);
      verify_run(unchanged_, baseline_, true, draw_below(16));
      baseline_ = verify_run(unchanged_, baseline_, true)->take_baseline();
    }
    auto copy = std::make_shared<Baseline>();
    for (const Baseline::Piece& piece : baseline_->get_pieces()) {
      EXPECT_TRUE(
          copy->append_piece(std::make_shared<const std::string>(*piece)).ok());
    }
    baseline_ = std::move(copy);
  }

  void verify_random_what_if() {
    pb::RunSpecification specification = unchanged_;
    specification.set_is_baseline(draw_below(6) == 0);
    pb::ScenarioRequest& request = *specification.mutable_request();
    if (draw_below(2) == 0) {
      request.set_horizon((1 + draw_below(20)) * sample_interval_ / 2);
      request.set_sample_interval((2 + draw_below(3)) * sample_interval_ / 2);
    }
    do {
      request.set_changes(draw_changes().dump());
    } while (!convert_request_changes(*definition_, request).ok());
    verify_what_if(specification);
  }

  void verify_changes(const nlohmann::json& changes) {
    pb::RunSpecification specification = unchanged_;
    pb::ScenarioRequest& request = *specification.mutable_request();
    request.set_horizon((7 + draw_below(3)) * sample_interval_);
    request.set_changes(changes.dump());
    verify_what_if(specification);
  }

  std::uint64_t full_event_count = 0;
  std::uint64_t differential_event_count = 0;
  int departure_count = 0;

 private:
  using Json = nlohmann::json;

  std::uint32_t draw_below(std::size_t limit) { return random_() % limit; }

  void verify_what_if(const pb::RunSpecification& specification) {
    SCOPED_TRACE(specification.ShortDebugString());
    full_event_count +=
        verify_run(specification, nullptr, false)->get_executed_count();
    differential_event_count +=
        verify_run(specification, baseline_, false)->get_executed_count();
  }

  Json draw_change() {
    const plant::ObjectDefinition& object =
        definition_->objects[draw_below(definition_->objects.size())];
    const Json choices = {
        {{"object", object.name}, {"stop_for", "90s"}},
        {{"object", object.name}, {"set", {{"cycle_time", "*1.5"}}}},
        {{"object", object.name}, {"set", {{"capacity", "+2"}}}},
        {{"object", object.name}, {"set", {{"count", "-1"}}}},
        {{"object", object.name}, {"remove", true}},
        {{"orders",
          {{{"id", "VIN1"}, {"sequence", 1}, {"source", object.name}}}}},
        {{"area", definition_->areas[object.area]}, {"stop_for", "1m"}}};
    Json change = choices[draw_below(choices.size())];
    change["after"] = format_duration(draw_below(3) * sample_interval_ * 2 / 3);
    return change;
  }

  Json draw_changes() {
    Json changes = Json::array({draw_change()});
    if (draw_below(3) == 0) changes.push_back(draw_change());
    const auto parts = plant::list_parts(*definition_, start_);
    if (!parts.empty() && draw_below(2) == 0) {
      changes.push_back({{"watch", parts.back().id}});
    }
    return changes;
  }

  RunProgram create_program(const pb::RunSpecification& specification) const {
    return create_kpi_program(
        std::make_shared<RunInputs>(definition_, specification),
        compress_fork(start_));
  }

  std::unique_ptr<LocalRun> verify_run(
      const pb::RunSpecification& specification, const SharedBaseline& baseline,
      bool is_recorded, int cancellation_slice = -1) {
    auto run = std::make_unique<LocalRun>(create_program(specification),
                                          baseline, is_recorded);
    for (int slice = 0; !run->run_slice(); ++slice) {
      if (slice == cancellation_slice) run->cancel_recording();
    }
    const pb::RunResult actual = run->take_result();
    EXPECT_TRUE(serialize_result(actual) ==
                serialize_result(run_oracle(create_program(specification))));
    departure_count += actual.outcome().departures_size();
    return run;
  }

  SharedDefinition definition_;
  std::mt19937_64 random_;
  Duration sample_interval_;
  Snapshot start_;
  pb::RunSpecification unchanged_;
  SharedBaseline baseline_;
};

TEST(LocalRunTest, RandomPlantsMatchSequentialEngine) {
  int departure_count = 0;
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    plant::RandomPlant random_plant(seed);
    const SharedDefinition definition = random_plant.draw_definition();
    WhatIfCase what_ifs(definition, seed,
                        random_plant.draw_readings(*definition, seed % 3 * 20,
                                                   WhatIfCase::kLiveDuration),
                        kMinute);
    for (int count = 0; count < 3; ++count) what_ifs.verify_random_what_if();
    departure_count += what_ifs.departure_count;
  }
  EXPECT_GT(departure_count, 10);
}

TEST(LocalRunTest, GeneratedPlantsMatchSequentialEngineWithFewerEvents) {
  for (std::uint64_t seed = 1; seed <= 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const SharedDefinition definition =
        plant::parse_plant(
            plant::generate_plant(
                {.object_count = 1000,
                 .lp_count = 8,
                 .seed = seed,
                 .line_coupling = seed % 2 == 0
                                      ? plant::LineCoupling::kTransfer
                                      : plant::LineCoupling::kConveyor,
                 .reader_share = seed % 4 < 2 ? 0.1 : 0,
                 .has_line_counters = seed % 4 < 2})
                .value())
            .value();
    WhatIfCase what_ifs(
        definition, seed,
        plant::GroundTruth(definition, seed + 1, kTestStartTime)
            .run_until(kTestStartTime + WhatIfCase::kLiveDuration),
        2 * kMinute);
    for (int count = 0; count < 6; ++count) what_ifs.verify_random_what_if();
    EXPECT_LT(what_ifs.differential_event_count, what_ifs.full_event_count);
  }
}

// Each leads from "entry" to "exit". All but the first read a part's label.
constexpr std::array<std::string_view, 9> kLabelSections = {
    R"({"name":"entry","type":"buffer","capacity":8,"next":["slow"]},
       {"name":"slow","type":"station","cycle_time":"12s","next":["exit"]})",
    R"({"name":"entry","type":"buffer","capacity":8,"batch_size":3,
        "next":["slow"]},
       {"name":"slow","type":"station","cycle_time":"12s","next":["exit"]})",
    R"({"name":"entry","type":"station","cycle_time":"5s","next":["exit"],
        "changeover":{"by":"color","time":"2s"}})",
    R"({"name":"entry","type":"station","cycle_time":"5s","next":["exit"],
        "changeover":{"by":"variant","time":"2s"}})",
    R"({"name":"entry","type":"station","cycle_time":"5s","next":["exit"],
        "variant_cycle_times":{"suv":"7s"}})",
    R"({"name":"entry","type":"buffer","capacity":2,"routing":"variant",
        "routes":{"suv":"side"},"next":["exit","side"]},
       {"name":"side","type":"sink"})",
    R"({"name":"entry","type":"buffer","capacity":2,"routing":"color",
        "routes":{"red":"side"},"next":["exit","side"]},
       {"name":"side","type":"sink"})",
    R"({"name":"entry","type":"station","cycle_time":"5s","next":["merge"]},
       {"name":"side","type":"source","interval":"1h","next":["merge"]},
       {"name":"merge","type":"buffer","capacity":0,"next":["exit"]})",
    R"({"name":"side","type":"source","next":["entry"]},
       {"name":"entry","type":"assembly","cycle_time":"5s","next":["exit"],
        "components":["side"],"component_variants":{"side":["suv"]}})"};

// Verifies changes of labels, which affect no time before `section`. Transfers
// separate the tiles. Returns the share of the events that were executed.
double verify_label_changes(std::string_view section,
                            std::string_view live_changes = "[]") {
  SCOPED_TRACE(fmt::format("{} {}", section, live_changes));
  const SharedDefinition definition =
      plant::unwrap_result(plant::parse_plant(plant::format_plant_file(
          R"({"name":"in","type":"source","interval":"10s","next":["first"]},
         {"name":"first","type":"transfer","capacity":20,"travel_time":"30s",
          "next":["second"]},
         {"name":"second","type":"transfer","capacity":20,"travel_time":"30s",
          "next":["entry"]},
         {"name":"exit","type":"transfer","capacity":20,"travel_time":"30s",
          "next":["out"]},
         {"name":"out","type":"sink"},)" +
              std::string(section),
          "",
          R"("variants":{"sedan":1,"suv":1},"colors":{"white":1,"red":1},)")));
  const std::vector<Reading> live_readings =
      plant::unwrap_result(plant::convert_changes(
          *definition, nlohmann::json::parse(live_changes), kTestStartTime));
  constexpr int kSeedCount = 8;
  double mean_share = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    auto changes = nlohmann::json::parse(R"([{"object":"in","set":{
        "variant_mix":{"sedan":1,"suv":3},"color_mix":{"white":3,"red":1}}}])");
    // An order also activates the tile of the home object of its ID.
    changes.push_back({{"orders",
                        {{{"id", fmt::format("V{}", seed)},
                          {"sequence", 1},
                          {"source", "in"}}}}});
    WhatIfCase what_ifs(definition, seed, live_readings, kMinute);
    what_ifs.verify_changes(changes);
    mean_share += static_cast<double>(what_ifs.differential_event_count) /
                  static_cast<double>(what_ifs.full_event_count) / kSeedCount;
  }
  return mean_share;
}

TEST(LocalRunTest, TilesThatOnlyForwardLabelsStayInactive) {
  EXPECT_LT(verify_label_changes(kLabelSections[0]), 0.9);
}

TEST(LocalRunTest, TilesThatReadLabelsMatchSequentialEngine) {
  for (const std::string_view section : kLabelSections)
    verify_label_changes(section);
  verify_label_changes(kLabelSections[0],
                       R"([{"object":"entry","set":{"batch_size":3}}])");
  verify_label_changes(kLabelSections[0], R"([{"watch":"P0-35"}])");
}

// The engine does not prefetch for smaller plants.
TEST(LocalRunTest, PrefetchedPlantsMatchSequentialEngine) {
  for (const auto coupling :
       {plant::LineCoupling::kTransfer, plant::LineCoupling::kConveyor}) {
    const std::string text =
        plant::generate_plant(
            {.object_count = 2000, .lp_count = 8, .line_coupling = coupling})
            .value();
    WhatIfCase what_ifs(plant::parse_plant(text).value(), 1, {}, 5 * kMinute);
    for (int count = 0; count < 2; ++count) what_ifs.verify_random_what_if();
  }
}

TEST(LocalRunTest, ExamplePlantMatchesSequentialEngine) {
  WhatIfCase what_ifs(
      plant::parse_plant(plant::read_example("car-plant")).value(), 1, {},
      15 * kMinute);
  for (int count = 0; count < 5; ++count) what_ifs.verify_random_what_if();
}

TEST(BaselineTest, RejectsATruncatedPiece) {
  BaselineWriter writer(Tiling{.object_tiles = {0, 0}});
  std::string piece = *writer.take_baseline()->get_pieces().at(0);
  piece.pop_back();

  EXPECT_TRUE(absl::IsDataLoss(
      Baseline().append_piece(std::make_shared<const std::string>(piece))));
}

}  // namespace
}  // namespace twinwarp
