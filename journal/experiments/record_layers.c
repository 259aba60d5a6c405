/* The timed loops of record_layers.py, which hands over every library's functions by address. */
#define _GNU_SOURCE
#include <stdint.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <time.h>

enum { PLAIN = 16384, SEALED = PLAIN + 22 };
enum { RING = 128 << 20 };
enum { NO_PREFETCH, BYPASSING_L2, NEXT_RECORD };
typedef long (*Call)(void *, void *, void *, void *, void *, void *, void *, void *, void *, void *, void *, void *, void *);
typedef struct { Call calls[8]; void *state, *other; long prefetch, batch_bytes; uint8_t *ring; long ring_fd; } Way;
#define PAD(a, b, c, d, e, f, g, h, i, j, k, l, m, ...) \
    (void *)(a), (void *)(b), (void *)(c), (void *)(d), (void *)(e), (void *)(f), (void *)(g), (void *)(h), (void *)(i), (void *)(j), (void *)(k), (void *)(l), (void *)(m)
#define CALL(n, ...) way->calls[n](PAD(__VA_ARGS__, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0))

static _Alignas(4096) uint8_t batch[1 << 20];
static uint8_t nonce[12], head[5] = {23, 3, 3, 64, 17}, type = 23;
static long filled, ring_at;
static int sending_fd;

/* Each leaves one record at `to`, or has it appended to the batch, and returns what it has not yet counted. */
long nothing(Way *way, uint8_t *from, uint8_t *to) { return SEALED; }
long by_memory_bio(Way *way, uint8_t *from, uint8_t *to) { return CALL(0, way->state, from, PLAIN), (int)CALL(1, way->other, to, 2 * SEALED); }
/* With `other`, the next record is fetched while this one is copied. */
static uint8_t *coming;
long by_own_bio(Way *way, uint8_t *from, uint8_t *to) { return coming = way->other ? from + PLAIN : NULL, CALL(0, way->state, from, PLAIN), 0; }
int append(void *bio, const uint8_t *record, int size) {
    int at = 0;
    for (; coming && at + 1024 <= size; at += 1024) {
        for (int line = 0; line < 1024; line += 64) __builtin_prefetch(coming + at + line, 0, 2);
        memcpy(batch + filled + at, record + at, 1024);
    }
    return memcpy(batch + filled + at, record + at, size - at), filled += size, size;
}
long agree(void *bio, int command, long number, void *pointer) { return 1; }
int send_now(void *context, const void *records, uint32_t size) { return sending_fd < 0 ? size : send(sending_fd, records, size, 0); }
long by_s2n(Way *way, uint8_t *from, uint8_t *to) { return CALL(0, way->state, from, way->batch_bytes, &(int){0}), 0; }
long by_evp(Way *way, uint8_t *from, uint8_t *to) {
    int size;
    CALL(0, way->state, 0, 0, 0, nonce), CALL(1, way->state, 0, &size, head, 5), CALL(1, way->state, to + 5, &size, from, PLAIN);
    CALL(1, way->state, to + 5 + PLAIN, &size, &type, 1), CALL(2, way->state, to, &size), CALL(3, way->state, 0x10, 16, to + 6 + PLAIN);
    return SEALED;
}
long by_aead(Way *way, uint8_t *from, uint8_t *to) {
    size_t size;
    return CALL(0, way->state, to + 5, to + 5 + PLAIN, &size, 17, nonce, 12, from, PLAIN, &type, 1, head, 5) ? SEALED : -1;
}
long by_ipp(Way *way, uint8_t *from, uint8_t *to) {
    CALL(0, nonce, 12, head, 5, way->state), CALL(1, from, to + 5, PLAIN, way->state);
    CALL(1, &type, to + 5 + PLAIN, 1, way->state), CALL(2, to + 6 + PLAIN, 16, way->state);
    return SEALED;
}
/* The next record is fetched a strip at a time, between calls of the cipher. */
long by_ipp_in_strips(Way *way, uint8_t *from, uint8_t *to) {
    long strip = (long)way->other;
    CALL(0, nonce, 12, head, 5, way->state);
    for (int at = 0; at < PLAIN; at += strip) {
        for (int line = 0; line < strip; line += way->prefetch) __builtin_prefetch(from + PLAIN + at + line, 0, 2);
        for (int line = 0; way->ring && line < strip; line += 64) __builtin_prefetch(to + PLAIN + at + line, 0, 2);
        CALL(1, from + at, to + 5 + at, strip < PLAIN - at ? strip : PLAIN - at, way->state);
    }
    CALL(1, &type, to + 5 + PLAIN, 1, way->state), CALL(2, to + 6 + PLAIN, 16, way->state);
    return SEALED;
}
long by_ipsec(Way *way, uint8_t *from, uint8_t *to) {
    CALL(0, way->state, way->other, nonce, head, 5), CALL(1, way->state, way->other, to + 5, from, PLAIN);
    CALL(1, way->state, way->other, to + 5 + PLAIN, &type, 1), CALL(2, way->state, way->other, to + 6 + PLAIN, 16);
    return SEALED;
}

/* Seals `size` bytes, sends them unless `fd` is negative, and returns the thread's seconds. */
double step(Way *way, long (*seal)(Way *, uint8_t *, uint8_t *), uint8_t *from, long size, int fd) {
    struct timespec began, ended;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &began), sending_fd = fd;
    for (long at = 0; at < size; at += way->batch_bytes) {
        filled = 0, ring_at = way->ring ? (ring_at + way->batch_bytes + 4096) % (RING - (1 << 20)) : ring_at;
        for (uint8_t *record = from + at; record < from + at + way->batch_bytes; record += seal == by_s2n ? way->batch_bytes : PLAIN) {
            for (int line = 0; way->prefetch == BYPASSING_L2 && line < PLAIN; line += 64) __builtin_prefetch(record + line, 0, 0);
            for (int line = 0; way->prefetch == NEXT_RECORD && line < PLAIN; line += 4096)
                for (int i = 0; i < 256; i += 64) __builtin_prefetch(record + PLAIN + line + i, 0, 2);
            long count = seal(way, record, (way->ring ? way->ring + ring_at : batch) + filled);
            filled += count;
        }
        if (fd >= 0 && way->ring) sendfile(fd, way->ring_fd, &(off_t){ring_at}, filled);
        else if (fd >= 0 && filled) send(fd, batch, filled, 0);
    }
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &ended);
    return ended.tv_sec - began.tv_sec + (ended.tv_nsec - began.tv_nsec) * 1e-9;
}
