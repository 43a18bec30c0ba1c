#include "storage/segment_file.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "storage/file_bytes.h"

namespace twinwarp {
namespace {

// The last byte is the version of the layout.
constexpr std::string_view kMagic = "twsegmt1";
constexpr std::uint64_t kScanSize = 1 << 20;
// See SegmentDigest::index_range.
constexpr std::uint64_t kFurtherIndex = std::uint64_t{1} << 56;

struct RecordHeader {
  std::array<char, kMagic.size()> magic;
  boost::endian::little_uint64_t index_range;
  boost::endian::little_uint64_t segment_size;
  boost::endian::little_uint64_t checksum;
};

// Computes hash_bytes of a sequence of pieces.
class DigestBuilder {
 public:
  explicit DigestBuilder(std::uint64_t seed) {
    XXH3_64bits_reset_withSeed(&state_, seed);
  }
  void add_piece(std::string_view bytes) {
    XXH3_64bits_update(&state_, bytes.data(), bytes.size());
    size_ += bytes.size();
  }
  SegmentDigest get_digest(std::uint64_t index_range) const {
    return {index_range, size_, XXH3_64bits_digest(&state_)};
  }

 private:
  XXH3_state_t state_{};
  std::uint64_t size_ = 0;
};

// The whole header is compared, because rebuild_table depends on it.
bool is_valid_header(const RecordHeader& header, std::uint64_t index,
                     SegmentDigest digest) {
  return view_bytes(header.magic) == kMagic &&
         index - header.index_range % kFurtherIndex <=
             header.index_range / kFurtherIndex &&
         header.segment_size == digest.size &&
         header.checksum == digest.checksum;
}

// Returns the index_range and the bytes of each record for `segments`.
std::vector<std::pair<std::uint64_t, std::string_view>> group_records(
    const SegmentViews& segments) {
  std::vector<std::pair<std::uint64_t, std::string_view>> records;
  for (const auto& [index, segment] : segments) {
    const auto previous = segments.find(index - 1);
    if (previous != segments.end() &&
        previous->second.data() == segment.data() &&
        previous->second.size() == segment.size()) {
      records.back().first += kFurtherIndex;
    } else {
      records.emplace_back(index, segment);
    }
  }
  return records;
}

// If this fails, the blocks are freed later with the whole file.
void free_whole_blocks(const FileDescriptor& file, std::uint64_t begin,
                       std::uint64_t end) {
  begin = round_up_to_block(begin);
  end -= end % kBlockSize;
  if (begin >= end) return;
  std::ignore =
      fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>(begin), static_cast<off_t>(end - begin));
}

}  // namespace

absl::StatusOr<SegmentFile> SegmentFile::open(std::filesystem::path path,
                                              std::uint64_t lp,
                                              std::uint64_t index,
                                              BlockReader::Source source) {
  TWINWARP_ASSIGN_OR_RETURN(BlockReader reader,
                            BlockReader::open(path, source));
  SegmentFile file(std::move(path), lp, index, std::move(reader));
  TWINWARP_RETURN_IF_ERROR(file.read_table());
  return file;
}

SegmentFile::SegmentFile(std::filesystem::path path, std::uint64_t lp,
                         std::uint64_t index, BlockReader reader)
    : path_(std::move(path)),
      lp_(lp),
      first_index_(index - index % kSegmentsPerFile),
      reader_(std::move(reader)) {}

// The seed exposes a block or a file that was written to the wrong address.
std::uint64_t SegmentFile::get_seed(std::uint64_t index_range) const {
  return (lp_ << 40) + index_range;
}

absl::StatusOr<SegmentDigest> SegmentFile::compute_digest(
    std::uint64_t index_range, const SpilledPrefix& prefix,
    std::string_view rest) const {
  DigestBuilder builder(get_seed(index_range));
  for (const auto& piece : prefix) {
    TWINWARP_ASSIGN_OR_RETURN(const std::string bytes, piece->try_read_bytes());
    builder.add_piece(bytes);
  }
  builder.add_piece(rest);
  return builder.get_digest(index_range);
}

std::uint64_t SegmentFile::compute_table_checksum() const {
  return hash_bytes(view_bytes(table_.slots), get_seed(first_index_));
}

absl::Status SegmentFile::read_table() {
  static_assert(sizeof(Table) <= kBlockSize);
  table_ = load_structure<Table>(reader_.read_range(0, sizeof(Table)));
  // A concurrent append extends the file before it changes the table.
  TWINWARP_ASSIGN_OR_RETURN(file_size_, reader_.get_size());
  if (file_size_ > 0 && table_.checksum != compute_table_checksum()) {
    rebuild_table();
  }
  for (Slot& slot : table_.slots) {
    if (slot.offset + slot.size > file_size_) slot = {};
  }
  return absl::OkStatus();
}

