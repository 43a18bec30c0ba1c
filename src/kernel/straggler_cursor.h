#pragma once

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
    if (&object != object_) {
      std::size_t skipped_count = 0;
      for (; can_skip(*link); link = &link->record->previous) ++skipped_count;
      if (skipped_count >= kMinCachedCount) {
        object_ = &object;
        skipped_.clear();
      }
      return *link;
    }
    if (!skipped_.empty() && (skipped_[0].record != link->record ||
                              skipped_[0].time != link->time)) {
      skipped_.clear();
    }
    while (!skipped_.empty() && !skipped_.back().is_after(event))
      skipped_.pop_back();
    if (!skipped_.empty()) link = &skipped_.back().record->previous;
    for (; can_skip(*link); link = &link->record->previous)
      skipped_.push_back(*link);
    return *link;
  }

  // Must be called when records of `object` are unlinked.
  void invalidate_object(const ObjectTimeline& object) {
    if (&object == object_) skipped_.clear();
  }

 private:
  static constexpr std::size_t kMinCachedCount = 16;

  const ObjectTimeline* object_ = nullptr;
  // Its consecutive records, latest first.
  std::vector<RecordLink> skipped_;
};

}  // namespace twinwarp
