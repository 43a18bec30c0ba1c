#include "scenario/run/baseline.h"

#include <utility>

#include "base/record_codec.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace twinwarp {
namespace {

constexpr std::size_t kBaselinePieceSize = std::size_t{256} << 10;

enum BaselineEntryKind : std::uint32_t {
  // The time is the lookahead, and the bytes are Tiling::object_tiles.
  kTilingEntry,
  kTileEntry,
  // The bytes are Tiling::tile_groups.
  kSegmentEndEntry,
  kSampleEntry,
  // The bytes are Tiling::read_label_fields.
  kLabelFieldsEntry,
};

// A piece is a sequence of entries: this header, then `size` bytes.
struct BaselineEntryHeader {
  std::uint32_t kind = 0;
  std::uint32_t size = 0;
  Time time = 0;
};

}  // namespace

absl::Status Baseline::append_piece(Piece piece) {
  std::string_view remaining = *piece;
  size_bytes_ += piece->size();
  prefix_hashes_.push_back(XXH3_64bits_withSeed(piece->data(), piece->size(),
                                                prefix_hashes_.back()));
  pieces_.push_back(std::move(piece));
  while (!remaining.empty()) {
    if (remaining.size() < sizeof(BaselineEntryHeader) ||
        remaining.size() - sizeof(BaselineEntryHeader) <
            decode_record<BaselineEntryHeader>(remaining).size) {
      return absl::DataLossError("a baseline piece has a truncated entry");
    }
    const auto header = consume_record<BaselineEntryHeader>(remaining);
    const std::string_view bytes = remaining.substr(0, header.size);
    remaining.remove_prefix(header.size);
    switch (header.kind) {
      case kTilingEntry:
        recording_.tiling = {.object_tiles = decode_array<TileIndex>(bytes),
                             .lookahead = header.time};
        break;
      case kLabelFieldsEntry:
        recording_.tiling.read_label_fields = decode_array<LabelFields>(bytes);
        break;
      case kTileEntry:
        unfinished_tiles_.push_back(bytes);
        break;
      case kSegmentEndEntry:
        recording_.tiling.tile_groups = decode_array<TileIndex>(bytes);
        recording_.segments.push_back(
            {header.time, std::exchange(unfinished_tiles_, {})});
        break;
      case kSampleEntry:
        samples_[header.time] = bytes;
        break;
      default:
        return absl::DataLossError("a baseline piece has an unknown entry");
    }
  }
  return absl::OkStatus();
}

std::string_view Baseline::find_sample(Time time) const {
  const auto sample = samples_.find(time);
  return sample == samples_.end() ? std::string_view() : sample->second;
}

BaselineWriter::BaselineWriter(const Tiling& tiling) {
  add_entry(kTilingEntry, tiling.lookahead,
            get_array_bytes(tiling.object_tiles));
  add_entry(kLabelFieldsEntry, 0, get_array_bytes(tiling.read_label_fields));
}

void BaselineWriter::add_tile(std::string_view record) {
  add_entry(kTileEntry, 0, record);
}

void BaselineWriter::finish_segment(Time end_time,
                                    std::span<const TileIndex> tile_groups) {
  add_entry(kSegmentEndEntry, end_time, get_array_bytes(tile_groups));
}

void BaselineWriter::add_sample(Time time, std::string_view sample) {
  add_entry(kSampleEntry, time, sample);
}

SharedBaseline BaselineWriter::take_baseline() {
  finish_piece();
  return std::make_shared<const Baseline>(std::move(baseline_));
}

void BaselineWriter::add_entry(std::uint32_t kind, Time time,
                               std::string_view bytes) {
  if (piece_.size() >= kBaselinePieceSize) finish_piece();
  append_record(piece_,
                BaselineEntryHeader{
                    kind, static_cast<std::uint32_t>(bytes.size()), time});
  piece_.append(bytes);
  added_bytes_ += sizeof(BaselineEntryHeader) + bytes.size();
}

void BaselineWriter::finish_piece() {
  if (piece_.empty()) return;
  // The copy has no unused capacity.
  TWINWARP_CHECK(
      baseline_.append_piece(std::make_shared<const std::string>(piece_)).ok());
  piece_.clear();
}

}  // namespace twinwarp