void SegmentFile::rebuild_table() {
  has_damaged_table_ = true;
  table_ = {};
  for (std::uint64_t begin = kBlockSize; begin < file_size_;
       begin += kScanSize) {
    const std::string bytes =
        reader_.read_range(begin, kScanSize + sizeof(RecordHeader));
    for (std::size_t position = bytes.find(kMagic); position < kScanSize;
         position = bytes.find(kMagic, position + 1)) {
      const auto header = load_structure<RecordHeader>(
          std::string_view(bytes).substr(position));
      const Slot slot = {begin + position,
                         sizeof(header) + header.segment_size};
      const std::uint64_t first = header.index_range % kFurtherIndex;
      const std::uint64_t last = first + header.index_range / kFurtherIndex;
      if (first >= first_index_ && last < first_index_ + kSegmentsPerFile &&
          header.segment_size < file_size_ && verify_record(first, slot)) {
        std::fill(&get_slot(first), &get_slot(last) + 1, slot);
      }
    }
  }
  is_table_complete_ = reader_.check_reads(kBlockSize).ok();
}

std::string SegmentFile::read_slot(Slot slot) const {
  if (slot.size > kBlockSize) return reader_.read_range(slot.offset, slot.size);
  if (slot.offset < buffer_offset_ ||
      slot.offset + slot.size > buffer_offset_ + buffer_.size()) {
    buffer_offset_ = slot.offset;
    buffer_ = reader_.read_range(slot.offset, kBlockSize);
  }
  return buffer_.substr(slot.offset - buffer_offset_, slot.size);
}

std::optional<SegmentDigest> SegmentFile::verify_record(std::uint64_t index,
                                                        Slot slot) const {
  const std::string bytes =
      read_slot({slot.offset, std::min<std::uint64_t>(slot.size, kScanSize)});
  const auto header = load_structure<RecordHeader>(bytes);
  DigestBuilder builder(get_seed(header.index_range));
  builder.add_piece(std::string_view(bytes).substr(sizeof(header)));
  for (std::uint64_t offset = kScanSize; offset < slot.size;
       offset += kScanSize) {
    builder.add_piece(reader_.read_range(
        slot.offset + offset,
        std::min<std::uint64_t>(slot.size - offset, kScanSize)));
  }
  const SegmentDigest digest = builder.get_digest(header.index_range);
  if (!is_valid_header(header, index, digest)) return std::nullopt;
  return digest;
}

bool SegmentFile::is_empty() const {
  return std::ranges::all_of(table_.slots,
                             [](const Slot& slot) { return slot.size == 0; });
}

std::optional<std::string> SegmentFile::read_segment(
    std::uint64_t index) const {
  if (!has_segment(index)) return std::nullopt;
  std::string bytes = read_slot(get_slot(index));
  const auto header = load_structure<RecordHeader>(bytes);
  bytes.erase(0, sizeof(header));
  if (!is_valid_header(header, index,
                       {header.index_range, bytes.size(),
                        hash_bytes(bytes, get_seed(header.index_range))})) {
    return std::nullopt;
  }
  return bytes;
}

std::optional<SegmentDigest> SegmentFile::verify_segment(
    std::uint64_t index) const {
  if (!has_segment(index)) return std::nullopt;
  return verify_record(index, get_slot(index));
}

absl::StatusOr<bool> SegmentFile::has_equal_segment(
    std::uint64_t index, const SpilledPrefix& prefix,
    std::string_view rest) const {
  if (prefix.empty() &&
      get_slot(index).size != sizeof(RecordHeader) + rest.size()) {
    return false;
  }
  const std::optional<SegmentDigest> stored = verify_segment(index);
  if (!stored) return false;
  TWINWARP_ASSIGN_OR_RETURN(const SegmentDigest digest,
                            compute_digest(stored->index_range, prefix, rest));
  return stored == digest;
}

