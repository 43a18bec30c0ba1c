#include <fmt/format.h>

#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/client_options.h"
#include "cli/json_file.h"

namespace twinwarp {
namespace {

using Json = nlohmann::json;

constexpr auto kPollInterval = std::chrono::milliseconds(100);

struct ChangeOptions {
  ClientOptions client;
  std::string changes_path;
  std::string time;
  bool prints_json = false;
};

Time get_time_field(const Json& response, const char* field) {
  return get_or_throw(parse_time(response.value(field, "")));
}

void wait_for_commit(HttpClient& client, Time time) {
  while (get_time_field(get_or_throw(client.request_json("GET", "/v1/commit")),
                        "commit_point") < time) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

// Whether a change is valid for the structure of the plant is decided at its
// time.
void check_applied(HttpClient& client, const Json& change, Time time) {
  const std::string name = change.value("object", "");
  if (name.empty() || change.contains("after")) return;
  const ClientResponse response = get_or_throw(client.send_request(
      "GET",
      fmt::format("/v1/objects/{}?at={}", encode_url_component(name), time)));
  // The name is that of an area.
  if (response.status == 404) return;
  throw_if_error(convert_to_status(response));
  const Json last = Json::parse(response.body)["state"].value(
      "last_discrepancy", Json::object());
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
  const ClientResponse response =
      get_or_throw(client.send_request("POST", "/v1/changes", request.dump()));
  if (response.status == 422) {
    const Json outcome = Json::parse(response.body);
    throw CommandError(fmt::format("{} values were refused and {} accepted: {}",
                                   outcome["refused"].size(),
                                   outcome.value("accepted", 0),
                                   outcome["refused"][0].value("message", "")));
  }
  throw_if_error(convert_to_status(response));
  const Time time = get_time_field(Json::parse(response.body), "time");
  wait_for_commit(client, time);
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
      "change", "Change parameters, objects or sensors of the live plant");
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
