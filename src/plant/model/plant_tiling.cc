#include "plant/model/plant_tiling.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "plant/definition/lead_time.h"

namespace twinwarp::plant {
namespace {

constexpr Duration kMaxLookahead = 10 * kMinute;

// A window below half of the typical cycle time has too few events to repay
// its cache misses. See journal/cache-blocking.md.
Duration compute_min_lookahead(const PlantDefinition& plant) {
  return std::clamp(get_median_cycle_time(plant) / 2, kSecond, kMaxLookahead);
}

// Lines usually end where the flow splits or merges.
std::uint32_t get_cut_rank(const PlantDefinition& plant,
                           const ObjectDefinition& sender, const Link& link) {
  const ObjectDefinition& receiver = plant.objects[link.peer];
  if (link.crosses_areas) return 3;
  if (sender.lp != receiver.lp) return 2;
  return sender.outputs.size() > 1 || receiver.inputs.size() > 1 ? 1 : 0;
}

// Any object that a carrier can reach may return it to its pool.
void add_carrier_couplings(const PlantDefinition& plant,
                           std::vector<ObjectCoupling>& couplings) {
  std::vector<std::vector<ObjectIndex>> pool_holders(plant.pools.size());
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    const ObjectIndex pool = plant.objects[index].pool;
    if (pool != kNoObject &&
        plant.objects[pool].type == ObjectType::kCarrierPool) {
      pool_holders[plant.objects[pool].pool_index].push_back(index);
    }
  }
  std::vector<ObjectIndex> last_pools(plant.objects.size(), kNoObject);
  for (const ObjectIndex pool : plant.pools) {
    const ObjectDefinition& lender = plant.objects[pool];
    std::vector<ObjectIndex>& holders = pool_holders[lender.pool_index];
    while (!holders.empty()) {
      const ObjectIndex index = holders.back();
      holders.pop_back();
      if (std::exchange(last_pools[index], pool) == pool) continue;
      const ObjectDefinition& object = plant.objects[index];
      if (object.unloads_carrier || object.pool != kNoObject ||
          object.outputs.empty() || object.type == ObjectType::kAssembly ||
          object.type == ObjectType::kInspection) {
        couplings.push_back({index, pool, lender.return_time, 4});
      }
      if (object.unloads_carrier) continue;
      for (const Link& link : object.outputs) holders.push_back(link.peer);
    }
  }
}

std::vector<ObjectCoupling> list_couplings(const PlantDefinition& plant) {
  std::vector<ObjectCoupling> couplings;
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    const ObjectDefinition& object = plant.objects[index];
    if (object.is_device()) couplings.push_back({index, object.station});
    if (object.repair_crew != kNoObject)
      couplings.push_back({index, object.repair_crew, 0, 4});
    if (object.pool != kNoObject) {
      const ObjectDefinition& pool = plant.objects[object.pool];
      couplings.push_back(
          {index, object.pool,
           pool.type == ObjectType::kAgvFleet ? pool.approach_time / 2 : 0, 2});
    }
    for (const Link& link : object.outputs) {
      couplings.push_back(
          {index, link.peer, link.delay, get_cut_rank(plant, object, link)});
    }
  }
  add_carrier_couplings(plant, couplings);
  return couplings;
}

}  // namespace

Tiling create_plant_tiling(const PlantDefinition& plant) {
  return create_tiling(plant.objects.size(), list_couplings(plant),
                       compute_min_lookahead(plant), kMaxLookahead);
}

Tiling create_pool_tiling(const PlantDefinition& plant) {
  std::vector<ObjectCoupling> couplings = list_couplings(plant);
  for (ObjectCoupling& coupling : couplings) {
    if (is_pool(plant.objects[coupling.second].type)) coupling.min_delay = 0;
  }
  const Duration lookahead = compute_min_lookahead(plant);
  return create_tiling(plant.objects.size(), std::move(couplings), lookahead,
                       lookahead);
}

}  // namespace twinwarp::plant
