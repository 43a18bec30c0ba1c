#pragma once

#include <cstdint>
#include <vector>

#include "kernel/event.h"

namespace twinwarp {

using TileIndex = std::uint32_t;
// A bit for each field of a label; see Relabeling.
using LabelFields = std::uint8_t;

// How TiledEngine divides a model. Except for read_label_fields, it affects
// only speed.
struct Tiling {
  // Returns the sorted objects of each tile.
  std::vector<std::vector<ObjectIndex>> list_tile_objects() const;

  // A tile is what a differential run simulates or skips as a whole.
  std::vector<TileIndex> object_tiles;
  // For each tile, a tile of the same group. A group runs through a window of
  // `lookahead` at a time, while its states are in the cache.
  std::vector<TileIndex> tile_groups;
  // The expected minimum delay of an event between groups. Positive.
  Duration lookahead = 1;
  // For each tile of a Recording, the fields on which its behavior may depend.
  // Required only with TiledRun::create_relabeling.
  std::vector<LabelFields> read_label_fields;
};

// Two objects of which one may send events to the other.
struct ObjectCoupling {
  ObjectIndex first = 0;
  ObjectIndex second = 0;
  Duration min_delay = 0;
  // Tile boundaries preferably cut the couplings of the highest rank.
  std::uint32_t cut_rank = 0;
};

// The lookahead is from `min_lookahead` to `max_lookahead`.
Tiling create_tiling(ObjectIndex object_count,
                     std::vector<ObjectCoupling> couplings,
                     Duration min_lookahead, Duration max_lookahead);

}  // namespace twinwarp
