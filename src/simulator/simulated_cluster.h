#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "cluster/voter_set.h"
#include "simulator/machine.h"

namespace twinwarp::simulator {

// The machines of a simulation, and clients' access to them. Clients reach
// every running node, also one that is cut off from the others.
class SimulatedCluster {
 public:
  template <typename Result>
  using Request = std::function<void(TwinService&, Callback<Result>)>;

  // Starts the nodes with empty disks. The arguments must outlive the cluster.
  SimulatedCluster(Environment& environment, const Parameters& parameters,
                   const TestModel& model);

  // Does what `cluster init` does, with kSimulationStart as the start time.
  void create_cluster();

  // Starts a new node with the next index.
  void add_machine();

  // Starts another machine as `node`, with `contents` on its disk. Returns the
  // former machine, which keeps running.
  Machine& replace_machine(NodeIndex node, DiskContents contents);
  bool is_former_service(const TwinService& service) const;

  // Makes nodes start with the next model version, if there is one. Requires:
  // no node is running, because different versions do not connect.
  void install_next_version();
  ModelVersion get_installed_version() const { return installed_version_; }

  void set_write_observer(WriteObserver observer) {
    write_observer_ = std::move(observer);
  }

  Environment& get_environment() const { return context_.environment; }
  const Parameters& get_parameters() const { return context_.parameters; }
  const TestModel& get_model() const { return context_.model; }
  SimulatedNetwork& get_network() { return network_; }
  NodeIndex get_node_count() const { return machines_.size(); }
  Machine& get_machine(NodeIndex node) const { return *machines_[node]; }
  NodeIndex draw_node() const;
  const VoterSet& get_voters() const { return voters_; }
  NodeIndex draw_voter() const {
    return voters_.get_node(
        get_environment().get_random().draw_index(voters_.size()));
  }

  // Returns the newest configuration that any node has known during a call.
  const pb::Configuration& find_newest_configuration();

  // Runs `request` on `node`, and then `done` outside the node. `done` does not
  // run if the node stops first. A node that keeps running must reply in time.
  template <typename Result>
  void send_request(NodeIndex node, Request<Result> request,
                    Callback<Result> done) {
    const auto has_replied = std::make_shared<bool>();
    const Callback<Result> reply =
        [this, node, done = std::move(done),
         has_replied](absl::StatusOr<Result> result) {
          if (std::exchange(*has_replied, true)) {
            throw Violation("node {} ran a callback twice", node);
          }
          get_environment().schedule_task(
              draw_client_latency(),
              [done, result = std::move(result)] { done(result); });
        };
    run_on_node(node, [this, node, request = std::move(request), reply,
                       has_replied](const Machine& machine) {
      TwinService* const service = machine.get_service();
      if (service == nullptr) {
        return reply(absl::UnavailableError("the node is not running"));
      }
      require_reply(node, machine.get_process(),
                    std::is_same_v<Result, HistoryResult> ? kHistoryTimeout
                    : std::is_same_v<Result, pb::VersionSwitch>
                        ? kRevisionTimeout
                        : kReplyTimeout,
                    has_replied);
      request(*service, reply);
    });
  }

  // Sends `request` to random nodes until one succeeds or `timeout` has passed,
  // and returns the last outcome. Runs the simulation meanwhile.
  template <typename Result>
  absl::StatusOr<Result> wait_for_result(Duration timeout,
                                         const Request<Result>& request) {
    Environment& environment = get_environment();
    const Time deadline = environment.get_time() + timeout;
    const auto outcome = std::make_shared<absl::StatusOr<Result>>(
        absl::DeadlineExceededError("no node replied"));
    do {
      send_request<Result>(draw_node(), request,
                           [outcome](absl::StatusOr<Result> result) {
                             if (!outcome->ok()) *outcome = std::move(result);
                           });
      environment.run_until(kRetryInterval, [&] { return outcome->ok(); });
    } while (!outcome->ok() && environment.get_time() < deadline);
    return *outcome;
  }

 private:
  static constexpr Duration kRetryInterval = 100 * kMillisecond;
  static constexpr Duration kReplyTimeout = 3 * kSecond;
  // A query continues for as long as it makes progress.
  static constexpr Duration kHistoryTimeout = 20 * kSecond;
  static constexpr Duration kRevisionTimeout = 3 * kMinute;

  Duration draw_client_latency() const;
  // Throws Violation after `timeout` unless `*has_replied` by then, or the node
  // was stopped or delayed.
  void require_reply(NodeIndex node, const std::shared_ptr<Process>& process,
                     Duration timeout, std::shared_ptr<const bool> has_replied);
  // Runs `task` outside the process if the node has no service.
  void run_on_node(NodeIndex node, std::function<void(const Machine&)> task);

  VoterSet voters_{kMaxVoterCount};
  SimulatedNetwork network_;
  ModelVersion installed_version_;
  WriteObserver write_observer_;
  MachineContext context_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::vector<std::unique_ptr<Machine>> former_machines_;
  pb::Configuration newest_configuration_;
};

// Requests for SimulatedCluster::send_request.
void request_commit_point(TwinService& service, Callback<Time> done);
void request_status(TwinService& service, Callback<pb::ClusterStatus> done);
// Fails on a node that may not know every version switch.
void request_genesis(TwinService& service, Callback<pb::Genesis> done);
SimulatedCluster::Request<bool> create_drain_request(NodeIndex node,
                                                     bool is_drained);
SimulatedCluster::Request<HistoryResult> create_history_request(
    HistoryQuery query);

}  // namespace twinwarp::simulator
