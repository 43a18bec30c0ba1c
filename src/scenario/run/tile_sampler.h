#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "kernel/tiled_engine.h"
#include "plant/kpi/kpi.h"

namespace twinwarp {

// Computes one KPI sample in steps and without a snapshot. The totals of a tile
// cover its states and the pending events that it has sent, so those of an
// inactive tile equal the baseline's.
class TileSampler {
 public:
  // `baseline_sample` is the baseline's result of encode_sample for the same
  // time. It may be empty if the run is not differential.
  TileSampler(const plant::PlantDefinition& definition,
              const TiledEngine& engine, std::string_view baseline_sample);

  // Returns whether all objects have been added.
  bool add_objects(std::size_t max_object_count);

  // These require that all objects have been added.
  plant::KpiTotals sum_tiles() const;
  // Also requires that every tile is active.
  std::string encode_sample() const;

 private:
  static constexpr std::size_t kNoEntry = ~std::size_t{0};

  struct Entry {
    TileIndex tile = 0;
    plant::AreaIndex area = 0;
    // Of the same tile.
    std::size_t previous_entry = kNoEntry;
    plant::KpiShare share;
  };

  plant::KpiShare& upsert_share(TileIndex tile, plant::AreaIndex area);

  const plant::PlantDefinition& definition_;
  const TiledEngine& engine_;
  std::string_view baseline_sample_;
  std::vector<Entry> entries_;
  // For each tile, an index in entries_.
  std::vector<std::size_t> last_entries_;
  // Sorted by object.
  std::vector<plant::ActiveTime> stations_;
  ObjectIndex next_object_ = 0;
};

}  // namespace twinwarp
