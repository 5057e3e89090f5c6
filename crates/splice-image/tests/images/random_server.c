// Makes random system calls on its memory and files in several threads and children, and aborts if
// a page differs from its model. It answers each line on port 7000 once each thread has checked all
// its pages. Usage: random_server SEED
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGE_COUNT = 160, FILE_COUNT = 12, FILE_PAGE_COUNT = 24, THREAD_COUNT = 3 };
// Pages that nothing touches follow each arena.
enum { SPARE_COUNT = 4096, READ_WRITE = PROT_READ | PROT_WRITE };

#define ARENA_DISTANCE (1L << 36)
#define CHECK(condition) ((condition) ? (void)0 : fail_check(#condition, __LINE__))

struct file {
    // Shared anonymous memory has neither a descriptor nor a name.
    int fd, name_count, is_memfd;
    // After its last descriptor and name, only the mappings reach the file.
    int has_shared_mapping, has_private_mapping;
    long values[FILE_PAGE_COUNT];
};

struct page {
    // Pages with equal `mapping_id` come from one `mmap`. It is 0 if the page is not mapped.
    int mapping_id, is_shared, protection, file_index;
    struct file *file;
    // 0 unless the page has been written privately.
    long value;
};

// What one thread or child owns.
static __thread struct {
    char *start;
    unsigned seed;
    int mapping_count, spare_count;
    struct page pages[PAGE_COUNT];
    struct file files[FILE_COUNT];
} model;
static volatile long check_counts[THREAD_COUNT];
static unsigned first_seed;
// No thread changes a file while a new child still maps it.
static pthread_mutex_t file_mutex = PTHREAD_MUTEX_INITIALIZER;

static void fail_check(const char *condition, int line) {
    dprintf(2, "seed %u, line %d: %s failed, errno %d\n", first_seed, line, condition, errno);
    abort();
}

static int draw_number(int limit) { return rand_r(&model.seed) % limit; }
static char *get_address(int index) { return model.start + (long)index * PAGE; }
static int is_reachable(struct file *file) { return file->fd || file->name_count; }

static char *format_name(char *name, struct file *file, int name_index) {
    sprintf(name, "%d-%ld-%d", gettid(), file - model.files, name_index);
    return name;
}

static void check_page(int index) {
    struct page *page = &model.pages[index];
    if (!page->mapping_id || !page->protection) return;
    long expected = page->value ?: page->file ? page->file->values[page->file_index] : 0;
    long actual = *(volatile long *)get_address(index);
    if (actual != expected)
        dprintf(2, "page %p has %ld, not %ld\n", get_address(index), actual, expected);
    CHECK(actual == expected);
}

static void unmap_pages(int index, int count) {
    CHECK(munmap(get_address(index), count * PAGE) == 0);
    memset(&model.pages[index], 0, count * sizeof(struct page));
}

// Returns how many of `count` pages from `index` on continue one mapping.
static int count_contiguous_pages(int index, int count) {
    struct page *pages = &model.pages[index];
    int length = pages->mapping_id != 0;
    while (length && length < count && pages[length].mapping_id == pages->mapping_id &&
           pages[length].protection == pages->protection &&
           (!pages->file || pages[length].file_index == pages->file_index + length))
        length++;
    return length;
}

static void map_pages(int index, int count, struct file *file, int fd, int offset, int is_shared) {
    int flags = MAP_FIXED | (is_shared ? MAP_SHARED : MAP_PRIVATE) | (fd < 0 ? MAP_ANONYMOUS : 0);
    char *address = get_address(index);
    CHECK(mmap(address, count * PAGE, READ_WRITE, flags, fd, offset * PAGE) == address);
    model.mapping_count++;
    for (int step = 0; step < count; step++)
        model.pages[index + step] =
            (struct page){model.mapping_count, is_shared, READ_WRITE, offset + step, file};
}

// Moves and resizes a mapping, half of the time to the end of another.
static void remap_pages(int index, int count) {
    int new_count = draw_number(2) ? count : 1 + draw_number(FILE_PAGE_COUNT);
    int new_index = draw_number(PAGE_COUNT - FILE_PAGE_COUNT), is_adjacent = draw_number(2);
    struct page first = model.pages[index];
    while (is_adjacent && new_index && !model.pages[new_index - 1].mapping_id) new_index--;
    if (first.file && first.file_index + new_count > FILE_PAGE_COUNT) return;
    if (first.file && !first.is_shared && !is_reachable(first.file) && new_count > count) return;
    if (new_index < index + count && index < new_index + new_count) return;
    char *address = mremap(get_address(index), count * PAGE, new_count * PAGE,
                           MREMAP_MAYMOVE | MREMAP_FIXED, get_address(new_index));
    // The kernel may have several mappings where the model has one.
    CHECK(address != MAP_FAILED || errno == EFAULT);
    for (int step = 0; step < new_count; step++) {
        struct page *page = &model.pages[new_index + step];
        *page = first;
        page->file_index += step;
        page->value = step < count ? model.pages[index + step].value : 0;
    }
    unmap_pages(index, count);
    if (address == MAP_FAILED) unmap_pages(new_index, new_count);
}

static void change_memory(void) {
    int index = draw_number(PAGE_COUNT - FILE_PAGE_COUNT), count = 1 + draw_number(12);
    int length = count_contiguous_pages(index, count), operation = draw_number(8);
    struct page *pages = &model.pages[index];
    if (operation < 2) return map_pages(index, count, NULL, -1, 0, 0);
    if (operation == 2) return unmap_pages(index, count);
    if (!length) return;
    if (operation == 3) return remap_pages(index, length);
    if (operation == 4) {
        // The kernel joins a mapping without pages to its new neighbour, if both are tracked.
        if (model.spare_count == SPARE_COUNT) return;
        void *address = get_address(PAGE_COUNT + 1 + model.spare_count++);
        int flags = MREMAP_MAYMOVE | MREMAP_FIXED;
        CHECK(mremap(address, PAGE, PAGE, flags, get_address(index + length)) != MAP_FAILED);
        pages[length] = (struct page){++model.mapping_count, 0, READ_WRITE};
        return;
    }
    if (operation == 5) {
        int protection = (int[]){PROT_NONE, PROT_READ, READ_WRITE, READ_WRITE}[draw_number(4)];
        CHECK(mprotect(get_address(index), length * PAGE, protection) == 0);
        for (int step = 0; step < length; step++) pages[step].protection = protection;
    } else if (operation == 6 && pages->is_shared && pages->protection == READ_WRITE) {
        CHECK(madvise(get_address(index), length * PAGE, MADV_REMOVE) == 0);
        memset(&pages->file->values[pages->file_index], 0, length * sizeof(long));
    } else if (!pages->file || pages->is_shared || is_reachable(pages->file)) {
        CHECK(madvise(get_address(index), length * PAGE, MADV_DONTNEED) == 0);
        for (int step = 0; step < length; step++) pages[step].value = 0;
    }
}

static void delete_file(struct file *file) {
    char name[64];
    for (int index = 0; index < PAGE_COUNT; index++)
        if (model.pages[index].file == file) unmap_pages(index, 1);
    while (file->name_count) CHECK(unlink(format_name(name, file, --file->name_count)) == 0);
    CHECK(!file->fd || close(file->fd) == 0);
    *file = (struct file){0};
}

static void create_file(struct file *file) {
    char name[64];
    int kind = draw_number(4);
    delete_file(file);
    if (kind == 0)
        return map_pages(draw_number(PAGE_COUNT - FILE_PAGE_COUNT), FILE_PAGE_COUNT, file, -1, 0, 1);
    file->is_memfd = kind == 1;
    file->fd = file->is_memfd ? memfd_create("random", 0)
                              : open(format_name(name, file, file->name_count++), O_RDWR | O_CREAT, 0600);
    CHECK(file->fd > 0 && ftruncate(file->fd, FILE_PAGE_COUNT * PAGE) == 0);
}

// Maps a new file through one name privately, or through two names shared, and deletes it. Its
// address, and often its inode number, are those of the file that it replaces.
static void map_deleted_file(struct file *file) {
    char names[2][64];
    int is_shared = draw_number(2), index = (file - model.files) * 8;
    delete_file(file);
    int fd = open(format_name(names[0], file, 0), O_RDWR | O_CREAT, 0600);
    long value = file->values[0] = 1 + draw_number(1 << 30);
    CHECK(write(fd, &value, sizeof value) > 0 && ftruncate(fd, FILE_PAGE_COUNT * PAGE) == 0);
    map_pages(index, 4, file, fd, 0, is_shared);
    CHECK(close(fd) == 0 && link(names[0], format_name(names[1], file, 1)) == 0);
    fd = open(names[1], O_RDWR);
    if (is_shared) map_pages(index + 4, 4, file, fd, 0, 1);
    CHECK(close(fd) == 0 && unlink(names[0]) == 0 && unlink(names[1]) == 0);
}

