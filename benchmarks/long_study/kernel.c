/* Every phone's own gradient on a narrow transformer of width W, and the round's weighted sum of them.
 * A vector holds one feature of a window's 16 tokens. Products take bfloat16 inputs, as phones' do. */
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define FOR(i, n) for (int i = 0; i < (n); i++)
#define EACH(i, n) _Pragma("GCC unroll 16") FOR(i, n)

enum { TOKENS = 16, WORDS = 1024, BLOCKS = 24, LAYERS = BLOCKS + 1, HEAD_WIDTH = 8, HEADS = W / HEAD_WIDTH };
/* Where each tensor starts in a block, and in the head. */
enum { QKV = 0, OUT = 3 * W * W, UP = 4 * W * W, DOWN = 8 * W * W, NORMS = 12 * W * W, BLOCK = NORMS + 4 * W };
enum { BIAS = WORDS * W, LAST_NORM = BIAS + WORDS, HEAD = LAST_NORM + 2 * W, LARGEST = HEAD + BLOCK };
enum { TOP = BLOCKS * BLOCK, SIZE = TOP + HEAD };

typedef float Row __attribute__((vector_size(64), aligned(4)));
typedef int32_t Mask __attribute__((vector_size(64)));
typedef uint32_t Pairs __attribute__((vector_size(64))); /* Two bfloat16 in each lane. */
static const Pairs EVEN = {0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30};
static const Mask PLACE = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

#ifdef __AVX512BF16__
#include <immintrin.h>
static inline Row add_products(Row sum, Pairs x, uint32_t pair) {
    return _mm512_dpbf16_ps(sum, (__m512bh)x, (__m512bh)_mm512_set1_epi32(pair));
}
static inline Row larger(Row a, Row b) { return _mm512_max_ps(a, b); }
#else
static inline Row add_products(Row sum, Pairs x, uint32_t pair) {
    union { uint32_t bits; float value; } low = {pair << 16}, high = {pair & 0xffff0000};
    return sum + (Row)(x << 16) * low.value + (Row)(x & 0xffff0000) * high.value;
}
static inline Row larger(Row a, Row b) {
    FOR(j, TOKENS) a[j] = a[j] > b[j] ? a[j] : b[j];
    return a;
}
#endif

static inline Pairs paired(Pairs low, Pairs high) { return (low + 0x8000) >> 16 | ((high + 0x8000) & 0xffff0000); }

static inline Pairs neighbours(const Row *x) {
    Pairs a = (Pairs)x[0], b = (Pairs)x[1];
    return paired(__builtin_shuffle(a, b, EVEN), __builtin_shuffle(a, b, EVEN + 1));
}

static inline float across(Row x) {
    float sum = 0;
    FOR(j, TOKENS) sum += x[j];
    return sum;
}

/* Of numbers up to 0, to one part in ten thousand. */
static inline Row exponential(Row x) {
    x = larger(x * 1.442695f, (Row){} - 60);
    Mask whole = __builtin_convertvector(x - 0.5f, Mask);
    Row f = x - __builtin_convertvector(whole, Row);
    return (Row)((Mask)(1 + f * (.6931210f + f * (.2402235f + f * (.05592198f + f * .009666368f)))) + (whole << 23));
}

/* With 2^times rows of 16, this transposes them. */
static inline void unshuffle(Pairs *x, int rows, int times) {
    EACH(pass, times) {
        Pairs y[16];
        EACH(k, rows / 2) {
            y[k] = __builtin_shuffle(x[2 * k], x[2 * k + 1], EVEN);
            y[rows / 2 + k] = __builtin_shuffle(x[2 * k], x[2 * k + 1], EVEN + 1);
        }
        EACH(k, rows) x[k] = y[k];
    }
}

/* The matrices as `multiply` reads them, and their transposes. */
static uint32_t forth[SIZE / 2], back[SIZE / 2];

static void pack_as(uint32_t *into, const uint32_t *w, int outputs, int inputs, int down, int along) {
    for (int o = 0; o < outputs; o += 16)
        for (int i = 0; i < inputs; i += 2) FOR(k, 16) {
            const uint32_t *at = w + (o + k) * down + i * along;
            *into++ = (at[0] + 0x8000) >> 16 | ((at[along] + 0x8000) & 0xffff0000);
        }
}

