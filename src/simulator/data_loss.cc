#include "simulator/data_loss.h"

#include <algorithm>
#include <map>

#include "cluster/settings.h"
#include "storage/storage_key.h"

namespace twinwarp::simulator {
namespace {

// Returns the contents with which each affected machine restarts.
std::map<NodeIndex, DiskContents> choose_disks(SimulatedCluster& cluster) {
  Environment& environment = cluster.get_environment();
  Random& random = environment.get_random();
  const NodeIndex voter_count = get_voter_count(cluster.get_node_count());
  std::map<NodeIndex, DiskContents> disks;
  switch (cluster.get_parameters().profile) {
    case Profile::kLostLp: {
      const pb::LpPlacement lp =
          random.draw_element(cluster.find_newest_configuration().lps());
      for (const NodeIndex node : lp.replicas()) disks[node] = {};
      // Five empty disks would usually lose the register too.
      for (const NodeIndex node : lp.witnesses()) {
        disks[node] = cluster.get_machine(node).get_disk().durable_contents;
        std::erase_if(disks[node], [](const auto& entry) {
          return entry.first.starts_with(kLogPrefix);
        });
      }
      break;
    }
    case Profile::kLostControlDisks: {
      const NodeIndex first = random.draw_index(voter_count);
      for (const NodeIndex offset : {0, 1, 3}) {
        disks[(first + offset) % voter_count] = {};
      }
      break;
    }
    default:
      for (NodeIndex node = 0; node < voter_count; ++node) {
        disks[node] = cluster.get_machine(node).get_disk().durable_contents;
      }
      // Long enough for the commit point to pass a source that has fallen
      // silent.
      environment.run_for(cluster.get_parameters().settings.max_hold() +
                          4 * kSecond);
      break;
  }
  return disks;
}

}  // namespace

DataLoss begin_data_loss(SimulatedCluster& cluster) {
  const std::map<NodeIndex, DiskContents> disks = choose_disks(cluster);
  // A power loss completes some pending deletions, which the copy checker must
  // compare with the disks before their replacement.
  for (const auto& [node, contents] : disks)
    cluster.get_machine(node).begin_outage(Machine::StopMode::kPowerLoss);
  for (const auto& [node, contents] : disks) {
    cluster.get_environment().write_trace(
        TraceLevel::kFaults, "replacing the disk of node {}", node);
    cluster.get_machine(node).get_disk().durable_contents = contents;
  }
  const bool loses_quorum =
      cluster.get_parameters().profile != Profile::kLostLp ||
      std::ranges::all_of(disks, [&](const auto& disk) {
        return !disk.second.empty() ||
               disk.first < get_voter_count(cluster.get_node_count());
      });
  return {.end =
              [&cluster, disks] {
                for (const auto& [node, contents] : disks) {
                  cluster.get_machine(node).end_outage();
                }
              },
          .expected_cause = loses_quorum ? "control" : "LP"};
}

}  // namespace twinwarp::simulator