static void change_file(void) {
    char name[64], other_name[64];
    struct file *file = &model.files[draw_number(FILE_COUNT)];
    int offset = draw_number(FILE_PAGE_COUNT), count = 1 + draw_number(FILE_PAGE_COUNT - offset);
    int operation = draw_number(18);
    // A file that only mappings of both kinds reach refuses the move.
    int can_lose_access = !file->has_shared_mapping || !file->has_private_mapping;
    if (operation == 0) return create_file(file);
    if (operation >= 16) return map_deleted_file(&model.files[draw_number(2)]);
    if (operation == 1 && file->name_count == 1) {
        CHECK(link(format_name(name, file, 0), format_name(other_name, file, file->name_count++)) == 0);
    } else if (operation < 4 && file->name_count && (file->fd || can_lose_access)) {
        CHECK(unlink(format_name(name, file, --file->name_count)) == 0);
    } else if (operation == 4 && file->fd && (file->name_count || can_lose_access)) {
        file->fd = close(file->fd);
    } else if (operation > 4 && is_reachable(file)) {
        int fd = file->fd;
        if (file->name_count) fd = open(format_name(name, file, draw_number(file->name_count)), O_RDWR);
        if (operation < 9) {
            int is_shared = file->is_memfd || draw_number(2);
            *(is_shared ? &file->has_shared_mapping : &file->has_private_mapping) = 1;
            map_pages(draw_number(PAGE_COUNT - count), count, file, fd, offset, is_shared);
        } else if (operation == 9) {
            CHECK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset * PAGE, count * PAGE) == 0);
            memset(&file->values[offset], 0, count * sizeof(long));
        } else {
            long value = file->values[offset] = 1 + draw_number(1 << 30);
            CHECK(pwrite(fd, &value, sizeof value, offset * PAGE) == sizeof value);
        }
        CHECK(fd == file->fd || close(fd) == 0);
    }
}

// The kernel makes some of the writes.
static void write_page(int index) {
    struct page *page = &model.pages[index];
    check_page(index);
    if (!page->mapping_id || page->protection != READ_WRITE) return;
    volatile long *word = (long *)get_address(index);
    if (draw_number(8)) *word = 1 + draw_number(1 << 30);
    else CHECK(syscall(SYS_time, word) > 0);
    *(page->is_shared ? &page->file->values[page->file_index] : &page->value) = *word;
}

static void check_pages(void) {
    for (int index = 0; index < PAGE_COUNT; index++) check_page(index);
}

// Quiet and busy phases alternate, so that some pages stay unchanged through several rounds.
static void run_steps(int step_count, int can_change_files) {
    int change_percent = (int[]){0, 2, 20, 80}[draw_number(4)], write_count = draw_number(8);
    for (int step = 0; step < step_count; step++, usleep(300)) {
        int should_change = draw_number(100) < change_percent;
        if (should_change && can_change_files && draw_number(2)) {
            pthread_mutex_lock(&file_mutex);
            change_file();
            pthread_mutex_unlock(&file_mutex);
        } else if (should_change) {
            change_memory();
        }
        for (int count = 0; count < write_count; count++) write_page(draw_number(PAGE_COUNT));
    }
}

// A child keeps the anonymous pages, while its parent goes on changing them and the files.
static int start_child(void) {
    int fds[2];
    pthread_mutex_lock(&file_mutex);
    int pid = pipe(fds) ?: fork();
    CHECK(pid >= 0);
    if (pid) {
        CHECK(close(fds[1]) == 0 && read(fds[0], &(char){0}, 1) == 0 && close(fds[0]) == 0);
        pthread_mutex_unlock(&file_mutex);
        return pid;
    }
    for (int index = 0; index < PAGE_COUNT; index++)
        if (model.pages[index].file) unmap_pages(index, 1);
    CHECK(munmap(model.start + ARENA_DISTANCE, THREAD_COUNT * ARENA_DISTANCE) == 0);
    CHECK(close(fds[1]) == 0);
    for (int count = draw_number(20); count >= 0; count--) run_steps(30, 0);
    check_pages();
    _exit(0);
}

static void *run_thread(void *argument) {
    long thread_index = (long)argument;
    model.start = (char *)((thread_index + 1) * ARENA_DISTANCE);
    model.seed = first_seed * THREAD_COUNT + thread_index;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    CHECK(mmap(get_address(PAGE_COUNT + 1), SPARE_COUNT * PAGE, READ_WRITE, flags, -1, 0) != MAP_FAILED);
    for (int child_pid = 0, status;; check_counts[thread_index]++) {
        run_steps(40, 1);
        check_pages();
        if (!child_pid && thread_index == 0 && draw_number(4) == 0) child_pid = start_child();
        if (child_pid && waitpid(child_pid, &status, WNOHANG)) {
            CHECK(status == 0);
            child_pid = 0;
        }
    }
}

int main(int argument_count, char **arguments) {
    pthread_t thread;
    first_seed = atol(arguments[1]);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(7000)};
    CHECK(bind(listener, (void *)&address, sizeof address) == 0 && listen(listener, 1) == 0);
    int client = accept(listener, NULL, NULL);
    for (long index = 0; index < THREAD_COUNT; index++)
        CHECK(pthread_create(&thread, NULL, run_thread, (void *)index) == 0);
    for (char byte; read(client, &byte, 1) == 1; dprintf(client, "checked\n"))
        for (int index = 0; index < THREAD_COUNT; index++)
            for (long count = check_counts[index]; check_counts[index] < count + 2;) usleep(1000);
}
