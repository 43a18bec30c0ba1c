#include "scenario/run/tile_sampler.h"

#include "base/compression.h"
#include "base/record_codec.h"

namespace twinwarp {
namespace {

constexpr ObjectIndex kSamplePrefetchDistance = 6;

}  // namespace

TileSampler::TileSampler(const plant::PlantDefinition& definition,
                         const TiledEngine& engine,
                         std::string_view baseline_sample)
    : definition_(definition),
      engine_(engine),
      baseline_sample_(baseline_sample),
      last_entries_(engine.get_tiling().tile_groups.size(), kNoEntry) {
  entries_.reserve(last_entries_.size());
  const std::vector<TileIndex>& tiles = engine.get_tiling().object_tiles;
  engine.visit_pending_events([&](const Event& event) {
    plant::add_event_kpis(definition, event, engine.get_time(),
                          [&](plant::AreaIndex area) -> plant::KpiShare& {
                            return upsert_share(tiles[event.sender], area);
                          });
  });
}

plant::KpiShare& TileSampler::upsert_share(TileIndex tile,
                                           plant::AreaIndex area) {
  for (std::size_t index = last_entries_[tile]; index != kNoEntry;
       index = entries_[index].previous_entry) {
    if (entries_[index].area == area) return entries_[index].share;
  }
  entries_.push_back(
      {tile, area, std::exchange(last_entries_[tile], entries_.size())});
  return entries_.back().share;
}

bool TileSampler::add_objects(std::size_t max_object_count) {
  const std::vector<TileIndex>& tiles = engine_.get_tiling().object_tiles;
  for (; next_object_ < tiles.size(); ++next_object_) {
    const TileIndex tile = tiles[next_object_];
    if (!engine_.is_active(tile)) continue;
    if (max_object_count-- == 0) return false;
    if (const ObjectIndex upcoming = next_object_ + kSamplePrefetchDistance;
        upcoming < tiles.size() && engine_.is_active(tiles[upcoming])) {
      plant::prefetch_object_kpis(definition_, upcoming,
                                  engine_.get_state(upcoming));
    }
    const std::optional<plant::ActiveTime> station = plant::add_object_kpis(
        definition_, next_object_, engine_.get_state(next_object_),
        engine_.get_time(), [&](plant::AreaIndex area) -> plant::KpiShare& {
          return upsert_share(tile, area);
        });
    if (station) stations_.push_back(*station);
  }
  return true;
}

plant::KpiTotals TileSampler::sum_tiles() const {
  plant::KpiTotals sum = {.time = engine_.get_time(), .stations = stations_};
  for (const Entry& entry : entries_) sum.add_share(entry.area, entry.share);
  if (!engine_.is_differential()) return sum;

  const std::string sample = decompress_bytes(baseline_sample_).value();
  std::string_view remaining = sample;
  for (std::string_view entries = consume_sized_bytes(remaining);
       !entries.empty();) {
    const auto entry = consume_record<Entry>(entries);
    if (!engine_.is_active(entry.tile)) sum.add_share(entry.area, entry.share);
  }
  sum.stations = decode_array<plant::ActiveTime>(remaining);
  auto simulated = stations_.begin();
  for (plant::ActiveTime& station : sum.stations) {
    if (simulated == stations_.end()) break;
    if (simulated->object == station.object) station = *simulated++;
  }
  return sum;
}

std::string TileSampler::encode_sample() const {
  std::string sample;
  append_sized_bytes(sample, get_array_bytes(entries_));
  sample += get_array_bytes(stations_);
  return compress_bytes(sample, kFastCompressionLevel);
}

}  // namespace twinwarp
