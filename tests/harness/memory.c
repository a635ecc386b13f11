// Preloaded into servers, this flips one bit in their memory, at a moment that a test can choose.
//
// It counts the copies that `memcpy` makes of bytes that contain MARK, and spoils one of them. All
// servers share the count, in the file that SHIM_MEMORY names.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static const char MARK[] = "a bit flips here";

static struct {
    // The copy that takes this from 1 to 0 is spoiled.
    _Atomic int32_t countdown;
    // Shorter copies do not count.
    _Atomic uint32_t least_bytes;
} *plan;

__attribute__((constructor)) static void map_plan(void) {
    int file = open(getenv("SHIM_MEMORY"), O_RDWR);
    void *mapped = mmap(NULL, sizeof *plan, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    close(file);
    plan = mapped;
}

void *memcpy(void *to, const void *from, size_t bytes) {
    memmove(to, from, bytes);
    if (plan && plan->countdown > 0 && bytes >= plan->least_bytes) {
        char *mark = memmem(to, bytes, MARK, sizeof MARK - 1);
        if (mark && atomic_fetch_sub(&plan->countdown, 1) == 1) *mark ^= 1;
    }
    return to;
}
