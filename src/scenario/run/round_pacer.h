#pragma once

#include "base/time.h"
#include "scenario/run/round_exchange.h"

namespace twinwarp {

struct PacingOptions {
  // How far the first horizon is ahead of the start.
  Duration initial_window = kMillisecond;
  // The time that the busiest worker may spend on undone events, as a multiple
  // of the time that it spends waiting for exchanges. On a fast network, most
  // of that wait is for slower workers, and a wider window does not save it.
  double target_waste_ratio = 0.15;
  // An exchange counts as at least this long. One that execution hides still
  // takes CPU time from the protocol thread.
  Duration min_exchange_duration = 200 * kMicrosecond;
};

// Derives GVT and the horizon of the next round from the reports of all
// workers, so every worker derives the same. The horizon never decreases, and
// leads GVT by a window that balances two costs: a wide window undoes events,
// and a narrow one needs many rounds. See journal/round-pacing.md.
class RoundPacer {
 public:
  RoundPacer(const PacingOptions& options, Time start_time, Time end_time);

  void record_round(const RoundReport& report);

  Time get_gvt() const { return gvt_; }
  Time get_horizon() const { return horizon_; }
  // A worker joins the exchange when it reaches the horizon. After the timeout
  // it need only reach the required time, and catches up during the exchange.
  Time get_required_time() const;
  Duration get_execution_timeout() const;

 private:
  void update_window(const RoundReport& report);

  const PacingOptions options_;
  const Time end_time_;
  Time gvt_;
  Time horizon_;
  double window_;
  // Moving averages for each round. The last three are of the busiest worker.
  double gvt_advance_;
  double round_duration_ = 0;
  double mean_busy_duration_ = 0;
  double busy_duration_ = 0;
  double executed_count_ = 0;
  double rolled_back_count_ = 0;
};

}  // namespace twinwarp
