/* Core-seconds a GB for ways to pass over 7.5 MB layers that are not in the cache. It needs AVX-512:
 * gcc -O3 -mavx512f -ffp-contract=off -fno-math-errno fold_passes.c && ./a.out */
#define _GNU_SOURCE
#include <immintrin.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#define N 1875000
static double now() {
    struct timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}
static void *big(size_t n) {
    void *p = mmap(0, n, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(p, n, MADV_HUGEPAGE);
    memset(p, 1, n);
    return p;
}
static inline __attribute__((always_inline)) double meas(const float *d, long n, int pf, int hint) {
    double s[32] = {0};
    int32_t p[32] = {0};
    for (long i = 0; i + 32 <= n; i += 32) {
        if (pf) {
            if (hint == 3) {
                __builtin_prefetch((char *)(d + i) + pf, 0, 3);
                __builtin_prefetch((char *)(d + i) + pf + 64, 0, 3);
            } else {
                __builtin_prefetch((char *)(d + i) + pf, 0, 0);
                __builtin_prefetch((char *)(d + i) + pf + 64, 0, 0);
            }
        }
#pragma GCC unroll 1
        for (int l = 0; l < 32; l++) {
            float v = d[i + l];
            int32_t b;
            memcpy(&b, &v, 4);
            b &= 0x7fffffff;
            s[l] += (double)v * v;
            p[l] = b > p[l] ? b : p[l];
        }
    }
    double t = 0;
    for (int l = 0; l < 32; l++)
        t += s[l] + p[l];
    return t;
}
static inline __attribute__((always_inline)) void fold(int32_t *restrict s, const float *restrict d, long n,
                                                       float m, int sh, int pf) {
    if (!pf) {
        for (long i = 0; i < n; i++)
            s[i] += (uint32_t)(int32_t)__builtin_rintf(d[i] * m) << sh;
        return;
    }
    for (long i = 0; i + 32 <= n; i += 32) {
        __builtin_prefetch((char *)(d + i) + pf, 0, 3);
        __builtin_prefetch((char *)(d + i) + pf + 64, 0, 3);
        if (pf & 1) {
            __builtin_prefetch((char *)(s + i) + pf, 1, 3);
            __builtin_prefetch((char *)(s + i) + pf + 64, 1, 3);
        }
#pragma GCC unroll 1
        for (int l = 0; l < 32; l++)
            s[i + l] += (uint32_t)(int32_t)__builtin_rintf(d[i + l] * m) << sh;
    }
}
volatile double sink;
volatile float M = 3;
volatile int SH = 1;
#define T(name, body)                                                                                        \
    {                                                                                                        \
        double b = 9;                                                                                        \
        for (int r = 0; r < 3; r++) {                                                                        \
            double t = now();                                                                                \
            for (int u = 0; u < 128; u++) {                                                                  \
                float *d = A + (long)u * N + 2;                                                              \
                int32_t *s = S + (long)(u * 7 % 24) * N;                                                     \
                body;                                                                                        \
            }                                                                                                \
            t = now() - t;                                                                                   \
            if (t < b)                                                                                       \
                b = t;                                                                                       \
        }                                                                                                    \
        printf("%-28s %.3f\n", name, b / (128 * N * 4e-9));                                                  \
    }
int main() {
    float *A = big(1100l << 20);
    int32_t *S = big(200 << 20);
    float m = M;
    int sh = SH;
    for (long i = 0; i < (1100l << 18); i++)
        A[i] = i % 100 * .01f;
    T("measure", sink = meas(d, N, 0, 0));
    T("measure pf1k", sink = meas(d, N, 1024, 3));
    T("measure pf2k", sink = meas(d, N, 2048, 3));
    T("measure pf4k", sink = meas(d, N, 4096, 3));
    T("measure pf4k nta", sink = meas(d, N, 4096, 0));
    T("measure pf8k", sink = meas(d, N, 8192, 3));
    T("measure hot", for (int k = 0; k < 30; k++) sink = meas(A + k % 2, N / 30, 0, 0));
    T("fold", fold(s, d, N, m, sh, 0));
    T("fold pf2k", fold(s, d, N, m, sh, 2048));
    T("fold pf2k both", fold(s, d, N, m, sh, 2049));
    T("fold pf4k both", fold(s, d, N, m, sh, 4097));
    T("fold x4 blk16k", if (u % 4 == 0) for (long i = 0; i + 4096 <= N; i += 4096) for (int k = 0; k < 4; k++)
                            fold(s + i, d + k * N + i, 4096, m, sh, 0));
    T("fold x4 blk256k",
      if (u % 4 == 0) for (long i = 0; i + 62500 <= N; i += 62500) for (int k = 0; k < 4; k++)
          fold(s + i, d + k * N + i, 62500, m, sh, 0));
    T("fold x4 blk256k pf",
      if (u % 4 == 0) for (long i = 0; i + 62500 <= N; i += 62500) for (int k = 0; k < 4; k++)
          fold(s + i, d + k * N + i, 62500, m, sh, 4096));
    T("fold x4 blk512", if (u % 4 == 0) for (long i = 0; i + 128 <= N; i += 128) for (int k = 0; k < 4; k++)
                            fold(s + i, d + k * N + i, 128, m, sh, 0));
    T("fold x4 blk512 pf",
      if (u % 4 == 0) for (long i = 0; i + 128 <= N; i += 128) for (int k = 0; k < 4; k++)
          fold(s + i, d + k * N + i, 128, m, sh, 1024));
    T("memcpy", memcpy(s, d, N * 4));
    T(
        "movsb 64k", for (long i = 0; i + 65536 < N * 4; i += 65536) {
            void *a = (char *)d + i;
            const void *b = (char *)s + i;
            long c = 65536;
            asm volatile("rep movsb" : "+D"(a), "+S"(b), "+c"(c)::"memory");
        });
    T(
        "movsb 4k", for (long i = 0; i + 4096 < N * 4; i += 4096) {
            void *a = (char *)d + i;
            const void *b = (char *)s + i;
            long c = 4096;
            asm volatile("rep movsb" : "+D"(a), "+S"(b), "+c"(c)::"memory");
        });
    T(
        "movsb 4k aligned", for (long i = 0; i + 4096 < N * 4; i += 4096) {
            void *a = (char *)((long)d & ~63) + i;
            const void *b = (char *)((long)s & ~63) + i;
            long c = 4096;
            asm volatile("rep movsb" : "+D"(a), "+S"(b), "+c"(c)::"memory");
        });
    T(
        "movsb 4k to hot", for (long i = 0; i + 4096 < N * 4; i += 4096) {
            void *a = (char *)A + 8 + i % 262144;
            const void *b = (char *)s + i;
            long c = 4096;
            asm volatile("rep movsb" : "+D"(a), "+S"(b), "+c"(c)::"memory");
        });
    T("nt store from hot", {
        char *o = (char *)((long)d & ~63);
        for (long i = 0; i + 64 < N * 4; i += 64)
            _mm512_stream_si512((void *)(o + i), _mm512_loadu_si512((char *)S + i % 262144));
    });
}
