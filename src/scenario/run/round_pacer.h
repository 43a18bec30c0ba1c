#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "scenario/run/round_exchange.h"

namespace twinwarp {

struct PacingOptions {
  // The simulation time that a round adds, at first and at most.
  Duration initial_step = kMillisecond;
  Duration max_step = kHour;
  // The step shrinks when a worker executes more events in a round, which
  // bounds the memory for undoing them.
  std::uint64_t round_event_count = 50'000;
  // The step also shrinks while a greater share of the events is undone. The
  // more an exchange costs, the higher the best share.
  double target_rollback_ratio = 0.01;
};

// Derives GVT and the horizon of the next round from the reports of all
// workers, so every worker derives the same.
class RoundPacer {
 public:
  // Rounds end at `sample_times`, where a snapshot then needs no undoing. The
  // last one ends the run.
  RoundPacer(const PacingOptions& options, Time start_time,
             std::vector<Time> sample_times);

  void record_round(const RoundReport& report);

  Time get_gvt() const { return gvt_; }
  Time get_horizon() const { return horizon_; }

 private:
  void advance_horizon();

  const PacingOptions options_;
  const std::vector<Time> sample_times_;
  double step_;
  bool has_rolled_back_ = false;
  Time gvt_;
  Time horizon_;
};

}  // namespace twinwarp
