#include "placement/primary_balancer.h"

#include <algorithm>
#include <utility>

#include "placement/placement.h"

namespace twinwarp {
namespace {

// A new epoch costs a few seconds. The busy time doubles with each plan.
constexpr Duration kMinMeasuredBusyTime = 10 * kSecond;
constexpr Duration kMinSavedTime = 15 * kSecond;
constexpr double kMinSavedShare = 0.1;
constexpr int kMaxMeasurementExponent = 4;

struct PrimaryLoad {
  double get_busy_time(int added_count = 0) const {
    return (lp_count + added_count) * busy_time_per_lp;
  }

  int lp_count = 0;
  double busy_time_per_lp = 0;
};
using PrimaryLoads = std::map<NodeIndex, PrimaryLoad>;

// Returns whether it has moved any. Takes LPs in order, because neighbors
// exchange the most events.
bool move_primaries(const pb::Configuration& configuration, PrimaryLoads& loads,
                    std::map<LpIndex, NodeIndex>& primaries) {
  bool has_moved = false;
  for (auto& [lp, primary] : primaries) {
    for (const NodeIndex replica : get_replicas(configuration, lp)) {
      const auto target = loads.find(replica);
      if (target == loads.end() ||
          target->second.get_busy_time(1) >= loads[primary].get_busy_time()) {
        continue;
      }
      --loads[std::exchange(primary, replica)].lp_count;
      ++target->second.lp_count;
      has_moved = true;
    }
  }
  return has_moved;
}

double find_max_busy_time(const PrimaryLoads& loads) {
  double time = 0;
  for (const auto& [node, load] : loads) {
    time = std::max(time, load.get_busy_time());
  }
  return time;
}

}  // namespace

bool PrimaryBalancer::plan_primaries(const pb::Configuration& configuration,
                                     const pb::Report& report,
                                     Duration remaining_time) {
  PrimaryLoads loads;
  std::map<LpIndex, NodeIndex> primaries;
  for (LpIndex lp = 0; std::cmp_less(lp, configuration.lps_size()); ++lp) {
    primaries[lp] = get_primary(configuration, lp);
    ++loads[primaries[lp]].lp_count;
  }
  for (auto& [node, load] : loads) {
    const auto busy_time = report.bulk_busy_times().find(node);
    if (busy_time == report.bulk_busy_times().end()) return false;
    load.busy_time_per_lp =
        static_cast<double>(busy_time->second + 1) / load.lp_count;
  }
  const double busy_time = find_max_busy_time(loads);
  if (busy_time <
      static_cast<double>(kMinMeasuredBusyTime
                          << std::min(plan_count_, kMaxMeasurementExponent))) {
    return false;
  }
  while (move_primaries(configuration, loads, primaries)) {
  }
  const double saved_share = 1 - find_max_busy_time(loads) / busy_time;
  if (saved_share < kMinSavedShare ||
      saved_share * static_cast<double>(remaining_time) < kMinSavedTime) {
    return false;
  }
  primaries_ = std::move(primaries);
  ++plan_count_;
  return true;
}

bool PrimaryBalancer::cancel_plan() {
  primaries_.clear();
  return std::exchange(plan_count_, 0) > 0;
}

void PrimaryBalancer::apply_plan(pb::Configuration& configuration) const {
  for (const auto& [lp, primary] : primaries_)
    prefer_primary(configuration, lp, primary);
}

}  // namespace twinwarp
