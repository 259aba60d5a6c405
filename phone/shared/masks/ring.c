/* Ring-LWE ciphertexts, cut to their top bits.
 *
 * Sixteen polynomials are transformed side by side, so every step is one vector and nothing is shuffled.
 * A group of codes is `bits` planes of 16 words: bit k of word l of plane p is bit p of value 16 k + l.
 * So codes of any width fill their bytes, and are added without being unpacked.
 */
#include "gaussian_tables.h"
#include "loops.h"

enum { Q = LF_MODULUS, HALF = Q / 2, PLANE_BYTES = LF_GROUP / 8 };
enum { ROOT = 1028169, ROOT_INVERSE = 2348992, DEGREE_INVERSE = Q - (Q - 1) / LF_DEGREE }; /* ROOT^1024 = -1 */

/* x * factor, give or take whole Q: within Q + 5|x|/8 of zero. The float only guesses how many Q to take away,
 * so its rounding never shows in the residue. |factor| <= Q/2. */
INLINE int32_t times(const lf_ring *ring, int32_t x, int32_t factor, float ratio) {
    uint32_t quotient = (uint32_t)(int32_t)((float)x * ratio);
    return (int32_t)((uint32_t)x * (uint32_t)factor - quotient * ring->modulus);
}

/* Within 3Q/4 of zero. */
INLINE int32_t reduced(int32_t x) { return (int32_t)((uint32_t)x - (uint32_t)(((x >> 22) + 1) >> 1) * Q); }

/* From 0 to Q - 1. */
INLINE int32_t residue(int32_t x, int top) {
    x = reduced(x);
    return x + (int32_t)(if_negative((uint32_t)x, top) & Q);
}

INLINE int32_t centred(int32_t x, int top) { return residue(x + HALF, top) - HALF; }
INLINE float ratio_of(int32_t factor) { return (float)((double)factor * (1.0 / Q)); }

/* roots[i] = root ^ (i with its ten bits reversed) */
static void set_roots(lf_ring *ring, int32_t root) {
    int32_t squares[10] = {root};
    for (int k = 1; k < 10; k++) squares[k] = (int32_t)((int64_t)squares[k - 1] * squares[k - 1] % Q);
    ring->roots[0] = 1;
    for (int k = 0; k < 10; k++)
        for (int i = 0; i < 1 << k; i++)
            ring->roots[(1 << k) + i] = centred((int32_t)((int64_t)ring->roots[i] * squares[9 - k] % Q), 31);
    for (int i = 0; i < LF_DEGREE; i++) ring->root_ratios[i] = ratio_of(ring->roots[i]);
}

void lf_set_key(lf_ring *ring, const int32_t *key) {
    ring->modulus = Q;
    int32_t *x = ring->key, top = hidden_top(), scale = centred(DEGREE_INVERSE, top);
    for (int i = 0; i < LF_DEGREE; i++) x[i] = times(ring, reduced(key[i]), scale, ratio_of(scale));
    set_roots(ring, ROOT);
    for (int span = LF_DEGREE / 2, root = 1; span; span /= 2)
        for (int start = 0; start < LF_DEGREE; start += 2 * span, root++)
            for (int i = start; i < start + span; i++) {
                int32_t low = reduced(x[i]), high = times(ring, x[i + span], ring->roots[root], ring->root_ratios[root]);
                x[i] = low + high, x[i + span] = low - high;
            }
    for (int i = 0; i < LF_DEGREE; i++) x[i] = centred(x[i], top), ring->key_ratios[i] = ratio_of(x[i]);
    set_roots(ring, ROOT_INVERSE);
}

/* `depth` stages of the inverse transform, on the rows first, first + span, ... Values grow 2^depth times.
 * The first pass begins with the product, and the second ends by reducing. */
