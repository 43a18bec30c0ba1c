#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "cli/client_options.h"
#include "cli/command.h"
#include "node/cluster_operations.h"
#include "node/cluster_upgrade.h"
#include "node/local_cluster.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// The options of all subcommands, only one of which runs.
struct ClusterOptions {
  Duration get_timeout() const { return get_or_throw(parse_duration(timeout)); }

  LocalNodes open_existing_cluster() const {
    LocalNodes nodes = get_or_throw(LocalNodes::open(directory));
    if (!nodes.has_config()) {
      throw CommandError(fmt::format(
          "--data-dir=\"{}\" has no cluster; create one with `cluster up`",
          directory));
    }
    return nodes;
  }

  LocalNodes open_startable_cluster() const {
    LocalNodes nodes = open_existing_cluster();
    throw_if_error(check_no_interrupted_restore(nodes.get_directory()));
    return nodes;
  }

  void print_nodes(const ClusterConfig& config) const {
    json nodes = json::array();
    for (const NodeConfig& node : config.nodes) {
      if (!is_json) fmt::print("node {}: {}\n", nodes.size(), node.url);
      nodes.push_back({{"index", nodes.size()}, {"url", node.url}});
    }
    if (is_json) fmt::print("{}\n", json{{"nodes", nodes}}.dump());
  }

  void print_completion() const {
    if (is_json) fmt::print("{{}}\n");
  }

  std::string config_file;
  std::string directory;
  LocalClusterOptions local;
  NodeIndex node = 0;
  std::string zone;
  std::string timeout = "5m";
  bool is_json = false;
};

using SharedOptions = std::shared_ptr<ClusterOptions>;

CLI::App& add_command(CLI::App& group, ClusterOptions& options,
                      const char* name, const char* description) {
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("--timeout", options.timeout, "Limit of each wait")
      ->capture_default_str();
  command.add_flag("--json", options.is_json, "Print one JSON object");
  return command;
}

CLI::App& add_local_command(CLI::App& group, ClusterOptions& options,
                            const char* name, const char* description) {
  CLI::App& command = add_command(group, options, name, description);
  command
      .add_option("--data-dir", options.directory, "The cluster's directory")
      ->required();
  return command;
}

void add_node_option(CLI::App& command, ClusterOptions& options) {
  command.add_option("--node", options.node, "Node index")->required();
}

// Adds an option that sets the configuration field at the JSON pointer `field`.
template <typename Value>
void add_config_option(CLI::App& command, json& changes,
                       const std::string& field, const char* description) {
  std::string name = "--" + field.substr(field.rfind('/') + 1);
  std::replace(name.begin(), name.end(), '_', '-');
  command.add_option_function<Value>(
      name,
      [&changes, field](const Value& value) {
        changes[json::json_pointer(field)] = value;
      },
      description);
}

