/* Clips, scales and rotates a delta, so that all its values have about one size and few bits hold them. */
#include "loops.h"

INLINE double double_of(uint64_t word) {
    double value;
    memcpy(&value, &word, 8);
    return value;
}

/* A subnormal number slows some processors down, which would tell of it. */
INLINE float tamed(float value, int top) {
    uint32_t word = load32(&value), exponent = word >> 23 & 255;
    return float_of(word & ~if_negative((exponent - (127 - 60)) | (127 + 59 - exponent), top));
}

VECTORISED static double sum_squares(const float *values, size_t count) {
    int top = hidden_top();
    double sums[LF_LANES] = {0}, sum = 0;
    for (; count >= LF_LANES; count -= LF_LANES, values += LF_LANES)
        EACH_LANE(lane) sums[lane] += (double)tamed(values[lane], top) * tamed(values[lane], top);
    for (size_t lane = 0; lane < count; lane++)
        sums[lane] += (double)tamed(values[lane], top) * tamed(values[lane], top);
    for (int lane = 0; lane < LF_LANES; lane++) sum += sums[lane];
    return sum;
}

double lf_squares(const float *values, size_t count) { return sum_squares(values, count); }

float lf_shrink(double squares, float clip) {
    double least = (double)clip * clip + 0x1p-140;
    uint32_t difference = (uint32_t)((load64(&squares) - load64(&least)) >> 32);
    uint64_t is_less = (uint64_t)(int64_t)(int32_t)if_negative(difference, hidden_top());
    uint64_t word = (load64(&least) & is_less) | (load64(&squares) & ~is_less);
    /* Newton's steps toward the inverse square root, from half the exponent. */
    double half = 0.5 * double_of(word), guess = double_of(UINT64_C(0x5fe6000000000000) - (word >> 1));
    for (int step = 0; step < 5; step++) guess *= 1.5 - half * guess * guess;
    return (float)(guess * (1 - 0x1p-20)); /* so that rounding never takes the length past 1 */
}

int32_t lf_log_norm(double squares) {
    uint64_t word = load64(&squares) >> 36, fraction = word & 0xffff; /* log2(1 + f) is near f + 0.347 f (1 - f) */
    return (int32_t)((word + (fraction * (0x10000 - fraction) * 22713 >> 32) + 256) >> 9) + LF_NO_NORM;
}

int64_t lf_clipped_norm(double squares, float clip) {
    double whole = squares * lf_shrink(squares, 0) * lf_shrink(squares, clip) * 0x1p40 + 0x1p52;
    return (int64_t)(load64(&whole) & ((UINT64_C(1) << 52) - 1));
}

VECTORISED static void scale_all(float *values, double factor, size_t count) {
    int top = hidden_top();
    for (size_t i = 0; i < count; i++) {
        double scaled = tamed(values[i], top) * factor;
        uint64_t word = load64(&scaled);
        int32_t is_tiny = (int32_t)if_negative((uint32_t)(word << 1 >> 53) - (1023 - 60), top);
        values[i] = (float)double_of(word & ~(uint64_t)(int64_t)is_tiny);
    }
}

void lf_scale(float *values, float shrink, size_t count) { scale_all(values, shrink, count); }

/* Two stages of Hadamard's transform. */
INLINE void hadamard4(float *out, size_t out_span, const float *in, size_t in_span) {
    float a = in[0] + in[in_span], c = in[2 * in_span] + in[3 * in_span];
    float b = in[0] - in[in_span], d = in[2 * in_span] - in[3 * in_span];
    out[0] = a + c, out[out_span] = b + d, out[2 * out_span] = a - c, out[3 * out_span] = b - d;
}

INLINE void two_stages(float *values, size_t count, size_t span) {
    for (float *start = values; start < values + count; start += 4 * span) {
        INDEPENDENT for (size_t i = 0; i < span; i++) hadamard4(start + i, span, start + i, span);
    }
}

/* Hadamard's transform of each set of 4,096 values that lie count / 4,096 apart. */
VECTORISED static void across(float *values, size_t count) {
    size_t span = count / LF_MIXED, part = 64 * span; /* which stays in the cache for six stages */
    for (float *start = values; start < values + count; start += part)
        for (size_t each = span; each < part; each *= 4) two_stages(start, part, each);
    for (size_t each = part; each < count; each *= 4) two_stages(values, count, each);
}

/* The same of each run of 4,096. After only one of the two, a single huge value makes 4,096 others wrap.
 * Each pass takes neighbours and spreads them, so all six have one shape, and together they restore the order. */
VECTORISED static void along(float *values, size_t count) {
    float other[LF_MIXED];
    for (float *run = values; run < values + count; run += LF_MIXED)
        for (int pass = 0; pass < 6; pass += 2) {
            for (size_t i = 0; i < LF_MIXED / 4; i++) hadamard4(other + i, LF_MIXED / 4, run + 4 * i, 1);
            for (size_t i = 0; i < LF_MIXED / 4; i++) hadamard4(run + i, LF_MIXED / 4, other + 4 * i, 1);
        }
}

/* Signs are one plane of each group, as codes' bits are. The 1/64 keeps a transform's length. */
VECTORISED static void flip(float *restrict values, const uint8_t *restrict signs, size_t count) {
    for (; count; count -= LF_GROUP, signs += LF_GROUP / 8)
        for (int k = 0; k < 32; k++, values += LF_LANES)
            EACH_LANE(lane) values[lane] *= float_of(0x3c800000 | load32(signs + 4 * lane) >> k << 31);
}

void lf_rotate(float *values, const uint8_t *signs, size_t count) {
    flip(values, signs, count), across(values, count);
    flip(values, signs + count / 8, count), along(values, count);
}

void lf_unrotate(float *values, const uint8_t *signs, size_t count) {
    along(values, count), flip(values, signs + count / 8, count);
    across(values, count), flip(values, signs, count);
}

VECTORISED static void round_all(int32_t *restrict plain, const float *restrict values, float factor, float limit,
                                 size_t count) {
    const uint32_t most = load32(&limit);
    int top = hidden_top();
    for (size_t i = 0; i < count; i++) {
        float product = tamed(values[i], top) * factor;
        uint32_t word = load32(&product), over = (word & 0x7fffffff) - most;
        /* A double this large has no fraction, and its low bits are the integer. */
        double whole = float_of(word - (over & ~if_negative(over, top))) + 0x1.8p52;
        plain[i] = (int32_t)load64(&whole);
    }
}

void lf_round(int32_t *plain, const float *values, float factor, float limit, size_t count) {
    round_all(plain, values, factor, limit, count);
}
