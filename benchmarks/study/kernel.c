/* Every phone's own gradient on the stand-in, of any shape, and the round's weighted sum of their uploads.
 * Compile with -DW= (the width, a power of two from 16), -DTOKENS= (16 or 32), -DHEADS=, -DBLOCKS= and -DWORDS=.
 *
 * A vector holds one feature of 16 tokens, and a window has one or two such PARTS. Products take bfloat16
 * inputs, as phones' do. A matrix's gradient stays as its two factors until the phone has chosen its layers.
 * journal/one-study.md has the roofline. */
#include <math.h>
#include <stdint.h>
#include <string.h>

#define FOR(i, n) for (int i = 0; i < (n); i++)
#ifdef __AVX512BF16__
#define EACH(i, n) _Pragma("GCC unroll 16") FOR(i, n)
#define INLINE static inline __attribute__((always_inline))
#else /* Narrower registers cannot hold what is unrolled, and it would take half a minute to compile. */
#define EACH(i, n) _Pragma("GCC unroll 1") FOR(i, n)
#define INLINE static inline
#endif

enum { PARTS = TOKENS / 16, LAYERS = BLOCKS + 1, HEAD_WIDTH = W / HEADS, WIDEST = WORDS > 4 * W ? WORDS : 4 * W };
/* Where each tensor starts in a block, and in the head. A norm is its gains, and then its biases. */
enum { NORM = 0, QKV = 2 * W, OUT = QKV + 3 * W * W, NORM2 = OUT + W * W, UP = NORM2 + 2 * W, DOWN = UP + 4 * W * W };
enum { BLOCK = DOWN + 4 * W * W, TOP = BLOCKS * BLOCK, WORD = 2 * W, BIAS = WORD + WORDS * W, HEAD = BIAS + WORDS };
/* So many phones go through a block together, or its weights would come from memory for each. */
enum { TOGETHER = W >= 128 ? 8 : 1 };

typedef float Row __attribute__((vector_size(64), aligned(4)));
typedef int32_t Mask __attribute__((vector_size(64)));
typedef uint32_t Pairs __attribute__((vector_size(64))); /* Two bfloat16 in each lane. */
static const Pairs EVEN = {0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30};
static const Mask PLACE = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
static const uint32_t HIGH = 0xffff0000;

INLINE Row either(Mask is_first, Row a, Row b) { return (Row)((is_first & (Mask)a) | (~is_first & (Mask)b)); }

#ifdef __AVX512BF16__
#include <immintrin.h>
INLINE Row add_products(Row sum, Pairs x, uint32_t pair) {
    return _mm512_dpbf16_ps(sum, (__m512bh)x, (__m512bh)_mm512_set1_epi32(pair));
}
INLINE Row larger(Row a, Row b) { return _mm512_max_ps(a, b); }
INLINE Row smaller(Row a, Row b) { return _mm512_min_ps(a, b); }
#else
INLINE Row add_products(Row sum, Pairs x, uint32_t pair) {
    union { uint32_t bits; float value; } low = {pair << 16}, high = {pair & HIGH};
    return sum + (Row)(x << 16) * low.value + (Row)(x & HIGH) * high.value;
}
INLINE Row larger(Row a, Row b) { return either(a > b, a, b); }
INLINE Row smaller(Row a, Row b) { return either(a < b, a, b); }
#endif

INLINE Row bfloat16(Row x) { return (Row)(((Pairs)x + 0x8000) & HIGH); }
INLINE Pairs paired(Row low, Row high) { return (Pairs)bfloat16(low) >> 16 | (Pairs)bfloat16(high); }
INLINE Row feature(const Pairs *x, int i) { return (Row)(i % 2 ? x[i / 2] & HIGH : x[i / 2] << 16); }
INLINE void narrow(Pairs *into, const Row *x, int size) { FOR(i, size / 2) into[i] = paired(x[2 * i], x[2 * i + 1]); }
INLINE void widen(Row *into, const Pairs *x, int size) { FOR(i, size / 2) EACH(k, 2) into[2 * i + k] = feature(x + i, k); }

