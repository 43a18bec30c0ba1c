#include <fmt/format.h>

#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "cli/client_options.h"
#include "cli/json_file.h"
#include "cli/live_input.h"
#include "cli/output_file.h"
#include "cli/plant_tables.h"
#include "cli/request_retry.h"
#include "cli/what_if_report.h"
#include "node/backup_copier.h"
#include "node/secrets.h"

namespace twinwarp {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr milliseconds kMinPollInterval(20);
constexpr milliseconds kMaxPollInterval(500);
// How long the command waits for a cluster that answers 503.
constexpr std::chrono::seconds kOutageTimeout(60);
constexpr std::array kPeriodFields = {"horizon", "window", "shift"};

struct WhatIfOptions {
  ClientOptions client;
  std::string request_file;
  std::vector<std::string> plant_paths;
  TableOptions tables;
  // The fields that options set; they override those of the file.
  json fields = json::object();
  std::vector<json> changes;
  std::vector<json> alternatives;
  std::string id;
  std::string area;
  std::string csv_file;
  std::string search_text;
  std::string before_id;
  bool cancels = false;
  bool lists = false;
  bool skips_wait = false;
  bool prints_json = false;
};

// Returns a number, an object or an array as such, and anything else as text.
json parse_value(const std::string& text) {
  const json value = json::parse(text, nullptr, /*allow_exceptions=*/false);
  return value.is_number() || value.is_structured() ? value : json(text);
}

// Splits `text` at the last `separator`, which a name may also contain.
std::pair<std::string, std::string> split_argument(const std::string& text,
                                                   std::string_view separator,
                                                   std::string_view usage) {
  const std::size_t index = text.rfind(separator);
  if (index == std::string::npos) {
    throw CommandError(
        fmt::format("\"{}\" must have the form {}", text, usage));
  }
  return {text.substr(0, index), text.substr(index + separator.size())};
}

// Parses "NAME=VALUE[@START]" into NAME, VALUE and a change with "after" or
// "at".
std::tuple<std::string, std::string, json> parse_assignment(
    const std::string& text, std::string_view usage) {
  auto [name, value] = split_argument(text, "=", usage);
  json change = json::object();
  if (value.find('@') != std::string::npos) {
    std::string start;
    std::tie(value, start) = split_argument(value, "@", usage);
    const bool is_time =
        start.find(':') != std::string::npos || start.starts_with("start");
    change[is_time ? "at" : "after"] = start;
  }
  return {name, value, change};
}

json parse_stop(const std::string& text) {
  auto [name, duration, change] =
      parse_assignment(text, "OBJECT=DURATION[@START]");
  change.update({{"object", name}, {"stop_for", duration}});
  return change;
}

// "-3" is a relative change, not a negative number.
json parse_parameter_value(const std::string& text) {
  return text.starts_with('-') ? json(text) : parse_value(text);
}

json parse_setting(const std::string& text) {
  constexpr std::string_view kUsage = "OBJECT:PARAMETER=VALUE[@START]";
  auto [name, value, change] = parse_assignment(text, kUsage);
  const auto [object, parameter] = split_argument(name, ":", kUsage);
  change["set"][parameter] = parse_parameter_value(value);
  change["object"] = object;
  return change;
}

// Either VALUES or START is the list to sweep.
json parse_sweep(const std::string& text) {
  constexpr std::string_view kUsage =
      "OBJECT:PARAMETER=VALUE,...[@START] or OBJECT:PARAMETER=VALUE@START,...";
  auto [name, values, sweep] = parse_assignment(text, kUsage);
  auto [object, parameter] = split_argument(name, ":", kUsage);
  const std::string start_field = sweep.contains("at") ? "at" : "after";
  if (const std::string starts = sweep.value(start_field, "");
      starts.find(',') != std::string::npos) {
    sweep.clear();
    (parameter == "stop_for" ? sweep : sweep["set"])[parameter] =
        parse_parameter_value(std::exchange(values, starts));
    parameter = start_field;
  }
  sweep.update({{"object", object}, {"parameter", parameter}});
  for (const absl::string_view value : absl::StrSplit(values, ','))
    sweep["values"].push_back(
        parse_parameter_value(std::string(absl::StripAsciiWhitespace(value))));
  return sweep;
}

json parse_sensitivity(const std::string& text) {
  constexpr std::string_view kUsage = "[AREA:]PARAMETER=VALUE";
  const auto [name, value] = split_argument(text, "=", kUsage);
  json question = {{"parameter", name},
                   {"value", parse_parameter_value(value)}};
  if (name.find(':') != std::string::npos) {
    std::tie(question["area"], question["parameter"]) =
        split_argument(name, ":", kUsage);
  }
  return question;
}

json parse_search(const std::string& text) {
  constexpr std::string_view kUsage = "OBJECT:PARAMETER=MIN..MAX@PROBABILITY";
  const auto [name, value] = split_argument(text, "=", kUsage);
  const auto [object, parameter] = split_argument(name, ":", kUsage);
  const auto [range, probability] = split_argument(value, "@", kUsage);
  const auto [min, max] = split_argument(range, "..", kUsage);
  return {{"object", object},
          {"parameter", parameter},
          {"min", parse_value(min)},
          {"max", parse_value(max)},
          {"probability", parse_value(probability)}};
}

json parse_window(const std::string& text) {
  const auto [from, to] =
      split_argument(text, text.find('/') == std::string::npos ? "-" : "/",
                     "FROM-TO, or FROM/TO with dates");
  return {{"from", from}, {"to", to}};
}

json parse_target(const std::string& text) {
  constexpr std::string_view kUsage =
      "[AREA:]KPI>=NUMBER or [AREA:]KPI<=NUMBER";
  const bool is_upper_bound = text.find("<=") != std::string::npos;
  const auto [name, bound] =
      split_argument(text, is_upper_bound ? "<=" : ">=", kUsage);
  json target = {{"kpi", name},
                 {is_upper_bound ? "at_most" : "at_least", parse_value(bound)}};
  if (name.find(':') != std::string::npos) {
    std::tie(target["area"], target["kpi"]) = split_argument(name, ":", kUsage);
  }
  return target;
}

json parse_precision(const std::string& text) {
  const auto [kpi, half_width] = split_argument(text, "=", "KPI=HALF_WIDTH");
  return {{"kpi", kpi}, {"half_width", parse_value(half_width)}};
}

json parse_threshold(const std::string& text) {
  const bool is_upper_bound = text.find("<=") != std::string::npos;
  const auto [object, count] = split_argument(
      text, is_upper_bound ? "<=" : ">=", "OBJECT<=COUNT or OBJECT>=COUNT");
  json threshold = {{"object", object}};
  threshold["part_count"][is_upper_bound ? "at_most" : "at_least"] =
      parse_value(count);
  return threshold;
}

json create_request(const WhatIfOptions& options) {
  json request = {{"changes", json::array()}};
  if (!options.request_file.empty()) {
    const json file = read_json_file(options.request_file);
    if (!file.is_object() || !file.value("changes", json::array()).is_array()) {
      throw CommandError(
          options.request_file +
          " must hold a JSON object whose \"changes\" is an array");
    }
    request.update(file);
  }
  request.update(options.fields);
  // An option replaces the period of the file, whatever its form.
  const auto has_period = [](const json& fields) {
    return std::ranges::any_of(
        kPeriodFields, [&](const char* name) { return fields.contains(name); });
  };
  for (const char* const name : kPeriodFields) {
    if (has_period(options.fields) && !options.fields.contains(name))
      request.erase(name);
  }
  if (!has_period(request)) request["horizon"] = "8h";
  if (!options.alternatives.empty())
    request["alternatives"] = options.alternatives;
  for (const json& change : options.changes)
    request["changes"].push_back(change);
  return request;
}

bool is_finished(const json& scenario) {
  return scenario["status"] != "queued" && scenario["status"] != "running";
}

// The cluster keeps a scenario through failures, so an outage is waited out.
json wait_for_scenario(HttpClient& client, const std::string& target) {
  const auto start_time = steady_clock::now();
  auto answer_time = start_time;
  std::string last_line;
  while (true) {
    absl::StatusOr<json> scenario = client.request_json("GET", target);
    const auto now = steady_clock::now();
    if (scenario.ok()) {
      if (is_finished(*scenario)) return *std::move(scenario);
      answer_time = now;
      const std::string line = format_what_if_progress(*scenario);
      if (std::exchange(last_line, line) != line)
        fmt::print(stderr, "{}\n", line);
    } else if (!absl::IsUnavailable(scenario.status()) ||
               now - answer_time > kOutageTimeout) {
      throw_if_error(scenario.status());
    }
    std::this_thread::sleep_for(std::clamp<steady_clock::duration>(
        (now - start_time) / 40, kMinPollInterval, kMaxPollInterval));
  }
}

void export_csv(const WhatIfOptions& options, const std::string& target) {
  RetryingClient client(options.client, kCommandRetryTimeout);
  write_output_file(options.csv_file, get_or_throw(client.fetch_body(target)));
}

void run_what_if(WhatIfOptions options) {
  HttpClient client(options.client);
  const auto send_request = [&](std::string_view method,
                                const std::string& target,
                                std::string_view body = {}) {
    // Fails at once for a wrong URL.
    get_or_throw(client.send_request("GET", "/healthz"));
    return get_or_throw(request_until_decided(client, method, target, body));
  };
  if (options.lists) {
    const json list = send_request(
        "GET", fmt::format("/v1/scenarios?search={}&before={}",
                           encode_url_component(options.search_text),
                           encode_url_component(options.before_id)));
    return fmt::print("{}", options.prints_json ? list.dump() + '\n'
                                                : format_what_if_list(list));
  }
  if (options.id.empty()) {
    std::string body = create_request(options).dump();
    if (!options.plant_paths.empty()) {
      // The order of its keys matters.
      const auto plant = nlohmann::ordered_json::parse(
          read_plant_text(options.plant_paths, options.tables));
      body.insert(1, fmt::format(R"("plant":{},)", plant.dump()));
    }
    options.id = send_request(
        "POST", "/v1/scenarios?request_id=" + generate_token(), body)["id"];
    fmt::print(stderr, "submitted scenario {}\n", options.id);
  }
  const std::string path = "/v1/scenarios/" + encode_url_component(options.id);
  const std::string target =
      options.area.empty()
          ? path
          : path + "?area=" + encode_url_component(options.area);
  if (options.cancels) send_request("DELETE", path);
  const json scenario =
      options.skips_wait
          ? get_or_throw(request_until_decided(client, "GET", target))
          : wait_for_scenario(client, target);
  fmt::print("{}", options.prints_json ? scenario.dump() + '\n'
                                       : format_what_if(scenario));
  if (!options.csv_file.empty()) export_csv(options, path + "/csv");
  if (is_finished(scenario) && scenario["status"] != "done" &&
      !options.cancels) {
    throw CommandError(
        fmt::format("scenario {} ended with status={} {}", options.id,
                    scenario["status"].dump(),
                    scenario.value(json::json_pointer("/error/message"), "")));
  }
}

template <typename Value>
void add_field_option(CLI::App& group, WhatIfOptions& options,
                      const std::string& name, const std::string& help) {
  std::string field = name;
  std::ranges::replace(field, '-', '_');
  group.add_option_function<Value>(
      "--" + name,
      [&options, field](const Value& value) { options.fields[field] = value; },
      help);
}

void add_parsed_option(CLI::App& group, WhatIfOptions& options,
                       const std::string& name,
                       json (*parse)(const std::string&),
                       const std::string& help) {
  group.add_option_function<std::string>(
      "--" + name,
      [&options, name, parse](const std::string& text) {
        options.fields[name] = parse(text);
      },
      help);
}

void add_change_option(CLI::App& group, WhatIfOptions& options,
                       const std::string& name,
                       json (*parse)(const std::string&),
                       const std::string& help) {
  group
      .add_option_function<std::string>(
          name,
          [&options, parse](const std::string& text) {
            json change = parse(text);
            if (options.alternatives.empty() || change.contains("watch")) {
              options.changes.push_back(std::move(change));
            } else {
              options.alternatives.back()["changes"].push_back(
                  std::move(change));
            }
          },
          help)
      ->trigger_on_parse();
}

void add_request_options(CLI::App& group, WhatIfOptions& options) {
  group
      .add_option("--request", options.request_file,
                  "JSON file with the request; options add to it")
      ->check(CLI::ExistingFile);
  group.add_option("--plant", options.plant_paths,
                   "Simulate this edited plant file, or these CSV tables");
  add_table_options(group, options.tables);
  add_change_option(group, options, "--stop", parse_stop,
                    "OBJECT=DURATION[@START]: stop an object or an area");
  add_change_option(group, options, "--set", parse_setting,
                    "OBJECT:PARAMETER=VALUE[@START]: change a parameter");
  add_change_option(
      group, options, "--watch",
      [](const std::string& id) {
        return json{{"watch", id}};
      },
      "Report when this body leaves");
  add_change_option(
      group, options, "--orders",
      [](const std::string& path) {
        return json{{"orders", read_orders_file(path)}};
      },
      "CSV or JSON file of orders to add, move or cancel");
  add_change_option(group, options, "--change", parse_value,
                    "A change as a JSON object");
  add_field_option<std::string>(group, options, "horizon",
                                "How long to simulate; default: 8h");
  add_parsed_option(
      group, options, "window", parse_window,
      "Report on 06:00-14:00 or FROM/TO, in the plant's time zone");
  add_field_option<std::string>(
      group, options, "shift",
      "Report on the next, the current or a named shift");
  add_field_option<std::string>(
      group, options, "extension",
      "How long to simulate beyond that; default for a comparison or a late "
      "stop: until the effect has settled");
  group
      .add_option_function<std::string>(
          "--alternative",
          [&options](const std::string& name) {
            options.alternatives.push_back({{"name", name}});
          },
          "NAME: compare the changes that follow with those of other "
          "alternatives")
      ->trigger_on_parse();
  add_parsed_option(group, options, "sweep", parse_sweep,
                    "Compare values, as in store:capacity=20,30,40, or times, "
                    "as in booth:stop_for=45m@08:00,13:00");
  add_parsed_option(group, options, "sensitivity", parse_sensitivity,
                    "[AREA:]PARAMETER=VALUE, as in cycle_time=*0.9: rank the "
                    "objects by the jobs that this change gains");
  // --search filters --list.
  group.add_option_function<std::string>(
      "--seek",
      [&options](const std::string& text) {
        options.fields["search"] = parse_search(text);
      },
      "OBJECT:PARAMETER=MIN..MAX@PROBABILITY, as in body:overtime=0s..2h@0.9: "
      "find the least costly value that meets --target");
  add_field_option<std::string>(
      group, options, "rank-by",
      "The KPI that ranks alternatives; default: job_count");
  add_field_option<std::string>(
      group, options, "at",
      "The committed time to start from, or \"now\" for the commit point; "
      "default: up to 60s before the commit point");
  add_field_option<std::uint64_t>(group, options, "seed",
                                  "Default: the cluster's seed");
  add_field_option<std::int64_t>(group, options, "replications",
                                 "Default: 1, or 30 with --precision");
  add_parsed_option(group, options, "precision", parse_precision,
                    "KPI=HALF_WIDTH, as in job_count=3: stop replicating once "
                    "the 95% interval is that narrow");
  group.add_flag_callback(
      "--baseline", [&options] { options.fields["baseline"] = true; },
      "Pair each replication with an unchanged run");
  add_parsed_option(
      group, options, "target", parse_target,
      "[AREA:]KPI>=NUMBER or <=: report the probability of meeting it");
  group
      .add_option_function<std::string>(
          "--threshold",
          [&options](const std::string& text) {
            options.fields["thresholds"].push_back(parse_threshold(text));
          },
          "OBJECT<=COUNT or >=: report when it first holds that many parts")
      ->trigger_on_parse();
  add_field_option<std::string>(group, options, "sample-interval",
                                "The resolution of the time series");
  add_field_option<std::string>(group, options, "name", "A label");
  add_field_option<std::string>(group, options, "planner",
                                "Planners get equal shares of the cluster");
  add_field_option<std::string>(
      group, options, "parameters",
      "estimated from the readings (default), or modeled");
  add_field_option<std::string>(group, options, "engine",
                                "auto (default), sequential or time_warp");
  add_field_option<std::int64_t>(
      group, options, "workers",
      "With --engine time_warp: the nodes of each run");
}

}  // namespace

