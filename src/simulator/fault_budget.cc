#include "simulator/fault_budget.h"

#include <algorithm>
#include <iterator>

#include "cluster/settings.h"

namespace twinwarp::simulator {
namespace {

constexpr std::size_t kMaxFaultyMachineCount = 2;
constexpr Duration kPollInterval = 40 * kMillisecond;

}  // namespace

bool FaultBudget::may_fail(NodeIndex node) const {
  return is_faulty(node) || faulty_machines_.size() < kMaxFaultyMachineCount;
}

NodeIndex FaultBudget::begin_fault(NodeIndex preferred_node) {
  NodeIndex node = preferred_node;
  if (cluster_.get_parameters().profile != Profile::kIntactDisks &&
      !may_fail(node)) {
    node = std::next(faulty_machines_.begin(),
                     cluster_.get_environment().get_random().draw_index(
                         kMaxFaultyMachineCount))
               ->first;
  }
  ++faulty_machines_[node].active_fault_count;
  return node;
}

void FaultBudget::end_fault(NodeIndex node) {
  FaultyMachine& machine = faulty_machines_.at(node);
  --machine.active_fault_count;
  machine.last_fault_end_time = cluster_.get_environment().get_time();
  if (!is_polling_) poll_status();
}

void FaultBudget::begin_power_loss() {
  power_loss_time_ = cluster_.get_environment().get_time();
  if (!is_polling_) poll_status();
}

void FaultBudget::poll_status() {
  is_polling_ = is_recovering_from_power_loss() ||
                std::ranges::any_of(faulty_machines_, [](const auto& entry) {
                  return entry.second.active_fault_count == 0;
                });
  if (!is_polling_) return;
  Environment& environment = cluster_.get_environment();
  environment.schedule_task(kPollInterval, [this] { poll_status(); });
  cluster_.send_request<pb::ClusterStatus>(
      cluster_.draw_node(), request_status,
      [this, request_time = environment.get_time()](
          const absl::StatusOr<pb::ClusterStatus>& status) {
        if (status.ok()) record_status(*status, request_time);
      });
}

void FaultBudget::record_status(const pb::ClusterStatus& status,
                                Time request_time) {
  std::erase_if(faulty_machines_, [&](const auto& entry) {
    const bool is_repaired = entry.second.active_fault_count == 0 &&
                             entry.second.last_fault_end_time <= request_time &&
                             is_machine_repaired(cluster_, entry.first, status);
    if (is_repaired) {
      cluster_.get_environment().write_trace(
          TraceLevel::kFaults, "node {} is repaired", entry.first);
    }
    return is_repaired;
  });
  if (power_loss_time_.value_or(kMaxTime) > request_time) return;
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
    if (!faulty_machines_.contains(node) &&
        !is_machine_repaired(cluster_, node, status)) {
      return;
    }
  }
  power_loss_time_.reset();
}

bool is_machine_repaired(const SimulatedCluster& cluster, NodeIndex node,
                         const pb::ClusterStatus& status) {
  const auto& members = status.configuration().members();
  const auto member = std::find_if(
      members.begin(), members.end(),
      [node](const pb::Member& entry) { return entry.index() == node; });
  return status.confirmed() && status.missing_segment_count() == 0 &&
         !cluster.get_machine(node).get_disk().has_damage() &&
         std::ranges::count(status.lost_nodes(), node) == 0 &&
         member != members.end() && member->state() != pb::Member::EVICTED &&
         member->incarnation() == cluster.get_machine(node).get_incarnation() &&
         (!cluster.get_voters().contains_node(node) ||
          std::count(status.voters().begin(), status.voters().end(), node) > 0);
}

}  // namespace twinwarp::simulator
