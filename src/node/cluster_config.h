#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "cluster/settings.h"
#include "transport/address.h"

// The one configuration file of all nodes; see docs/configuration.md.
namespace twinwarp {

inline constexpr int kConfigFormat = 1;

// One field of pb::Settings, under its name in the configuration file.
struct SettingField {
  const char* name;
  const char* description;
  Duration minimum;
  // The default keeps sums of times and settings far from overflow.
  Duration maximum = kHour * 24 * 365 * 50;
};

inline constexpr std::array<SettingField, 8> kSettingFields = {{
    {"lateness", "How late a writer that sends no watermarks may be", 0},
    {"max_hold", "How long a lagging source holds the commit point", 0},
    {"max_ahead", "How far ahead of wall-clock a reading may be", kSecond},
    {"failure_timeout", "The silence after which a node is evicted",
     50 * kMillisecond, kHour},
    {"grace_period", "How long a cold start waits before it moves LPs", 0},
    {"segment_duration", "The length of a history segment", 100 * kMillisecond},
    {"retention", "The age at which history is deleted; 0s keeps it", 0},
    {"round_interval", "The minimum time between commit rounds", kMillisecond},
}};

Duration get_setting(const pb::Settings& settings, const SettingField& field);

// Whether `field` can change on a running cluster.
bool is_changeable(const SettingField& field);
// Parses the body of PATCH /v1/settings.
absl::StatusOr<pb::SettingsChange> parse_settings_change(
    const nlohmann::json& body);

struct NodeConfig {
  std::filesystem::path get_database_directory() const {
    return data_directory / "database";
  }

  // Where other nodes connect.
  HostPort address;
  std::string url;
  // The host and port of `url`.
  HostPort http_address;
  // The IP addresses to listen on, for nodes and for clients.
  std::string listen_host;
  std::string http_listen_host;
  std::filesystem::path data_directory;
  // Empty if the node is its own zone.
  std::string zone;
};

// Fault injection: each live event of `lp` takes `event_time` longer. It only
// costs time, so it is off except in the rollback cascade benchmark.
struct SlowLp {
  std::uint32_t lp = 0;
  Duration event_time = 0;
};

struct ClusterConfig {
  // By node index.
  std::vector<std::string> list_zones() const;

  // Read only by `cluster init`, which stores them in the genesis.
  std::filesystem::path plant_file;
  std::uint64_t seed = 1;
  // History starts this long before the cluster is created.
  Duration initial_downtime = 0;
  pb::Settings settings = get_default_settings();

  std::vector<NodeConfig> nodes;
  // Set unless every node is on loopback.
  std::optional<std::filesystem::path> credentials_directory;
  std::string cluster_token;
  // For line protocol; empty if there is none.
  std::filesystem::path tag_map_file;
  std::size_t memory_budget_bytes = std::size_t{512} << 20;
  std::size_t scenario_thread_count = 1;
  Duration forecast_horizon = 8 * kHour;
  Duration baseline_threshold = 2 * kSecond;
  SlowLp slow_lp;
  // As in TwinNodeOptions.
  bool has_unbounded_optimism = false;
};

// Resolves relative paths against `base_directory`. An error names the field.
absl::StatusOr<ClusterConfig> parse_cluster_config(
    const nlohmann::json& document,
    const std::filesystem::path& base_directory);

absl::StatusOr<nlohmann::json> read_json_file(
    const std::filesystem::path& path);

absl::StatusOr<ClusterConfig> load_cluster_config(
    const std::filesystem::path& path);

// Fails unless `index` is one of the configured nodes.
absl::Status check_node_index(const ClusterConfig& config, std::size_t index);

}  // namespace twinwarp
