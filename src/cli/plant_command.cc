#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"
#include "cli/plant_tables.h"
#include "cli/request_retry.h"
#include "model/revision/difference.h"

namespace twinwarp {
namespace {

// Longer than a node waits for the others to load the plant.
constexpr Duration kApplyResponseTimeout = 5 * kMinute;
constexpr std::size_t kMaxPrintedDifferenceCount = 200;

struct ApplyOptions {
  ClientOptions client = {.timeout = kApplyResponseTimeout};
  std::vector<std::string> paths;
  TableOptions tables;
  std::optional<std::uint32_t> base_revision;
  bool is_dry_run = false;
  bool prints_json = false;
};

void print_differences(const nlohmann::json& outcome) {
  const std::size_t count = outcome["difference_count"];
  for (std::size_t index = 0;
       index < std::min(count, kMaxPrintedDifferenceCount); ++index) {
    fmt::print("{}\n", format_difference(outcome["differences"][index]));
  }
  if (count > kMaxPrintedDifferenceCount) {
    fmt::print("and {} more differences; see --json\n",
               count - kMaxPrintedDifferenceCount);
  }
  for (const nlohmann::json& field : outcome["ignored_fields"]) {
    fmt::print("The edits of {} have no effect on a running plant.\n",
               field.dump());
  }
  std::fflush(stdout);
}

// Whether an earlier request has made the revision of `outcome`, which may not
// be committed yet.
bool is_switch_pending(HttpClient& client, const nlohmann::json& outcome) {
  if (outcome["after"].is_null()) return false;
  const Time switch_time =
      get_or_throw(parse_time(outcome["after"].get<std::string>()));
  const auto summary = request_until_decided(client, "GET", "/v1/summary");
  return !summary.ok() ||
         get_or_throw(parse_time(summary->value("time", ""))) <= switch_time;
}

// Waits until the instant after `switch_time` is committed. Returns the number
// of parts that the switch has withdrawn.
absl::StatusOr<std::uint64_t> await_switch(HttpClient& client,
                                           Time switch_time) {
  const auto read_summary = [&](Time time) {
    return request_until_decided(client, "GET",
                                 fmt::format("/v1/summary?at={}", time));
  };
  absl::StatusOr<nlohmann::json> after;
  retry_until_done(kCommandRetryPolicy, std::nullopt, [&] {
    after = read_summary(switch_time + 1);
    return !absl::IsFailedPrecondition(after.status());
  });
  TWINWARP_RETURN_IF_ERROR(after.status());
  TWINWARP_ASSIGN_OR_RETURN(const nlohmann::json before,
                            read_summary(switch_time));
  return (*after)["parts"].value("withdrawn", std::uint64_t{0}) -
         before["parts"].value("withdrawn", std::uint64_t{0});
}

void run_apply(const ApplyOptions& options) {
  const std::string text = read_plant_text(options.paths, options.tables);
  std::string target = fmt::format("/v1/plant?dry_run={}", options.is_dry_run);
  if (options.base_revision)
    target += fmt::format("&base_revision={}", *options.base_revision);
  HttpClient client(options.client);
  // Fails at once for a wrong URL.
  get_or_throw(client.send_request("GET", "/healthz"));
  absl::StatusOr<nlohmann::json> response =
      request_until_decided(client, "POST", target, text);
  if (absl::IsUnavailable(response.status()) && !options.is_dry_run) {
    throw CommandError(fmt::format(
        "{}; the outcome is unknown, so repeat the command with any node",
        std::string(response.status().message())));
  }
  nlohmann::json outcome = get_or_throw(std::move(response));
  if (!options.prints_json) print_differences(outcome);
  const std::uint32_t revision = outcome["revision"];
  std::string summary = fmt::format("{} revision {}.",
                                    outcome["difference_count"] == 0
                                        ? "No difference from"
                                        : "Dry run: the plant stays at",
                                    revision);
  if (outcome["applied"] == true ||
      (!options.is_dry_run && is_switch_pending(client, outcome))) {
    const std::string time = outcome["after"];
    fmt::print(stderr, "Waiting for the commit point to pass {}\n", time);
    const auto withdrawn_count =
        await_switch(client, get_or_throw(parse_time(time)));
    if (!withdrawn_count.ok()) {
      throw CommandError(fmt::format(
          "revision {} will apply after {}, but this node cannot report it: {}",
          revision, time, std::string(withdrawn_count.status().message())));
    }
    outcome["withdrawn_count"] = *withdrawn_count;
    summary = fmt::format(
        "Revision {} is committed, and applies after {}. Parts withdrawn: {}.",
        revision, time, *withdrawn_count);
  }
  fmt::print("{}\n", options.prints_json ? outcome.dump() : summary);
}

}  // namespace

void add_plant_command(CLI::App& app) {
  CLI::App& plant =
      *app.add_subcommand("plant", "Edit the plant of a running cluster")
           ->require_subcommand(1);
  CLI::App& command = *plant.add_subcommand(
      "apply",
      "Show how a plant file differs from the running plant, and apply it");
  const auto options = std::make_shared<ApplyOptions>();
  add_client_options(command, options->client);
  command
      .add_option("plant", options->paths,
                  "A plant file, CSV tables, or a directory of them")
      ->required();
  command.add_flag("--dry-run", options->is_dry_run,
                   "Only show the difference");
  command.add_option("--base-revision", options->base_revision,
                     "Fail if the plant no longer has this revision");
  add_table_options(command, options->tables);
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.callback([options] { run_apply(*options); });
}

}  // namespace twinwarp
