#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <map>
#include <string>

#include "simulator/seed_runner.h"

int main(int argc, char** argv) {
  using twinwarp::simulator::Profile;
  using twinwarp::simulator::TraceLevel;
  const std::map<std::string, TraceLevel> trace_levels = {
      {"faults", TraceLevel::kFaults},
      {"clients", TraceLevel::kClients},
      {"messages", TraceLevel::kMessages}};

  twinwarp::simulator::SeedRunOptions options;
  CLI::App app("Runs twinwarp nodes under simulated faults",
               "twinwarp_simulator");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.simulation.seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Seeds that run at once")
      ->check(CLI::Range(1, 256));
  app.add_option("--max-failures", options.max_failure_count,
                 "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--cpu-limit", options.cpu_limit_seconds,
                 "Seconds of CPU time after which a seed fails")
      ->check(CLI::PositiveNumber);
  app.add_option("--nodes", options.simulation.node_count,
                 "The number of nodes; by default from 5 to 12")
      ->check(CLI::Range(5, 10'000));
  app.add_flag("--zones", options.simulation.has_zones,
               "Give the nodes zones, and also lose whole zones");
  std::map<std::string, Profile> profiles;
  for (const char* name : twinwarp::simulator::kProfileNames)
    profiles.emplace(name, static_cast<Profile>(profiles.size()));
  std::string profile;
  app.add_option("--profile", profile, "Give all seeds this kind of faults")
      ->check(CLI::IsMember(profiles))
      ->excludes("--nodes", "--zones");
  std::string trace_level;
  app.add_option("--trace", trace_level, "Print a trace at this level")
      ->check(CLI::IsMember(trace_levels));
  CLI11_PARSE(app, argc, argv);
  if (!profile.empty()) options.simulation.profile = profiles.at(profile);
  if (!trace_level.empty()) {
    options.simulation.trace_level = trace_levels.at(trace_level);
  }
  return twinwarp::simulator::run_seeds(options) ? 0 : 1;
}
