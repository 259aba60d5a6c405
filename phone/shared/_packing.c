/* Any aggregator may redo a layer, so every processor must get the same bytes: build with -ffp-contract=off. */
#include "_vector.h"

/* Groups are taken this many at a time, so that their scales are worked out side by side. */
enum { BATCH = 16 };
#define TOO_LARGE 0x7d000000 /* 2^123. Below it no step of either code overflows. */
#define ROUNDER 0x1.8p23f    /* A float32 this large has no fraction. */
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define MOST_STRETCH 0.125f
enum { GRIDS = 8 };

/* What decides the next 6-bit group's grid. `stakes` has one number for each column, and then a group's more. */
typedef struct {
    const float *stakes;
    ptrdiff_t columns, column;
    uint32_t seed;
} Choice;

INLINE uint32_t mix(uint32_t x) {
    x = (x ^ x >> 16) * 0x85ebca6b;
    x = (x ^ x >> 13) * 0xc2b2ae35;
    return x ^ x >> 16;
}

INLINE float bfloat16_above(float value) { return float_of((bits_of(value) + 0xffffu) & 0xffff0000); }
INLINE float bfloat16_near(float value) { return float_of((bits_of(value) + 0x8000u) & 0xffff0000); }
INLINE int32_t clamp(int32_t code, int32_t most) { return code < 0 ? 0 : code > most ? most : code; }

/* Integers that compare as the floats do, and back: the compiler vectorises only their extremes. */
INLINE int32_t ordered(int32_t bits) { return bits ^ (bits >> 31 & MAGNITUDE); }

INLINE void write_bfloat16(uint8_t *data, float value) {
    uint16_t half = (uint32_t)bits_of(value) >> 16;
    memcpy(data, &half, 2);
}

/* Sets each group's least and greatest value. False if one of them is too large or NaN. */
INLINE int find_extremes(float *restrict lows, float *restrict highs, const float *restrict values, int size) {
    int32_t highest = 0;
    for (int group = 0; group < BATCH; group++) {
        int32_t low = INT32_MAX, high = INT32_MIN;
#pragma GCC unroll 1
        for (int j = 0; j < size; j++) {
            int32_t key = ordered(bits_of(values[group * size + j]));
            low = key < low ? key : low;
            high = key > high ? key : high;
        }
        lows[group] = float_of(ordered(low));
        highs[group] = float_of(ordered(high));
        highest = MAX(highest, MAX(high, ~low));
    }
    return highest < TOO_LARGE;
}

INLINE int pack4_batch(uint8_t *restrict out, const float *restrict values) {
    float lows[BATCH], highs[BATCH], scales[BATCH];
    if (!find_extremes(lows, highs, values, INT4_VALUES)) return 0;
#pragma GCC unroll 1
    for (int group = 0; group < BATCH; group++) {
        /* The levels run from -8 to 7, so the scale's sign turns the longer side to -8. */
        float above = highs[group], below = -lows[group];
        float longer = above > below ? above : below, shorter = above > below ? below : above;
        float scale = bfloat16_above(__builtin_fabsf(MAX(longer / 8, shorter / 7.5f)));
        scales[group] = above > below ? -scale : scale;
    }
    for (int group = 0; group < BATCH; group++, out += INT4_BYTES, values += INT4_VALUES) {
        float divisor = scales[group] ? scales[group] : 1;
        int32_t bytes[16];
#pragma GCC unroll 1
        for (int j = 0; j < 16; j++)
            bytes[j] = clamp(values[j] / divisor + 8.5f, 15) | clamp(values[j + 16] / divisor + 8.5f, 15) << 4;
        write_bfloat16(out, scales[group]);
        for (int j = 0; j < 16; j++) out[2 + j] = bytes[j];
    }
    return 1;
}

/* Draws a few grids that span the group, and takes the one whose weighed error is least. Steps differ as well as
 * shifts, or bfloat16 would leave so few grids that every version chose the same (journal/fitted-grids.md). */
