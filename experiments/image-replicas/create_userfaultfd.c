// Preloaded into the server, because a userfaultfd belongs to the address space that creates it.
// The product injects the same call with ptrace.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((constructor)) static void create_userfaultfd(void) {
    dup2(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY), 100);
}
