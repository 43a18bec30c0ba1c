#pragma once

#include <ctime>

namespace twinwarp {

// While enabled, makes the constructing thread yield its core several times a
// millisecond, by SIGURG. SCHED_IDLE ranks a thread only within its scheduling
// group, so the kernel's network and disk threads would otherwise wait for the
// end of its time slice. See journal/what-if-duty.md.
class YieldTimer {
 public:
  YieldTimer();
  YieldTimer(const YieldTimer&) = delete;
  YieldTimer& operator=(const YieldTimer&) = delete;
  ~YieldTimer();

  void set_enabled(bool is_enabled);

 private:
  timer_t timer_{};
};

}  // namespace twinwarp
