#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/time.h"
#include "cluster/cluster.pb.h"

namespace twinwarp {

// Measures the progress and the speed of a catch-up, for the status.
class CatchUpMeter {
 public:
  // `final_time` is GVT, and `current_time` the commit point without a backlog.
  void record_progress(Time final_time, Time current_time, Time running_time);
  // Returns nothing without a backlog.
  std::optional<pb::CatchUp> get_catch_up() const;

 private:
  // Running times and final times. Empty without a backlog.
  std::deque<std::pair<Time, Time>> samples_;
  Time begin_time_ = 0;
  Time current_time_ = 0;
};

}  // namespace twinwarp
