/* Preloaded into a server, whose ailments are files with names that begin with $AILMENTS.
 *
 * While the file ending in "cut-PORT" exists, the server cannot connect to that port. Each attempt
 * adds a byte to the file, as evidence. While the file ending in "slow" exists, every sync takes
 * 1.5 to 2.5 s, and is counted in the same way. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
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
    }
    return syscall(SYS_connect, fd, address, length);
}

static int sync_slowly(long call, int fd) {
    if (suffers("slow")) {
        long ms = 1500 + random() % 1000;
        struct timespec left = {ms / 1000, ms % 1000 * 1000000};
        while (nanosleep(&left, &left) < 0 && errno == EINTR) {}
    }
    return syscall(call, fd);
}

int fsync(int fd) { return sync_slowly(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_slowly(SYS_fdatasync, fd); }
