// An LD_PRELOAD mock of clock_gettime. SUSPENDED_CLOCK_FILE has, for each clock
// ID through CLOCK_BOOTTIME, the int64 number of seconds that this clock omits.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* omitted_seconds;
static __typeof__(clock_gettime)* next_function;

__attribute__((constructor)) static void initialize_mock(void) {
  const int file = open(getenv("SUSPENDED_CLOCK_FILE"), O_RDONLY);
  omitted_seconds = mmap(NULL, (CLOCK_BOOTTIME + 1) * sizeof(int64_t),
                         PROT_READ, MAP_SHARED, file, 0);
  close(file);
  next_function = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock_id, struct timespec* result) {
  // Another library's constructor may run first.
  if (next_function == NULL) initialize_mock();
  if (clock_id < 0 || clock_id > CLOCK_BOOTTIME)
    return next_function(clock_id, result);
  // Repeats a call that a suspension interrupted.
  for (;;) {
    const int64_t seconds = omitted_seconds[clock_id];
    const int status = next_function(clock_id, result);
    result->tv_sec -= seconds;
    if (seconds == omitted_seconds[clock_id]) return status;
  }
}
