#include "node/local_cluster.h"

#include <fmt/format.h>

#include "node/cluster_operations.h"
#include "node/credentials.h"
#include "node/genesis.h"
#include "node/restore.h"
#include "node/secrets.h"
#include "placement/zones.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kPlantHashFile = "plant.sha256";
// Exists from the creation of the directory until every control node has the
// genesis. Nothing else makes `cluster up` create a cluster.
constexpr const char* kPendingGenesisFile = "pending-genesis";
// Has the data of an unfinished restore.
constexpr const char* kPendingDataDirectory = "pending-data";
// How long `cluster up` waits for the remaining nodes once commit advances.
constexpr Duration kJoinTimeout = 10 * kSecond;

absl::StatusOr<std::vector<std::string>> assign_zones(
    const LocalClusterOptions& options, std::size_t node_count) {
  if (options.zone_count > node_count) {
    return absl::InvalidArgumentError(
        fmt::format("--zones={} must not exceed --nodes={}", options.zone_count,
                    node_count));
  }
  if (options.has_tiebreaker && options.zone_count != 2)
    return absl::InvalidArgumentError("--tiebreaker requires --zones=2");
  std::vector<std::string> zones(node_count, "tiebreaker");
  if (options.has_tiebreaker) --node_count;
  for (std::size_t node = 0; node < node_count; ++node)
    zones[node] =
        fmt::format("zone-{}", node * options.zone_count / node_count);
  return zones;
}

absl::Status set_zones(LocalNodes& nodes,
                       const std::vector<std::string>& zones) {
  json document = nodes.get_document();
  for (const NodeIndex node : nodes.list_nodes()) {
    if (!zones[node].empty()) document["nodes"][node]["zone"] = zones[node];
  }
  return nodes.set_config(std::move(document), 0);
}

// Skips the zone of the tiebreaker.
std::string find_smallest_zone(const std::vector<std::string>& names) {
  ZoneMap zones = create_zone_map(names);
  if (const auto tiebreaker = find_tiebreaker(names))
    zones.erase(names[*tiebreaker]);
  if (zones.empty()) return "";
  return std::ranges::min_element(
             zones, {}, [](const auto& zone) { return zone.second.size(); })
      ->first;
}

absl::Status create_config(LocalNodes& nodes, json document,
                           const LocalClusterOptions& options) {
  document.update({{"format", kConfigFormat},
                   {"data_dir", "data/node-{index}"},
                   {"scenario_threads", 1U}});
  document.merge_patch(options.config_changes);
  const std::size_t node_count = options.node_count.value_or(5);
  TWINWARP_RETURN_IF_ERROR(nodes.set_config(std::move(document), node_count));
  if (options.zone_count == 0) return absl::OkStatus();
  TWINWARP_ASSIGN_OR_RETURN(const auto zones,
                            assign_zones(options, node_count));
  return set_zones(nodes, zones);
}

absl::Status restore_cluster(LocalNodes& nodes,
                             const LocalClusterOptions& options) {
  TWINWARP_ASSIGN_OR_RETURN(const BackupArchive archive,
                            BackupArchive::open(options.backup_directory));
  json document = {{"seed", archive.genesis.seed()}};
  for (const SettingField& field : kSettingFields) {
    document["settings"][field.name] =
        format_duration(get_setting(archive.genesis.settings(), field));
  }
  TWINWARP_RETURN_IF_ERROR(create_config(nodes, std::move(document), options));
  const RestoreOptions restore = {.label = generate_token(),
                                  .uses_file_settings = true};
  // An interrupted call leaves no data directory, so it can be repeated.
  const fs::path data_directory = nodes.get_directory() / "data";
  const fs::path temporary = nodes.get_directory() / kPendingDataDirectory;
  fs::remove_all(temporary);
  ClusterConfig config = nodes.get_config();
  for (const NodeIndex node : nodes.list_nodes()) {
    fs::path& path = config.nodes[node].data_directory;
    path = temporary / path.filename();
    absl::Status status = restore_node(archive, restore, config, node);
    if (status.ok()) continue;
    fs::remove_all(temporary);
    return status;
  }
  print_restore_warnings(archive, restore, config);
  // A failed `cluster up --plant` may have left it.
  fs::remove(nodes.get_directory() / kPendingGenesisFile);
  TWINWARP_RETURN_IF_ERROR(
      write_file_durably(nodes.get_directory() / kPlantHashFile,
                         "unknown, because it came from a backup"));
  TWINWARP_RETURN_IF_ERROR(nodes.write_config());
  return rename_durably(temporary, data_directory);
}

bool has_node_files(const fs::path& directory) {
  return fs::exists(directory / "data") ||
         fs::exists(directory / "cluster.json");
}

