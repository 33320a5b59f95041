// Preloaded into a process, it has COUNT of its calls on files under FOLDER fail with ERRNO, from the FIRST on.
// With ONLY_READS, only reads are counted and fail. It prints "fault" before any of them returns, since
// another thread may end the process at once.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>

long readlink(const char *, char *, size_t);
int snprintf(char *, size_t, const char *, ...), dprintf(int, const char *, ...);

static int fails(const char *path, int is_read) {
    static atomic_long calls, has_told;
    if (!path || !strstr(path, getenv("FAULT_FOLDER")) || (!is_read && atoi(getenv("FAULT_ONLY_READS")))) return 0;
    long nth = calls++ - atol(getenv("FAULT_FIRST"));
    if (nth < 0 || nth >= atol(getenv("FAULT_COUNT"))) return 0;
    if (!has_told) dprintf(1, "\nfault\n");
    has_told = 1;
    errno = atoi(getenv("FAULT_ERRNO"));
    return 1;
}

static int fails_on(int file, int is_read) {
    char link[32], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && fails(path, is_read);
}

#define WRAP(name, condition, failure)                                                \
    long name(long a, long b, long c, long d, long e) {                               \
        long (*real)(long, long, long, long, long) = dlsym(RTLD_NEXT, #name);         \
        return (condition) ? (failure) : real(a, b, c, d, e);                         \
    }
#define ON_PATH(name) WRAP(name, fails((char *)a, 0), -1)
#define ON_FILE(name, is_read) WRAP(name, fails_on(a, is_read), -1)

ON_PATH(open64) ON_PATH(mkdir) ON_PATH(rename) ON_PATH(unlink) ON_PATH(stat64)
ON_FILE(read, 1) ON_FILE(pread64, 1) ON_FILE(write, 0) ON_FILE(pwrite64, 0) ON_FILE(ftruncate64, 0)
ON_FILE(fsync, 0) ON_FILE(fdatasync, 0) ON_FILE(unlinkat, 0)
WRAP(opendir, fails((char *)a, 0), 0)
WRAP(statx, fails((char *)b, 0), -1)
