// Assigns the bit fields of ExitMarks to the areas that a part can leave twice.

#include <algorithm>
#include <bit>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/breadth_first_search.hpp>
#include <boost/graph/dominator_tree.hpp>
#include <boost/graph/strong_components.hpp>
#include <limits>
#include <set>

#include "plant/definition/flow_graph.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

// The last vertex is the root, which leads to the areas in which parts begin.
using AreaGraph =
    boost::adjacency_list<boost::vecS, boost::vecS, boost::bidirectionalS>;

AreaGraph create_area_graph(const PlantDefinition& plant) {
  const std::size_t root = plant.areas.size();
  std::set<std::pair<std::size_t, std::size_t>> edges;
  for (const ObjectDefinition& object : plant.objects) {
    if (!object.can_hold_parts() || !plant.counts_in_area(object)) continue;
    if (object.inputs.empty()) edges.emplace(root, object.area);
    for (const Link& link : object.inputs) {
      if (!is_body_link(object, link)) continue;
      const ObjectDefinition& sender = plant.objects[link.peer];
      const std::size_t from =
          plant.counts_in_area(sender) ? sender.area : root;
      if (from != object.area) edges.emplace(from, object.area);
    }
  }
  return {edges.begin(), edges.end(), root + 1};
}

// Returns for each area whether a part may enter it after it has left it.
// `loop_sizes` has the number of areas in each loop.
std::vector<bool> find_reentered_areas(const PlantDefinition& plant,
                                       const std::vector<int>& loop_sizes) {
  const std::vector<ObjectIndex> numbers = number_loops(plant.objects, true);
  std::vector<ObjectIndex> last_entries(plant.areas.size(), kNoObject);
  std::vector<ObjectIndex> first_exits(plant.areas.size());
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    for (const Link& link : plant.objects[index].outputs) {
      if (!link.crosses_areas) continue;
      ObjectIndex& entry = last_entries[plant.objects[link.peer].area];
      ObjectIndex& exit = first_exits[plant.objects[index].area];
      entry = std::min(entry, numbers[index]);
      exit = std::max(exit, numbers[link.peer]);
    }
  }
  std::vector<bool> is_reentered(plant.areas.size());
  for (AreaIndex area = 0; area < plant.areas.size(); ++area) {
    is_reentered[area] = loop_sizes[plant.area_profiles[area].loop] > 1 &&
                         last_entries[area] <= first_exits[area];
  }
  return is_reentered;
}

// Sets AreaProfile::dominator. Returns the reentered areas that the root
// reaches, those with the most dominators first.
std::vector<AreaIndex> assign_dominators(const AreaGraph& graph,
                                         const std::vector<bool>& is_reentered,
                                         std::vector<AreaProfile>& profiles) {
  const std::size_t root = profiles.size();
  std::vector<std::size_t> parents(root + 1, AreaGraph::null_vertex());
  boost::lengauer_tarjan_dominator_tree(
      graph, root,
      boost::make_iterator_property_map(
          parents.begin(), boost::get(boost::vertex_index, graph)));
  // An area follows its dominators in this order.
  std::vector<std::size_t> order;
  boost::breadth_first_search(
      graph, root,
      boost::visitor(boost::make_bfs_visitor(boost::write_property(
          boost::identity_property_map(), std::back_inserter(order),
          boost::on_discover_vertex()))));
  std::vector<int> depths(root);
  std::vector<AreaIndex> areas;
  for (const std::size_t area : order) {
    if (area == root) continue;
    if (is_reentered[area]) areas.push_back(area);
    const std::size_t parent = parents[area];
    if (parent == root || profiles[parent].loop != profiles[area].loop)
      continue;
    profiles[area].dominator = profiles[parent].dominator;
    depths[area] = depths[parent];
    if (!is_reentered[parent]) continue;
    profiles[area].dominator = parent;
    ++depths[area];
  }
  std::ranges::stable_sort(areas, std::greater(),
                           [&](AreaIndex area) { return depths[area]; });
  return areas;
}

// Gives each of `areas`, together with its dominators that have no bit field
// yet, the next one of its loop that fits.
void assign_bit_fields(const std::vector<AreaIndex>& areas,
                       PlantDefinition& plant) {
  std::vector<AreaProfile>& profiles = plant.area_profiles;
  std::vector<unsigned> used_bit_counts(profiles.size() + 1);
  std::vector<bool> is_visited(profiles.size());
  for (const AreaIndex last : areas) {
    std::vector<AreaIndex> chain;
    for (std::optional area = last; area && !is_visited[*area];
         area = profiles[*area].dominator) {
      is_visited[*area] = true;
      chain.push_back(*area);
    }
    unsigned& shift = used_bit_counts[profiles[last].loop];
    const unsigned width = std::bit_width(chain.size());
    if (shift + width > std::numeric_limits<ExitMarks>::digits) continue;
    for (std::size_t index = 0; index < chain.size(); ++index) {
      profiles[chain[index]].exit_mask = ((1U << width) - 1) << shift;
      profiles[chain[index]].exit_rank = (chain.size() - index) << shift;
      plant.has_exit_marks = true;
    }
    shift += width;
  }
}

// Sets AreaProfile::records_exits for those of `areas` without a bit field.
void assign_recording_exits(const std::vector<AreaIndex>& areas,
                            PlantDefinition& plant) {
  for (const AreaIndex area : areas) {
    AreaProfile& profile = plant.area_profiles[area];
    profile.records_exits = profile.exit_mask == 0;
  }
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    const ObjectDefinition& object = plant.objects[index];
    if (plant.area_profiles[object.area].records_exits &&
        (object.type == ObjectType::kSink ||
         std::ranges::any_of(object.outputs, [](const Link& link) -> bool {
           return link.crosses_areas;
         })))
      plant.recording_exits.push_back(index);
  }
}

}  // namespace

void assign_exit_marks(PlantDefinition& plant) {
  const AreaGraph graph = create_area_graph(plant);
  std::vector<std::uint32_t> loops(boost::num_vertices(graph));
  std::vector<int> loop_sizes(boost::strong_components(graph, loops.data()));
  if (loop_sizes.size() == loops.size()) return;
  for (AreaIndex area = 0; area < plant.areas.size(); ++area) {
    plant.area_profiles[area].loop = loops[area];
    ++loop_sizes[loops[area]];
  }
  std::vector<AreaIndex> areas = assign_dominators(
      graph, find_reentered_areas(plant, loop_sizes), plant.area_profiles);
  // The main flow gets its own bit fields, before the repair areas.
  std::vector<bool> has_main_flow(plant.areas.size());
  for (const ObjectIndex index : collect_main_flow(plant.objects)) {
    if (plant.objects[index].can_hold_parts())
      has_main_flow[plant.objects[index].area] = true;
  }
  std::stable_partition(
      areas.begin(), areas.end(),
      [&](AreaIndex area) -> bool { return has_main_flow[area]; });
  assign_bit_fields(areas, plant);
  assign_recording_exits(areas, plant);
}

}  // namespace twinwarp::plant
