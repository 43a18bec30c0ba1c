#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "cli/client_options.h"
#include "cli/live_input.h"

namespace twinwarp {
namespace {

struct InventoryOptions {
  ClientOptions client;
  std::string inventory_path;
  std::string time;
  bool prints_json = false;
};

void submit_inventory_file(const InventoryOptions& options) {
  const std::string body = get_or_throw(read_file(options.inventory_path));
  std::string target = "/v1/inventory";
  if (!options.time.empty())
    target += "?time=" + encode_url_component(options.time);
  HttpClient client(options.client);
  const Time input_time = commit_live_input(client, target, body);
  check_inventory_applied(client, input_time);
  const std::string time = format_time(input_time);
  fmt::print("{}\n", options.prints_json ? nlohmann::json{{"time", time}}.dump()
                                         : "committed at " + time);
}

}  // namespace

void add_inventory_command(CLI::App& app) {
  const auto options = std::make_shared<InventoryOptions>();
  CLI::App& command = *app.add_subcommand(
      "inventory", "Set which bodies the objects of the live plant hold");
  add_client_options(command, options->client);
  command
      .add_option("file", options->inventory_path,
                  "CSV file with the columns object and id, or a JSON request")
      ->required();
  command.add_option("--time", options->time,
                     "When the inventory takes effect; default: in 1 s");
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.callback([options] { submit_inventory_file(*options); });
}

}  // namespace twinwarp