absl::Status prepare_new_cluster(LocalNodes& nodes,
                                 const LocalClusterOptions& options) {
  const fs::path& directory = nodes.get_directory();
  if (has_node_files(directory)) {
    return absl::FailedPreconditionError(
        fmt::format("--data-dir=\"{}\" has node data or a cluster.json, but no "
                    "node-config.json",
                    directory.string()));
  }
  if (!options.backup_directory.empty()) return restore_cluster(nodes, options);
  if (options.plant_file.empty()) {
    return absl::InvalidArgumentError(
        "a new cluster needs --plant or --backup");
  }
  TWINWARP_RETURN_IF_ERROR(create_config(nodes, json::object(), options));
  TWINWARP_ASSIGN_OR_RETURN(const std::string plant_text,
                            read_file(options.plant_file));
  TWINWARP_ASSIGN_OR_RETURN(const pb::Genesis genesis,
                            create_genesis(nodes.get_config(), plant_text));
  fs::remove_all(directory / kPendingDataDirectory);
  TWINWARP_RETURN_IF_ERROR(write_file_durably(directory / kPlantHashFile,
                                              compute_sha256(plant_text)));
  return write_file_durably(directory / kPendingGenesisFile,
                            genesis.SerializeAsString());
}

// Returns the options of `cluster up` that a node reads when it starts.
auto get_startup_options(const ClusterConfig& config) {
  return std::tie(config.credentials_directory, config.tag_map_file,
                  config.memory_budget_bytes, config.scenario_thread_count,
                  config.forecast_horizon, config.baseline_threshold,
                  config.slow_lp.lp, config.slow_lp.event_time,
                  config.has_unbounded_optimism);
}

absl::Status prepare_restart(LocalNodes& nodes,
                             const LocalClusterOptions& options) {
  if (!options.backup_directory.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("--backup needs a new --data-dir, but \"{}\" has a cluster",
                    nodes.get_directory().string()));
  }
  TWINWARP_RETURN_IF_ERROR(check_no_interrupted_restore(nodes.get_directory()));
  const ClusterConfig stored = nodes.get_config();
  const auto reject_option = [&](std::string_view option,
                                 std::string_view description) {
    return absl::FailedPreconditionError(
        fmt::format("{} differs from the existing cluster in \"{}\", which {}",
                    option, nodes.get_directory().string(), description));
  };
  if (!options.plant_file.empty()) {
    TWINWARP_ASSIGN_OR_RETURN(const std::string plant_text,
                              read_file(options.plant_file));
    TWINWARP_ASSIGN_OR_RETURN(
        const std::string hash,
        read_file(nodes.get_directory() / kPlantHashFile));
    if (compute_sha256(plant_text) != hash) {
      return reject_option("--plant=" + options.plant_file.string(),
                           "has a plant file with SHA-256 " + hash);
    }
  }
  if (options.node_count.value_or(stored.nodes.size()) != stored.nodes.size()) {
    return reject_option(fmt::format("--nodes={}", *options.node_count),
                         fmt::format("has {} nodes", stored.nodes.size()));
  }
  if (options.zone_count != 0) {
    TWINWARP_ASSIGN_OR_RETURN(const auto zones,
                              assign_zones(options, stored.nodes.size()));
    if (zones != stored.list_zones()) {
      return reject_option(
          fmt::format("--zones={}", options.zone_count),
          "has other zones; edit nodes[].zone in its node-config.json");
    }
  }
  json document = nodes.get_document();
  document.merge_patch(options.config_changes);
  TWINWARP_RETURN_IF_ERROR(nodes.set_config(std::move(document), 0));
  const ClusterConfig& requested = nodes.get_config();
  if (requested.seed != stored.seed) {
    return reject_option(fmt::format("--seed={}", requested.seed),
                         fmt::format("has seed {}", stored.seed));
  }
  if (requested.initial_downtime != stored.initial_downtime) {
    return reject_option(
        "--initial-downtime=" + format_duration(requested.initial_downtime),
        "was created with " + format_duration(stored.initial_downtime));
  }
  if (get_startup_options(requested) != get_startup_options(stored) &&
      std::ranges::all_of(nodes.list_nodes(), [&](NodeIndex node) {
        return nodes.is_running(node);
      })) {
    return reject_option("an option in " + options.config_changes.dump(),
                         "is running; run `twinwarp cluster down` first");
  }
  for (const SettingField& field : kSettingFields) {
    const Duration value = get_setting(requested.settings, field);
    const Duration stored_value = get_setting(stored.settings, field);
    if (value == stored_value) continue;
    return reject_option(
        fmt::format("{}={}", field.name, format_duration(value)),
        fmt::format("was created with {}; omit the option to keep the current "
                    "value, and see `twinwarp cluster set --help`",
                    format_duration(stored_value)));
  }
  return absl::OkStatus();
}

// Keeps the nodes apart from those of a copy of the directory, which know the
// same addresses.
absl::Status renew_token_if_stopped(LocalNodes& nodes) {
  for (const NodeIndex node : nodes.list_nodes()) {
    if (nodes.is_running(node)) return absl::OkStatus();
  }
  json document = nodes.get_document();
  document["cluster_token"] = generate_token();
  return nodes.set_config(std::move(document), 0);
}

