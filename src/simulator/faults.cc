#include "simulator/faults.h"

#include <algorithm>
#include <array>
#include <optional>

#include "cluster/settings.h"
#include "placement/placement.h"
#include "simulator/abandoned_request.h"
#include "simulator/duplicate_machine.h"
#include "simulator/failed_replacement.h"
#include "simulator/power_loss.h"

namespace twinwarp::simulator {
namespace {

using LinkPredicate = std::function<bool(NodeIndex, NodeIndex)>;

void do_nothing() {}

FaultEnd begin_crash(FaultContext& context, NodeIndex node) {
  Machine& machine = context.cluster.get_machine(node);
  machine.begin_outage(context.random.draw_choice(
      {Machine::StopMode::kKill, Machine::StopMode::kPowerLoss}));
  return [&machine] { machine.end_outage(); };
}

FaultEnd begin_empty_disk(FaultContext& context, NodeIndex node) {
  FaultEnd end = begin_crash(context, node);
  context.cluster.get_machine(node).get_disk().durable_contents.clear();
  return end;
}

FaultEnd begin_old_disk(FaultContext& context, NodeIndex node) {
  FaultEnd end = begin_crash(context, node);
  const std::vector<DiskContents>& copies = context.disk_copies[node];
  if (!copies.empty()) {
    context.cluster.get_machine(node).get_disk().durable_contents =
        context.random.draw_element(copies);
  }
  return end;
}

// The damage is latent, and outlasts the fault until it is repaired. A restart
// makes the node replay its log without a chance to rewrite it from memory.
FaultEnd begin_damaged_disk(FaultContext& context, NodeIndex node) {
  Random& random = context.random;
  Disk& disk = context.cluster.get_machine(node).get_disk();
  const std::vector<DiskContents>& copies = context.disk_copies[node];
  for (int count = 1 + random.draw_index(4); count > 0; --count) {
    disk.damage_block(
        random, copies.empty() ? DiskContents() : random.draw_element(copies));
  }
  return random.draw_one_in(2) ? begin_crash(context, node) : do_nothing;
}

FaultEnd begin_low_disk_space(FaultContext& context, NodeIndex node) {
  Disk& disk = context.cluster.get_machine(node).get_disk();
  ++disk.low_space_fault_count;
  return [&disk] { --disk.low_space_fault_count; };
}

FaultEnd begin_full_disk(FaultContext& context, NodeIndex node) {
  Disk& disk = context.cluster.get_machine(node).get_disk();
  ++disk.write_fault_count;
  return [&disk, end_low_space = begin_low_disk_space(context, node)] {
    --disk.write_fault_count;
    end_low_space();
  };
}

FaultEnd begin_slow_disk(FaultContext& context, NodeIndex node) {
  Disk& disk = context.cluster.get_machine(node).get_disk();
  const Duration delay =
      context.random.draw_log_uniform(10 * kMillisecond, 2 * kSecond);
  disk.max_sync_duration += delay;
  return [&disk, delay] { disk.max_sync_duration -= delay; };
}

FaultEnd begin_slow_node(FaultContext& context, NodeIndex node) {
  const auto process = context.cluster.get_machine(node).get_process();
  if (process == nullptr) return do_nothing;
  process->set_max_scheduling_delay(
      context.random.draw_log_uniform(10 * kMillisecond, 400 * kMillisecond));
  return
      [process, delay = context.cluster.get_parameters().max_scheduling_delay] {
        process->set_max_scheduling_delay(delay);
      };
}

FaultEnd begin_link_fault(FaultContext& context, LinkPredicate is_affected,
                          Duration max_delay = 0,
                          std::optional<Lane> lane = std::nullopt) {
  SimulatedNetwork& network = context.cluster.get_network();
  const auto id = network.add_fault({std::move(is_affected), max_delay, lane});
  return [&network, id] { network.remove_fault(id); };
}

LinkPredicate select_links_of(NodeIndex node) {
  return [node](NodeIndex sender, NodeIndex receiver) {
    return sender == node || receiver == node;
  };
}

// Isolates the other log members of one of the LPs of `node`. Recovery must
// wait for them however long that takes, so they do not count as faulty.
void isolate_partners(FaultContext& context, NodeIndex node) {
  const pb::Configuration& configuration =
      context.cluster.find_newest_configuration();
  const std::vector<LpIndex> lps = list_replica_lps(configuration, node);
  Environment& environment = context.cluster.get_environment();
  if (lps.empty() || context.last_return_time > environment.get_time()) return;
  const Duration duration =
      context.cluster.get_parameters().settings.grace_period() *
      context.random.draw_choice({1, 1, 1, 5}) / 2;
  for (const NodeIndex partner :
       list_log_members(configuration, context.random.draw_element(lps))) {
    if (partner == node) continue;
    environment.write_trace(TraceLevel::kFaults, "node {} is isolated for {}",
                            partner, format_duration(duration));
    schedule_return(context, duration, begin_isolation(context, partner));
  }
}

// The disk returns without its last few synced writes, so it still looks
// current.
FaultEnd begin_recent_disk(FaultContext& context, NodeIndex node) {
  Machine& machine = context.cluster.get_machine(node);
  Environment& environment = context.cluster.get_environment();
  // Empty once the fault has ended.
  const auto contents = std::make_shared<std::optional<DiskContents>>(
      machine.get_disk().durable_contents);
  environment.schedule_task(
      context.random.draw_log_uniform(kMillisecond, 64 * kMillisecond),
      [&context, &machine, node, contents] {
        if (!*contents) return;
        machine.begin_outage(Machine::StopMode::kKill);
        machine.get_disk().durable_contents = **contents;
        machine.end_outage();
        isolate_partners(context, node);
      });
  return [contents] { contents->reset(); };
}

FaultEnd begin_inbound_cut(FaultContext& context, NodeIndex node) {
  return begin_link_fault(context, [node](NodeIndex, NodeIndex receiver) {
    return receiver == node;
  });
}

// Cuts the link to one peer, or to each peer with probability 1/2.
FaultEnd begin_partial_cut(FaultContext& context, NodeIndex node) {
  Random& random = context.random;
  const std::uint64_t peers = random.draw_one_in(2)
                                  ? std::uint64_t{1}
                                        << (context.cluster.draw_node() % 64)
                                  : random.draw_bits();
  const int direction = random.draw_index(3);
  const std::uint64_t receivers = direction == 0 ? 0 : peers;
  const std::uint64_t senders = direction == 1 ? 0 : peers;
  context.cluster.get_environment().write_trace(
      TraceLevel::kFaults, "cut senders={:#b} receivers={:#b}",
      senders & 0xfffU, receivers & 0xfffU);
  return begin_link_fault(context, [=](NodeIndex sender, NodeIndex receiver) {
    return (sender == node && ((receivers >> (receiver % 64)) & 1U) != 0) ||
           (receiver == node && ((senders >> (sender % 64)) & 1U) != 0);
  });
}

// The node answers every ping, but transfers no tail to or from any peer, or to
// or from each peer with probability 1/2.
FaultEnd begin_bulk_lane_cut(FaultContext& context, NodeIndex node) {
  const std::uint64_t peers = context.random.draw_one_in(2)
                                  ? ~std::uint64_t{0}
                                  : context.random.draw_bits();
  const auto is_affected = [=](NodeIndex sender, NodeIndex receiver) {
    const NodeIndex peer = sender == node ? receiver : sender;
    return (sender == node || receiver == node) &&
           ((peers >> (peer % 64)) & 1U) != 0;
  };
  return begin_link_fault(context, is_affected, 0, Lane::kBulk);
}

// The node still reaches its replicas, and does not learn of its eviction.
FaultEnd begin_cut_from_coordinator(FaultContext& context, NodeIndex node) {
  const NodeIndex coordinator =
      context.cluster.find_newest_configuration().coordinator();
  return begin_link_fault(context, [=](NodeIndex sender, NodeIndex receiver) {
    return std::minmax(sender, receiver) == std::minmax(node, coordinator);
  });
}

// Cuts `node` and a control node off together, so that they form a minority.
FaultEnd begin_pair_isolation(FaultContext& context, NodeIndex node) {
  const NodeIndex partner =
      context.budget.begin_fault(context.cluster.draw_voter());
  context.cluster.get_environment().write_trace(
      TraceLevel::kFaults, "node {} is isolated with it", partner);
  const FaultEnd end =
      begin_link_fault(context, [=](NodeIndex sender, NodeIndex receiver) {
        return (sender == node || sender == partner) !=
               (receiver == node || receiver == partner);
      });
  return [&context, end, partner] {
    end();
    context.budget.end_fault(partner);
  };
}

FaultEnd begin_network_delay(FaultContext& context, NodeIndex node) {
  return begin_link_fault(
      context, select_links_of(node),
      context.random.draw_log_uniform(5 * kMillisecond, 400 * kMillisecond));
}

FaultEnd begin_connection_resets(FaultContext& context, NodeIndex node) {
  SimulatedNetwork& network = context.cluster.get_network();
  for (int count = 1 + context.random.draw_index(4); count > 0; --count) {
    const NodeIndex peer = context.cluster.draw_node();
    network.reset_connections(node, peer);
    network.reset_connections(peer, node);
  }
  return do_nothing;
}

// The nodes stop without warning, with readings and commit batches after the
// commit point in their logs.
FaultEnd begin_upgrade(FaultContext& context, NodeIndex node) {
  FaultEnd end = begin_total_power_loss(context, node);
  context.cluster.install_next_version();
  return end;
}

// Sends the request up to `attempt_count` times, until a node decides it.
void set_drained(SimulatedCluster& cluster, NodeIndex node, bool is_drained,
                 int attempt_count) {
  const auto has_succeeded = std::make_shared<bool>(false);
  cluster.send_request<bool>(
      cluster.draw_node(), create_drain_request(node, is_drained),
      [has_succeeded](const absl::StatusOr<bool>& result) {
        *has_succeeded = !absl::IsUnavailable(result.status());
      });
  cluster.get_environment().schedule_task(200 * kMillisecond, [=, &cluster] {
    if (!*has_succeeded && attempt_count > 1) {
      set_drained(cluster, node, is_drained, attempt_count - 1);
    }
  });
}

FaultEnd begin_drain(FaultContext& context, NodeIndex node) {
  set_drained(context.cluster, node, true, 1);
  return [&context, node] { set_drained(context.cluster, node, false, 20); };
}

FaultEnd begin_node_addition(FaultContext& context, NodeIndex /*node*/) {
  constexpr NodeIndex kMaxAddedNodeCount = 2;
  SimulatedCluster& cluster = context.cluster;
  if (cluster.get_node_count() <
      cluster.get_parameters().node_count + kMaxAddedNodeCount) {
    cluster.add_machine();
  }
  return do_nothing;
}

// The hardware counter from which both clocks of a machine are derived.
struct ClockSource {
  void advance_clocks(Duration step) {
    error += step;
    machine.step_wall_clock(step);
    machine.step_monotonic_clock(step);
  }

