// instructions.py preloads this. It refuses two calls that an instance can do without, and that Valgrind 3.19 does not survive.

#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

// memory_keeper.rs asks for a process that shares its memory. Threads do not come this way.
int clone(void) {
    errno = ENOSYS;
    return -1;
}

// rustix asks the kernel where the vDSO is, which Valgrind has unmapped. If refused, it reads Valgrind's /proc/self/auxv.
__attribute__((constructor)) static void refuse_the_auxiliary_vector(void) {
    const unsigned get_auxv = 0x41555856;
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_prctl, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[0])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, get_auxv, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}
