#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "kernel/model.h"
#include "kernel/reading.h"
#include "kernel/recording.h"
#include "kernel/relabeling.h"
#include "kernel/snapshot.h"
#include "kernel/tiling.h"

namespace twinwarp {

// What a TiledEngine simulates.
struct TiledRun {
  // If not null, the run is differential: it has the start state, the tiling
  // and the readings of the recorded run, and simulates a tile only from its
  // first input that differs. It must outlive the engine.
  const Recording* recording = nullptr;
  // Optional, for a run with `recording`.
  std::function<std::unique_ptr<Relabeling>()> create_relabeling;
  // These two are for a run without `recording`. The start snapshot holds every
  // object, and is loaded again for a restart.
  Tiling tiling;
  std::function<Snapshot()> load_start;
  // After the start, with identities distinct from each other and from those of
  // `recording`.
  std::vector<Reading> readings;
  // Required in order to call record_segment. With `recording`, the run extends
  // it, and `readings` must be empty.
  bool is_recorded = false;
};

// Computes the result of SequentialEngine on one thread, with cache blocking
// and exact-differential simulation. See docs/internals/kernel.md.
class TiledEngine {
 public:
  // `model` must outlive the engine.
  TiledEngine(const Model& model, TiledRun run);
  ~TiledEngine();

  // Does the work of about `max_event_count` events. Returns whether every
  // event at or before `end_time` has been executed. Until then, `end_time`
  // must not decrease, and only get_time may be called as well.
  bool run_toward(Time end_time, std::uint64_t max_event_count);

  // Writes about `max_object_count` objects of the segment that ends at
  // get_time(). Returns whether it is complete; until then the run must not
  // advance. The first segment of a recording ends at its start.
  bool record_segment(RecordingSink& sink, std::size_t max_object_count);

  // Resets TiledRun::is_recorded. May be called at any time.
  void cancel_recording();

  // Makes the next run_toward activate every tile at get_time(), which also
  // happens when a run passes the end of its recording.
  void leave_recording();
  // Whether some tiles may be inactive.
  bool is_differential() const;

  // An inactive tile has the states of the recorded run, and has sent the same
  // events.
  bool is_active(TileIndex tile) const;
  // Requires: the tile of `object` is active.
  std::string_view get_state(ObjectIndex object) const;
  // Visits the pending events that active tiles have sent.
  void visit_pending_events(
      const std::function<void(const Event&)>& visit) const;

  // These two require !is_differential(). The count is that of a full run.
  Snapshot take_snapshot() const;
  std::uint64_t get_event_count() const;

  // The number of handler calls that this engine has made.
  std::uint64_t get_executed_count() const;
  // May be called at any time. Takes time linear in the number of objects.
  std::size_t count_state_bytes() const;
  // Likewise. Returns 0 without objects.
  ObjectIndex find_largest_object() const;
  Time get_time() const { return time_; }
  const Tiling& get_tiling() const;

 private:
  class Implementation;

  void restart_run();

  const Model& model_;
  TiledRun run_;
  Time detach_time_ = kMaxTime;
  std::uint32_t restart_count_ = 0;
  std::uint64_t discarded_count_ = 0;
  std::unique_ptr<Implementation> implementation_;
  Time time_;
};

}  // namespace twinwarp
