#include "cli/what_if_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <nlohmann/json.hpp>

#include "absl/time/time.h"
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

// Truncates the times in `value` to seconds and converts them to `zone`.
void localize_times(json& value, absl::TimeZone zone) {
  constexpr std::array kTimeFields = {
      "from", "to",  "starved_from", "blocked_from", "left_at",
      "mean", "p10", "p50",          "p90",          "due"};
  for (const auto& field : value.items()) {
    json& child = field.value();
    absl::Time time;
    if (child.is_structured()) {
      localize_times(child, zone);
    } else if (child.is_string() &&
               std::count(kTimeFields.begin(), kTimeFields.end(), field.key()) >
                   0 &&
               absl::ParseTime(absl::RFC3339_full, child.get<std::string>(),
                               &time, nullptr)) {
      child = absl::FormatTime(absl::RFC3339_sec, time, zone);
    }
  }
}

// Omits the sign of a value that rounds to zero.
std::string format_number(double value, int precision) {
  const bool is_zero = std::abs(value) * std::pow(10, precision) <= 0.5;
  return fmt::format("{:.{}f}", is_zero ? 0 : value, precision);
}

std::string format_estimate(const json& estimate) {
  if (estimate["mean"].is_null()) return "-";
  const double mean = estimate["mean"];
  const double half_width =
      estimate["high"].is_null() ? 0 : estimate["high"].get<double>() - mean;
  const int precision = std::abs(mean) + half_width >= 10 ? 1 : 3;
  const std::string text = format_number(mean, precision);
  return estimate["high"].is_null()
             ? text
             : fmt::format("{} +/- {:.{}f}", text, half_width, precision);
}

std::string format_percentiles(const json& estimate) {
  if (estimate.value("p50", json()).is_null()) return "-";
  const std::array<double, 3> values = {estimate["p10"], estimate["p50"],
                                        estimate["p90"]};
  const double magnitude = std::max(-values.front(), values.back());
  const int precision = magnitude >= 10 ? 1 : 3;
  std::array<std::string, 3> texts;
  std::ranges::transform(values, texts.begin(), [&](double value) {
    return format_number(value, magnitude >= 100 ? 0 : precision);
  });
  return fmt::to_string(fmt::join(texts, " / "));
}

std::string format_probability(const json& estimate) {
  return fmt::format("{:.0f}% ({:.0f}% to {:.0f}%)",
                     100 * estimate["probability"].get<double>(),
                     100 * estimate["low"].get<double>(),
                     100 * estimate["high"].get<double>());
}

std::string format_departure(const json& departure) {
  const json& time = departure["time"];
  if (time["mean"].is_null()) return "in no run within the simulated time";
  std::string text = fmt::format(
      "at {} through {}, with probability {}", format_text(time["mean"]),
      format_text(departure["object"]), format_probability(departure));
  for (const std::string name : {"p10", "p90"}) {
    if (const json value = time.value(name, json()); !value.is_null())
      text += fmt::format(", {} {}", name, format_text(value));
  }
  return text;
}

// Marks one that the runs do not separate from other stations.
std::string format_bottleneck(const json& bottleneck) {
  const std::size_t count = bottleneck.value("candidates", json()).size();
  if (bottleneck["object"].is_null() && count > 0) return "undetermined";
  return format_text(bottleneck["object"]) + (count > 1 ? " (uncertain)" : "");
}

std::string format_bottleneck_candidates(const json& bottleneck) {
  constexpr std::size_t kMaxNameCount = 10;
  const json names = bottleneck.value("candidates", json::array());
  if (names.size() < (bottleneck["object"].is_null() ? 1U : 2U)) return "";
  std::string text = "any of these may gain most: " + format_text(names[0]);
  for (std::size_t index = 1; index < std::min(names.size(), kMaxNameCount);
       ++index)
    text += ", " + format_text(names[index]);
  if (names.size() > kMaxNameCount)
    text += fmt::format(" and {} more", names.size() - kMaxNameCount);
  return text + "; --sensitivity compares them\n";
}

