#include "node/cluster_upgrade.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <future>
#include <map>
#include <nlohmann/json.hpp>

#include "base/system_clock.h"
#include "node/cluster_operations.h"
#include "node/secrets.h"

namespace twinwarp {
namespace {

using nlohmann::json;
using NodeAnswers = std::map<NodeIndex, absl::StatusOr<json>>;

constexpr Duration kUpgradeRequestTimeout = kSecond;
// How long the cluster waits for a machine that has failed during the switch.
constexpr Duration kAbsenceTimeout = 10 * kSecond;

class ClusterUpgrade {
 public:
  ClusterUpgrade(ClientOptions options, Duration timeout)
      : options_(std::move(options)), timeout_(timeout) {}

  absl::StatusOr<json> run_upgrade() {
    TWINWARP_RETURN_IF_ERROR(discover_nodes());
    spdlog::info("checking the installed program on {} nodes", urls_.size());
    const absl::StatusOr<json> program = check_programs();
    if (!program.ok()) {
      return absl::FailedPreconditionError(fmt::format(
          "no node was changed: {}", std::string(program.status().message())));
    }
    HttpClient client(options_);
    // A node that has restarted with the installed program may be refused until
    // the switch.
    TWINWARP_RETURN_IF_ERROR(wait_for_full_redundancy(client, timeout_, [&] {
      return lacks_redundancy_ = !find_upgraded_nodes().empty();
    }));
    spdlog::info("switching to {}", program->dump());
    TWINWARP_RETURN_IF_ERROR(
        retry_until_available([this] { return advance_switch(); }, timeout_));
    return json{{"program", *program}, {"lost_nodes", lost_nodes_}};
  }

 private:
  // A node that has restarted with the installed program may be refused, and
  // then lists no nodes, or has no status if its disk is empty. Returns the
  // status of a configured node that lists them.
  absl::StatusOr<json> fetch_status_with_nodes() const {
    HttpClient client(options_);
    absl::StatusOr<json> status = client.request_json("GET", "/v1/status");
    if (status.ok() ? !status->at("nodes").empty()
                    : !absl::IsUnavailable(status.status()))
      return status;
    TWINWARP_ASSIGN_OR_RETURN(const json state,
                              client.request_json("GET", target_));
    for (const json& url : state.value("node_urls", json::array())) {
      ClientOptions node_options = options_;
      node_options.url = url;
      status = HttpClient(node_options).request_json("GET", "/v1/status");
      if (status.ok() && !status->at("nodes").empty()) return status;
    }
    return absl::UnavailableError(
        "no node was changed: no node reports the cluster's members");
  }

  absl::Status discover_nodes() {
    TWINWARP_ASSIGN_OR_RETURN(const json status, fetch_status_with_nodes());
    for (const json& node : status.at("nodes")) {
      if (node.at("drained") != true || node.at("state") != "evicted")
        urls_[node.at("index")] = node.at("url");
    }
    return absl::OkStatus();
  }

  HttpClient create_client(NodeIndex node, Duration timeout) const {
    return HttpClient(
        {urls_.at(node), options_.token, options_.ca_file, timeout});
  }

  NodeAnswers send_to_all_nodes(const char* method, Duration timeout) const {
    std::map<NodeIndex, std::future<absl::StatusOr<json>>> requests;
    for (const auto& entry : urls_) {
      requests[entry.first] = std::async(std::launch::async, [=, this] {
        return create_client(entry.first, timeout)
            .request_json(method, target_);
      });
    }
    NodeAnswers answers;
    for (auto& [node, request] : requests) answers[node] = request.get();
    return answers;
  }

  std::set<NodeIndex> find_upgraded_nodes() const {
    std::set<NodeIndex> nodes;
    for (const auto& [node, state] :
         send_to_all_nodes("GET", kUpgradeRequestTimeout)) {
      if (state.ok() && state->at("runs_installed_program")) nodes.insert(node);
    }
    return nodes;
  }