INLINE void stages(lf_ring *ring, const int32_t *a, size_t first, size_t span, int depth) {
    int rows = 1 << depth;
    size_t root = (LF_DEGREE + first) / span;
    EACH_LANE(lane) {
        int32_t x[8];
        UNROLLED for (int i = 0; i < rows; i++) {
            size_t row = first + i * span, at = row * LF_LANES + lane;
            x[i] = span == 1 ? times(ring, a[at] >> 8, ring->key[row], ring->key_ratios[row]) : ring->tile[at];
        }
        UNROLLED for (int stage = 0; stage < depth; stage++) {
            UNROLLED for (int i = 0; i < rows; i++) {
                if (i & 1 << stage) continue;
                size_t other = i + (1 << stage), own = (root + i) >> (stage + 1);
                int32_t difference = x[i] - x[other];
                x[i] += x[other];
                x[other] = times(ring, difference, ring->roots[own], ring->root_ratios[own]);
            }
        }
        UNROLLED for (int i = 0; i < rows; i++)
            ring->tile[(first + i * span) * LF_LANES + lane] = span == 8 ? reduced(x[i]) : x[i];
    }
}

/* tile = a * key, within 12 Q of zero. On the way no value passes 105 Q, and an int32 holds 256 Q. */
VECTORISED static void multiply(lf_ring *restrict ring, const int32_t *restrict a) {
    for (int block = 0; block < LF_DEGREE; block += 64) {
        for (int i = 0; i < 64; i += 8) stages(ring, a, block + i, 1, 3);
        for (int i = 0; i < 8; i++) {
            stages(ring, a, block + i, 8, 3);
            UNROLLED for (int row = 0; row < 8; row++) fetch(a, 4 * LF_LANES * (block + 128 + 8 * i + row));
        }
    }
    for (int block = 0; block < LF_DEGREE; block += 256)
        for (int i = 0; i < 64; i++) stages(ring, a, block + i, 64, 2);
    for (int i = 0; i < 256; i++) stages(ring, a, i, 256, 2);
}

/* Stored in a word's top 24 bits, so that no word whatever can break the bounds above. */
void lf_draw_public(int32_t *a, const uint8_t *random, size_t count) {
    for (size_t i = 0; i < count; i++) a[i] = (int32_t)(load64(random + LF_DRAW_BYTES * i) % Q << 8);
}

/* A draw's low bit is the sign. Its other 63 are compared with every row of the table. */
INLINE void gaussians(int32_t *restrict out, const uint8_t *restrict random, const uint64_t *tails, int rows) {
    uint64_t draws[LF_LANES], sizes[LF_LANES] = {0};
    memcpy(draws, random, sizeof draws);
    for (int row = 0; row < rows; row++) EACH_LANE(lane) sizes[lane] += ((draws[lane] >> 1) - tails[row]) >> 63;
    EACH_LANE(lane) out[lane] = (int32_t)((sizes[lane] ^ (0 - (draws[lane] & 1))) + (draws[lane] & 1));
}

void lf_draw_key(int32_t *key, const uint8_t *random) {
    for (int i = 0; i < LF_DEGREE; i += LF_LANES)
        gaussians(key + i, random + LF_DRAW_BYTES * i, KEY_TAILS, sizeof KEY_TAILS / 8);
}

/* floor((x * 2^bits + Q/2) / Q), for x from 0 to Q - 1. The float's guess is that or one less. */
INLINE uint32_t cut(int32_t x, int bits) {
    uint32_t guess = (uint32_t)(int32_t)((float)x * (float)((1 << bits) * (1.0 / Q)));
    uint32_t left = ((uint32_t)x << bits) + HALF - guess * Q;
    return guess + ((Q - 1 - left) >> 31);
}

VECTORISED static void mask_group(uint8_t *restrict codes, const int32_t *restrict masks,
                                  const int32_t *restrict plain, const uint8_t *restrict random, int bits) {
    uint32_t cuts[LF_GROUP];
    int32_t errors[LF_GROUP], top = hidden_top();
    for (int i = 0; i < LF_GROUP; i += LF_LANES)
        gaussians(errors + i, random + LF_DRAW_BYTES * i, ERROR_TAILS, sizeof ERROR_TAILS / 8);
    for (int i = 0; i < LF_GROUP; i++) cuts[i] = cut(residue(masks[i] + errors[i] + reduced(plain[i]), top), bits);
    for (int plane = 0; plane < bits; plane++) {
        uint32_t words[LF_LANES];
        EACH_LANE(lane) {
            uint32_t word = 0;
            UNROLLED for (int k = 0; k < 32; k++) word |= (cuts[k * LF_LANES + lane] >> plane & 1) << k;
            words[lane] = word;
        }
        memcpy(codes + plane * PLANE_BYTES, words, PLANE_BYTES);
    }
}

