#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"
#include "cli/json_file.h"
#include "cli/live_input.h"
#include "cli/request_retry.h"

namespace twinwarp {
namespace {

using Json = nlohmann::json;

struct ChangeOptions {
  ClientOptions client;
  std::string changes_path;
  std::string time;
  bool prints_json = false;
};

// Whether a change is valid for the structure of the plant is decided at its
// time.
void check_applied(HttpClient& client, const Json& change, Time time) {
  const std::string name = change.value("object", "");
  if (name.empty() || change.contains("after")) return;
  const absl::StatusOr<Json> object = request_until_decided(
      client, "GET",
      fmt::format("/v1/objects/{}?at={}", encode_url_component(name), time));
  // The name is that of an area.
  if (absl::IsNotFound(object.status())) return;
  check_input_report(object.status(), time);
  const Json last =
      object->at("state").value("last_discrepancy", Json::object());
  if (last.value("kind", "") == "rejected_change" &&
      get_time_field(last, "time") == time) {
    throw CommandError(
        fmt::format("object=\"{}\" rejected a change at time={}: it is removed",
                    name, format_time(time)));
  }
}

void run_change(const ChangeOptions& options) {
  Json request = {{"changes", read_json_file(options.changes_path)}};
  if (!options.time.empty()) request["time"] = options.time;
  HttpClient client(options.client);
  const Time time = commit_live_input(client, "/v1/changes", request);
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
      "change", "Change parameters of the live plant, or stop its objects");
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