  absl::StatusOr<json> check_programs() const {
    NodeAnswers programs = send_to_all_nodes("PUT", timeout_);
    const std::set<NodeIndex> upgraded_nodes = find_upgraded_nodes();
    if (upgraded_nodes.size() == urls_.size()) {
      return absl::FailedPreconditionError(
          "every node already runs the program that is installed at its path");
    }
    // One that has started with an empty disk lacks the plant for a check.
    for (const NodeIndex node : upgraded_nodes) {
      if (!programs.at(node).ok()) programs.erase(node);
    }
    const auto& [first_node, first_program] = *programs.begin();
    for (const auto& [node, program] : programs) {
      if (!program.ok()) {
        return absl::FailedPreconditionError(fmt::format(
            "node {}: {}", node, std::string(program.status().message())));
      }
      if (*program != *first_program) {
        return absl::FailedPreconditionError(
            fmt::format("node {} has installed {}, and node {} {}", first_node,
                        first_program->dump(), node, program->dump()));
      }
    }
    return first_program;
  }

  // Returns kUnavailable until an epoch is active on the new program. A node
  // that misses its request switches when one that has switched connects.
  absl::Status advance_switch() {
    const Time request_time = SystemClock().get_monotonic_time();
    send_to_all_nodes("POST", kUpgradeRequestTimeout);
    std::vector<NodeIndex> switched_nodes;
    for (const auto& [node, state] :
         send_to_all_nodes("GET", kUpgradeRequestTimeout)) {
      if (!state.ok()) {
        absence_times_.try_emplace(node, request_time);
        continue;
      }
      absence_times_.erase(node);
      if (state->at("has_switched") == true) {
        switched_nodes.push_back(node);
      } else if (state->at("runs_installed_program") != true) {
        return absl::UnavailableError(
            fmt::format("node {} runs the earlier program; see its log", node));
      }
    }
    if (switched_nodes.empty())
      return absl::UnavailableError("no node has started the new program");
    HttpClient client = create_client(switched_nodes[0], timeout_);
    TWINWARP_ASSIGN_OR_RETURN(const json status,
                              client.request_json("GET", "/v1/status"));
    if (status.at("awaited_nodes").empty()) {
      if (status.at("confirmed") == true &&
          client.request_json("GET", "/v1/commit").ok())
        return absl::OkStatus();
    } else {
      TWINWARP_RETURN_IF_ERROR(declare_absent_nodes_lost(
          client, status.at("awaited_nodes"), switched_nodes.size()));
    }
    return absl::UnavailableError("no epoch has started on the new program");
  }

  // A cold start awaits every disk, because any two may be old. That of a
  // process that has switched is not, so the cluster can do without two others.
  // It names the awaited nodes one phase at a time, so all that are absent are
  // declared together.
  absl::Status declare_absent_nodes_lost(
      HttpClient& client, const std::set<NodeIndex>& awaited_nodes,
      std::size_t switched_count) {
    const Time now = SystemClock().get_monotonic_time();
    std::vector<NodeIndex> nodes;
    for (const auto& [node, time] : absence_times_) {
      if (now - time >= kAbsenceTimeout && !lost_nodes_.contains(node))
        nodes.push_back(node);
    }
    if (lacks_redundancy_ || urls_.size() - switched_count > kMaxFaultCount ||
        std::ranges::find_first_of(nodes, awaited_nodes) == nodes.end()) {
      return absl::OkStatus();
    }
    spdlog::warn("declaring the absent nodes [{}] lost",
                 fmt::join(nodes, ", "));
    TWINWARP_RETURN_IF_ERROR(declare_nodes_lost(client, nodes, timeout_));
    lost_nodes_.insert(nodes.begin(), nodes.end());
    return absl::OkStatus();
  }

  const ClientOptions options_;
  const Duration timeout_;
  const std::string target_ =
      fmt::format("/v1/node/upgrade?id={}", generate_random_id());
  std::map<NodeIndex, std::string> urls_;
  bool lacks_redundancy_ = false;
  // By node: the monotonic time since which it has not answered.
  std::map<NodeIndex, Time> absence_times_;
  std::set<NodeIndex> lost_nodes_;
};

}  // namespace

absl::StatusOr<json> upgrade_cluster(const ClientOptions& options,
                                     Duration timeout) {
  return ClusterUpgrade(options, timeout).run_upgrade();
}

}  // namespace twinwarp
