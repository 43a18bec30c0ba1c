#pragma once

#include "base/time.h"

namespace twinwarp {

// Chooses the share of time for which a what-if thread may run. Idle priority
// does not protect the live twin under a CPU quota, which suspends the whole
// node. The share therefore falls while the protocol thread is scheduled late,
// and rises to 1 where it is not. See journal/what-if-duty.md.
class DutyController {
 public:
  // Takes an interval in which what-ifs ran. `scheduling_delay` is how long the
  // protocol thread was due but did not run.
  void record_interval(Duration length, Duration scheduling_delay);

  double get_duty() const { return duty_; }

 private:
  double duty_ = 0.8;
};

// Converts a duty to the pauses of one thread. A thread that waits anyway, as
// between the rounds of a distributed run, needs none.
class PauseSchedule {
 public:
  void record_task(Time start_time, Time end_time, double duty);

  // The next task may start at this time.
  Time get_resume_time() const { return resume_time_; }

 private:
  Time resume_time_ = 0;
};

}  // namespace twinwarp
