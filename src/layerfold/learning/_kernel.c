/* The two passes over an upload's values, with the GIL released. docs/protocol.md fixes their
 * arithmetic, so every processor must get the same bits. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../../../phone/shared/_vector.h"

enum { LANES = INT4_VALUES, BLOCK = 128, MAX_UPDATES = 32, PACKED = 0, FACTORED = -1 };
enum { WIDE_STREAMS = 6 }; /* Of tensors that are not packed, more at once read no faster. */

/* A packed tensor's, one for each column. They go round again for a BLOCK, so a block's lie in one piece. */
typedef struct {
    float *values;
    Py_ssize_t columns, first; /* The column of the first value. */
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
    const float *own = factors.values + (factors.first + start) % factors.columns;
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
    Py_buffer whole; /* If they adjoin. Their own buffers then have no owner. */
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

/* `size` values of one tensor from `start`, which is a multiple of LANES, into the start of `sum`. */
static void fold_tensor(int32_t *sum, const Layer *layers, int updates, Py_ssize_t index, Py_ssize_t start,
                        Py_ssize_t size) {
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
        const uint8_t *data = tensor->data.buf;
        data += tensor->width <= PACKED ? start / LANES * INT4_BYTES : start * tensor->width;
        streams[place] = (Stream){data, tensor->width, layer->shift, tensor->scale, layer->multiplier, tensor->factors};
        if (tensor->width == FACTORED) streams[place].factors.first = start % tensor->factors.columns;
    }
    Py_ssize_t whole = size / BLOCK * BLOCK;
    if (plain) packed.fold(sum, whole, streams, plain);
    if (own > plain) packed.fold_factored(sum, whole, streams + plain, own - plain);
    for (int next = own; next < updates; next += WIDE_STREAMS) {
        int count = updates - next < WIDE_STREAMS ? updates - next : WIDE_STREAMS;
        fold_span(sum, streams + next, count, 0, whole);
    }
    fold_span(sum, streams, updates, whole, size);
}

static void fold_layers(int32_t *sum, const Layer *layers, int updates) {
    for (Py_ssize_t index = 0; index < layers->count; sum += layers->tensors[index++].size)
        fold_tensor(sum, layers, updates, index, 0, layers->tensors[index].size);
}

#include "_squeezed.h"

/* A second sum of the same updates, which is only ever held squeezed. `before` is empty, or what it held. */
typedef struct {
    Py_buffer before, into;
    int before_shift, shift, least_bits; /* Both shifts go left. The second may be negative. */
} Second;

enum { CHUNK = 32 * RUN }; /* Small enough for the processor's nearest caches. */

VECTORISED static void pass_on(uint32_t *restrict sum, int32_t *restrict chunk, Py_ssize_t size, int shift) {
    int left = Py_MAX(shift, 0), right = Py_MAX(-shift, 0);
    for (Py_ssize_t i = 0; i < size; i++) sum[i] += chunk[i], chunk[i] = (uint32_t)(chunk[i] >> right) << left;
}

VECTORISED static void add_shifted(uint32_t *restrict sum, const uint32_t *restrict added, Py_ssize_t size, int shift) {
    for (Py_ssize_t i = 0; i < size; i++) sum[i] += added[i] << shift;
}

/* Returns where the squeezed values end, or NULL if they are malformed. */
static const uint8_t *add_squeezed(int32_t *sum, Py_ssize_t size, const uint8_t *next, const uint8_t *end, int shift) {
    uint32_t values[4 * RUN];
    for (Py_ssize_t start = 0; next && start < size; start += 4 * RUN) {
        Py_ssize_t count = Py_MIN(4 * RUN, size - start);
        if ((next = unsqueeze_runs(next, end, (uint8_t *)values, count)))
            add_shifted((uint32_t *)sum + start, values, count, shift);
    }
    return next;
}

