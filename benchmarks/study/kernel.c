/* The stand-in's loss and gradients at a small width, where PyTorch spends its time between operations.
 *
 * A vector's 16 lanes are the 16 positions of one sequence, so all but the products is plain lane-wise
 * code. Compile with -DWIDTH=, -DWORDS= (multiples of 16), -DHEADS=, -DBLOCKS= and -DSEQUENCES=.
 * Not for threads: the activations are static. */
#include <math.h>
#include <stdint.h>
#include <string.h>

#define LANES 16
#define HEAD_WIDTH (WIDTH / HEADS)
#define EACH(i, n) for (int i = 0; i < (n); i++)

typedef float Vec __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Ints __attribute__((vector_size(4 * LANES)));
typedef Vec Row[SEQUENCES] __attribute__((aligned(64))); /* One feature of every token in the batch. */

/* Layers are rows of one array, in the order of the stand-in's layout. The head's row is padded. */
typedef struct { float gain[WIDTH], bias[WIDTH]; } Norm;
typedef struct {
    Norm attention_norm;
    float attention_in[3 * WIDTH * WIDTH], attention_out[WIDTH * WIDTH];
    Norm mlp_norm;
    float mlp_in[4 * WIDTH * WIDTH], mlp_out[4 * WIDTH * WIDTH];
} Block;
typedef struct { Norm norm; float words[WORDS * WIDTH], bias[WORDS]; } Head;
_Static_assert(sizeof(Head) <= sizeof(Block), "the head must fit a block's row");

typedef struct { Row unit[WIDTH], inverse, out[WIDTH]; } Normed;
typedef struct {
    Normed attention_norm, mlp_norm;
    Row mixed[3 * WIDTH], odds[HEADS][LANES], attended[WIDTH], hidden[4 * WIDTH];
} Kept;

static const Ints POSITION = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
static const Vec ZERO = {0};

static inline Vec pick(Ints where, Vec yes, Vec no) { return (Vec)((where & (Ints)yes) | (~where & (Ints)no)); }
static inline Vec larger(Vec a, Vec b) { return pick(a > b, a, b); }
static inline float total(Vec v) { float sum = 0; EACH(t, LANES) sum += v[t]; return sum; }

/* For x <= 0: a power of two times a Taylor series. */
static inline Vec exponential(Vec x) {
    x = larger(x, ZERO - 40.f);
    Ints power = __builtin_convertvector(x * (float)M_LOG2E - 0.5f, Ints);
    Vec r = x - __builtin_convertvector(power, Vec) * (float)M_LN2;
    Vec series = 1 + r * (1 + r * (1 / 2.f + r * (1 / 6.f + r * (1 / 24.f + r * (1 / 120.f)))));
    return series * (Vec)((power + 127) << 23);
}

/* Rows `stride` vectors apart. Four rounds of interleaving transpose 16 by 16. */
static inline void transpose(const Vec *from, int stride, Vec to[LANES]) {
    const Ints low = (POSITION >> 1) + (POSITION & 1) * LANES, high = low + LANES / 2;
    Vec a[LANES], b[LANES];
    EACH(i, LANES) a[i] = from[i * stride];
    EACH(round, 4) {
        EACH(i, LANES / 2) {
            b[2 * i] = __builtin_shuffle(a[i], a[i + LANES / 2], low);
            b[2 * i + 1] = __builtin_shuffle(a[i], a[i + LANES / 2], high);
        }
        EACH(i, LANES) a[i] = b[i];
    }
    EACH(i, LANES) to[i] = a[i];
}

static inline void softmax(Row *x, int n) {
    EACH(s, SEQUENCES) {
        Vec top = x[0][s], sum = ZERO;
        EACH(i, n) top = larger(top, x[i][s]);
        EACH(i, n) sum += x[i][s] = exponential(x[i][s] - top);
        Vec inverse = 1 / sum;
        EACH(i, n) x[i][s] *= inverse;
    }
}

/* y[o] (+)= the sum of w[o * o_step + i * i_step] x[i]. */
static inline __attribute__((always_inline)) void
product(const float *w, int o_step, int i_step, Row *x, int inputs, Row *y, int outputs, int add) {
    for (int o = 0; o < outputs; o += 8) {
        Vec sums[8][SEQUENCES];
        EACH(k, 8) EACH(s, SEQUENCES) sums[k][s] = add ? y[o + k][s] : ZERO;
#pragma GCC unroll 1
        EACH(i, inputs) EACH(k, 8) EACH(s, SEQUENCES) sums[k][s] += w[(o + k) * o_step + i * i_step] * x[i][s];
        EACH(k, 8) EACH(s, SEQUENCES) y[o + k][s] = sums[k][s];
    }
}
#define LINEAR(w, x, inputs, y, outputs, add) product(w, inputs, 1, x, inputs, y, outputs, add)

