// Preloaded into a server, this makes its disk hang or fail on demand, with no need for privileges.
//
// Syncs that take long:
//
//   $SHIM_GATE        a path prefix. Before fdatasync of a file in a directory named D, the server
//                     waits while another process holds the lock on the file ${SHIM_GATE}D.
//                     Before fsync of a directory named D, it waits for ${SHIM_GATE}D-names.
//                     If the locked file has a text, only the syncs of files that contain it wait.
//   $SHIM_SLOW_SYNCS  every sync takes 1.5 to 2.5 s longer.
//
// With $SHIM_STEADY_SYNCS, every sync takes 2 ms, as on an idle SSD, and leaves the real disk alone.
//
// With $SHIM_ABORT_AT_EXIT, the process aborts if it runs the destructors of its libraries.
//
// Errors need $SHIM_ERRORS to be set. The shim then traps reads and writes, which slows them down.
// Each fault is armed by a symbolic link, which can be made and read in one step. It applies to the
// files whose paths start with the link's target.
//
//   $SHIM_FAIL_SYNC   the next sync fails with EIO. Later ones succeed, as they do on Linux
//                     although the data is gone.
//   $SHIM_NO_SPACE    writes that would lengthen a file fail with ENOSPC.
//   $SHIM_NO_MORE     the same, but only while the process has a deleted file there open: the disk
//                     has no room but that file's.
//   $SHIM_FAIL_READS  reads fail with EIO.
//   $SHIM_BAD_FILE    the same, but this is a hard link, and only that very file fails.
//   $SHIM_LOSE_WRITE  the next write never reaches the device, and the process is killed as its
//                     sync fails. The bytes can be read until they are dropped from the cache, and
//                     are zeros from then on. Meanwhile the file $SHIM_LOST says where they are.
//   $SHIM_TEAR        the power fails during the next write that bypasses the page cache: only some of
//                     its sectors reach the device, and the process is killed.
//   $SHIM_HOLD_FREES  removing or shortening a file does not return until the link is gone. Each such
//                     call first adds the file's path to $SHIM_HELD.
//   $SHIM_DEAD        reads, writes and syncs fail with EIO.
//   $SHIM_READ_ONLY   writes and syncs fail with EROFS.
//   $SHIM_HANG        reads, writes and syncs do not return until the link is gone.
//
// With $SHIM_ERRORS, file permissions also apply to the server even if the tests run as root, and the
// directory $SHIM_DISK can be made to look like a file system of $SHIM_DISK_BYTES. The length of the
// file $SHIM_OTHER_FILES, if there is one, stands for the space that other programs use there.
// While there is a link $SHIM_REPORTED_FREE, its target is what that file system reports as free.
// With $SHIM_NO_LOCKS, every lock is granted, as on two mounts that do not share their locks.
// With $SHIM_DRIVE_SIZES, any directory D is a file system of its own if there is a link D.bytes,
// whose target is the size. With $SHIM_BTRFS, every file system says that it is btrfs.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <limits.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/magic.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

static const char *fail_sync, *no_space, *fail_reads, *lose_write, *lost, *disk, *other_files;
static const char *hold_frees, *held, *gate, *slow_syncs, *dead, *read_only, *hang, *drive_sizes;
static const char *bad_file, *no_more, *steady_syncs, *reported_free, *tear;
static off_t disk_bytes;
static _Thread_local off_t used_bytes;

// The write that is to be lost.
static struct {
    int fd;
    off_t start, end;
} doomed = {.fd = -1};

static int count_file(const char *path, const struct stat *file, int kind) {
    if (kind == FTW_F) used_bytes += file->st_size;
    return 0;
}

// Fills `path`, and returns its length.
static ssize_t path_of(int fd, char path[PATH_MAX]) {
    char name[32];
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(name, path, PATH_MAX - 1);
    path[length < 0 ? 0 : length] = 0;
    return length;
}

struct space {
    off_t total_bytes, free_bytes;
};

static struct space space_in(const char *directory, off_t total_bytes, const char *others) {
    // The walk fails if a file goes while it is under way.
    do used_bytes = 0;
    while (ftw(directory, count_file, 4) != 0 && errno == ENOENT);
    struct stat other;
    if (others && stat(others, &other) == 0) used_bytes += other.st_size;
    return (struct space){total_bytes, used_bytes < total_bytes ? total_bytes - used_bytes : 0};
}

