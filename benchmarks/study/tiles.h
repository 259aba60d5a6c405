/* The products and the attention of kernel.c on Intel's AMX, for windows of 32 tokens. Its vectors are already the rows
 * of AMX's tiles. journal/one-study.md has the timings. */
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((constructor)) static void ask_for_tiles(void) {
    enum { REQUEST_PERMISSION = 0x1023, TILE_DATA = 18 };
    syscall(SYS_arch_prctl, REQUEST_PERMISSION, TILE_DATA);
}

static const struct { uint8_t palette, rest[15]; uint16_t row_bytes[16]; uint8_t rows[16]; } FULL_TILES = {
    1, {}, {64, 64, 64, 64, 64, 64, 64, 64}, {16, 16, 16, 16, 16, 16, 16, 16}};
#define BEGIN() _tile_loadconfig(&FULL_TILES)
#define FENCE() __asm__ volatile("" ::: "memory") /* gcc does not know that the tiles' instructions touch memory. */

/* 32 by 32 values of c = a b, or that is added to it. Each of `steps` takes two tiles of `a` and 16 rows of `b`. The
 * second 16 columns of `b` lie `b_part` rows on, and those of `c` lie `c_part` floats on. */
INLINE void square(void *c, int c_row, int c_part, const Pairs *a, const Pairs *b, int b_part, int steps, int adds) {
    float *top = c, *bottom = top + 16 * c_row;
    FENCE();
    if (adds) {
        _tile_loadd(0, top, 4 * c_row); _tile_loadd(1, top + c_part, 4 * c_row);
        _tile_loadd(2, bottom, 4 * c_row); _tile_loadd(3, bottom + c_part, 4 * c_row);
    } else {
        _tile_zero(0); _tile_zero(1); _tile_zero(2); _tile_zero(3);
    }
    for (int i = 0; i < steps; i++, a += 32, b += 16) {
        _tile_loadd(4, a, 64); _tile_loadd(6, b, 64); _tile_dpbf16ps(0, 4, 6);
        _tile_loadd(7, b + b_part, 64); _tile_dpbf16ps(1, 4, 7);
        _tile_loadd(5, a + 16, 64); _tile_dpbf16ps(2, 5, 6); _tile_dpbf16ps(3, 5, 7);
    }
    _tile_stored(0, top, 4 * c_row); _tile_stored(1, top + c_part, 4 * c_row);
    _tile_stored(2, bottom, 4 * c_row); _tile_stored(3, bottom + c_part, 4 * c_row);
    FENCE();
}

static void pack(uint32_t *into, const uint32_t *w, int outputs, int inputs, int down, int along) {
    for (int o = 0; o < outputs; o += 32)
        for (int i = 0; i < inputs; i += 32) FOR(k, 32) FOR(j, 16) {
            const uint32_t *at = w + (o + k) * down + (i + 2 * j) * along;
            *into++ = (at[0] + 0x8000) >> 16 | ((at[along] + 0x8000) & HIGH);
        }
}

INLINE void multiply(Row *restrict y, const uint32_t *w, const Pairs *x, int outputs, int inputs, int adds) {
    for (int o = 0; o < outputs; o += 32)
        square(y + o, 16, 16 * outputs, (const Pairs *)(w + o * inputs / 2), x, inputs / 2, inputs / 32, adds);
}

/* Row j of the result's part v has token j of `keys` times that part's tokens of `queries`. */
INLINE void match(Row scores[PARTS][TOKENS], const Pairs *queries, int query_part, const Pairs *keys, int key_part, int size) {
    FOR(step, size / 32) {
        Pairs a[32];
        EACH(v, 2) {
            EACH(k, 16) a[16 * v + k] = keys[v * key_part + 16 * step + k];
            transpose(a + 16 * v);
        }
        square(scores, 16, 16 * TOKENS, a, queries + 16 * step, query_part, 1, step > 0);
    }
}

INLINE float squared_norm(const Pairs *dy, const Pairs *x, int outputs, int inputs) {
    Row one[PARTS][TOKENS], other[PARTS][TOKENS], total = {};
    match(one, dy, outputs / 2, dy, outputs / 2, outputs), match(other, x, inputs / 2, x, inputs / 2, inputs);
    FOR(v, PARTS) FOR(j, TOKENS) total += one[v][j] * other[v][j];
    return across(total);
}

