#include "history/segment_store.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <utility>

#include "history/codec.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

constexpr char kIndexesPrefix = 'h';
// In encoded bytes; decoded segments are about eight times as large.
constexpr std::size_t kCacheSize = 4 << 20;
// Decoding this many bytes takes about 2 ms.
constexpr std::size_t kMaxWhollySearchedSize = 256 << 10;

// A larger segment is about as large as a block.
constexpr std::size_t kMaxCompactedSize = 256 << 10;

std::string get_segment_key(SegmentId id) {
  return encode_key(kSegmentPrefix, {id.lp, id.index});
}

auto make_range(SegmentIndex begin, SegmentIndex end) {
  return SegmentIndexSet::interval_type::right_open(begin, end);
}

SegmentIndexSet select_before(const SegmentIndexSet& indexes,
                              SegmentIndex end) {
  SegmentIndexSet selected;
  boost::icl::add_intersection(selected, indexes, make_range(0, end));
  return selected;
}

using IndexColumn = google::protobuf::RepeatedField<std::uint64_t>;

SegmentIndexSet decode_ranges(const IndexColumn& begins,
                              const IndexColumn& ends) {
  SegmentIndexSet indexes;
  if (begins.size() != ends.size()) return indexes;
  for (int index = 0; index < begins.size(); ++index)
    indexes.add(make_range(begins[index], ends[index]));
  return indexes;
}

void encode_ranges(const SegmentIndexSet& indexes, IndexColumn& begins,
                   IndexColumn& ends) {
  for (const auto& range : indexes) {
    begins.Add(boost::icl::first(range));
    ends.Add(boost::icl::last_next(range));
  }
}

}  // namespace

SegmentStore::SegmentStore(Storage& storage) : storage_(storage) {
  storage.scan(encode_key(kIndexesPrefix, {}), get_prefix_end(kIndexesPrefix),
               [this](std::string_view key, std::string_view value) {
                 pb::SegmentRanges ranges;
                 if (!ranges.ParseFromString(std::string(value))) return true;
                 const auto indexes =
                     decode_ranges(ranges.begins(), ranges.ends());
                 if (indexes.empty()) return true;
                 indexes_[decode_key(key)] = indexes;
                 compact_indexes_[decode_key(key)] = decode_ranges(
                     ranges.compact_begins(), ranges.compact_ends());
                 return true;
               });
}

void SegmentStore::store_segment(SegmentId id, std::string encoded,
                                 std::function<void()> on_durable) {
  std::map<SegmentIndex, std::string> segments;
  segments[id.index] = std::move(encoded);
  store_segments(id.lp, std::move(segments), std::move(on_durable));
}

void SegmentStore::store_span(SegmentId first, SegmentIndex last_index,
                              std::string encoded, SpilledPrefix prefix) {
  std::map<SegmentIndex, std::string> segments;
  for (SegmentIndex index = first.index; index < last_index; ++index) {
    segments.emplace_hint(segments.end(), index,
                          encode_segment_link(last_index));
  }
  segments[last_index] = std::move(encoded);
  store_segments(first.lp, std::move(segments), {}, std::move(prefix));
  if (first.index < last_index) mark_compact(first, last_index + 1);
}

void SegmentStore::store_segments(LpIndex lp,
                                  std::map<SegmentIndex, std::string> segments,
                                  std::function<void()> on_durable,
                                  SpilledPrefix prefix) {
  WriteBatch batch;
  std::vector<SegmentId> ids;
  for (auto& [index, encoded] : segments) {
    const auto bytes = std::make_shared<const std::string>(std::move(encoded));
    const std::optional<BlockRange> block = decode_block_range(*bytes);
    const BlockRange range = block.value_or(BlockRange{index, index});
    for (SegmentId id{lp, std::max(range.first_index,
                                   std::min(index, expired_ends_[lp]))};
         id.index <= range.last_index; ++id.index) {
      ids.push_back(id);
      unsynced_[id] = {.rest = bytes};
      batch.put(get_segment_key(id), bytes);
      indexes_[lp].add(id.index);
      if (block || decode_segment_link(*bytes) || !prefix.empty() ||
          bytes->size() > kMaxCompactedSize) {
        compact_indexes_[lp].add(id.index);
      } else {
        compact_indexes_[lp].subtract(id.index);
      }
    }
  }
  if (!prefix.empty()) {
    batch.spilled_prefixes[get_segment_key(ids.back())] = prefix;
    unsynced_[ids.back()].prefix = std::move(prefix);
  }
  write_indexes(lp, batch);
  storage_.write(std::move(batch), [this, ids = std::move(ids),
                                    on_durable = std::move(on_durable)] {
    for (const SegmentId id : ids) unsynced_.erase(id);
    if (on_durable) on_durable();
  });
}