/* Each update is read and rounded once for both sums. Returns the second's bytes, or -1 if `before` is malformed. */
static Py_ssize_t fold_twice(int32_t *sum, const Layer *layers, int updates, const Second *second) {
    int32_t chunk[CHUNK + RUN] __attribute__((aligned(64)));
    const uint8_t *before = second->before.buf, *end = before + second->before.len;
    Py_ssize_t used = 0, held = 0;
    for (Py_ssize_t index = 0, start = 0; index < layers->count;) {
        Py_ssize_t size = Py_MIN(CHUNK, layers->tensors[index].size - start);
        fold_tensor(memset(chunk + held, 0, 4 * size), layers, updates, index, start, size);
        pass_on((uint32_t *)sum, chunk + held, size, second->shift);
        sum += size, held += size, start += size;
        if (start == layers->tensors[index].size) index++, start = 0;
        Py_ssize_t ready = index < layers->count ? held / RUN * RUN : held; /* Runs go across tensors. */
        if (second->before.len && !(before = add_squeezed(chunk, ready, before, end, second->before_shift))) return -1;
        used += squeeze_runs((uint8_t *)chunk, ready, (uint8_t *)second->into.buf + used, second->least_bits, sum);
        memmove(chunk, chunk + ready, 4 * (held -= ready));
    }
    return before == end ? used : -1;
}

VECTORISED static void take_from(int32_t *restrict earlier, const int32_t *restrict sum, Py_ssize_t size, int shift) {
    for (Py_ssize_t i = 0; i < size; i++) earlier[i] = (int32_t)((uint32_t)sum[i] - earlier[i]) >> shift;
}

/* What was added to a sum since `before` was squeezed from it. Returns its bytes, or -1 if `before` is malformed. */
static Py_ssize_t squeeze_growth(const int32_t *sum, Py_ssize_t size, const Second *second) {
    int32_t chunk[4 * RUN] __attribute__((aligned(64)));
    const uint8_t *before = second->before.buf, *end = before + second->before.len;
    Py_ssize_t used = 0;
    for (Py_ssize_t start = 0; start < size; start += 4 * RUN) {
        Py_ssize_t count = Py_MIN(4 * RUN, size - start);
        if (!(before = unsqueeze_runs(before, end, (uint8_t *)chunk, count))) return -1;
        take_from(chunk, sum + start, count, second->shift);
        used += squeeze_runs((uint8_t *)chunk, count, (uint8_t *)second->into.buf + used, second->least_bits,
                             sum + start + 4 * RUN);
    }
    return before == end ? used : -1;
}

static void release(Layer *layer) {
    while (layer->count) {
        PyBuffer_Release(&layer->tensors[--layer->count].data);
        PyMem_Free(layer->tensors[layer->count].factors.values);
    }
    PyMem_Free(layer->tensors);
    PyBuffer_Release(&layer->whole);
}

#define NOT_SQUEEZED "not a squeezed sum of that size"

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
static int describe(Tensor *tensor, int is_packed, double scale) {
    Py_ssize_t size = tensor->size, size_bytes = tensor->data.len;
    tensor->factors = (Factors){0};
    if (size < 0 || size > 2 * size_bytes) return refuse("bad size");
    if (is_packed) {
        Py_ssize_t groups_bytes = (size + LANES - 1) / LANES * INT4_BYTES, columns = (size_bytes - groups_bytes) / 2;
        if (size_bytes < groups_bytes || size_bytes % 2 || (columns && size % columns)) return refuse("bad size");
        tensor->width = columns ? FACTORED : PACKED;
        return !columns || read_factors(&tensor->factors, (uint8_t *)tensor->data.buf + groups_bytes, columns);
    }
    tensor->scale = scale;
    tensor->width = size_bytes == 4 * size ? 4 : size_bytes == 2 * size ? 2 : 1;
    return !PyErr_Occurred() && (size_bytes == tensor->width * size || refuse("bad size"));
}

/* A row of `Forms.table`, in protocol/layer_values.py. */
typedef struct {
    int64_t size_bytes, size;
    double scale; /* NaN if it is packed. */
} Form;

