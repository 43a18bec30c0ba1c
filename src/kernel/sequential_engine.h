#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "kernel/model.h"
#include "kernel/reading.h"
#include "kernel/snapshot.h"

namespace twinwarp {

// Executes events in key order on one thread. The oracle for Time Warp, with
// which it shares only the model interface.
class SequentialEngine {
 public:
  // `snapshot` holds every object. `model` must outlive the engine.
  SequentialEngine(const Model& model, Snapshot snapshot);
  ~SequentialEngine();

  // Requires: reading.time > get_time(), and an identity not added before.
  void add_reading(const Reading& reading);

  // Executes every event at or before `end_time`.
  void run_until(Time end_time);

  Time get_time() const;
  std::uint64_t get_event_count() const;
  // Valid until the next call of run_until.
  std::string_view get_state(ObjectIndex object) const;
  Snapshot take_snapshot() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp
