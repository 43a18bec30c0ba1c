#include "node/cluster_operations.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "absl/strings/match.h"
#include "base/files.h"
#include "base/retry_policy.h"
#include "base/system_clock.h"
#include "cluster/settings.h"
#include "cluster/timeouts.h"
#include "cluster/voter_set.h"
#include "node/credentials.h"
#include "node/genesis.h"
#include "node/secrets.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr Duration kPollInterval = 25 * kMillisecond;

absl::Status annotate_node_error(const ClusterConfig& config, NodeIndex node,
                                 const absl::Status& status) {
  return {status.code(),
          fmt::format("node {} at {}: {}", node, config.nodes[node].url,
                      std::string(status.message()))};
}

// Returns kUnavailable if more than `max_count` copies are missing.
absl::Status check_missing_segments(const json& status,
                                    std::uint64_t max_count) {
  if (status.at("missing_segment_count") > max_count) {
    return absl::UnavailableError(fmt::format(
        "missing_segment_count={}", status.at("missing_segment_count").dump()));
  }
  // They return only once no copy is missing.
  if (max_count == 0 && std::ranges::count(status.at("warnings"),
                                           json(kPrimaryReturnWarning)) > 0)
    return absl::UnavailableError(kPrimaryReturnWarning);
  return absl::OkStatus();
}

// A node is absent until failure_timeout has passed, and evicted afterwards.
bool is_node_down(const json& node) {
  return node.at("state") == "absent" || node.at("state") == "evicted";
}

absl::Status create_node_down_error(const json& node) {
  return absl::UnavailableError(
      fmt::format("node {} is {}", node.at("index").dump(),
                  node.at("state").get<std::string>()));
}

absl::Status check_full_redundancy(const json& status) {
  TWINWARP_RETURN_IF_ERROR(check_missing_segments(status, 0));
  // The upgrade runs this against release 0.1.0, which lacks the field.
  const json lost_nodes = status.value("lost_nodes", json::array());
  for (const json& node : status.at("nodes")) {
    if (is_node_down(node) && node.at("drained") != true) {
      return create_node_down_error(node);
    }
    if (node.at("state") != "evicted" &&
        std::ranges::count(lost_nodes, node.at("index")) > 0) {
      return absl::UnavailableError(fmt::format(
          "node {} is declared lost and has yet to set its data aside",
          node.at("index").dump()));
    }
  }
  if (status.at("voters").size() < get_voter_count(status.at("nodes").size())) {
    return absl::UnavailableError(
        fmt::format("only the nodes {} vote", status.at("voters").dump()));
  }
  return absl::OkStatus();
}

absl::Status check_node_has_no_lp(const json& status, NodeIndex node) {
  std::uint64_t lost_count =
      status.value("lost_segment_count", std::uint64_t{0});
  for (const json& member : status.at("nodes")) {
    if (!is_node_down(member)) continue;
    if (member.at("replica_count") != 0) return create_node_down_error(member);
    // It may have the last copies.
    if (member.at("index") == node) lost_count = 0;
  }
  TWINWARP_RETURN_IF_ERROR(check_missing_segments(status, lost_count));
  for (const json& lp : status.at("lps")) {
    const json& replicas = lp.at("replicas");
    if (std::find(replicas.begin(), replicas.end(), node) != replicas.end()) {
      return absl::UnavailableError(fmt::format("node {} still holds LP {}",
                                                node, lp.at("index").dump()));
    }
  }
  return absl::OkStatus();
}

// Exceeds the time for which status may describe the previous epoch, or count a
// silent voter.
Duration get_stable_duration(const json& status) {
  constexpr Duration kMinStableDuration = 1250 * kMillisecond;
  const absl::StatusOr<Duration> failure_timeout =
      parse_duration(status.at("settings").value("failure_timeout", ""));
  return std::max(kMinStableDuration, 3 * failure_timeout.value_or(0));
}

// Succeeds if `check` holds for each status during get_stable_duration.
absl::Status check_stable_status(
    HttpClient& client, absl::FunctionRef<absl::Status(const json&)> check) {
  const SystemClock clock;
  const Time start_time = clock.get_monotonic_time();
  while (true) {
    const Duration elapsed = clock.get_monotonic_time() - start_time;
    TWINWARP_ASSIGN_OR_RETURN(const json status,
                              fetch_confirmed_status(client));
    TWINWARP_RETURN_IF_ERROR(check(status));
    if (elapsed >= get_stable_duration(status)) return absl::OkStatus();
    std::this_thread::sleep_for(std::chrono::nanoseconds(kPollInterval));
  }
}

absl::StatusOr<Duration> fetch_lateness(HttpClient& client) {
  TWINWARP_ASSIGN_OR_RETURN(const json status,
                            client.request_json("GET", "/v1/status"));
  return parse_duration(
      status.at("settings").at("lateness").get<std::string>());
}

