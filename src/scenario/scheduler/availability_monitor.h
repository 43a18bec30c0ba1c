#pragma once

#include "base/lifetime.h"
#include "scenario/context.h"

namespace twinwarp {

// Copies the AvailabilityMeter of each worker node to the RunCostModel, every
// few seconds. See journal/what-if-stalls.md.
class AvailabilityMonitor {
 public:
  explicit AvailabilityMonitor(ScenarioContext& context) : context_(context) {}

  void tick();

 private:
  void record_availabilities(const absl::StatusOr<HistoryResult>& values);

  ScenarioContext& context_;
  Time next_query_time_ = kMinTime;
  Lifetime lifetime_;
};

}  // namespace twinwarp
