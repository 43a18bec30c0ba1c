#include "history/reading_chunk.h"

#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/record_codec.h"
#include "history/codec.h"
#include "kernel/snapshot.h"

namespace twinwarp {
namespace {

thread_local std::size_t cache_fill_count = 0;

// A packed chunk is a count of rows, the rows, and a pb::Readings with the
// readings that no row holds. It has a row for each reading, or none. Rows are
// quicker to encode than varints; see journal/saturation.md.
struct PackedRow {
  // The time_delta of a row whose reading is in the pb::Readings.
  static constexpr std::uint32_t kOtherReading = UINT32_MAX;

  // Relative to the previous reading.
  std::uint32_t time_delta = kOtherReading;
  SensorIndex sensor = 0;
  double number = 0;
};

PackedRow create_row(const Reading& reading, Time previous_time) {
  const std::uint64_t delta =
      static_cast<std::uint64_t>(reading.time) - previous_time;
  const Value& value = reading.value;
  if (delta >= PackedRow::kOtherReading || reading.sequence != 0 ||
      value.get_type() != Value::Type::kNumber || value.is_resent() ||
      value.get_provenance() != Provenance()) {
    return {};
  }
  return {static_cast<std::uint32_t>(delta), reading.sensor,
          value.get_number()};
}

std::string pack_rows(const std::vector<Reading>& readings) {
  // The first reading never fits a row.
  constexpr std::size_t kMinRowCount = 64;
  thread_local pb::Readings others;
  others.Clear();
  std::vector<PackedRow> rows;
  rows.reserve(readings.size());
  Time time = 0;
  for (const Reading& reading : readings) {
    rows.push_back(create_row(reading, std::exchange(time, reading.time)));
    if (rows.back().time_delta == PackedRow::kOtherReading)
      append_reading(reading, others);
  }
  // Those readings take their space twice.
  if (4 * others.headers_size() > std::ssize(readings) ||
      readings.size() < kMinRowCount) {
    rows.clear();
    others.Clear();
    for (const Reading& reading : readings) append_reading(reading, others);
  }
  return absl::StrCat(
      encode_record(rows.size()),
      absl::string_view(reinterpret_cast<const char*>(rows.data()),
                        rows.size() * sizeof(PackedRow)),
      others.SerializeAsString());
}

std::vector<Reading> unpack_rows(std::string_view bytes) {
  const auto row_count = consume_record<std::size_t>(bytes);
  thread_local pb::Readings columns;
  const std::string_view rest = bytes.substr(row_count * sizeof(PackedRow));
  TWINWARP_CHECK(
      columns.ParseFromArray(rest.data(), static_cast<int>(rest.size())));
  std::vector<Reading> others = unpack_readings(columns);
  if (row_count == 0) return others;
  auto next_other = others.begin();
  std::vector<Reading> readings(row_count);
  std::uint64_t time = 0;
  for (Reading& reading : readings) {
    const auto row = consume_record<PackedRow>(bytes);
    if (row.time_delta == PackedRow::kOtherReading) {
      reading = *next_other++;
      time = reading.time;
    } else {
      // An assignment would wait for the partial stores to a temporary.
      new (&reading) Reading{static_cast<Time>(time += row.time_delta),
                             row.sensor, 0, Value::from_number(row.number)};
    }
  }
  return readings;
}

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

void ReadingChunk::append_chunk(ReadingChunk& next, std::size_t capacity) {
  ReadingTotals totals = cache_totals();
  totals.digest += next.cache_totals().digest;
  totals.resend_count += next.cache_totals().resend_count;
  std::vector<Reading>& readings = modify_readings();
  readings.reserve(capacity);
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
  std::string bytes = pack_rows(readings);
  Packed packed{readings.size(), readings.back()};
  if (storage != nullptr) packed.spilled_columns = storage->spill_bytes(bytes);
  if (!packed.spilled_columns) packed.columns = std::move(bytes);
  packed_ = std::make_shared<const Packed>(std::move(packed));
  readings_ = std::vector<Reading>();
  shared_readings_.reset();
}

bool ReadingChunk::spill_in_place(Storage& storage) {
  if (packed_->spilled_columns) return false;
  auto spilled = storage.spill_bytes(packed_->columns);
  if (!spilled) return false;
  packed_ = std::make_shared<const Packed>(
      Packed{size(), back(), {}, std::move(spilled)});
  return true;
}

std::vector<Reading> ReadingChunk::decode_readings() const {
  if (!packed_->spilled_columns) return unpack_rows(packed_->columns);
  return unpack_rows(packed_->spilled_columns->read_bytes());
}

void ReadingChunk::fill_cache() const {
  readings_ = decode_readings();
  cache_fill_count += readings_.size();
}

}  // namespace twinwarp
