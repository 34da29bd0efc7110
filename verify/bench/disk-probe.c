/* Preloaded into nodes, it slows a disk, and needs no privileges.
 *
 * While $SLOW_DISK is a symbolic link to a folder, each read, write and sync of a file under that folder takes 20 times
 * as long. The node's processor and network stay as fast as they were. */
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

static void observe(int file, long start) {
    long extra = 19 * (now() - start);
    int error = errno;
    char link[32], path[4096], slow[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t length = readlink(link, path, sizeof path);
    if (length > 0 && path[0] == '/') {
        ssize_t prefix = readlink(getenv("SLOW_DISK"), slow, sizeof slow);
        if (prefix > 0 && length > prefix && path[prefix] == '/' && memcmp(path, slow, prefix) == 0) {
            nanosleep(&(struct timespec) {extra / 1000000000L, extra % 1000000000L}, NULL);
        }
    }
    errno = error;
}

#define OBSERVED(type, name, parameters, arguments)            \
    type name parameters {                                     \
        static type(*real) parameters;                         \
        if (!real) real = dlsym(RTLD_NEXT, #name);             \
        long start = now();                                    \
        type result = real arguments;                          \
        observe(file, start);                                  \
        return result;                                         \
    }

OBSERVED(ssize_t, read, (int file, void *to, size_t size), (file, to, size))
OBSERVED(ssize_t, pread, (int file, void *to, size_t size, off_t at), (file, to, size, at))
OBSERVED(ssize_t, pread64, (int file, void *to, size_t size, off64_t at), (file, to, size, at))
OBSERVED(ssize_t, readv, (int file, const struct iovec *to, int count), (file, to, count))
OBSERVED(ssize_t, write, (int file, const void *from, size_t size), (file, from, size))
OBSERVED(ssize_t, pwrite, (int file, const void *from, size_t size, off_t at), (file, from, size, at))
OBSERVED(ssize_t, pwrite64, (int file, const void *from, size_t size, off64_t at), (file, from, size, at))
OBSERVED(ssize_t, writev, (int file, const struct iovec *from, int count), (file, from, count))
OBSERVED(int, fsync, (int file), (file))
OBSERVED(int, fdatasync, (int file), (file))
