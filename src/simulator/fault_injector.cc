#include "simulator/fault_injector.h"

#include <algorithm>
#include <bit>

#include "cluster/settings.h"

namespace twinwarp::simulator {

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      random_(environment_.get_random()),
      budget_(cluster),
      context_{cluster, random_, budget_},
      operator_(context_, [this] { end_clock_faults(); }) {
  const bool keeps_disks =
      cluster.get_parameters().profile == Profile::kIntactDisks;
  while (enabled_types_.empty()) {
    for (const FaultType& type : get_fault_types()) {
      if ((keeps_disks && type.loses_data) || random_.draw_one_in(2)) continue;
      enabled_types_.insert(enabled_types_.end(), type.weight, &type);
    }
  }
}

void FaultInjector::start_injection() {
  is_injecting_ = true;
  if (cluster_.get_parameters().profile == Profile::kFaultModel) {
    operator_.start_supervision();
  }
  schedule_next_fault();
  if (random_.draw_one_in(3))
    schedule_next_stall(random_.draw_log_uniform(40, 300) * kMillisecond);
}

void FaultInjector::stop_injection() { is_injecting_ = false; }

void FaultInjector::end_excess_clock_steps() {
  // Within this error, ClusterClock uses the monotonic clock during a step.
  constexpr Duration kMaxMonotonicError = 2500 * kMillisecond;
  for (auto next = active_faults_.begin(); next != active_faults_.end();) {
    const auto& [id, fault] = *next++;
    if (fault.type->begin == begin_clock_step &&
        !budget_.may_fail(fault.node) &&
        cluster_.get_machine(fault.node).get_monotonic_clock_error() >
            kMaxMonotonicError) {
      end_fault(id);
    }
  }
}

void FaultInjector::supervise_coordinator_clock() {
  constexpr Duration kCheckInterval = 10 * kSecond;
  // With a larger lead, ClusterClock::is_bound_behind() is true.
  constexpr Duration kMaxMonotonicError = kSecond;
  environment_.schedule_task(kCheckInterval, [this] {
    if (active_faults_.empty()) return;
    const NodeIndex node = cluster_.find_newest_configuration().coordinator();
    if (!budget_.may_fail(node) &&
        cluster_.get_machine(node).get_monotonic_clock_error() >
            kMaxMonotonicError) {
      for (auto next = active_faults_.begin(); next != active_faults_.end();) {
        const auto& [id, fault] = *next++;
        if (fault.node == node && fault.type->begin == begin_wrong_clock_source)
          end_fault(id);
      }
    }
    supervise_coordinator_clock();
  });
}

void FaultInjector::end_all_faults() {
  operator_.stop_supervision();
  while (!active_faults_.empty()) end_fault(active_faults_.begin()->first);
  // One return may schedule others.
  while (wait_for_late_machines()) {
  }
}

bool FaultInjector::wait_for_late_machines() {
  const Time now = environment_.get_time();
  if (context_.last_return_time < now) return false;
  environment_.run_for(context_.last_return_time - now + 1);
  return true;
}

void FaultInjector::schedule_next_fault() {
  // Faults come in bursts.
  const Duration mean_interval =
      random_.draw_one_in(4) ? 5 * kMillisecond
                             : cluster_.get_parameters().mean_fault_interval;
  environment_.schedule_task(random_.draw_uniform(0, 2 * mean_interval),
                             [this] {
                               if (!is_injecting_) return;
                               copy_disks(context_);
                               if (random_.draw_one_in(2))
                                 inject_fault(draw_target());
                               is_waiting_for_transition_ = true;
                               schedule_next_fault();
                             });
}

void FaultInjector::schedule_next_stall(Duration mean_interval) {
  environment_.schedule_task(
      random_.draw_uniform(0, 2 * mean_interval), [this, mean_interval] {
        if (!is_injecting_) return;
        const NodeIndex node = cluster_.draw_node();
        const Duration duration = random_.draw_uniform(
            0, cluster_.get_parameters().settings.failure_timeout());
        // A primary whose messages are held keeps running beside the replica
        // that takes over.
        const bool is_cut = random_.draw_one_in(2);
        environment_.write_trace(TraceLevel::kFaults, "node {} {} for {}", node,
                                 is_cut ? "sends nothing" : "stalls",
                                 format_duration(duration));
        environment_.schedule_task(duration,
                                   is_cut ? begin_outbound_cut(context_, node)
                                          : begin_pause(context_, node));
        schedule_next_stall(mean_interval);
      });
}

void FaultInjector::observe_message(NodeIndex sender, NodeIndex receiver,
                                    std::uint32_t type, std::size_t size) {
  if (const auto trigger = context_.message_triggers.find(receiver);
      trigger != context_.message_triggers.end() &&
      trigger->second(sender, type)) {
    context_.message_triggers.erase(trigger);
  }
  // The probability falls with the frequency of the type, so each type starts
  // about the same number of faults. The size separates the variants of a type,
  // and the replies.
  const std::uint64_t count =
      ++message_counts_[type + std::bit_width(size) / 2];
  if (!is_waiting_for_transition_ || random_.draw_index(2 * count) != 0) return;
  is_waiting_for_transition_ = false;
  const Parameters& parameters = cluster_.get_parameters();
  const NodeIndex node = random_.draw_choice({sender, receiver});
  environment_.schedule_task(random_.draw_index(parameters.network.max_latency +
                                                parameters.max_sync_duration),
                             [this, node] {
                               if (is_injecting_) inject_fault(node);
                             });
}

void FaultInjector::observe_commit() {
  if (!is_waiting_for_transition_ || !random_.draw_one_in(4)) return;
  is_waiting_for_transition_ = false;
  environment_.schedule_task(0, [this] {
    if (is_injecting_) inject_fault(draw_target());
  });
}

NodeIndex FaultInjector::draw_target() {
  const pb::Configuration& configuration = cluster_.find_newest_configuration();
  if (configuration.lps().empty()) return cluster_.draw_node();
  switch (random_.draw_index(4)) {
    case 0:
      return configuration.coordinator();
    case 1:
      return cluster_.draw_voter();
    case 2:
      // Always the same LP, so that several of its replicas fail.
      return random_.draw_element(configuration.lps(0).replicas());
    default:
      return cluster_.draw_node();
  }
}

Duration FaultInjector::draw_fault_duration() {
  const pb::Settings& settings = cluster_.get_parameters().settings;
  switch (random_.draw_index(4)) {
    case 0:
      return random_.draw_log_uniform(100 * kMicrosecond, 50 * kMillisecond);
    case 1:
      return random_.draw_uniform(0, 2 * settings.failure_timeout());
    default:
      return random_.draw_uniform(0, 3 * settings.grace_period() / 2);
  }
}

void FaultInjector::inject_fault(NodeIndex preferred_node) {
  const FaultType* const type = random_.draw_element(enabled_types_);
  const NodeIndex node = type->makes_machine_faulty
                             ? budget_.begin_fault(preferred_node)
                             : preferred_node;
  const std::uint64_t id = next_fault_id_++;
  environment_.write_trace(TraceLevel::kFaults, "FAULT {} begins: {}, node {}",
                           id, type->name, node);
  active_faults_[id] = {type, node, type->begin(context_, node)};
  const Duration duration = draw_fault_duration();
  environment_.schedule_task(duration, [this, id, type] {
    if (is_injecting_ || !type->is_tolerated_indefinitely) end_fault(id);
  });
}

void FaultInjector::end_fault(std::uint64_t id) {
  const auto entry = active_faults_.extract(id);
  if (entry.empty()) return;
  const ActiveFault& fault = entry.mapped();
  environment_.write_trace(TraceLevel::kFaults, "FAULT {} ends: {}, node {}",
                           id, fault.type->name, fault.node);
  fault.end();
  if (fault.type->makes_machine_faulty) budget_.end_fault(fault.node);
}

void FaultInjector::end_clock_faults() {
  for (auto next = active_faults_.begin(); next != active_faults_.end();) {
    const auto& [id, fault] = *next++;
    if (fault.type->begin == begin_clock_step ||
        fault.type->begin == begin_wrong_clock_source)
      end_fault(id);
  }
}

}  // namespace twinwarp::simulator
