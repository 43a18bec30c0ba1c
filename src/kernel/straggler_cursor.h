#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <vector>

#include "kernel/object_timeline.h"

namespace twinwarp {

// Finds a straggler's position among the executions that changed nothing. A hot
// sensor has thousands of those, and its stragglers run in key order, so each
// continues from the position of the previous one.
class StragglerCursor {
 public:
  // Returns the latest link whose record is before `event` or has changes.
  RecordLink& skip_unchanged_records(ObjectTimeline& object,
                                     const Event& event) {
    const auto can_skip = [&event](const RecordLink& link) {
      return link.is_after(event) && link.record->change_size == 0;
    };
    RecordLink* link = &object.latest;
    std::vector<RecordLink>* const cached = find_skipped_records(object);
    if (cached == nullptr) {
      std::size_t skipped_count = 0;
      for (; can_skip(*link); link = &link->record->previous) ++skipped_count;
      if (skipped_count >= kMinCachedCount) {
        const std::size_t index = replacement_count_++ % kCachedObjectCount;
        objects_[index] = &object;
        skipped_[index].clear();
      }
      return *link;
    }
    std::vector<RecordLink>& skipped = *cached;
    if (!skipped.empty() &&
        (skipped[0].record != link->record || skipped[0].time != link->time)) {
      skipped.clear();
    }
    while (!skipped.empty() && !skipped.back().is_after(event))
      skipped.pop_back();
    if (!skipped.empty()) link = &skipped.back().record->previous;
    for (; can_skip(*link); link = &link->record->previous)
      skipped.push_back(*link);
    return *link;
  }

  // Must be called when records of `object` are unlinked.
  void invalidate_object(const ObjectTimeline& object) {
    if (auto* const skipped = find_skipped_records(object)) skipped->clear();
  }

 private:
  static constexpr std::size_t kMinCachedCount = 16;
  // The stragglers of several hot objects are interleaved.
  static constexpr std::size_t kCachedObjectCount = 8;

  std::vector<RecordLink>* find_skipped_records(const ObjectTimeline& object) {
    const auto* const found = std::ranges::find(objects_, &object);
    return found == objects_.end() ? nullptr
                                   : &skipped_[found - objects_.begin()];
  }

  std::array<const ObjectTimeline*, kCachedObjectCount> objects_{};
  // The consecutive records of each, latest first.
  std::array<std::vector<RecordLink>, kCachedObjectCount> skipped_;
  std::size_t replacement_count_ = 0;
};

}  // namespace twinwarp
