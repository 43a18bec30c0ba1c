#include <fmt/format.h>

#include <filesystem>
#include <iostream>
#include <memory>
#include <optional>

#include "absl/strings/ascii.h"
#include "base/files.h"
#include "cli/client_options.h"
#include "cli/connector_options.h"
#include "connectors/event_publisher.h"
#include "node/secrets.h"

namespace twinwarp {
namespace {

struct EventsOptions {
  ClusterClientOptions cluster;
  std::map<std::string, std::string> parameters;
  std::string cursor_file;
  MqttOptions broker;
  std::string topic_prefix = "twinwarp/events";
};

absl::Status print_events(std::span<const ReceivedEvent> events) {
  for (const ReceivedEvent& event : events) std::cout << event.line << '\n';
  return std::cout << std::flush
             ? absl::OkStatus()
             : absl::DataLossError("cannot write to standard output");
}

void run_events(EventsOptions options) {
  const std::string& cursor_file = options.cursor_file;
  if (std::filesystem::exists(cursor_file)) {
    options.parameters.erase("from");
    options.parameters["cursor"] = std::string(
        absl::StripAsciiWhitespace(get_or_throw(read_file(cursor_file))));
  }
  std::optional<EventPublisher> publisher;
  if (!options.broker.host.empty()) {
    options.broker.client_id =
        fmt::format("twinwarp-events-{:x}", generate_random_id());
    publisher.emplace(options.broker, options.topic_prefix);
  }
  throw_if_error(consume_events(
      options.cluster, options.parameters,
      [&](std::span<const ReceivedEvent> events, const std::string& cursor) {
        TWINWARP_RETURN_IF_ERROR(publisher ? publisher->publish_events(events)
                                           : print_events(events));
        return cursor_file.empty()
                   ? absl::OkStatus()
                   : write_file_durably(cursor_file, cursor + "\n");
      }));
}

}  // namespace

void add_events_command(CLI::App& app) {
  const auto options = std::make_shared<EventsOptions>();
  CLI::App& command = *app.add_subcommand(
      "events",
      "Print committed events as JSON Lines, or publish them to MQTT");
  add_cluster_client_options(command, options->cluster);
  const auto add_parameter = [&](const std::string& name, const char* help) {
    add_query_parameter_option(command, options->parameters, name, help);
  };
  add_parameter("from", "Exclusive start of the interval");
  add_parameter("to", "Inclusive end; default: the commit point");
  add_parameter("cursor", "Start after the event that has this cursor");
  add_parameter("types", "Only these types, separated by commas");
  add_parameter("area", "Only this area");
  add_parameter("object", "Only this object");
  command.add_flag_callback(
      "--follow", [options] { options->parameters["follow"] = "true"; },
      "Keep waiting for new events");
  CLI::Option* const cursor_file = command.add_option(
      "--cursor-file", options->cursor_file,
      "Save the last cursor here; if the file exists, resume from it");
  CLI::Option* const broker =
      add_broker_options(command, options->broker)->needs(cursor_file);
  command
      .add_option("--topic", options->topic_prefix,
                  "Publish to TOPIC/TYPE/OBJECT")
      ->capture_default_str()
      ->needs(broker);
  command.callback([options] { run_events(*options); });
}

}  // namespace twinwarp
