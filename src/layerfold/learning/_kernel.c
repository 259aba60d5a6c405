/* The two passes over an upload's values, with the GIL released. docs/protocol.md fixes their
 * arithmetic, so every processor must get the same bits. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../protocol/_vector.h"

enum { LANES = INT4_VALUES, BLOCK = 128, MAX_UPDATES = 32, PACKED = 0, FACTORED = -1 };
enum { WIDE_STREAMS = 6 }; /* Of tensors that are not packed, more at once read no faster. */

/* A packed tensor's, one for each column. They go round again for a BLOCK, so a block's lie in one piece. */
typedef struct {
    float *values;
    Py_ssize_t columns;
} Factors;

/* The column that is `step` values on, where `step` is less than a row. */
INLINE Py_ssize_t column_after(Factors factors, Py_ssize_t column, Py_ssize_t step) {
    return column + step < factors.columns ? column + step : column + step - factors.columns;
}

/* One tensor of one update, as the fold reads it. */
typedef struct {
    const uint8_t *data;
    int width, shift;
    float scale, multiplier;
    Factors factors;
} Stream;

/* A packed tensor's squares, added in any order, and the bits of its largest and least scales but zero. */
typedef struct {
    double total;
    uint32_t largest, least;
} Squares;

INLINE void note_scale(Squares *found, uint32_t magnitude) {
    if (magnitude > found->largest) found->largest = magnitude;
    if (magnitude && magnitude < found->least) found->least = magnitude;
}

/* This processor's own loops for packed tensors. All zero if it has none. */
typedef struct {
    int bits;
    /* Sets the 32 lanes of `squares`, and returns the largest magnitude of a scale. */
    float (*measure)(const uint8_t *data, Py_ssize_t groups, double *squares);
    /* Returns how many of the groups it took. */
    Py_ssize_t (*total)(const uint8_t *data, Py_ssize_t groups, Squares *found);
    /* `size` is a multiple of BLOCK. */
    void (*fold)(int32_t *sum, Py_ssize_t size, const Stream *streams, int count);
    /* The same for tensors with factors. This one returns the largest magnitude of a value. */
    float (*measure_factored)(const uint8_t *data, Py_ssize_t groups, Factors factors, double *squares);
    void (*fold_factored)(int32_t *sum, Py_ssize_t size, const Stream *streams, int count);
} Packed;

#ifdef __x86_64__
#include "_packed.h"
#else
static Packed widest_packed(int most_bits) { return (Packed){0}; }
#endif

static Packed packed;

INLINE float decode_packed(const uint8_t *group, int byte, int half) {
    return (float)((group[2 + byte] >> 4 * half & 15) - 8) * read_bfloat16(group);
}

INLINE void decode_factored(float *restrict values, const uint8_t *data, Factors factors, Py_ssize_t start) {
    const uint8_t *group = data + start / LANES * INT4_BYTES;
    const float *own = factors.values + start % factors.columns;
#pragma GCC unroll 1
    for (int byte = 0; byte < 16; byte++) {
        values[byte] = decode_packed(group, byte, 0) * own[byte];
        values[16 + byte] = decode_packed(group, byte, 1) * own[16 + byte];
    }
}

/* Width 4 is float32, 2 is bfloat16 and 1 is int8. The bytes need no alignment. */
INLINE float decode(const uint8_t *data, Py_ssize_t i, int width, float scale) {
    if (width == PACKED) return decode_packed(data + i / LANES * INT4_BYTES, i % 16, i % LANES / 16);
    if (width == 1) return (float)(int8_t)data[i] * scale;
    if (width == 2) return read_bfloat16(data + 2 * i);
    float value;
    memcpy(&value, data + 4 * i, 4);
    return value;
}

INLINE void measure_one(float value, double *squares, int32_t *peak) {
    int32_t bits = bits_of(value) & MAGNITUDE;
    *squares += (double)value * (double)value;
    *peak = bits > *peak ? bits : *peak;
}

