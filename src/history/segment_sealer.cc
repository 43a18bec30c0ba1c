#include "history/segment_sealer.h"

#include <algorithm>
#include <utility>

namespace twinwarp {

SegmentSealer::SegmentSealer(Segment& tail, Time end_time)
    : encoder_(end_time),
      reading_digest_(tail.checkpoint.snapshot.reading_digest),
      last_readings_(tail.checkpoint.last_readings) {
  // As a prefix, the entries keep their indexes when later ones are erased.
  std::stable_partition(
      tail.changes.begin(), tail.changes.end(),
      [=](const StateChange& change) { return change.time <= end_time; });
  std::stable_partition(
      tail.events.begin(), tail.events.end(),
      [=](const Event& event) { return event.send_time <= end_time; });
}

bool SegmentSealer::seal_part(const Segment& tail) {
  const auto first = encoder_.get_remaining_readings(tail).first;
  if (!encoder_.encode_part(tail)) return false;
  apply_readings({first, encoder_.get_remaining_readings(tail).first});
  return true;
}

SegmentSealer::Result SegmentSealer::finish_sealing(Segment& tail) {
  const Time end_time = encoder_.get_end_time();
  const ReadingRange remaining = encoder_.get_remaining_readings(tail);
  apply_readings(remaining);
  std::string encoded = encoder_.finish_encoding(tail);
  tail.checkpoint = {{end_time, restore_objects(tail, end_time),
                      restore_pending_events(tail, end_time), reading_digest_},
                     std::move(last_readings_)};
  erase_batches(tail, [end_time](Time time) { return time <= end_time; });
  return {std::move(encoded), tail.readings.erase_prefix(remaining.last)};
}

void SegmentSealer::apply_readings(ReadingRange readings) {
  if (readings.first == readings.last) return;
  reading_digest_ += hash_readings(readings);
  update_last_readings(readings, last_readings_);
}

}  // namespace twinwarp
