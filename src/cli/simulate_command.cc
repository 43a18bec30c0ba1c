#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "base/files.h"
#include "cli/command.h"
#include "cli/connector_options.h"
#include "cli/json_file.h"
#include "cli/live_input.h"
#include "formats/readings_file.h"
#include "model/resumption_event.h"
#include "plant/changes/changes.h"
#include "plant/definition/parameters.h"
#include "plant/definition/sensors.h"
#include "plant/estimation/failure_factors.h"
#include "plant/file/plant_file.h"
#include "plant/kpi/deadlock.h"
#include "plant/kpi/kpi.h"
#include "plant/kpi/observed_time.h"
#include "plant/kpi/parts.h"
#include "plant/kpi/state_json.h"
#include "plant/kpi/undetermined.h"
#include "plant/model/simulation.h"
#include "plant/orders/orders.h"

namespace twinwarp {
namespace {

using Json = nlohmann::json;

struct SimulateArguments {
  std::string plant_path;
  std::string duration;
  // A Monday.
  std::string start = "2027-01-04T06:00:00Z";
  std::uint64_t seed = 1;
  std::size_t thread_count = 0;
  std::string readings_path;
  ReadingsFileOptions readings_format;
  std::string changes_path;
  std::string orders_path;
  std::string samples_path;
  Duration sample_interval = kHour;
  // Of the forecast from each sample.
  std::uint32_t replication_count = 0;
  std::string parameters = "estimated";
  bool prints_json = false;
};

template <typename Result>
Result get_option(std::string_view option, absl::StatusOr<Result> result) {
  if (result.ok()) return *std::move(result);
  throw CommandError(
      fmt::format("{}: {}", option, std::string(result.status().message())));
}

// Sets `counts` to what became of the file's values.
std::vector<Reading> load_valid_readings(
    const plant::PlantDefinition& definition,
    const SimulateArguments& arguments, Time start_time, Time end_time,
    Json& counts) {
  const std::string& path = arguments.readings_path;
  ReadingsFile file = get_or_throw(
      load_plant_readings(path, definition, arguments.readings_format));
  std::vector<Reading>& readings = file.readings;
  if (!readings.empty() && readings.front().time <= start_time) {
    throw CommandError(fmt::format(
        "{}: reading at {}: sensor \"{}\": time must be after --start {}", path,
        format_time(readings.front().time),
        plant::get_sensor_name(definition, readings.front().sensor),
        format_time(start_time)));
  }
  const std::size_t unused_count =
      readings.end() -
      std::ranges::upper_bound(readings, end_time, {}, &Reading::time);
  if (unused_count > 0) {
    fmt::print(stderr,
               "simulate: warning: {}: {} of {} readings are after the end of "
               "the run at {}; the last is at {}\n",
               path, unused_count, readings.size(), format_time(end_time),
               format_time(readings.back().time));
  }
  for (const std::string& warning : file.warnings)
    fmt::print(stderr, "simulate: warning: {}: {}\n", path, warning);
  for (const auto& [rule, count] : file.ignored.get_counts_by_rule()) {
    fmt::print(stderr, "simulate: {}: ignored {}: {}\n", path, count, rule);
  }
  counts = {{"applied", readings.size() - unused_count},
            {"after_end", unused_count},
            {"duplicates", file.duplicate_count},
            {"ignored", file.ignored.get_total_count()},
            {"ignored_by_rule", file.ignored.get_counts_by_rule()}};
  return std::move(readings);
}

std::vector<Reading> load_changes(const plant::PlantDefinition& definition,
                                  const SimulateArguments& arguments,
                                  Time start_time) {
  Json changes = arguments.changes_path.empty()
                     ? Json::array()
                     : read_json_file(arguments.changes_path);
  std::string paths = arguments.changes_path;
  if (!arguments.orders_path.empty() && changes.is_array()) {
    changes.push_back({{"orders", read_orders_file(arguments.orders_path)}});
    paths += (paths.empty() ? "" : " and ") + arguments.orders_path;
  }
  return get_option(paths,
                    plant::convert_changes(definition, changes, start_time));
}

// Makes each source of the initial `snapshot` wait for the orders that
// `changes` have in the first instant.
void hold_ordered_sources(const plant::PlantModel& model,
                          std::span<const Reading> changes,
                          Snapshot& snapshot) {
  std::set<ObjectIndex> sources;
  for (const Reading& change : changes) {
    if (change.time == snapshot.time + 1 &&
        plant::get_parameter(change.sensor) == plant::Parameter::kOrder)
      sources.insert(plant::get_parameter_object(change.sensor));
  }
  if (sources.empty()) return;
  edit_states(model, snapshot, [&](plant::Step& step) {
    if (sources.contains(step.get_index())) plant::hold_first_part(step);
  });
}

Json list_deadlocks(const plant::PlantDefinition& definition,
                    const Snapshot& snapshot) {
  Json deadlocks = Json::array();
  for (const auto& cycle : plant::find_deadlocks(
           definition, plant::list_waits(definition, snapshot))) {
    Json& names = deadlocks.emplace_back();
    for (const ObjectIndex object : cycle)
      names.push_back(definition.objects[object].name);
  }
  return deadlocks;
}

// The counters at the start of a run, from which its KPIs are measured.
class KpiOrigin {
 public:
  KpiOrigin(const plant::PlantModel& model, const Snapshot& snapshot)
      : definition_(model.get_definition()),
        totals_(plant::count_kpis(definition_, snapshot)) {
    if (model.get_mode() == plant::Mode::kLive)
      observed_times_ = plant::count_observed_times(definition_, snapshot, {});
  }