INLINE double measure_as(const uint8_t *data, Py_ssize_t count, int width, float scale, float *peak) {
    double squares[LANES] = {0}, total = 0;
    int32_t peaks[LANES] = {0}, highest = 0;
    Py_ssize_t i = 0;
    if (width == PACKED && packed.measure) {
        /* If a value may overflow, the loop below finds out whether one does. */
        int32_t bound = bits_of(8 * packed.measure(data, count / LANES, squares)) & MAGNITUDE;
        if (bound < bits_of(__builtin_inff())) {
            highest = bound;
            i = count / LANES * LANES;
        } else memset(squares, 0, sizeof squares);
    }
    for (; i + LANES <= count; i += LANES) {
        if (width == PACKED) {
            const uint8_t *group = data + i / LANES * INT4_BYTES;
#pragma GCC unroll 1
            for (int byte = 0; byte < 16; byte++) {
                measure_one(decode_packed(group, byte, 0), &squares[byte], &peaks[byte]);
                measure_one(decode_packed(group, byte, 1), &squares[16 + byte], &peaks[16 + byte]);
            }
            continue;
        }
#pragma GCC unroll 1
        for (int lane = 0; lane < LANES; lane++)
            measure_one(decode(data, i + lane, width, scale), &squares[lane], &peaks[lane]);
    }
    for (int lane = 0; i + lane < count; lane++)
        measure_one(decode(data, i + lane, width, scale), &squares[lane], &peaks[lane]);
    for (int lane = 0; lane < LANES; lane++) {
        total += squares[lane];
        highest = peaks[lane] > highest ? peaks[lane] : highest;
    }
    /* A large scale over small codes would make the bound on a packed tensor too loose to fold with. */
    float norm = __builtin_sqrt(total);
    *peak = norm < float_of(highest) ? norm : float_of(highest);
    return total;
}

/* The protocol's order of additions costs several times as much, and matters only if one of them is rounded.
 * Every square is a whole number of the least scale's last bit squared, so none is while the total is under 2^53 of
 * those. That holds unless some scale is under about a hundredth of the usual one. Returns 0 if it does not. */
static int measure_exactly(const uint8_t *data, Py_ssize_t count, double *total, float *peak) {
    Squares found = {.least = 0x7fff};
    for (Py_ssize_t i = packed.total(data, count / LANES, &found) * LANES; i < count; i++) {
        double value = decode(data, i, PACKED, 1);
        found.total += value * value;
        note_scale(&found, bits_of(read_bfloat16(data + i / LANES * INT4_BYTES)) >> 16 & 0x7fff);
    }
    double last_bit = float_of((found.least >> 7 ? found.least >> 7 : 1) << 23) * 0x1p-7;
    float bound = 8 * float_of(found.largest << 16), norm = __builtin_sqrt(found.total);
    *total = found.total, *peak = norm < bound ? norm : bound;
    return bound < __builtin_inff() && found.total < 0x1p53 * last_bit * last_bit;
}

typedef struct {
    Py_buffer data;
    Py_ssize_t size;
    int width;
    float scale;
    Factors factors;
} Tensor;

/* One layer of one update. */
typedef struct {
    Tensor *tensors;
    Py_ssize_t count;
    float multiplier;
    int shift;
} Layer;

INLINE double measure_factored(const Tensor *tensor, float *peak) {
    double squares[LANES] = {0}, total = 0;
    int32_t highest = 0;
    Py_ssize_t start = packed.measure_factored ? tensor->size / LANES * LANES : 0;
    if (start) highest = bits_of(packed.measure_factored(tensor->data.buf, start / LANES, tensor->factors, squares));
    for (float values[LANES]; start < tensor->size; start += LANES) {
        decode_factored(values, tensor->data.buf, tensor->factors, start);
        for (int lane = 0; lane < Py_MIN(LANES, tensor->size - start); lane++)
            measure_one(values[lane], &squares[lane], &highest);
    }
    for (int lane = 0; lane < LANES; lane++) total += squares[lane];
    *peak = float_of(highest);
    return total;
}

