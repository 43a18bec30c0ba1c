#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/phold_processes.h"
#include "kernel/sequential_engine.h"
#include "kernel/threaded_engine.h"
#include "phold/phold_model.h"

namespace twinwarp {
namespace {

constexpr std::uint64_t kMaxPendingEventCount = 50'000'000;
constexpr WorkerIndex kMaxWorkerCount = 256;
constexpr double kMaxSeconds = 1e9;

struct PholdArguments {
  PholdParameters parameters;
  double lookahead_seconds = 0.1;
  double end_seconds = 100;
  WorkerIndex thread_count = 0;
  WorkerIndex process_count = 0;
  TimeWarpOptions options;
  bool prints_json = false;
};

template <typename Engine>
PholdResult time_engine(Engine& engine, Time end_time) {
  const auto start_time = std::chrono::steady_clock::now();
  engine.run_until(end_time);
  const std::chrono::duration<double> elapsed =
      std::chrono::steady_clock::now() - start_time;
  return {.digest = compute_digest(engine.take_snapshot()),
          .wall_seconds = elapsed.count()};
}

void validate_arguments(const PholdArguments& arguments) {
  const PholdParameters& parameters = arguments.parameters;
  // CLI::Range accepts NaN.
  for (const auto& [name, value] :
       {std::pair("--remote", parameters.remote_probability),
        std::pair("--lookahead", arguments.lookahead_seconds),
        std::pair("--end", arguments.end_seconds)}) {
    if (std::isnan(value)) {
      throw CommandError(fmt::format("{}: nan is not a number", name));
    }
  }
  if (std::uint64_t{parameters.object_count} * parameters.events_per_object >
      kMaxPendingEventCount) {
    throw CommandError(
        fmt::format("--objects {} times --events-per-object {} exceeds the "
                    "limit of {} events",
                    parameters.object_count, parameters.events_per_object,
                    kMaxPendingEventCount));
  }
}

PholdResult run_phold(const PholdArguments& arguments) {
  PholdParameters parameters = arguments.parameters;
  parameters.lookahead = std::llround(arguments.lookahead_seconds * kSecond);
  const Time end_time = std::llround(arguments.end_seconds * kSecond);
  const PholdModel model(parameters);
  if (arguments.process_count > 0) {
    return run_phold_processes(model, end_time, arguments.process_count,
                               arguments.options);
  }
  if (arguments.thread_count > 0) {
    ThreadedEngine engine(model, create_initial_snapshot(model, 0),
                          model.partition_objects(arguments.thread_count),
                          arguments.thread_count, arguments.options);
    PholdResult result = time_engine(engine, end_time);
    result.statistics = engine.get_statistics();
    return result;
  }
  SequentialEngine engine(model, create_initial_snapshot(model, 0));
  PholdResult result = time_engine(engine, end_time);
  result.statistics.committed_count = engine.get_event_count();
  return result;
}

void print_result(const PholdResult& result, bool prints_json) {
  const TimeWarpStatistics& statistics = result.statistics;
  if (prints_json) {
    const nlohmann::ordered_json json = {
        {"digest", format_digest(result.digest)},
        {"event_count", statistics.committed_count},
        {"wall_seconds", result.wall_seconds},
        {"rolled_back_count", statistics.rolled_back_count},
        {"remote_anti_message_count", statistics.remote_anti_message_count}};
    fmt::print("{}\n", json.dump());
    return;
  }
  fmt::print(
      "{} events in {:.3f} s ({:.1f} million/s), {} rolled back, digest {}\n",
      statistics.committed_count, result.wall_seconds,
      static_cast<double>(statistics.committed_count) / result.wall_seconds /
          1e6,
      statistics.rolled_back_count, format_digest(result.digest));
}

void add_phold_options(CLI::App& command, PholdArguments& arguments) {
  PholdParameters& parameters = arguments.parameters;
  command.option_defaults()->always_capture_default();
  command.add_option("--objects", parameters.object_count, "Number of objects")
      ->check(CLI::Range(std::uint64_t{1}, kMaxPendingEventCount));
  command
      .add_option("--events-per-object", parameters.events_per_object,
                  "Initial events of each object")
      ->check(CLI::Range(1U, kMaxSendsPerInstant));
  command
      .add_option("--remote", parameters.remote_probability,
                  "Probability of sending to a random object")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--lookahead", arguments.lookahead_seconds,
                  "Added to each exponential delay, whose mean is 1")
      ->check(CLI::Range(0.0, kMaxSeconds));
  command.add_option("--end", arguments.end_seconds, "Simulated end time")
      ->check(CLI::Range(0.0, kMaxSeconds));
  command.add_option("--seed", parameters.seed, "Random seed");
  command.option_defaults()->always_capture_default(false);
  CLI::Option* threads = command
                             .add_option("--threads", arguments.thread_count,
                                         "Run Time Warp on this many threads")
                             ->check(CLI::Range(1U, kMaxWorkerCount));
  command
      .add_option("--processes", arguments.process_count,
                  "Run Time Warp in this many processes over TCP")
      ->check(CLI::Range(1U, kMaxWorkerCount))
      ->excludes(threads);
  command.add_flag("--aggressive-cancellation",
                   arguments.options.cancels_aggressively,
                   "Cancel the outputs of an undone event at once");
  command.add_flag("--json", arguments.prints_json, "Print one JSON object");
}

}  // namespace

void add_bench_commands(CLI::App& app) {
  CLI::App* bench = app.add_subcommand("bench", "Run a benchmark");
  bench->require_subcommand(1);
  CLI::App* phold = bench->add_subcommand(
      "phold", "Time the PHOLD model, by default on the sequential engine");
  const auto arguments = std::make_shared<PholdArguments>();
  add_phold_options(*phold, *arguments);
  phold->callback([arguments] {
    validate_arguments(*arguments);
    print_result(run_phold(*arguments), arguments->prints_json);
  });
}

}  // namespace twinwarp