absl::Status create_membership_error(const ClusterConfig& config,
                                     NodeIndex node, const json& state) {
  return annotate_node_error(
      config, node,
      absl::AlreadyExistsError("it already belongs to cluster " +
                               state.at("cluster_id").dump()));
}

// Returns the genesis that an interrupted `cluster init` has left, if any.
// Fails if a node belongs to another cluster, or to one that has started:
// there, an empty control node must not get the initial register.
absl::StatusOr<std::optional<pb::Genesis>> find_pending_genesis(
    const ClusterConfig& config) {
  std::optional<pb::Genesis> pending;
  for (NodeIndex node = 0; node < config.nodes.size(); ++node) {
    TWINWARP_ASSIGN_OR_RETURN(const json state, fetch_node_state(config, node));
    if (state.at("cluster_id").is_null()) continue;
    TWINWARP_ASSIGN_OR_RETURN(const ClientOptions options,
                              get_admin_client_options(config, node));
    TWINWARP_ASSIGN_OR_RETURN(
        const ClientResponse response,
        HttpClient(options).send_request("GET", "/v1/cluster/pending"));
    TWINWARP_RETURN_IF_ERROR(
        annotate_node_error(config, node, convert_to_status(response)));
    pb::Genesis genesis;
    if (response.body.empty() || !genesis.ParseFromString(response.body) ||
        (pending && pending->cluster_id() != genesis.cluster_id())) {
      return create_membership_error(config, node, state);
    }
    pending = std::move(genesis);
  }
  return pending;
}

absl::Status adopt_pending_genesis(const pb::Genesis& pending,
                                   pb::Genesis& genesis) {
  genesis.set_cluster_id(pending.cluster_id());
  genesis.set_start_time(pending.start_time());
  if (google::protobuf::util::MessageDifferencer::Equals(genesis, pending)) {
    return absl::OkStatus();
  }
  return absl::AlreadyExistsError(fmt::format(
      "an interrupted `cluster init` began cluster {:016x} with another plant "
      "or configuration; repeat it with those, or empty each node's data_dir",
      pending.cluster_id()));
}

// Adds the declared nodes, and then removes those that the last epoch has done
// without, like Coordinator::may_declare_lost. Only a coordinator knows them.
void add_lost_participants(HttpClient& client, std::set<NodeIndex>& nodes) {
  const absl::StatusOr<json> status = client.request_json("GET", "/v1/status");
  if (!status.ok() || !status->value("confirmed", false)) return;
  nodes.merge(status->value("lost_nodes", std::set<NodeIndex>()));
  for (const json& node : status->at("nodes")) {
    if (node.at("state") == "evicted")
      nodes.erase(node.at("index").get<NodeIndex>());
  }
}

// Sends the requests concurrently, since each waits for the probe of its node.
// Returns kUnavailable only if no request has another error.
absl::Status send_declarations(const ClientOptions& options,
                               const std::set<NodeIndex>& nodes,
                               std::string_view query) {
  std::vector<std::future<absl::Status>> results;
  results.reserve(nodes.size());
  // Each request takes several of a process's 1,024 file descriptors.
  constexpr std::size_t kMaxRequestCount = 64;
  for (const NodeIndex node : nodes) {
    if (results.size() >= kMaxRequestCount)
      results[results.size() - kMaxRequestCount].wait();
    results.push_back(std::async(std::launch::async, [&, node] {
      return HttpClient(options)
          .request_json("PUT", fmt::format("/v1/nodes/{}/lost?{}", node, query))
          .status();
    }));
  }
  absl::Status outcome;
  for (auto& result : results) {
    absl::Status status = result.get();
    if (!status.ok() && !absl::IsUnavailable(status)) return status;
    outcome.Update(status);
  }
  return outcome;
}

// Returns false for the nodes of an earlier release, which refuse the
// parameter.
absl::StatusOr<bool> check_lost_nodes(const ClientOptions& options,
                                      const std::set<NodeIndex>& nodes,
                                      Duration timeout) {
  const absl::Status status = retry_until_available(
      [&] { return send_declarations(options, nodes, "dry_run=1"); }, timeout);
  if (absl::StrContains(status.message(), "unknown query parameter"))
    return false;
  TWINWARP_RETURN_IF_ERROR(status);
  return true;
}

}  // namespace

absl::Status retry_until_available(const std::function<absl::Status()>& attempt,
                                   Duration timeout) {
  const SystemClock clock;
  RetrySchedule retries({.max_delay = kPollInterval},
                        clock.get_monotonic_time() + timeout);
  while (true) {
    absl::Status status = attempt();
    if (!absl::IsUnavailable(status)) return status;
    const auto delay = retries.take_next_delay(clock.get_monotonic_time());
    if (!delay) {
      return absl::DeadlineExceededError(
          fmt::format("timed out after {}: {}", format_duration(timeout),
                      std::string(status.message())));
    }
    std::this_thread::sleep_for(std::chrono::nanoseconds(*delay));
  }
}