static int borrow_forms(Layer *layer, const char *table, Py_ssize_t count) {
    char *next = layer->whole.buf, *end = next + layer->whole.len;
    if (!(layer->tensors = PyMem_New(Tensor, count))) return PyErr_NoMemory() != NULL;
    for (Form form; layer->count < count; next += form.size_bytes) {
        memcpy(&form, table + layer->count * sizeof form, sizeof form);
        if (form.size_bytes < 0 || form.size_bytes > end - next) return refuse("bad size");
        Tensor *tensor = &layer->tensors[layer->count++];
        *tensor = (Tensor){{.buf = next, .len = form.size_bytes}, form.size};
        if (!describe(tensor, form.scale != form.scale, form.scale)) return 0;
    }
    return next == end || refuse("bad size");
}

static int borrow_adjoining(Layer *layer, PyObject *adjoining) {
    PyObject *data = PyObject_GetAttrString(adjoining, "data");
    PyObject *forms = data ? PyObject_GetAttrString(adjoining, "forms") : NULL;
    PyObject *table = forms ? PyObject_GetAttrString(forms, "table") : NULL;
    char *rows;
    Py_ssize_t table_bytes;
    int valid = table && !PyBytes_AsStringAndSize(table, &rows, &table_bytes) &&
                !PyObject_GetBuffer(data, &layer->whole, PyBUF_SIMPLE) &&
                borrow_forms(layer, rows, table_bytes / sizeof(Form));
    Py_XDECREF(data);
    Py_XDECREF(forms);
    Py_XDECREF(table);
    return valid;
}

