#pragma once

#include <functional>
#include <memory>

#include "base/lifetime.h"
#include "scenario/executor.h"
#include "scenario/run_program.h"

namespace twinwarp {

// Simulates the whole plant on one node, in executor tasks. Destruction stops
// the run.
class SequentialRun {
 public:
  // `done` receives a serialized pb::RunResult and may not destroy the run.
  SequentialRun(Executor& executor, RunProgram program,
                std::function<void(std::string)> done);
  ~SequentialRun();

  Time get_time() const { return time_; }

 private:
  struct Core;

  void submit_slice();

  Executor& executor_;
  std::function<void(std::string)> done_;
  // Belongs to the executor while a task is in progress.
  std::shared_ptr<Core> core_;
  Time time_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
