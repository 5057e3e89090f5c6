// Changes its kernel state constantly, and aborts if any of it is not as it left it.
// It answers each line on port 7000 with the number of requests so far.
// Usage: busy_server HEAP_PAGES [quiet]
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, REGION_COUNT = 64, REGION_LENGTH = 8 * PAGE, LOOP_COUNT = 6 };

// Each loop, and the signal handler, counts its iterations.
static volatile long counts[LOOP_COUNT];
static char alternate_stack[1 << 16];

static void handle_alarm(int signal) {
    assert((size_t)((char *)&signal - alternate_stack) < sizeof alternate_stack);
    counts[0]++;
}

static void check_vector_register(void) {
    long expected = counts[1], actual;
    __asm__ volatile("vmovq %1, %%xmm7; vpbroadcastq %%xmm7, %%ymm7; mov $2000000, %%ecx;"
                     "1: dec %%ecx; jnz 1b;"
                     "vextracti128 $1, %%ymm7, %%xmm7; vmovq %%xmm7, %0; vzeroupper"
                     : "=r"(actual) : "r"(expected) : "rcx", "xmm7");
    assert(actual == expected);
}

static void *sleep_briefly(void *unused) {
    long tid = gettid();
    assert(usleep(3000) == 0 && gettid() == tid);
    return unused;
}

// A join returns only if the thread's clear_child_tid address has moved.
static void join_thread(void) {
    pthread_t thread;
    assert(!pthread_create(&thread, NULL, sleep_briefly, NULL) && !pthread_join(thread, NULL));
}

// posix_spawn uses vfork, so its caller cannot stop until the child has executed.
static void run_child(void) {
    int status, pid;
    if (counts[3] % 2) {
        char *arguments[] = {"sh", "-c", "sleep 0.002; exit 7", NULL};
        assert(posix_spawnp(&pid, "sh", NULL, NULL, arguments, environ) == 0);
    } else if ((pid = fork()) == 0) {
        _exit(usleep(4000) + 7);
    }
    assert(waitpid(pid, &status, 0) == pid && status == 7 << 8);
}

// Verifies one region, then discards, replaces, moves, protects or writes it.
static void mutate_region(void) {
    static struct { char *address, expected; int is_file; } regions[REGION_COUNT];
    static int file;
    file = file ?: open("/proc/self/exe", O_RDONLY | O_CLOEXEC);
    typeof(regions[0]) *region = &regions[rand() % REGION_COUNT];
    if (region->address) {
        assert(mprotect(region->address, REGION_LENGTH, PROT_READ | PROT_WRITE) == 0);
        assert(region->address[0] == region->expected);
    }
    switch (region->address ? rand() % 6 : 0) {
    case 0:
        region->is_file = rand() % 2;
        int flags = (region->is_file ? 0 : MAP_ANONYMOUS) | (region->address ? MAP_FIXED : 0);
        region->address = mmap(region->address, REGION_LENGTH, 3, MAP_PRIVATE | flags, file, 0);
        region->expected = region->is_file ? 0x7f : 0;
        break;
    case 1:
        assert(madvise(region->address, REGION_LENGTH, MADV_DONTNEED) == 0);
        region->expected = region->is_file ? 0x7f : 0;
        break;
    case 2:;
        void *destination = mmap(NULL, REGION_LENGTH, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        flags = MREMAP_MAYMOVE | MREMAP_FIXED;
        region->address = mremap(region->address, REGION_LENGTH, REGION_LENGTH, flags, destination);
        assert(region->address == destination);
        break;
    default:
        region->address[0] = region->expected = 1 + rand() % 100;
        assert(mprotect(region->address, REGION_LENGTH, rand() % 2 ? PROT_NONE : PROT_READ) == 0);
    }
}

// sched_getcpu reads the rseq area, which only a registered thread has updated.
static void check_rseq_and_clock(void) {
    static cpu_set_t allowed;
    static long previous_ns;
    if (counts[5] == 0) sched_getaffinity(0, sizeof allowed, &allowed);
    cpu_set_t single = {0};
    int cpu = counts[5] % 4;
    CPU_SET(cpu, &single);
    if (CPU_ISSET(cpu, &allowed))
        assert(sched_setaffinity(0, sizeof single, &single) == 0 && sched_getcpu() == cpu);
    assert(sched_setaffinity(0, sizeof allowed, &allowed) == 0);
    // Most stops during this loop find the thread in the vDSO.
    for (int index = 0; index < 20000; index++) {
        struct timespec now;
        clock_gettime(CLOCK_MONOTONIC, &now);
        long now_ns = now.tv_sec * 1000000000 + now.tv_nsec;
        assert(now_ns >= previous_ns);
        previous_ns = now_ns;
    }
}

static void *run_loop(void *index) {
    void (*steps[])(void) = {
        NULL, check_vector_register, join_thread, run_child, mutate_region, check_rseq_and_clock};
    for (;; counts[(long)index]++) {
        steps[(long)index]();
        assert(usleep((long)index == 4 ? 50 : 2000) == 0);
    }
}

static void start_loops(void) {
    sigset_t signals;
    pthread_t thread;
    sigfillset(&signals);
    sigprocmask(SIG_SETMASK, &signals, NULL);
    for (long index = 1; index < LOOP_COUNT; index++) pthread_create(&thread, NULL, run_loop, (void *)index);
    sigdelset(&signals, SIGALRM);
    sigprocmask(SIG_SETMASK, &signals, NULL);
    sigaltstack(&(stack_t){.ss_sp = alternate_stack, .ss_size = sizeof alternate_stack}, NULL);
    int flags = SA_ONSTACK | SA_RESTART;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_alarm, .sa_flags = flags}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
}

// Returns once every loop has run again.
static void wait_for_loops(void) {
    for (int index = 0; index < LOOP_COUNT; index++)
        for (long count = counts[index]; counts[index] == count;) usleep(200);
}

int main(int argument_count, char **arguments) {
    long page_count = atol(arguments[1]), request_count = 0;
    long (*heap)[PAGE / sizeof(long)] = malloc(page_count * PAGE);
    for (long index = 0; index < page_count; index++) heap[index][0] = index - page_count;
    if (argument_count == 2) start_loops();
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){limit.rlim_max, limit.rlim_max});

    int poller = epoll_create1(EPOLL_CLOEXEC), listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    struct sockaddr_in address = {AF_INET, htons(7000)};
    assert(bind(listener, (void *)&address, sizeof address) == 0 && listen(listener, 1024) == 0);
    struct epoll_event event = {EPOLLIN, {.fd = listener}};
    epoll_ctl(poller, EPOLL_CTL_ADD, listener, &event);
    for (char line[64];;) {
        if (epoll_wait(poller, &event, 1, -1) < 1) continue;
        int fd = event.data.fd;
        if (fd == listener) {
            event.data.fd = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
            assert(epoll_ctl(poller, EPOLL_CTL_ADD, event.data.fd, &event) == 0);
        } else if (read(fd, line, sizeof line) <= 0) {
            assert(epoll_ctl(poller, EPOLL_CTL_DEL, fd, NULL) == 0 && close(fd) == 0);
        } else {
            if (line[0] == 'w') wait_for_loops();
            long *slot = heap[request_count % page_count];
            assert(*slot == request_count - page_count);
            *slot = request_count++;
            dprintf(fd, "%ld\n", request_count);
        }
    }
}
