#pragma once

// One forecast in each horizon since the start is stored as a scenario. Its ID
// follows from its time, so any scheduler finds it, and none stores it twice.

#include <cstddef>
#include <optional>

#include "scenario/store/record_finalizer.h"

namespace twinwarp {

class ForecastRecord {
 public:
  ForecastRecord(const ScenarioContext& context, ReplicatedStore& store,
                 RecordFinalizer& finalizer, Duration horizon)
      : context_(context),
        store_(store),
        finalizer_(finalizer),
        horizon_(horizon) {}

  // Returns the request for the current horizon, once.
  std::optional<pb::ScenarioRequest> take_due_request();

  // Returns the finished forecasts of the last `count` horizons with their
  // results, newest first.
  absl::StatusOr<pb::ScenarioRecords> list_forecasts(std::size_t count) const;

 private:
  // The horizons that have ended. The first has no readings to start from, and
  // so no forecast.
  std::int64_t count_horizons() const;
  Time get_fork_time(std::int64_t index) const;

  const ScenarioContext& context_;
  ReplicatedStore& store_;
  RecordFinalizer& finalizer_;
  const Duration horizon_;
  std::int64_t requested_index_ = 0;
};

}  // namespace twinwarp
