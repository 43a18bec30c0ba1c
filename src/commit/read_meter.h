#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "cluster/node_context.h"

namespace twinwarp {

// Decides on the coordinator whether reads of the commit point should wait for
// the waves, because their packets would delay the commit point itself.
class ReadMeter {
 public:
  explicit ReadMeter(const NodeContext& context) : context_(context) {}

  // Counts a BallotRequest of `node`. Returns how long the reads of `node`
  // should wait for the waves; 0 if they should not.
  Duration record_reads(NodeIndex node, std::uint32_t read_count) {
    const Time now = context_.get_running_time();
    rate_ = read_count +
            rate_ * std::exp(static_cast<double>(update_time_ - now) / kSecond);
    update_time_ = now;
    const bool has_frequent_waves =
        context_.get_settings().lateness() < kSecond / 2;
    if (rate_ < (has_frequent_waves ? kMaxRate : 2 * kMaxRate)) return 0;
    // The nodes ask again one after another.
    const Duration node_count = context_.get_member_count();
    const Duration period = std::max(kSecond, node_count * kPeriodPerNode);
    return period / 2 + period * node / node_count;
  }

 private:
  // Reads per second.
  static constexpr double kMaxRate = 550;
  static constexpr Duration kPeriodPerNode = 12 * kMillisecond;

  const NodeContext& context_;
  // An exponential average with a time constant of one second.
  double rate_ = 0;
  Time update_time_ = kInfinitePast;
};

}  // namespace twinwarp