  Json describe_kpis_until(const Snapshot& snapshot) const {
    Json kpis = convert_to_json(
        definition_,
        derive_kpi_report(definition_, totals_,
                          plant::count_kpis(definition_, snapshot)));
    if (observed_times_) {
      plant::add_observed_shares(
          definition_, *observed_times_,
          plant::count_observed_times(definition_, snapshot, {}), kpis);
    }
    return kpis;
  }

 private:
  const plant::PlantDefinition& definition_;
  const plant::KpiTotals totals_;
  // Only a replay of --readings has them.
  std::optional<plant::ObservedTimes> observed_times_;
};

Json describe_result(const plant::PlantDefinition& definition,
                     const KpiOrigin& origin,
                     const plant::SimulationResult& result) {
  const Snapshot& snapshot = result.snapshot;
  const plant::PartTotals parts = plant::count_parts(definition, snapshot);
  Json departures = Json::array();
  for (const plant::Departure& departure :
       plant::list_departures(definition, snapshot)) {
    departures.push_back({{"id", departure.id},
                          {"object", definition.objects[departure.object].name},
                          {"time", format_time(departure.time)}});
  }
  return {{"digest", format_digest(compute_digest(snapshot))},
          {"time", format_time(snapshot.time)},
          {"event_count", result.event_count},
          {"rolled_back_count", result.rolled_back_count},
          {"handoff_count", parts.handoff_count},
          {"discrepancy_count", parts.discrepancy_count},
          {"unaccounted_count", plant::count_unaccounted_parts(snapshot)},
          {"failed_object_count", parts.failed_object_count},
          {"parts", convert_to_json(parts)},
          {"kpis", origin.describe_kpis_until(snapshot)},
          {"departures", departures},
          {"deadlocks", list_deadlocks(definition, snapshot)}};
}

Json describe_sample(const plant::PlantDefinition& definition,
                     const KpiOrigin& origin,
                     const plant::SimulationResult& result) {
  Json sample = describe_result(definition, origin, result);
  Json& locations = sample["locations"] = Json::array();
  for (const plant::PartLocation& location :
       plant::list_parts(definition, result.snapshot)) {
    locations.push_back(convert_to_json(definition, location));
  }
  return sample;
}

// Returns the jobs of each replication of a what-if with the --changes.
Json forecast_job_counts(const plant::PlantModel& live,
                         const Snapshot& snapshot,
                         const SimulateArguments& arguments) {
  const plant::PlantDefinition& definition = live.get_definition();
  const std::vector<Reading> changes =
      load_changes(definition, arguments, snapshot.time);
  const std::int64_t start_count =
      plant::count_kpis(definition, snapshot).plant.job_count;
  Json counts = Json::array();
  for (std::uint32_t index = 0; index < arguments.replication_count; ++index) {
    const plant::PlantModel model(live.share_definition(),
                                  live.get_seed() + index,
                                  plant::Mode::kForecast);
    std::vector<Reading> readings = plant::create_fork_readings(
        definition, snapshot, arguments.parameters == "estimated");
    plant::enable_failure_factors(model.get_seed(), live.get_seed(), readings);
    std::ranges::copy(changes, std::back_inserter(readings));
    std::ranges::stable_sort(readings, {}, &Reading::time);
    const plant::SimulationResult result =
        plant::simulate_plant(model, snapshot, readings,
                              snapshot.time + arguments.sample_interval, 0);
    counts.push_back(
        plant::count_kpis(definition, result.snapshot).plant.job_count -
        start_count);
  }
  return counts;
}

// Continues `result` through `end_time`, and consumes the `inputs` until then.
void advance_simulation(const plant::PlantModel& model, Time end_time,
                        std::size_t thread_count,
                        std::span<const Reading>& inputs,
                        plant::SimulationResult& result) {
  const auto later_inputs = std::ranges::partition_point(
      inputs, [&](const Reading& input) { return input.time <= end_time; });
  plant::SimulationResult step = plant::simulate_plant(
      model, std::move(result.snapshot), {inputs.begin(), later_inputs},
      end_time, thread_count);
  inputs = {later_inputs, inputs.end()};
  step.event_count += result.event_count;
  step.rolled_back_count += result.rolled_back_count;
  result = std::move(step);
}

// Like advance_simulation, but writes a line to the file of --samples after
// each --sample-interval and at `end_time`.
void sample_simulation(const plant::PlantModel& model, Time end_time,
                       const SimulateArguments& arguments,
                       std::span<const Reading>& inputs,
                       plant::SimulationResult& result) {
  if (arguments.sample_interval <= 0) {
    throw CommandError(fmt::format("--sample-interval={} must be positive",
                                   format_duration(arguments.sample_interval)));
  }
  const plant::PlantDefinition& definition = model.get_definition();
  const KpiOrigin origin(model, result.snapshot);
  const Time start_time = result.snapshot.time;
  const auto initial_flows =
      plant::list_flow_samples(definition, result.snapshot);
  std::ofstream file(arguments.samples_path);
  while (file && result.snapshot.time < end_time) {
    const Time time = result.snapshot.time;
    advance_simulation(
        model, time + std::min(arguments.sample_interval, end_time - time),
        arguments.thread_count, inputs, result);
    Json sample = describe_sample(definition, origin, result);
    if (!arguments.readings_path.empty())
      sample["kpis"].update(plant::describe_undetermined_values(
          definition, start_time, initial_flows,
          plant::list_flow_samples(definition, result.snapshot)));
    if (arguments.replication_count > 0) {
      sample["forecast_job_counts"] =
          forecast_job_counts(model, result.snapshot, arguments);
    }
    file << sample << '\n';
  }
  if (!file.flush()) {
    throw_if_error(get_file_error("write --samples", arguments.samples_path));
  }
}

void print_fields(const Json& fields) {
  for (const auto& item : fields.items()) {
    const Json& value = item.value();
    if (value.is_number_float()) {
      fmt::print("{:<20} {:.3f}\n", item.key(), value.get<double>());
    } else if (!value.is_object() && !value.empty()) {
      fmt::print("{:<20} {}\n", item.key(),
                 value.is_string() ? value.get<std::string>() : value.dump());
    }
  }
}

void run_simulate(const SimulateArguments& arguments) {
  const Time start_time = get_option("--start", parse_time(arguments.start));
  const Duration duration =
      get_option("--duration", parse_duration(arguments.duration));
  if (start_time < 0 || start_time > kMaxTime / 2) {
    throw CommandError(fmt::format(
        "--start: \"{}\" is not in the years 1970 to 2115", arguments.start));
  }
  if (duration > plant::kMaxDuration) {
    throw CommandError(
        fmt::format("--duration: \"{}\" exceeds 10 years", arguments.duration));
  }
  if (!arguments.readings_path.empty() && !arguments.changes_path.empty() &&
      arguments.replication_count == 0)
    throw CommandError(
        "--changes excludes --readings, unless --forecast-replications is "
        "given");
  const auto definition = get_option(
      arguments.plant_path,
      plant::parse_plant(get_or_throw(read_file(arguments.plant_path))));
  Json reading_counts;
  const std::vector<Reading> inputs =
      arguments.readings_path.empty()
          ? load_changes(*definition, arguments, start_time)
          : load_valid_readings(*definition, arguments, start_time,
                                start_time + duration, reading_counts);
  const plant::PlantModel model(definition, arguments.seed,
                                arguments.readings_path.empty()
                                    ? plant::Mode::kForecast
                                    : plant::Mode::kLive);
  plant::SimulationResult result = {create_initial_snapshot(model, start_time)};
  if (arguments.readings_path.empty())
    hold_ordered_sources(model, inputs, result.snapshot);
  const KpiOrigin origin(model, result.snapshot);

  const auto begin = std::chrono::steady_clock::now();
  std::span<const Reading> remaining_inputs = inputs;
  if (arguments.samples_path.empty()) {
    advance_simulation(model, start_time + duration, arguments.thread_count,
                       remaining_inputs, result);
  } else {
    sample_simulation(model, start_time + duration, arguments, remaining_inputs,
                      result);
  }
  const std::chrono::duration<double> wall_time =
      std::chrono::steady_clock::now() - begin;

  Json report = describe_result(*definition, origin, result);
  report["wall_seconds"] = wall_time.count();
  if (!reading_counts.is_null()) report["readings"] = reading_counts;
  for (const ObjectState& state : result.snapshot.objects) {
    if (Json estimates =
            plant::list_estimates(*definition, state.object, state.bytes);
        !estimates.empty()) {
      report["estimates"][definition->objects[state.object].name] =
          std::move(estimates);
    }
  }
  if (arguments.prints_json) {
    std::cout << report << '\n';
    return;
  }
  print_fields(report);
  print_fields(report["parts"]);
  print_fields(report["kpis"]["plant"]);
  print_fields(reading_counts);
}

}  // namespace

void add_simulate_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("simulate", "Run a plant file in this process");
  const auto arguments = std::make_shared<SimulateArguments>();
  command.add_option("plant", arguments->plant_path, "Plant file")->required();
  command
      .add_option("--duration", arguments->duration,
                  "Simulated time, such as 8h")
      ->required();
  command.add_option("--seed", arguments->seed, "Seed of the random streams")
      ->capture_default_str();
  command
      .add_option(
          "--threads", arguments->thread_count,
          "Use Time Warp on this many threads, not the sequential engine")
      ->check(CLI::Range(1, 256));
  CLI::Option* const start =
      command
          .add_option("--start", arguments->start, "Start time of the plant")
          ->capture_default_str();
  CLI::Option* const readings =
      command
          .add_option("--readings", arguments->readings_path,
                      "Replay these readings, as the live twin would")
          ->needs(start);
  add_readings_file_options(command, arguments->readings_format);
  command.add_option("--changes", arguments->changes_path,
                     "JSON file with an array of what-if changes; with "
                     "--readings, those of each forecast");
  command
      .add_option("--orders", arguments->orders_path,
                  "CSV or JSON file of orders to build")
      ->excludes(readings);
  CLI::Option* const samples = command.add_option(
      "--samples", arguments->samples_path,
      "Write the result so far and each part's location as JSON Lines");
  add_duration_option(command, "--sample-interval", arguments->sample_interval,
                      "Simulated time between those lines")
      ->needs(samples);
  CLI::Option* const forecast =
      command
          .add_option("--forecast-replications", arguments->replication_count,
                      "From each sample, forecast the jobs until the next")
          ->check(CLI::Range(1, 200))
          ->needs(samples, readings);
  command
      .add_option("--parameters", arguments->parameters, "Of those forecasts")
      ->check(CLI::IsMember({"estimated", "modeled"}))
      ->capture_default_str()
      ->needs(forecast);
  command.add_flag("--json", arguments->prints_json, "Print one JSON object");
  command.callback([arguments] { run_simulate(*arguments); });
}

}  // namespace twinwarp
