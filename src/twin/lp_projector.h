#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "history/segment.h"
#include "kernel/model.h"

namespace twinwarp {

// Estimates the current state of an LP for which the live timeline has no
// memory. It simulates the LP alone from its committed state, with all of its
// readings and without saved states. Performs no I/O. See
// journal/live-timeline.md.
class LpProjector {
 public:
  // `model` and `clock` must outlive this object.
  LpProjector(const Model& model, const Clock& clock)
      : model_(model), clock_(clock) {}

  // Returns the state at `time` of `object`, whose LP is `lp` and has `tail`.
  // A call takes a few milliseconds. If that is not enough it returns nothing,
  // and the next one continues. Requires: commit_time is within `tail`.
  std::optional<std::string> project_state(LpIndex lp, const Segment& tail,
                                           ObjectIndex object, Time commit_time,
                                           Time time);

  bool has_snapshots() const { return !snapshots_.empty(); }
  // Call this for each reading that is added to the tail of `lp`.
  void record_reading(LpIndex lp, Time time);
  // Frees the snapshots at or before `time`.
  void release_through(Time time);

 private:
  const Model& model_;
  const Clock& clock_;
  // Where the last simulation of each LP can be continued.
  std::map<LpIndex, Snapshot> snapshots_;
};

}  // namespace twinwarp
