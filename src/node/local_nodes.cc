#include "node/local_nodes.h"

#include <fmt/format.h>

#include <numeric>

#include "absl/strings/ascii.h"
#include "node/background_process.h"
#include "node/cluster_operations.h"
#include "node/credentials.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kLockTimeoutMs = 120'000;
// A killed process closes its sockets just after it releases its lock.
constexpr Duration kPortReleaseTimeout = 300 * kMillisecond;

}  // namespace

absl::StatusOr<LocalNodes> LocalNodes::open(const fs::path& directory) {
  LocalNodes nodes;
  TWINWARP_ASSIGN_OR_RETURN(nodes.lock_,
                            lock_directory(directory, kLockTimeoutMs));
  nodes.directory_ = fs::canonical(directory);
  if (fs::exists(nodes.get_config_file())) {
    TWINWARP_ASSIGN_OR_RETURN(json document,
                              read_json_file(nodes.get_config_file()));
    TWINWARP_RETURN_IF_ERROR(nodes.set_config(std::move(document), 0));
  }
  return nodes;
}

fs::path LocalNodes::get_config_file() const {
  return directory_ / "node-config.json";
}

fs::path LocalNodes::get_lock_file(NodeIndex node) const {
  return directory_ / "locks" / fmt::format("node-{}.lock", node);
}

fs::path LocalNodes::get_log_file(NodeIndex node) const {
  return directory_ / "logs" / fmt::format("node-{}.log", node);
}

std::vector<NodeIndex> LocalNodes::list_nodes() const {
  std::vector<NodeIndex> nodes(config_.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

bool LocalNodes::is_running(NodeIndex node) const {
  return find_background_process(get_lock_file(node)).has_value();
}

absl::Status LocalNodes::set_config(json document, std::size_t node_count) {
  for (NodeIndex node = document["nodes"].size(); node < node_count; ++node) {
    TWINWARP_RETURN_IF_ERROR(assign_ports(document, node));
  }
  TWINWARP_ASSIGN_OR_RETURN(config_,
                            parse_cluster_config(document, directory_));
  document_ = std::move(document);
  return absl::OkStatus();
}

absl::Status LocalNodes::write_config() const {
  return write_file_durably(get_config_file(), document_.dump(2) + "\n");
}

absl::Status LocalNodes::assign_ports(json& document, NodeIndex node) {
  const std::string scheme =
      document.contains("credentials") ? "https://" : "http://";
  for (const std::string field : {"address", "url"}) {
    std::string address;
    // The ports of a stopped node look free.
    do {
      TWINWARP_ASSIGN_OR_RETURN(PortReservation reservation,
                                PortReservation::reserve_free_port());
      address = format_host_port({"127.0.0.1", reservation.get_port()});
      reservations_.push_back(std::move(reservation));
    } while (document_.dump().find(address) != std::string::npos);
    document["nodes"][node][field] =
        field == "url" ? scheme + address : address;
  }
  return absl::OkStatus();
}

absl::Status LocalNodes::reserve_ports(NodeIndex node) {
  const auto reserve_configured_ports = [&]() -> absl::Status {
    for (const HostPort& address :
         {config_.nodes[node].address, config_.nodes[node].http_address}) {
      TWINWARP_ASSIGN_OR_RETURN(PortReservation reservation,
                                PortReservation::reserve_port(address.port));
      reservations_.push_back(std::move(reservation));
    }
    return absl::OkStatus();
  };
  if (retry_until_available(reserve_configured_ports, kPortReleaseTimeout)
          .ok()) {
    return absl::OkStatus();
  }
  json document = document_;
  TWINWARP_RETURN_IF_ERROR(assign_ports(document, node));
  return set_config(std::move(document), 0);
}

absl::Status LocalNodes::launch_stopped_nodes(
    std::span<const NodeIndex> nodes, std::vector<NodeIndex>& launched) {
  std::vector<NodeIndex> stopped;
  for (const NodeIndex node : nodes) {
    if (is_running(node)) continue;
    if (std::count(launched.begin(), launched.end(), node) != 0) {
      return describe_exit(node);
    }
    TWINWARP_RETURN_IF_ERROR(reserve_ports(node));
    stopped.push_back(node);
  }
  if (stopped.empty()) return absl::OkStatus();
  TWINWARP_RETURN_IF_ERROR(write_config());
  if (config_.credentials_directory) {
    TWINWARP_RETURN_IF_ERROR(create_credentials(config_));
  }
  for (const NodeIndex node : stopped) {
    TWINWARP_ASSIGN_OR_RETURN(
        launched_processes_[node],
        start_background_process({"node", "--config", get_config_file(),
                                  "--node", std::to_string(node)},
                                 get_log_file(node), get_lock_file(node)));
    launched.push_back(node);
  }
  return write_process_list();
}

absl::Status LocalNodes::start_nodes(std::span<const NodeIndex> nodes,
                                     Duration timeout) {
  std::vector<NodeIndex> launched;
  std::span<const NodeIndex> silent = nodes;
  // A node that was just killed appears to run, so every attempt launches.
  absl::Status status = retry_until_available(
      [&]() -> absl::Status {
        const absl::Status launch = launch_stopped_nodes(nodes, launched);
        if (!launch.ok()) return absl::AbortedError(launch.message());
        for (; !silent.empty(); silent = silent.subspan(1)) {
          // A node that answers 503 runs, but cannot open its database.
          TWINWARP_ASSIGN_OR_RETURN(
              ClientOptions options,
              get_admin_client_options(config_, silent.front()));
          options.timeout = 5 * kSecond;
          TWINWARP_RETURN_IF_ERROR(
              HttpClient(options).send_request("GET", "/v1/node").status());
        }
        return absl::OkStatus();
      },
      timeout);
  if (!status.ok()) stop_nodes(launched).IgnoreError();
  return status;
}

absl::Status LocalNodes::stop_nodes(std::span<const NodeIndex> nodes) const {
  std::vector<fs::path> lock_files;
  for (const NodeIndex node : nodes) lock_files.push_back(get_lock_file(node));
  return stop_background_processes(lock_files);
}

absl::Status LocalNodes::write_process_list() const {
  const fs::path path = directory_ / "cluster.json";
  const json previous = read_json_file(path).value_or(json::object());
  json nodes = json::array();
  for (const NodeIndex node : list_nodes()) {
    // A stopped node keeps its last process group.
    const json::json_pointer field(
        fmt::format("/nodes/{}/process_group", node));
    json process_group = previous.contains(field) ? previous[field] : json();
    if (const auto process = find_background_process(get_lock_file(node))) {
      process_group = *process;
    } else if (launched_processes_.contains(node)) {
      process_group = launched_processes_.at(node);
    }
    const NodeConfig& config = config_.nodes[node];
    nodes.push_back({{"index", node},
                     {"url", config.url},
                     {"zone", config.zone.empty() ? json() : json(config.zone)},
                     {"peer_port", config.address.port},
                     {"process_group", process_group},
                     {"data_dir", config.data_directory.string()}});
  }
  return write_file_durably(path, json{{"nodes", nodes}}.dump(2) + "\n");
}

absl::Status LocalNodes::describe_exit(NodeIndex node) const {
  std::string log = read_file(get_log_file(node)).value_or("");
  absl::StripTrailingAsciiWhitespace(&log);
  return absl::AbortedError(fmt::format(
      "node {} exited; the last line of {} is: {}", node,
      get_log_file(node).string(), log.substr(log.rfind('\n') + 1)));
}

}  // namespace twinwarp
