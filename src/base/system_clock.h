#pragma once

#include <chrono>
#include <ctime>

#include "base/clock.h"

namespace twinwarp {

// Returns the CPU time that the calling thread has used. Makes a system call.
inline Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// The operating system's clocks. Thread-safe.
class SystemClock : public Clock {
 public:
  Time get_wall_time() const override {
    return read_clock<std::chrono::system_clock>();
  }
  Time get_monotonic_time() const override {
    return read_clock<std::chrono::steady_clock>();
  }
  Duration get_cpu_time() const override { return get_thread_cpu_time(); }

 private:
  template <typename StandardClock>
  static Time read_clock() {
    return std::chrono::nanoseconds(StandardClock::now().time_since_epoch())
        .count();
  }
};

}  // namespace twinwarp
