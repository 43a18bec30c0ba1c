#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "kernel/recording.h"
#include "plant/model/plant_model.h"

namespace twinwarp {

// A recorded run without changes, against which runs with changes simulate only
// what differs. It is a sequence of immutable, compressed pieces, which copies
// and extensions share.
class Baseline {
 public:
  using Piece = std::shared_ptr<const std::string>;

  // Nodes exchange baselines only if this is equal. The second term is the
  // version of the encoding.
  static constexpr std::uint32_t kVersion = 1000 * plant::kModelVersion + 2;

  // Appending the pieces of another baseline in order reproduces it. Fails with
  // kDataLoss if `piece` is malformed, after which this must be discarded.
  absl::Status append_piece(Piece piece);

  // Each has about 256 KiB.
  const std::vector<Piece>& get_pieces() const { return pieces_; }
  // Identifies the first `piece_count` pieces.
  std::uint64_t get_prefix_hash(std::size_t piece_count) const {
    return prefix_hashes_[piece_count];
  }
  std::size_t get_size_bytes() const { return size_bytes_; }
  Time get_end_time() const { return recording_.segments.back().end_time; }

  const Recording& get_recording() const { return recording_; }
  // Returns the compressed KPI totals of each tile, or an empty string if
  // `time` is no sample time.
  std::string_view find_sample(Time time) const;

 private:
  std::vector<Piece> pieces_;
  std::vector<std::uint64_t> prefix_hashes_ = {0};
  std::size_t size_bytes_ = 0;
  // These refer to pieces_.
  Recording recording_;
  std::vector<std::string_view> unfinished_tiles_;
  std::map<Time, std::string_view> samples_;
};

using SharedBaseline = std::shared_ptr<const Baseline>;

// Creates or extends a baseline.
class BaselineWriter : public RecordingSink {
 public:
  explicit BaselineWriter(const Tiling& tiling);
  explicit BaselineWriter(Baseline prefix) : baseline_(std::move(prefix)) {}

  void add_tile(std::string_view record) override;
  void finish_segment(Time end_time,
                      std::span<const TileIndex> tile_groups) override;
  void add_sample(Time time, std::string_view sample);

  std::size_t get_added_bytes() const { return added_bytes_; }
  SharedBaseline take_baseline();

 private:
  void add_entry(std::uint32_t kind, Time time, std::string_view bytes);
  void finish_piece();

  Baseline baseline_;
  std::string piece_;
  std::size_t added_bytes_ = 0;
};

}  // namespace twinwarp
