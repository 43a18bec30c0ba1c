#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"
#include "cli/observed_share.h"
#include "cli/time_option.h"
#include "connectors/restatement.h"

namespace twinwarp {
namespace {

struct RestateOptions {
  ClientOptions client;
  ReplayInterval interval;
  std::optional<std::string> object_name;
  bool prints_json = false;
};

std::string format_restated_kpi(const nlohmann::json& value) {
  return value.is_number_float() ? fmt::format("{:.3f}", value.get<double>())
                                 : value.dump();
}

void run_restate(const RestateOptions& options) {
  HttpClient client(options.client);
  nlohmann::json report =
      get_or_throw(restate_kpis(client, options.interval, options.object_name));
  print_unobserved_warning(report);
  for (const nlohmann::json& warning : report["warnings"])
    fmt::print(stderr, "warning: {}\n", warning.get<std::string>());
  if (options.prints_json) return fmt::print("{}\n", report.dump());
  fmt::print("speculative: from {} to {}, with {} late readings\n",
             report.value("from", ""), report.value("to", ""),
             report["late_reading_count"].dump());
  constexpr std::string_view kRowFormat = "{:<24} {:>14} {:>14}\n";
  fmt::print(kRowFormat, "", "committed", "restated");
  const char* const scope = options.object_name ? "object" : "plant";
  for (const auto& [name, value] : report[scope].items()) {
    if (value.is_structured()) continue;
    fmt::print(kRowFormat, name,
               format_restated_kpi(report["committed"][scope][name]),
               format_restated_kpi(value));
  }
}

}  // namespace

void add_restate_command(CLI::App& app) {
  const auto options = std::make_shared<RestateOptions>();
  CLI::App& command = *app.add_subcommand(
      "restate", "Compute an interval's KPIs again, with its late readings");
  add_client_options(command, options->client);
  add_time_option(command, "--from", options->interval.from,
                  "Start from the committed state at this time, which should "
                  "precede the outage; default: 8 h before --to");
  add_time_option(command, "--to", options->interval.to,
                  "Inclusive end of the interval; default: the commit point");
  command.add_option("--object", options->object_name,
                     "Report this object instead of the plant");
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.callback([options] { run_restate(*options); });
}

}  // namespace twinwarp
