#include <fmt/format.h>

#include <iostream>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "absl/strings/str_split.h"
#include "cli/client_options.h"
#include "cli/observed_share.h"

namespace twinwarp {
namespace {

struct QueryOptions {
  ClientOptions client;
  // Empty for the state of an object or of the plant.
  std::string report;
  std::string part;
  // Passed on as query parameters; the server refuses those that do not apply.
  std::map<std::string, std::string> parameters;
  bool prints_json = false;
};

std::string create_path(QueryOptions& options) {
  if (!options.part.empty()) {
    return "/v1/parts/" + encode_url_component(options.part);
  }
  if (options.report == "forecast-record") return "/v1/forecast/record";
  if (!options.report.empty() && options.report != "history") {
    return "/v1/" + options.report;
  }
  const auto object = options.parameters.extract("object");
  if (object.empty()) return "/v1/summary";
  return "/v1/objects/" + encode_url_component(object.mapped()) +
         (options.report.empty() ? "" : "/history");
}

// Omits the heartbeats, and an incomplete last line.
absl::Status print_export(HttpClient& client, const std::string& target) {
  std::string text;
  return client.stream_body(target, [&](std::string_view piece) {
    text += piece;
    const std::size_t size = text.rfind('\n') + 1;
    std::string lines;
    for (const absl::string_view line : absl::StrSplit(
             absl::string_view(text.data(), size), '\n', absl::SkipEmpty())) {
      lines.append(line.data(), line.size()).push_back('\n');
    }
    text.erase(0, size);
    return std::cout << lines << std::flush
               ? absl::OkStatus()
               : absl::DataLossError("cannot write to standard output");
  });
}

void run_query(QueryOptions options) {
  std::string target = create_path(options);
  target += encode_url_query(options.parameters);
  const bool is_export =
      options.report.ends_with("readings") || options.report == "audit";
  // A node may take 60 s for one window of an export.
  if (is_export) options.client.timeout = 2 * kMinute;
  HttpClient client(options.client);
  if (is_export) return throw_if_error(print_export(client, target));
  const nlohmann::json answer =
      get_or_throw(client.request_json("GET", target));
  fmt::print("{}\n", answer.dump(options.prints_json ? -1 : 2));
  if (options.report == "kpis") print_unobserved_warning(answer);
}

}  // namespace

void add_query_command(CLI::App& app) {
  const auto options = std::make_shared<QueryOptions>();
  CLI::App& command = *app.add_subcommand(
      "query", "Read the twin; without options, the whole plant's summary");
  add_client_options(command, options->client);
  const auto add_parameter = [&](const std::string& name, const char* help) {
    return add_query_parameter_option(command, options->parameters, name, help);
  };
  CLI::Option* const object = add_parameter("object", "One object, by name");
  add_parameter("at", "The instant to read; default: the commit point");
  command.add_flag_callback(
      "--speculative",
      [options] { options->parameters["consistency"] = "speculative"; },
      "Read the current estimate, or with --at the forecast");
  add_parameter("from", "Exclusive start of the interval");
  add_parameter("to", "Inclusive end of the interval");
  add_parameter("step",
                "With --kpis: also report each interval of this length");
  add_parameter("sensor", "With --readings: only this sensor");
  add_parameter("source", "With --refusals: only this source");
  add_parameter("area", "With --estimates: only this area");
  add_parameter("after", "With --estimates: only objects with later names");
  add_parameter("limit", "The most states, locations or refusals to list");

  CLI::App& reports =
      *command.add_option_group("Reports")->require_option(0, 1);
  const auto add_report = [&](const std::string& name, const char* help) {
    return reports.add_flag_callback(
        "--" + name, [options, name] { options->report = name; }, help);
  };
  reports.add_option("--part", options->part, "Where a body is and has been");
  add_report("history", "The states of --object over time")->needs(object);
  add_report("kpis", "KPIs of a committed interval");
  add_report("readings", "Committed readings as JSON Lines");
  add_report("late-readings", "Archived late readings as JSON Lines");
  add_report("diagnostics", "Deadlocks, discrepancies and failed objects");
  add_report("estimates", "Estimated parameters beside the modeled ones");
  add_report("forecast-record", "Earlier forecasts against the actual jobs");
  add_report("audit", "The modifying requests as JSON Lines");
  add_report("refusals", "Refused readings");
  command.add_flag("--json", options->prints_json, "Print one line of JSON");
  command.callback([options] { run_query(*options); });
}

}  // namespace twinwarp