// The small file system that a file is on. Its size is 0 if there is none.
static struct space space_of(int fd) {
    char path[PATH_MAX] = "", link[PATH_MAX + 8], size[32] = "";
    if (drive_sizes) path_of(fd, path);
    for (char *slash; (slash = strrchr(path, '/')); *slash = 0) {
        snprintf(link, sizeof link, "%s.bytes", path);
        if (readlink(link, size, sizeof size - 1) > 0) return space_in(path, atoll(size), NULL);
    }
    return disk ? space_in(disk, disk_bytes, other_files) : (struct space){0};
}

static const char *btrfs;

static long describe_disk(int fd, struct statfs *answer) {
    if (btrfs) {
        *answer = (struct statfs){.f_type = BTRFS_SUPER_MAGIC};
        return 0;
    }
    char path[PATH_MAX], size[32] = "";
    struct space space = space_of(fd);
    if (!space.total_bytes) return path_of(fd, path) > 0 && statfs(path, answer) == 0 ? 0 : -errno;
    if (reported_free && readlink(reported_free, size, sizeof size - 1) > 0) space.free_bytes = atoll(size);
    *answer = (struct statfs){.f_bsize = 1, .f_frsize = 1, .f_blocks = space.total_bytes};
    answer->f_bfree = answer->f_bavail = space.free_bytes;
    return 0;
}

static int is_armed(const char *link, int fd) {
    char prefix[PATH_MAX], path[PATH_MAX];
    ssize_t length = link ? readlink(link, prefix, sizeof prefix) : -1;
    if (length < 0) return 0;
    return path_of(fd, path) >= length && memcmp(path, prefix, length) == 0;
}

static int is_bad_file(int fd) {
    struct stat bad, file;
    return bad_file && stat(bad_file, &bad) == 0 && fstat(fd, &file) == 0 && bad.st_ino == file.st_ino;
}

// Waits while the file's drive hangs. Returns the error that the drive gives, or 0.
static int drive_error(int fd, int is_change) {
    while (is_armed(hang, fd)) usleep(10000);
    if (is_armed(dead, fd)) return EIO;
    return is_change && is_armed(read_only, fd) ? EROFS : 0;
}

static void lose_write_and_die(void) {
    char path[PATH_MAX];
    path_of(doomed.fd, path);
    dprintf(creat(lost, 0600), "%ld %ld %s", (long)doomed.start, (long)doomed.end, path);
    raise(SIGKILL);
}

// Shows what the device has, if a write to this file was lost.
static long drop_cache(int fd) {
    char note[PATH_MAX + 64] = "", path[PATH_MAX];
    long start, end;
    int path_at = 0, file = open(lost, O_RDONLY);
    if (file < 0) return 0;
    int is_noted = read(file, note, sizeof note - 1) > 0 &&
                   sscanf(note, "%ld %ld %n", &start, &end, &path_at) == 2;
    close(file);
    if (!is_noted || path_of(fd, path) < 0 || strcmp(path, note + path_at) != 0) return 0;
    while (start < end && pwrite(fd, "", 1, start) == 1) start++;
    return unlink(lost);
}

static long read_or_fail(int fd, const struct iovec *parts, long count, off_t offset) {
    if (drive_error(fd, 0) || is_armed(fail_reads, fd) || is_bad_file(fd)) return -EIO;
    long got = syscall(SYS_preadv, fd, parts, count, offset, 0L);
    return got < 0 ? -errno : got;
}

int flock(int fd, int operation) {
    return getenv("SHIM_NO_LOCKS") ? 0 : syscall(SYS_flock, fd, operation);
}

