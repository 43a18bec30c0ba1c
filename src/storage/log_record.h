#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "storage/storage.h"

// The records of a Database's files. docs/internals/formats.md has the layout.
namespace twinwarp {

// Refers to the bytes of a WriteBatch or of a file.
struct OperationView {
  WriteBatch::Operation::Type type;
  std::string_view key;
  std::string_view argument;
};

// A record is valid only at the address for which it was encoded, so the
// earlier contents of a reused file are not.
struct RecordAddress {
  std::uint64_t file_number = 0;
  std::uint64_t offset = 0;
};

struct RecordOrder {
  // Rises with each opening of the log. A record that was unreadable then is
  // obsolete, even if it becomes readable again.
  std::uint64_t generation = 0;
  // Consecutive, also across generations.
  std::uint64_t sequence = 0;
};

struct StoredRecord {
  RecordAddress address;
  RecordOrder order;
  // Includes the header.
  std::string_view bytes;
  std::vector<OperationView> operations;
};

std::string encode_log_record(RecordAddress address, RecordOrder order,
                              std::span<const OperationView> operations);

// Requires: `bytes` is a result of encode_log_record.
StoredRecord parse_log_record(RecordAddress address, std::string_view bytes);

// Visits each intact record of `file` in order, also after a damaged one.
void visit_intact_records(std::uint64_t file_number, std::string_view file,
                          absl::FunctionRef<void(const StoredRecord&)> visit);

}  // namespace twinwarp
