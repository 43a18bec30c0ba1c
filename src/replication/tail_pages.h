#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/task_queue.h"
#include "history/segment.h"
#include "replication/replication.pb.h"

// A tail travels in pages, which omit the committed history and the runs of
// readings that the receiver has already.
namespace twinwarp {

using ReadingRuns = google::protobuf::RepeatedPtrField<pb::ReadingRun>;

// Bounds the pages that wait for the disk.
inline constexpr Duration kMaxPageWriteDelay = 100 * kMillisecond;

// Keeps the pages in flight far below the limit of the send queues, which is a
// share of memory_budget too.
struct PageLimits {
  explicit PageLimits(std::size_t memory_budget_bytes);

  std::uint32_t reading_count;
  std::size_t transfer_count;
};

// A tail of one page is usually a suffix for which a recovery waits. A larger
// one is usually for a new member, and must not delay the readings.
inline WorkClass get_work_class(const pb::TailRequest& request) {
  return request.has_cursor() ? WorkClass::kRepair : WorkClass::kRecovery;
}

// Divides the readings of `tail` after `time` into a bounded number of runs and
// a short remainder, and returns the runs.
ReadingRuns summarize_readings(const ReadingSet& tail, Time time);

// What a copy needs of a tail at one instant. It shares the tail's readings.
class TailSnapshot {
 public:
  // `state` is for TailPage.state. `request` is for the first page.
  TailSnapshot(const Segment& tail, std::vector<pb::Span> spans,
               pb::Reset state, const pb::TailRequest& request);

  pb::TailReply read_page(const pb::TailRequest& request) const;

 private:
  // These two advance `cursor`, and return whether nothing is left.
  bool read_history(const pb::TailRequest& request, pb::TailCursor& cursor,
                    pb::TailPage& page) const;
  bool read_readings(const pb::TailRequest& request, pb::TailCursor& cursor,
                     pb::TailPage& page) const;

  // If present, tail_ has only what follows it, and no checkpoint.
  std::optional<Time> base_time_;
  Segment tail_;
  std::vector<pb::Span> spans_;
  pb::Reset state_;
};

// Appends the readings of `page` to `readings`. Returns false if `old_readings`
// lacks a run.
bool append_page_readings(const pb::TailPage& page,
                          const ReadingSet& old_readings, ReadingSet& readings);

}  // namespace twinwarp