INLINE float across(Row x) {
    float sum = 0;
    FOR(j, 16) sum += x[j];
    return sum;
}

/* Of numbers up to 0, to one part in ten thousand. */
INLINE Row exponential(Row x) {
    x = larger(x * 1.442695f, (Row){} - 60);
    Mask whole = __builtin_convertvector(x - 0.5f, Mask);
    Row f = x - __builtin_convertvector(whole, Row);
    return (Row)((Mask)(1 + f * (.6931210f + f * (.2402235f + f * (.05592198f + f * .009666368f)))) + (whole << 23));
}

INLINE void transpose(Pairs x[16]) {
    EACH(pass, 4) {
        Pairs y[16];
        EACH(k, 8) EACH(odd, 2) y[8 * odd + k] = __builtin_shuffle(x[2 * k], x[2 * k + 1], EVEN + odd);
        EACH(k, 16) x[k] = y[k];
    }
}

/* Lane k of the result is the sum of x[k], or its largest value. */
INLINE Row of_each(Row x[16], int is_largest) {
    EACH(pass, 4) EACH(k, 8 >> pass) {
        Row a = __builtin_shuffle(x[2 * k], x[2 * k + 1], EVEN), b = __builtin_shuffle(x[2 * k], x[2 * k + 1], EVEN + 1);
        x[k] = is_largest ? larger(a, b) : a + b;
    }
    return x[0];
}

/* ---- Products. An array of activations has all features of its first part, and then those of its second. */

/* Pairs tokens, where `x` pairs features. Each feature's first DEPTH lanes count. */
INLINE void by_token(Pairs *into, const Pairs *x, int size) {
    FOR(i, size / 2) {
        Pairs a = x[i], b = PARTS == 2 ? x[size / 2 + i] : __builtin_shuffle(a, PLACE ^ 8);
        into[2 * i] = (a & ~HIGH) | b << 16, into[2 * i + 1] = a >> 16 | (b & HIGH);
    }
}

#define SHARPNESS (1 / sqrtf(HEAD_WIDTH))

#if defined __AMX_BF16__ && TOKENS == 32 && W / HEADS % 32 == 0
#define HAS_TILES
#include "tiles.h"
#else
#define BEGIN()
enum { PANEL = 16 / PARTS, DEPTH = TOKENS / 2 };

static void pack(uint32_t *into, const uint32_t *w, int outputs, int inputs, int down, int along) {
    for (int o = 0; o < outputs; o += PANEL)
        for (int i = 0; i < inputs; i += 2) FOR(k, PANEL) {
            const uint32_t *at = w + (o + k) * down + i * along;
            *into++ = (at[0] + 0x8000) >> 16 | ((at[along] + 0x8000) & HIGH);
        }
}

INLINE void multiply(Row *restrict y, const uint32_t *w, const Pairs *x, int outputs, int inputs, int adds) {
    for (int o = 0; o < outputs; o += PANEL) {
        Row sum[PARTS][PANEL];
        EACH(v, PARTS) EACH(k, PANEL) sum[v][k] = adds ? y[v * outputs + o + k] : (Row){};
        _Pragma("GCC unroll 2") for (int i = 0; i < inputs / 2; i++, w += PANEL) {
            if (TOGETHER > 1) __builtin_prefetch(w + 512);
            EACH(k, PANEL) EACH(v, PARTS) sum[v][k] = add_products(sum[v][k], x[v * inputs / 2 + i], w[k]);
        }
        EACH(v, PARTS) EACH(k, PANEL) y[v * outputs + o + k] = sum[v][k];
    }
}

