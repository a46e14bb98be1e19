// Kills its process just before step number $KILL_AT_STEP. A step is a call that others can see the effect of.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdlib.h>

int raise(int);

static atomic_long steps_left;

__attribute__((constructor)) static void arm(void) {
    steps_left = atol(getenv("KILL_AT_STEP"));
    // The servers that the command starts are left alone.
    unsetenv("LD_PRELOAD");
}

#define STEP(name)                                                                   \
    long name(long a, long b, long c, long d, long e, long f) {                      \
        long (*real)(long, long, long, long, long, long) = dlsym(RTLD_NEXT, #name); \
        if (--steps_left == 0) raise(9);                                             \
        return real(a, b, c, d, e, f);                                               \
    }

STEP(send) STEP(writev) STEP(rename) STEP(linkat) STEP(unlink) STEP(mkdir) STEP(fsync) STEP(fdatasync)
STEP(kill) STEP(fork) STEP(posix_spawnp)
