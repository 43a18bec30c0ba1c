#include "simulator/power_loss.h"

#include <algorithm>
#include <memory>
#include <set>

#include "cluster/settings.h"
#include "placement/placement.h"

namespace twinwarp::simulator {
namespace {

// Longer than any simulation.
constexpr Duration kStalledSyncDuration = 24 * kHour;

class PowerLoss : public std::enable_shared_from_this<PowerLoss> {
 public:
  explicit PowerLoss(FaultContext& context)
      : context_(context),
        cluster_(context.cluster),
        environment_(cluster_.get_environment()),
        random_(context.random) {}

  // Chooses the machines that lose data, lag behind and return late. Returns
  // how long the power should stay on.
  Duration choose_targets() {
    const pb::Configuration& configuration =
        cluster_.find_newest_configuration();
    const bool targets_register =
        configuration.lps().empty() || random_.draw_one_in(2);
    std::vector<NodeIndex> nodes(cluster_.get_voters().begin(),
                                 cluster_.get_voters().end());
    if (!targets_register) {
      nodes = list_log_members(configuration,
                               random_.draw_index(configuration.lps_size()));
    }
    random_.shuffle_elements(nodes);
    const std::size_t loss_count = 1 + random_.draw_index(2U);
    const bool stalls_replicas = !targets_register && random_.draw_one_in(2);
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const NodeIndex node = nodes[index];
      if (index < loss_count) {
        choose_old_disk(node);
      } else if (index < 3) {
        if (stalls_replicas) stall_disk(node);
        if (!random_.draw_one_in(4)) late_nodes_.insert(node);
      } else if (random_.draw_one_in(3)) {
        stall_disk(node);
      } else {
        stop_machine(node);
      }
    }
    // An old log looks valid only until the next commit. An old register does
    // the most harm once the other three voters have started an epoch.
    if (targets_register && random_.draw_one_in(2)) {
      return random_.draw_uniform(kSecond, 2 * kSecond);
    }
    return random_.draw_log_uniform(4 * kMillisecond, kSecond / 8);
  }

  void schedule_cut(Duration delay) {
    schedule_return(context_, delay,
                    [self = shared_from_this()] { self->cut_power(); });
  }

  void cut_power() {
    environment_.write_trace(TraceLevel::kFaults, "all machines lose power");
    context_.budget.begin_power_loss();
    for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
      stop_machine(node);
    }
    for (Disk* const disk : stalled_disks_) {
      disk->max_sync_duration -= kStalledSyncDuration;
    }
    for (const auto& [node, contents] : old_disks_) {
      environment_.write_trace(TraceLevel::kFaults, "node {} has an {} disk",
                               node, contents.empty() ? "empty" : "old");
      get_disk(node).durable_contents = contents;
    }
  }

  void restore_power() {
    const Duration grace_period =
        cluster_.get_parameters().settings.grace_period();
    const Duration max_boot_duration =
        random_.draw_log_uniform(kMillisecond, grace_period / 4);
    const Duration max_late_duration =
        random_.draw_index(grace_period * (random_.draw_one_in(16) ? 12 : 4));
    const bool has_more_late_nodes = random_.draw_one_in(3);
    const bool has_late_switch = random_.draw_one_in(3);
    for (const NodeIndex node : stopped_nodes_) {
      if (has_more_late_nodes && random_.draw_one_in(3)) {
        late_nodes_.insert(node);
      }
      const bool boots_late = late_nodes_.contains(node) && !has_late_switch;
      const Duration delay =
          boots_late ? random_.draw_uniform(max_late_duration * 3 / 4,
                                            max_late_duration)
                     : random_.draw_index(max_boot_duration);
      schedule_return(context_, delay, create_boot_task(node));
    }
    if (has_late_switch) delay_links(max_late_duration);
    for (int count = random_.draw_choice({0, 0, 0, 0, 1, 2}); count > 0;
         --count) {
      const NodeIndex node = cluster_.draw_voter();
      schedule_return(context_, random_.draw_uniform(0, max_late_duration),
                      begin_clock_step(context_, node));
    }
  }

