// Preloaded by `drives` into the servers, this makes the directories of `cluster up --drives` as slow
// as hard drives. Each drive does one thing at a time, and the caller sleeps until its turn is over:
//
//     a read    1/150 s, unless it begins where the drive's last read ended, and its bytes at 200 MB/s
//     a write   its bytes at 200 MB/s
//     a sync    1/150 s
//
// There is no page cache and no read-ahead, so every read goes to the drive. Opening, listing and
// removing files are free, and so is the drive's label. Each drive's counts are kept in a file beside
// its directory, which is laid out as `struct drive`.
//
// For `overload`, BENCH_DEVICE_MB_S makes a server's own shares/ such a drive, of that speed.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

enum { SECOND_NS = 1000000000, OPERATION_NS = SECOND_NS / 150, MAX_DRIVES = 256 };
enum kind { READ, WRITE, SYNC };

struct drive {
    long seeks, read_bytes, written_bytes, syncs, busy_ns;
    long idle_at_ns, last_read_fd, last_read_end;
};

static struct drive *drives[MAX_DRIVES], *device;
static long mb_per_s = 200;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

// Returns the drive of a file under node-I.drives/N/shares, and NULL for any other file.
static struct drive *drive_of(int fd) {
    char name[32], path[PATH_MAX] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    char *rest = readlink(name, path, sizeof path - 1) > 0 ? strstr(path, ".drives/") : NULL;
    if (!rest) return strstr(path, "/shares/") ? device : NULL;
    long number = strtol(rest + strlen(".drives/"), &rest, 10);
    if (strncmp(rest, "/shares", strlen("/shares")) != 0) return NULL;
    pthread_mutex_lock(&lock);
    if (!drives[number]) {
        strcpy(rest, ".counts");
        int counts = open(path, O_RDWR | O_CREAT, 0600);
        if (ftruncate(counts, sizeof(struct drive)) != 0) abort();
        drives[number] = mmap(NULL, sizeof(struct drive), PROT_READ | PROT_WRITE, MAP_SHARED, counts, 0);
        close(counts);
    }
    pthread_mutex_unlock(&lock);
    return drives[number];
}

static void wait_for_drive(int fd, enum kind kind, long offset, long bytes) {
    struct drive *drive = drive_of(fd);
    if (!drive) return;
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    long now_ns = time.tv_sec * SECOND_NS + time.tv_nsec;

    pthread_mutex_lock(&lock);
    int is_seek = kind == READ && (fd != drive->last_read_fd || offset != drive->last_read_end);
    long cost_ns = (is_seek || kind == SYNC) * OPERATION_NS + bytes * 1000 / mb_per_s;
    drive->last_read_fd = kind == READ ? fd : -1;
    drive->last_read_end = offset + bytes;
    drive->seeks += is_seek;
    drive->syncs += kind == SYNC;
    *(kind == READ ? &drive->read_bytes : &drive->written_bytes) += bytes;
    drive->busy_ns += cost_ns;
    long done_ns = drive->idle_at_ns = (drive->idle_at_ns > now_ns ? drive->idle_at_ns : now_ns) + cost_ns;
    pthread_mutex_unlock(&lock);

    time = (struct timespec){done_ns / SECOND_NS, done_ns % SECOND_NS};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {}
}

int fsync(int fd) { return wait_for_drive(fd, SYNC, 0, 0), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return wait_for_drive(fd, SYNC, 0, 0), syscall(SYS_fdatasync, fd); }

// Returns what the system call would: a count, or a negated error.
static long answer(int call, int fd, long buffer, long count, long offset) {
    long done = call == SYS_pread64 ? syscall(SYS_preadv, fd, &(struct iovec){(void *)buffer, count}, 1L, offset, 0L)
                                    : syscall(SYS_pwritev2, fd, buffer, count, offset, 0L, 0L);
    if (done < 0) return -errno;
    wait_for_drive(fd, call == SYS_pread64 ? READ : WRITE, offset, done);
    return done;
}

// The server reads and writes without going through the C library, so the kernel diverts those calls.
static void on_call(int signal, siginfo_t *info, void *context) {
    mcontext_t *cpu = &((ucontext_t *)context)->uc_mcontext;
    int saved = errno;
#if defined(__x86_64__)
    greg_t *r = cpu->gregs;
    r[REG_RAX] = answer(info->si_syscall, r[REG_RDI], r[REG_RSI], r[REG_RDX], r[REG_R10]);
#elif defined(__aarch64__)
    cpu->regs[0] = answer(info->si_syscall, cpu->regs[0], cpu->regs[1], cpu->regs[2], cpu->regs[3]);
#else
#error "say where this processor keeps a system call's arguments"
#endif
    errno = saved;
}

__attribute__((constructor)) static void install(int argc, char **argv) {
    // `cluster up` is left alone, since its children would inherit the filter before they had the handler.
    if (argc < 2 || strcmp(argv[1], "node") != 0) return;
    if (getenv("BENCH_DEVICE_MB_S")) {
        mb_per_s = atol(getenv("BENCH_DEVICE_MB_S"));
        device = calloc(1, sizeof *device);
    }
    struct sigaction action = {.sa_sigaction = on_call, .sa_flags = SA_SIGINFO};
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 1, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pwritev, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (sigaction(SIGSYS, &action, NULL) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) {
        perror("cannot divert system calls");
        abort();
    }
}
