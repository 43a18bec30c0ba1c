#pragma once

#include <cstddef>
#include <initializer_list>
#include <iterator>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "history/reading_chunk.h"

namespace twinwarp {

// A set in ReadingOrder, stored as sorted arrays of bounded size. A search
// starts at the newest reading. Every modification invalidates all iterators.
class ReadingSet {
  // Never empty.
  using Chunk = ReadingChunk;

 public:
  // NOLINTNEXTLINE(readability-identifier-naming): a standard member type.
  class const_iterator {
   public:
    using iterator_category = std::bidirectional_iterator_tag;
    using value_type = Reading;
    using difference_type = std::ptrdiff_t;
    using pointer = const Reading*;
    using reference = const Reading&;

    const_iterator() = default;
    const_iterator(const Chunk* chunk, std::size_t index)
        : chunk_(chunk), index_(index) {}

    const Reading& operator*() const { return chunk_->get_readings()[index_]; }
    const Reading* operator->() const { return &**this; }
    const_iterator& operator++() {
      if (++index_ == chunk_->size()) *this = {chunk_ + 1, 0};
      return *this;
    }
    const_iterator operator++(int) {
      const const_iterator previous = *this;
      ++*this;
      return previous;
    }
    const_iterator& operator--() {
      if (index_ == 0) index_ = (--chunk_)->size();
      --index_;
      return *this;
    }
    const_iterator operator--(int) {
      const const_iterator previous = *this;
      --*this;
      return previous;
    }
    bool operator==(const const_iterator&) const = default;

    // These two take time proportional to the number of chunks.
    const_iterator skip_readings(std::size_t count, const_iterator last) const;
    ReadingTotals compute_totals(const_iterator last) const;

   private:
    friend class ReadingSet;
    const Chunk* chunk_ = nullptr;
    std::size_t index_ = 0;
  };
  using iterator = const_iterator;
  using value_type = Reading;

  ReadingSet() = default;
  ReadingSet(std::initializer_list<Reading> readings) {
    insert(readings.begin(), readings.end());
  }
  template <std::input_iterator Iterator>
  ReadingSet(Iterator first, Iterator last) {
    insert(first, last);
  }

  const_iterator begin() const { return {chunks_.data(), 0}; }
  const_iterator end() const { return {chunks_.data() + chunks_.size(), 0}; }
  bool empty() const { return chunks_.empty(); }
  std::size_t size() const { return empty() ? 0 : size_; }

  const_iterator lower_bound(const Reading& key) const;
  const_iterator upper_bound(const Reading& key) const;
  const_iterator find(const Reading& key) const;
  // Takes time proportional to the number of chunks.
  std::size_t count_before(const_iterator position) const;
  bool contains(const Reading& key) const { return find(key) != end(); }
  // Visits the readings through `time` of the selected sensors, newest first,
  // until `visit_reading` returns false. The selection may shrink meanwhile.
  // Caches nothing, and decodes only where those sensors have readings.
  void search_backward(
      Time time, absl::FunctionRef<bool(SensorIndex)> is_selected,
      absl::FunctionRef<bool(const Reading&)> visit_reading) const;

  std::pair<const_iterator, bool> insert(const Reading& reading);
  template <typename Iterator>
  void insert(Iterator first, Iterator last) {
    for (; first != last; ++first) insert(*first);
  }
  // Appends the readings [first, last) of `source`, which follow all of this
  // set, and shares their whole chunks; see ReadingChunk::share_chunk.
  void append_shared(const ReadingSet& source, const_iterator first,
                     const_iterator last);
  void clear() { *this = {}; }
  std::size_t erase(const Reading& key);
  // Erases [begin(), last). Returns the whole chunks in it, since freeing
  // thousands takes milliseconds.
  std::vector<ReadingChunk> erase_prefix(const_iterator last);

  struct PackedSize {
    std::size_t reading_count = 0;
    std::size_t byte_count = 0;
  };
  // Packs the chunks that end by `time`, and subtracts their number from
  // `chunk_allowance` until that is 0. Unless `storage` is null, spills them
  // and those that were packed earlier. Returns the size of the packed prefix.
  PackedSize pack_through(Time time, std::size_t& chunk_allowance,
                          Storage* storage = nullptr);
  // Invalidates references to readings, but no iterator.
  void drop_caches() const {
    for (const Chunk& chunk : chunks_) chunk.drop_cache();
  }

 private:
  std::vector<Reading>& modify_chunk(std::vector<Chunk>::iterator chunk) {
    if (chunk->is_packed()) packed_chunk_count_ = 0;
    return chunk->modify_readings();
  }

  // Joins the unpacked chunks from `index` that end by `time`, and returns
  // their number.
  std::size_t merge_chunks(std::size_t index, std::size_t max_count, Time time);

  std::vector<Chunk> chunks_;
  // Of a prefix of chunks_. Valid only if its last chunk is packed.
  std::size_t packed_chunk_count_ = 0;
  PackedSize packed_size_;
  // Of a prefix of those chunks, which pack_through need not spill.
  std::size_t spilled_chunk_count_ = 0;
  // Bounds for the first and the last time of each sensor in packed chunks.
  absl::flat_hash_map<SensorIndex, std::pair<Time, Time>> packed_times_;
  // Undefined while chunks_ is empty, which keeps a moved-from set valid.
  std::size_t size_ = 0;
};

// Returns the first reading after `time`.
ReadingSet::const_iterator find_reading_after(const ReadingSet& readings,
                                              Time time);

// A range of a ReadingSet.
struct ReadingRange {
  ReadingSet::const_iterator begin() const { return first; }
  ReadingSet::const_iterator end() const { return last; }

  ReadingSet::const_iterator first;
  ReadingSet::const_iterator last;
};

inline ReadingRange get_readings_after(const ReadingSet& readings, Time time) {
  return {find_reading_after(readings, time), readings.end()};
}

inline ReadingRange get_readings_through(const ReadingSet& readings,
                                         Time time) {
  return {readings.begin(), find_reading_after(readings, time)};
}

}  // namespace twinwarp