/* The squared norm of dy x', from the products of token with token on each side. */
INLINE float squared_norm(const Pairs *dy, const Pairs *x, int outputs, int inputs) {
    Row total = {};
    FOR(v, PARTS) FOR(u, v + 1) {
        Row grams[2][16];
        EACH(side, 2) {
            int size = (side ? inputs : outputs) / 2;
            const Pairs *one = (side ? x : dy) + v * size, *other = (side ? x : dy) + u * size;
            Row sum[16] = {};
            FOR(i, size) EACH(j, 16) sum[j] = add_products(sum[j], one[i], ((const uint32_t *)(other + i))[j]);
            EACH(j, 16) grams[side][j] = sum[j];
        }
        EACH(j, 16) total += grams[0][j] * grams[1][j] * (u == v ? 1.f : 2.f);
    }
    return across(total);
}

/* g = scale dy x', or that is added to it. */
INLINE void outer(float *g, const Pairs *dy, const Pairs *x, int outputs, int inputs, float scale, int adds) {
    enum { ALONG = W >= 32 ? 2 : 1, ROWS = 16 / ALONG };
    Pairs rows[WIDEST], columns[4 * W];
    by_token(rows, dy, outputs), by_token(columns, x, inputs);
    for (int i = 0; i < inputs; i += 16) transpose(columns + i);
    for (int o = 0; o < outputs; o += ROWS)
        for (int i = 0; i < inputs; i += 16 * ALONG) {
            Row sum[ROWS][ALONG] = {};
            EACH(k, ROWS) EACH(a, ALONG) __builtin_prefetch(g + (o + ROWS + k) * inputs + i + 16 * a, 1, 2);
            _Pragma("GCC unroll 1") FOR(j, DEPTH) EACH(k, ROWS) EACH(a, ALONG)
                sum[k][a] = add_products(sum[k][a], columns[i + 16 * a + j], ((uint32_t *)(rows + o + k))[j]);
            EACH(k, ROWS) EACH(a, ALONG) {
                Row *into = (Row *)(g + (o + k) * inputs + i) + a;
                *into = adds ? *into + scale * sum[k][a] : scale * sum[k][a];
            }
        }
}
#endif

/* ---- One phone's way up and down. Gradients point downhill. */

typedef struct { Pairs standard[PARTS][W / 2], out[PARTS * W / 2]; Row scale[PARTS]; float g[2 * W]; } Norm;
typedef struct {
    Norm first, second;
    Pairs qkv[PARTS * 3 * W / 2], mixed[PARTS * W / 2], hidden[PARTS * 2 * W];
    Row odds[HEADS][PARTS][TOKENS];
    Pairs d_qkv[PARTS * 3 * W / 2], d_out[PARTS * W / 2], d_up[PARTS * 2 * W], d_down[PARTS * W / 2];
} Block;
typedef struct {
    Row stream[PARTS * W];
    Block blocks[BLOCKS];
    Norm last;
    Pairs d_words[PARTS * WORDS / 2];
    float d_bias[WORDS];
} Phone;
const int64_t PHONE_BYTES = sizeof(Phone);

/* `embedding` has a row for each word, and then for each place. `forth` and `back` are the matrices as `multiply`
 * reads them, and their transposes. */
typedef struct { const float *weights, *embedding; uint32_t *forth, *back; } Model;

INLINE void normalise(Norm *n, const Row *x, const float *p) {
    for (int v = 0; v < PARTS; v++, x += W) {
        Row mean = {}, square = {}, scale;
        FOR(i, W) mean += x[i] * (1.f / W);
        FOR(i, W) square += (x[i] - mean) * (x[i] - mean);
        FOR(j, 16) scale[j] = 1 / sqrtf(square[j] / W + 1e-5f);
        n->scale[v] = scale;
        for (int i = 0; i < W; i += 2) {
            Row a = (x[i] - mean) * scale, b = (x[i + 1] - mean) * scale;
            n->standard[v][i / 2] = paired(a, b);
            n->out[(v * W + i) / 2] = paired(a * p[i] + p[W + i], b * p[i + 1] + p[W + i + 1]);
        }
    }
}