static void pack(const float *weights, int at, int outputs, int inputs) {
    pack_as(forth + at / 2, (const uint32_t *)weights + at, outputs, inputs, inputs, 1);
    pack_as(back + at / 2, (const uint32_t *)weights + at, inputs, outputs, 1, inputs);
}

static inline void multiply(Row *y, const uint32_t *w, const Row *x, int outputs, int inputs, int adds) {
    Pairs pairs[WORDS / 2];
    FOR(i, inputs / 2) pairs[i] = paired((Pairs)x[2 * i], (Pairs)x[2 * i + 1]);
    for (int o = 0; o < outputs; o += 16) {
        Row sum[16];
        EACH(k, 16) sum[k] = adds ? y[o + k] : (Row){};
        for (int i = 0; i < inputs / 2; i++, w += 16) EACH(k, 16) sum[k] = add_products(sum[k], pairs[i], w[k]);
        EACH(k, 16) y[o + k] = sum[k];
    }
}

/* g = dy x' */
static inline void outer(float *g, const Row *dy, const Row *x, int outputs, int inputs) {
    Pairs rows[WORDS / 2];
    FOR(o, outputs / 2) rows[o] = neighbours(dy + 2 * o);
    for (int i = 0; i < inputs; i += 16) {
        Pairs columns[8];
        EACH(k, 8) columns[k] = neighbours(x + i + 2 * k);
        unshuffle(columns, 8, 3);
        for (int o = 0; o < outputs; o += 16) {
            Row sum[16] = {};
            EACH(j, 8) EACH(k, 16) sum[k] = add_products(sum[k], columns[j], ((uint32_t *)rows)[(o + k) * 8 + j]);
            EACH(k, 16) *(Row *)(g + (o + k) * inputs + i) = sum[k];
        }
    }
}

typedef struct { Row standard[W], scale, out[W]; } Norm;

/* `p` has the gains, and then the biases. */
static inline void normalise(Norm *n, const Row *x, const float *p) {
    Row mean = {}, square = {};
    FOR(i, W) mean += x[i] * (1.f / W);
    FOR(i, W) square += (x[i] - mean) * (x[i] - mean);
    FOR(j, TOKENS) n->scale[j] = 1 / sqrtf(square[j] / W + 1e-5f);
    FOR(i, W) n->standard[i] = (x[i] - mean) * n->scale, n->out[i] = n->standard[i] * p[i] + p[W + i];
}

static inline void normalise_back(Row *dx, const Row *dy, const Norm *n, const float *p, float *g) {
    Row mean = {}, along = {};
    FOR(i, W) mean += dy[i] * p[i], along += dy[i] * p[i] * n->standard[i];
    FOR(i, W) dx[i] += n->scale * (dy[i] * p[i] - mean / W - n->standard[i] * (along / W));
    if (g) FOR(i, W) g[i] = across(dy[i] * n->standard[i]), g[W + i] = across(dy[i]);
}

/* Row j is each token's product with token j's key. */
static inline void match(Row *scores, const Row *queries, const Row *keys) {
    EACH(j, TOKENS) scores[j] = (Row){};
    FOR(d, HEAD_WIDTH) EACH(j, TOKENS) scores[j] += queries[d] * ((const float *)keys)[d * TOKENS + j];
}

static inline void mix(Row *restrict out, const Row *odds, const Row *values) {
    Row sum[HEAD_WIDTH] = {};
    FOR(j, TOKENS) EACH(d, HEAD_WIDTH) sum[d] += odds[j] * ((const float *)values)[d * TOKENS + j];
    EACH(d, HEAD_WIDTH) out[d] = sum[d];
}

typedef struct { Norm first, second; Row qkv[3 * W], odds[HEADS][TOKENS], mixed[W], hidden[4 * W]; } Kept;
static const float SHARPNESS = 0.35355339f; /* One over the root of HEAD_WIDTH. */

