#include "kernel/tiling.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <limits>

namespace twinwarp {
namespace {

constexpr std::uint32_t kMaxTileSize = 32;
constexpr TileIndex kNoTile = std::numeric_limits<TileIndex>::max();

// Disjoint sets of objects with a size limit.
class ObjectSets {
 public:
  ObjectSets(ObjectIndex object_count, std::uint32_t max_size)
      : sets_(object_count),
        sizes_(object_count, 1),
        max_size_(max_size),
        set_count_(object_count) {}

  std::size_t find_root(ObjectIndex object) { return sets_.find_set(object); }
  std::size_t get_set_count() const { return set_count_; }

  void merge_sets(const ObjectCoupling& coupling) {
    const std::size_t first = find_root(coupling.first);
    const std::size_t second = find_root(coupling.second);
    const std::uint32_t size = sizes_[first] + sizes_[second];
    if (first == second || size > max_size_) return;
    sets_.link(first, second);
    sizes_[sets_.find_set(first)] = size;
    --set_count_;
  }

 private:
  boost::disjoint_sets_with_storage<> sets_;
  std::vector<std::uint32_t> sizes_;
  std::uint32_t max_size_;
  std::size_t set_count_;
};

// Returns the longest lookahead that leaves 90% of the groups of the shortest.
Duration choose_lookahead(ObjectIndex object_count,
                          std::vector<ObjectCoupling> couplings,
                          Duration min_lookahead, Duration max_lookahead) {
  ObjectSets groups(object_count, object_count);
  std::erase_if(couplings, [&](const ObjectCoupling& coupling) {
    if (coupling.min_delay >= min_lookahead) return false;
    groups.merge_sets(coupling);
    return true;
  });
  const std::size_t max_group_count = groups.get_set_count();
  std::ranges::sort(couplings, {}, &ObjectCoupling::min_delay);
  for (const ObjectCoupling& coupling : couplings) {
    groups.merge_sets(coupling);
    if (10 * groups.get_set_count() < 9 * max_group_count) {
      return std::min(coupling.min_delay, max_lookahead);
    }
  }
  return max_lookahead;
}

}  // namespace

std::vector<std::vector<ObjectIndex>> Tiling::list_tile_objects() const {
  std::vector<std::vector<ObjectIndex>> objects(tile_groups.size());
  for (ObjectIndex object = 0; object < object_tiles.size(); ++object) {
    objects.at(object_tiles[object]).push_back(object);
  }
  return objects;
}

Tiling create_tiling(ObjectIndex object_count,
                     std::vector<ObjectCoupling> couplings,
                     Duration min_lookahead, Duration max_lookahead) {
  Tiling tiling = {.lookahead = choose_lookahead(object_count, couplings,
                                                 min_lookahead, max_lookahead)};
  ObjectSets tiles(object_count, kMaxTileSize);
  ObjectSets groups(object_count, object_count);
  std::ranges::stable_sort(couplings, {}, &ObjectCoupling::cut_rank);
  for (const ObjectCoupling& coupling : couplings) {
    if (coupling.min_delay >= tiling.lookahead) continue;
    tiles.merge_sets(coupling);
    groups.merge_sets(coupling);
  }
  std::vector<TileIndex> root_tiles(object_count, kNoTile);
  std::vector<TileIndex> root_groups(object_count, kNoTile);
  for (ObjectIndex object = 0; object < object_count; ++object) {
    TileIndex& tile = root_tiles[tiles.find_root(object)];
    if (tile == kNoTile) {
      tile = tiling.tile_groups.size();
      TileIndex& group = root_groups[groups.find_root(object)];
      if (group == kNoTile) group = tile;
      tiling.tile_groups.push_back(group);
    }
    tiling.object_tiles.push_back(tile);
  }
  return tiling;
}

}  // namespace twinwarp