absl::Status send_pending_genesis(const LocalNodes& nodes, Duration timeout) {
  const fs::path path = nodes.get_directory() / kPendingGenesisFile;
  if (!fs::exists(path)) return absl::OkStatus();
  TWINWARP_ASSIGN_OR_RETURN(const std::string bytes, read_file(path));
  pb::Genesis genesis;
  if (!genesis.ParseFromString(bytes)) {
    return absl::DataLossError(path.string() + " is damaged");
  }
  TWINWARP_RETURN_IF_ERROR(send_genesis(nodes.get_config(), genesis, timeout));
  return remove_file_durably(path);
}

absl::Status wait_until_ready(const ClusterConfig& config,
                              std::span<const NodeIndex> nodes,
                              Duration timeout) {
  return retry_until_available(
      [&]() -> absl::Status {
        for (; !nodes.empty(); nodes = nodes.subspan(1)) {
          TWINWARP_ASSIGN_OR_RETURN(const json state,
                                    fetch_node_state(config, nodes.front()));
          if (state.at("ready") == true) continue;
          return absl::UnavailableError(
              fmt::format("node {} has not joined", nodes.front()));
        }
        return absl::OkStatus();
      },
      timeout);
}

// Returns a client of the first node that has its database open.
absl::StatusOr<HttpClient> create_client(const ClusterConfig& config) {
  NodeIndex node = 0;
  while (node + 1 < config.nodes.size() &&
         !fetch_node_state(config, node).ok()) {
    ++node;
  }
  TWINWARP_ASSIGN_OR_RETURN(ClientOptions options,
                            get_admin_client_options(config, node));
  return HttpClient(std::move(options));
}

absl::Status start_and_join(LocalNodes& nodes, NodeIndex node,
                            Duration timeout) {
  TWINWARP_RETURN_IF_ERROR(nodes.start_nodes({&node, 1}, timeout));
  TWINWARP_RETURN_IF_ERROR(
      wait_until_ready(nodes.get_config(), {&node, 1}, timeout));
  TWINWARP_ASSIGN_OR_RETURN(HttpClient client,
                            create_client(nodes.get_config()));
  return wait_for_full_redundancy(client, timeout);
}

}  // namespace

absl::Status check_no_interrupted_restore(const fs::path& directory) {
  if (has_node_files(directory) ||
      !fs::exists(directory / kPendingDataDirectory)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "--data-dir=\"{}\" has an interrupted restore; repeat it with --backup",
      directory.string()));
}

absl::Status start_local_cluster(LocalNodes& nodes,
                                 const LocalClusterOptions& options,
                                 Duration timeout) {
  // An interrupted restore may have left only its configuration.
  const bool is_restart =
      nodes.has_config() && (options.backup_directory.empty() ||
                             has_node_files(nodes.get_directory()));
  TWINWARP_RETURN_IF_ERROR(is_restart ? prepare_restart(nodes, options)
                                      : prepare_new_cluster(nodes, options));
  TWINWARP_RETURN_IF_ERROR(renew_token_if_stopped(nodes));
  const std::vector<NodeIndex> indexes = nodes.list_nodes();
  TWINWARP_RETURN_IF_ERROR(nodes.start_nodes(indexes, timeout));
  absl::Status status = send_pending_genesis(nodes, timeout);
  if (status.ok() && check_nodes_are_empty(nodes.get_config(), 0).ok()) {
    status = absl::FailedPreconditionError(
        "the data_dir of every node is empty; restore them, or use another "
        "--data-dir for a new cluster");
  }
  if (!status.ok()) {
    nodes.stop_nodes(indexes).IgnoreError();
    return status;
  }
  TWINWARP_ASSIGN_OR_RETURN(HttpClient client,
                            create_client(nodes.get_config()));
  status = wait_for_commit_advance(client, timeout);
  if (!status.ok()) {
    return {status.code(), std::string(status.message()) +
                               "; the nodes keep running until `cluster down`"};
  }
  wait_until_ready(nodes.get_config(), indexes, kJoinTimeout).IgnoreError();
  return absl::OkStatus();
}

absl::Status add_local_node(LocalNodes& nodes, std::string zone,
                            Duration timeout) {
  const NodeIndex node = nodes.get_config().nodes.size();
  if (node == 1) {
    return absl::FailedPreconditionError("a one-node cluster cannot grow");
  }
  std::vector<std::string> zones = nodes.get_config().list_zones();
  zones.push_back(zone.empty() ? find_smallest_zone(zones) : std::move(zone));
  TWINWARP_RETURN_IF_ERROR(nodes.set_config(nodes.get_document(), node + 1));
  TWINWARP_RETURN_IF_ERROR(set_zones(nodes, zones));
  return start_and_join(nodes, node, timeout);
}

absl::Status restart_local_nodes(LocalNodes& nodes, Duration timeout) {
  TWINWARP_ASSIGN_OR_RETURN(HttpClient client,
                            create_client(nodes.get_config()));
  TWINWARP_RETURN_IF_ERROR(wait_for_full_redundancy(client, timeout));
  for (const NodeIndex node : nodes.list_nodes()) {
    fmt::print(stderr, "restarting node {}\n", node);
    TWINWARP_RETURN_IF_ERROR(nodes.stop_nodes({&node, 1}));
    TWINWARP_RETURN_IF_ERROR(start_and_join(nodes, node, timeout));
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
