// The part of TiledEngine that runs a large group through a window: in batches
// of equal duration, each of which is prefetched during the previous ones. See
// journal/cache-blocking.md.

#include <algorithm>
#include <bit>

#include "kernel/tiled_implementation.h"

namespace twinwarp {
namespace {

// The intended number of delayed events in a batch.
constexpr std::size_t kBatchEventCount = 48;
constexpr std::size_t kMaxBatchCount = 1 << 18;
// A change of shifts puts the timers of all stations into one batch.
constexpr std::size_t kMaxFreeBatchCapacity = 512;

}  // namespace

void TiledEngine::Implementation::enter_large_group(Group& group) {
  const std::uint64_t expected_count = std::max(
      std::exchange(group.batched_event_count, 0), 4 * group.objects.size());
  const std::uint64_t last_offset = window_end_time_ - time_ - 1;
  batch_shift_ =
      std::bit_width(last_offset / std::min(expected_count / kBatchEventCount,
                                            kMaxBatchCount));
  next_batch_ = 0;
  batch_count_ = (last_offset >> batch_shift_) + 1;
  batches_.resize(std::max(batches_.size(), batch_count_));
  loop_.begin_window(time_, time_);
  loop_.set_upcoming_objects({});
  group.extract_events(window_end_time_,
                       [&](const Event& event) { push_event(event, group); });
}

// Returns false if the entered group has no batch left.
bool TiledEngine::Implementation::enter_next_batch(Group& group) {
  if (next_batch_ == batch_count_) return false;
  deliver_outbox();
  while (batches_[next_batch_].empty()) {
    if (++next_batch_ == batch_count_) return false;
  }
  const Time start_time =
      time_ + 1 + (static_cast<Time>(next_batch_) << batch_shift_);
  loop_.begin_window(start_time,
                     start_time + std::min((Duration{1} << batch_shift_) - 1,
                                           window_end_time_ - start_time));
  std::vector<Event>& batch =
      free_batches_.emplace_back(std::move(batches_[next_batch_++]));
  for (const Event& event : batch) loop_.push_event(event);
  group.batched_event_count += batch.size();
  if (objects_.size() >= kMinPrefetchedObjectCount)
    prefetch_batches(batch.size());
  batch.clear();
  if (batch.capacity() > kMaxFreeBatchCapacity) free_batches_.pop_back();
  return true;
}

// Each stage reads what the preceding one has loaded during the last batch.
// The current batch has `event_count` events.
void TiledEngine::Implementation::prefetch_batches(std::size_t event_count) {
  if (next_batch_ + 3 > batch_count_) return;
  for (const Event& event : batches_[next_batch_ + 2])
    __builtin_prefetch(&event);
  for (const Event& event : batches_[next_batch_ + 1]) {
    if (event.receiver >= kMarkerFlag) prefetch_marker(event);
    prefetcher_.prefetch_addresses(get_receiver(event), objects_.data());
  }
  batch_objects_.resize(3 * batches_[next_batch_].size());
  auto object = batch_objects_.begin();
  for (const Event& event : batches_[next_batch_]) {
    if (event.receiver >= kMarkerFlag &&
        !headers_[objects_[get_receiver(event)].tile].is_active)
      continue;
    *object = get_receiver(event);
    const auto neighbors = prefetcher_.get_neighbors(*object++);
    *object++ = neighbors[0];
    *object++ = neighbors[1];
    __builtin_prefetch(&headers_[objects_[get_receiver(event)].tile]);
  }
  batch_objects_.erase(object, batch_objects_.end());
  loop_.set_upcoming_objects(batch_objects_,
                             batch_objects_.size() / event_count + 1);
}

}  // namespace twinwarp
