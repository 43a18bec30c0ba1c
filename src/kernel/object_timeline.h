#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "kernel/execution_log.h"
#include "kernel/state_buffer.h"

namespace twinwarp {

// An object in Time Warp: its current state and its uncommitted executions.
struct alignas(kCacheLineSize) ObjectTimeline {
  // Undoes the state changes of the latest records while `should_undo` holds
  // for their links, and appends those records to `undone`, latest first. They
  // stay linked. Returns the link to the record before them.
  template <typename Predicate>
  RecordLink& rewind_state(Predicate should_undo,
                           std::vector<ExecutionRecord*>& undone) {
    return rewind_state_from(&latest, should_undo, undone);
  }
  // The same from `link` on. Requires: no later record has changes.
  template <typename Predicate>
  RecordLink& rewind_state_from(RecordLink* link, Predicate should_undo,
                                std::vector<ExecutionRecord*>& undone) {
    for (; should_undo(*link); link = &link->record->previous) {
      prefetch_bytes<kTypicalRecordSize>(link->record->previous.record);
      if (link->record->change_size > 0) undo_changes(*link->record, state);
      undone.push_back(link->record);
    }
    return *link;
  }

  // The inverse of rewind_state.
  void restore_state(std::vector<ExecutionRecord*>& undone) {
    for (; !undone.empty(); undone.pop_back()) {
      if (undone.back()->change_size > 0) redo_changes(*undone.back(), state);
    }
  }

  // Requires: time >= the committed time.
  std::string copy_state(Time time) {
    std::vector<ExecutionRecord*> undone;
    rewind_state([&](const RecordLink& link) { return link.time > time; },
                 undone);
    std::string bytes(state.get_bytes());
    restore_state(undone);
    return bytes;
  }

  StateBuffer state;
  RecordLink latest;
  ObjectIndex object = 0;
  // The number of its queued events that are cancelled or have held outputs.
  std::uint32_t annotation_count = 0;
};

}  // namespace twinwarp
