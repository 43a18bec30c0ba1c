#pragma once

#include <vector>

#include "base/lifetime.h"
#include "scenario/context.h"

// Detects the committed readings that make an earlier fork time obsolete.
namespace twinwarp {

// How long before a request a shared baseline may start.
inline constexpr Duration kMaxSharedForkAge = kMinute;

// Every node must call this before it handles messages.
void register_live_input_functions(const ScenarioContext& context);

// Returns whether a sensor of the sorted `objects` reports a fault at `to` that
// it does not report at `from`.
void detect_new_fault(const ScenarioContext& context,
                      const std::vector<ObjectIndex>& objects, Time from,
                      Time to, Callback<bool> done);

// Finds the latest live change, which is any reading of a parameter, or a
// switch.
class LiveChangeMonitor {
 public:
  explicit LiveChangeMonitor(const ScenarioContext& context)
      : context_(context) {}

  // Scans through the commit point if the last scan is some seconds old.
  void poll_changes();
  // `time` must be committed.
  void scan_through(Time time, StatusCallback done);

  // kMinTime if no scan has found a change.
  Time get_last_change_time() const { return last_change_time_; }
  // Returns the time since which the scanned history has no change and no gap.
  Time get_unchanged_since() const {
    return std::max(last_change_time_, scan_start_time_);
  }

 private:
  const ScenarioContext& context_;
  Time scan_start_time_ = kMinTime;
  Time scan_end_time_ = kMinTime;
  Time last_change_time_ = kMinTime;
  Time next_poll_time_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinwarp
