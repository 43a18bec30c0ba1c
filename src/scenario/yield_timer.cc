#include "scenario/yield_timer.h"

#include <sched.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "base/system_clock.h"

namespace twinwarp {
namespace {

constexpr Duration kYieldInterval = 300 * kMicrosecond;
// After a longer yield the core is saturated. Further yields would then forfeit
// the little time that an idle thread gets, so some are skipped.
constexpr Duration kSaturatedYieldDuration = 20 * kMillisecond;
constexpr int kSkippedYieldCount = 40;

void handle_yield_signal(int /*signal*/) {
  thread_local int skip_count = 0;
  if (skip_count > 0) {
    --skip_count;
    return;
  }
  const SystemClock clock;
  const Time start_time = clock.get_monotonic_time();
  sched_yield();
  const Duration duration = clock.get_monotonic_time() - start_time;
  if (duration > kSaturatedYieldDuration) {
    skip_count = kSkippedYieldCount;
  } else if (duration > kYieldInterval / 2) {
    // The next signal may already be pending.
    skip_count = 1;
  }
}

}  // namespace

YieldTimer::YieldTimer() {
  struct sigaction action {};
  action.sa_handler = handle_yield_signal;
  action.sa_flags = SA_RESTART;
  TWINWARP_CHECK(sigaction(SIGURG, &action, nullptr) == 0);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGURG;
  // sigevent(7) names this field sigev_notify_thread_id, which glibc 2.36
  // lacks.
  event._sigev_un._tid = gettid();
  TWINWARP_CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0);
}

YieldTimer::~YieldTimer() { timer_delete(timer_); }

void YieldTimer::set_enabled(bool is_enabled) {
  const timespec interval = {.tv_nsec = is_enabled ? kYieldInterval : 0};
  const itimerspec setting = {.it_interval = interval, .it_value = interval};
  timer_settime(timer_, 0, &setting, nullptr);
}

}  // namespace twinwarp