INLINE void normalise_back(Row *restrict dx, const Row *dy, Norm *n, const float *p) {
    Row standard[PARTS * W];
    widen(standard, n->standard[0], PARTS * W);
    FOR(v, PARTS) {
        const Row *d = dy + v * W, *s = standard + v * W;
        Row mean = {}, along = {};
        FOR(i, W) mean += d[i] * p[i], along += d[i] * p[i] * s[i];
        FOR(i, W) dx[v * W + i] += n->scale[v] * (d[i] * p[i] - mean / W - s[i] * (along / W));
    }
    for (int i = 0; i < W; i += 16) {
        Row gains[16] = {}, biases[16] = {};
        EACH(v, PARTS) EACH(k, 16) gains[k] += dy[v * W + i + k] * standard[v * W + i + k], biases[k] += dy[v * W + i + k];
        *(Row *)(n->g + i) = of_each(gains, 0), *(Row *)(n->g + W + i) = of_each(biases, 0);
    }
}

#ifndef HAS_TILES
/* Row j is each token's product with token j's key. */
INLINE void match(Row *scores, const Row *queries, const Row *keys) {
    Row sum[16] = {};
    FOR(d, HEAD_WIDTH) EACH(j, 16) sum[j] += queries[d] * ((const float *)keys)[d * 16 + j];
    EACH(j, 16) scores[j] = sum[j];
}

INLINE void add_mix(Row *restrict out, const Row *odds, const Row *values) {
    for (int first = 0; first < HEAD_WIDTH; first += 8) {
        Row sum[8];
        EACH(d, 8) sum[d] = out[first + d];
        _Pragma("GCC unroll 1") FOR(j, 16) EACH(d, 8) sum[d] += odds[j] * ((const float *)(values + first + d))[j];
        EACH(d, 8) out[first + d] = sum[d];
    }
}

INLINE void attend(Row *mixed, Row *wide, const Pairs *unused, Row all_odds[HEADS][PARTS][TOKENS]) {
    FOR(i, PARTS * W) mixed[i] = (Row){};
    FOR(h, HEADS) EACH(v, PARTS) {
        Row *qkv = wide + h * HEAD_WIDTH, *odds = all_odds[h][v], sum = {};
        FOR(u, v + 1) match(odds + 16 * u, qkv + v * 3 * W, qkv + u * 3 * W + W);
        EACH(j, 16) odds[16 * v + j] = either(PLACE < j, (Row){} - 1e30f, odds[16 * v + j]);
        Row most = odds[0];
        FOR(j, 16 * v + 16) most = larger(most, odds[j]);
        FOR(j, 16 * v + 16) sum += odds[j] = either(PLACE + 16 * v < j, (Row){}, exponential((odds[j] - most) * SHARPNESS));
        sum = 1 / sum;
        FOR(j, 16 * v + 16) odds[j] *= sum;
        FOR(u, v + 1) add_mix(mixed + v * W + h * HEAD_WIDTH, odds + 16 * u, qkv + u * 3 * W + 2 * W);
    }
}

INLINE void attend_back(Row *wide, const Row *thin, const Pairs *narrowed, Row all_odds[HEADS][PARTS][TOKENS]) {
    Row kept[PARTS * 3 * W];
    widen(kept, narrowed, PARTS * 3 * W);
    FOR(i, PARTS * 3 * W) wide[i] = (Row){};
    FOR(h, HEADS) EACH(v, PARTS) {
        const Row *qkv = kept + h * HEAD_WIDTH, *mixed = thin + v * W + h * HEAD_WIDTH;
        Row *into = wide + h * HEAD_WIDTH, *odds = all_odds[h][v], scores[TOKENS], mean = {};
        FOR(u, v + 1) match(scores + 16 * u, mixed, qkv + u * 3 * W + 2 * W);
        FOR(j, 16 * v + 16) mean += odds[j] * scores[j];
        FOR(j, 16 * v + 16) scores[j] = SHARPNESS * odds[j] * (scores[j] - mean);
        FOR(u, v + 1) {
            add_mix(into + v * 3 * W, scores + 16 * u, qkv + u * 3 * W + W);
            transpose((Pairs *)scores + 16 * u), add_mix(into + u * 3 * W + W, scores + 16 * u, qkv + v * 3 * W);
            transpose((Pairs *)odds + 16 * u), add_mix(into + u * 3 * W + 2 * W, odds + 16 * u, mixed);
        }
    }
}
#endif

static void forward(const Model *m, int at, Block *k, Row *restrict stream) {
    Row wide[PARTS * 4 * W], mixed[PARTS * W];
    normalise(&k->first, stream, m->weights + at + NORM);
    multiply(wide, m->forth + (at + QKV) / 2, k->first.out, 3 * W, W, 0);
    narrow(k->qkv, wide, PARTS * 3 * W);
    attend(mixed, wide, k->qkv, k->odds);
    narrow(k->mixed, mixed, PARTS * W);
    multiply(stream, m->forth + (at + OUT) / 2, k->mixed, W, W, 1);
    normalise(&k->second, stream, m->weights + at + NORM2);
    multiply(wide, m->forth + (at + UP) / 2, k->second.out, 4 * W, W, 0);
    FOR(i, PARTS * 2 * W) k->hidden[i] = paired(larger(wide[2 * i], (Row){}), larger(wide[2 * i + 1], (Row){}));
    multiply(stream, m->forth + (at + DOWN) / 2, k->hidden, W, 4 * W, 1);
}

static void backward(const Model *m, int at, Block *k, Row *restrict stream) {
    Row wide[PARTS * 4 * W], thin[PARTS * W];
    narrow(k->d_down, stream, PARTS * W);
    multiply(wide, m->back + (at + DOWN) / 2, k->d_down, 4 * W, W, 0);
    FOR(i, PARTS * 2 * W) {
        EACH(j, 2) wide[2 * i + j] = either(feature(k->hidden + i, j) > 0, wide[2 * i + j], (Row){});
        k->d_up[i] = paired(wide[2 * i], wide[2 * i + 1]);
    }
    multiply(thin, m->back + (at + UP) / 2, k->d_up, W, 4 * W, 0);
    normalise_back(stream, thin, &k->second, m->weights + at + NORM2);
    narrow(k->d_out, stream, PARTS * W);
    multiply(thin, m->back + (at + OUT) / 2, k->d_out, W, W, 0);
    attend_back(wide, thin, k->qkv, k->odds);
    narrow(k->d_qkv, wide, PARTS * 3 * W);
    multiply(thin, m->back + (at + QKV) / 2, k->d_qkv, W, 3 * W, 0);
    normalise_back(stream, thin, &k->first, m->weights + at + NORM);
}

/* Returns the window's mean loss. If the phone trains, its stream becomes the way downhill. */
static float head(const Model *m, Phone *p, const int32_t *next, int trains) {
    Row logits[PARTS * WORDS], thin[PARTS * W];
    float loss = 0;
    normalise(&p->last, p->stream, m->weights + TOP + NORM);
    multiply(logits, m->forth + (TOP + WORD) / 2, p->last.out, WORDS, W, 0);
    for (Row *x = logits; x < logits + PARTS * WORDS; x += WORDS, next += 16) {
        Row most = (Row){} - 1e30f, sum = {};
        FOR(i, WORDS) most = larger(most, x[i] += m->weights[TOP + BIAS + i]);
        FOR(j, 16) loss += most[j] - x[next[j]][j];
        FOR(i, WORDS) sum += x[i] = exponential(x[i] - most);
        FOR(j, 16) loss += logf(sum[j]), x[next[j]][j] -= sum[j];
        sum = -1.f / TOKENS / sum;
        FOR(i, WORDS) x[i] *= sum;
    }
    if (trains) {
        for (int i = 0; i < WORDS; i += 16) {
            Row biases[16] = {};
            EACH(v, PARTS) EACH(k, 16) biases[k] += logits[v * WORDS + i + k];
            *(Row *)(p->d_bias + i) = of_each(biases, 0);
        }
        narrow(p->d_words, logits, PARTS * WORDS);
        multiply(thin, m->back + (TOP + WORD) / 2, p->d_words, W, WORDS, 0);
        memset(p->stream, 0, sizeof p->stream);
        normalise_back(p->stream, thin, &p->last, m->weights + TOP + NORM);
    }
    return loss / TOKENS;
}

