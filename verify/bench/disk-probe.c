/* Preloaded into nodes, it does two things, and needs no privileges for either.
 *
 * While $SLOW_DISK is a symbolic link to a folder, each read, write and sync of a file under that folder takes 20 times
 * as long. The node's processor and network stay as fast as they were.
 *
 * The bytes read from and written to spill files are added to two counters in the file $SPILL_COUNTS. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum direction { READ, WRITE };

static long *counts;

__attribute__((constructor)) static void map_counts(void) {
    int file = open(getenv("SPILL_COUNTS"), O_RDWR);
    counts = mmap(NULL, 2 * sizeof *counts, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void observe(int file, long start, enum direction direction, long bytes) {
    long extra = 19 * (now() - start);
    int error = errno;
    char link[32], path[4096], slow[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t length = readlink(link, path, sizeof path);
    if (length > 0 && path[0] == '/') {
        if (bytes > 0 && memmem(path, length, ".spill", strlen(".spill"))) {
            __atomic_fetch_add(&counts[direction], bytes, __ATOMIC_RELAXED);
        }
        ssize_t prefix = readlink(getenv("SLOW_DISK"), slow, sizeof slow);
        if (prefix > 0 && length > prefix && path[prefix] == '/' && memcmp(path, slow, prefix) == 0) {
            nanosleep(&(struct timespec) {extra / 1000000000L, extra % 1000000000L}, NULL);
        }
    }
    errno = error;
}

#define OBSERVED(direction, type, name, parameters, arguments) \
    type name parameters {                                     \
        static type(*real) parameters;                         \
        if (!real) real = dlsym(RTLD_NEXT, #name);             \
        long start = now();                                    \
        type result = real arguments;                          \
        observe(file, start, direction, result);               \
        return result;                                         \
    }

OBSERVED(READ, ssize_t, read, (int file, void *to, size_t size), (file, to, size))
OBSERVED(READ, ssize_t, pread, (int file, void *to, size_t size, off_t at), (file, to, size, at))
OBSERVED(READ, ssize_t, pread64, (int file, void *to, size_t size, off64_t at), (file, to, size, at))
OBSERVED(READ, ssize_t, readv, (int file, const struct iovec *to, int count), (file, to, count))
OBSERVED(WRITE, ssize_t, write, (int file, const void *from, size_t size), (file, from, size))
OBSERVED(WRITE, ssize_t, pwrite, (int file, const void *from, size_t size, off_t at), (file, from, size, at))
OBSERVED(WRITE, ssize_t, pwrite64, (int file, const void *from, size_t size, off64_t at), (file, from, size, at))
OBSERVED(WRITE, ssize_t, writev, (int file, const struct iovec *from, int count), (file, from, count))
OBSERVED(WRITE, int, fsync, (int file), (file))
OBSERVED(WRITE, int, fdatasync, (int file), (file))