/* dx from dy, and the weights' gradient too unless dw is null. */
static inline __attribute__((always_inline)) void
linear_back(const float *w, float *dw, Row *x, Row *dx, int inputs, Row *dy, int outputs) {
    product(w, 1, inputs, dy, outputs, dx, inputs, 0);
    for (int i = 0; dw && i < inputs; i += LANES) {
        Vec by_token[SEQUENCES * LANES];
        EACH(s, SEQUENCES) transpose(&x[i][s], SEQUENCES, by_token + s * LANES);
        for (int o = 0; o < outputs; o += 8) {
            Vec sums[8] = {0};
#pragma GCC unroll 1
            EACH(t, SEQUENCES * LANES) EACH(k, 8) sums[k] += ((const float *)dy[o + k])[t] * by_token[t];
            EACH(k, 8) *(Vec *)(dw + (o + k) * inputs + i) = sums[k];
        }
    }
}

static void normalise(const Norm *norm, Row *x, Normed *y) {
    EACH(s, SEQUENCES) {
        Vec mean = ZERO, variance = ZERO + 1e-5f, inverse;
        EACH(i, WIDTH) mean += x[i][s] / WIDTH;
        EACH(i, WIDTH) variance += (x[i][s] - mean) * (x[i][s] - mean) / WIDTH;
        EACH(t, LANES) inverse[t] = 1 / sqrtf(variance[t]);
        y->inverse[s] = inverse;
        EACH(i, WIDTH) {
            y->unit[i][s] = (x[i][s] - mean) * inverse;
            y->out[i][s] = y->unit[i][s] * norm->gain[i] + norm->bias[i];
        }
    }
}

/* Adds to dx, which is the residual stream's gradient. */
static void normalise_back(const Norm *norm, Norm *dnorm, Normed *y, Row *dy, Row *dx) {
    if (dnorm) EACH(i, WIDTH) {
        Vec gain = ZERO, bias = ZERO;
        EACH(s, SEQUENCES) gain += dy[i][s] * y->unit[i][s], bias += dy[i][s];
        dnorm->gain[i] = total(gain), dnorm->bias[i] = total(bias);
    }
    EACH(s, SEQUENCES) {
        Vec mean = ZERO, along = ZERO;
        EACH(i, WIDTH) mean += dy[i][s] *= norm->gain[i], along += dy[i][s] * y->unit[i][s];
        EACH(i, WIDTH) dx[i][s] += (dy[i][s] - (mean + along * y->unit[i][s]) / WIDTH) * y->inverse[s];
    }
}

/* out[j], in lane t, is the dot product of a at position t with b at position j. */
static inline void pair(Row *a, Row *b, Row *out) {
    EACH(s, SEQUENCES) EACH(j, LANES) {
        Vec sum = ZERO;
        EACH(d, HEAD_WIDTH) sum += a[d][s] * b[d][s][j];
        out[j][s] = sum;
    }
}

/* out, at position t, is the sum over j of odds[j] in lane t times x at position j. Or the transpose. */
static inline void gather(Row *odds, Row *x, Row *out, int transposed) {
    EACH(s, SEQUENCES) {
        Vec by[LANES], sums[HEAD_WIDTH] = {0};
        if (transposed) transpose(&odds[0][s], SEQUENCES, by);
        else EACH(j, LANES) by[j] = odds[j][s];
#pragma GCC unroll 1
        EACH(j, LANES) EACH(d, HEAD_WIDTH) sums[d] += by[j] * x[d][s][j];
        EACH(d, HEAD_WIDTH) out[d][s] = sums[d];
    }
}

static void block_forward(const Block *w, Kept *k, Row *stream) {
    normalise(&w->attention_norm, stream, &k->attention_norm);
    LINEAR(w->attention_in, k->attention_norm.out, WIDTH, k->mixed, 3 * WIDTH, 0);
    EACH(h, HEADS) {
        Row *query = k->mixed + h * HEAD_WIDTH, *odds = k->odds[h];
        pair(query, query + WIDTH, odds);
        EACH(j, LANES) EACH(s, SEQUENCES)
            odds[j][s] = pick(POSITION >= j, odds[j][s] / sqrtf(HEAD_WIDTH), ZERO - 1e30f);
        softmax(odds, LANES);
        gather(odds, query + 2 * WIDTH, k->attended + h * HEAD_WIDTH, 0);
    }
    LINEAR(w->attention_out, k->attended, WIDTH, stream, WIDTH, 1);
    normalise(&w->mlp_norm, stream, &k->mlp_norm);
    LINEAR(w->mlp_in, k->mlp_norm.out, WIDTH, k->hidden, 4 * WIDTH, 0);
    EACH(i, 4 * WIDTH) EACH(s, SEQUENCES) k->hidden[i][s] = larger(k->hidden[i][s], ZERO);
    LINEAR(w->mlp_out, k->hidden, 4 * WIDTH, stream, WIDTH, 1);
}

