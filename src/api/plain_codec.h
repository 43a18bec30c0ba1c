#pragma once

#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/check.h"

// The arguments and results of history functions, which pass only between nodes
// with the same format version.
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

// Removes a record from the front of `bytes`.
template <typename Record>
Record consume_record(std::string_view& bytes) {
  static_assert(std::is_trivially_copyable_v<Record>);
  TWINWARP_CHECK(bytes.size() >= sizeof(Record));
  Record record;
  std::memcpy(static_cast<void*>(&record), bytes.data(), sizeof(Record));
  bytes.remove_prefix(sizeof(Record));
  return record;
}

template <typename Record>
Record decode_record(std::string_view bytes) {
  return consume_record<Record>(bytes);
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