VECTORISED static double measure_tensor(const Tensor *tensor, float *peak) {
    const uint8_t *data = tensor->data.buf;
    double total;
    if (tensor->width == PACKED && packed.total && measure_exactly(data, tensor->size, &total, peak)) return total;
    if (tensor->width == FACTORED) return measure_factored(tensor, peak);
    if (tensor->width == PACKED) return measure_as(data, tensor->size, PACKED, 1, peak);
    if (tensor->width == 4) return measure_as(data, tensor->size, 4, tensor->scale, peak);
    if (tensor->width == 2) return measure_as(data, tensor->size, 2, tensor->scale, peak);
    return measure_as(data, tensor->size, 1, tensor->scale, peak);
}

INLINE uint32_t rounded(float value, const Stream *stream) {
    return (uint32_t)(int32_t)__builtin_rintf(value * stream->multiplier) << stream->shift;
}

INLINE void add_as(uint32_t *restrict block, Py_ssize_t count, const Stream *stream, Py_ssize_t start,
                   int width) {
    const uint8_t *data = stream->data + (width == PACKED ? start / LANES * INT4_BYTES : start * width);
    Py_ssize_t i = 0;
    for (; width == PACKED && i + LANES <= count; i += LANES) {
        const uint8_t *group = data + i / LANES * INT4_BYTES;
#pragma GCC unroll 1
        for (int byte = 0; byte < 16; byte++) {
            block[i + byte] += rounded(decode_packed(group, byte, 0), stream);
            block[i + 16 + byte] += rounded(decode_packed(group, byte, 1), stream);
        }
    }
    for (; i < count; i++) block[i] += rounded(decode(data, i, width, stream->scale), stream);
}

INLINE void add_factored(uint32_t *restrict block, Py_ssize_t count, const Stream *stream, Py_ssize_t start) {
    float values[BLOCK];
    for (int i = 0; i < count; i += LANES) decode_factored(values + i, stream->data, stream->factors, start + i);
    for (int i = 0; i < count; i++) block[i] += rounded(values[i], stream);
}

/* The sum passes through memory once, however many updates are added. */
INLINE void fold_block(int32_t *sum, const Stream *streams, int updates, Py_ssize_t start, Py_ssize_t count) {
    uint32_t block[BLOCK];
    memcpy(block, sum + start, 4 * count);
    for (const Stream *stream = streams; stream < streams + updates; stream++) {
        if (stream->width == 4) add_as(block, count, stream, start, 4);
        else if (stream->width == 2) add_as(block, count, stream, start, 2);
        else if (stream->width == 1) add_as(block, count, stream, start, 1);
        else if (stream->width == PACKED) add_as(block, count, stream, start, PACKED);
        else add_factored(block, count, stream, start);
    }
    memcpy(sum + start, block, 4 * count);
}

VECTORISED static void fold_span(int32_t *sum, const Stream *streams, int updates,
                                 Py_ssize_t start, Py_ssize_t end) {
    for (; start + BLOCK <= end; start += BLOCK) fold_block(sum, streams, updates, start, BLOCK);
    fold_block(sum, streams, updates, start, end - start);
}

static void fold_layers(int32_t *sum, const Layer *layers, int updates) {
    for (Py_ssize_t index = 0; index < layers->count; index++) {
        /* Those for this processor's own loops fill the array from its start, and the others from its end. */
        Stream streams[MAX_UPDATES];
        int own = 0, others = updates, plain = 0;
        for (const Layer *layer = layers; layer < layers + updates; layer++) {
            const Tensor *tensor = &layer->tensors[index];
            int place = tensor->width <= PACKED && packed.fold ? own++ : --others;
            if (tensor->width == PACKED && packed.fold) { /* Those without factors come first. */
                if (plain < place) streams[place] = streams[plain];
                place = plain++;
            }
            streams[place] = (Stream){
                tensor->data.buf, tensor->width, layer->shift, tensor->scale, layer->multiplier, tensor->factors};
        }
        Py_ssize_t size = layers->tensors[index].size, whole = size / BLOCK * BLOCK;
        if (plain) packed.fold(sum, whole, streams, plain);
        if (own > plain) packed.fold_factored(sum, whole, streams + plain, own - plain);
        for (int next = own; next < updates; next += WIDE_STREAMS) {
            int count = updates - next < WIDE_STREAMS ? updates - next : WIDE_STREAMS;
            fold_span(sum, streams + next, count, 0, whole);
        }
        fold_span(sum, streams, updates, whole, size);
        sum += size;
    }
}