// Appends the baseline's value if there is one.
std::string format_pair(const json& value, std::string (*format)(const json&)) {
  return value.contains("baseline")
             ? fmt::format("{}; baseline: {}\n", format(value),
                           format(value["baseline"]))
             : format(value) + '\n';
}

std::string format_watched_part(const json& departure) {
  const std::string id = format_text(departure["id"]);
  const std::string status = departure.value("status", "in_plant");
  if (status == "left") {
    return departure.contains("left_at")
               ? fmt::format("{} has already left the plant: {} at {}\n", id,
                             format_text(departure["fate"]),
                             format_text(departure["left_at"]))
               : id + " has already left the plant\n";
  }
  if (status == "unknown")
    return fmt::format(
        "{} is unknown: {}\n", id,
        departure.value("reason", "no body or order has this ID"));
  return fmt::format("{} {}leaves {}", id,
                     status == "in_plant" ? "" : "has not started yet, and ",
                     format_pair(departure, format_departure));
}

std::string format_threshold(const json& threshold) {
  const auto bound = threshold["part_count"].begin();
  std::string text =
      fmt::format("{} reaches part_count {} {} with probability {}",
                  format_text(threshold["object"]),
                  bound.key() == "at_most" ? "<=" : ">=", bound->dump(),
                  format_probability(threshold));
  for (const auto& [name, time] : threshold["time"].items()) {
    if (!time.is_null())
      text += fmt::format("; {} {}", name, format_text(time));
  }
  return text + "\n";
}

std::string format_on_time(const json& order) {
  if (order["on_time_probability"].is_null()) return "unknown";
  json estimate = order;
  estimate["probability"] = order["on_time_probability"];
  return format_probability(estimate);
}

// Lists the orders that are late in some run.
std::string format_due_orders(const json& outcome, const std::string& prefix) {
  if (!outcome.contains("orders")) return "";
  constexpr int kMaxLineCount = 20;
  std::string text = fmt::format(
      "{}{} of the {} orders that are due first will probably be late\n",
      prefix, outcome["late_order_count"].dump(), outcome["orders"].size());
  for (int line_count = 0; const json& order : outcome["orders"]) {
    const json& probability = order["on_time_probability"];
    if (probability.is_null() || probability == 1) continue;
    if (++line_count > kMaxLineCount) return text + "--json lists all orders\n";
    text += fmt::format(
        "{}{} is due {}, leaves {} (p50), and is on time with probability {}",
        prefix, format_text(order["id"]), format_text(order["due"]),
        format_text(order["departure"]["p50"]),
        format_pair(order, format_on_time));
  }
  return text;
}

std::string format_deadlock(const json& seed, const json& cycle) {
  return fmt::format("deadlock with seed {}: {}\n", seed.dump(), cycle.dump());
}

using TextTable = std::vector<std::vector<std::string>>;

// Aligns the first column to the left, and the others to the right.
std::string format_table(const TextTable& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& cells : rows) {
    for (std::size_t column = 0; column < cells.size(); ++column)
      widths[column] = std::max(widths[column], cells[column].size());
  }
  std::string text;
  for (const auto& cells : rows) {
    text += fmt::format("{:<{}}", cells[0], widths[0]);
    for (std::size_t column = 1; column < cells.size(); ++column)
      text += fmt::format("  {:>{}}", cells[column], widths[column]);
    text += '\n';
  }
  return text;
}

bool has_settling(const json& result) {
  return result.value("is_settled", json()).is_boolean() &&
         result["plant"]["job_count"].contains("baseline");
}

bool is_unsettled(const json& result) {
  return has_settling(result) && !result["is_settled"].get<bool>();
}

// `area` is a name, or null for the plant.
const json& select_scope(const json& totals, const json& area) {
  return area.is_null() ? totals["plant"]
                        : totals["areas"].at(area.get<std::string>());
}

std::string format_scope_name(const json& area) {
  return area.is_null() ? "plant" : format_text(area);
}

