#include "storage/segment_file.h"

#include <fcntl.h>

#include <algorithm>

#include "storage/file_bytes.h"

namespace twinwarp {
namespace {

// The last byte is the version of the layout.
constexpr std::string_view kMagic = "twsegmt1";
constexpr std::uint64_t kScanSize = 1 << 20;

struct RecordHeader {
  std::array<char, kMagic.size()> magic;
  boost::endian::little_uint64_t index;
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
  SegmentDigest get_digest() const {
    return {size_, XXH3_64bits_digest(&state_)};
  }

 private:
  XXH3_state_t state_{};
  std::uint64_t size_ = 0;
};

// The whole header is compared, because rebuild_table depends on it.
bool is_valid_header(const RecordHeader& header, std::uint64_t index,
                     SegmentDigest digest) {
  return view_bytes(header.magic) == kMagic && header.index == index &&
         header.segment_size == digest.size &&
         header.checksum == digest.checksum;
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
std::uint64_t SegmentFile::get_seed(std::uint64_t index) const {
  return (lp_ << 40) + index;
}

absl::StatusOr<SegmentDigest> SegmentFile::compute_digest(
    std::uint64_t index, const SpilledPrefix& prefix,
    std::string_view rest) const {
  DigestBuilder builder(get_seed(index));
  for (const auto& piece : prefix) {
    TWINWARP_ASSIGN_OR_RETURN(const std::string bytes, piece->try_read_bytes());
    builder.add_piece(bytes);
  }
  builder.add_piece(rest);
  return builder.get_digest();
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
      if (header.index - first_index_ < kSegmentsPerFile &&
          header.segment_size < file_size_ &&
          verify_record(header.index, slot)) {
        get_slot(header.index) = slot;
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
  DigestBuilder builder(get_seed(index));
  builder.add_piece(std::string_view(bytes).substr(sizeof(header)));
  for (std::uint64_t offset = kScanSize; offset < slot.size;
       offset += kScanSize) {
    builder.add_piece(reader_.read_range(
        slot.offset + offset,
        std::min<std::uint64_t>(slot.size - offset, kScanSize)));
  }
  const SegmentDigest digest = builder.get_digest();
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
                       {bytes.size(), hash_bytes(bytes, get_seed(index))})) {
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
  TWINWARP_ASSIGN_OR_RETURN(const SegmentDigest digest,
                            compute_digest(index, prefix, rest));
  return verify_segment(index) == digest;
}

absl::Status SegmentFile::append_segments(const SegmentViews& segments,
                                          const SpilledPrefix& prefix) {
  std::string records;
  std::map<std::uint64_t, std::uint64_t> sizes;
  for (const auto& [index, segment] : segments) {
    const bool is_last = index == segments.rbegin()->first;
    TWINWARP_ASSIGN_OR_RETURN(
        const SegmentDigest digest,
        compute_digest(index, is_last ? prefix : SpilledPrefix(), segment));
    const RecordHeader header = {
        load_structure<decltype(RecordHeader::magic)>(kMagic), index,
        digest.size, digest.checksum};
    records.append(view_bytes(header));
    sizes[index] = digest.size;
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
  for (const auto& [index, size] : sizes) {
    get_slot(index) = {offset, sizeof(RecordHeader) + size};
    offset += get_slot(index).size;
  }
  return write_table();
}

absl::Status SegmentFile::erase_segments(std::uint64_t begin,
                                         std::uint64_t end) {
  // The blocks before the first listed record may hold an unlisted one.
  if (!is_table_complete_) return absl::OkStatus();
  std::uint64_t first_offset = file_size_;
  for (std::uint64_t index = first_index_;
       index < first_index_ + kSegmentsPerFile; ++index) {
    if (begin <= index && index < end) get_slot(index) = {};
    if (has_segment(index)) {
      first_offset =
          std::min<std::uint64_t>(first_offset, get_slot(index).offset);
    }
  }
  TWINWARP_RETURN_IF_ERROR(write_table());
  if (first_offset < 2 * kBlockSize) return absl::OkStatus();
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor file,
                            open_file(path_, O_WRONLY));
  // If this fails, the blocks are freed later with the whole file.
  std::ignore = fallocate(
      file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kBlockSize,
      static_cast<off_t>((first_offset / kBlockSize - 1) * kBlockSize));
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