void SegmentStore::store_copies(LpIndex lp,
                                std::map<SegmentIndex, std::string> segments,
                                std::function<void()> on_durable) {
  const std::size_t count = segments.size();
  unsynced_copy_counts_[lp] += count;
  store_segments(lp, std::move(segments),
                 [this, lp, count, on_durable = std::move(on_durable)] {
                   unsynced_copy_counts_[lp] -= count;
                   if (on_durable) on_durable();
                 });
}

void SegmentStore::cache_copy(SegmentId id, std::string encoded) {
  // The link that has led to a large segment must stay readable too.
  constexpr std::size_t kMinCount = 2;
  constexpr std::size_t kMaxCount = 256;
  cached_copies_.emplace_front(id, std::move(encoded));
  std::size_t count = 0;
  std::size_t size = 0;
  cached_copies_.remove_if([&](const auto& copy) {
    size += copy.second.size();
    return ++count > (size > kCacheSize ? kMinCount : kMaxCount);
  });
}

void SegmentStore::await_durable(std::function<void()> done) {
  if (unsynced_.empty()) return done();
  storage_.write({}, std::move(done));
}

std::optional<std::string> SegmentStore::read_encoded_segment(SegmentId id) {
  return reconcile_read(id, unsynced_.contains(id)
                                ? std::nullopt
                                : storage_.read(get_segment_key(id)));
}

void SegmentStore::read_encoded_segments(SegmentId first, SegmentIndex end,
                                         Storage::SegmentVisit visit) {
  storage_.read_segments(
      first.lp, first.index, end,
      [&](SegmentIndex index, std::optional<std::string> encoded) {
        return visit(index,
                     reconcile_read({first.lp, index}, std::move(encoded)));
      });
}

std::optional<std::string> SegmentStore::reconcile_read(
    SegmentId id, std::optional<std::string> encoded) {
  if (const auto found = unsynced_.find(id); found != unsynced_.end()) {
    return join_segment(found->second.prefix, *found->second.rest);
  }
  if (!encoded) {
    mark_damaged(id.lp, {id.index});
  } else if (!contains_segment(id)) {
    // The list was older than the file, or a read error was transient.
    if (!check_encoded_segment(*encoded).ok()) return std::nullopt;
    store_copies(id.lp, {{id.index, *encoded}}, {});
  }
  return encoded;
}

std::optional<std::string> SegmentStore::read_stored_or_cached(SegmentId id) {
  if (auto encoded = read_encoded_segment(id)) return encoded;
  for (const auto& [cached_id, encoded] : cached_copies_) {
    const std::optional<BlockRange> block = decode_block_range(encoded);
    if (cached_id == id ||
        (cached_id.lp == id.lp && block && block->contains_index(id.index)))
      return encoded;
  }
  return std::nullopt;
}

std::optional<std::string> SegmentStore::read_link_target(SegmentId& id) {
  std::optional<std::string> encoded = read_stored_or_cached(id);
  const auto target_index =
      encoded ? decode_segment_link(*encoded) : std::nullopt;
  if (!target_index) return encoded;
  const SegmentIndex link_index = std::exchange(id.index, *target_index);
  encoded = read_stored_or_cached(id);
  // No span is compacted, so a block here would lack the link's history.
  const auto block = encoded ? decode_block_range(*encoded) : std::nullopt;
  if (block && !block->contains_index(link_index)) return std::nullopt;
  return encoded;
}

