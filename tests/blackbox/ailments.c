/* Preloaded into a server, whose ailments are files with names that begin with $AILMENTS.
 *
 * While the file ending in "cut-PORT" exists, the server cannot connect to that port. Each attempt
 * adds a byte to the file, as evidence. While the file ending in "slow" exists, every sync takes
 * 1.5 to 2.5 s, and is counted in the same way. With "failing" every sync fails. With "hung-node-3-raft",
 * opening, syncing and reading do not return for files below node-3/raft.
 *
 * If $AILMENTS_SOURCE is set, connections come from that address, so that rules for packets can tell
 * servers apart. If $AILMENTS_CLOCK is set, that file holds the seconds by which the date is wrong. */

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int suffers(const char *ailment) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s%s", getenv("AILMENTS"), ailment);
    int file = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (file < 0) return 0;
    int counted = write(file, ".", 1) == 1;
    close(file);
    return counted;
}

int connect(int fd, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family == AF_INET) {
        char ailment[16];
        snprintf(ailment, sizeof ailment, "cut-%d", ntohs(((const struct sockaddr_in *)address)->sin_port));
        if (suffers(ailment)) {
            errno = EHOSTUNREACH;
            return -1;
        }
        struct sockaddr_in source = {.sin_family = AF_INET};
        if (getenv("AILMENTS_SOURCE") && inet_aton(getenv("AILMENTS_SOURCE"), &source.sin_addr)) {
            bind(fd, (const struct sockaddr *)&source, sizeof source);
        }
    }
    return syscall(SYS_connect, fd, address, length);
}

static const volatile long long *clock_error_s;

__attribute__((constructor)) static void find_clock(void) {
    int file = getenv("AILMENTS_CLOCK") ? open(getenv("AILMENTS_CLOCK"), O_RDONLY) : -1;
    if (file < 0) return;
    clock_error_s = mmap(NULL, sizeof *clock_error_s, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock_error_s && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *clock_error_s;
    return result;
}

/* Only drills, which set the clock too, pay for this. */
static void hang_if_asked(int fd) {
    if (!clock_error_s || fd < 0) return;
    char link[32], path[PATH_MAX] = {0}, ailment[PATH_MAX + 8] = "hung", *rest;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    char *below = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/node-") : NULL;
    for (char *name = below ? strtok_r(below, "/", &rest) : NULL; name; name = strtok_r(NULL, "/", &rest)) {
        strcat(strcat(ailment, "-"), name);
        while (suffers(ailment)) usleep(200000);
    }
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int fd = syscall(SYS_openat, AT_FDCWD, path, flags, va_arg(rest, int));
    va_end(rest);
    hang_if_asked(fd);
    return fd;
}

ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) {
    hang_if_asked(fd);
    return syscall(SYS_pread64, fd, buffer, count, offset);
}

static int sync_slowly(long call, int fd) {
    hang_if_asked(fd);
    if (suffers("failing")) {
        errno = EIO;
        return -1;
    }
    if (suffers("slow")) {
        long ms = 1500 + random() % 1000;
        struct timespec left = {ms / 1000, ms % 1000 * 1000000};
        while (nanosleep(&left, &left) < 0 && errno == EINTR) {}
    }
    return syscall(call, fd);
}

int fsync(int fd) { return sync_slowly(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_slowly(SYS_fdatasync, fd); }
