#include "simulator/zone_loss.h"

#include <algorithm>

#include "placement/zones.h"

namespace twinwarp::simulator {

ZoneLoss begin_zone_loss(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  std::vector<std::set<NodeIndex>> zones;
  for (const auto& [name, nodes] :
       create_zone_map(cluster.find_newest_configuration())) {
    zones.push_back(nodes);
  }
  context.random.shuffle_elements(zones);
  const auto kind = context.random.draw_choice<std::string_view>(
      {"cut", "cut from one zone", "pause", "crash", "empty disk", "old disk"});
  cluster.get_environment().write_trace(TraceLevel::kFaults,
                                        "ZONE LOSS: {}, nodes [{}]", kind,
                                        fmt::join(zones[0], ", "));

  if (kind.starts_with("cut")) {
    const bool is_partial = kind != "cut";
    const auto is_cut = [=](NodeIndex inside, NodeIndex outside) {
      return zones[0].contains(inside) &&
             (is_partial ? zones[1].contains(outside)
                         : !zones[0].contains(outside));
    };
    SimulatedNetwork& network = cluster.get_network();
    const auto id =
        network.add_fault({[is_cut](NodeIndex first, NodeIndex second) {
          return is_cut(first, second) || is_cut(second, first);
        }});
    return {zones[0], [&network, id] { network.remove_fault(id); }, is_partial};
  }
  const FaultType& type =
      *std::ranges::find(get_fault_types(), kind, &FaultType::name);
  std::vector<FaultEnd> ends;
  for (const NodeIndex node : zones[0])
    ends.push_back(type.begin(context, node));
  return {zones[0], [&context, ends] {
            const Duration max_delay =
                context.random.draw_log_uniform(kMillisecond, 2 * kSecond);
            for (const FaultEnd& end : ends)
              schedule_return(context, context.random.draw_index(max_delay),
                              end);
          }};
}

}  // namespace twinwarp::simulator