static int contains_text_of(int lock, int fd) {
    char text[64], path[PATH_MAX];
    ssize_t length = read(lock, text, sizeof text);
    if (length <= 0) return 1;
    path_of(fd, path);
    int file = open(path, O_RDONLY | O_CLOEXEC);
    off_t size = lseek(file, 0, SEEK_END);
    void *bytes = mmap(NULL, size, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    if (bytes == MAP_FAILED) return 0;
    int is_found = memmem(bytes, size, text, length) != NULL;
    munmap(bytes, size);
    return is_found;
}

static void wait_at_gate(int fd, int is_directory) {
    char name[PATH_MAX], path[PATH_MAX];
    if (path_of(fd, path) <= 0) return;
    if (!is_directory) *strrchr(path, '/') = 0;
    // A file that the server has moved into memory is in no directory.
    if (!*path) return;
    snprintf(name, sizeof name, "%s%s%s", gate, strrchr(path, '/') + 1, is_directory ? "-names" : "");
    int lock = open(name, O_RDONLY | O_CLOEXEC);
    if (lock < 0) return;
    while (contains_text_of(lock, fd) && flock(lock, LOCK_SH) < 0 && errno == EINTR) {}
    close(lock);
}

static void delay_sync(void) {
    long ms = 1500 + random() % 1000;
    struct timespec left = {ms / 1000, ms % 1000 * 1000000};
    while (nanosleep(&left, &left) < 0 && errno == EINTR) {}
}

static int sync_or_fail(long call, int fd) {
    if (gate) wait_at_gate(fd, call == SYS_fsync);
    if (steady_syncs) {
        usleep(2000);
        return 0;
    }
    if (slow_syncs) delay_sync();
    if ((errno = drive_error(fd, 1))) return -1;
    if (fd == doomed.fd) lose_write_and_die();
    if (is_armed(fail_sync, fd) && unlink(fail_sync) == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(call, fd);
}

int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }

static void hold_if_armed(int fd) {
    char path[PATH_MAX];
    if (!is_armed(hold_frees, fd)) return;
    int notes = open(held, O_WRONLY | O_CREAT | O_APPEND, 0600);
    path_of(fd, path);
    dprintf(notes, "%s\n", path);
    close(notes);
    while (is_armed(hold_frees, fd)) usleep(10000);
}

int unlink(const char *path) {
    int fd = hold_frees ? open(path, O_PATH | O_NOFOLLOW) : -1;
    if (fd >= 0) {
        hold_if_armed(fd);
        close(fd);
    }
    return unlinkat(AT_FDCWD, path, 0);
}

int ftruncate64(int fd, off64_t length) {
    struct stat file;
    if (hold_frees && fstat(fd, &file) == 0 && length <= file.st_size) hold_if_armed(fd);
    return syscall(SYS_ftruncate, fd, length);
}

static int lacks_deleted_room(int fd) {
    if (!is_armed(no_more, fd)) return 0;
    struct stat file;
    for (int other = 0; other < 1024; other++)
        if (fstat(other, &file) == 0 && file.st_nlink == 0 && is_armed(no_more, other)) return 1;
    return 0;
}

// It is written beside the shares, and may come before one that a test means to lose.
static int is_mark_of_history(int fd) {
    char path[PATH_MAX];
    return path_of(fd, path) > 0 && strstr(path, "mark.history");
}

// Only ext4 and XFS get direct writes. Elsewhere any write stands in for one.
static int counts_as_direct(int fd) {
    char path[PATH_MAX];
    struct statfs system;
    if (fcntl(fd, F_GETFL) & O_DIRECT) return 1;
    return path_of(fd, path) > 0 && statfs(path, &system) == 0 && system.f_type != EXT4_SUPER_MAGIC &&
           system.f_type != XFS_SUPER_MAGIC;
}

// Each sector gets its new bytes, or keeps its old ones.
static void tear_and_die(int fd, const struct iovec *parts, long count, off_t offset, size_t len) {
    enum { SECTOR = 512 };
    char *old = mmap(0, len, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *torn = mmap(0, len, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *end = torn;
    for (long part = 0; part < count; part++) end = mempcpy(end, parts[part].iov_base, parts[part].iov_len);
    syscall(SYS_preadv, fd, &(struct iovec){old, len}, 1L, offset, 0L);
    unsigned seed = getpid();
    int lost_of_16 = 1 + rand_r(&seed) % 15;
    for (size_t at = 0; at < len; at += SECTOR)
        if (rand_r(&seed) % 16 < lost_of_16) memcpy(torn + at, old + at, SECTOR);
    syscall(SYS_pwritev2, fd, &(struct iovec){torn, len}, 1L, offset, 0L, 0L);
    kill(getpid(), SIGKILL);
}

// Returns what the system call would: a count, or a negated error.
static long write_or_fail(int fd, const struct iovec *parts, long count, off_t offset) {
    int error = drive_error(fd, 1);
    if (error) return -error;
    struct stat file;
    off_t end = offset;
    for (long part = 0; part < count; part++) end += parts[part].iov_len;
    off_t growth = fstat(fd, &file) == 0 ? end - file.st_size : 0;
    if (growth > 0) {
        if (lacks_deleted_room(fd)) return -ENOSPC;
        struct space space = space_of(fd);
        if (is_armed(no_space, fd) || (space.total_bytes && growth > space.free_bytes)) return -ENOSPC;
    }
    if (is_armed(lose_write, fd) && !is_mark_of_history(fd) && unlink(lose_write) == 0) {
        doomed.start = offset;
        doomed.end = end;
        doomed.fd = fd;
    }
    if (is_armed(tear, fd) && counts_as_direct(fd) && unlink(tear) == 0)
        tear_and_die(fd, parts, count, offset, end - offset);
    long written = syscall(SYS_pwritev2, fd, parts, count, offset, 0L, 0L);
    return written < 0 ? -errno : written;
}

// The rescue of a replaced file writes through the C library.
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    long written = write_or_fail(fd, &(struct iovec){(void *)bytes, count}, 1, offset);
    if (written < 0) errno = -written;
    return written < 0 ? -1 : written;
}

static long answer(int call, long a, long b, long c, long d) {
    switch (call) {
    case SYS_pwritev: return write_or_fail(a, (void *)b, c, d);
    case SYS_pread64: return read_or_fail(a, &(struct iovec){(void *)b, c}, 1, d);
    case SYS_preadv2: return read_or_fail(a, (void *)b, c, d);
    case SYS_fadvise64: return d == POSIX_FADV_DONTNEED ? drop_cache(a) : 0;
    default: return describe_disk(a, (void *)b);
    }
}

// The server makes these calls without going through the C library, so the kernel diverts them.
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

static void obey_permissions(void) {
    struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2];
    if (syscall(SYS_capget, &header, sets) != 0) return;
    sets[0].effective &= ~(1u << CAP_DAC_OVERRIDE);
    syscall(SYS_capset, &header, sets);
}

__attribute__((destructor)) static void uninstall(void) {
    if (getenv("SHIM_ABORT_AT_EXIT")) abort();
}

__attribute__((constructor)) static void install(void) {
    gate = getenv("SHIM_GATE");
    slow_syncs = getenv("SHIM_SLOW_SYNCS");
    steady_syncs = getenv("SHIM_STEADY_SYNCS");
    if (!getenv("SHIM_ERRORS")) return;
    obey_permissions();
    fail_sync = getenv("SHIM_FAIL_SYNC");
    no_space = getenv("SHIM_NO_SPACE");
    no_more = getenv("SHIM_NO_MORE");
    fail_reads = getenv("SHIM_FAIL_READS");
    bad_file = getenv("SHIM_BAD_FILE");
    tear = getenv("SHIM_TEAR");
    lose_write = getenv("SHIM_LOSE_WRITE");
    lost = getenv("SHIM_LOST");
    hold_frees = getenv("SHIM_HOLD_FREES");
    held = getenv("SHIM_HELD");
    dead = getenv("SHIM_DEAD");
    read_only = getenv("SHIM_READ_ONLY");
    hang = getenv("SHIM_HANG");
    drive_sizes = getenv("SHIM_DRIVE_SIZES");
    btrfs = getenv("SHIM_BTRFS");
    disk = getenv("SHIM_DISK");
    other_files = getenv("SHIM_OTHER_FILES");
    reported_free = getenv("SHIM_REPORTED_FREE");
    if (disk) disk_bytes = atoll(getenv("SHIM_DISK_BYTES"));
    struct sigaction action = {.sa_sigaction = on_call, .sa_flags = SA_SIGINFO};
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fadvise64, 4, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 3, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 2, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pwritev, 1, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, disk || drive_sizes || btrfs ? SYS_fstatfs : SYS_pwritev, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (sigaction(SIGSYS, &action, NULL) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) {
        perror("the shim cannot divert system calls");
        abort();
    }
}
