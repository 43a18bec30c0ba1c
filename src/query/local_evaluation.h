#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "history/segment_codec.h"
#include "query/query_context.h"

namespace twinwarp {

// Maps the segments that a query assigns to this node, one after the other, in
// steps whose cost does not depend on the number of entries in a segment.
class LocalEvaluation {
 public:
  // `header` must outlive this object. `on_item` receives one result or
  // failure, and may destroy this object.
  LocalEvaluation(QueryContext& context, const pb::QueryHeader& header,
                  pb::QueryAssignment assignment,
                  std::function<void(pb::QueryPage)> on_item);

  // Does nothing while an item is in progress, or if none remains.
  void start_next_item();
  bool is_complete() const { return index_ == assignment_.positions_size(); }
  // Whether it waits only for a queue that has advanced since the last call.
  bool poll_advance();

 private:
  // The evaluation of the current item.
  struct Item {
    SegmentId id;
    MapArguments arguments;
    // Exceeds 1 if the mapper also covers the next items of the assignment.
    int segment_count = 1;
    std::unique_ptr<SegmentMapper> mapper;
    bool is_scanned = false;
    bool is_loading = false;
    // The source is one of these three.
    std::optional<std::uint64_t> tail_reset_count;
    std::unique_ptr<EncodedSegmentScan> encoded_scan;
    std::shared_ptr<const Segment> loaded_segment;
    SegmentScan scan;
  };

  Item create_item() const;
  RegisteredFunction::CacheKey get_cache_key() const;
  void post_step();
  // Fails unless this node has the same switches as the requesting one.
  absl::Status check_switches() const;
  void run_step();
  void scan_tail(const Replica& replica);
  void scan_sealed_segment();
  // Adds the next items to the current one while they are in the same span.
  void extend_item(SegmentId span_end);
  void load_segment();
  void scan_decoded_part(const Segment& segment);
  void create_mapper(VersionIndex version);
  void finish_item(absl::StatusOr<std::string> result);

  QueryContext& context_;
  const pb::QueryHeader& header_;
  const pb::QueryAssignment assignment_;
  const std::function<void(pb::QueryPage)> on_item_;
  RegisteredFunction& function_;
  // Empty once all items are finished.
  std::unique_ptr<QueryScheduler::Job> job_;
  std::uint64_t polled_step_count_;
  int index_ = 0;
  bool has_item_ = false;
  Item item_;
  SharedModel model_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