/* Names each tensor of a phone's gradient on a layer: MATRIX(at, outputs, inputs, dy, x) or VECTOR(at, size, g). */
#define TENSORS(p, layer) \
    if ((layer) < BLOCKS) { \
        const Block *k = (p)->blocks + (layer); \
        VECTOR(NORM, W, k->first.g); VECTOR(NORM + W, W, k->first.g + W); \
        VECTOR(NORM2, W, k->second.g); VECTOR(NORM2 + W, W, k->second.g + W); \
        MATRIX(QKV, 3 * W, W, k->d_qkv, k->first.out); MATRIX(OUT, W, W, k->d_out, k->mixed); \
        MATRIX(UP, 4 * W, W, k->d_up, k->second.out); MATRIX(DOWN, W, 4 * W, k->d_down, k->hidden); \
    } else { \
        VECTOR(NORM, W, (p)->last.g); VECTOR(NORM + W, W, (p)->last.g + W); VECTOR(BIAS, WORDS, (p)->d_bias); \
        MATRIX(WORD, WORDS, W, (p)->d_words, (p)->last.out); \
    }

INLINE float dot(const float *a, const float *b, int size) {
    float sum = 0;
    FOR(i, size) sum += a[i] * b[i];
    return sum;
}

static float norm_of(const Phone *p, int layer) {
    float square = 0;
#define VECTOR(at, size, g) square += dot(g, g, size)
#define MATRIX(at, outputs, inputs, dy, x) square += squared_norm(dy, x, outputs, inputs)
    TENSORS(p, layer)
#undef VECTOR
#undef MATRIX
    return sqrtf(fabsf(square));
}

void load(const Model *m, int layer) {
#define VECTOR(at, size, g)
#define MATRIX(at, outputs, inputs, dy, x) do { \
        const uint32_t *w = (const uint32_t *)m->weights + layer * BLOCK + at; \
        pack(m->forth + (layer * BLOCK + at) / 2, w, outputs, inputs, inputs, 1); \
        pack(m->back + (layer * BLOCK + at) / 2, w, inputs, outputs, 1, inputs); \
    } while (0)
    TENSORS((Phone *)m, layer)
#undef VECTOR
#undef MATRIX
}

static void embed(const Model *m, Row *stream, const int32_t *tokens) {
    FOR(j, TOKENS) FOR(i, W) stream[j / 16 * W + i][j % 16] = m->embedding[tokens[j] * W + i] + m->embedding[(WORDS + j) * W + i];
}

/* Takes each phone up, and down as far as its `lowest` layer. `norms` is by phone and layer, or NULL. */
void pass(const Model *m, Phone *phones, int count, const int32_t *tokens, const int32_t *lowest, float *losses, float *norms) {
    BEGIN();
#define PHONES for (int n = first; n < count && n < first + TOGETHER; n++)
    for (int first = 0; first < count; first += TOGETHER) {
        PHONES embed(m, phones[n].stream, tokens + n * (TOKENS + 1));
        FOR(b, BLOCKS) PHONES forward(m, b * BLOCK, b < lowest[n] ? phones[n].blocks : phones[n].blocks + b, phones[n].stream);
        for (int layer = BLOCKS; layer >= 0; layer--) PHONES {
            if (layer == BLOCKS) losses[n] = head(m, phones + n, tokens + n * (TOKENS + 1) + 1, lowest[n] < LAYERS);
            else if (layer >= lowest[n]) backward(m, layer * BLOCK, phones[n].blocks + layer, phones[n].stream);
            if (norms && layer >= lowest[n]) norms[n * LAYERS + layer] = norm_of(phones + n, layer);
        }
    }
}