static void block_back(const Block *w, Block *dw, Kept *k, Row *dstream) {
    static Row wide[4 * WIDTH], narrow[WIDTH], dodds[LANES];
    linear_back(w->mlp_out, dw ? dw->mlp_out : 0, k->hidden, wide, 4 * WIDTH, dstream, WIDTH);
    EACH(i, 4 * WIDTH) EACH(s, SEQUENCES) wide[i][s] = pick(k->hidden[i][s] > 0, wide[i][s], ZERO);
    linear_back(w->mlp_in, dw ? dw->mlp_in : 0, k->mlp_norm.out, narrow, WIDTH, wide, 4 * WIDTH);
    normalise_back(&w->mlp_norm, dw ? &dw->mlp_norm : 0, &k->mlp_norm, narrow, dstream);
    linear_back(w->attention_out, dw ? dw->attention_out : 0, k->attended, narrow, WIDTH, dstream, WIDTH);
    EACH(h, HEADS) {
        Row *query = k->mixed + h * HEAD_WIDTH, *dquery = wide + h * HEAD_WIDTH;
        Row *odds = k->odds[h], *dattended = narrow + h * HEAD_WIDTH;
        gather(odds, dattended, dquery + 2 * WIDTH, 1);
        pair(dattended, query + 2 * WIDTH, dodds);
        EACH(s, SEQUENCES) {
            Vec mean = ZERO;
            EACH(j, LANES) mean += odds[j][s] * dodds[j][s];
            EACH(j, LANES) dodds[j][s] = odds[j][s] * (dodds[j][s] - mean) / sqrtf(HEAD_WIDTH);
        }
        gather(dodds, query + WIDTH, dquery, 0);
        gather(dodds, query, dquery + WIDTH, 1);
    }
    linear_back(w->attention_in, dw ? dw->attention_in : 0, k->attention_norm.out, narrow, WIDTH, wide, 3 * WIDTH);
    normalise_back(&w->attention_norm, dw ? &dw->attention_norm : 0, &k->attention_norm, narrow, dstream);
}

/* The mean loss of one batch. Writes the gradient of each layer whose bit is set in `layers`. */
float batch_loss(const Block *weights, const float embedding[WORDS][WIDTH], const float positions[LANES][WIDTH],
                 const int64_t tokens[SEQUENCES][LANES + 1], uint64_t layers, Block *gradients) {
    static Kept kept[BLOCKS];
    static Normed last;
    static Row stream[WIDTH], narrow[WIDTH], odds[WORDS];
    const Head *head = (const Head *)(weights + BLOCKS);
    int lowest = layers ? __builtin_ctzll(layers) : BLOCKS;
    EACH(s, SEQUENCES) EACH(t, LANES) EACH(i, WIDTH) stream[i][s][t] = embedding[tokens[s][t]][i] + positions[t][i];
    EACH(b, BLOCKS) block_forward(weights + b, kept + (b < lowest ? 0 : b), stream);
    normalise(&head->norm, stream, &last);
    EACH(o, WORDS) EACH(s, SEQUENCES) odds[o][s] = ZERO + head->bias[o];
    LINEAR(head->words, last.out, WIDTH, odds, WORDS, 1);
    softmax(odds, WORDS);
    float loss = 0;
    EACH(s, SEQUENCES) EACH(t, LANES) {
        loss -= logf(odds[tokens[s][t + 1]][s][t]) / (SEQUENCES * LANES);
        odds[tokens[s][t + 1]][s][t] -= 1;
    }
    if (!layers) return loss;

    Head *dhead = layers >> BLOCKS & 1 ? (Head *)(gradients + BLOCKS) : 0;
    EACH(o, WORDS) {
        Vec sum = ZERO;
        EACH(s, SEQUENCES) sum += odds[o][s] /= SEQUENCES * LANES;
        if (dhead) dhead->bias[o] = total(sum);
    }
    linear_back(head->words, dhead ? dhead->words : 0, last.out, narrow, WIDTH, odds, WORDS);
    memset(stream, 0, sizeof stream);
    normalise_back(&head->norm, dhead ? &dhead->norm : 0, &last, narrow, stream);
    for (int b = BLOCKS - 1; b >= lowest; b--)
        block_back(weights + b, layers >> b & 1 ? gradients + b : 0, kept + b, stream);
    return loss;
}

/* One SGD step on the layers whose bits are set. */
void descend(Block *weights, const Block *gradients, uint64_t layers, float rate) {
    EACH(b, BLOCKS + 1) if (layers >> b & 1)
        EACH(i, (int)(sizeof(Block) / sizeof(float))) ((float *)(weights + b))[i] -= rate * ((const float *)(gradients + b))[i];
}
