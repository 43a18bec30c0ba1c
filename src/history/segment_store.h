#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "history/segment_layout.h"
#include "storage/storage.h"

namespace twinwarp {

using SegmentIndexSet = boost::icl::interval_set<SegmentIndex>;

// The sealed segments on one node's disk. They are committed and immutable, so
// any copy is as good as another, however old its disk.
class SegmentStore {
 public:
  explicit SegmentStore(Storage& storage);

  // The segment is readable at once. `on_durable` may be empty.
  void store_segment(SegmentId id, std::string encoded,
                     std::function<void()> on_durable);

  // Calls `done`, possibly at once, when all stored segments are durable.
  void await_durable(std::function<void()> done);

  // Both return nothing for a missing segment, and treat a damaged one as
  // missing from then on.
  std::optional<std::string> read_encoded_segment(SegmentId id);
  // `instant` is as for decode_segment; such a result is not cached.
  std::shared_ptr<const Segment> read_segment(SegmentId id,
                                              std::optional<Time> instant = {});

  // Returns the indexes in [begin, end) that are not stored.
  SegmentIndexSet find_missing(LpIndex lp, SegmentIndex begin,
                               SegmentIndex end) const;
  std::vector<LpIndex> list_lps() const;

  // Erases some segments of `lp`; repeated calls erase all.
  void release_segments(LpIndex lp);
  // Erases the segments before `index` of all LPs.
  void expire_segments(SegmentIndex index);

 private:
  struct CacheEntry {
    SegmentId id;
    std::shared_ptr<const Segment> segment;
    std::size_t encoded_size = 0;
  };

  void discard_segment(SegmentId id);
  void write_indexes(LpIndex lp, WriteBatch& batch);

  Storage& storage_;
  // No set is empty.
  std::map<LpIndex, SegmentIndexSet> indexes_;
  // Segments that Storage::read may not observe yet.
  std::map<SegmentId, std::string> unsynced_;
  // Most recently used first.
  std::list<CacheEntry> cache_;
  std::size_t cached_size_ = 0;
  SegmentIndex expired_count_ = 0;
};

}  // namespace twinwarp