// Returns the label and the field of each period that the extension has.
std::vector<std::pair<std::string, std::string>> list_extension_periods(
    const json& result) {
  if (!result.contains("extension")) return {};
  if (result["extension"]["overall"].is_null()) return {{"  beyond", "beyond"}};
  return {{"  beyond", "beyond"}, {"  overall", "overall"}};
}

std::string format_pending_jobs(const json& result) {
  return format_number(result["pending_job_difference"], 1);
}

std::string format_kpi_table(const json& result, const json& area) {
  const json& scope = select_scope(result, area);
  const bool has_baseline = scope["job_count"].contains("baseline");
  TextTable rows = {{format_scope_name(area), "P10 / P50 / P90", "mean",
                     "baseline", "difference"}};
  rows[0].resize(has_baseline ? 5 : 3);
  const auto add_row = [&](std::string_view label, const json& kpi) {
    rows.push_back(
        {std::string(label), format_percentiles(kpi), format_estimate(kpi)});
    if (!has_baseline) return;
    for (const char* const view : {"baseline", "difference"})
      rows.back().push_back(format_estimate(kpi[view]));
  };
  for (const std::string_view name : kMetricNames) {
    add_row(name, scope[std::string(name)]);
    if (name != "job_count") continue;
    for (const auto& [label, period] : list_extension_periods(result))
      add_row(label,
              select_scope(result["extension"][period], area)["job_count"]);
  }
  return format_table(rows) +
         "bottleneck: " + format_pair(scope["bottleneck"], format_bottleneck) +
         format_bottleneck_candidates(scope["bottleneck"]);
}

std::string format_comparison(const json& result, const json& area,
                              const std::string& rank_kpi) {
  TextTable rows;
  const auto add_row =
      [&](const std::string& label,
          const std::function<std::string(const json&)>& format_cell) {
        rows.push_back({label});
        for (const json& alternative : result["alternatives"])
          rows.back().push_back(format_cell(alternative));
      };
  const bool has_extension = result.contains("extension");
  add_row(format_scope_name(area),
          [](const json& entry) { return format_text(entry["name"]); });
  if (!result["alternatives"][0]["rank"].is_null()) {
    add_row(
        fmt::format("rank by {}{}", has_extension ? "overall " : "", rank_kpi),
        [](const json& entry) { return entry["rank"].dump(); });
    add_row("  against the best", [](const json& entry) {
      return format_estimate(entry["difference_from_best"]);
    });
  }
  add_row("jobs P10 / P50 / P90", [&](const json& entry) {
    return format_percentiles(select_scope(entry, area)["job_count"]);
  });
  const auto format_cost = [&](const json& totals) {
    return format_estimate(
        select_scope(totals, area)["job_count"]["difference"]);
  };
  add_row("jobs against baseline", format_cost);
  for (const auto& period : list_extension_periods(result)) {
    add_row(period.first, [&](const json& entry) {
      return format_cost(entry["extension"][period.second]);
    });
  }
  if (has_settling(result)) {
    add_row("  still in the plant", format_pending_jobs);
    add_row("settled", [](const json& entry) {
      return is_unsettled(entry) ? "no" : "yes";
    });
  }
  if (result.contains("target"))
    add_row("target met", [](const json& entry) {
      return format_probability(entry["target"]);
    });
  for (const std::string_view metric : kMetricNames) {
    const std::string name(metric);
    add_row(name, [&](const json& entry) {
      return format_estimate(select_scope(entry, area)[name]);
    });
  }
  add_row("bottleneck", [&](const json& entry) {
    return format_bottleneck(select_scope(entry, area)["bottleneck"]);
  });
  std::string text = format_table(rows);
  for (const json& alternative : result["alternatives"]) {
    for (const json& departure : alternative["departures"])
      text += format_text(alternative["name"]) + ": " +
              format_watched_part(departure);
    for (const json& threshold : alternative.value("thresholds", json::array()))
      text +=
          format_text(alternative["name"]) + ": " + format_threshold(threshold);
    text +=
        format_due_orders(alternative, format_text(alternative["name"]) + ": ");
    for (const json& deadlock : alternative.value("deadlocks", json::array()))
      text += format_text(alternative["name"]) + ": " +
              format_deadlock(deadlock["seed"], deadlock["objects"]);
  }
  return text;
}