void lf_mask(lf_ring *ring, uint8_t *codes, const int32_t *plain, const int32_t *a, const uint8_t *random,
             size_t count, int bits) {
    for (size_t at = 0; at < count; at += LF_GROUP) {
        if (at % LF_TILE == 0) multiply(ring, a + at);
        mask_group(codes + at / 8 * bits, ring->tile + at % LF_TILE, plain + at, random + LF_DRAW_BYTES * at, bits);
    }
}

/* Turns sixteen planes into sixteen words that each hold two codes, by swapping ever smaller blocks of bits. */
INLINE void transpose(uint32_t *words) {
    static const uint32_t LOW[] = {0x55555555, 0x33333333, 0x0f0f0f0f, 0x00ff00ff};
    UNROLLED for (int stage = 0; stage < 4; stage++) {
        UNROLLED for (int i = 0; i < 16; i++) {
            int span = 1 << stage;
            if (i & span) continue;
            uint32_t swapped = (words[i] >> span ^ words[i + span]) & LOW[stage];
            words[i + span] ^= swapped, words[i] ^= swapped << span;
        }
    }
}

/* A code that is widened to 16 bits stands for code * Q / 2^16, and Q = 2^23 - 8191. */
INLINE int32_t lifted(uint32_t code) { return (int32_t)((code << 7) - ((code * 8191 + 0x7fff) >> 16)); }

VECTORISED static double open_group(float *restrict plain, const int32_t *restrict masks,
                                    const uint8_t *restrict total, int bits) {
    uint32_t planes[16][LF_LANES];
    float squares[LF_LANES];
    int top = hidden_top();
    for (int plane = 0; plane < 16; plane++) {
        if (plane < 16 - bits) memset(planes[plane], 0, PLANE_BYTES);
        else memcpy(planes[plane], total + (plane + bits - 16) * PLANE_BYTES, PLANE_BYTES);
    }
    EACH_LANE(lane) {
        uint32_t words[16];
        float sum = 0;
        UNROLLED for (int i = 0; i < 16; i++) words[i] = planes[i][lane];
        transpose(words);
        UNROLLED for (int k = 0; k < 32; k++) {
            int at = k * LF_LANES + lane;
            plain[at] = (float)centred(lifted(k < 16 ? words[k] & 0xffff : words[k - 16] >> 16) - masks[at], top);
            sum += plain[at] * plain[at];
        }
        squares[lane] = sum;
    }
    for (int span = LF_LANES / 2; span; span /= 2)
        for (int lane = 0; lane < span; lane++) squares[lane] += squares[lane + span];
    return squares[0];
}

double lf_open(lf_ring *ring, float *plain, const uint8_t *total, const int32_t *a, size_t count, int bits) {
    double squares = 0;
    for (size_t at = 0; at < count; at += LF_GROUP) {
        if (at % LF_TILE == 0) multiply(ring, a + at);
        squares += open_group(plain + at, ring->tile + at % LF_TILE, total + at / 8 * bits, bits);
    }
    return squares;
}

VECTORISED static void fold_groups(uint8_t *restrict total, const uint8_t *restrict codes, size_t groups, int bits) {
    for (; groups; groups--) {
        uint32_t carries[LF_LANES] = {0};
        for (int plane = 0; plane < bits; plane++, total += PLANE_BYTES, codes += PLANE_BYTES) {
            fetch_far(total), fetch_far(codes);
            EACH_LANE(lane) {
                uint32_t x = load32(total + 4 * lane), y = load32(codes + 4 * lane), sum = x ^ y ^ carries[lane];
                carries[lane] = (x & y) | (carries[lane] & (x ^ y));
                memcpy(total + 4 * lane, &sum, 4);
            }
        }
    }
}

void lf_fold(uint8_t *total, const uint8_t *codes, size_t count, int bits) {
    fold_groups(total, codes, count / LF_GROUP, bits);
}
