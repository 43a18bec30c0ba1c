#include <fmt/format.h>

#include <cstdlib>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/connector_options.h"
#include "cli/write_report.h"
#include "connectors/mqtt_bridge.h"

namespace twinwarp {
namespace {

std::filesystem::path get_default_state_file(const BridgeOptions& options) {
  const char* const home = secure_getenv("HOME");
  return fmt::format("{}/.local/state/twinwarp/{}-{}-{}.arrivals",
                     home == nullptr ? "." : home, options.broker.host,
                     options.broker.port, options.source);
}

}  // namespace

void add_mqtt_bridge_command(CLI::App& app) {
  const auto options = std::make_shared<BridgeOptions>();
  CLI::App& command = *app.add_subcommand(
      "mqtt-bridge", "Forward JSON and Sparkplug B messages from a broker");
  add_cluster_client_options(command, options->cluster);
  add_broker_options(command, options->broker)->required();
  command
      .add_option("--topic", options->broker.topic_filters,
                  "Topic filters, such as 'plant/#' or 'spBv1.0/#'")
      ->required();
  command
      .add_option("--source", options->source,
                  "Name of this bridge; each bridge needs its own")
      ->capture_default_str();
  add_format_options(command, options->format);
  command.add_option("--will-topic", options->will_filters,
                     "Topic filters on which devices report being offline");
  command.add_flag("--use-arrival-time", options->format.uses_arrival_time,
                   "Accept values without a time");
  command.add_option(
      "--state-file", options->state_file,
      "Where the bridge keeps what identifies readings across restarts; "
      "default: in ~/.local/state/twinwarp");
  add_duration_option(command, "--max-disorder", options->max_disorder,
                      "Longest time from a timestamp to the broker");
  add_duration_option(command, "--reconnect-grace", options->reconnect_grace,
                      "Wait for publishers after an outage of the broker");
  add_duration_option(
      command, "--max-publisher-wait", options->max_publisher_wait,
      "Wait for an overdue publisher; max_hold also limits this");
  command.add_flag("!--no-hold", options->is_holding, "Send no watermarks");
  CLI::Option* const json = command.add_flag("--json")->description(
      "Print one JSON object at the end");

  command.callback([options, json] {
    if (options->state_file.empty()) {
      options->state_file = get_default_state_file(*options);
    }
    WriteStatistics statistics;
    throw_if_error(run_mqtt_bridge(*options, statistics));
    print_write_report(statistics.convert_to_json(), json->count() > 0);
  });
}

}  // namespace twinwarp
