#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/connector_options.h"
#include "cli/write_report.h"
#include "loadgen/feed_runner.h"

namespace twinwarp {
namespace {

void add_sensor_options(CLI::App& command, FeedOptions& options) {
  command
      .add_option("--rate", options.synthetic.rate,
                  "Readings per second, over all shards")
      ->check(CLI::Range(0.0, 1e7))
      ->capture_default_str();
  command.add_option("--seed", options.seed,
                     "Seed of the ground truth [the cluster's seed + 1]");
  command.add_flag(
      "--real-ids", options.synthetic.has_real_ids,
      "Readers report external body IDs, as a plant with VINs does");
  command
      .add_option("--slowdown", options.slowdown,
                  "Share by which its stations are slower than modeled")
      ->check(CLI::Range(0.0, 10.0));
  command
      .add_option("--plant", options.plant_path,
                  "The cluster's plant file; required with an ingest token")
      ->check(CLI::ExistingFile);
  command.add_flag(
      "--plc-values", options.synthetic.has_plc_values,
      "Analog values with few digits and little noise, at scan times");
  command
      .add_option("--skew", options.synthetic.skew,
                  "Share of the rate on the hot sensors")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command
      .add_option("--hot-sensors", options.synthetic.hot_sensor_count,
                  "Number of hot sensors")
      ->capture_default_str();
  command
      .add_option("--transition-share", options.synthetic.transition_share,
                  "Share of the rate that leaves or re-enters an analog range")
      ->check(CLI::Range(0.0, 0.1))
      ->capture_default_str();
}

void add_gateway_options(CLI::App& command, GatewayOptions& options) {
  command
      .add_option("--source-prefix", options.source_prefix,
                  "Gateway N is the source PREFIX-N")
      ->capture_default_str();
  add_duration_option(command, "--flush-interval", options.flush_interval,
                      "Time between the requests of a gateway");
  add_duration_option(command, "--delay", options.delay.median,
                      "Median sensor-to-gateway delay; 0s for none");
  add_duration_option(command, "--delay-p999", options.delay.p999,
                      "99.9th percentile of that delay");
  add_duration_option(command, "--delay-max", options.delay.maximum,
                      "Maximum of that delay");
  add_duration_option(command, "--allowance", options.allowance,
                      "How far a watermark trails its flush");
  command.add_flag("!--no-hold", options.is_holding, "Send no watermarks");
  command
      .add_option("--duplicates", options.duplicate_share,
                  "Share of readings that are sent twice")
      ->check(CLI::Range(0.0, 1.0));
  add_duration_option(command, "--backlog", options.backlog,
                      "Send nothing for this long once, then the backlog");
  add_duration_option(command, "--backlog-after", options.backlog_after,
                      "Start of that pause");
  command.add_flag("--shuffle-backlog", options.is_backlog_shuffled,
                   "Send the backlog in random order");
}

void check_gateway_options(const GatewayOptions& options) {
  if (options.flush_interval < kMillisecond) {
    throw CommandError(fmt::format("--flush-interval={} must be at least 1ms",
                                   format_duration(options.flush_interval)));
  }
  const DelayDistribution& delay = options.delay;
  if (delay.median > delay.p999 || delay.p999 > delay.maximum) {
    throw CommandError(fmt::format(
        "--delay={}, --delay-p999={} and --delay-max={} must not decrease",
        format_duration(delay.median), format_duration(delay.p999),
        format_duration(delay.maximum)));
  }
}

void print_true_kpis(const FeedOptions& options,
                     const std::vector<std::string>& times) {
  const nlohmann::json kpis = get_or_throw(
      compute_true_kpis(options, get_or_throw(parse_time(times.at(0))),
                        get_or_throw(parse_time(times.at(1)))));
  fmt::print("{}\n", kpis.dump());
}

}  // namespace

void add_feed_command(CLI::App& app) {
  const auto options = std::make_shared<FeedOptions>();
  CLI::App& command = *app.add_subcommand(
      "feed", "Send the readings of a synthetic plant, or of a file");
  add_cluster_client_options(command, options->cluster);
  add_sensor_options(command, *options);
  add_gateway_options(command, options->gateways);
  add_duration_option(command, "--duration", options->duration,
                      "Stop after this long; 0s for at SIGINT or SIGTERM");
  add_duration_option(command, "--drain-timeout", options->drain_timeout,
                      "How long to retry at the start and the end");
  add_duration_option(command, "--lag-interval", options->lag_interval,
                      "Time between samples of commit lag; 0s for none");
  command
      .add_option("--gateways", options->gateway_count,
                  "Number of gateways [one for 750 objects]")
      ->check(CLI::Range(1, 10000));
  command
      .add_option("--shards", options->shard_count,
                  "Number of processes that share the gateways")
      ->check(CLI::Range(1, 10000));
  command.add_option("--shard", options->shard_index,
                     "Index of this process, from 0");
  CLI::Option* const record = command.add_option(
      "--record", options->record_path, "Write the readings as JSON Lines");
  CLI::Option* const replay =
      command
          .add_option("--replay", options->replay_path,
                      "Send this JSON Lines or historian CSV file")
          ->excludes(record);
  command
      .add_flag("--shift-to-now", options->is_shifted_to_now,
                "Shift the file's times, so that its first reading is now")
      ->needs(replay);
  add_readings_file_options(command, options->replay_format);
  CLI::Option* const true_kpis =
      command.add_option("--true-kpis")
          ->description(
              "Send nothing; print the ground truth's KPIs between two times")
          ->expected(2)
          ->type_name("TIME")
          ->excludes(record, replay);
  CLI::Option* const json =
      command.add_flag("--json")->description("Print one JSON object");

  command.callback([options, true_kpis, json, &command] {
    if (true_kpis->count() > 0) {
      return print_true_kpis(*options, true_kpis->results());
    }
    if (!options->replay_path.empty() && command.count("--delay") == 0) {
      options->gateways.delay.median = 0;
    }
    check_gateway_options(options->gateways);
    nlohmann::json report;
    const absl::Status status = run_feed(*options, report);
    if (!report.is_null()) print_write_report(report, json->count() > 0);
    throw_if_error(status);
  });
}

}  // namespace twinwarp
