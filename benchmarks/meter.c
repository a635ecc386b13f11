// Preloaded by metered.py into the servers and the load generator, so that every version of the
// binary is measured in the same way. Five times a second, each process appends its running totals
// to the file that BENCH_SAMPLES names:
//
//     unix-time pid user-seconds system-seconds switches sends syncs sent-bytes peak-kB
//
// The totals come from inside the process because /proc forgets the context switches of a thread
// that has exited, and does not count sends or syncs at all.
//
// For slow-server, a process's syncs take BENCH_SLOW_SYNC_MS longer while the directory
// BENCH_SLOW_PIDS has a file that is named after its pid.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

enum { SAMPLE_INTERVAL_US = 200000 };

static atomic_long sends, syncs, sent_bytes;
// The sampling thread's own context switches, which are left out of the totals.
static atomic_long own_switches;
static int samples = -1;
static char slow_flag[PATH_MAX];
static int slow_sync_ms;

static void delay_if_slow(void) {
    if (slow_sync_ms && access(slow_flag, F_OK) == 0) usleep(slow_sync_ms * 1000);
}

// Defines a function that calls the C library's one of the same name, and counts its successes.
// A sync returns 0, so it adds nothing to the bytes.
#define COUNTED(counter, type, name, parameters, arguments)                           \
    type name parameters {                                                            \
        static type(*_Atomic real) parameters;                                        \
        if (!real) real = dlsym(RTLD_NEXT, #name);                                    \
        if (&counter == &syncs) delay_if_slow();                                      \
        type result = real arguments;                                                 \
        if (result >= 0) atomic_fetch_add_explicit(&counter, 1, memory_order_relaxed); \
        if (result > 0) atomic_fetch_add_explicit(&sent_bytes, result, memory_order_relaxed); \
        return result;                                                                \
    }

COUNTED(sends, ssize_t, send, (int fd, const void *data, size_t size, int flags), (fd, data, size, flags))
COUNTED(sends, ssize_t, sendmsg, (int fd, const struct msghdr *message, int flags), (fd, message, flags))
// The store writes its files with the positional calls, so only sockets get this one.
COUNTED(sends, ssize_t, writev, (int fd, const struct iovec *parts, int count), (fd, parts, count))
COUNTED(syncs, int, fsync, (int fd), (fd))
COUNTED(syncs, int, fdatasync, (int fd), (fd))

static double seconds(struct timeval time) { return time.tv_sec + time.tv_usec / 1e6; }

static long switches(const struct rusage *usage) { return usage->ru_nvcsw + usage->ru_nivcsw; }

// Also runs at exit, since the generator may end just after the measured window does.
__attribute__((destructor)) static void sample(void) {
    if (samples < 0) return;
    struct timeval now;
    struct rusage usage;
    gettimeofday(&now, NULL);
    getrusage(RUSAGE_SELF, &usage);
    dprintf(samples, "%.4f %d %.4f %.4f %ld %ld %ld %ld %ld\n", seconds(now), getpid(), seconds(usage.ru_utime),
            seconds(usage.ru_stime), switches(&usage) - own_switches, (long)sends, (long)syncs,
            (long)sent_bytes, usage.ru_maxrss);
}

static void *keep_sampling(void *unused) {
    for (;;) {
        struct rusage usage;
        getrusage(RUSAGE_THREAD, &usage);
        own_switches = switches(&usage);
        sample();
        usleep(SAMPLE_INTERVAL_US);
    }
    return unused;
}

__attribute__((constructor)) static void start(void) {
    const char *path = getenv("BENCH_SAMPLES");
    if (!path) return;
    if (getenv("BENCH_SLOW_PIDS")) {
        snprintf(slow_flag, sizeof slow_flag, "%s/%d", getenv("BENCH_SLOW_PIDS"), getpid());
        slow_sync_ms = atoi(getenv("BENCH_SLOW_SYNC_MS"));
    }
    samples = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    // The thread inherits a mask that blocks everything, so that signals reach the program's own.
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    pthread_t thread;
    pthread_create(&thread, NULL, keep_sampling, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
}
