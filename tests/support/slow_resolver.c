// An LD_PRELOAD mock of getaddrinfo. If SLOW_RESOLVER_DIRECTORY has a file with
// the host's name, the call prints a line to standard error and blocks forever.
// Every other name resolves to 127.0.0.1.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service,
                const struct addrinfo* hints, struct addrinfo** result) {
  char path[PATH_MAX];
  snprintf(path, sizeof(path), "%s/%s", getenv("SLOW_RESOLVER_DIRECTORY"),
           host);
  if (access(path, F_OK) == 0) {
    fprintf(stderr, "getaddrinfo blocks: host=%s\n", host);
    for (;;) pause();
  }
  __typeof__(getaddrinfo)* next_function = dlsym(RTLD_NEXT, "getaddrinfo");
  return next_function("127.0.0.1", service, hints, result);
}
