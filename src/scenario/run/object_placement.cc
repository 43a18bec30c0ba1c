#include "scenario/run/object_placement.h"

#include <algorithm>
#include <cstdint>
#include <numeric>

#include "absl/container/flat_hash_set.h"
#include "base/cooperative_yield.h"
#include "plant/model/plant_tiling.h"

namespace twinwarp {
namespace {

// A partitioner may cut a line once. That causes few rollbacks.
constexpr std::size_t kMinSpannedLpCount = 3;

using ObjectGroup = std::vector<ObjectIndex>;

// Returns the largest first.
std::vector<ObjectGroup> list_spanning_groups(
    const plant::PlantDefinition& definition, const Tiling& tiling,
    std::size_t max_group_size) {
  std::vector<ObjectGroup> groups(tiling.tile_groups.size());
  for (ObjectIndex object = 0; object < definition.objects.size(); ++object)
    groups[tiling.tile_groups[tiling.object_tiles[object]]].push_back(object);
  std::erase_if(groups, [&](const ObjectGroup& group) {
    if (group.size() > max_group_size) return true;
    count_work_steps(group.size());
    absl::flat_hash_set<std::uint32_t> lps;
    for (const ObjectIndex object : group)
      lps.insert(definition.objects[object].lp);
    return lps.size() < kMinSpannedLpCount;
  });
  std::ranges::stable_sort(groups, std::greater<>(), &ObjectGroup::size);
  return groups;
}

// Divides consecutive LPs in proportion to `capacities`, of which some must be
// positive.
std::vector<WorkerIndex> divide_lps(std::span<const std::int64_t> lp_sizes,
                                    std::vector<std::int64_t> capacities) {
  for (std::int64_t& capacity : capacities)
    capacity = std::max<std::int64_t>(capacity, 0);
  std::partial_sum(capacities.begin(), capacities.end(), capacities.begin());
  const std::int64_t total_size = std::reduce(lp_sizes.begin(), lp_sizes.end());
  std::vector<WorkerIndex> workers;
  std::int64_t preceding_size = 0;
  for (const std::int64_t size : lp_sizes) {
    const std::int64_t position =
        (preceding_size + size / 2) * capacities.back() / (total_size + 1);
    workers.push_back(std::ranges::upper_bound(capacities, position) -
                      capacities.begin());
    preceding_size += size;
  }
  return workers;
}

}  // namespace

ObjectPlacement place_objects(const plant::PlantDefinition& definition,
                              std::span<const WorkerIndex> lp_workers,
                              std::size_t max_group_size) {
  const Tiling tiling = plant::create_pool_tiling(definition);
  const std::vector<ObjectGroup> groups =
      list_spanning_groups(definition, tiling, max_group_size);
  ObjectPlacement placement = {.blocks = tiling.object_tiles,
                               .is_regrouped = !groups.empty()};
  std::vector<std::int64_t> lp_sizes(lp_workers.size());
  std::vector<std::int64_t> capacities(lp_workers.back() + 1);
  for (const plant::ObjectDefinition& object : definition.objects) {
    placement.owners.push_back(lp_workers[object.lp]);
    ++lp_sizes[object.lp];
    ++capacities[lp_workers[object.lp]];
  }
  if (groups.empty()) return placement;

  std::vector<bool> is_grouped(definition.objects.size());
  for (const ObjectGroup& group : groups) {
    // Of the workers that have a part of it, the one with the most capacity.
    const WorkerIndex worker =
        placement.owners[std::ranges::max(group, {}, [&](ObjectIndex object) {
          return capacities[placement.owners[object]];
        })];
    capacities[worker] -= std::ssize(group);
    for (const ObjectIndex object : group) {
      placement.owners[object] = worker;
      placement.blocks[object] = tiling.object_tiles[group.front()];
      is_grouped[object] = true;
      --lp_sizes[definition.objects[object].lp];
    }
  }
  if (std::ranges::max(capacities) <= 0) return placement;
  const std::vector<WorkerIndex> workers = divide_lps(lp_sizes, capacities);
  for (ObjectIndex object = 0; object < is_grouped.size(); ++object) {
    if (!is_grouped[object])
      placement.owners[object] = workers[definition.objects[object].lp];
  }
  return placement;
}

}  // namespace twinwarp
