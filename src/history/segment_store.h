#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "history/segment_layout.h"
#include "storage/storage.h"

namespace twinwarp {

using SegmentIndexSet = boost::icl::interval_set<SegmentIndex>;

// The sealed segments on one node's disk. Their history is committed, so any
// copy is as good as another, however old its disk. A block is a copy of each
// of its segments, and replaces them when it is stored as one. The stored list
// of them is only a claim: reads and the Scrubber correct it in both
// directions.
class SegmentStore {
 public:
  explicit SegmentStore(Storage& storage);

  // The segment is readable at once. `on_durable` may be empty.
  void store_segment(SegmentId id, std::string encoded,
                     std::function<void()> on_durable);
  // The same for the segments of first.lp from first.index through
  // `last_index`. `prefix` precedes `encoded`.
  void store_span(SegmentId first, SegmentIndex last_index, std::string encoded,
                  SpilledPrefix prefix = {});

  // The same for segments that this node's log cannot recreate.
  void store_copies(LpIndex lp, std::map<SegmentIndex, std::string> segments,
                    std::function<void()> on_durable);
  // Makes a copy for which the disk has no space readable by the functions that
  // follow links, until later calls displace it. It does not count as stored.
  void cache_copy(SegmentId id, std::string encoded);
  // The copies that are readable but not yet durable.
  std::size_t get_unsynced_copy_count(LpIndex lp) const {
    const auto found = unsynced_copy_counts_.find(lp);
    return found == unsynced_copy_counts_.end() ? 0 : found->second;
  }
  bool has_unsynced_segment(LpIndex lp) const {
    return unsynced_.lower_bound({lp, 0}) != unsynced_.lower_bound({lp + 1, 0});
  }

  // Calls `done`, possibly at once, when all stored segments are durable.
  void await_durable(std::function<void()> done);

  // These return nothing for a missing segment, and treat a damaged one as
  // missing until a read succeeds or it is stored again.
  std::optional<std::string> read_encoded_segment(SegmentId id);
  // Reads [first.index, end) until `visit` is false.
  void read_encoded_segments(SegmentId first, SegmentIndex end,
                             Storage::SegmentVisit visit);
  // These three follow a link. This one sets `id` to its target, and may return
  // a block.
  std::optional<std::string> read_link_target(SegmentId& id);
  std::shared_ptr<const Segment> read_segment(SegmentId id);
  // Like read_segment, but the result may have nothing except the readings with
  // the time and sensor of one of `keys`.
  std::shared_ptr<const Segment> search_segment(SegmentId id,
                                                const ReadingSet& keys);

  // The stored segments that may be worth compacting. A segment is one from
  // when it is stored until it is in a block, or marked.
  SegmentIndexSet find_uncompacted(LpIndex lp) const;
  // Becomes durable with the LP's next write.
  void mark_compact(SegmentId first, SegmentIndex end);

  bool contains_segment(SegmentId id) const;
  // Returns the indexes in [begin, end) that are not stored.
  SegmentIndexSet find_missing(LpIndex lp, SegmentIndex begin,
                               SegmentIndex end) const;
  // Returns the first index of the span that contains the missing segment `id`,
  // as far as the stored links show.
  SegmentIndex find_span_begin(SegmentId id);
  std::vector<LpIndex> list_lps() const;

  // Erases all segments of the LPs in [begin, end), listed or not.
  void release_segments(LpIndex begin, LpIndex end);
  // Erases the segments of id.lp before id.index, listed or not.
  void expire_segments(SegmentId id);

  // A file is named by its LP and first index. Files are ordered by descending
  // index and then by LP. Returns the first at or after `position` that has a
  // segment.
  std::optional<SegmentId> find_next_file(SegmentId position) const;
  // Returns the number of segments in the files at or after `position`.
  std::uint64_t count_segments_from(SegmentId position) const;
  // Treats the unreadable segments of `file`, which is from find_next_file, as
  // missing, and then calls `done`.
  void verify_file(SegmentId file, bool reads_contents,
                   std::function<void(const VerifyResult&)> done);
  // The segments that were found damaged or lost since this object's creation.
  std::uint64_t get_damaged_count() const { return damaged_count_; }

 private:
  struct CacheEntry {
    SegmentId id;
    std::shared_ptr<const Segment> segment;
    std::size_t encoded_size = 0;
  };

  struct UnsyncedSegment {
    SpilledPrefix prefix;
    std::shared_ptr<const std::string> rest;
  };

  // Corrects the list by what Storage has returned, and that by unsynced_.
  std::optional<std::string> reconcile_read(SegmentId id,
                                            std::optional<std::string> encoded);
  std::optional<std::string> read_stored_or_cached(SegmentId id);
  std::shared_ptr<const Segment> find_cached(SegmentId id);
  // Returns null for a damaged segment.
  std::shared_ptr<const Segment> decode_stored(SegmentId id,
                                               const std::string& encoded);
  // `prefix` belongs to the last segment.
  void store_segments(LpIndex lp, std::map<SegmentIndex, std::string> segments,
                      std::function<void()> on_durable,
                      SpilledPrefix prefix = {});
  void mark_damaged(LpIndex lp, const std::vector<SegmentIndex>& indexes);
  void write_indexes(LpIndex lp, WriteBatch& batch);

  Storage& storage_;
  // No set is empty.
  std::map<LpIndex, SegmentIndexSet> indexes_;
  // Stored segments that are in a block or a span, or cannot be in one.
  std::map<LpIndex, SegmentIndexSet> compact_indexes_;
  // The argument of the last expire_segments for each LP.
  std::map<LpIndex, SegmentIndex> expired_ends_;
  // Segments that Storage::read may not observe yet.
  std::map<SegmentId, UnsyncedSegment> unsynced_;
  // Most recently used first.
  std::list<CacheEntry> cache_;
  std::size_t cached_size_ = 0;
  // See cache_copy. Newest first.
  std::list<std::pair<SegmentId, std::string>> cached_copies_;
  std::map<LpIndex, std::size_t> unsynced_copy_counts_;
  std::uint64_t damaged_count_ = 0;
};

}  // namespace twinwarp
