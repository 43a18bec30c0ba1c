#include "simulator/duplicate_machine.h"

#include <set>

#include "cluster/settings.h"

namespace twinwarp::simulator {
namespace {

// Returns two control nodes and about half of the others, without `node`.
std::set<NodeIndex> draw_former_peers(FaultContext& context, NodeIndex node) {
  const NodeIndex node_count = context.cluster.get_node_count();
  std::set<NodeIndex> peers = {node};
  while (peers.size() < 3) peers.insert(context.cluster.draw_voter());
  for (NodeIndex peer = 0; peer < node_count; ++peer) {
    if (context.cluster.get_voters().contains_node(peer)) continue;
    if (context.random.draw_one_in(2)) peers.insert(peer);
  }
  peers.erase(node);
  return peers;
}

}  // namespace

FaultEnd begin_duplicate_machine(FaultContext& context,
                                 NodeIndex preferred_node) {
  SimulatedCluster& cluster = context.cluster;
  SimulatedNetwork& network = cluster.get_network();
  Random& random = context.random;
  const NodeIndex node = context.budget.begin_fault(preferred_node);
  // A machine that started during an outage of all could run an earlier
  // version.
  if (network.has_former_machine(node) ||
      cluster.get_machine(node).get_process() == nullptr) {
    return [&context, node] { context.budget.end_fault(node); };
  }
  const bool is_clone = random.draw_one_in(2);
  const std::set<NodeIndex> peers = draw_former_peers(context, node);
  const Duration delay =
      random.draw_log_uniform(10 * kMillisecond, 2 * kSecond);
  const Duration duration = random.draw_uniform(0, 3 * kSecond);
  cluster.get_environment().write_trace(
      TraceLevel::kFaults,
      "node {} is {}; after {}, nodes [{}] are cut off with the former machine "
      "for {}",
      node, is_clone ? "cloned" : "replaced", format_duration(delay),
      fmt::join(peers, ", "), format_duration(duration));
  Machine& former = cluster.replace_machine(
      node, is_clone ? cluster.get_machine(node).get_disk().durable_contents
                     : DiskContents());
  schedule_return(context, delay, [=, &context, &network, &former] {
    network.set_former_peers(node, peers);
    const auto partition =
        network.add_fault({[=](NodeIndex sender, NodeIndex receiver) {
          return sender != node && receiver != node &&
                 peers.contains(sender) != peers.contains(receiver);
        }});
    schedule_return(context, duration, [=, &context, &network, &former] {
      network.remove_fault(partition);
      former.begin_outage(Machine::StopMode::kKill);
      network.remove_former_machine(node);
      context.budget.end_fault(node);
    });
  });
  return [] {};
}

}  // namespace twinwarp::simulator