void add_up_command(CLI::App& group, const SharedOptions& options) {
  CLI::App& command = add_local_command(
      group, *options, "up", "Create or restart a cluster on this machine");
  command.add_option("--plant", options->local.plant_file, "Plant file");
  command.add_option_function<std::uint32_t>(
      "--nodes",
      [options](std::uint32_t count) {
        if (count != 1 && (count < 5 || count > 2000)) {
          throw CommandError(fmt::format(
              "--nodes={} must be from 5 to 2000 to survive the loss of two, "
              "or 1 for development",
              count));
        }
        options->local.node_count = count;
      },
      "Number of nodes (default 5)");
  command
      .add_option("--zones", options->local.zone_count,
                  "Number of zones, as equal blocks of consecutive nodes")
      ->check(CLI::Range(1, 2000));
  command
      .add_flag("--tiebreaker", options->local.has_tiebreaker,
                "With --zones=2: the last node is the tiebreaker")
      ->needs("--zones");
  json& changes = options->local.config_changes;
  add_config_option<std::uint64_t>(command, changes, "/seed", "Random seed");
  command
      .add_option("--backup", options->local.backup_directory,
                  "Create the cluster from this backup directory")
      ->excludes("--plant", "--seed");
  command
      .add_option_function<std::string>(
          "--tag-map",
          [&changes](const std::string& path) {
            changes["tag_map"] = std::filesystem::absolute(path);
          },
          "Tag map for line protocol")
      ->check(CLI::ExistingFile);
  add_config_option<std::string>(command, changes, "/memory_budget",
                                 "For each node (default 512MiB)");
  add_config_option<std::uint32_t>(command, changes, "/scenario_threads",
                                   "What-if threads of each node (default 1)");
  add_config_option<std::string>(command, changes, "/forecast_horizon",
                                 "Of the rolling forecast; 0s disables it");
  add_config_option<std::string>(
      command, changes, "/baseline_threshold",
      "What-ifs whose runs take longer share baselines (default 2s)");
  add_config_option<std::uint32_t>(command, changes, "/slow_lp",
                                   "For fault tests: the LP to slow down");
  add_config_option<std::string>(command, changes, "/slow_event_time",
                                 "For fault tests: its delay for each event");
  add_config_option<bool>(command, changes, "/unbounded_optimism",
                          "For fault tests: no limit on optimistic execution");
  add_config_option<std::string>(
      command, changes, "/initial_downtime",
      "To measure a catch-up: how long ago a new cluster's history starts");
  for (const SettingField& field : kSettingFields) {
    add_config_option<std::string>(command, changes,
                                   std::string("/settings/") + field.name,
                                   field.description);
  }
  // Off by default because loopback traffic stays on the machine. Turn it on if
  // other users share the machine; journal/transport-security.md has the cost.
  command.add_flag_callback(
      "--tls", [&changes] { changes["credentials"] = "credentials"; },
      "Require TLS and the tokens in DIR/credentials");
  command.callback([options] {
    throw_if_error(create_directories_durably(options->directory));
    LocalNodes nodes = get_or_throw(LocalNodes::open(options->directory));
    throw_if_error(
        start_local_cluster(nodes, options->local, options->get_timeout()));
    options->print_nodes(nodes.get_config());
  });
}

void add_local_commands(CLI::App& group, const SharedOptions& options) {
  add_local_command(group, *options, "down", "Stop a cluster on this machine")
      .callback([options] {
        const LocalNodes nodes = options->open_existing_cluster();
        throw_if_error(nodes.stop_nodes(nodes.list_nodes()));
        options->print_completion();
      });

  CLI::App& start = add_local_command(group, *options, "start-node",
                                      "Start a stopped node on this machine");
  add_node_option(start, *options);
  start.callback([options] {
    LocalNodes nodes = options->open_startable_cluster();
    throw_if_error(check_node_index(nodes.get_config(), options->node));
    throw_if_error(
        nodes.start_nodes({&options->node, 1}, options->get_timeout()));
    options->print_nodes(nodes.get_config());
  });

  add_local_command(group, *options, "add-node", "Add a node on this machine")
      .callback([options] {
        LocalNodes nodes = options->open_startable_cluster();
        throw_if_error(
            add_local_node(nodes, options->zone, options->get_timeout()));
        options->print_nodes(nodes.get_config());
      })
      ->add_option("--zone", options->zone, "Its zone (default: the smallest)");

  add_local_command(group, *options, "restart",
                    "Restart the nodes on this machine one by one")
      .callback([options] {
        LocalNodes nodes = options->open_startable_cluster();
        throw_if_error(restart_local_nodes(nodes, options->get_timeout()));
        options->print_nodes(nodes.get_config());
      });
}

// CLI11 applies environment variables in every subcommand. With shared options,
// they would replace the arguments of the one that runs.
std::shared_ptr<ClientOptions> create_client_options(CLI::App& command) {
  auto options = std::make_shared<ClientOptions>();
  add_client_options(command, *options);
  return options;
}

