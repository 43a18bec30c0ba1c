// Measures the CPU time of what-if runs of 8 h on one core, and checks that all
// ways to compute a run agree.
// Usage: run_benchmark PLANT_FILE [CHANGE_COUNT]

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <ctime>
#include <nlohmann/json.hpp>
#include <random>

#include "base/check.h"
#include "base/files.h"
#include "plant/file/plant_file.h"
#include "plant/model/simulation.h"
#include "scenario/run/local_run.h"
#include "scenario/run/oracle_run.h"

namespace twinwarp {
namespace {

double get_cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

class RunBenchmark {
 public:
  explicit RunBenchmark(SharedDefinition definition)
      : definition_(std::move(definition)) {
    constexpr Time kMondayMorning = 1'799'042'400 * kSecond;
    const plant::PlantModel model(definition_, 1, plant::Mode::kForecast);
    const Snapshot start =
        plant::simulate_plant(model,
                              create_initial_snapshot(model, kMondayMorning),
                              {}, kMondayMorning + kHour)
            .snapshot;
    fork_ = compress_fork(start);
    pb::ScenarioRequest& request = *specification_.mutable_request();
    request.set_fork_time(start.time);
    request.set_seed(2);
    request.set_horizon(8 * kHour);
    request.set_sample_interval(15 * kMinute);
  }

  void measure_baseline() {
    const double start_seconds = get_cpu_seconds();
    const pb::RunResult expected = run_oracle(create_program());
    fmt::print("sequential engine: {:.3f} s, {} events, {} hand-offs\n",
               get_cpu_seconds() - start_seconds,
               expected.outcome().event_count(),
               get_part_totals(expected.outcome()).handoff_count -
                   plant::count_parts(*definition_, decompress_fork(fork_))
                       .handoff_count);
    fmt::print("full: {:.3f} s\n", measure_run(nullptr, false));
    check_result(expected);
    fmt::print("recorded: {:.3f} s\n", measure_run(nullptr, true));
    check_result(expected);
    const Tiling& tiling = baseline_->get_recording().tiling;
    fmt::print("baseline: {} KiB, {} tiles, lookahead {}\n",
               baseline_->get_size_bytes() >> 10, tiling.tile_groups.size(),
               format_duration(tiling.lookahead));
    fmt::print("differential, no change: {:.3f} s\n",
               measure_run(baseline_, false));
    check_result(expected);
  }

  // Applies `change` to random stations, or to their areas.
  void measure_changes(const std::string& selector, nlohmann::json change,
                       int change_count) {
    const std::string label = selector + " " + change.dump();
    double total_seconds = 0;
    double max_seconds = 0;
    double total_share = 0;
    for (int count = 0; count < change_count; ++count) {
      const plant::ObjectDefinition& station = draw_station();
      change[selector] =
          selector == "area" ? definition_->areas[station.area] : station.name;
      specification_.mutable_request()->set_changes("[" + change.dump() + "]");
      const double seconds = measure_run(baseline_, false);
      total_seconds += seconds;
      max_seconds = std::max(max_seconds, seconds);
      total_share += executed_share_;
    }
    fmt::print(
        "differential, {}: mean {:.3f} s, max {:.3f} s, {:.1f}% of events\n",
        label, total_seconds / change_count, max_seconds,
        100 * total_share / change_count);
    check_result(run_oracle(create_program()));
  }

 private:
  RunProgram create_program() const {
    return create_kpi_program(
        std::make_shared<RunInputs>(definition_, specification_), fork_);
  }

  const plant::ObjectDefinition& draw_station() {
    while (true) {
      const plant::ObjectDefinition& object =
          definition_->objects[random_() % definition_->objects.size()];
      if (object.type == plant::ObjectType::kStation) return object;
    }
  }

  double measure_run(SharedBaseline baseline, bool is_recorded) {
    const double start_seconds = get_cpu_seconds();
    auto run = std::make_unique<LocalRun>(create_program(), std::move(baseline),
                                          is_recorded);
    while (!run->run_slice()) {
    }
    result_ = run->take_result();
    executed_share_ = static_cast<double>(run->get_executed_count()) /
                      static_cast<double>(result_.outcome().event_count());
    if (is_recorded) baseline_ = run->take_baseline();
    run.reset();
    return get_cpu_seconds() - start_seconds;
  }

  void check_result(const pb::RunResult& expected) const {
    TWINWARP_CHECK(
        google::protobuf::util::MessageDifferencer::Equals(expected, result_));
  }

  SharedDefinition definition_;
  Fork fork_;
  pb::RunSpecification specification_;
  std::mt19937_64 random_{1};
  SharedBaseline baseline_;
  // Of the last measure_run.
  pb::RunResult result_;
  double executed_share_ = 0;
};

}  // namespace
}  // namespace twinwarp

int main(int argument_count, char** arguments) {
  if (argument_count < 2) {
    fmt::print(stderr, "usage: run_benchmark PLANT_FILE [CHANGE_COUNT]\n");
    return 2;
  }
  const int change_count = argument_count > 2 ? std::stoi(arguments[2]) : 10;
  twinwarp::RunBenchmark benchmark(
      twinwarp::plant::parse_plant(twinwarp::read_file(arguments[1]).value())
          .value());
  benchmark.measure_baseline();
  if (change_count <= 0) return 0;
  benchmark.measure_changes("object", {{"stop_for", "30m"}}, change_count);
  benchmark.measure_changes("object", {{"set", {{"cycle_time", "*1.2"}}}},
                            change_count);
  benchmark.measure_changes("area", {{"stop_for", "30m"}}, change_count);
}
