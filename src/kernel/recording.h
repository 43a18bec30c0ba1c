#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kernel/tiling.h"

namespace twinwarp {

// The sender of readings.
inline constexpr TileIndex kExternalTile =
    std::numeric_limits<TileIndex>::max();

// What a run leaves for differential runs. It refers to memory of its creator.
struct Recording {
  // From the end of the previous segment. The first has only the start state.
  struct Segment {
    Time end_time = 0;
    // An encoded TileRecord for each tile.
    std::vector<std::string_view> tiles;
  };

  // With the `tile_groups` of the last RecordingSink::finish_segment.
  Tiling tiling;
  std::vector<Segment> segments;
};

// Receives the segments of a Recording.
class RecordingSink {
 public:
  virtual ~RecordingSink() = default;

  // Called for each tile in order, before finish_segment.
  virtual void add_tile(std::string_view record) = 0;
  virtual void finish_segment(Time end_time,
                              std::span<const TileIndex> tile_groups) = 0;
};

// One tile in one segment: its checkpoint at the end, and its inputs. These are
// the readings and the events from other tiles that it has executed in the
// segment or that are pending at the end. Each is decompressed on demand.
class TileRecord {
 public:
  // Since the start of the run.
  struct Totals {
    std::uint64_t event_count = 0;
    std::uint64_t reading_digest = 0;
  };

  struct Sender {
    Time earliest_send_time = 0;
    std::uint64_t tile = 0;
  };

  struct Checkpoint {
    // In the order of the objects.
    std::vector<std::string_view> states;
    // The pending events that are no inputs.
    std::vector<Event> local_events;
  };

  // Requires: `inputs` are in key order.
  static std::string compress_inputs(std::span<const Event> inputs);
  // `inputs` are concatenated results of compress_inputs, in key order. The
  // last of them has all pending ones.
  static std::string encode_tile(const Totals& totals,
                                 std::span<const Sender> senders,
                                 const Checkpoint& checkpoint,
                                 std::string_view inputs);

  explicit TileRecord(std::string_view encoded);

  const Totals& get_totals() const { return totals_; }
  std::vector<Sender> list_senders() const;
  // The states refer to `buffer`.
  Checkpoint decompress_checkpoint(std::string& buffer) const;
  // With `needs_only_pending`, it may omit those that the segment executed.
  std::vector<Event> decompress_inputs(bool needs_only_pending = false) const;

 private:
  Totals totals_;
  std::string_view senders_;
  std::string_view checkpoint_;
  std::string_view inputs_;
};

}  // namespace twinwarp