/* The layer starts zeroed, and must be released even if this fails. */
static int borrow(Layer *layer, PyObject *list) {
    if (!PyList_Check(list)) return borrow_adjoining(layer, list);
    Py_ssize_t count = PyList_GET_SIZE(list);
    if (!(layer->tensors = PyMem_New(Tensor, count))) return PyErr_NoMemory() != NULL;
    while (layer->count < count) {
        Tensor *tensor = &layer->tensors[layer->count];
        PyObject *item = PyList_GetItem(list, layer->count), *scale;
        if (!item || !PyArg_Parse(item, "(y*nO)", &tensor->data, &tensor->size, &scale)) return 0;
        layer->count++;
        if (!describe(tensor, scale == Py_None, scale == Py_None ? 0 : PyFloat_AsDouble(scale))) return 0;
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

static int has_room(const Py_buffer *into, Py_ssize_t size) {
    return into->len >= (size + RUN - 1) / RUN * (4 * RUN + 1) + 8 || refuse("too little room");
}

static float value_at(const Layer *layer, Py_ssize_t i) {
    const Tensor *tensor = layer->tensors;
    while (i >= tensor->size) i -= tensor++->size;
    if (tensor->width != FACTORED) return decode(tensor->data.buf, i, tensor->width, tensor->scale);
    return decode(tensor->data.buf, i, PACKED, 1) * tensor->factors.values[i % tensor->factors.columns];
}

/* The median magnitude of a sample, leaving zeros out. 0 if no tensor is packed. */
static float typical_value(const Layer *layer) {
    enum { SAMPLES = 127 };
    float sorted[SAMPLES] = {0};
    Py_ssize_t size = 0;
    int count = 0, is_packed = 0;
    for (const Tensor *tensor = layer->tensors; tensor < layer->tensors + layer->count; tensor++)
        size += tensor->size, is_packed |= tensor->width <= PACKED;
    for (uint64_t k = 0; is_packed && size && k < SAMPLES; k++) {
        float magnitude = __builtin_fabsf(value_at(layer, k * 2654435761u % size));
        if (!(magnitude > 0)) continue;
        int place = count++;
        for (; place && sorted[place - 1] > magnitude; place--) sorted[place] = sorted[place - 1];
        sorted[place] = magnitude;
    }
    return sorted[count / 2];
}

/* A library's hash of the body in which the tensors lie. It takes each just after it is measured, so that the
 * two share one read from memory. Measuring has enough arithmetic to hide that read, and hashing has not. */
typedef struct {
    int (*update)(void *state, const void *data, size_t size);
    void *state;
    const char *next, *end;
} Hashing;

static void hash_up_to(Hashing *hashing, const char *end) {
    if (end <= hashing->next || end > hashing->end) return;
    hashing->update(hashing->state, hashing->next, end - hashing->next);
    hashing->next = end;
}

static double measure_layer(const Layer *layer, float *highest, Hashing *hashing) {
    double squares = 0;
    float peak;
    for (Py_ssize_t index = 0; index < layer->count; index++) {
        squares += measure_tensor(&layer->tensors[index], &peak);
        hash_up_to(hashing, (char *)layer->tensors[index].data.buf + layer->tensors[index].data.len);
        *highest = peak > *highest ? peak : *highest;
    }
    return squares;
}

static PyObject *measure(PyObject *module, PyObject *args) {
    PyObject *list;
    Layer layer = {0};
    double squares = 0;
    float highest = 0;
    int valid = PyArg_ParseTuple(args, "O", &list) && borrow(&layer, list);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        squares = measure_layer(&layer, &highest, &(Hashing){0});
        Py_END_ALLOW_THREADS
    }
    release(&layer);
    return valid ? Py_BuildValue("dd", squares, (double)highest) : NULL;
}

static PyObject *fold(PyObject *module, PyObject *args) {
    Py_buffer sum;
    PyObject *updates, *list;
    Layer layers[MAX_UPDATES] = {{0}};
    Second second = {0};
    if (!PyArg_ParseTuple(args, "w*O!|(y*iiiw*)", &sum, &PyList_Type, &updates, &second.before, &second.before_shift,
                          &second.shift, &second.least_bits, &second.into))
        return NULL;
    Py_ssize_t count = PyList_GET_SIZE(updates), used = 0;
    int valid = (count >= 1 && count <= MAX_UPDATES) || refuse("bad lengths");
    valid = valid && (((unsigned)second.before_shift <= 30 && second.shift >= -30 && second.shift <= 30 &&
                       second.least_bits <= 32) || refuse("bad shift"));
    valid = valid && (!second.into.obj || has_room(&second.into, sum.len / 4));
    for (Layer *layer = layers; valid && layer < layers + count; layer++) {
        PyObject *item = PyList_GetItem(updates, layer - layers);
        valid = item && PyArg_Parse(item, "(Ofi)", &list, &layer->multiplier, &layer->shift) &&
                borrow(layer, list) && fits(layer, layers, sum.len);
    }
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        if (second.into.obj) used = fold_twice(sum.buf, layers, count, &second);
        else fold_layers(sum.buf, layers, count);
        Py_END_ALLOW_THREADS
        valid = used >= 0 || refuse(NOT_SQUEEZED);
    }
    for (int index = 0; index < MAX_UPDATES; index++) release(&layers[index]);
    PyBuffer_Release(&sum);
    PyBuffer_Release(&second.before);
    PyBuffer_Release(&second.into);
    return valid ? PyLong_FromSsize_t(used) : NULL;
}

static PyObject *squeeze(PyObject *module, PyObject *args) {
    Py_buffer plain, into;
    if (!PyArg_ParseTuple(args, "y*w*", &plain, &into)) return NULL;
    Py_ssize_t size = plain.len / 4, used = 0;
    int valid = has_room(&into, size);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        used = squeeze_runs(plain.buf, size, into.buf, 0, (int32_t *)plain.buf + 4 * RUN);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&plain);
    PyBuffer_Release(&into);
    return valid ? PyLong_FromSsize_t(used) : NULL;
}

static PyObject *growth(PyObject *module, PyObject *args) {
    Py_buffer sum;
    Second second = {0};
    if (!PyArg_ParseTuple(args, "y*y*iiw*", &sum, &second.before, &second.shift, &second.least_bits, &second.into))
        return NULL;
    Py_ssize_t used = 0;
    int valid = ((unsigned)second.shift <= 30 && second.least_bits <= 32) || refuse("bad shift");
    if ((valid = valid && has_room(&second.into, sum.len / 4))) {
        Py_BEGIN_ALLOW_THREADS
        used = squeeze_growth(sum.buf, sum.len / 4, &second);
        Py_END_ALLOW_THREADS
        valid = used >= 0 || refuse(NOT_SQUEEZED);
    }
    PyBuffer_Release(&sum);
    PyBuffer_Release(&second.before);
    PyBuffer_Release(&second.into);
    return valid ? PyLong_FromSsize_t(used) : NULL;
}

