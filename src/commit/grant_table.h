#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <vector>

#include "base/time.h"
#include "cluster/control.pb.h"
#include "transport/network.h"

namespace twinwarp {

// The coordinator's record of the newest pb::Grant of each primary.
class GrantTable {
 public:
  explicit GrantTable(const std::set<NodeIndex>& primaries) {
    for (const NodeIndex primary : primaries)
      grants_.emplace_back().set_primary(primary);
    void_grants(0);
  }

  // Requires: `grant` is from one of the primaries.
  void record_grant(const pb::Grant& grant) {
    if (grant.wave() < first_wave_) return;
    // A revocation may overtake the grant it revokes.
    pb::Grant& newest =
        grants_.at(std::ranges::lower_bound(grants_, grant.primary(), {},
                                            &pb::Grant::primary) -
                   grants_.begin());
    if (grant.sequence() > newest.sequence()) newest = grant;
  }

  // Discards the grants that are issued before `wave` reaches their primaries.
  void void_grants(std::uint64_t wave) {
    first_wave_ = wave;
    for (pb::Grant& grant : grants_) {
      grant.set_time(kMinTime);
      grant.set_expected_time(kMinTime);
    }
  }

  // History is final and durable through this time, unless a primary revokes
  // its grant first.
  Time get_granted_time() const { return get_minimum(&pb::Grant::time); }
  Time get_expected_time() const {
    return get_minimum(&pb::Grant::expected_time);
  }

  // Indexed by node. Requires: get_granted_time() is not kMinTime.
  std::vector<std::uint64_t> list_batch_counts() const {
    std::vector<std::uint64_t> counts(grants_.back().primary() + 1);
    for (const pb::Grant& grant : grants_) {
      counts[grant.primary()] = grant.batch_count();
    }
    return counts;
  }

 private:
  Time get_minimum(Time (pb::Grant::*get_time)() const) const {
    Time minimum = kMaxTime;
    for (const pb::Grant& grant : grants_) {
      minimum = std::min(minimum, (grant.*get_time)());
    }
    return minimum;
  }

  std::uint64_t first_wave_ = 0;
  // Ordered by primary. Contiguous, because each batch of updates scans it.
  std::vector<pb::Grant> grants_;
};

}  // namespace twinwarp
