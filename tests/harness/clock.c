// Preloaded into a program, this shifts its time of day by the number of seconds that is the target
// of the symbolic link $SHIM_CLOCK. The monotonic clock is shifted too only if $SHIM_STEADY is set.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int (*real)(clockid_t, struct timespec *);

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time), saved = errno;
    char shift[32] = "";
    int is_shifted = clock == CLOCK_REALTIME || (clock == CLOCK_MONOTONIC && getenv("SHIM_STEADY"));
    if (is_shifted && readlink(getenv("SHIM_CLOCK"), shift, sizeof shift - 1) > 0)
        time->tv_sec += atoll(shift);
    errno = saved;
    return result;
}

int gettimeofday(struct timeval *time, void *zone) {
    struct timespec now;
    int result = clock_gettime(CLOCK_REALTIME, &now);
    *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return result;
}
