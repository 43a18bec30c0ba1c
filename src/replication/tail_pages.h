#pragma once

#include <cstddef>
#include <cstdint>

#include "history/segment.h"
#include "replication/replication.pb.h"

// A tail travels in pages, which omit the runs of readings that
// the receiver has already.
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

// Divides the readings of `tail` after `time` into a bounded number of runs and
// a short remainder, and adds the runs to `runs`. Returns the hash of them all.
std::uint64_t summarize_readings(const ReadingSet& tail, Time time,
                                 ReadingRuns& runs);

// Sets page.history, and if more follows, page.next_history_cursor and
// page.next_key. Requires: `tail` is not sealed between two pages.
void read_history_page(const Segment& tail, const pb::TailRequest& request,
                       pb::TailReply& page);

// Sets page.readings and page.next_key.
void read_page(const ReadingSet& readings, const pb::TailRequest& request,
               pb::TailReply& page);

}  // namespace twinwarp