absl::StatusOr<json> fetch_node_state(const ClusterConfig& config,
                                      NodeIndex node) {
  TWINWARP_ASSIGN_OR_RETURN(ClientOptions options,
                            get_admin_client_options(config, node));
  options.timeout = 5 * kSecond;
  auto state = HttpClient(options).request_json("GET", "/v1/node");
  if (!state.ok()) return annotate_node_error(config, node, state.status());
  if (state->at("index") != node) {
    return annotate_node_error(
        config, node,
        absl::FailedPreconditionError("it runs with --node " +
                                      state->at("index").dump()));
  }
  return state;
}

absl::StatusOr<json> fetch_confirmed_status(HttpClient& client) {
  TWINWARP_ASSIGN_OR_RETURN(json status,
                            client.request_json("GET", "/v1/status"));
  if (status.at("confirmed") == true) return status;
  return absl::UnavailableError("the coordinator does not answer");
}

absl::Status check_nodes_are_empty(const ClusterConfig& config,
                                   Duration timeout) {
  NodeIndex node = 0;
  return retry_until_available(
      [&]() -> absl::Status {
        for (; node < config.nodes.size(); ++node) {
          TWINWARP_ASSIGN_OR_RETURN(const json state,
                                    fetch_node_state(config, node));
          if (state.at("cluster_id").is_null()) continue;
          return create_membership_error(config, node, state);
        }
        return absl::OkStatus();
      },
      timeout);
}

absl::Status send_genesis(const ClusterConfig& config,
                          const pb::Genesis& genesis, Duration timeout) {
  const std::string body = genesis.SerializeAsString();
  const auto send_to_node = [&](NodeIndex node) -> absl::Status {
    TWINWARP_ASSIGN_OR_RETURN(ClientOptions options,
                              get_admin_client_options(config, node));
    options.timeout = timeout;
    TWINWARP_ASSIGN_OR_RETURN(
        const ClientResponse response,
        HttpClient(options).send_request("POST", "/v1/cluster", body,
                                         "application/octet-stream"));
    return convert_to_status(response);
  };
  const auto send_until_stored = [&](NodeIndex node) {
    return retry_until_available(
        [&] { return annotate_node_error(config, node, send_to_node(node)); },
        timeout);
  };
  // Node 0 decides between concurrent attempts. The others load the plant in
  // parallel.
  TWINWARP_RETURN_IF_ERROR(send_until_stored(0));
  std::vector<std::future<absl::Status>> results;
  for (const NodeIndex node : VoterSet(genesis)) {
    if (node == 0) continue;
    results.push_back(std::async(std::launch::async, send_until_stored, node));
  }
  absl::Status status;
  for (auto& result : results) status.Update(result.get());
  return status;
}

absl::Status initialize_cluster(const ClusterConfig& config, Duration timeout) {
  if (config.plant_file.empty()) {
    return absl::InvalidArgumentError("the configuration lacks \"plant\"");
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::string plant_text,
                            read_file(config.plant_file));
  std::optional<pb::Genesis> pending;
  TWINWARP_RETURN_IF_ERROR(retry_until_available(
      [&]() -> absl::Status {
        TWINWARP_ASSIGN_OR_RETURN(pending, find_pending_genesis(config));
        return absl::OkStatus();
      },
      timeout));
  TWINWARP_ASSIGN_OR_RETURN(pb::Genesis genesis,
                            create_genesis(config, plant_text));
  if (pending) {
    TWINWARP_RETURN_IF_ERROR(adopt_pending_genesis(*pending, genesis));
  }
  TWINWARP_RETURN_IF_ERROR(send_genesis(config, genesis, timeout));
  TWINWARP_ASSIGN_OR_RETURN(const ClientOptions options,
                            get_admin_client_options(config, 0));
  HttpClient client(options);
  return wait_for_commit_advance(client, timeout);
}

