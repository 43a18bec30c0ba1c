#pragma once

#include <ctime>

#include "base/clock.h"

namespace twinwarp {

inline Time read_system_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// Returns the CPU time that the calling thread has used. Makes a system call.
inline Duration get_thread_cpu_time() {
  return read_system_clock(CLOCK_THREAD_CPUTIME_ID);
}

// The operating system's clocks. Thread-safe.
class SystemClock : public Clock {
 public:
  Time get_wall_time() const override {
    return read_system_clock(CLOCK_REALTIME);
  }
  // CLOCK_MONOTONIC would omit a suspension of the machine.
  Time get_monotonic_time() const override {
    return read_system_clock(CLOCK_BOOTTIME);
  }
  Duration get_cpu_time() const override { return get_thread_cpu_time(); }
};

}  // namespace twinwarp
