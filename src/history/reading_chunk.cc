#include "history/reading_chunk.h"

#include <utility>

#include "base/check.h"
#include "history/codec.h"
#include "kernel/snapshot.h"

namespace twinwarp {
namespace {

thread_local std::size_t cache_fill_count = 0;

}  // namespace

void ReadingTotals::add_reading(const Reading& reading) {
  digest += hash_reading(reading);
  resend_count += reading.value.is_resent() ? 1 : 0;
}

ReadingChunk ReadingChunk::share_chunk() const {
  if (!packed_ && !shared_readings_) {
    shared_readings_ =
        std::make_shared<std::vector<Reading>>(std::exchange(readings_, {}));
  }
  ReadingChunk copy;
  copy.shared_readings_ = shared_readings_;
  copy.packed_ = packed_;
  copy.totals_ = totals_;
  return copy;
}

void ReadingChunk::end_sharing() {
  const auto shared = std::exchange(shared_readings_, nullptr);
  if (shared.use_count() == 1) {
    readings_ = std::move(*shared);
  } else {
    readings_ = *shared;
  }
}

void ReadingChunk::insert_reading(std::size_t index, const Reading& reading) {
  std::optional<ReadingTotals> totals = totals_;
  if (totals) totals->add_reading(reading);
  std::vector<Reading>& readings = modify_readings();
  readings.insert(readings.begin() + index, reading);
  totals_ = totals;
}

void ReadingChunk::append_chunk(ReadingChunk& next) {
  ReadingTotals totals = cache_totals();
  totals.digest += next.cache_totals().digest;
  totals.resend_count += next.cache_totals().resend_count;
  std::vector<Reading>& readings = modify_readings();
  readings.insert(readings.end(), next.get_readings().begin(),
                  next.get_readings().end());
  totals_ = totals;
}

const ReadingTotals& ReadingChunk::cache_totals() {
  if (totals_) return *totals_;
  ReadingTotals& totals = totals_.emplace();
  for (const Reading& reading : get_readings()) totals.add_reading(reading);
  return totals;
}

std::size_t ReadingChunk::get_cache_fill_count() { return cache_fill_count; }

void ReadingChunk::pack_in_place(Storage* storage) {
  const std::vector<Reading>& readings = get_readings();
  TWINWARP_CHECK(!packed_ && !readings.empty());
  cache_totals();
  thread_local pb::Readings columns;
  columns.Clear();
  for (const Reading& reading : readings) append_reading(reading, columns);
  std::string bytes = columns.SerializeAsString();
  Packed packed{readings.size(), readings.back()};
  if (storage != nullptr) packed.spilled_columns = storage->spill_bytes(bytes);
  if (!packed.spilled_columns) packed.columns = std::move(bytes);
  packed_ = std::make_shared<const Packed>(std::move(packed));
  readings_ = std::vector<Reading>();
  shared_readings_.reset();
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
  cache_fill_count += readings_.size();
}

}  // namespace twinwarp
