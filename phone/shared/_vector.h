/* What the loops over a model's values share. They assume a little-endian processor. */
#pragma once
#include <stdint.h>
#include <string.h>

#include "_packing.h"

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(VECTORISED)
#define VECTORISED __attribute__((target_clones("avx512f", "avx2", "default")))
#elif !defined(VECTORISED)
#define VECTORISED
#endif
#define INLINE static inline __attribute__((always_inline))

#define MAGNITUDE 0x7fffffff

INLINE int32_t bits_of(float value) {
    int32_t bits;
    memcpy(&bits, &value, 4);
    return bits;
}

INLINE float float_of(uint32_t bits) {
    float value;
    memcpy(&value, &bits, 4);
    return value;
}

/* The bytes need no alignment. */
INLINE float read_bfloat16(const uint8_t *data) {
    uint16_t half;
    memcpy(&half, data, 2);
    return float_of((uint32_t)half << 16);
}
