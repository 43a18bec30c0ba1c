#include "scenario/run/tile_sampler.h"

#include "base/compression.h"
#include "base/cooperative_yield.h"
#include "base/record_codec.h"

namespace twinwarp {

TileSampler::TileSampler(const plant::PlantDefinition& definition,
                         const TiledEngine& engine,
                         std::string_view baseline_sample)
    : definition_(definition),
      engine_(engine),
      baseline_sample_(baseline_sample),
      tile_totals_(engine.get_tiling().tile_groups.size(),
                   {.time = engine.get_time()}) {
  const std::vector<TileIndex>& tiles = engine.get_tiling().object_tiles;
  engine.visit_pending_events([&](const Event& event) {
    plant::add_event_kpis(definition, event, tile_totals_[tiles[event.sender]]);
  });
}

bool TileSampler::add_objects(std::size_t max_object_count) {
  const std::vector<TileIndex>& tiles = engine_.get_tiling().object_tiles;
  for (; next_object_ < tiles.size(); ++next_object_) {
    if (!engine_.is_active(tiles[next_object_])) continue;
    if (max_object_count-- == 0) return false;
    plant::add_object_kpis(definition_, next_object_,
                           engine_.get_state(next_object_),
                           tile_totals_[tiles[next_object_]]);
  }
  return true;
}

plant::KpiTotals TileSampler::sum_tiles() const {
  plant::KpiTotals sum;
  bool has_inactive_tile = false;
  for (TileIndex tile = 0; tile < tile_totals_.size(); ++tile) {
    sum.merge(tile_totals_[tile]);
    has_inactive_tile |= !engine_.is_active(tile);
  }
  if (!has_inactive_tile) return sum;
  const std::string sample = decompress_bytes(baseline_sample_).value();
  std::string_view remaining = sample;
  for (TileIndex tile = 0; tile < tile_totals_.size(); ++tile) {
    count_work_steps();
    const std::string_view encoded = consume_sized_bytes(remaining);
    if (!engine_.is_active(tile)) {
      sum.merge(plant::decode_kpi_totals(encoded).value());
    }
  }
  return sum;
}

std::string TileSampler::encode_sample() const {
  std::string sample;
  for (const plant::KpiTotals& totals : tile_totals_) {
    count_work_steps();
    append_sized_bytes(sample, plant::encode_kpi_totals(totals));
  }
  return compress_bytes(sample, kFastCompressionLevel);
}

}  // namespace twinwarp
