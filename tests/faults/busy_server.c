// A server whose second thread rewrites the heap. A reply says if any page was ever wrong.
// Arguments: the heap's MiB, the MiB to rewrite per second of CPU time, and the random bytes per page.
#include <netinet/in.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { PAGE_WORDS = 512 };

static uint64_t *heap, page_count, random_word_count;
static double pages_per_s;
static _Atomic uint64_t write_count, error_count;

// Write number `index` gives its page content that depends only on that number.
static uint64_t compute_word(uint64_t index, uint64_t offset) {
    uint64_t word = (index * PAGE_WORDS + offset + 1) * 0x9e3779b97f4a7c15;
    return (word ^ word >> 31) * 0xbf58476d1ce4e5b9;
}

static void write_page(void) {
    uint64_t index = write_count, *page = heap + index % page_count * PAGE_WORDS;
    for (uint64_t offset = 0; offset < random_word_count; offset++) {
        if (index >= page_count && page[offset] != compute_word(index - page_count, offset))
            error_count++;
        page[offset] = compute_word(index, offset);
    }
    write_count++;
}

static double read_cpu_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *rewrite_heap(void *unused) {
    for (;;) {
        double start = read_cpu_time(), elapsed;
        for (int count = 0; count < 16; count++) write_page();
        do elapsed = read_cpu_time() - start;
        while (elapsed >= 0 && elapsed < 16 / pages_per_s);
    }
}

int main(int argument_count, char **arguments) {
    page_count = atoll(arguments[1]) * 256;
    pages_per_s = atof(arguments[2]) * 256;
    random_word_count = atoll(arguments[3]) / 8;
    heap = calloc(page_count, PAGE_WORDS * 8);
    while (write_count < page_count) write_page();
    pthread_t writer;
    pthread_create(&writer, NULL, rewrite_heap, NULL);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(getenv("PORT")))};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 1)) return 1;
    for (;;) {
        int client = accept(listener, NULL, NULL);
        // A request is a line: the microseconds of CPU time that it takes.
        FILE *requests = fdopen(client, "r");
        for (char line[32]; fgets(line, sizeof line, requests);) {
            double start = read_cpu_time(), elapsed;
            do elapsed = read_cpu_time() - start;
            while (elapsed >= 0 && elapsed < atof(line) / 1e6);
            dprintf(client, "%lu %lu\n", write_count / page_count, error_count);
        }
        fclose(requests);
    }
}