INLINE void outer(float *g, const Pairs *dy, const Pairs *x, int outputs, int inputs, float scale, int adds) {
    Pairs rows[WIDEST], columns[4 * W];
    by_token(rows, dy, outputs), by_token(columns, x, inputs);
    for (int i = 0; i < inputs; i += 16) transpose(columns + i);
    for (int o = 0; o < outputs; o += 32)
        for (int i = 0; i < inputs; i += 32) {
            float *corner = g + o * inputs + i;
            Row product[32][2];
            if (scale == 1) square(corner, inputs, 16, rows + o, columns + i, 16, 1, adds);
            else square(product, 32, 16, rows + o, columns + i, 16, 1, 0);
            if (scale != 1) FOR(k, 32) EACH(v, 2) {
                Row *into = (Row *)(corner + k * inputs) + v;
                *into = adds ? *into + scale * product[k][v] : scale * product[k][v];
            }
        }
}

/* Each of a head's features of `values`, mixed over the tokens by `odds`, in which token j is paired with j + 16. */
INLINE void mix(Row *out, int out_part, const Pairs *values, int value_part, const Pairs odds[PARTS][16]) {
    for (int first = 0; first < HEAD_WIDTH; first += 32) {
        Pairs a[32];
        EACH(i, 16) {
            Pairs low = values[first / 2 + i], high = values[value_part + first / 2 + i];
            a[2 * i] = (low & ~HIGH) | high << 16, a[2 * i + 1] = low >> 16 | (high & HIGH);
        }
        square(out + first, 16, 16 * out_part, a, odds[0], 16, 1, 0);
    }
}

INLINE void over_keys(Pairs into[PARTS][16], Row odds[PARTS][TOKENS]) {
    EACH(v, PARTS) EACH(j, 16) into[v][j] = paired(odds[v][j], odds[v][j + 16]);
}

INLINE void over_queries(Pairs into[PARTS][16], Row odds[PARTS][TOKENS]) {
    EACH(u, PARTS) {
        EACH(j, 16) into[u][j] = paired(odds[0][16 * u + j], odds[1][16 * u + j]);
        transpose(into[u]);
    }
}

INLINE void attend(Row *mixed, Row *unused, const Pairs *narrowed, Row all_odds[HEADS][PARTS][TOKENS]) {
    FOR(h, HEADS) {
        const Pairs *qkv = narrowed + h * HEAD_WIDTH / 2;
        Pairs odds_paired[PARTS][16];
        match(all_odds[h], qkv, 3 * W / 2, qkv + W / 2, 3 * W / 2, HEAD_WIDTH);
        EACH(v, PARTS) {
            Row *odds = all_odds[h][v], sum = {}, most = odds[0];
            EACH(j, 16) odds[16 * v + j] = either(PLACE < j, (Row){} - 1e30f, odds[16 * v + j]);
            FOR(j, 16 * v + 16) most = larger(most, odds[j]);
            FOR(j, 16 * v + 16) sum += odds[j] = either(PLACE + 16 * v < j, (Row){}, exponential((odds[j] - most) * SHARPNESS));
            sum = 1 / sum;
            FOR(j, TOKENS) odds[j] = j < 16 * v + 16 ? odds[j] * sum : (Row){};
        }
        over_keys(odds_paired, all_odds[h]);
        mix(mixed + h * HEAD_WIDTH, W, qkv + W, 3 * W / 2, odds_paired);
    }
}

INLINE void attend_back(Row *wide, const Row *thin, const Pairs *narrowed, Row all_odds[HEADS][PARTS][TOKENS]) {
    Pairs given[PARTS * W / 2], paired_up[PARTS][16];
    narrow(given, thin, PARTS * W);
    FOR(h, HEADS) {
        const Pairs *qkv = narrowed + h * HEAD_WIDTH / 2, *own = given + h * HEAD_WIDTH / 2;
        Row scores[PARTS][TOKENS], *into = wide + h * HEAD_WIDTH;
        match(scores, own, W / 2, qkv + W, 3 * W / 2, HEAD_WIDTH);
        EACH(v, PARTS) {
            Row *odds = all_odds[h][v], mean = {};
            FOR(j, TOKENS) mean += odds[j] * scores[v][j];
            FOR(j, TOKENS) scores[v][j] = SHARPNESS * odds[j] * (scores[v][j] - mean);
        }
        over_keys(paired_up, scores), mix(into, 3 * W, qkv + W / 2, 3 * W / 2, paired_up);
        over_queries(paired_up, scores), mix(into + W, 3 * W, qkv, 3 * W / 2, paired_up);
        over_queries(paired_up, all_odds[h]), mix(into + 2 * W, 3 * W, own, W / 2, paired_up);
    }
}