void add_set_command(CLI::App& group, const SharedOptions& options) {
  CLI::App& command = add_command(group, *options, "set",
                                  "Change settings of a running cluster");
  json& changes = options->local.config_changes;
  for (const SettingField& field : kSettingFields) {
    if (!is_changeable(field)) continue;
    add_config_option<std::string>(
        command, changes, std::string("/") + field.name, field.description);
  }
  const auto sources = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--source", *sources,
                  "Apply --max-hold only to this source; `default` undoes that")
      ->needs("--max-hold");
  command.callback([options, client_options = create_client_options(command),
                    sources, &changes] {
    if (changes.empty())
      throw CommandError(
          "no setting is given; see `twinwarp cluster set --help`");
    if (!sources->empty()) {
      const json max_hold = changes["max_hold"];
      changes.erase("max_hold");
      for (const std::string& source : *sources) {
        changes["source_max_holds"][source] =
            max_hold == "default" ? json() : max_hold;
      }
    }
    HttpClient client(*client_options);
    const json result = get_or_throw(
        change_cluster_settings(client, changes, options->get_timeout()));
    if (options->is_json) return fmt::print("{}\n", result.dump());
    for (const auto& entry : result.at("settings").items()) {
      fmt::print("{}: {}\n", entry.key(), entry.value().get<std::string>());
    }
    for (const auto& entry : result.at("source_max_holds").items()) {
      fmt::print("max_hold of {}: {}\n", entry.key(),
                 entry.value().get<std::string>());
    }
  });
}

void add_remote_commands(CLI::App& group, const SharedOptions& options) {
  CLI::App& init = add_command(group, *options, "init",
                               "Create a cluster on running, empty nodes");
  init.add_option("--config", options->config_file, "Configuration file")
      ->required();
  init.callback([options] {
    const auto config = get_or_throw(load_cluster_config(options->config_file));
    throw_if_error(initialize_cluster(config, options->get_timeout()));
    options->print_nodes(config);
  });

  for (const bool is_drained : {true, false}) {
    CLI::App& command =
        is_drained
            ? add_command(group, *options, "drain", "Move all LPs off a node")
            : add_command(group, *options, "undrain", "Let a node hold LPs");
    add_node_option(command, *options);
    command.callback(
        [options, client_options = create_client_options(command), is_drained] {
          HttpClient client(*client_options);
          throw_if_error(set_node_drained(client, options->node, is_drained,
                                          options->get_timeout()));
          options->print_completion();
        });
  }

  CLI::App& declare = add_command(group, *options, "declare-lost",
                                  "Let recovery continue without absent nodes");
  const auto lost_nodes = std::make_shared<std::vector<NodeIndex>>();
  CLI::App& targets =
      *declare.add_option_group("Lost machines")->require_option(1);
  targets.add_option("--node", *lost_nodes, "Node index; may be repeated");
  targets.add_option("--zone", options->zone, "All nodes of this zone");
  declare.callback(
      [options, client_options = create_client_options(declare), lost_nodes] {
        HttpClient client(*client_options);
        if (lost_nodes->empty()) {
          const ZoneMap zones = get_or_throw(fetch_zones(client));
          const auto zone = zones.find(options->zone);
          if (zone == zones.end()) {
            throw CommandError(
                fmt::format("--zone=\"{}\" is none of the cluster's zones {}",
                            options->zone, json(zones).dump()));
          }
          lost_nodes->assign(zone->second.begin(), zone->second.end());
        }
        throw_if_error(
            declare_nodes_lost(client, *lost_nodes, options->get_timeout()));
        options->print_completion();
      });

  CLI::App& upgrade = add_command(
      group, *options, "upgrade",
      "Switch all nodes to the program that is now installed at their paths");
  upgrade.callback([options, client_options = create_client_options(upgrade)] {
    const json result =
        get_or_throw(upgrade_cluster(*client_options, options->get_timeout()));
    if (options->is_json) return fmt::print("{}\n", result.dump());
    fmt::print("the cluster runs {}\n", result.at("program").dump());
  });

  CLI::App& wait = add_command(group, *options, "wait",
                               "Wait until another node may be stopped");
  wait.callback([options, client_options = create_client_options(wait)] {
    HttpClient client(*client_options);
    throw_if_error(wait_for_full_redundancy(client, options->get_timeout()));
    const json status = get_or_throw(client.request_json("GET", "/v1/status"));
    if (!options->is_json) return print_zone_loss(status);
    const json zone_loss = status.value("zone_loss", json());
    if (zone_loss.is_null()) return options->print_completion();
    fmt::print("{}\n", json{{"zone_loss", zone_loss}}.dump());
  });
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("cluster", "Operate a cluster");
  group.require_subcommand(1);
  const auto options = std::make_shared<ClusterOptions>();
  add_up_command(group, options);
  add_local_commands(group, options);
  add_remote_commands(group, options);
  add_set_command(group, options);
}

}  // namespace twinwarp
