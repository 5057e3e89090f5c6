// Checkpoints the memory of chat_server.js, and holds its output until a replica thread has
// acknowledged the checkpoint. Prints one JSON object. compare.py builds and runs it.
//
//   checkpoints PRELOAD SERVER chat|game steady|peak TRIGGER in-pause|after-resume EXTRA_PAUSE_MS
//
// TRIGGER is `off`, an interval in ms, `output`, or `paced`: on output, but only after the server
// has run for four times the last pause. EXTRA_PAUSE_MS is a sleep that stands for the descriptor
// scan. `after-resume` is a lower bound of the cost: it has no copy-on-write, so its checkpoints
// are inconsistent.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { CLIENT_COUNT = 2000, PLAYER_COUNT = 200, PAGE_BYTES = 4096, SERVER_USERFAULTFD = 100 };
enum { WARMUP_US = 3000000, MEASURED_US = 10000000, COOLDOWN_US = 500000, PACING_FACTOR = 4 };
enum { MAX_REGIONS = 1 << 17, MAX_PAGES = 150000, MAX_SAMPLES = 1 << 22, SLOT_COUNT = 1 << 21 };
// From the headers of Linux 6.7.
#define PAGEMAP_SCAN 0xc0606610
enum { FEATURE_WP_UNPOPULATED = 1 << 13, FEATURE_WP_ASYNC = 1 << 15, SCAN_WP_MATCHING = 1 };
enum { PAGE_TRACKED = 1, PAGE_WRITTEN = 2, PAGE_PRESENT = 8, PAGE_ZERO = 32 };

struct region { uint64_t start, end, categories; };
struct samples { double values[MAX_SAMPLES]; size_t count; };
struct client { int socket; size_t length; char buffer[1 << 14]; };
struct replica_page { uint64_t address; char *content; };

static pid_t server_pid;
static bool is_game, is_peak, is_holding, is_copy_deferred;
static int userfaultfd, pagemap, epoll, link_socket;
static int64_t extra_pause_us, window_start, window_end;
static struct client clients[CLIENT_COUNT];
static struct samples latencies, pauses, stops, scans, copies, commits, sizes;
static struct replica_page replica_pages[SLOT_COUNT];
static uint64_t addresses[MAX_PAGES];
static char contents[MAX_PAGES][PAGE_BYTES];
// The due time of each message that the server has written. `output_mutex` guards the writer.
static int64_t due_times[MAX_SAMPLES];
static atomic_size_t output_count;
static size_t released_count;
static pthread_mutex_t output_mutex = PTHREAD_MUTEX_INITIALIZER;

static long check_result(long result, const char *operation) {
    if (result < 0) err(1, "%s", operation);
    return result;
}

static int64_t read_clock_us(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static int64_t get_time_us(void) { return read_clock_us(CLOCK_MONOTONIC); }

static void sleep_until(int64_t time_us) {
    struct timespec time = {time_us / 1000000, time_us % 1000000 * 1000};
    if (time_us > get_time_us()) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

static void add_sample(struct samples *samples, int64_t time_us, double value) {
    if (time_us >= window_start && time_us < window_end) samples->values[samples->count++] = value;
}

static int compare_values(const void *left, const void *right) {
    return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

static void print_samples(const char *name, struct samples *samples) {
    double *values = samples->values, sum = 0;
    qsort(values, samples->count, sizeof *values, compare_values);
    for (size_t index = 0; index < samples->count; index++) sum += values[index];
    printf("\"%s_p50\": %.3f, \"%s_p99\": %.3f, \"%s_per_s\": %.3f, ", name,
           values[samples->count / 2], name, values[samples->count * 99 / 100], name,
           sum * 1e6 / MEASURED_US);
}

static void send_all(int socket, const void *data, size_t length) {
    if (send(socket, data, length, 0) != (ssize_t)length) err(1, "send %zu bytes", length);
}

static void receive_all(int socket, void *data, size_t length) {
    if (length && recv(socket, data, length, MSG_WAITALL) != (ssize_t)length)
        err(1, "receive %zu bytes", length);
}

static int connect_loopback(int port) {
    struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
    int descriptor = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
    check_result(connect(descriptor, &address, sizeof address), "connect");
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    return descriptor;
}

// Sends a WebSocket text frame whose mask is zero.
static void send_message(int client_index, int64_t due_us, const char *fields) {
    char frame[132] = {(char)0x81};
    int length = sprintf(frame + 6, "{\"due\":%ld,%s}", due_us, fields);
    frame[1] = 0x80 | length;
    send_all(clients[client_index].socket, frame, 6 + length);
}

static void send_direct_message(int client_index, int64_t due_us) {
    char fields[96];
    sprintf(fields, "\"to\":%ld,\"text\":\"see you at the north gate in %ld minutes\"",
            random() % CLIENT_COUNT, random() % 1000);
    send_message(client_index, due_us, fields);
}

// Each second has 3,200 direct messages and 40 to rooms of 20. The game adds 4,000 inputs.
static void *send_steady_load(void *unused) {
    for (int64_t step = 0, start = get_time_us();; step++) {
        int64_t due_us = start + step * 250;
        sleep_until(due_us);
        if (is_game) send_message(step % PLAYER_COUNT, due_us, "\"x\":12.5,\"y\":7.25");
        if (is_peak) continue;
        if (step % 5) send_direct_message(random() % CLIENT_COUNT, due_us);
        if (step % 100 == 0) send_message(random() % CLIENT_COUNT, due_us, "\"text\":\"hello all\"");
    }
    return unused;
}

static void release_output(size_t count) {
    for (int64_t now = get_time_us(); released_count < count; released_count++)
        add_sample(&latencies, due_times[released_count], (now - due_times[released_count]) / 1e3);
}

// Returns the number of sockets that had output. At the peak, each chat message causes the next
// one before its release, so the server stays saturated.
static int read_output(void) {
    struct epoll_event events[64];
    pthread_mutex_lock(&output_mutex);
    int event_count = epoll_wait(epoll, events, 64, 0);
    for (int index = 0; index < event_count; index++) {
        struct client *client = &clients[events[index].data.u32];
        ssize_t length = read(client->socket, client->buffer + client->length,
                              sizeof client->buffer - client->length);
        if (length <= 0) errx(1, "the server closed a connection");
        char *frame = client->buffer, *end = frame + client->length + length;
        for (; end - frame >= 2 && end - frame >= 2 + frame[1]; frame += 2 + frame[1]) {
            if (memcmp(frame + 2, "{\"due\":", 7)) errx(1, "a frame has no due time");
            char *rest;
            due_times[output_count] = strtoll(frame + 9, &rest, 10);
            output_count++;
            if (is_peak && !memcmp(rest, ",\"from\"", 7))
                send_direct_message(client - clients, get_time_us());
        }
        memmove(client->buffer, frame, client->length = end - frame);
    }
    if (!is_holding) release_output(output_count);
    pthread_mutex_unlock(&output_mutex);
    return event_count;
}

static void *receive_output(void *unused) {
    while (poll(&(struct pollfd){epoll, POLLIN, 0}, 1, -1)) read_output();
    return unused;
}

static char *get_replica_page(uint64_t address) {
    size_t index = (address * 0x9e3779b97f4a7c15 >> 32) % SLOT_COUNT;
    while (replica_pages[index].content && replica_pages[index].address != address)
        index = (index + 1) % SLOT_COUNT;
    if (!replica_pages[index].content)
        replica_pages[index] = (struct replica_page){address, calloc(1, PAGE_BYTES)};
    return replica_pages[index].content;
}

// Acknowledges each complete checkpoint, and then applies it.
static void *run_replica(void *listener) {
    static uint64_t staged_addresses[MAX_PAGES];
    static char staged_contents[MAX_PAGES][PAGE_BYTES];
    for (int socket = accept((long)listener, NULL, NULL);;) {
        size_t page_count;
        receive_all(socket, &page_count, sizeof page_count);
        receive_all(socket, staged_addresses, page_count * sizeof(uint64_t));
        receive_all(socket, staged_contents, page_count * PAGE_BYTES);
        send_all(socket, "", 1);
        for (size_t index = 0; index < page_count; index++)
            memcpy(get_replica_page(staged_addresses[index]), staged_contents[index], PAGE_BYTES);
    }
    return NULL;
}

static void transfer_pages(size_t page_count) {
    send_all(link_socket, &page_count, sizeof page_count);
    send_all(link_socket, addresses, page_count * sizeof(uint64_t));
    send_all(link_socket, contents, page_count * PAGE_BYTES);
    receive_all(link_socket, &(char){0}, 1);
}

static FILE *open_proc_file(const char *name) {
    char path[64];
    sprintf(path, "/proc/%d/%s", server_pid, name);
    return fopen(path, "r") ?: (err(1, "open %s", path), NULL);
}

// Tracks every private, writable mapping. An unchanged address range may be a new mapping.
static void register_mappings(void) {
    FILE *maps = open_proc_file("maps");
    for (char line[512], *rest; fgets(line, sizeof line, maps);) {
        uint64_t start = strtoull(line, &rest, 16), end = strtoull(rest + 1, &rest, 16);
        struct uffdio_register registration = {{start, end - start}, UFFDIO_REGISTER_MODE_WP, 0};
        if (rest[2] == 'w' && rest[4] == 'p')
            check_result(ioctl(userfaultfd, UFFDIO_REGISTER, &registration), "UFFDIO_REGISTER");
    }
    fclose(maps);
}

// Lists the resident pages in `addresses`, and returns their count. With `is_incremental`, it
// lists only the written ones, and protects them again.
static size_t scan_memory(bool is_incremental) {
    static struct region regions[MAX_REGIONS];
    register_mappings();
    uint64_t required = PAGE_TRACKED | PAGE_PRESENT | PAGE_ZERO | (is_incremental ? PAGE_WRITTEN : 0);
    uint64_t request[12] = {96, is_incremental ? SCAN_WP_MATCHING : 0, 0, 0x7ffffffff000, 0,
                            (uint64_t)regions, MAX_REGIONS, 0, PAGE_ZERO, required, 0, PAGE_PRESENT};
    long region_count = check_result(ioctl(pagemap, PAGEMAP_SCAN, request), "PAGEMAP_SCAN");
    size_t page_count = 0;
    for (struct region *region = regions; region < regions + region_count; region++)
        for (uint64_t address = region->start; address < region->end; address += PAGE_BYTES) {
            if (page_count == MAX_PAGES) errx(1, "the server has over %d pages", MAX_PAGES);
            addresses[page_count++] = address;
        }
    return page_count;
}

static void copy_pages(size_t page_count) {
    for (size_t first = 0, next = 0; first < page_count; first = next) {
        struct iovec ranges[1024];
        size_t range_count = 0;
        for (; next < page_count && range_count < 1024; next++) {
            if (range_count && addresses[next] == addresses[next - 1] + PAGE_BYTES)
                ranges[range_count - 1].iov_len += PAGE_BYTES;
            else
                ranges[range_count++] = (struct iovec){(void *)addresses[next], PAGE_BYTES};
        }
        struct iovec output = {contents[first], (next - first) * PAGE_BYTES};
        ssize_t length = process_vm_readv(server_pid, &output, 1, ranges, range_count, 0);
        if (length == (ssize_t)output.iov_len) continue;
        if (!is_copy_deferred) err(1, "process_vm_readv");
        // The running server has unmapped a page. Continue after it.
        next = first + (length < 0 ? 0 : length / PAGE_BYTES) + 1;
    }
}

static void stop_server(void) {
    kill(server_pid, SIGSTOP);
    check_result(waitpid(server_pid, NULL, WUNTRACED), "waitpid");
}

// Returns the earliest start of the next paced checkpoint.
static int64_t take_checkpoint(void) {
    int64_t start = get_time_us();
    stop_server();
    int64_t stopped = get_time_us();
    size_t page_count = scan_memory(true);
    int64_t scanned = get_time_us();
    if (!is_copy_deferred) copy_pages(page_count);
    int64_t copied = get_time_us();
    sleep_until(copied + extra_pause_us);
    while (read_output() > 0) {}
    size_t covered_count = output_count;
    int64_t resumed = get_time_us();
    kill(server_pid, SIGCONT);
    if (is_copy_deferred) copy_pages(page_count);
    transfer_pages(page_count);
    release_output(covered_count);
    add_sample(&pauses, start, (resumed - start) / 1e3);
    add_sample(&stops, start, (stopped - start) / 1e3);
    add_sample(&scans, start, (scanned - stopped) / 1e3);
    add_sample(&copies, start, (copied - scanned) / 1e3);
    add_sample(&commits, start, (get_time_us() - resumed) / 1e3);
    add_sample(&sizes, start, page_count * PAGE_BYTES / 1e6);
    return resumed + PACING_FACTOR * (resumed - start);
}

// Returns the number of resident pages in which the replica differs from the stopped server.
static size_t count_different_pages(void) {
    transfer_pages(0); // The replica acknowledges this after it has applied the previous checkpoint.
    size_t page_count = scan_memory(false), different_count = 0;
    copy_pages(page_count);
    for (size_t index = 0; index < page_count; index++)
        different_count += !!memcmp(get_replica_page(addresses[index]), contents[index], PAGE_BYTES);
    return different_count;
}

// Every written page must have been sent. The first comparison shows that the check can fail.
static void verify_replica(void) {
    usleep(20000);
    stop_server();
    if (!count_different_pages()) errx(1, "the replica is equal without the last checkpoint");
    size_t page_count = scan_memory(true);
    copy_pages(page_count);
    transfer_pages(page_count);
    printf("\"different_page_count\": %zu, ", count_different_pages());
}

static void start_thread(void *(*function)(void *), long argument) {
    pthread_create(&(pthread_t){0}, NULL, function, (void *)argument);
}

static int start_server(const char *preload, const char *script, const char *traffic) {
    int output[2], port;
    check_result(pipe(output), "pipe");
    if (!(server_pid = check_result(fork(), "fork"))) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        dup2(output[1], STDOUT_FILENO);
        setenv("LD_PRELOAD", preload, 1);
        setenv("UV_USE_IO_URING", "0", 1);
        check_result(execlp("node", "node", script, traffic, NULL), "execute node");
    }
    close(output[1]);
    if (fscanf(fdopen(output[0], "r"), "%d", &port) != 1) errx(1, "the server printed no port");
    return port;
}

static void connect_clients(int port) {
    const char *request = "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\n"
                          "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                          "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
    epoll = epoll_create1(0);
    for (int index = 0; index < CLIENT_COUNT; index++) {
        char response[129];
        int socket = clients[index].socket = connect_loopback(port);
        send_all(socket, request, strlen(request));
        receive_all(socket, response, sizeof response);
        if (memcmp(response + sizeof response - 4, "\r\n\r\n", 4)) errx(1, "the upgrade failed");
        epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.u32 = index}});
    }
}

static void start_replication(void) {
    int pidfd = syscall(SYS_pidfd_open, server_pid, 0);
    userfaultfd = check_result(syscall(SYS_pidfd_getfd, pidfd, SERVER_USERFAULTFD, 0), "pidfd_getfd");
    struct uffdio_api api = {UFFD_API, FEATURE_WP_ASYNC | FEATURE_WP_UNPOPULATED, 0};
    check_result(ioctl(userfaultfd, UFFDIO_API, &api), "UFFDIO_API");
    pagemap = fileno(open_proc_file("pagemap"));
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {0}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    check_result(bind(listener, &address, sizeof address), "bind");
    check_result(listen(listener, 1), "listen");
    getsockname(listener, &address, &(socklen_t){sizeof address});
    start_thread(run_replica, listener);
    link_socket = connect_loopback(ntohs(address.sin_port));
    take_checkpoint();
    take_checkpoint();
}

// Returns the server's CPU time in µs between the call and `end`.
static int64_t run_until(int64_t end, const char *trigger) {
    static int64_t next_start;
    clockid_t server_clock;
    clock_getcpuclockid(server_pid, &server_clock);
    int64_t cpu_time_us = read_clock_us(server_clock), interval_us = atoi(trigger) * 1000;
    while (is_holding && get_time_us() < end) {
        sleep_until(next_start);
        while (!interval_us && output_count == released_count) usleep(50);
        int64_t start = get_time_us(), paced_start = take_checkpoint();
        // Without a minimum, the server would not run between two checkpoints that are overdue.
        int64_t earliest_start = get_time_us() + 1000;
        next_start = strcmp(trigger, "paced") ? start + interval_us : paced_start;
        if (next_start < earliest_start) next_start = earliest_start;
    }
    sleep_until(end);
    return read_clock_us(server_clock) - cpu_time_us;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 8) errx(2, "expected 7 arguments; see the top of checkpoints.c");
    const char *trigger = arguments[5];
    is_game = !strcmp(arguments[3], "game");
    is_peak = !strcmp(arguments[4], "peak");
    is_holding = strcmp(trigger, "off");
    is_copy_deferred = !strcmp(arguments[6], "after-resume");
    extra_pause_us = atoi(arguments[7]) * 1000;

    connect_clients(start_server(arguments[1], arguments[2], arguments[3]));
    if (is_holding) start_replication();
    window_start = get_time_us() + WARMUP_US;
    window_end = window_start + MEASURED_US;
    for (int index = 0; is_peak && index < CLIENT_COUNT; index++)
        send_direct_message(index, get_time_us());
    start_thread(receive_output, 0);
    start_thread(send_steady_load, 0);
    run_until(window_start, trigger);
    int64_t cpu_time_us = run_until(window_end, trigger);
    run_until(window_end + COOLDOWN_US, trigger);

    long resident_page_count;
    if (fscanf(open_proc_file("statm"), "%*d %ld", &resident_page_count) != 1) errx(1, "read statm");
    printf("{");
    if (is_holding) verify_replica();
    pthread_mutex_lock(&output_mutex);
    print_samples("latency_ms", &latencies);
    print_samples("pause_ms", &pauses);
    print_samples("stop_ms", &stops);
    print_samples("scan_ms", &scans);
    print_samples("copy_ms", &copies);
    print_samples("commit_ms", &commits);
    print_samples("size_mb", &sizes);
    printf("\"checkpoints_per_s\": %.1f, \"messages_per_s\": %.0f, \"cpu_us_per_message\": %.2f, "
           "\"resident_mb\": %ld}\n",
           pauses.count * 1e6 / MEASURED_US, latencies.count * 1e6 / MEASURED_US,
           (double)cpu_time_us / latencies.count, resident_page_count * PAGE_BYTES / 1000000);
    return 0;
}
