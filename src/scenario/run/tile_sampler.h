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
  // time. It may be empty if every tile is active.
  TileSampler(const plant::PlantDefinition& definition,
              const TiledEngine& engine, std::string_view baseline_sample);

  // Returns whether all objects have been added.
  bool add_objects(std::size_t max_object_count);

  // These require that all objects have been added.
  plant::KpiTotals sum_tiles() const;
  // Also requires that every tile is active.
  std::string encode_sample() const;

 private:
  const plant::PlantDefinition& definition_;
  const TiledEngine& engine_;
  std::string_view baseline_sample_;
  std::vector<plant::KpiTotals> tile_totals_;
  ObjectIndex next_object_ = 0;
};

}  // namespace twinwarp
