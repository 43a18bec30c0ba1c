#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/check.h"

// Fixed-size records in their memory layout, for bytes that only this release
// reads or whose layout its format version fixes.
namespace twinwarp {

template <typename Record>
void append_record(std::string& bytes, const Record& record) {
  static_assert(std::is_trivially_copyable_v<Record>);
  bytes.append(reinterpret_cast<const char*>(&record), sizeof(Record));
}

template <typename Record>
std::string encode_record(const Record& record) {
  std::string bytes;
  append_record(bytes, record);
  return bytes;
}

// Decodes the record at the front of `bytes`.
template <typename Record>
Record decode_record(std::string_view bytes) {
  static_assert(std::is_trivially_copyable_v<Record>);
  TWINWARP_CHECK(bytes.size() >= sizeof(Record));
  Record record;
  std::memcpy(static_cast<void*>(&record), bytes.data(), sizeof(Record));
  return record;
}

// Removes a record from the front of `bytes`.
template <typename Record>
Record consume_record(std::string_view& bytes) {
  const auto record = decode_record<Record>(bytes);
  bytes.remove_prefix(sizeof(Record));
  return record;
}

// Removes a record from the end of `bytes`, where a layer can add one without
// moving the body. Returns nothing if `bytes` is too short.
template <typename Record>
std::optional<Record> remove_trailer(std::string_view& bytes) {
  if (bytes.size() < sizeof(Record)) return std::nullopt;
  const auto record =
      decode_record<Record>(bytes.substr(bytes.size() - sizeof(Record)));
  bytes.remove_suffix(sizeof(Record));
  return record;
}

// Returns the bytes of a contiguous range of records.
template <typename Records>
std::string_view get_array_bytes(const Records& records) {
  static_assert(std::is_trivially_copyable_v<typename Records::value_type>);
  return {reinterpret_cast<const char*>(records.data()),
          records.size() * sizeof(typename Records::value_type)};
}

// The inverse of get_array_bytes.
template <typename Record>
std::vector<Record> decode_array(std::string_view bytes) {
  static_assert(std::is_trivially_copyable_v<Record>);
  std::vector<Record> records(bytes.size() / sizeof(Record));
  bytes.copy(reinterpret_cast<char*>(records.data()),
             records.size() * sizeof(Record));
  return records;
}

// Appends `field` with a length prefix.
inline void append_sized_bytes(std::string& bytes, std::string_view field) {
  append_record(bytes, static_cast<std::uint32_t>(field.size()));
  bytes.append(field);
}

// Removes a field of append_sized_bytes from the front of `bytes`.
inline std::string_view consume_sized_bytes(std::string_view& bytes) {
  const auto size = consume_record<std::uint32_t>(bytes);
  TWINWARP_CHECK(bytes.size() >= size);
  const std::string_view field = bytes.substr(0, size);
  bytes.remove_prefix(size);
  return field;
}

// Decodes the concatenation of `results`.
template <typename Record>
std::vector<Record> decode_records(const std::vector<std::string>& results) {
  std::vector<Record> records;
  for (std::string_view bytes : results) {
    while (!bytes.empty()) records.push_back(consume_record<Record>(bytes));
  }
  return records;
}

}  // namespace twinwarp
