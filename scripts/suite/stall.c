// Preloaded into a test and all that it starts, this holds up some syncs, as a busy disk does.
// $SHARDWRIGHT_SEED and the order of the syncs in each process decide which.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static const struct {
    uint64_t one_in, longest_ms;
} STALLS[] = {{20, 100}, {400, 1500}};

static _Atomic uint64_t state;

// SplitMix64.
static uint64_t draw(void) {
    uint64_t z = state += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

// Servers differ in the name of their configuration, so they do not all stall at the same sync.
__attribute__((constructor)) static void seed(int count, char **arguments) {
    const char *given = getenv("SHARDWRIGHT_SEED");
    state = given ? strtoull(given, NULL, 10) : 0;
    for (const char *c = count ? basename(arguments[count - 1]) : ""; *c; c++) state = draw() + *c;
}

static int stall_and_call(const char *name, int fd) {
    for (size_t kind = 0; kind < sizeof STALLS / sizeof *STALLS; kind++) {
        if (draw() % STALLS[kind].one_in) continue;
        uint64_t ms = draw() % STALLS[kind].longest_ms;
        struct timespec left = {ms / 1000, ms % 1000 * 1000000};
        while (nanosleep(&left, &left) < 0 && errno == EINTR) {}
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}

int fsync(int fd) { return stall_and_call("fsync", fd); }
int fdatasync(int fd) { return stall_and_call("fdatasync", fd); }
