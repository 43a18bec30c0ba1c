#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/task_queue.h"
#include "late_archive/late_block.h"

namespace twinwarp {

// Combines small writes, so that the voters' work does not grow with the number
// of requests that have a late reading. See journal/late-archive.md.
class LateBatcher {
 public:
  using BlockWriter =
      std::function<void(const pb::LateBlock& block, StatusCallback done)>;

  LateBatcher(TaskQueue& tasks, BlockWriter write_block)
      : tasks_(tasks), write_block_(std::move(write_block)) {}

  // Calls `done` with the result of a block that contains `readings`.
  void add_readings(const std::vector<Reading>& readings, StatusCallback done);

 private:
  void write_batch();

  TaskQueue& tasks_;
  const BlockWriter write_block_;
  std::vector<Reading> readings_;
  std::vector<StatusCallback> callbacks_;
  // Until the timer that the last write has started.
  bool is_collecting_ = false;
};

}  // namespace twinwarp
