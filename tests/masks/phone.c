/* A phone's and a holder's whole arithmetic, linked without Python. It prints a hash of all that it made.
 *
 * With -DWATCHED every secret is undefined to memcheck, which then reports a branch or an address that depends
 * on one. With any argument it also looks a secret up in a table, to show that this would be seen.
 */
#include <stdio.h>
#include <string.h>

#include "masks.h"

#ifdef WATCHED
#include <valgrind/memcheck.h>
#define SECRET(x) VALGRIND_MAKE_MEM_UNDEFINED(&(x), sizeof(x))
#define PUBLIC(x) VALGRIND_MAKE_MEM_DEFINED(&(x), sizeof(x))
#else
#define SECRET(x)
#define PUBLIC(x)
#endif
#define SHOW(x) do { PUBLIC(x); hash_in(&(x), sizeof(x)); SECRET(x); } while (0)

enum { ROWS = 130, COLUMNS = 151, COUNT = 5 * LF_MIXED, WORDS = 171 };
static uint64_t state = 1, hash = 14695981039346656037u;

static void draw(void *into, size_t count) {
    for (uint8_t *byte = into; count--; *byte++ = (uint8_t)(state >> 56))
        state = state * 6364136223846793005u + 1442695040888963407u;
}

static void hash_in(const void *data, size_t count) {
    for (const uint8_t *byte = data; count--;) hash = (hash ^ *byte++) * 1099511628211u;
}

static float delta[ROWS * COLUMNS], scaled[COUNT], opened[COUNT];
static int32_t a[2 * LF_TILE], plain[COUNT], key[LF_DEGREE];
static uint8_t random_bytes[LF_DRAW_BYTES * 2 * LF_TILE], signs[COUNT / 4], codes[2 * COUNT], total[2 * COUNT];
static uint64_t rows[5][WORDS], share[WORDS];
static lf_ring ring;

int main(int count, char **arguments) {
    (void)arguments;
    draw(signs, sizeof signs), draw(random_bytes, sizeof random_bytes), draw(plain, sizeof plain);
    lf_draw_public(a, random_bytes, 2 * LF_TILE);
    for (int i = 0; i < ROWS * COLUMNS; i++) delta[i] = (float)plain[i] * 0x1p-40f;
    const uint32_t odd_floats[] = {0x7fc00000, 0xff800000, 1, 0};
    memcpy(delta, odd_floats, sizeof odd_floats);
    SECRET(delta);

    double squares = lf_squares(delta, ROWS * COLUMNS);
    int32_t log_norm = lf_log_norm(squares);
    int64_t clipped = lf_clipped_norm(squares, 0.1f);
    memcpy(scaled, delta, sizeof delta);
    lf_scale(scaled, lf_shrink(squares, 0), COUNT);
    lf_rotate(scaled, signs, COUNT);
    lf_round(plain, scaled, 0x1p26f, 0x1p20f, COUNT);
    SHOW(log_norm); SHOW(clipped); SHOW(scaled); SHOW(plain);

    for (int bits = LF_LEAST_BITS; bits <= LF_MOST_BITS; bits++) {
        draw(random_bytes, sizeof random_bytes), draw(total, sizeof total);
        SECRET(random_bytes);
        lf_draw_key(key, random_bytes + LF_DRAW_BYTES * COUNT);
        lf_set_key(&ring, key);
        lf_mask(&ring, codes, plain, a, random_bytes, COUNT, bits);
        lf_fold(total, codes, COUNT, bits);
        squares = lf_open(&ring, opened, total, a, COUNT, bits);
        lf_unrotate(opened, signs, COUNT);
        SHOW(codes); SHOW(opened); SHOW(squares);
    }

    draw(rows, sizeof rows);
    SECRET(rows);
    lf_pack_key(rows[0], key, 10);
    lf_interpolate(share, (uint8_t *)rows, (uint8_t[]){0, 3, 4, 5, 6}, 5, WORDS, 9);
    SHOW(share);
    lf_add_rows(share, (uint8_t *)rows, 5, WORDS);
    SHOW(share);

    static uint8_t bases[3 * LF_POINT_BYTES], commitment[LF_POINT_BYTES];
    lf_bases(bases, 3);
    lf_commit(commitment, share, bases, 3);
    SHOW(commitment);
    if (count > 1) hash += signs[key[0] & 63];
    printf("%016llx\n", (unsigned long long)hash);
    return 0;
}