void add_what_if_command(CLI::App& app) {
  const auto options = std::make_shared<WhatIfOptions>();
  CLI::App& command = *app.add_subcommand(
      "what-if", "Simulate changes to the plant from its committed state");
  add_client_options(command, options->client);
  CLI::App& request = *command.add_option_group("Request");
  add_request_options(request, *options);
  CLI::Option* const id =
      command.add_option("--id", options->id, "Show an existing scenario");
  CLI::Option* const list =
      command.add_flag("--list", options->lists, "List the newest scenarios");
  for (CLI::Option* const option : request.get_options())
    option->excludes(id, list);
  list->excludes(id);
  command
      .add_option("--search", options->search_text,
                  "List only scenarios with this text in their name, planner "
                  "or changes")
      ->needs(list);
  command
      .add_option("--before", options->before_id,
                  "List only scenarios that are older than this ID")
      ->needs(list);
  command.add_flag("--cancel", options->cancels, "Cancel the scenario")
      ->needs(id);
  command.add_flag("--no-wait", options->skips_wait,
                   "Do not wait for the scenario to finish");
  command.add_option("--area", options->area,
                     "Report this area's KPIs and time series");
  command.add_option("--csv", options->csv_file,
                     "Write all results to this file");
  command.add_flag("--json", options->prints_json, "Print one line of JSON");
  command.callback([options] { run_what_if(*options); });
}

}  // namespace twinwarp
