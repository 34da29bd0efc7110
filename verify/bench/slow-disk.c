/* Preloaded into a node, it makes each read, write and sync of a file under $SLOW_DISK take 20 times as long.
 * It needs no privileges, and leaves the node's processor and network as fast as they were. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void linger(int file, long start) {
    long extra = 19 * (now() - start);
    int error = errno;
    const char *folder = getenv("SLOW_DISK");
    char link[32], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t length = readlink(link, path, sizeof path);
    if (folder && length >= (ssize_t) strlen(folder) && memcmp(path, folder, strlen(folder)) == 0) {
        nanosleep(&(struct timespec) {extra / 1000000000L, extra % 1000000000L}, NULL);
    }
    errno = error;
}

#define SLOWED(type, name, parameters, arguments)  \
    type name parameters {                         \
        static type(*real) parameters;             \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        long start = now();                        \
        type result = real arguments;              \
        linger(file, start);                       \
        return result;                             \
    }

SLOWED(ssize_t, read, (int file, void *to, size_t size), (file, to, size))
SLOWED(ssize_t, pread, (int file, void *to, size_t size, off_t at), (file, to, size, at))
SLOWED(ssize_t, pread64, (int file, void *to, size_t size, off64_t at), (file, to, size, at))
SLOWED(ssize_t, readv, (int file, const struct iovec *to, int count), (file, to, count))
SLOWED(ssize_t, write, (int file, const void *from, size_t size), (file, from, size))
SLOWED(ssize_t, pwrite, (int file, const void *from, size_t size, off_t at), (file, from, size, at))
SLOWED(ssize_t, pwrite64, (int file, const void *from, size_t size, off64_t at), (file, from, size, at))
SLOWED(ssize_t, writev, (int file, const struct iovec *from, int count), (file, from, count))
SLOWED(int, fsync, (int file), (file))
SLOWED(int, fdatasync, (int file), (file))
