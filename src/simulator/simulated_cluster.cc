#include "simulator/simulated_cluster.h"

#include <algorithm>

#include "cluster/settings.h"
#include "placement/zones.h"

namespace twinwarp::simulator {

SimulatedCluster::SimulatedCluster(Environment& environment,
                                   const Parameters& parameters,
                                   const TestModel& model)
    : network_(environment, parameters.network),
      installed_version_(model.partitioned.version),
      context_{environment, network_,           parameters,
               model,       installed_version_, write_observer_} {
  for (NodeIndex node = 0; node < parameters.node_count; ++node) {
    machines_.push_back(
        std::make_unique<Machine>(context_, node, parameters.node_count));
  }
}

void SimulatedCluster::create_cluster() {
  Environment& environment = get_environment();
  pb::Genesis genesis;
  genesis.set_format_version(kFormatVersion);
  genesis.set_cluster_id(environment.get_random().draw_bits() | 1U);
  genesis.set_definition(get_model().name);
  genesis.set_model_version(installed_version_);
  genesis.set_start_time(kSimulationStart);
  genesis.set_node_count(get_node_count());
  *genesis.mutable_settings() = get_parameters().settings;
  if (!get_parameters().zones.empty()) {
    for (const NodeIndex voter : choose_voters(get_parameters().zones))
      genesis.add_voters(voter);
  }
  voters_ = VoterSet(genesis);

  for (const NodeIndex node : voters_) {
    const auto outcome = std::make_shared<std::optional<absl::Status>>();
    Machine& machine = get_machine(node);
    machine.get_process()->post_task(kClientStream, [&, outcome] {
      machine.get_node()->create_cluster(
          genesis, [outcome](absl::Status status) { *outcome = status; });
    });
    environment.run_until(5 * kSecond, [&] { return outcome->has_value(); });
    const absl::Status status =
        outcome->value_or(absl::DeadlineExceededError("no reply"));
    if (!status.ok()) {
      throw Violation("create_cluster failed on node {}: {}", node,
                      status.ToString());
    }
  }
}

void SimulatedCluster::add_machine() {
  machines_.push_back(std::make_unique<Machine>(context_, get_node_count(),
                                                get_node_count() + 1));
}

Machine& SimulatedCluster::replace_machine(NodeIndex node,
                                           DiskContents contents) {
  machines_[node]->become_former_machine();
  auto machine = std::make_unique<Machine>(context_, node, get_node_count(),
                                           std::move(contents));
  return *former_machines_.emplace_back(
      std::exchange(machines_[node], std::move(machine)));
}

bool SimulatedCluster::is_former_service(const TwinService& service) const {
  return std::ranges::any_of(former_machines_, [&](const auto& machine) {
    return machine->get_service() == &service;
  });
}

void SimulatedCluster::install_next_version() {
  for (const auto& machine : former_machines_)
    machine->begin_outage(Machine::StopMode::kKill);
  const TestModel& model = get_model();
  if (installed_version_ < model.partitioned.version + model.upgrades.size())
    ++installed_version_;
}

NodeIndex SimulatedCluster::draw_node() const {
  return get_environment().get_random().draw_index(get_node_count());
}

const pb::Configuration& SimulatedCluster::find_newest_configuration() {
  for (const auto& machine : machines_) {
    const TwinService* const service = machine->get_service();
    if (service != nullptr &&
        service->get_configuration().epoch() > newest_configuration_.epoch()) {
      newest_configuration_ = service->get_configuration();
    }
  }
  return newest_configuration_;
}

Duration SimulatedCluster::draw_client_latency() const {
  return get_environment().get_random().draw_log_uniform(10 * kMicrosecond,
                                                         4 * kMillisecond);
}

void SimulatedCluster::require_reply(NodeIndex node,
                                     const std::shared_ptr<Process>& process,
                                     Duration timeout,
                                     std::shared_ptr<const bool> has_replied) {
  get_environment().schedule_task(
      timeout, [=, has_replied = std::move(has_replied),
                start_time = get_environment().get_time()] {
        if (*has_replied || !process->is_alive() ||
            process->was_delayed_since(start_time)) {
          return;
        }
        throw Violation("node {} did not answer the request of {} within {}",
                        node, format_offset(start_time),
                        format_duration(timeout));
      });
}

void SimulatedCluster::run_on_node(NodeIndex node,
                                   std::function<void(const Machine&)> task) {
  get_environment().schedule_task(
      draw_client_latency(),
      [&machine = get_machine(node), task = std::move(task)] {
        if (machine.get_service() == nullptr) return task(machine);
        machine.get_process()->post_task(kClientStream,
                                         [&machine, task] { task(machine); });
      });
}

void request_commit_point(TwinService& service, Callback<Time> done) {
  service.get_commit_point(std::move(done));
}

void request_status(TwinService& service, Callback<pb::ClusterStatus> done) {
  service.get_status(std::move(done));
}

void request_genesis(TwinService& service, Callback<pb::Genesis> done) {
  if (service.get_configuration().epoch() == 0) {
    return done(absl::UnavailableError("the node has not joined an epoch"));
  }
  done(service.get_genesis());
}

SimulatedCluster::Request<bool> create_drain_request(NodeIndex node,
                                                     bool is_drained) {
  return [node, is_drained](TwinService& service, const Callback<bool>& done) {
    service.set_drained(node, is_drained, [done](const absl::Status& status) {
      done(status.ok() ? absl::StatusOr<bool>(true) : status);
    });
  };
}

SimulatedCluster::Request<HistoryResult> create_history_request(
    HistoryQuery query) {
  return [query = std::move(query)](TwinService& service,
                                    Callback<HistoryResult> done) {
    service.query_history(query, std::move(done));
  };
}

}  // namespace twinwarp::simulator