static void release(Layer *layer) {
    while (layer->count) {
        PyBuffer_Release(&layer->tensors[--layer->count].data);
        PyMem_Free(layer->tensors[layer->count].factors.values);
    }
    PyMem_Free(layer->tensors);
}

static int refuse(const char *why) {
    PyErr_SetString(PyExc_ValueError, why);
    return 0;
}

static int read_factors(Factors *factors, const uint8_t *data, Py_ssize_t columns) {
    *factors = (Factors){PyMem_New(float, columns + BLOCK), columns};
    if (!factors->values) return PyErr_NoMemory() != NULL;
    for (Py_ssize_t i = 0; i < columns; i++) factors->values[i] = read_bfloat16(data + 2 * i);
    for (int i = 0; i < BLOCK; i++) factors->values[columns + i] = factors->values[i];
    return 1;
}

/* The bytes and the number of values give the width, unless the groups carry their own scales. Any bytes
 * after the groups are factors. */
static int describe(Tensor *tensor, PyObject *scale) {
    Py_ssize_t size = tensor->size, size_bytes = tensor->data.len;
    tensor->factors = (Factors){0};
    if (size < 0 || size > 2 * size_bytes) return refuse("bad size");
    if (scale == Py_None) {
        Py_ssize_t groups_bytes = (size + LANES - 1) / LANES * INT4_BYTES, columns = (size_bytes - groups_bytes) / 2;
        if (size_bytes < groups_bytes || size_bytes % 2 || (columns && size % columns)) return refuse("bad size");
        tensor->width = columns ? FACTORED : PACKED;
        return !columns || read_factors(&tensor->factors, (uint8_t *)tensor->data.buf + groups_bytes, columns);
    }
    tensor->scale = PyFloat_AsDouble(scale);
    tensor->width = size_bytes == 4 * size ? 4 : size_bytes == 2 * size ? 2 : 1;
    return !PyErr_Occurred() && (size_bytes == tensor->width * size || refuse("bad size"));
}

/* The layer starts zeroed, and must be released even if this fails. */
static int borrow(Layer *layer, PyObject *list) {
    Py_ssize_t count = PyList_GET_SIZE(list);
    if (!(layer->tensors = PyMem_New(Tensor, count))) return PyErr_NoMemory() != NULL;
    while (layer->count < count) {
        Tensor *tensor = &layer->tensors[layer->count];
        PyObject *item = PyList_GetItem(list, layer->count), *scale;
        if (!item || !PyArg_Parse(item, "(y*nO)", &tensor->data, &tensor->size, &scale)) return 0;
        layer->count++;
        if (!describe(tensor, scale)) return 0;
    }
    return 1;
}

static int fits(const Layer *layer, const Layer *first, Py_ssize_t sum_bytes) {
    if (layer->shift < 0 || layer->shift > 30) return refuse("bad shift");
    if (layer->count != first->count) return refuse("the updates differ in shape");
    for (Py_ssize_t index = 0; index < layer->count; index++) {
        Py_ssize_t size = layer->tensors[index].size;
        if (size != first->tensors[index].size) return refuse("the updates differ in shape");
        sum_bytes -= 4 * size;
    }
    return sum_bytes ? refuse("the sum has another size") : 1;
}

