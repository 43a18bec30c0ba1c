#include "history/reading_chunk.h"

#include "base/check.h"
#include "history/codec.h"

namespace twinwarp {
namespace {

thread_local std::size_t cache_fill_count = 0;

}  // namespace

std::size_t ReadingChunk::get_cache_fill_count() { return cache_fill_count; }

void ReadingChunk::pack_in_place(Storage* storage) {
  TWINWARP_CHECK(!packed_ && !readings_.empty());
  thread_local pb::Readings columns;
  columns.Clear();
  for (const Reading& reading : readings_) append_reading(reading, columns);
  std::string bytes = columns.SerializeAsString();
  packed_ =
      std::make_unique<Packed>(Packed{readings_.size(), readings_.back()});
  if (storage != nullptr)
    packed_->spilled_columns = storage->spill_bytes(bytes);
  if (!packed_->spilled_columns) packed_->columns = std::move(bytes);
  readings_ = std::vector<Reading>();
}

std::vector<Reading> ReadingChunk::decode_readings() const {
  thread_local pb::Readings columns;
  TWINWARP_CHECK(columns.ParseFromString(
      packed_->spilled_columns ? packed_->spilled_columns->read_bytes()
                               : packed_->columns));
  return unpack_readings(columns);
}

void ReadingChunk::fill_cache() const {
  readings_ = decode_readings();
  ++cache_fill_count;
}

}  // namespace twinwarp
