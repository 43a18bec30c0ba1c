#include "late_archive/late_block.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <type_traits>
#include <utility>

#include "base/compression.h"
#include "history/codec.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

static_assert(std::has_unique_object_representations_v<Value>);

constexpr int kMaxKnownDigestCount = 1024;

std::string compute_key(LateRange range, std::size_t reading_count,
                        std::string_view serialized_readings) {
  const std::uint64_t digest = XXH3_64bits_withSeed(
      serialized_readings.data(), serialized_readings.size(), range.level);
  return LateBlockId{range, reading_count, digest}.get_key();
}

void append_pages(std::span<Reading> readings, LateRange range,
                  std::vector<pb::LateBlock>& pages) {
  if (readings.empty()) return;
  if (readings.size() <= kMaxLatePageReadingCount || range.level == 0)
    return pages.push_back(encode_late_block(readings, range));
  const LateRange lower = {range.begin, range.level - 1};
  const std::span upper_readings(
      std::stable_partition(readings.begin(), readings.end(),
                            [&](const Reading& reading) {
                              return compute_position(reading) <
                                     lower.get_end();
                            }),
      readings.end());
  append_pages(readings.first(readings.size() - upper_readings.size()), lower,
               pages);
  append_pages(upper_readings, {lower.get_end(), lower.level}, pages);
}

}  // namespace

LatePosition compute_position(const Reading& reading) {
  const Value value = reading.value.without_provenance();
  const auto hash = static_cast<std::uint32_t>(
      XXH3_64bits_withSeed(&value, sizeof(Value), reading.sequence));
  return absl::MakeUint128(reading.time,
                           std::uint64_t{reading.sensor} << 32 | hash);
}

pb::LatePosition pack_position(LatePosition position) {
  pb::LatePosition packed;
  packed.set_high(absl::Uint128High64(position));
  packed.set_low(absl::Uint128Low64(position));
  return packed;
}

LateBlockId LateBlockId::parse_key(std::string_view key) {
  TWINWARP_CHECK(key.size() == kKeySize);
  return {{absl::MakeUint128(decode_key(key, 0), decode_key(key, 1)),
           static_cast<int>(decode_key(key, 2))},
          decode_key(key, 3),
          decode_key(key, 4)};
}

std::string LateBlockId::get_key() const {
  return encode_key(
      kLateBlockPrefix,
      {absl::Uint128High64(range.begin), absl::Uint128Low64(range.begin),
       static_cast<std::uint64_t>(range.level), reading_count, digest});
}

pb::LateBlock encode_late_block(std::span<const Reading> readings,
                                LateRange range) {
  pb::Readings columns;
  for (const Reading& reading : readings) append_reading(reading, columns);
  const std::string serialized = columns.SerializeAsString();
  pb::LateBlock block;
  block.set_key(compute_key(range, readings.size(), serialized));
  block.set_readings(compress_bytes(serialized));
  return block;
}

absl::StatusOr<std::vector<Reading>> decode_late_block(
    const pb::LateBlock& block) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string serialized,
                            decompress_bytes(block.readings()));
  pb::Readings columns;
  if (block.key().size() != LateBlockId::kKeySize ||
      !columns.ParseFromString(serialized) ||
      block.key() != compute_key(LateBlockId::parse_key(block.key()).range,
                                 columns.headers_size(), serialized)) {
    return absl::DataLossError("the late readings do not match their key");
  }
  return unpack_readings(columns);
}

bool is_archived_before(const Reading& left, const Reading& right) {
  const auto order = left.get_identity() <=> right.get_identity();
  if (std::is_neq(order)) return std::is_lt(order);
  const Value left_value = left.value.without_provenance();
  const Value right_value = right.value.without_provenance();
  return std::memcmp(&left_value, &right_value, sizeof(Value)) < 0;
}

void sort_distinct_readings(std::vector<Reading>& readings) {
  std::ranges::stable_sort(readings, is_archived_before);
  std::size_t kept_count = 0;
  for (const Reading& reading : readings) {
    if (kept_count == 0 ||
        is_archived_before(readings[kept_count - 1], reading)) {
      readings[kept_count++] = reading;
      continue;
    }
    Value& kept = readings[kept_count - 1].value;
    const Provenance first = kept.get_provenance();
    const Provenance second = reading.value.get_provenance();
    kept = kept.with_provenance(
        {std::max(first.source_id, second.source_id),
         std::max(first.arrival_time, second.arrival_time)});
  }
  readings.resize(kept_count);
}

std::vector<pb::LateBlock> encode_late_pages(std::vector<Reading> readings,
                                             LateRange range) {
  sort_distinct_readings(readings);
  std::vector<pb::LateBlock> pages;
  append_pages(readings, range, pages);
  return pages;
}

pb::LateRead create_late_read(LatePosition begin, LatePosition end,
                              const LatePageIndex& known_pages) {
  pb::LateRead read;
  for (auto page = known_pages.upper_bound(begin);
       page != known_pages.end() && page->first <= end; ++page) {
    read.add_known_digests(page->second.digest);
    if (read.known_digests_size() == kMaxKnownDigestCount) end = page->first;
  }
  *read.mutable_begin() = pack_position(begin);
  *read.mutable_end() = pack_position(end);
  return read;
}

}  // namespace twinwarp