std::shared_ptr<const Segment> SegmentStore::read_segment(SegmentId id) {
  if (auto cached = find_cached(id)) return cached;
  const std::optional<std::string> encoded = read_link_target(id);
  return encoded ? decode_stored(id, *encoded) : nullptr;
}

std::shared_ptr<const Segment> SegmentStore::search_segment(
    SegmentId id, const ReadingSet& keys) {
  if (auto cached = find_cached(id)) return cached;
  const std::optional<std::string> encoded = read_link_target(id);
  if (!encoded) return nullptr;
  if (encoded->size() > kMaxWhollySearchedSize ||
      decode_block_range(*encoded)) {
    if (auto found = find_encoded_readings(*encoded, keys); found.ok()) {
      return std::make_shared<Segment>(Segment{.readings = *std::move(found)});
    }
  }
  return decode_stored(id, *encoded);
}

std::shared_ptr<const Segment> SegmentStore::find_cached(SegmentId id) {
  const auto cached = std::ranges::find(cache_, id, &CacheEntry::id);
  if (cached == cache_.end()) return nullptr;
  cache_.splice(cache_.begin(), cache_, cached);
  cached->segment->readings.drop_caches();
  return cached->segment;
}

std::shared_ptr<const Segment> SegmentStore::decode_stored(
    SegmentId id, const std::string& encoded) {
  if (auto cached = find_cached(id)) return cached;
  absl::StatusOr<Segment> decoded = decode_segment(encoded, &storage_);
  if (!decoded.ok()) {
    mark_damaged(id.lp, {id.index});
    return nullptr;
  }
  auto segment = std::make_shared<const Segment>(*std::move(decoded));
  for (; cached_size_ > kCacheSize; cache_.pop_back()) {
    cached_size_ -= cache_.back().encoded_size;
  }
  cached_size_ += encoded.size();
  cache_.push_front({id, segment, encoded.size()});
  return segment;
}

SegmentIndexSet SegmentStore::find_missing(LpIndex lp, SegmentIndex begin,
                                           SegmentIndex end) const {
  SegmentIndexSet missing(make_range(begin, end));
  if (const auto found = indexes_.find(lp); found != indexes_.end()) {
    missing -= found->second;
  }
  return missing;
}

SegmentIndexSet SegmentStore::find_uncompacted(LpIndex lp) const {
  const auto stored = indexes_.find(lp);
  if (stored == indexes_.end()) return {};
  return stored->second - compact_indexes_.at(lp);
}

void SegmentStore::mark_compact(SegmentId first, SegmentIndex end) {
  compact_indexes_[first.lp].add(make_range(first.index, end));
}

SegmentIndex SegmentStore::find_span_begin(SegmentId id) {
  return *std::partition_point(
      boost::counting_iterator<SegmentIndex>(0),
      boost::counting_iterator<SegmentIndex>(id.index),
      [&](SegmentIndex index) {
        const auto encoded = contains_segment({id.lp, index})
                                 ? read_encoded_segment({id.lp, index})
                                 : std::nullopt;
        return !encoded || decode_segment_link(*encoded).value_or(0) < id.index;
      });
}

std::vector<LpIndex> SegmentStore::list_lps() const {
  std::vector<LpIndex> lps;
  for (const auto& [lp, indexes] : indexes_) lps.push_back(lp);
  return lps;
}

void SegmentStore::release_segments(LpIndex begin, LpIndex end) {
  WriteBatch batch;
  batch.erase_range(get_segment_key({begin, 0}), get_segment_key({end, 0}));
  for (auto entry = indexes_.lower_bound(begin);
       entry != indexes_.end() && entry->first < end;) {
    // write_indexes erases the entry.
    const LpIndex lp = (entry++)->first;
    indexes_[lp].clear();
    write_indexes(lp, batch);
  }
  storage_.write(std::move(batch), {});
}

