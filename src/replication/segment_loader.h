#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "history/segment_store.h"
#include "replication/replication.pb.h"
#include "replication/reply_size_controller.h"

namespace twinwarp {

// Names the segments [first.index, end) of first.lp and their interval of time.
std::string describe_segments(const SegmentLayout& layout, SegmentId first,
                              SegmentIndex end);

// Reads sealed segments, first copying from another node those that this node
// lacks. Also serves this node's segments to others.
class SegmentLoader {
 public:
  SegmentLoader(const NodeContext& context, const ClusterView& view,
                SegmentStore& segments);

  // Calls `done`, possibly at once, with the segment or with kUnavailable.
  void load_segment(SegmentId id,
                    Callback<std::shared_ptr<const Segment>> done);
  // The same for SegmentStore::search_segment, but fails with kDataLoss.
  void search_segment(SegmentId id, const ReadingSet& keys,
                      Callback<std::shared_ptr<const Segment>> done);

  // Copies the missing segments of first.lp in [first.index, end). Calls
  // `done`, possibly at once, when each is stored here or no reachable node
  // has it. Its argument is whether every participant that was asked replied.
  void copy_segments(SegmentId first, SegmentIndex end,
                     std::function<void(bool)> done);
  // The same, but asks only the target of `route`.
  void copy_segments_from(PeerRoute route, SegmentId first, SegmentIndex end,
                          std::function<void(bool)> done);

  // Late ticks show that the node is short of CPU time, and slow bulk copies.
  void tick();

  // If not, copy_segments ends early, and load_segment stores nothing.
  bool has_space_for_copies() const;

 private:
  struct Transfer {
    SegmentId first;
    SegmentIndex end = 0;
    // The last is being asked, and the others are next.
    std::vector<PeerRoute> candidates;
    std::function<void(bool)> done;
    // The pages of the next segment that have arrived.
    std::string received_bytes;
    bool have_participants_replied = true;
    // Whether it belongs to load_segment.
    bool is_load = false;
  };
  // A segment that is being sent in pages.
  struct PagedSegment {
    std::string bytes;
    std::uint64_t checksum = 0;
    Time use_time = 0;
  };

  pb::SegmentReply read_segments(const pb::SegmentRequest& request);
  // Requires: `id` is in paged_segments_.
  void add_page(SegmentId id, const pb::SegmentRequest& request,
                pb::SegmentReply& reply);
  void schedule_expiry(SegmentId id);
  std::vector<PeerRoute> list_candidates(SegmentId id) const;
  absl::Status get_missing_error(SegmentId id) const;
  // Returns how long a transfer that has received `size` bytes must pause.
  Duration reserve_pause(std::size_t size);
  std::size_t get_max_reply_bytes() const;
  void request_segments(const std::shared_ptr<Transfer>& transfer,
                        SegmentIndex begin);
  // Returns whether `transfer` may receive further pages. If not, it starts
  // again after another load has ended.
  bool admit_paged_load(const std::shared_ptr<Transfer>& transfer);
  void end_paged_load(SegmentId id);
  void store_segments(const std::shared_ptr<Transfer>& transfer,
                      pb::SegmentReply& reply);

  const NodeContext& context_;
  const ClusterView& view_;
  SegmentStore& segments_;
  // The calls of load_segment that wait for a copy.
  std::map<SegmentId, std::vector<Callback<std::shared_ptr<const Segment>>>>
      loads_;
  // Those of loads_ that are receiving pages, and those that wait to do so.
  std::set<SegmentId> paged_loads_;
  std::deque<std::shared_ptr<Transfer>> waiting_loads_;
  std::map<SegmentId, PagedSegment> paged_segments_;
  // For each LP, the former replica that sent its last copy.
  std::map<LpIndex, NodeIndex> last_holders_;
  // The size of the copies that are not durable yet.
  std::size_t unsynced_bytes_ = 0;
  Time tick_time_ = context_.get_running_time();
  // A moving average.
  Duration tick_delay_ = 0;
  Time pause_end_time_ = 0;
  ReplySizeController reply_size_;
  std::uint64_t route_counter_ = 0;
};

}  // namespace twinwarp
