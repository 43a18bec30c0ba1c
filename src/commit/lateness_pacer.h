#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace twinwarp {

// Keeps the lag that an interruption has caused for a while, so that it does
// not count against the `lateness` of delayed writers. The lag of each
// interruption ends by itself, so frequent ones do not accumulate. Performs no
// I/O; each `now` is a running time.
class LatenessPacer {
 public:
  // The cluster was working when `time` could be closed, so no writer of an
  // earlier time needs more lateness, however far the simulation trails it.
  void record_closable_time(Time time) { closable_time_ = time; }

  // Commit resumes at `commit_time`, which is `excess_lag` before the time that
  // could be committed. The new part of that lag stays for `duration`.
  void record_interruption(Time commit_time, Duration excess_lag,
                           Duration duration, Time now) {
    release_lags(now);
    const Time resume_time = std::max(commit_time, closable_time_);
    excess_lag -= resume_time - commit_time;
    for (const Lag& lag : lags_) excess_lag -= lag.length;
    excess_lag = std::max<Duration>(excess_lag, 0);
    // The writers of the earlier interruptions have lost this time too.
    for (Lag& lag : lags_) lag.end_time += excess_lag;
    lags_.push_back({excess_lag, now + duration});
    offset_ = resume_time - now;
  }

  // Ends the lags that are due. None outlasts `now + max_duration`.
  void advance_time(Time now, Duration max_duration) {
    for (Lag& lag : lags_)
      lag.end_time = std::min(lag.end_time, now + max_duration);
    release_lags(now);
  }

  // The latest time that may be closed.
  Time get_limit(Time now) const {
    return lags_.empty() ? kMaxTime : now + offset_;
  }

 private:
  struct Lag {
    Duration length = 0;
    Time end_time = 0;
  };

  void release_lags(Time now) {
    std::erase_if(lags_, [&](const Lag& lag) {
      if (lag.end_time <= now) offset_ += lag.length;
      return lag.end_time <= now;
    });
  }

  std::vector<Lag> lags_;
  Duration offset_ = 0;
  Time closable_time_ = kMinTime;
};

}  // namespace twinwarp