/* ---- Uploads. */

INLINE void write_delta(float *g, const Phone *p, int layer, float scale, int adds) {
#define VECTOR(at, size, from) FOR(i, size) g[at + i] = (adds ? g[at + i] : 0) + scale * (from)[i]
#define MATRIX(at, outputs, inputs, dy, x) outer(g + at, dy, x, outputs, inputs, scale, adds)
    TENSORS(p, layer)
#undef VECTOR
#undef MATRIX
}

/* Adds the plain sum of the phones' whole gradients, and if asked, of those of the embedding. */
void add_all(const Phone *phones, int count, const int32_t *tokens, float *total, float *embedding_total) {
    BEGIN();
    FOR(layer, LAYERS) FOR(n, count) write_delta(total + layer * BLOCK, phones + n, layer, 1, 1);
    if (embedding_total) FOR(n, count) FOR(j, TOKENS) FOR(i, W) {
        float downhill = phones[n].stream[j / 16 * W + i][j % 16];
        embedding_total[tokens[n * (TOKENS + 1) + j] * W + i] += downhill, embedding_total[(WORDS + j) * W + i] += downhill;
    }
}

/* What `codes.decode_int4` makes of `codes.encode_factored`, or bfloat16 where that is not worth it. */
INLINE void through_codes(Row *g, int rows, int columns) {
    const int size = rows * columns / 16, along = columns / 16;
    if (rows == 1 || size < 1024 / 16) {
        FOR(i, size) g[i] = bfloat16(g[i]);
        return;
    }
    Row factors[4 * W / 16] = {}, inverses[4 * W / 16];
    FOR(row, rows) FOR(i, along) factors[i] += g[row * along + i] * g[row * along + i];
    FOR(i, along) {
        FOR(j, 16) factors[i][j] = rows < 64 ? 1 : sqrtf(factors[i][j] / rows);
        factors[i] = bfloat16(factors[i]), inverses[i] = 1 / either(factors[i] > 0, factors[i], (Row){} + 1);
    }
    for (int first = 0; first < size; first += 32) { /* Sixteen groups of 32 values. */
        Row x[32], highs[16], lows[16];
        EACH(k, 16) {
            EACH(j, 2) x[2 * k + j] = g[first + 2 * k + j] * inverses[(unsigned)(first + 2 * k + j) % along];
            highs[k] = larger(x[2 * k], x[2 * k + 1]), lows[k] = -smaller(x[2 * k], x[2 * k + 1]);
        }
        Row above = of_each(highs, 1), below = of_each(lows, 1);
        Row scale = larger(larger(above, below) / 8, smaller(above, below) / 7.5f);
        scale = (Row)(((Pairs)scale + 0xffff) & HIGH & 0x7fffffff);
        scale = either(above > below, -scale, scale);
        float scales[16], steps[16];
        *(Row *)scales = scale, *(Row *)steps = 1 / either(scale != 0, scale, (Row){} + 1);
        _Pragma("GCC unroll 2") FOR(k, 32) {
            Mask code = __builtin_convertvector(smaller(x[k] * steps[k / 2] + 8.5f, (Row){} + 15), Mask) - 8;
            g[first + k] = __builtin_convertvector(code, Row) * scales[k / 2] * factors[(unsigned)(first + k) % along];
        }
    }
}

/* `engine.Terms` says what these are. `sampled` lists the vectors of `probes` that are not zero, and `firsts` where
 * each layer's begin in it. */
