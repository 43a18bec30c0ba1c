#include <algorithm>

#include "plant/file/partition.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

constexpr std::uint32_t kObjectsPerLp = 150;
// A small plant still gets up to this many LPs, to spread it over a cluster.
constexpr std::uint32_t kSmallPlantLpCount = 8;
constexpr double kGridMeters = 6;

std::vector<Coupling> list_couplings(const PlantDefinition& plant) {
  std::vector<Coupling> couplings;
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    const ObjectDefinition& object = plant.objects[index];
    for (const Link& link : object.outputs) {
      couplings.push_back({index, link.peer, link.delay});
    }
    if (object.is_device()) couplings.push_back({index, object.station});
    if (object.pool != kNoObject) {
      couplings.push_back(
          {index, object.pool, plant.objects[object.pool].approach_time / 2});
    }
  }
  return couplings;
}

// Gives each object without an LP that of the object before it in the file,
// then closes the gaps in the numbering.
void complete_declared_lps(PlantDraft& draft) {
  ObjectDefinitions& objects = draft.plant.objects;
  std::vector<std::uint32_t> lps;
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    if (draft.objects[index].has_lp) {
      lps.push_back(objects[index].lp);
    } else if (index > 0) {
      objects[index].lp = objects[index - 1].lp;
    }
  }
  std::sort(lps.begin(), lps.end());
  lps.erase(std::unique(lps.begin(), lps.end()), lps.end());
  for (ObjectDefinition& object : objects) {
    object.lp =
        std::lower_bound(lps.begin(), lps.end(), object.lp) - lps.begin();
  }
  draft.plant.lp_count = lps.size();
}

// Returns the distance of each object from the start of its area's flow.
std::vector<std::uint32_t> compute_columns(const PlantDefinition& plant) {
  constexpr std::uint32_t kUnvisited = 0xffffffff;
  std::vector<std::uint32_t> columns(plant.objects.size(), kUnvisited);
  for (ObjectIndex root = 0; root < plant.objects.size(); ++root) {
    if (columns[root] != kUnvisited) continue;
    const ObjectDefinition& object = plant.objects[root];
    columns[root] = object.is_device() && object.station < root
                        ? columns[object.station]
                        : 0;
    std::vector<ObjectIndex> queue = {root};
    for (std::size_t next = 0; next < queue.size(); ++next) {
      for (const Link& link : plant.objects[queue[next]].outputs) {
        if (columns[link.peer] != kUnvisited || link.crosses_areas) continue;
        columns[link.peer] = columns[queue[next]] + 1;
        queue.push_back(link.peer);
      }
    }
  }
  return columns;
}

}  // namespace

void assign_lps(PlantDraft& draft) {
  if (std::any_of(draft.objects.begin(), draft.objects.end(),
                  [](const ObjectDraft& object) { return object.has_lp; })) {
    return complete_declared_lps(draft);
  }
  PlantDefinition& plant = draft.plant;
  const auto object_count = static_cast<std::uint32_t>(plant.objects.size());
  plant.lp_count = std::min(
      object_count, draft.lp_count.value_or(std::max(
                        object_count / kObjectsPerLp,
                        std::min(kSmallPlantLpCount, (object_count + 3) / 4))));
  const std::vector<std::uint32_t> lps =
      partition_objects(object_count, list_couplings(plant), plant.lp_count);
  for (ObjectIndex index = 0; index < object_count; ++index) {
    plant.objects[index].lp = lps[index];
  }
}

// Each area becomes a band below the positioned objects, flowing rightward.
void assign_positions(PlantDraft& draft) {
  PlantDefinition& plant = draft.plant;
  std::vector<std::vector<ObjectIndex>> areas(plant.areas.size());
  double top = 0;
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    if (draft.objects[index].has_position) {
      top = std::max(top, plant.objects[index].y + 2 * kGridMeters);
    } else if (plant.objects[index].is_declared()) {
      areas[plant.objects[index].area].push_back(index);
    }
  }
  const std::vector<std::uint32_t> columns = compute_columns(plant);
  for (const std::vector<ObjectIndex>& members : areas) {
    absl::flat_hash_map<std::uint32_t, std::uint32_t> row_counts;
    double bottom = top;
    for (const ObjectIndex index : members) {
      ObjectDefinition& object = plant.objects[index];
      object.x = columns[index] * kGridMeters;
      object.y = top + row_counts[columns[index]]++ * kGridMeters;
      bottom = std::max(bottom, object.y + 2 * kGridMeters);
    }
    top = bottom;
  }
}

}  // namespace twinwarp::plant