absl::Status SegmentFile::append_segments(const SegmentViews& segments,
                                          const SpilledPrefix& prefix) {
  std::string records;
  std::vector<SegmentDigest> digests;
  const auto groups = group_records(segments);
  for (const auto& [index_range, segment] : groups) {
    const bool is_last = index_range == groups.back().first;
    TWINWARP_ASSIGN_OR_RETURN(
        const SegmentDigest digest,
        compute_digest(index_range, is_last ? prefix : SpilledPrefix(),
                       segment));
    const RecordHeader header = {
        load_structure<decltype(RecordHeader::magic)>(kMagic), index_range,
        digest.size, digest.checksum};
    records.append(view_bytes(header));
    digests.push_back(digest);
    // A segment that is too large to copy is alone or last.
    if (!is_last) records.append(segment);
  }
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor file,
                            open_file(path_, O_WRONLY | O_CREAT));
  const auto write_records = [&](std::uint64_t offset) -> absl::Status {
    TWINWARP_RETURN_IF_ERROR(write_range(file, path_, offset, records));
    offset += records.size();
    for (const auto& piece : prefix) {
      TWINWARP_ASSIGN_OR_RETURN(const std::string bytes,
                                piece->try_read_bytes());
      TWINWARP_RETURN_IF_ERROR(write_in_pieces(file, path_, offset, bytes));
      offset += bytes.size();
    }
    return write_in_pieces(file, path_, offset, segments.rbegin()->second);
  };
  std::uint64_t offset = std::max(kBlockSize, file_size_);
  if (!write_records(offset).ok()) {
    // Extending the last block reads it first, and it may be unreadable.
    offset = round_up_to_block(offset);
    TWINWARP_RETURN_IF_ERROR(write_records(offset));
  }
  const bool replaces_records = std::ranges::any_of(
      segments, [this](const auto& entry) { return has_segment(entry.first); });
  for (const SegmentDigest& digest : digests) {
    const Slot slot = {offset, sizeof(RecordHeader) + digest.size};
    std::fill_n(&get_slot(digest.index_range % kFurtherIndex),
                digest.index_range / kFurtherIndex + 1, slot);
    offset += slot.size;
  }
  if (!replaces_records) return write_table();
  // In this order, every table that a crash may leave lists intact records.
  TWINWARP_RETURN_IF_ERROR(sync_path(path_));
  TWINWARP_RETURN_IF_ERROR(write_table());
  TWINWARP_RETURN_IF_ERROR(sync_path(path_));
  return free_unlisted_blocks();
}

absl::Status SegmentFile::free_unlisted_blocks() const {
  // An unlisted record may become readable again.
  if (!is_table_complete_) return absl::OkStatus();
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor file,
                            open_file(path_, O_WRONLY));
  std::uint64_t begin = kBlockSize;
  for (const auto& [offset, size] : list_records())
    free_whole_blocks(file, std::exchange(begin, offset + size), offset);
  return absl::OkStatus();
}

std::map<std::uint64_t, std::uint64_t> SegmentFile::list_records() const {
  std::map<std::uint64_t, std::uint64_t> sizes;
  for (const Slot& slot : table_.slots) {
    if (slot.size != 0) sizes[slot.offset] = slot.size;
  }
  return sizes;
}

absl::Status SegmentFile::erase_segments(std::uint64_t begin,
                                         std::uint64_t end) {
  // The blocks before the first listed record may hold an unlisted one.
  if (!is_table_complete_) return absl::OkStatus();
  const std::size_t record_count = list_records().size();
  // Without a replacement, sealed segments are in the order of their indexes.
  std::vector<std::uint64_t> offsets;
  for (const Slot& slot : table_.slots) {
    if (slot.size != 0) offsets.push_back(slot.offset);
  }
  const bool has_replacement =
      std::ranges::adjacent_find(offsets, std::greater_equal()) !=
      offsets.end();
  for (std::uint64_t index = std::max(begin, first_index_);
       index < std::min(end, first_index_ + kSegmentsPerFile); ++index) {
    get_slot(index) = {};
  }
  TWINWARP_RETURN_IF_ERROR(write_table());
  const auto records = list_records();
  if (has_replacement && !records.empty()) {
    if (records.size() == record_count) return absl::OkStatus();
    // A killed process may not have synced the table that lists the new record.
    TWINWARP_RETURN_IF_ERROR(sync_path(path_));
    return free_unlisted_blocks();
  }
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor file,
                            open_file(path_, O_WRONLY));
  free_whole_blocks(file, kBlockSize,
                    records.empty() ? file_size_ : records.begin()->first);
  return absl::OkStatus();
}

absl::Status SegmentFile::write_table() const {
  std::string block(view_bytes(Table{table_.slots, compute_table_checksum()}));
  if (!is_table_complete_) block.clear();
  // A whole block can be written even if the old one is unreadable.
  block.resize(kBlockSize);
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor file,
                            open_file(path_, O_WRONLY));
  return write_range(file, path_, 0, block);
}

}  // namespace twinwarp