static double measure_layer(const Layer *layer, float *highest) {
    double squares = 0;
    float peak;
    for (Py_ssize_t index = 0; index < layer->count; index++) {
        squares += measure_tensor(&layer->tensors[index], &peak);
        *highest = peak > *highest ? peak : *highest;
    }
    return squares;
}

static PyObject *measure(PyObject *module, PyObject *args) {
    PyObject *list;
    Layer layer = {0};
    double squares = 0;
    float highest = 0;
    int valid = PyArg_ParseTuple(args, "O!", &PyList_Type, &list) && borrow(&layer, list);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        squares = measure_layer(&layer, &highest);
        Py_END_ALLOW_THREADS
    }
    release(&layer);
    return valid ? Py_BuildValue("dd", squares, (double)highest) : NULL;
}

static PyObject *fold(PyObject *module, PyObject *args) {
    Py_buffer sum;
    PyObject *updates, *list;
    Layer layers[MAX_UPDATES] = {{0}};
    if (!PyArg_ParseTuple(args, "w*O!", &sum, &PyList_Type, &updates)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(updates);
    int valid = (count >= 1 && count <= MAX_UPDATES) || refuse("bad lengths");
    for (Layer *layer = layers; valid && layer < layers + count; layer++) {
        PyObject *item = PyList_GetItem(updates, layer - layers);
        valid = item && PyArg_Parse(item, "(O!fi)", &PyList_Type, &list, &layer->multiplier, &layer->shift) &&
                borrow(layer, list) && fits(layer, layers, sum.len);
    }
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        fold_layers(sum.buf, layers, count);
        Py_END_ALLOW_THREADS
    }
    for (int index = 0; index < MAX_UPDATES; index++) release(&layers[index]);
    PyBuffer_Release(&sum);
    return valid ? Py_NewRef(Py_None) : NULL;
}

/* A squeezed sum is runs of RUN values: a byte with the bits that each needs, and then that many rows of words.
 * Value i lies in column i % COLUMNS, above the earlier values of that column, so one shift serves a whole row. */
enum { COLUMNS = 8, ROWS = 32, RUN = COLUMNS * ROWS };
typedef uint32_t Row __attribute__((vector_size(4 * COLUMNS)));
typedef int32_t SignedRow __attribute__((vector_size(4 * COLUMNS)));

VECTORISED static Py_ssize_t squeeze_runs(const uint8_t *plain, Py_ssize_t size, uint8_t *into) {
    uint8_t *next = into;
    for (Py_ssize_t start = 0; start < size; start += RUN) {
        Row run[ROWS], seen = {0}, word = {0};
        if (size - start >= RUN) memcpy(run, plain + 4 * start, sizeof run);
        else memcpy(memset(run, 0, sizeof run), plain + 4 * start, 4 * (size - start));
        for (int row = 0; row < ROWS; row++) seen |= run[row] ^ (Row)((SignedRow)run[row] >> 31);
        uint32_t magnitudes = 0;
        for (int column = 0; column < COLUMNS; column++) magnitudes |= seen[column];
        int bits = *next++ = magnitudes ? 33 - __builtin_clz(magnitudes) : 1;
        for (int row = 0, held = 0; row < ROWS; row++) {
            Row values = run[row] & UINT32_MAX >> (32 - bits);
            word |= values << held;
            if ((held += bits) < 32) continue;
            memcpy(next, &word, sizeof word);
            next += sizeof word, held -= 32;
            word = values >> 1 >> (bits - held - 1);
        }
    }
    return next - into;
}

VECTORISED static int unsqueeze_runs(const uint8_t *next, const uint8_t *end, uint8_t *plain, Py_ssize_t size) {
    for (Py_ssize_t start = 0; start < size; start += RUN) {
        SignedRow run[ROWS];
        int bits = next < end ? *next++ : 0;
        if (bits < 1 || bits > 32 || end - next < bits * (int)sizeof(Row)) return 0;
        for (unsigned row = 0, at = 0; row < ROWS; row++, at += bits) {
            Row low, high;
            memcpy(&low, next + at / 32 * sizeof low, sizeof low);
            memcpy(&high, next + (at + bits - 1) / 32 * sizeof high, sizeof high);
            run[row] = (SignedRow)((low >> at % 32 | high << 1 << (31 - at % 32)) << (32 - bits)) >> (32 - bits);
        }
        next += bits * sizeof(Row);
        if (size - start >= RUN) memcpy(plain + 4 * start, run, sizeof run);
        else memcpy(plain + 4 * start, run, 4 * (size - start));
    }
    return next == end;
}

