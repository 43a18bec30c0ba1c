#include "history/segment_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "history/codec.h"
#include "history/storage_key.h"

namespace twinwarp {
namespace {

constexpr char kSegmentPrefix = 's';
constexpr char kIndexesPrefix = 'h';
// In encoded bytes; decoded segments are about eight times as large.
constexpr std::size_t kCacheSize = 4 << 20;
constexpr int kReleaseBatchSize = 500;

// Index-major, so that new segments sort after all old ones, which compaction
// then never rewrites.
std::string get_segment_key(SegmentId id) {
  return encode_key(kSegmentPrefix, {id.index, id.lp});
}

auto make_range(SegmentIndex begin, SegmentIndex end) {
  return SegmentIndexSet::interval_type::right_open(begin, end);
}

}  // namespace

SegmentStore::SegmentStore(Storage& storage) : storage_(storage) {
  storage.scan(
      encode_key(kIndexesPrefix, {}), get_prefix_end(kIndexesPrefix),
      [this](std::string_view key, std::string_view value) {
        pb::SegmentRanges ranges;
        if (!ranges.ParseFromString(std::string(value)) ||
            ranges.begins_size() != ranges.ends_size()) {
          throw StorageError("a stored list of segments cannot be parsed");
        }
        for (int index = 0; index < ranges.begins_size(); ++index) {
          indexes_[decode_key(key)].add(
              make_range(ranges.begins(index), ranges.ends(index)));
        }
        return true;
      });
}

void SegmentStore::store_segment(SegmentId id, std::string encoded,
                                 std::function<void()> on_durable) {
  WriteBatch batch;
  batch.put(get_segment_key(id), encoded);
  indexes_[id.lp].add(id.index);
  write_indexes(id.lp, batch);
  unsynced_[id] = std::move(encoded);
  storage_.write(std::move(batch),
                 [this, id, on_durable = std::move(on_durable)] {
                   unsynced_.erase(id);
                   if (on_durable) on_durable();
                 });
}

void SegmentStore::await_durable(std::function<void()> done) {
  if (unsynced_.empty()) return done();
  storage_.write({}, std::move(done));
}

std::optional<std::string> SegmentStore::read_encoded_segment(SegmentId id) {
  if (!find_missing(id.lp, id.index, id.index + 1).empty()) return std::nullopt;
  if (const auto found = unsynced_.find(id); found != unsynced_.end()) {
    return found->second;
  }
  std::optional<std::string> encoded = storage_.read(get_segment_key(id));
  if (!encoded) discard_segment(id);
  return encoded;
}

std::shared_ptr<const Segment> SegmentStore::read_segment(
    SegmentId id, std::optional<Time> instant) {
  const auto cached = std::ranges::find(cache_, id, &CacheEntry::id);
  if (cached != cache_.end()) {
    cache_.splice(cache_.begin(), cache_, cached);
    return cached->segment;
  }
  const std::optional<std::string> encoded = read_encoded_segment(id);
  if (!encoded) return nullptr;
  absl::StatusOr<Segment> decoded = decode_segment(*encoded, instant);
  if (!decoded.ok()) {
    discard_segment(id);
    return nullptr;
  }
  auto segment = std::make_shared<const Segment>(*std::move(decoded));
  if (instant) return segment;
  for (; cached_size_ > kCacheSize; cache_.pop_back()) {
    cached_size_ -= cache_.back().encoded_size;
  }
  cached_size_ += encoded->size();
  cache_.push_front({id, segment, encoded->size()});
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

std::vector<LpIndex> SegmentStore::list_lps() const {
  std::vector<LpIndex> lps;
  for (const auto& [lp, indexes] : indexes_) lps.push_back(lp);
  return lps;
}

void SegmentStore::release_segments(LpIndex lp) {
  SegmentIndexSet& indexes = indexes_[lp];
  WriteBatch batch;
  for (int count = 0; count < kReleaseBatchSize && !indexes.empty(); ++count) {
    const SegmentIndex index = boost::icl::first(indexes);
    batch.erase(get_segment_key({lp, index}));
    indexes.subtract(index);
  }
  write_indexes(lp, batch);
  storage_.write(std::move(batch), {});
}

void SegmentStore::expire_segments(SegmentIndex index) {
  if (index <= expired_count_) return;
  expired_count_ = index;
  WriteBatch batch;
  batch.erase_range(get_segment_key({}), get_segment_key({0, index}));
  for (const LpIndex lp : list_lps()) {
    indexes_[lp].subtract(make_range(0, index));
    write_indexes(lp, batch);
  }
  storage_.write(std::move(batch), {});
}

void SegmentStore::discard_segment(SegmentId id) {
  spdlog::error("segment {} of LP {} is damaged and will be copied again",
                id.index, id.lp);
  indexes_[id.lp].subtract(id.index);
  WriteBatch batch;
  write_indexes(id.lp, batch);
  storage_.write(std::move(batch), {});
}

void SegmentStore::write_indexes(LpIndex lp, WriteBatch& batch) {
  std::string key = encode_key(kIndexesPrefix, {lp});
  if (indexes_[lp].empty()) {
    indexes_.erase(lp);
    return batch.erase(std::move(key));
  }
  pb::SegmentRanges ranges;
  for (const auto& range : indexes_[lp]) {
    ranges.add_begins(boost::icl::first(range));
    ranges.add_ends(boost::icl::last_next(range));
  }
  batch.put(std::move(key), ranges.SerializeAsString());
}

}  // namespace twinwarp
