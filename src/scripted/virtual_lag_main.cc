// Runs a ReferenceLoad in virtual time, for bench/virtual_lag.py. The input has
// the number of nodes, 1 for machines with one core in three zones or else 0,
// and then lines `MILLISECOND ACTION NODE` in time order,
// in which node -1 is the coordinator at the start of a fault. The output has
// the lag in ms and the epoch for each millisecond.

#include <fmt/format.h>

#include <iostream>
#include <string>
#include <vector>

#include "scripted/reference_load.h"

namespace twinwarp::scripted {
namespace {

class FaultPlayer {
 public:
  FaultPlayer(ScriptedCluster& cluster, ReferenceLoad& load)
      : cluster_(cluster),
        load_(load),
        stall_counts_(cluster.list_nodes().size()) {}

  // "stall" and "resume" may overlap. "heal" ends "kill", "pause" or "cut".
  void apply_action(const std::string& action, int argument) {
    const NodeIndex node =
        argument < 0 ? load_.get_configuration().coordinator() : argument;
    if (action == "stall") return add_stalls(node, 1);
    if (action == "resume") return add_stalls(node, -1);
    const bool is_start = action != "heal";
    if (is_start) {
      fault_ = action;
      faulty_node_ = node;
    }
    if (fault_ == "pause") {
      add_stalls(faulty_node_, is_start ? 1 : -1);
    } else if (fault_ == "kill") {
      is_start ? cluster_.stop_nodes({node})
               : cluster_.start_nodes({faulty_node_});
    } else {
      load_.set_reachable(faulty_node_, !is_start);
      is_start ? cluster_.get_network().cut_links(node, cluster_.list_nodes())
               : cluster_.get_network().heal_links();
    }
  }

 private:
  void add_stalls(NodeIndex node, int count) {
    cluster_.set_suspended(node, (stall_counts_[node] += count) > 0);
  }

  ScriptedCluster& cluster_;
  ReferenceLoad& load_;
  std::vector<int> stall_counts_;
  std::string fault_;
  NodeIndex faulty_node_ = 0;
};

void run_schedule() {
  ClusterOptions options{.lps_per_node = 2};
  bool has_finite_cores = false;
  std::cin >> options.node_count >> has_finite_cores;
  if (has_finite_cores) {
    options.lps_per_node = 5;
    options.voter_code_slowdown = options.member_code_slowdown = 0;
    for (NodeIndex node = 0; node < options.node_count; ++node)
      options.zones.push_back(std::to_string(node % 3));
  }
  options.settings.set_lateness(0);
  ScriptedCluster cluster(options);
  cluster.start_nodes(cluster.list_nodes());
  // A hop then takes 2 ms, as between loaded machines with one core.
  for (const NodeIndex node : cluster.list_nodes()) {
    cluster.get_network().delay_messages(node, 1);
    cluster.get_machine(node).is_processor_time_own = false;
  }
  cluster.run_for((has_finite_cores ? 3 : 1) * kSecond);
  ReferenceLoad load(cluster);
  FaultPlayer player(cluster, load);
  int step = 0;
  std::string action;
  for (int action_step = 0, node = 0;
       std::cin >> action_step >> action >> node;) {
    for (; step < action_step; ++step) {
      load.run_step();
      fmt::print("{} {}\n", load.get_lag() / kMillisecond,
                 load.get_configuration().epoch());
    }
    player.apply_action(action, node);
  }
}

}  // namespace
}  // namespace twinwarp::scripted

int main() { twinwarp::scripted::run_schedule(); }