static inline void forward(Kept *k, Row *stream, const float *weights, int at) {
    normalise(&k->first, stream, weights + at + NORMS);
    multiply(k->qkv, forth + (at + QKV) / 2, k->first.out, 3 * W, W, 0);
    FOR(h, HEADS) {
        Row *qkv = k->qkv + h * HEAD_WIDTH, scores[TOKENS], sum = {};
        match(scores, qkv, qkv + W);
        Row most = scores[0];
        EACH(j, TOKENS) most = larger(most, scores[j] += (Row)((PLACE < j) & (Mask)((Row){} - 1e30f)));
        EACH(j, TOKENS) sum += scores[j] = (Row)((PLACE >= j) & (Mask)exponential((scores[j] - most) * SHARPNESS));
        sum = 1 / sum;
        EACH(j, TOKENS) k->odds[h][j] = scores[j] * sum;
        mix(k->mixed + h * HEAD_WIDTH, k->odds[h], qkv + 2 * W);
    }
    multiply(stream, forth + (at + OUT) / 2, k->mixed, W, W, 1);
    normalise(&k->second, stream, weights + at + NORMS + 2 * W);
    multiply(k->hidden, forth + (at + UP) / 2, k->second.out, 4 * W, W, 0);
    FOR(i, 4 * W) k->hidden[i] = larger(k->hidden[i], (Row){});
    multiply(stream, forth + (at + DOWN) / 2, k->hidden, W, 4 * W, 1);
}

/* `g` is NULL for a block that the phone only passes through. */
static inline void backward(const Kept *k, Row *stream, const float *weights, int at, float *g) {
    Row wide[4 * W], narrow[W];
    multiply(wide, back + (at + DOWN) / 2, stream, 4 * W, W, 0);
    FOR(i, 4 * W) wide[i] = (Row)((Mask)wide[i] & (k->hidden[i] > 0));
    if (g) outer(g + DOWN, stream, k->hidden, W, 4 * W), outer(g + UP, wide, k->second.out, 4 * W, W);
    multiply(narrow, back + (at + UP) / 2, wide, W, 4 * W, 0);
    normalise_back(stream, narrow, &k->second, weights + at + NORMS + 2 * W, g ? g + NORMS + 2 * W : 0);
    multiply(narrow, back + (at + OUT) / 2, stream, W, W, 0);
    FOR(h, HEADS) {
        const Row *qkv = k->qkv + h * HEAD_WIDTH, *mixed = narrow + h * HEAD_WIDTH;
        Row *into = wide + h * HEAD_WIDTH, odds[TOKENS], scores[TOKENS], mean = {};
        match(scores, mixed, qkv + 2 * W);
        EACH(j, TOKENS) odds[j] = k->odds[h][j], mean += odds[j] * scores[j];
        EACH(j, TOKENS) scores[j] = SHARPNESS * odds[j] * (scores[j] - mean);
        mix(into, scores, qkv + W);
        unshuffle((Pairs *)scores, TOKENS, 4), mix(into + W, scores, qkv);
        unshuffle((Pairs *)odds, TOKENS, 4), mix(into + 2 * W, odds, mixed);
    }
    if (g) outer(g + OUT, stream, k->mixed, W, W), outer(g + QKV, wide, k->first.out, 3 * W, W);
    multiply(narrow, back + (at + QKV) / 2, wide, W, 3 * W, 0);
    normalise_back(stream, narrow, &k->first, weights + at + NORMS, g ? g + NORMS : 0);
}

/* Returns the window's mean loss. The logits become the way downhill. */
static inline float entropy(Row *logits, const float *bias, const int32_t *next) {
    Row most = (Row){} - 1e30f, sum = {};
    float loss = 0;
    FOR(v, WORDS) most = larger(most, logits[v] += bias[v]);
    FOR(j, TOKENS) loss += most[j] - logits[next[j]][j];
    FOR(v, WORDS) sum += logits[v] = exponential(logits[v] - most);
    FOR(j, TOKENS) loss += logf(sum[j]), logits[next[j]][j] -= sum[j];
    sum = -1.f / TOKENS / sum;
    FOR(v, WORDS) logits[v] *= sum;
    return loss / TOKENS;
}

