#include "cli/live_input.h"

#include <fmt/format.h>

#include <chrono>
#include <set>
#include <thread>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "cli/client_options.h"
#include "cli/json_file.h"
#include "cli/request_retry.h"
#include "formats/csv/order_csv.h"
#include "plant/inventory/inventory_request.h"

namespace twinwarp {

Time get_time_field(const nlohmann::json& response, const char* field) {
  return get_or_throw(parse_time(response.value(field, "")));
}

void check_input_report(const absl::Status& status, Time time) {
  if (status.ok()) return;
  throw CommandError(
      fmt::format("the request is accepted for time={}, so do not repeat it, "
                  "but this node cannot report its commit: {}",
                  format_time(time), std::string(status.message())));
}

Time commit_live_input(HttpClient& client, const std::string& path,
                       const std::string& body) {
  constexpr auto kCommitPollInterval = std::chrono::milliseconds(100);
  // Fails at once for a wrong URL.
  get_or_throw(client.send_request("GET", "/healthz"));
  const auto result = client.send_request("POST", path, body);
  if (absl::IsUnavailable(result.status())) {
    throw CommandError(
        fmt::format("{}; the outcome is unknown, and `twinwarp query "
                    "--readings --from TIME` lists what has been committed",
                    std::string(result.status().message())));
  }
  const ClientResponse response = get_or_throw(result);
  if (response.status == 422) {
    const auto outcome = nlohmann::json::parse(response.body);
    throw CommandError(fmt::format("{} values were refused and {} accepted: {}",
                                   outcome["refused"].size(),
                                   outcome.value("accepted", 0),
                                   outcome["refused"][0].value("message", "")));
  }
  throw_if_error(convert_to_status(response));
  const Time time =
      get_time_field(nlohmann::json::parse(response.body), "time");
  while (true) {
    const auto commit = request_until_decided(client, "GET", "/v1/commit");
    check_input_report(commit.status(), time);
    if (get_time_field(*commit, "commit_point") >= time) return time;
    std::this_thread::sleep_for(kCommitPollInterval);
  }
}

void check_change_applied(HttpClient& client, const std::string& object,
                          Time first_time, Time time, std::string_view causes) {
  const absl::StatusOr<nlohmann::json> answer = request_until_decided(
      client, "GET",
      fmt::format("/v1/objects/{}?at={}", encode_url_component(object), time));
  if (absl::IsNotFound(answer.status())) return;
  check_input_report(answer.status(), time);
  const nlohmann::json last =
      answer->at("state").value("last_discrepancy", nlohmann::json::object());
  if (last.value("kind", "") == "rejected_change" &&
      get_time_field(last, "time") >= first_time) {
    throw CommandError(
        fmt::format("object=\"{}\" rejected a change at time={}: {}", object,
                    format_time(time), causes));
  }
}

void check_inventory_applied(HttpClient& client, Time time) {
  std::string lines;
  absl::Status status;
  retry_until_done(kCommandRetryPolicy, kCommandRetryTimeout, [&] {
    lines.clear();
    status = client.stream_body(
        fmt::format("/v1/events?types=correction,progress&from={}&to={}",
                    time - plant::kCorrectionLeadTime - 1, time),
        [&](std::string_view piece) {
          lines += piece;
          return absl::OkStatus();
        });
    return !absl::IsUnavailable(status);
  });
  if (absl::IsPermissionDenied(status)) {
    fmt::print(
        stderr,
        "the token lacks the role read, so rejections are not checked\n");
    return;
  }
  check_input_report(status, time);
  std::set<std::string> objects;
  for (const auto line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    const auto event = nlohmann::json::parse(line);
    if (event.value("kind", "") == "rejected_change")
      objects.insert(event.value("object", ""));
  }
  if (objects.empty()) return;
  throw CommandError(fmt::format(
      "the inventory for time={} is committed, but these objects rejected "
      "their list or a body of it: {}; see \"Rejections\" in docs/inventory.md",
      format_time(time), fmt::join(objects, ", ")));
}

nlohmann::json read_orders_file(const std::string& path) {
  if (absl::EndsWithIgnoreCase(path, ".json")) {
    nlohmann::json file = read_json_file(path);
    return file.is_object() ? file["orders"] : file;
  }
  const auto orders = parse_order_csv(get_or_throw(read_file(path)));
  if (orders.ok()) return *orders;
  throw CommandError(path + ": " + std::string(orders.status().message()));
}

}  // namespace twinwarp
