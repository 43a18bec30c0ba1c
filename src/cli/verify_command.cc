#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"
#include "cli/time_option.h"
#include "connectors/replay.h"

namespace twinwarp {
namespace {

struct VerifyOptions {
  ClientOptions client;
  ReplayInterval interval;
  bool prints_json = false;
};

void run_verify(const VerifyOptions& options) {
  const ReplayResult result =
      get_or_throw(replay_history(options.client, options.interval));
  const bool is_equal = result.cluster_digest == result.replay_digest;
  if (options.prints_json) {
    const nlohmann::json report = {{"from", format_time(result.from)},
                                   {"time", format_time(result.time)},
                                   {"cluster_digest", result.cluster_digest},
                                   {"replay_digest", result.replay_digest},
                                   {"reading_count", result.reading_count},
                                   {"resend_count", result.resend_count},
                                   {"event_count", result.event_count}};
    fmt::print("{}\n", report.dump());
  } else if (is_equal) {
    fmt::print(
        "verified: digest {} at {} equals the sequential replay of {} readings "
        "and {} events since {}\n",
        result.cluster_digest, format_time(result.time), result.reading_count,
        result.event_count, format_time(result.from));
  }
  if (is_equal) return;
  throw CommandError(fmt::format(
      "cluster_digest={} differs from replay_digest={} at time={}",
      result.cluster_digest, result.replay_digest, format_time(result.time)));
}

}  // namespace

void add_verify_command(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command = *app.add_subcommand(
      "verify", "Compare committed state with a sequential replay");
  add_client_options(command, options->client);
  add_time_option(
      command, "--from", options->interval.from,
      "Start from the committed state at this time; default: the start "
      "of the retained history, or the last model upgrade");
  add_time_option(command, "--at", options->interval.to,
                  "Compare at this time; default: the commit point");
  command
      .add_option("--threads", options->interval.thread_count,
                  "Parts of the interval that are replayed at once; default: "
                  "by the cores and the size of the plant")
      ->check(CLI::Range(1, 256));
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.callback([options] { run_verify(*options); });
}

}  // namespace twinwarp