void SegmentStore::expire_segments(SegmentId id) {
  SegmentIndex& expired_end = expired_ends_[id.lp];
  if (id.index <= expired_end) return;
  expired_end = id.index;
  indexes_[id.lp].subtract(make_range(0, id.index));
  WriteBatch batch;
  batch.erase_range(get_segment_key({id.lp, 0}), get_segment_key(id));
  write_indexes(id.lp, batch);
  storage_.write(std::move(batch), {});
}

std::optional<SegmentId> SegmentStore::find_next_file(
    SegmentId position) const {
  const auto range =
      make_range(position.index, position.index + kSegmentsPerFile);
  for (auto entry = indexes_.lower_bound(position.lp); entry != indexes_.end();
       ++entry) {
    if (boost::icl::intersects(entry->second, range)) {
      return SegmentId{entry->first, position.index};
    }
  }
  std::optional<SegmentId> next;
  for (const auto& [lp, indexes] : indexes_) {
    const SegmentIndexSet older = select_before(indexes, position.index);
    if (older.empty()) continue;
    const SegmentIndex index =
        boost::icl::last(older) / kSegmentsPerFile * kSegmentsPerFile;
    if (!next || index > next->index) next = {lp, index};
  }
  return next;
}

std::uint64_t SegmentStore::count_segments_from(SegmentId position) const {
  std::uint64_t count = 0;
  for (const auto& [lp, indexes] : indexes_) {
    const SegmentIndex end =
        position.index + (lp >= position.lp ? kSegmentsPerFile : 0);
    count += select_before(indexes, end).size();
  }
  return count;
}

void SegmentStore::verify_file(SegmentId file, bool reads_contents,
                               std::function<void(const VerifyResult&)> done) {
  VerifyRequest request{.lp = file.lp, .reads_contents = reads_contents};
  for (SegmentId id = file; id.index < file.index + kSegmentsPerFile;
       ++id.index) {
    if (contains_segment(id) && !unsynced_.contains(id)) {
      request.indexes.push_back(id.index);
    }
  }
  if (request.indexes.empty()) return done({});
  storage_.verify_segments(
      std::move(request),
      [this, lp = file.lp, done = std::move(done)](const VerifyResult& result) {
        mark_damaged(lp, result.unreadable_indexes);
        done(result);
      });
}

bool SegmentStore::contains_segment(SegmentId id) const {
  const auto found = indexes_.find(id.lp);
  return found != indexes_.end() &&
         boost::icl::contains(found->second, id.index);
}

// The record stays on the disk, where a later read may still succeed.
void SegmentStore::mark_damaged(LpIndex lp,
                                const std::vector<SegmentIndex>& indexes) {
  std::vector<SegmentIndex> damaged;
  for (const SegmentIndex index : indexes) {
    if (contains_segment({lp, index}) && !unsynced_.contains({lp, index})) {
      indexes_[lp].subtract(index);
      damaged.push_back(index);
    }
  }
  if (damaged.empty()) return;
  damaged_count_ += damaged.size();
  spdlog::error("segments [{}] of LP {} are damaged and will be copied again",
                fmt::join(damaged, ", "), lp);
  WriteBatch batch;
  write_indexes(lp, batch);
  storage_.write(std::move(batch), {});
}

void SegmentStore::write_indexes(LpIndex lp, WriteBatch& batch) {
  std::string key = encode_key(kIndexesPrefix, {lp});
  if (indexes_[lp].empty()) {
    indexes_.erase(lp);
    compact_indexes_.erase(lp);
    return batch.erase(std::move(key));
  }
  pb::SegmentRanges ranges;
  encode_ranges(indexes_[lp], *ranges.mutable_begins(), *ranges.mutable_ends());
  encode_ranges(compact_indexes_[lp] &= indexes_[lp],
                *ranges.mutable_compact_begins(),
                *ranges.mutable_compact_ends());
  batch.put(std::move(key), ranges.SerializeAsString());
}

}  // namespace twinwarp
