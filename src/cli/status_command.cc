#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"
#include "node/cluster_operations.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxRowCount = 16;

struct StatusOptions {
  ClientOptions client;
  bool prints_json = false;
};

std::string get_text(const json& object, const char* field) {
  return object.at(field).get<std::string>();
}

// Returns the first kMaxRowCount of `rows` by descending `get_priority`.
template <typename Function>
std::vector<json> select_rows(std::vector<json> rows, Function get_priority) {
  std::ranges::stable_sort(rows, std::greater(), get_priority);
  rows.resize(std::min(rows.size(), kMaxRowCount));
  return rows;
}

void print_omitted_count(const json& rows) {
  if (rows.size() <= kMaxRowCount) return;
  fmt::print("and {} more; --json lists all\n", rows.size() - kMaxRowCount);
}

void print_nodes(const json& status) {
  constexpr std::string_view kRow = "{:>5}  {:<9} {:<12} {:>9} {:>9}  {}{}\n";
  const bool has_zones = !status.value("zone_loss", json()).is_null();
  const auto format_zone = [has_zones](const json& zone) {
    return has_zones
               ? fmt::format("{:<12} ",
                             zone.is_null() ? "-" : zone.get<std::string>())
               : "";
  };
  fmt::print(kRow, "NODE", "STATE", "ROLE", "PRIMARIES", "REPLICAS",
             format_zone("ZONE"), "URL");
  const auto is_inactive = [](const json& node) {
    return node.at("state") != "active";
  };
  for (const json& node : select_rows(status.at("nodes"), is_inactive)) {
    const char* role = node.at("voter") == true ? "voter" : "-";
    if (node.at("index") == status.at("coordinator")) role = "coordinator";
    fmt::print(kRow, node.at("index").dump(), get_text(node, "state"), role,
               node.at("primary_count").dump(), node.at("replica_count").dump(),
               format_zone(node.value("zone", json())), get_text(node, "url"));
  }
  print_omitted_count(status.at("nodes"));
}

void print_sources(const json& sources) {
  constexpr std::string_view kRow = "{:<24} {:<12} {:<8} {:>10}\n";
  fmt::print(kRow, "SOURCE", "STATE", "HOLDING", "LAG");
  const auto get_lag = [](const json& source) {
    return source.at("lag_seconds").get<double>();
  };
  for (const json& source : select_rows(sources, get_lag)) {
    fmt::print(kRow, get_text(source, "name"), get_text(source, "state"),
               source.at("holding") == true ? "yes" : "no",
               fmt::format("{:.3f}s", get_lag(source)));
  }
  print_omitted_count(sources);
}

void print_catch_up(const json& catch_up) {
  if (catch_up.is_null()) return;
  const json& seconds = catch_up.at("remaining_seconds");
  fmt::print("catching up: {:.0f}% done at {:.1f} times real time, {}\n",
             100 * catch_up.at("progress").get<double>(),
             catch_up.at("speed").get<double>(),
             seconds.is_null()
                 ? "the lag is not shrinking"
                 : fmt::format("about {:.0f}s left", seconds.get<double>()));
}

void print_status(const json& status) {
  fmt::print("{}, commit lag {:.3f}s, limited by: {}\n",
             status.at("healthy") == true ? "healthy" : "UNHEALTHY",
             status.at("commit_lag_seconds").get<double>(),
             get_text(status, "holding_commit"));
  fmt::print("commit point {}, epoch {}, {} objects in {} LPs\n",
             get_text(status, "commit_point"), status.at("epoch").dump(),
             status.at("object_count").dump(), status.at("lps").size());
  print_catch_up(status.value("catch_up", json()));
  print_zone_loss(status);
  if (const json nodes = status.value("absent_nodes", json()); !nodes.empty()) {
    fmt::print("absent nodes: {}\n",
               fmt::join(nodes.get<std::vector<std::uint32_t>>(), ", "));
  }
  if (status.at("confirmed") == false) {
    fmt::print("warning: the coordinator did not confirm this node's view\n");
  }
  for (const json& warning : status.at("warnings")) {
    fmt::print("warning: {}\n", warning.get<std::string>());
  }
  for (const json& failure : status.at("failed_objects")) {
    fmt::print("warning: object {} failed with code {}\n",
               failure.at("name").dump(), failure.at("code").dump());
  }
  fmt::print("\n");
  print_nodes(status);
  if (status.at("sources").empty()) return;
  fmt::print("\n");
  print_sources(status.at("sources"));
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show the cluster's health and what holds the commit point");
  add_client_options(command, options->client);
  command.add_flag("--json", options->prints_json, "Print GET /v1/status");
  command.callback([options] {
    const json status = get_or_throw(
        HttpClient(options->client).request_json("GET", "/v1/status"));
    if (!options->prints_json) return print_status(status);
    fmt::print("{}\n", status.dump());
  });
}

}  // namespace twinwarp