  std::map<NodeIndex, FaultEnd> restore_power_except_late_nodes() {
    if (random_.draw_one_in(3)) late_nodes_.insert(cluster_.draw_node());
    std::map<NodeIndex, FaultEnd> absences;
    for (const NodeIndex node : stopped_nodes_) {
      const bool is_late = late_nodes_.contains(node);
      if (is_late && random_.draw_one_in(2)) {
        absences[node] = create_boot_task(node);
        continue;
      }
      if (is_late) absences[node] = begin_isolation(context_, node);
      create_boot_task(node)();
    }
    return absences;
  }

 private:
  Disk& get_disk(NodeIndex node) {
    return cluster_.get_machine(node).get_disk();
  }

  void choose_old_disk(NodeIndex preferred_node) {
    const NodeIndex node = context_.budget.begin_fault(preferred_node);
    if (old_disks_.contains(node)) return context_.budget.end_fault(node);
    const std::vector<DiskContents>& copies = context_.disk_copies[node];
    const int choice = random_.draw_index(4);
    DiskContents& contents = old_disks_[node];
    if (choice == 1 && !copies.empty()) {
      contents = random_.draw_element(copies);
    } else if (choice != 0) {
      contents = get_disk(node).durable_contents;
    }
  }

  void stall_disk(NodeIndex node) {
    environment_.write_trace(TraceLevel::kFaults, "node {} stops syncing",
                             node);
    stalled_disks_.push_back(&get_disk(node));
    get_disk(node).max_sync_duration += kStalledSyncDuration;
  }

  void stop_machine(NodeIndex node) {
    if (!stopped_nodes_.insert(node).second) return;
    cluster_.get_machine(node).begin_outage(Machine::StopMode::kPowerLoss);
  }

  FaultEnd create_boot_task(NodeIndex node) {
    return
        [&context = context_, node, has_old_disk = old_disks_.contains(node)] {
          context.cluster.get_machine(node).end_outage();
          if (has_old_disk) context.budget.end_fault(node);
        };
  }

  // Cuts the links between the late nodes and the others, or random links.
  void delay_links(Duration delay) {
    const std::uint64_t links = random_.draw_bits();
    environment_.write_trace(
        TraceLevel::kFaults, "for {}, late_nodes=[{}] or links={:#x} are cut",
        format_duration(delay), fmt::join(late_nodes_, ", "), links);
    SimulatedNetwork& network = cluster_.get_network();
    const auto id =
        network.add_fault({[late_nodes = late_nodes_, links](
                               NodeIndex sender, NodeIndex receiver) {
          if (!late_nodes.empty()) {
            return late_nodes.contains(sender) != late_nodes.contains(receiver);
          }
          return ((links >> ((sender % 8) * 8 + receiver % 8)) & 1U) != 0;
        }});
    schedule_return(context_, delay,
                    [&network, id] { network.remove_fault(id); });
  }

  FaultContext& context_;
  SimulatedCluster& cluster_;
  Environment& environment_;
  Random& random_;
  std::map<NodeIndex, DiskContents> old_disks_;
  std::vector<Disk*> stalled_disks_;
  std::set<NodeIndex> stopped_nodes_;
  std::set<NodeIndex> late_nodes_;
};

}  // namespace

FaultEnd begin_total_power_loss(FaultContext& context, NodeIndex /*node*/) {
  const auto loss = std::make_shared<PowerLoss>(context);
  loss->cut_power();
  return [loss] { loss->restore_power(); };
}

FaultEnd begin_power_loss_with_old_disks(FaultContext& context,
                                         NodeIndex /*node*/) {
  const auto loss = std::make_shared<PowerLoss>(context);
  const Duration delay = loss->choose_targets();
  loss->schedule_cut(delay);
  Environment& environment = context.cluster.get_environment();
  return [&context, &environment, loss,
          cut_time = environment.get_time() + delay] {
    schedule_return(context,
                    std::max<Duration>(cut_time - environment.get_time(), 0),
                    [loss] { loss->restore_power(); });
  };
}

std::map<NodeIndex, FaultEnd> run_power_loss_with_absent_machines(
    FaultContext& context) {
  const auto loss = std::make_shared<PowerLoss>(context);
  const Duration delay = loss->choose_targets();
  loss->schedule_cut(delay);
  context.cluster.get_environment().run_for(delay + 1);
  return loss->restore_power_except_late_nodes();
}

}  // namespace twinwarp::simulator