absl::Status wait_for_commit_advance(HttpClient& client, Duration timeout) {
  constexpr Duration kMaxAwaitedLateness = 2 * kSecond;
  json first_answer;
  absl::Status status = retry_until_available(
      [&]() -> absl::Status {
        TWINWARP_ASSIGN_OR_RETURN(const json answer,
                                  client.request_json("GET", "/v1/commit"));
        if (first_answer.is_null()) first_answer = answer.at("commit_point");
        if (answer.at("commit_point") != first_answer) return absl::OkStatus();
        TWINWARP_ASSIGN_OR_RETURN(const Duration lateness,
                                  fetch_lateness(client));
        return lateness > kMaxAwaitedLateness
                   ? absl::OkStatus()
                   : absl::UnavailableError(
                         "the commit point does not advance");
      },
      timeout);
  if (!absl::IsDeadlineExceeded(status)) return status;
  const auto cluster_status = client.request_json("GET", "/v1/status");
  if (!cluster_status.ok()) return status;
  return absl::DeadlineExceededError(
      fmt::format("{}; {}; warnings: {}", std::string(status.message()),
                  cluster_status->at("holding_commit").get<std::string>(),
                  cluster_status->at("warnings").dump()));
}

absl::Status wait_for_full_redundancy(HttpClient& client, Duration timeout,
                                      const std::function<bool()>& is_waived) {
  return retry_until_available(
      [&] {
        const absl::Status status =
            check_stable_status(client, check_full_redundancy);
        return !status.ok() && is_waived && is_waived() ? absl::OkStatus()
                                                        : status;
      },
      timeout);
}

absl::StatusOr<nlohmann::json> change_cluster_settings(
    HttpClient& client, const nlohmann::json& change, Duration timeout) {
  absl::StatusOr<nlohmann::json> response;
  TWINWARP_RETURN_IF_ERROR(retry_until_available(
      [&] {
        response = client.request_json("PATCH", "/v1/settings", change.dump());
        return response.status();
      },
      timeout));
  return response;
}

absl::StatusOr<ZoneMap> fetch_zones(HttpClient& client) {
  ZoneMap zones;
  const absl::Status outcome = retry_until_available(
      [&]() -> absl::Status {
        TWINWARP_ASSIGN_OR_RETURN(const json status,
                                  client.request_json("GET", "/v1/status"));
        if (!status.contains("zones"))
          return absl::UnimplementedError("an earlier release");
        if (status["zones"].is_null())
          return absl::UnavailableError("no voter has named the members");
        status["zones"].get_to(zones);
        return absl::OkStatus();
      },
      kRequestTimeout);
  if (outcome.ok()) return zones;
  // The node's file may be outdated, so it is the second choice.
  TWINWARP_ASSIGN_OR_RETURN(const json node,
                            client.request_json("GET", "/v1/node"));
  return node.value("zones", ZoneMap());
}

void print_zone_loss(const json& status) {
  const json zone_loss = status.value("zone_loss", json());
  if (zone_loss.is_null()) return;
  if (zone_loss.at("survivable") == true)
    return fmt::print("the loss of any one zone is survivable\n");
  fmt::print("warning: the loss of a zone is not survivable: {}\n",
             zone_loss.at("reason").get<std::string>());
}

absl::Status declare_nodes_lost(HttpClient& client,
                                const std::vector<NodeIndex>& nodes,
                                Duration timeout) {
  const std::set<NodeIndex> distinct_nodes(nodes.begin(), nodes.end());
  // The coordinator would refuse only after the first declarations.
  std::set<NodeIndex> lost_nodes = distinct_nodes;
  if (distinct_nodes.size() > 1) add_lost_participants(client, lost_nodes);
  if (lost_nodes.size() > kMaxFaultCount) {
    TWINWARP_ASSIGN_OR_RETURN(const ZoneMap zones, fetch_zones(client));
    if (!is_within_fault_model(zones, lost_nodes)) {
      return absl::InvalidArgumentError(fmt::format(
          "nodes [{}] cannot be declared lost together; the limit is two "
          "nodes, or one zone",
          fmt::join(lost_nodes, ", ")));
    }
  }
  // The register may need all of the declarations before it can record one.
  std::string query = fmt::format("command_id={}", generate_random_id());
  if (distinct_nodes.size() > 1) {
    TWINWARP_ASSIGN_OR_RETURN(
        const bool is_checked,
        check_lost_nodes(client.get_options(), distinct_nodes, timeout));
    if (is_checked)
      query += fmt::format("&command_nodes={}", fmt::join(distinct_nodes, ","));
  }
  return retry_until_available(
      [&] {
        return send_declarations(client.get_options(), distinct_nodes, query);
      },
      timeout);
}

absl::Status set_node_drained(HttpClient& client, NodeIndex node,
                              bool is_drained, Duration timeout) {
  TWINWARP_RETURN_IF_ERROR(retry_until_available(
      [&] {
        return client
            .request_json(is_drained ? "PUT" : "DELETE",
                          fmt::format("/v1/nodes/{}/drain", node))
            .status();
      },
      timeout));
  if (!is_drained) return absl::OkStatus();
  return retry_until_available(
      [&] {
        return check_stable_status(client, [node](const json& status) {
          return check_node_has_no_lp(status, node);
        });
      },
      timeout);
}

}  // namespace twinwarp