std::string format_sensitivity(const json& entries) {
  constexpr std::size_t kMaxRowCount = 20;
  TextTable rows = {
      {"object", "jobs gained", "replications", "confirmed", "may be best"}};
  for (const json& entry : entries) {
    if (rows.size() > kMaxRowCount) break;
    rows.push_back({format_text(entry["object"]),
                    format_estimate(entry["gain"]),
                    entry["replication_count"].dump(),
                    entry["is_confirmed"] ? "yes" : "no",
                    entry["may_be_best"] ? "yes" : "no"});
  }
  const auto candidate_count = std::count_if(
      entries.begin(), entries.end(),
      [](const json& entry) { return entry["may_be_best"].get<bool>(); });
  if (candidate_count < 2) return format_table(rows);
  return fmt::format(
      "{}These runs do not separate {} objects; any of them may be the best. "
      "Choose a longer horizon or more replications.\n",
      format_table(rows), candidate_count);
}

std::string format_search(const json& search) {
  const json& value = search["value"];
  if (value.is_null())
    return "no value meets the target; the figures are for the costliest\n";
  return fmt::format("least costly value: {}, {}confirmed on fresh seeds\n",
                     value.is_string() ? format_text(value) : value.dump(),
                     search["is_confirmed"] ? "" : "not ");
}

std::string format_findings(const json& result) {
  std::string text;
  if (result.contains("search")) text += format_search(result["search"]);
  if (has_settling(result)) {
    text += fmt::format(
        "the effect has {}settled; jobs of difference still in the plant: {}\n",
        is_unsettled(result) ? "not " : "", format_pending_jobs(result));
  }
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
    text += format_watched_part(departure);
  }
  for (const json& threshold : result.value("thresholds", json::array()))
    text += format_threshold(threshold);
  text += format_due_orders(result, "");
  for (const json& run : result["runs"]) {
    for (const json& cycle : run["deadlocks"]) {
      text += format_deadlock(run["seed"], cycle);
    }
  }
  return text;
}

}  // namespace

std::string format_what_if(const json& scenario) {
  std::string text =
      fmt::format("scenario {}: {} (speculative)\n",
                  format_text(scenario["id"]), format_text(scenario["status"]));
  if (scenario["result"].is_null()) return text;
  json result = scenario["result"];
  localize_times(result, absl::FixedTimeZone(
                             60 * scenario.value("utc_offset_minutes", 0)));
  const json& area = result["series"]["area"];
  const json& request = scenario["request"];
  text += fmt::format("from {} to {}", format_text(result["from"]),
                      format_text(result["to"]));
  if (result.contains("extension"))
    text += fmt::format(", and beyond until {}",
                        format_text(result["extension"]["to"]));
  text += fmt::format("; replications: {} of {}{}\n",
                      result["replication_count"].dump(),
                      request.contains("precision") ? "at most " : "",
                      request["replications"].dump());
  if (const int count = result.value("estimated_object_count", 0); count > 0)
    text += fmt::format("objects with parameters estimated from readings: {}\n",
                        count);
  if (result.contains("sensitivity"))
    return text + format_sensitivity(result["sensitivity"]);
  text += result.contains("alternatives")
              ? format_comparison(result, area, request["rank_by"])
              : format_kpi_table(result, area) + format_findings(result);
  if (result["replication_count"] == 1) return text;
  return text +
         "P10 to P90 is the range of single runs; +/- is the 95% confidence "
         "interval of a mean.\n";
}

std::string format_what_if_list(const json& list) {
  std::size_t id_width = 0;
  for (const json& scenario : list["scenarios"])
    id_width = std::max(id_width, format_text(scenario["id"]).size());
  std::string text;
  for (const json& scenario : list["scenarios"]) {
    text += fmt::format("{:<{}}  {:<9}  {:.19}Z  {}  {}\n",
                        format_text(scenario["id"]), id_width,
                        format_text(scenario["status"]),
                        format_text(scenario["submitted_at"]),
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
