#include <fmt/format.h>

#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"

namespace twinwarp {
namespace {

struct LossesOptions {
  ClientOptions client;
  std::map<std::string, std::string> parameters = {{"limit", "20"}};
  bool prints_json = false;
};

double sum_wait_seconds(const nlohmann::json& entry) {
  return entry.value("starved_seconds", 0.0) +
         entry.value("blocked_seconds", 0.0);
}

void run_losses(LossesOptions options) {
  // The node answers only once it has read all history of the interval.
  options.client.timeout = kHour;
  const nlohmann::json losses = get_or_throw(
      HttpClient(options.client)
          .request_json("GET",
                        "/v1/losses" + encode_url_query(options.parameters)));
  if (options.prints_json) return fmt::print("{}\n", losses.dump());
  fmt::print("committed: from {} to {}, in seconds\n", losses.value("from", ""),
             losses.value("to", ""));
  fmt::print("{:>10}{:>10}{:>10}{:>10}{:>12}  cause\n", "starved", "blocked",
             "as slow", "down", "cumulative");
  for (double sum = 0; const nlohmann::json& cause : losses["causes"]) {
    sum += sum_wait_seconds(cause);
    for (const char* const name :
         {"starved_seconds", "blocked_seconds", "slow_seconds", "down_seconds"})
      fmt::print("{:>10.0f}", cause.value(name, 0.0));
    fmt::print("{:>11.0f}%  {}\n", 100 * sum / sum_wait_seconds(losses),
               cause.value("object", ""));
  }
}

}  // namespace

void add_losses_command(CLI::App& app) {
  const auto options = std::make_shared<LossesOptions>();
  CLI::App& command = *app.add_subcommand(
      "losses", "List the causes of the stations' starving and blocking");
  add_client_options(command, options->client);
  for (const auto& [name, help] :
       {std::pair("from", "Exclusive start; default: 8 h before --to"),
        {"to", "Inclusive end; default: the commit point"},
        {"area", "Count only the waits of this area's stations"},
        {"object", "Count only the waits of this station"},
        {"limit", "The most causes to list; default: 20"}})
    add_query_parameter_option(command, options->parameters, name, help);
  command.add_flag("--json", options->prints_json, "Print one line of JSON");
  command.callback([options] { run_losses(*options); });
}

}  // namespace twinwarp
