#include "cli/what_if_report.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "scenario/metrics.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// Escapes control characters, which a terminal would interpret.
std::string format_text(const json& value) {
  if (!value.is_string()) return "-";
  const std::string quoted = value.dump();
  return quoted.substr(1, quoted.size() - 2);
}

std::string format_estimate(const json& estimate) {
  if (estimate["mean"].is_null()) return "-";
  const double mean = estimate["mean"];
  const double half_width =
      estimate["high"].is_null() ? 0 : estimate["high"].get<double>() - mean;
  const int precision = std::abs(mean) + half_width >= 10 ? 1 : 3;
  const std::string text = fmt::format("{:.{}f}", mean, precision);
  return estimate["high"].is_null()
             ? text
             : fmt::format("{} +/- {:.{}f}", text, half_width, precision);
}

std::string format_probability(const json& estimate) {
  return fmt::format("{:.0f}% ({:.0f}% to {:.0f}%)",
                     100 * estimate["probability"].get<double>(),
                     100 * estimate["low"].get<double>(),
                     100 * estimate["high"].get<double>());
}

std::string format_departure(const json& departure) {
  return fmt::format("at {} through {}, with probability {}",
                     format_text(departure["time"]["mean"]),
                     format_text(departure["object"]),
                     format_probability(departure));
}

std::string format_bottleneck(const json& bottleneck) {
  return format_text(bottleneck["object"]);
}

// Appends the baseline's value if there is one.
std::string format_pair(const json& value, std::string (*format)(const json&)) {
  return value.contains("baseline")
             ? fmt::format("{}; baseline: {}\n", format(value),
                           format(value["baseline"]))
             : format(value) + '\n';
}

std::string format_kpi_table(const std::string& title, const json& scope) {
  const bool has_baseline = scope["job_count"].contains("baseline");
  std::string text = fmt::format("{:<18} {:>22}", title, "scenario");
  if (has_baseline)
    text += fmt::format(" {:>22} {:>22}", "baseline", "difference");
  for (const std::string_view name : kMetricNames) {
    const json& kpi = scope[std::string(name)];
    text += fmt::format("\n{:<18} {:>22}", name, format_estimate(kpi));
    if (!has_baseline) continue;
    text += fmt::format(" {:>22} {:>22}", format_estimate(kpi["baseline"]),
                        format_estimate(kpi["difference"]));
  }
  return text +
         "\nbottleneck: " + format_pair(scope["bottleneck"], format_bottleneck);
}

std::string format_findings(const json& result) {
  std::string text;
  if (result.contains("target")) {
    text += "target met with probability " +
            format_pair(result["target"], format_probability);
  }
  for (const auto& area : result["areas"].items()) {
    for (const std::string state : {"starved", "blocked"}) {
      const json time = area.value().value(state + "_from", json());
      if (time.is_null()) continue;
      text += fmt::format("{} is {} from {}\n", format_text(area.key()), state,
                          format_text(time));
    }
  }
  for (const json& departure : result["departures"]) {
    text += fmt::format("{} leaves {}", format_text(departure["id"]),
                        format_pair(departure, format_departure));
  }
  for (const json& run : result["runs"]) {
    for (const json& cycle : run["deadlocks"]) {
      text += fmt::format("deadlock with seed {}: {}\n", run["seed"].dump(),
                          cycle.dump());
    }
  }
  return text;
}

}  // namespace

std::string format_what_if(const json& scenario) {
  std::string text =
      fmt::format("scenario {}: {} (speculative)\n",
                  format_text(scenario["id"]), format_text(scenario["status"]));
  const json& result = scenario["result"];
  if (result.is_null()) return text;
  const json& area = result["series"]["area"];
  return text +
         fmt::format("from {} for {}; replications: {} of {}\n",
                     format_text(result["from"]),
                     format_text(scenario["request"]["horizon"]),
                     result["replication_count"].dump(),
                     scenario["request"]["replications"].dump()) +
         (area.is_null()
              ? format_kpi_table("plant", result["plant"])
              : format_kpi_table(format_text(area),
                                 result["areas"][area.get<std::string>()])) +
         format_findings(result);
}

std::string format_what_if_list(const json& list) {
  std::string text;
  for (const json& scenario : list["scenarios"]) {
    text += fmt::format(
        "{}  {:<9}  {:.19}Z  {}  {}\n", format_text(scenario["id"]),
        format_text(scenario["status"]), format_text(scenario["submitted_at"]),
        format_text(scenario["request"]["planner"]),
        format_text(scenario["request"]["name"]));
  }
  return text;
}

std::string format_what_if_progress(const json& scenario) {
  std::string line =
      fmt::format("{} {:.0f}%", format_text(scenario["status"]),
                  10 * std::floor(10 * scenario["progress"].get<double>()));
  const json& result = scenario["result"];
  if (result.is_null()) return line;
  return line + fmt::format("; jobs_per_hour={} after {} replications",
                            format_estimate(result["plant"]["jobs_per_hour"]),
                            result["replication_count"].dump());
}

}  // namespace twinwarp
