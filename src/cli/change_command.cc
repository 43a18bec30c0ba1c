#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"
#include "cli/json_file.h"
#include "cli/live_input.h"
#include "cli/request_retry.h"
#include "plant/inventory/inventory_request.h"

namespace twinwarp {
namespace {

using Json = nlohmann::json;

struct ChangeOptions {
  ClientOptions client;
  std::string changes_path;
  std::string time;
  bool prints_json = false;
};

void check_part_existed(HttpClient& client, const Json& part, Time time) {
  const std::string id =
      part.is_string() ? part.get<std::string>() : part.dump();
  const absl::StatusOr<Json> answer = request_until_decided(
      client, "GET",
      fmt::format("/v1/parts/{}?at={}", encode_url_component(id),
                  time - plant::kCorrectionLeadTime));
  if (!absl::IsNotFound(answer.status())) {
    check_input_report(answer.status(), time);
    if (answer->value("present", false)) return;
  }
  throw CommandError(fmt::format("part=\"{}\" was not in the plant at time={}",
                                 id, format_time(time)));
}

// Whether a change is valid for the state of the plant is decided at its time.
void check_applied(HttpClient& client, const Json& change, Time time) {
  if (change.contains("after")) return;
  if (change.contains("move_to")) {
    check_change_applied(client, change["move_to"],
                         time - plant::kCorrectionLeadTime, time,
                         "it is full, or a reader is placing the body");
  } else if (change.contains("part")) {
    check_part_existed(client, change["part"], time);
  } else if (change.contains("object")) {
    check_change_applied(client, change["object"], time, time, "it is removed");
  }
}

void run_change(const ChangeOptions& options) {
  Json request = {{"changes", read_json_file(options.changes_path)}};
  if (!options.time.empty()) request["time"] = options.time;
  HttpClient client(options.client);
  const Time time = commit_live_input(client, "/v1/changes", request.dump());
  for (const Json& change : request["changes"])
    check_applied(client, change, time);
  fmt::print("{}\n", options.prints_json
                         ? Json{{"time", format_time(time)}}.dump()
                         : "committed at " + format_time(time));
}

}  // namespace

void add_change_command(CLI::App& app) {
  const auto options = std::make_shared<ChangeOptions>();
  CLI::App& command = *app.add_subcommand(
      "change",
      "Change parameters of the live plant, stop objects, or correct bodies");
  add_client_options(command, options->client);
  command
      .add_option("changes", options->changes_path,
                  "JSON file with an array of changes")
      ->required();
  command.add_option("--time", options->time,
                     "When the changes take effect; default: in 1 s");
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.callback([options] { run_change(*options); });
}

}  // namespace twinwarp
