#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>
#include <set>
#include <span>

#include "flow/overload_error.h"
#include "kernel/reading.h"
#include "plant/definition/parameters.h"

namespace twinwarp {

// An inventory or a manual correction visits every object of the plant, however
// few bodies it names. This bounds that work for the requests of one node.
class CensusLimit {
 public:
  // Fails with an overload error if `changes`, with absolute times, need a
  // further census while too many are uncommitted. Those of one time share one.
  absl::Status admit_changes(std::span<const Reading> changes,
                             std::size_t object_count, Time commit_point) {
    constexpr std::size_t kMaxUncommittedVisitCount = 120'000;
    constexpr std::size_t kMinCensusCount = 4;
    times_.erase(times_.begin(), times_.upper_bound(commit_point));
    std::set<Time> new_times;
    for (const Reading& change : changes) {
      if (starts_census(change) && change.time > commit_point &&
          !times_.contains(change.time)) {
        new_times.insert(change.time);
      }
    }
    if (!new_times.empty() &&
        times_.size() >= std::max(kMinCensusCount,
                                  kMaxUncommittedVisitCount / object_count)) {
      return create_overload_error(fmt::format(
          "nothing was applied: inventories or corrections of {} different "
          "times from this node are uncommitted, and each visits all {} "
          "objects",
          times_.size(), object_count));
    }
    times_.merge(new_times);
    return absl::OkStatus();
  }

 private:
  static bool starts_census(const Reading& change) {
    using enum plant::Parameter;
    const plant::Parameter parameter = plant::get_parameter(change.sensor);
    return parameter == kInventory || parameter == kMovePart ||
           parameter == kRemovePart;
  }

  std::set<Time> times_;
};

}  // namespace twinwarp