  Machine& machine;
  Duration error = 0;
};

// Advances `source` by `percent` of the elapsed time, until it is destroyed.
void schedule_drift(Environment& environment,
                    const std::weak_ptr<ClockSource>& source, int percent) {
  constexpr Duration kInterval = 2 * kMillisecond;
  environment.schedule_task(kInterval, [&environment, source, percent] {
    if (source.expired()) return;
    source.lock()->advance_clocks(kInterval * percent / 100);
    schedule_drift(environment, source, percent);
  });
}

constexpr FaultType define_machine_fault(std::string_view name,
                                         decltype(FaultType::begin) begin,
                                         int weight) {
  return {.name = name,
          .begin = begin,
          .weight = weight,
          .makes_machine_faulty = true,
          .is_tolerated_indefinitely = true};
}

constexpr FaultType define_disk_loss(std::string_view name,
                                     decltype(FaultType::begin) begin,
                                     int weight) {
  FaultType type = define_machine_fault(name, begin, weight);
  type.loses_data = true;
  return type;
}

constexpr std::array kFaultTypes = {
    define_machine_fault("crash", begin_crash, 6),
    define_machine_fault("pause", begin_pause, 3),
    define_machine_fault("slow node", begin_slow_node, 1),
    define_machine_fault("slow disk", begin_slow_disk, 2),
    define_machine_fault("low disk space", begin_low_disk_space, 1),
    define_machine_fault("full disk", begin_full_disk, 1),
    define_machine_fault("isolation", begin_isolation, 2),
    define_machine_fault("outbound cut", begin_outbound_cut, 1),
    define_machine_fault("inbound cut", begin_inbound_cut, 1),
    define_machine_fault("partial cut", begin_partial_cut, 3),
    define_machine_fault("bulk lane cut", begin_bulk_lane_cut, 1),
    define_machine_fault("cut from coordinator", begin_cut_from_coordinator, 1),
    define_machine_fault("pair isolation", begin_pair_isolation, 1),
    define_machine_fault("network delay", begin_network_delay, 2),
    define_machine_fault("abandoned request", begin_abandoned_request, 2),
    define_disk_loss("empty disk", begin_empty_disk, 5),
    define_disk_loss("old disk", begin_old_disk, 6),
    define_disk_loss("recent disk", begin_recent_disk, 6),
    define_disk_loss("damaged disk", begin_damaged_disk, 2),
    FaultType{.name = "connection resets",
              .begin = begin_connection_resets,
              .weight = 3},
    FaultType{.name = "clock step",
              .begin = begin_clock_step,
              .weight = 2,
              .is_tolerated_indefinitely = true},
    FaultType{.name = "wrong clock source",
              .begin = begin_wrong_clock_source,
              .weight = 2,
              .is_tolerated_indefinitely = true},
    FaultType{.name = "total power loss",
              .begin = begin_total_power_loss,
              .weight = 2},
    FaultType{.name = "upgrade", .begin = begin_upgrade, .weight = 4},
    FaultType{.name = "power loss with old disks",
              .begin = begin_power_loss_with_old_disks,
              .weight = 2,
              .loses_data = true},
    FaultType{.name = "duplicate machine",
              .begin = begin_duplicate_machine,
              .weight = 2,
              .loses_data = true},
    FaultType{.name = "failed replacement",
              .begin = begin_failed_replacement,
              .weight = 4,
              .loses_data = true},
    FaultType{.name = "drain", .begin = begin_drain},
    FaultType{.name = "node addition", .begin = begin_node_addition},
};

}  // namespace

std::span<const FaultType> get_fault_types() { return kFaultTypes; }

FaultEnd begin_pause(FaultContext& context, NodeIndex node) {
  const auto process = context.cluster.get_machine(node).get_process();
  if (process == nullptr) return do_nothing;
  process->pause_process();
  return [process] { process->resume_process(); };
}

FaultEnd begin_isolation(FaultContext& context, NodeIndex node) {
  return begin_link_fault(context, select_links_of(node));
}

FaultEnd begin_outbound_cut(FaultContext& context, NodeIndex node) {
  return begin_link_fault(
      context, [node](NodeIndex sender, NodeIndex) { return sender == node; });
}

// At most two clocks are wrong at a time, so the median of five is right.
FaultEnd begin_clock_step(FaultContext& context, NodeIndex node) {
  if (context.wrong_clock_count == 2) return do_nothing;
  // Two wrong clocks often agree, as they do with a wrong time server.
  if (context.wrong_clock_count++ == 0 || context.random.draw_one_in(2)) {
    context.last_clock_step =
        context.random.draw_log_uniform(100 * kMillisecond, 24 * kHour) *
        context.random.draw_choice({-1, 1});
  }
  const Duration step = context.last_clock_step;
  context.cluster.get_environment().write_trace(
      TraceLevel::kFaults, "the clock of node {} steps by {}", node,
      format_duration(step));
  Machine& machine = context.cluster.get_machine(node);
  machine.step_wall_clock(step);
  return [&context, &machine, step] {
    machine.step_wall_clock(-step);
    --context.wrong_clock_count;
  };
}

// Both clocks jump or run fast. A time server then corrects the wall-clock.
FaultEnd begin_wrong_clock_source(FaultContext& context, NodeIndex node) {
  if (context.wrong_clock_count == 2) return do_nothing;
  ++context.wrong_clock_count;
  context.on_wrong_clock_source();
  Environment& environment = context.cluster.get_environment();
  const auto source = std::make_shared<ClockSource>(
      ClockSource{context.cluster.get_machine(node)});
  if (context.random.draw_one_in(3)) {
    const int percent = 1 + context.random.draw_index(50);
    environment.write_trace(TraceLevel::kFaults,
                            "the clocks of node {} gain {}%", node, percent);
    schedule_drift(environment, source, percent);
  } else {
    source->advance_clocks(
        context.random.draw_log_uniform(20 * kMillisecond, kHour));
    environment.write_trace(TraceLevel::kFaults,
                            "the clocks of node {} jump by {}", node,
                            format_duration(source->error));
  }
  return [&context, source] {
    source->machine.step_wall_clock(-source->error);
    --context.wrong_clock_count;
  };
}

void schedule_return(FaultContext& context, Duration delay, FaultEnd end) {
  Environment& environment = context.cluster.get_environment();
  context.last_return_time =
      std::max(context.last_return_time, environment.get_time() + delay);
  environment.schedule_task(delay, std::move(end));
}

void copy_disks(FaultContext& context) {
  for (int count = 0; count < 3; ++count) {
    const NodeIndex node = context.cluster.draw_node();
    context.disk_copies[node].push_back(
        context.cluster.get_machine(node).get_disk().durable_contents);
  }
}

}  // namespace twinwarp::simulator