/* `model.Model.train` says what these are. */
typedef struct {
    const float *weights, *embedding;
    const int32_t *tokens;
    const float *shares, *clips, *probes, *push, *pushes;
    float *total, *embedding_total, *losses, *norms, *agreements;
} Round;

static inline float dot(const float *a, const float *b, int size) {
    Row sums[2] = {};
    for (int i = 0; i < size; i += 32) EACH(k, 2) sums[k] += ((const Row *)(a + i))[k] * ((const Row *)(b + i))[k];
    return across(sums[0] + sums[1]);
}

static inline void count(const Round *r, int phone, int layer, float *restrict g) {
    int size = layer < BLOCKS ? BLOCK : HEAD, at = layer * BLOCK, cell = phone * LAYERS + layer;
    if (r->pushes && r->pushes[phone]) FOR(i, size) g[i] += r->pushes[phone] * r->push[at + i];
    float share = r->shares[cell], *restrict total = r->total + at;
    if (r->clips) share *= fminf(1, r->clips[layer] / ((r->norms[cell] = sqrtf(dot(g, g, size))) + 1e-30f));
    if (r->probes) r->agreements[cell] = dot(g, r->probes + at, size);
    FOR(i, size) total[i] += share * g[i];
}

typedef struct { Kept kept[BLOCKS]; Row logits[WORDS]; float g[LARGEST]; } Scratch;

static void train_one(const Round *r, int phone, Kept *restrict kept, Row *restrict logits, float *restrict g) {
    const int32_t *tokens = r->tokens + phone * (TOKENS + 1);
    const float *shares = r->shares + phone * LAYERS;
    int lowest = r->shares ? 0 : LAYERS;
    while (lowest < LAYERS && !shares[lowest]) lowest++;

    Row stream[W], downhill[W] = {};
    Norm last;
    FOR(j, TOKENS) FOR(i, W) stream[i][j] = r->embedding[tokens[j] * W + i] + r->embedding[(WORDS + j) * W + i];
    FOR(b, BLOCKS) forward(kept + (b < lowest ? 0 : b), stream, r->weights, b * BLOCK);
    normalise(&last, stream, r->weights + TOP + LAST_NORM);
    multiply(logits, forth + TOP / 2, last.out, WORDS, W, 0);
    r->losses[phone] = entropy(logits, r->weights + TOP + BIAS, tokens + 1);
    if (lowest == LAYERS) return;

    multiply(stream, back + TOP / 2, logits, W, WORDS, 0);
    normalise_back(downhill, stream, &last, r->weights + TOP + LAST_NORM, g + LAST_NORM);
    if (shares[BLOCKS]) {
        FOR(v, WORDS) g[BIAS + v] = across(logits[v]);
        outer(g, logits, last.out, WORDS, W);
        count(r, phone, BLOCKS, g);
    }
    for (int b = BLOCKS - 1; b >= lowest; b--) {
        backward(kept + b, downhill, r->weights, b * BLOCK, shares[b] ? g : 0);
        if (shares[b]) count(r, phone, b, g);
    }
    if (r->embedding_total) FOR(j, TOKENS) FOR(i, W) {
        r->embedding_total[tokens[j] * W + i] += downhill[i][j];
        r->embedding_total[(WORDS + j) * W + i] += downhill[i][j];
    }
}

void load(const float *weights) {
    for (int at = 0; at < TOP; at += BLOCK) {
        pack(weights, at + QKV, 3 * W, W), pack(weights, at + OUT, W, W);
        pack(weights, at + UP, 4 * W, W), pack(weights, at + DOWN, W, 4 * W);
    }
    pack(weights, TOP, WORDS, W);
}

/* Threads may share what was loaded, each with its own totals. */
void train(const Round *round, int first, int every, int phones) {
    Scratch *s = aligned_alloc(64, sizeof *s);
    for (int phone = first; phone < phones; phone += every) train_one(round, phone, s->kept, s->logits, s->g);
    free(s);
}
