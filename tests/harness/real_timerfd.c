// Preloaded before libfaketime, whose timerfd_settime also shifts the absolute
// times of the monotonic clock. Asio sets the time 1 ns for a timer that is
// due, so a negative offset beyond the host's uptime would stop all timers.

#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

int timerfd_settime(int descriptor, int flags, const struct itimerspec* value,
                    struct itimerspec* old_value) {
  return syscall(SYS_timerfd_settime, descriptor, flags, value, old_value);
}