INLINE void choose_grid(float *step, float *least, const float *restrict values, const float *restrict stakes,
                        float low, float high, uint32_t seed) {
    float steps[GRIDS], leasts[GRIDS], inverses[GRIDS], errors[GRIDS];
    /* In a group far from zero, a finer step would be lost in the rounding of `least`. */
    float finest = MAX((high - low) / 63, MAX(__builtin_fabsf(low), __builtin_fabsf(high)) / 128);
    float stretches[GRIDS];
#pragma GCC unroll 1
    for (int grid = 0; grid < GRIDS; grid++) {
        uint32_t draw = mix(seed * GRIDS + grid);
        float shift = ((float)(int32_t)(draw >> 16) + 0.5f) * 0x1p-16f - 0.5f;
        stretches[grid] = 1 + (float)(int32_t)(grid << 16 | (draw & 0xffff)) * (0x1p-16f * MOST_STRETCH / GRIDS);
        steps[grid] = bfloat16_above(finest * stretches[grid]);
        leasts[grid] = bfloat16_near((low + high) / 2 + (shift - 31.5f) * steps[grid]);
        inverses[grid] = 1 / steps[grid], errors[grid] = 0;
    }
    for (int j = 0; j < INT6_VALUES; j++)
#pragma GCC unroll 1
        for (int grid = 0; grid < GRIDS; grid++) {
            float place = (values[j] - leasts[grid]) * inverses[grid];
            float missed = place - (place + ROUNDER - ROUNDER);
            errors[grid] += stakes[j] * missed * missed;
        }
    int best = 0;
    for (int grid = 0; grid < GRIDS; grid++) {
        errors[grid] *= stretches[grid] * stretches[grid];
        best = errors[grid] < errors[best] ? grid : best;
    }
    *step = steps[best], *least = leasts[best];
}

INLINE int pack6_batch(uint8_t *restrict out, const float *restrict values, Choice *choice) {
    float lows[BATCH], highs[BATCH], steps[BATCH], leasts[BATCH];
    if (!find_extremes(lows, highs, values, INT6_VALUES)) return 0;
    for (int group = 0; group < BATCH; group++) {
        choose_grid(steps + group, leasts + group, values + group * INT6_VALUES, choice->stakes + choice->column,
                    lows[group], highs[group], choice->seed++);
        choice->column = (choice->column + INT6_VALUES) % choice->columns;
    }
    for (int group = 0; group < BATCH; group++, out += INT6_BYTES, values += INT6_VALUES) {
        float divisor = steps[group] ? steps[group] : 1;
        int32_t codes[INT6_VALUES];
#pragma GCC unroll 1
        for (int j = 0; j < INT6_VALUES; j++) codes[j] = clamp((values[j] - leasts[group]) / divisor + 0.5f, 63);
        write_bfloat16(out, steps[group]);
        write_bfloat16(out + 2, leasts[group]);
        for (int third = 0; third < 3; third++)
#pragma GCC unroll 1
            for (int j = 0; j < 16; j++)
                out[4 + 16 * third + j] = codes[16 * third + j] | (codes[48 + j] >> 2 * third & 3) << 6;
    }
    return 1;
}

INLINE int pack8_batch(uint8_t *restrict out, const float *restrict values) {
    float lows[BATCH], highs[BATCH];
    if (!find_extremes(lows, highs, values, INT8_VALUES)) return 0;
    for (int group = 0; group < BATCH; group++, out += INT8_BYTES, values += INT8_VALUES) {
        float scale = bfloat16_above(__builtin_fabsf(MAX(highs[group], -lows[group])) / 127);
        float divisor = scale ? scale : 1;
        write_bfloat16(out, scale);
#pragma GCC unroll 1
        for (int j = 0; j < INT8_VALUES; j++) out[2 + j] = clamp(values[j] / divisor + 128.5f, 255) - 128;
    }
    return 1;
}

INLINE int pack_batch(uint8_t *out, const float *values, Choice *choice, int bits) {
    return bits == 4 ? pack4_batch(out, values) : bits == 6 ? pack6_batch(out, values, choice) : pack8_batch(out, values);
}

