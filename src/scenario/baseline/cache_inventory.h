#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "scenario/baseline/baseline_directory.h"

namespace twinwarp {

// Asks all nodes once for the baselines and results that they have computed,
// or are computing, for an earlier scheduler.
class CacheInventory {
 public:
  CacheInventory(const ScenarioContext& context, BaselineDirectory& baselines)
      : context_(context), baselines_(baselines) {}

  // The first call starts the query. Returns whether it has ended, or has taken
  // too long to wait for.
  bool poll_completion();

  const ResultLocations& get_result_locations() const { return locations_; }

 private:
  void record_inventories(const absl::StatusOr<HistoryResult>& inventories);

  const ScenarioContext& context_;
  BaselineDirectory& baselines_;
  std::optional<Time> deadline_;
  ResultLocations locations_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
