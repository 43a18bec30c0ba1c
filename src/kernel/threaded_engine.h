#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "kernel/model.h"
#include "kernel/reading.h"
#include "kernel/snapshot.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {

// Runs one TimeWarpEngine on each of several threads, with the interface and
// the results of SequentialEngine. Not thread-safe.
class ThreadedEngine {
 public:
  // `snapshot` holds every object, and `owners` gives each a thread index below
  // `thread_count`. `options` apply to each thread. `model` must outlive the
  // engine.
  ThreadedEngine(const Model& model, Snapshot snapshot,
                 std::vector<WorkerIndex> owners, std::size_t thread_count,
                 const TimeWarpOptions& options = {});
  ~ThreadedEngine();

  // Requires: reading.time > get_time(), and an identity not added before.
  void add_reading(const Reading& reading);

  // Executes and commits every event at or before `end_time`. The threads exist
  // only during the call. Requires: end_time < kMaxTime.
  void run_until(Time end_time);

  Time get_time() const;
  // Summed over the threads. committed_count is the sequential event count.
  TimeWarpStatistics get_statistics() const;
  Snapshot take_snapshot() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp
