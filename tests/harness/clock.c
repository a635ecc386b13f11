// Preloaded into a server, this shifts its time of day by the number of seconds that is the target
// of the symbolic link $SHIM_CLOCK. The monotonic clock is left alone.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int (*real)(clockid_t, struct timespec *);

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time), saved = errno;
    char shift[32] = "";
    if (clock == CLOCK_REALTIME && readlink(getenv("SHIM_CLOCK"), shift, sizeof shift - 1) > 0)
        time->tv_sec += atoll(shift);
    errno = saved;
    return result;
}