/* The last group is filled with its last value, which changes neither of its extremes. */
INLINE int pack_as(uint8_t *out, const float *values, ptrdiff_t count, Choice *choice, int bits) {
    const int size = bits == 4 ? INT4_VALUES : bits == 6 ? INT6_VALUES : INT8_VALUES;
    const int size_bytes = bits == 4 ? INT4_BYTES : bits == 6 ? INT6_BYTES : INT8_BYTES;
    for (; count >= BATCH * size; count -= BATCH * size) {
        if (!pack_batch(out, values, choice, bits)) return 0;
        values += BATCH * size;
        out += BATCH * size_bytes;
    }
    if (!count) return 1;
    float filled[BATCH * INT6_VALUES];
    uint8_t packed[BATCH * INT6_BYTES];
    for (int j = 0; j < BATCH * size; j++) filled[j] = values[j < count ? j : count - 1];
    if (!pack_batch(packed, filled, choice, bits)) return 0;
    memcpy(out, packed, (count + size - 1) / size * size_bytes);
    return 1;
}

VECTORISED static int pack_groups(uint8_t *out, const float *values, ptrdiff_t count, Choice choice, int bits) {
    if (bits == 8) return pack_as(out, values, count, NULL, 8);
    return bits == 4 ? pack_as(out, values, count, NULL, 4) : pack_as(out, values, count, &choice, 6);
}

/* Left to itself, GCC takes vectors of 16 bytes here on any processor, which is three times slower. */
typedef int32_t Codes __attribute__((vector_size(32)));
typedef float Values __attribute__((vector_size(32)));

INLINE void unpack6_group(float *restrict values, const uint8_t *restrict group) {
    float step = read_bfloat16(group), least = read_bfloat16(group + 2);
    for (int j = 0; j < 16; j += 8) {
        Codes codes[4];
        for (int third = 0; third < 3; third++) {
            const uint8_t *b = group + 4 + 16 * third + j;
            codes[third] = (Codes){b[0], b[1], b[2], b[3], b[4], b[5], b[6], b[7]};
        }
        codes[3] = codes[0] >> 6 | codes[1] >> 6 << 2 | codes[2] >> 6 << 4;
        for (int quarter = 0; quarter < 4; quarter++) {
            Values eight = least + __builtin_convertvector(codes[quarter] & 63, Values) * step;
            memcpy(values + 16 * quarter + j, &eight, sizeof eight);
        }
    }
}

VECTORISED static void unpack6_groups(float *values, const uint8_t *groups, ptrdiff_t count) {
    for (; count >= INT6_VALUES; count -= INT6_VALUES, values += INT6_VALUES, groups += INT6_BYTES)
        unpack6_group(values, groups);
    if (!count) return;
    float last[INT6_VALUES];
    unpack6_group(last, groups);
    memcpy(values, last, 4 * count);
}

int lf_pack4(uint8_t *groups, const float *values, size_t count) {
    return pack_groups(groups, values, count, (Choice){0}, 4);
}

int lf_pack6(uint8_t *groups, const float *values, size_t count, uint32_t seed, const float *stakes, size_t columns) {
    return pack_groups(groups, values, count, (Choice){stakes, columns, 0, seed}, 6);
}

void lf_unpack6(float *values, const uint8_t *groups, size_t count) { unpack6_groups(values, groups, count); }

int lf_pack8(uint8_t *groups, const float *values, size_t count) {
    return pack_groups(groups, values, count, (Choice){0}, 8);
}

void lf_unpack8(float *restrict values, const uint8_t *restrict groups, size_t count) {
    for (size_t start = 0; start < count; start += INT8_VALUES, groups += INT8_BYTES) {
        float scale = read_bfloat16(groups);
        size_t size = count - start < INT8_VALUES ? count - start : INT8_VALUES;
        for (size_t j = 0; j < size; j++) values[start + j] = (int8_t)groups[2 + j] * scale;
    }
}
