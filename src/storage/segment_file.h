#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "storage/file_io.h"
#include "storage/storage.h"
#include "storage/storage_key.h"

namespace twinwarp {

// Encoded segments of one file, by index. Consecutive ones with the same
// address share a record.
using SegmentViews = std::map<std::uint64_t, std::string_view>;

struct SegmentDigest {
  bool operator==(const SegmentDigest&) const = default;

  // The record's first index, plus 2^56 for each further one.
  std::uint64_t index_range = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

// Up to kSegmentsPerFile consecutive segments of one LP: a table of their
// positions, and self-describing records from which a damaged table is rebuilt.
// Records are never overwritten, only freed once no durable table lists them.
// docs/internals/formats.md has the layout.
//
// An object is a short-lived view. One at a time may change a file, while any
// others read it. It syncs only where it replaces or frees a shared record.
class SegmentFile {
 public:
  // Opens the file that has, or would have, segment `index`.
  static absl::StatusOr<SegmentFile> open(std::filesystem::path path,
                                          std::uint64_t lp, std::uint64_t index,
                                          BlockReader::Source source);

  bool has_damaged_table() const { return has_damaged_table_; }
  bool is_empty() const;
  // Whether the table lists the segment, within the size of the file.
  bool has_segment(std::uint64_t index) const {
    return get_slot(index).size != 0;
  }
  // Whether both list the same record.
  bool shares_record(std::uint64_t index, const SegmentFile& other,
                     std::uint64_t other_index) const {
    return get_slot(index).offset == other.get_slot(other_index).offset;
  }
  // Returns nothing if the segment is absent or damaged.
  std::optional<std::string> read_segment(std::uint64_t index) const;
  // The same, but it reads in pieces and keeps none.
  std::optional<SegmentDigest> verify_segment(std::uint64_t index) const;
  // Whether the segment is intact, and consists of `prefix` and `rest`.
  absl::StatusOr<bool> has_equal_segment(std::uint64_t index,
                                         const SpilledPrefix& prefix,
                                         std::string_view rest) const;

  // `prefix` belongs to the last segment. Frees the records that it replaces.
  absl::Status append_segments(const SegmentViews& segments,
                               const SpilledPrefix& prefix);
  // Unlists [begin, end) and frees their records.
  absl::Status erase_segments(std::uint64_t begin, std::uint64_t end);
  // Writes an invalid table if the rebuild has met a read error, so that it is
  // rebuilt again and lists the records that become readable.
  absl::Status write_table() const;

 private:
  using Number = boost::endian::little_uint64_t;
  struct Slot {
    // Of the record, with its header. `size` is 0 for an absent segment.
    Number offset = 0;
    Number size = 0;
  };
  struct Table {
    std::array<Slot, kSegmentsPerFile> slots;
    Number checksum = 0;
  };

  SegmentFile(std::filesystem::path path, std::uint64_t lp, std::uint64_t index,
              BlockReader reader);
  const Slot& get_slot(std::uint64_t index) const {
    return table_.slots[index % kSegmentsPerFile];
  }
  Slot& get_slot(std::uint64_t index) {
    return table_.slots[index % kSegmentsPerFile];
  }
  std::uint64_t get_seed(std::uint64_t index_range) const;
  absl::StatusOr<SegmentDigest> compute_digest(std::uint64_t index_range,
                                               const SpilledPrefix& prefix,
                                               std::string_view rest) const;
  std::uint64_t compute_table_checksum() const;
  std::optional<SegmentDigest> verify_record(std::uint64_t index,
                                             Slot slot) const;
  std::string read_slot(Slot slot) const;
  absl::Status read_table();
  // Returns the size of each listed record, by offset.
  std::map<std::uint64_t, std::uint64_t> list_records() const;
  // Requires: the table is durable.
  absl::Status free_unlisted_blocks() const;
  void rebuild_table();

  std::filesystem::path path_;
  std::uint64_t lp_;
  std::uint64_t first_index_;
  BlockReader reader_;
  Table table_;
  std::uint64_t file_size_ = 0;
  // Serves consecutive small records, such as the links of a span.
  mutable std::string buffer_;
  mutable std::uint64_t buffer_offset_ = 0;
  bool has_damaged_table_ = false;
  // False if table_ may lack records that the rebuild could not read.
  bool is_table_complete_ = true;
};

}  // namespace twinwarp
