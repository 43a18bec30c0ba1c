#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kernel/reading.h"
#include "storage/storage.h"

namespace twinwarp {

struct ReadingTotals {
  void add_reading(const Reading& reading);

  // The wrapping sum of hash_reading.
  std::uint64_t digest = 0;
  std::size_t resend_count = 0;
};

// A sorted array of readings, which can be packed to about a third of its size,
// and then spilled to disk. Reading a packed chunk caches the decoded array, so
// only one thread may do that. A copy is never packed.
class ReadingChunk {
 public:
  ReadingChunk() = default;
  ReadingChunk(const ReadingChunk& other)
      : readings_(other.packed_ ? other.decode_readings()
                                : other.get_readings()) {}
  ReadingChunk& operator=(const ReadingChunk& other) {
    return *this = ReadingChunk(other);
  }
  ReadingChunk(ReadingChunk&&) = default;
  ReadingChunk& operator=(ReadingChunk&&) = default;

  const std::vector<Reading>& get_readings() const {
    if (readings_.empty()) [[unlikely]] {
      if (shared_readings_) return *shared_readings_;
      if (packed_) fill_cache();
    }
    return readings_;
  }
  std::vector<Reading>& modify_readings() {
    if (shared_readings_) [[unlikely]]
      end_sharing();
    get_readings();
    packed_.reset();
    totals_.reset();
    return readings_;
  }
  // Returns a copy in constant time, for use on the same thread. The two share
  // their memory until one is modified.
  ReadingChunk share_chunk() const;
  // These two keep the cached totals.
  void insert_reading(std::size_t index, const Reading& reading);
  void append_chunk(ReadingChunk& next, std::size_t capacity);

  const ReadingTotals& cache_totals();
  // Present from cache_totals or pack_in_place until modify_readings.
  const std::optional<ReadingTotals>& get_totals() const { return totals_; }

  // These do not decode.
  std::size_t size() const {
    return packed_ ? packed_->reading_count : get_readings().size();
  }
  const Reading& back() const {
    return packed_ ? packed_->last_reading : get_readings().back();
  }
  bool is_packed() const { return packed_ != nullptr; }
  // The memory in use. Requires: is_packed().
  std::size_t get_packed_bytes() const {
    constexpr std::size_t kSpilledHandleBytes = 64;
    return sizeof(ReadingChunk) + sizeof(Packed) +
           (packed_->spilled_columns ? kSpilledHandleBytes
                                     : packed_->columns.size());
  }

  // Caches nothing. Requires: is_packed().
  std::vector<Reading> decode_readings() const;

  // Requires: not empty, and not packed.
  // Spills it too, unless `storage` is null.
  void pack_in_place(Storage* storage);
  // Returns whether it has freed any memory. Requires: is_packed().
  bool spill_in_place(Storage& storage);
  void drop_cache() const {
    if (!readings_.empty() && packed_) readings_ = std::vector<Reading>();
  }
  // How many readings this thread has decoded into caches so far.
  static std::size_t get_cache_fill_count();

 private:
  struct Packed {
    std::size_t reading_count = 0;
    Reading last_reading;
    // One of the two has the packed readings.
    std::string columns;
    std::unique_ptr<SpilledBytes> spilled_columns;
  };

  void fill_cache() const;
  void end_sharing();

  // While packed, this is the cache and may be empty.
  mutable std::vector<Reading> readings_;
  // If not null, it replaces readings_, and the chunk is not packed.
  mutable std::shared_ptr<std::vector<Reading>> shared_readings_;
  std::shared_ptr<const Packed> packed_;
  std::optional<ReadingTotals> totals_;
};

}  // namespace twinwarp
