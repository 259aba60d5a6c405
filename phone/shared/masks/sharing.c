/* Shamir's scheme modulo 2^61 - 1. Products are made of 32-bit halves, since some phones have no wider ones. */
#include "loops.h"

#define P LF_FIELD

INLINE uint64_t residue(uint64_t x) {
    x = (x & P) + (x >> 61);
    return (x + ((x + 1) >> 61)) & P;
}

INLINE uint64_t times(uint64_t x, uint64_t y) {
    uint64_t x0 = (uint32_t)x, x1 = x >> 32, y0 = (uint32_t)y, y1 = y >> 32;
    uint64_t low = x0 * y0, middle = x0 * y1 + x1 * y0;
    return residue((x1 * y1 << 3) + (middle >> 29) + (middle << 35 >> 3) + (low & P) + (low >> 61));
}

/* Of a public number only. */
static uint64_t inverse(uint64_t x) {
    uint64_t result = 1;
    for (uint64_t power = P - 2; power; power >>= 1, x = times(x, x))
        if (power & 1) result = times(result, x);
    return result;
}

size_t lf_key_words(int width) { return (size_t)((LF_DEGREE + 60 / width - 1) / (60 / width)); }

void lf_pack_key(uint64_t *words, const int32_t *key, int width) {
    for (int first = 0, digits = 60 / width; first < LF_DEGREE; first += digits) {
        uint64_t word = 2 * P;
        for (int k = 0; k < digits && first + k < LF_DEGREE; k++)
            word += (uint64_t)(int64_t)key[first + k] << k * width;
        *words++ = residue(word);
    }
}

VECTORISED static void add_multiple(uint64_t *restrict out, const uint8_t *restrict row, uint64_t factor,
                                    size_t words) {
    for (size_t i = 0; i < words; i++) out[i] = residue(out[i] + times(load64(row + 8 * i) & P, factor));
}

void lf_interpolate(uint64_t *out, const uint8_t *rows, const uint8_t *points, size_t row_count, size_t words,
                    uint8_t at) {
    memset(out, 0, 8 * words);
    for (size_t row = 0; row < row_count; row++) {
        uint64_t above = 1, below = 1;
        for (size_t other = 0; other < row_count; other++) {
            if (other == row) continue;
            above = times(above, residue(P + at - points[other]));
            below = times(below, residue(P + points[row] - points[other]));
        }
        add_multiple(out, rows + 8 * words * row, times(above, inverse(below)), words);
    }
}

VECTORISED static void add_row(uint64_t *restrict out, const uint8_t *restrict row, size_t words) {
    for (size_t i = 0; i < words; i++) out[i] = residue(out[i] + (load64(row + 8 * i) & P));
}

void lf_add_rows(uint64_t *out, const uint8_t *rows, size_t row_count, size_t words) {
    memset(out, 0, 8 * words);
    for (size_t row = 0; row < row_count; row++) add_row(out, rows + 8 * words * row, words);
}