static PyObject *unsqueeze(PyObject *module, PyObject *args) {
    Py_buffer squeezed, plain;
    int shift = -1;
    if (!PyArg_ParseTuple(args, "y*w*|i", &squeezed, &plain, &shift)) return NULL;
    const uint8_t *end = (uint8_t *)squeezed.buf + squeezed.len, *reached = NULL;
    Py_BEGIN_ALLOW_THREADS
    if (shift < 0) reached = unsqueeze_runs(squeezed.buf, end, plain.buf, plain.len / 4);
    else if (shift <= 30) reached = add_squeezed(plain.buf, plain.len / 4, squeezed.buf, end, shift);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&squeezed);
    PyBuffer_Release(&plain);
    return reached == end || refuse(NOT_SQUEEZED) ? Py_NewRef(Py_None) : NULL;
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
    Py_buffer runs, signs, recent_signs;
    Py_buffer body; /* With `update` and `state`, if this is the first layer of a body that is to be hashed. */
    unsigned long long update, state;
    double squares, product, recent_product;
    float highest, typical;
} Examined;

/* A thread waits for the GIL each time that it wants it back, so many updates give it up once. */
static PyObject *examine(PyObject *module, PyObject *args) {
    PyObject *layers, *list, *found = NULL;
    if (!PyArg_ParseTuple(args, "O!", &PyTuple_Type, &layers)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(layers);
    Examined *all = PyMem_Calloc(count, sizeof *all), *one;
    if (!all) return PyErr_NoMemory();
    int valid = 1;
    for (one = all; valid && one < all + count; one++)
        valid = (PyTuple_Check(PyTuple_GET_ITEM(layers, one - all)) || refuse("not a layer")) &&
                PyArg_ParseTuple(PyTuple_GET_ITEM(layers, one - all), "Oy*y*y*|(KKy*)", &list, &one->runs, &one->signs,
                                 &one->recent_signs, &one->update, &one->state, &one->body) &&
                ((one->runs.len == one->signs.len && one->runs.len == one->recent_signs.len) || refuse("bad lengths")) &&
                borrow(&one->layer, list);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        Hashing hashing = {0};
        for (one = all; one < all + count; one++) {
            if (one->update) {
                const char *start = one->body.buf;
                hash_up_to(&hashing, hashing.end);
                hashing = (Hashing){(void *)(uintptr_t)one->update, (void *)(uintptr_t)one->state, start, start + one->body.len};
            }
            one->squares = measure_layer(&one->layer, &one->highest, &hashing);
            one->typical = typical_value(&one->layer);
            one->product = probe_layer(&one->layer, one->runs.buf, one->signs.buf, one->runs.len / 4);
            one->recent_product = probe_layer(&one->layer, one->runs.buf, one->recent_signs.buf, one->runs.len / 4);
        }
        hash_up_to(&hashing, hashing.end);
        Py_END_ALLOW_THREADS
        found = PyList_New(count);
    }
    for (one = all; one < all + count; one++) {
        PyObject *item = found ? Py_BuildValue("df(dd)f", one->squares, one->highest, one->product,
                                               one->recent_product, one->typical) : NULL;
        if (item) PyList_SET_ITEM(found, one - all, item);
        else Py_CLEAR(found);
        release(&one->layer);
        PyBuffer_Release(&one->runs);
        PyBuffer_Release(&one->signs);
        PyBuffer_Release(&one->recent_signs);
        PyBuffer_Release(&one->body);
    }
    PyMem_Free(all);
    return found;
}

static PyMethodDef methods[] = {
    {"examine", examine, METH_VARARGS, NULL},
    {"measure", measure, METH_VARARGS, NULL},
    {"squeeze", squeeze, METH_VARARGS, NULL},
    {"growth", growth, METH_VARARGS, NULL},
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
