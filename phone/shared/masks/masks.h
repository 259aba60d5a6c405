/* The arithmetic of masked rounds, for servers and phones alike.
 *
 * It is C11 for a little-endian processor, and needs only <string.h>. It allocates nothing and draws
 * nothing: callers give it memory and random bytes. Build it with -ffp-contract=off, and every processor gets
 * the same bits. Bytes need no alignment.
 *
 * No branch and no address depends on an argument that is called secret here, nor does a division, a square
 * root or a subnormal number touch one. Counts, bits, signs and `a` are public.
 */
#ifndef LAYERFOLD_MASKS_H
#define LAYERFOLD_MASKS_H

#include <stddef.h>
#include <stdint.h>

enum {
    LF_MODULUS = 8380417, /* Q */
    LF_DEGREE = 1024,     /* The ring is Z_Q[X] / (X^1024 + 1). */
    LF_LANES = 16,
    LF_TILE = LF_DEGREE * LF_LANES, /* Value 16 i + l of a tile is coefficient i of its polynomial l. */
    LF_GROUP = 512,                 /* Codes are stored in groups of this many. */
    LF_MIXED = 4096,                /* A rotation mixes this many values at a time. */
    LF_LEAST_BITS = 8,
    LF_MOST_BITS = 16,
    LF_DRAW_BYTES = 8, /* The random bytes for one value of `a`, of a key or of an error. */
    LF_MOST_HOLDERS = 15,
};
#define LF_FIELD ((UINT64_C(1) << 61) - 1)

/* ---- rotation.c: from a delta to integers ---- */

/* The sum of the secret values' squares. Here and below, a value that is NaN or outside 2^-60 to 2^60 is 0. */
double lf_squares(const float *values, size_t count);
/* What brings a vector with those secret squares within length 1: one over its norm, or over `clip` if that
 * is more. `clip` is 0, or from 2^-50 to 2^50. */
float lf_shrink(double squares, float clip);
/* 256 log2(norm), to within 2, for secret squares above 0. For 0 it is LF_NO_NORM. */
int32_t lf_log_norm(double squares);
enum { LF_NO_NORM = -130944 };
/* 2^40 times the norm over `clip`, and at most 2^40, for those secret squares. */
int64_t lf_clipped_norm(double squares, float clip);
/* values *= shrink. Both are secret. */
void lf_scale(float *values, float shrink, size_t count);
/* Orthonormal, in place. `count` is a multiple of LF_MIXED, and `signs` has count / 4 bytes. */
void lf_rotate(float *values, const uint8_t *signs, size_t count);
void lf_unrotate(float *values, const uint8_t *signs, size_t count);
/* plain = the integer nearest to values * factor, held within `limit`. `factor` is from 2^-20 to 2^60, and
 * `limit` is at most 2^30. */
void lf_round(int32_t *plain, const float *values, float factor, float limit, size_t count);

/* ---- ring.c: from integers to codes, and from a sum of codes back ---- */

/* It holds the key, so wipe it after use. */
typedef struct {
    int32_t tile[LF_TILE];
    int32_t key[LF_DEGREE], roots[LF_DEGREE];
    float key_ratios[LF_DEGREE], root_ratios[LF_DEGREE];
    uint32_t modulus; /* As a constant, GCC multiplies by it with two shifts and two additions. */
} lf_ring;

/* The public polynomials, as their values at the roots of X^1024 + 1. */
void lf_draw_public(int32_t *a, const uint8_t *random, size_t count);
/* A discrete Gaussian of deviation 4.5, from LF_DEGREE secret draws. */
void lf_draw_key(int32_t *key, const uint8_t *random);
/* `key` is secret: one phone's, or a bucket's sum. */
void lf_set_key(lf_ring *ring, const int32_t *key);

/* In both, `count` is a multiple of LF_GROUP, `a` has whole tiles that cover it, and there are count * bits / 8
 * bytes of codes. A layer may be done in parts that begin at whole tiles.
 *
 * codes = the top `bits` of a * key + error + plain, rounded. `plain` and `random` are secret. */
void lf_mask(lf_ring *ring, uint8_t *codes, const int32_t *plain, const int32_t *a, const uint8_t *random,
             size_t count, int bits);
/* plain = total * Q / 2^bits - a * key, from -Q/2 to Q/2. Returns the sum of its squares. */
double lf_open(lf_ring *ring, float *plain, const uint8_t *total, const int32_t *a, size_t count, int bits);
/* total += codes, each value wrapping. Both have one format. */
void lf_fold(uint8_t *total, const uint8_t *codes, size_t count, int bits);

/* ---- sharing.c: Shamir's scheme over LF_FIELD. Rows are secret, and an element is a word's low 61 bits ---- */

/* Packs a key as signed digits of `width` bits, 60 / width to a word, so that sums of words are sums of keys. */
size_t lf_key_words(int width);
void lf_pack_key(uint64_t *words, const int32_t *key, int width);
/* The value at `at` of the polynomial that has each row at its point. Points differ, and are at most 15. */
void lf_interpolate(uint64_t *out, const uint8_t *rows, const uint8_t *points, size_t row_count, size_t words,
                    uint8_t at);
void lf_add_rows(uint64_t *out, const uint8_t *rows, size_t row_count, size_t words);

/* ---- commitments.c: points of Ed25519's curve, each as x and then y ---- */

enum { LF_POINT_BYTES = 64 };
/* The first `count` of a fixed sequence of points, between which nobody knows a relation. */
void lf_bases(uint8_t *bases, size_t count);
/* The sum of each base times its secret element of LF_FIELD, where those over half of it are negative. */
void lf_commit(uint8_t *commitment, const uint64_t *words, const uint8_t *bases, size_t count);
void lf_add_points(uint8_t *sum, const uint8_t *points, size_t count);

#endif
