/* Preloaded, it plants FAULT at step FAULT_STEP, and then makes the file FAULT_FOLDER.planted. A step is a kind of
 * call on a file under FAULT_FOLDER, the first time since the last rename. A full disk and a date stay. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
enum { MOST_SEEN = 4096, YEAR_S = 365 * 86400 };

static unsigned long seen[MOST_SEEN];
static int seen_count, steps, is_planted;

static int is(const char* fault) { return !strcmp(getenv("FAULT"), fault); }

static int is_new(const char* call, const char* path) {
    unsigned long hash = *call;
    while (*path) hash = hash * 31 + *path++;
    for (int i = 0; i < seen_count; i++)
        if (seen[i] == hash) return 0;
    if (seen_count < MOST_SEEN) seen[seen_count++] = hash;
    return 1;
}

static int fails(const char* call, const char* path, size_t* count) {
    const char* folder = getenv("FAULT_FOLDER");
    if (strncmp(path, folder, strlen(folder)) || path[strlen(folder)] != '/') return 0;
    if (is_new(call, path) && ++steps == atoi(getenv("FAULT_STEP"))) {
        char mark[4096];
        snprintf(mark, sizeof mark, "%s.planted", folder);
        FILE* file = fopen(mark, "w");
        fprintf(file, "%s %s", call, path), fclose(file);
        is_planted = 1;
        if (is("kill")) ((int (*)(int))dlsym(RTLD_NEXT, "raise"))(9);
        if (is("short") && count) *count = (*count + 1) / 2;
        if (is("failure")) return errno = EIO;
    }
    return is_planted && is("full") && !strcmp(call, "write") ? errno = ENOSPC : 0;
}

static int fails_on(const char* call, int descriptor, size_t* count) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && fails(call, path, count);
}

#define WITH_OFFSETS(open, pread, pwrite)                                                       \
    int open(const char* path, int flags, int mode) {                                           \
        return fails("open", path, NULL) ? -1 : REAL(open)(path, flags, mode);                  \
    }                                                                                           \
    ssize_t pread(int file, void* to, size_t count, off_t offset) {                             \
        return fails_on("read", file, &count) ? -1 : REAL(pread)(file, to, count, offset);      \
    }                                                                                           \
    ssize_t pwrite(int file, const void* from, size_t count, off_t offset) {                    \
        return fails_on("write", file, &count) ? -1 : REAL(pwrite)(file, from, count, offset);  \
    }
WITH_OFFSETS(open, pread, pwrite)
WITH_OFFSETS(open64, pread64, pwrite64)

int fsync(int file) { return fails_on("sync", file, NULL) ? -1 : REAL(fsync)(file); }

int rename(const char* from, const char* to) {
    seen_count = 0;
    return fails("move", from, NULL) ? -1 : REAL(rename)(from, to);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
    int result = REAL(clock_gettime)(clock, now);
    if (is_planted && clock == CLOCK_REALTIME) now->tv_sec += YEAR_S * (is("ahead") - is("back"));
    return result;
}
