#pragma once

#include <cstddef>
#include <initializer_list>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernel/snapshot.h"
#include "storage/storage.h"

// The changes, or the events, of a segment. An Entry is a StateChange or an
// Event. See journal/tail-states.md.
namespace twinwarp {

namespace pb {
class Segment;
}
class ChangeEncoder;

struct StateChange {
  bool operator==(const StateChange&) const = default;

  Time time = 0;
  ObjectState state;
};

inline Time get_entry_time(const StateChange& change) { return change.time; }
inline Time get_entry_time(const Event& event) { return event.send_time; }
inline ObjectIndex get_entry_object(const StateChange& change) {
  return change.state.object;
}
inline ObjectIndex get_entry_object(const Event& event) {
  return event.receiver;
}

// The weight of a full chunk: at most 1,400 entries, or 8 MiB of states.
inline constexpr std::size_t kFullChunkWeight = 64 << 10;

// What is known about a chunk without decoding it.
struct ChunkSummary {
  std::size_t entry_count = 0;
  // Estimates the cost of encoding or decoding the entries.
  std::size_t weight = 0;
  // Of get_entry_time.
  Time min_time = kMaxTime;
  Time max_time = kMinTime;
  // Of Event::time.
  Time max_receive_time = kMinTime;
};

// Consecutive entries, which can be packed into one frame of an encoded
// segment, and then spilled to disk. Reading caches nothing.
template <typename Entry>
class EntryChunk {
 public:
  EntryChunk() = default;
  // A packed chunk. `frame` is the compressed `part`, which has only entries of
  // this type.
  EntryChunk(const pb::Segment& part, std::string frame);

  const ChunkSummary& get_summary() const { return summary_; }
  bool is_packed() const { return !frame_.empty() || spilled_frame_; }
  // Sorted. Requires: is_packed().
  const std::vector<ObjectIndex>& get_objects() const { return objects_; }
  // Of the frame if it is packed, and else of the entries.
  std::size_t get_content_bytes() const { return content_bytes_; }
  std::size_t get_memory_bytes() const;

  // The result may point into `buffer`.
  std::span<const Entry> read_entries(std::vector<Entry>& buffer) const;
  // The same, but may omit entries that do not affect the state at `time`.
  std::span<const Entry> read_entries_at(Time time,
                                         std::vector<Entry>& buffer) const;
  // Requires: is_packed().
  std::string read_frame() const;
  // Appends the entries through `end_time` to `part`, whose changes `encoder`
  // has encoded.
  void encode_entries(Time end_time, ChangeEncoder& encoder,
                      pb::Segment& part) const;

  // Requires: !is_packed().
  void add_entry(Entry entry);
  void erase_entries(absl::FunctionRef<bool(const Entry&)> matches);
  // Spills it too, unless `storage` is null. Returns whether that was any work.
  bool pack_in_place(Storage* storage);

 private:
  pb::Segment parse_frame() const;
  void count_entry(const Entry& entry);

  ChunkSummary summary_;
  std::size_t content_bytes_ = 0;
  // At most one of these three is not empty.
  std::vector<Entry> entries_;
  std::string frame_;
  std::shared_ptr<const SpilledBytes> spilled_frame_;
  std::vector<ObjectIndex> objects_;
};

// A sequence of entries, of which only the last few MiB are unpacked. An entry
// stays in its chunk, and only erase_through changes the index of a chunk.
template <typename Entry>
class EntryLog {
 public:
  using Chunk = EntryChunk<Entry>;
  using value_type = Entry;

  EntryLog() = default;
  EntryLog(std::initializer_list<Entry> entries) {
    for (const Entry& entry : entries) push_back(entry);
  }

  // Some may be empty.
  const std::vector<Chunk>& get_chunks() const { return chunks_; }
  // These three take time proportional to the number of chunks.
  std::size_t size() const;
  bool empty() const { return size() == 0; }
  std::size_t get_memory_bytes() const;

  // Passes the entries of one chunk at a time.
  void visit_entries(
      absl::FunctionRef<void(std::span<const Entry>)> visit_chunk) const;

  void push_back(Entry entry);
  void append_chunk(Chunk chunk) { chunks_.push_back(std::move(chunk)); }
  void append_log(EntryLog later);

  // Visits only the chunks for which `may_match` holds.
  void erase_entries(absl::FunctionRef<bool(const Chunk&)> may_match,
                     absl::FunctionRef<bool(const Entry&)> matches);
  // Requires: `matches` is monotonic.
  void erase_times(absl::FunctionRef<bool(Time)> matches);
  void erase_through(Time time);

  // Packs the chunks that end by `time`, and spills them unless `storage` is
  // null. Subtracts their weights from `weight_allowance` until that is 0. The
  // last chunk is left open while it has fewer than `min_bytes`.
  void pack_through(Time time, std::size_t min_bytes,
                    std::size_t& weight_allowance, Storage* storage);

 private:
  void start_chunk();

  std::vector<Chunk> chunks_;
};

}  // namespace twinwarp
