#include "history/reading_set.h"

#include <algorithm>
#include <limits>

namespace twinwarp {
namespace {

// Appends fill a chunk to kChunkFillCount. The remaining capacity is for
// out-of-order insertions. A chunk takes 8 KiB.
constexpr std::size_t kChunkFillCount = 152;
constexpr std::size_t kChunkCapacity = 170;
// A spilled chunk keeps 200 bytes in memory, so several are packed as one.
constexpr std::size_t kMaxMergedChunkCount = 8;

// std::partition_point, with an exponential search from the end of `elements`.
template <typename Element, typename Predicate>
std::size_t find_partition_index(const std::vector<Element>& elements,
                                 Predicate is_before) {
  std::size_t high = elements.size();
  std::size_t step = 1;
  for (; step <= high && !is_before(elements[high - step]); step *= 2) {
    high -= step;
  }
  const std::size_t low = step <= high ? high - step + 1 : 0;
  return std::partition_point(elements.begin() + low, elements.begin() + high,
                              is_before) -
         elements.begin();
}

}  // namespace

ReadingSet::const_iterator ReadingSet::const_iterator::skip_readings(
    std::size_t count, const_iterator last) const {
  const Chunk* chunk = chunk_;
  std::size_t index = index_ + count;
  for (; chunk != last.chunk_ && index >= chunk->size(); ++chunk) {
    index -= chunk->size();
  }
  return {chunk, chunk == last.chunk_ ? std::min(index, last.index_) : index};
}

ReadingTotals ReadingSet::const_iterator::compute_totals(
    const_iterator last) const {
  ReadingTotals totals;
  for (const_iterator position = *this; position != last;) {
    const std::optional<ReadingTotals>& cached = position.chunk_->get_totals();
    if (cached && position.index_ == 0 && position.chunk_ != last.chunk_) {
      totals.digest += cached->digest;
      totals.resend_count += cached->resend_count;
      ++position.chunk_;
    } else {
      totals.add_reading(*position++);
    }
  }
  return totals;
}

ReadingSet::const_iterator ReadingSet::lower_bound(const Reading& key) const {
  const auto is_before = [&key](const Reading& reading) {
    return ReadingOrder()(reading, key);
  };
  const std::size_t chunk_index = find_partition_index(
      chunks_, [&](const Chunk& chunk) { return is_before(chunk.back()); });
  if (chunk_index == chunks_.size()) return end();
  const Chunk& chunk = chunks_[chunk_index];
  return {&chunk, find_partition_index(chunk.get_readings(), is_before)};
}

ReadingSet::const_iterator ReadingSet::upper_bound(const Reading& key) const {
  const_iterator found = lower_bound(key);
  return found == end() || ReadingOrder()(key, *found) ? found : ++found;
}

ReadingSet::const_iterator ReadingSet::find(const Reading& key) const {
  const const_iterator found = lower_bound(key);
  return found == end() || ReadingOrder()(key, *found) ? end() : found;
}

std::size_t ReadingSet::count_before(const_iterator position) const {
  std::size_t count = position.index_;
  for (const Chunk* chunk = chunks_.data(); chunk != position.chunk_; ++chunk) {
    count += chunk->size();
  }
  return count;
}

void ReadingSet::search_backward(
    Time time, absl::FunctionRef<bool(SensorIndex)> is_selected,
    absl::FunctionRef<bool(const Reading&)> visit_reading) const {
  // The selected entries of packed_times_, from the first packed chunk on.
  std::optional<std::vector<std::pair<SensorIndex, std::pair<Time, Time>>>>
      bounds;
  std::vector<Reading> decoded;
  for (std::size_t index = chunks_.size(); index-- > 0;) {
    const Chunk& chunk = chunks_[index];
    const Time first_time =
        index == 0 ? kMinTime : chunks_[index - 1].back().time;
    if (first_time > time) continue;
    if (chunk.is_packed()) {
      if (!bounds) bounds.emplace(packed_times_.begin(), packed_times_.end());
      std::erase_if(*bounds, [&](const auto& entry) {
        return entry.second.first > chunk.back().time ||
               !is_selected(entry.first);
      });
      if (std::ranges::none_of(*bounds, [&](const auto& entry) {
            return entry.second.second >= first_time;
          })) {
        continue;
      }
      decoded = chunk.decode_readings();
    }
    const auto& readings = chunk.is_packed() ? decoded : chunk.get_readings();
    for (auto entry = readings.rbegin(); entry != readings.rend(); ++entry) {
      if (entry->time <= time && is_selected(entry->sensor) &&
          !visit_reading(*entry))
        return;
    }
  }
}

std::pair<ReadingSet::const_iterator, bool> ReadingSet::insert(
    const Reading& reading) {
  const const_iterator next =
      empty() || ReadingOrder()(chunks_.back().back(), reading)
          ? end()
          : lower_bound(reading);
  if (next != end() && !ReadingOrder()(reading, *next)) return {next, false};
  size_ = size() + 1;
  if (next == end()) {
    if (chunks_.empty()) {
      chunks_.emplace_back();
    } else if (chunks_.back().size() >= kChunkFillCount) {
      chunks_.back().cache_totals();
      chunks_.emplace_back().modify_readings().reserve(kChunkCapacity);
    }
    Chunk& chunk = chunks_.back();
    modify_chunk(chunks_.end() - 1).push_back(reading);
    return {{&chunk, chunk.size() - 1}, true};
  }
  auto chunk = chunks_.begin() + (next.chunk_ - chunks_.data());
  std::size_t index = next.index_;
  if (chunk->size() >= kChunkCapacity) {
    const std::size_t split_index = chunk->size() / 2;
    Chunk upper_half;
    std::vector<Reading>& lower_half = modify_chunk(chunk);
    upper_half.modify_readings().reserve(
        std::max(split_index + 2, kChunkCapacity));
    upper_half.modify_readings().assign(lower_half.begin() + split_index,
                                        lower_half.end());
    lower_half.resize(split_index);
    // Each part of a merged chunk would otherwise keep the whole capacity.
    if (lower_half.capacity() > kChunkCapacity) {
      std::vector<Reading> copy;
      copy.reserve(std::max(split_index + 1, kChunkCapacity));
      copy.assign(lower_half.begin(), lower_half.end());
      lower_half = std::move(copy);
    }
    chunk->cache_totals();
    upper_half.cache_totals();
    chunk = chunks_.insert(chunk + 1, std::move(upper_half));
    if (index < split_index) {
      --chunk;
    } else {
      index -= split_index;
    }
  }
  if (chunk->is_packed()) packed_chunk_count_ = 0;
  chunk->insert_reading(index, reading);
  return {{&*chunk, index}, true};
}

void ReadingSet::append_shared(const ReadingSet& source, const_iterator first,
                               const_iterator last) {
  bool has_packed_chunk = false;
  while (first != last) {
    if (first.index_ > 0 || first.chunk_ == last.chunk_) {
      insert(*first++);
      continue;
    }
    has_packed_chunk |= first.chunk_->is_packed();
    size_ = size() + first.chunk_->size();
    chunks_.push_back(first.chunk_++->share_chunk());
  }
  if (!has_packed_chunk) return;
  for (const auto& [sensor, times] : source.packed_times_) {
    auto& [first_time, last_time] =
        packed_times_.try_emplace(sensor, times).first->second;
    first_time = std::min(first_time, times.first);
    last_time = std::max(last_time, times.second);
  }
}

std::size_t ReadingSet::erase(const Reading& key) {
  const const_iterator found = find(key);
  if (found == end()) return 0;
  const auto chunk = chunks_.begin() + (found.chunk_ - chunks_.data());
  std::vector<Reading>& readings = modify_chunk(chunk);
  readings.erase(readings.begin() + found.index_);
  if (readings.empty()) chunks_.erase(chunk);
  --size_;
  return 1;
}

std::vector<ReadingChunk> ReadingSet::erase_prefix(const_iterator last) {
  const auto last_chunk = chunks_.begin() + (last.chunk_ - chunks_.data());
  size_ -= count_before(last);
  packed_chunk_count_ = 0;
  if (last.index_ > 0) {
    std::vector<Reading>& readings = last_chunk->modify_readings();
    readings.erase(readings.begin(), readings.begin() + last.index_);
  }
  std::vector<Chunk> erased(std::make_move_iterator(chunks_.begin()),
                            std::make_move_iterator(last_chunk));
  chunks_.erase(chunks_.begin(), last_chunk);
  return erased;
}

std::size_t ReadingSet::merge_chunks(std::size_t index, std::size_t max_count,
                                     Time time) {
  const auto first = chunks_.begin() + static_cast<std::ptrdiff_t>(index);
  auto last = first + 1;
  std::size_t count = 1;
  std::size_t reading_count = first->size();
  for (; count < max_count && last != chunks_.end() && !last->is_packed() &&
         last->back().time <= time;
       ++count, ++last) {
    reading_count += last->size();
  }
  for (auto next = first + 1; next != last; ++next)
    first->append_chunk(*next, reading_count);
  chunks_.erase(first + 1, last);
  return count;
}

ReadingSet::PackedSize ReadingSet::pack_through(Time time,
                                                std::size_t& chunk_allowance,
                                                Storage* storage) {
  std::size_t& count = packed_chunk_count_;
  if (count == 0 || count > chunks_.size() || !chunks_[count - 1].is_packed()) {
    count = spilled_chunk_count_ = 0;
    packed_size_ = {};
  }
  for (; storage != nullptr && chunk_allowance > 0 &&
         spilled_chunk_count_ < count;
       ++spilled_chunk_count_) {
    Chunk& chunk = chunks_[spilled_chunk_count_];
    packed_size_.byte_count -= chunk.get_packed_bytes();
    if (chunk.spill_in_place(*storage)) --chunk_allowance;
    packed_size_.byte_count += chunk.get_packed_bytes();
  }
  for (; count < chunks_.size(); ++count) {
    Chunk& chunk = chunks_[count];
    if (!chunk.is_packed()) {
      if (chunk_allowance == 0 || chunk.back().time > time) break;
      chunk_allowance -= merge_chunks(
          count, std::min(chunk_allowance, kMaxMergedChunkCount), time);
      for (const Reading& reading : chunk.get_readings()) {
        auto& [first, last] =
            packed_times_.try_emplace(reading.sensor, kMaxTime, kMinTime)
                .first->second;
        first = std::min(first, reading.time);
        last = std::max(last, reading.time);
      }
      chunk.pack_in_place(storage);
    }
    packed_size_.reading_count += chunk.size();
    packed_size_.byte_count += chunk.get_packed_bytes();
  }
  return packed_size_;
}

ReadingSet::const_iterator find_reading_after(const ReadingSet& readings,
                                              Time time) {
  constexpr auto kMax = std::numeric_limits<std::uint32_t>::max();
  return readings.upper_bound(
      Reading{.time = time, .sensor = kMax, .sequence = kMax});
}

}  // namespace twinwarp