static PyObject *squeeze(PyObject *module, PyObject *args) {
    Py_buffer plain, into;
    if (!PyArg_ParseTuple(args, "y*w*", &plain, &into)) return NULL;
    Py_ssize_t size = plain.len / 4, used = 0;
    int valid = into.len >= (size + RUN - 1) / RUN * (4 * RUN + 1) + 8 || refuse("too little room");
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        used = squeeze_runs(plain.buf, size, into.buf);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&plain);
    PyBuffer_Release(&into);
    return valid ? PyLong_FromSsize_t(used) : NULL;
}

static PyObject *unsqueeze(PyObject *module, PyObject *args) {
    Py_buffer squeezed, plain;
    int valid;
    if (!PyArg_ParseTuple(args, "y*w*", &squeezed, &plain)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    valid = unsqueeze_runs(squeezed.buf, (uint8_t *)squeezed.buf + squeezed.len, plain.buf, plain.len / 4);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&squeezed);
    PyBuffer_Release(&plain);
    return valid || refuse("not a squeezed sum of that size") ? Py_NewRef(Py_None) : NULL;
}

static PyObject *limit_vectors(PyObject *module, PyObject *args) {
    int most_bits;
    if (!PyArg_ParseTuple(args, "i", &most_bits)) return NULL;
    packed = widest_packed(most_bits);
    return PyLong_FromLong(packed.bits);
}

#include "_probe.h"

typedef struct {
    Layer layer;
    Py_buffer runs, signs;
    double squares, product;
    float highest;
} Examined;

/* A thread waits for the GIL each time that it wants it back, so a whole update gives it up once. */
static PyObject *examine(PyObject *module, PyObject *args) {
    PyObject *layers, *list, *found = NULL;
    if (!PyArg_ParseTuple(args, "O!", &PyTuple_Type, &layers)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(layers);
    Examined *all = PyMem_Calloc(count, sizeof *all), *one;
    if (!all) return PyErr_NoMemory();
    int valid = 1;
    for (one = all; valid && one < all + count; one++)
        valid = PyArg_Parse(PyTuple_GET_ITEM(layers, one - all), "(O!y*y*)", &PyList_Type, &list, &one->runs,
                            &one->signs) &&
                (one->runs.len == one->signs.len || refuse("bad lengths")) && borrow(&one->layer, list);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        for (one = all; one < all + count; one++) {
            one->squares = measure_layer(&one->layer, &one->highest);
            one->product = probe_layer(&one->layer, one->runs.buf, one->signs.buf, one->runs.len / 4);
        }
        Py_END_ALLOW_THREADS
        found = PyList_New(count);
    }
    for (one = all; one < all + count; one++) {
        PyObject *item = found ? Py_BuildValue("ddd", one->squares, (double)one->highest, one->product) : NULL;
        if (item) PyList_SET_ITEM(found, one - all, item);
        else Py_CLEAR(found);
        release(&one->layer);
        PyBuffer_Release(&one->runs);
        PyBuffer_Release(&one->signs);
    }
    PyMem_Free(all);
    return found;
}

static PyMethodDef methods[] = {
    {"examine", examine, METH_VARARGS, NULL},
    {"measure", measure, METH_VARARGS, NULL},
    {"squeeze", squeeze, METH_VARARGS, NULL},
    {"unsqueeze", unsqueeze, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {"limit_vectors", limit_vectors, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, -1, methods};

PyMODINIT_FUNC PyInit__kernel(void) {
    packed = widest_packed(512);
    return PyModule_Create(&definition);
}