typedef struct { const float *clips, *probes[2], *push; const int32_t *sampled, *firsts; } Terms;

/* `found` is by kind, which is the norm and the two agreements, with `stride` floats between kinds. */
static void upload_one(const Phone *p, int layer, const Terms *t, int is_coded, float scale, float weight, float push,
                       float *restrict g, float *restrict total, float *found, int stride) {
    const int size = layer < BLOCKS ? BLOCK : HEAD, start = layer * BLOCK;
    write_delta(g, p, layer, scale, 0);
    if (push) FOR(i, size) g[i] += push * scale * t->push[start + i];
#define VECTOR(at, size, from) through_codes((Row *)(g + at), 1, size)
#define MATRIX(at, outputs, inputs, dy, x) through_codes((Row *)(g + at), outputs, inputs)
    if (is_coded) { TENSORS(p, layer) }
    FOR(k, 2) {
        Row products = {};
        for (int i = t->firsts[layer]; i < t->firsts[layer + 1]; i++)
            products += ((const Row *)t->probes[k])[t->sampled[i]] * ((Row *)g)[t->sampled[i] - start / 16];
        found[(1 + k) * stride] = across(products);
    }
    found[0] = sqrtf(dot(g, g, size));
    float share = weight * fminf(1, t->clips[layer] / (found[0] + 1e-30f));
    FOR(i, size) total[start + i] += share * g[i];
}

/* All but `total`, `pushes` and the scratch `g` are by phone and layer, and `found` is three such arrays. A scale of 0
 * is a layer that was not chosen. */
void upload(const Phone *phones, int count, const Terms *t, int is_coded, const float *scales, const float *weights,
            const float *pushes, float *g, float *total, float *found) {
    BEGIN();
    FOR(layer, LAYERS) FOR(n, count) {
        const int cell = n * LAYERS + layer;
        if (scales[cell])
            upload_one(phones + n, layer, t, is_coded, scales[cell], weights[cell], pushes[n], g, total, found + cell, count * LAYERS);
    }
}

/* `pass` and `upload` at once, for phones that have chosen already. They keep only each block's input, in `streams`,
 * and run the block again on the way down, so that their work stays in the cache. Without terms, deltas are only added. */
void train(const Model *m, Phone *p, Row streams[][LAYERS][PARTS * W], int count, const int32_t *tokens, const int32_t *lowest,
           const Terms *t, int is_coded, const float *scales, const float *weights, const float *pushes, float *g,
           float *total, float *found) {
    BEGIN();
    FOR(n, count) embed(m, streams[n][BLOCKS], tokens + n * (TOKENS + 1));
    FOR(b, BLOCKS) FOR(n, count) {
        if (b >= lowest[n]) memcpy(streams[n][b], streams[n][BLOCKS], sizeof p->stream);
        forward(m, b * BLOCK, p->blocks + b, streams[n][BLOCKS]);
    }
    for (int layer = BLOCKS; layer >= 0; layer--) FOR(n, count) {
        const int cell = n * LAYERS + layer;
        if (layer < lowest[n]) continue;
        if (layer == BLOCKS) {
            memcpy(p->stream, streams[n][BLOCKS], sizeof p->stream);
            head(m, p, tokens + n * (TOKENS + 1) + 1, 1);
            memcpy(streams[n][BLOCKS], p->stream, sizeof p->stream);
        } else {
            forward(m, layer * BLOCK, p->blocks + layer, streams[n][layer]);
            backward(m, layer * BLOCK, p->blocks + layer, streams[n][BLOCKS]);
        }
        if (!t && scales[cell]) write_delta(total + layer * BLOCK, p, layer, scales[cell], 1);
        else if (scales[cell])
            upload_one(p, layer, t, is_coded, scales[cell], weights[cell], pushes[n], g, total, found + cell, count * LAYERS);
    }
}
