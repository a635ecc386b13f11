/* Preloaded into a server. Before it syncs a file in directory D, it waits while anyone holds
 * the lock on the file named $STALL_GATE followed by D.
 *
 * If $STALL_SLOWLY is set, every sync also takes 1.5 to 2.5 s. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void pass_gate(int fd) {
    char name[PATH_MAX], path[PATH_MAX] = {0};
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    if (readlink(name, path, sizeof path - 1) <= 0) return;
    *strrchr(path, '/') = 0;
    snprintf(name, sizeof name, "%s%s", getenv("STALL_GATE"), strrchr(path, '/') + 1);
    int gate = open(name, O_RDONLY | O_CLOEXEC);
    if (gate < 0) return;
    while (flock(gate, LOCK_SH) < 0 && errno == EINTR) {}
    close(gate);
}

static void dawdle(void) {
    if (!getenv("STALL_SLOWLY")) return;
    long ms = 1500 + random() % 1000;
    struct timespec left = {ms / 1000, ms % 1000 * 1000000};
    while (nanosleep(&left, &left) < 0 && errno == EINTR) {}
}

int fsync(int fd) {
    dawdle();
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    pass_gate(fd);
    dawdle();
    return syscall(SYS_fdatasync, fd);
}
