/* The two passes over an upload's values, with the GIL released. docs/protocol.md fixes their
 * arithmetic, so every processor must get the same bits. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__)
#define VECTORISED __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define VECTORISED
#endif
#define INLINE static inline __attribute__((always_inline))

enum { LANES = 32, BLOCK = 128, MAX_UPDATES = 8 };
#define MAGNITUDE 0x7fffffff

/* Width 4 is float32, 2 is bfloat16 and 1 is int8. The bytes need no alignment. */
INLINE float decode(const char *data, Py_ssize_t i, int width, float scale) {
    float value;
    if (width == 1) return (float)(int8_t)data[i] * scale;
    if (width == 4) {
        memcpy(&value, data + 4 * i, 4);
        return value;
    }
    uint16_t half;
    memcpy(&half, data + 2 * i, 2);
    uint32_t bits = (uint32_t)half << 16;
    memcpy(&value, &bits, 4);
    return value;
}

INLINE void measure_one(float value, double *squares, int32_t *peak) {
    int32_t bits;
    memcpy(&bits, &value, 4);
    bits &= MAGNITUDE;
    *squares += (double)value * (double)value;
    *peak = bits > *peak ? bits : *peak;
}

INLINE double measure_as(const char *data, Py_ssize_t count, int width, float scale, float *peak) {
    double squares[LANES] = {0}, total = 0;
    int32_t peaks[LANES] = {0}, highest = 0;
    Py_ssize_t i = 0;
    for (; i + LANES <= count; i += LANES) {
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
    memcpy(peak, &highest, 4);
    return total;
}

typedef struct {
    Py_buffer data;
    int width;
    float scale;
} Tensor;

/* One layer of one update. */
typedef struct {
    Tensor *tensors;
    Py_ssize_t count;
    float multiplier;
    int shift;
} Layer;

INLINE Py_ssize_t size_of(const Tensor *tensor) { return tensor->data.len / tensor->width; }

VECTORISED static double measure_tensor(const Tensor *tensor, float *peak) {
    const char *data = tensor->data.buf;
    if (tensor->width == 4) return measure_as(data, size_of(tensor), 4, tensor->scale, peak);
    if (tensor->width == 2) return measure_as(data, size_of(tensor), 2, tensor->scale, peak);
    return measure_as(data, size_of(tensor), 1, tensor->scale, peak);
}

INLINE void add_as(uint32_t *restrict block, Py_ssize_t count, const Layer *layer, const Tensor *tensor,
                   Py_ssize_t start, int width) {
    const char *data = (const char *)tensor->data.buf + start * width;
    for (Py_ssize_t i = 0; i < count; i++) {
        float scaled = decode(data, i, width, tensor->scale) * layer->multiplier;
        block[i] += (uint32_t)(int32_t)__builtin_rintf(scaled) << layer->shift;
    }
}

/* The sum passes through memory once, however many updates are added. */
INLINE void fold_block(int32_t *into, const int32_t *from, const Layer *layers, Py_ssize_t updates,
                       Py_ssize_t index, Py_ssize_t start, Py_ssize_t count) {
    uint32_t block[BLOCK];
    memcpy(block, from + start, 4 * count);
    for (const Layer *layer = layers; layer < layers + updates; layer++) {
        const Tensor *tensor = &layer->tensors[index];
        if (tensor->width == 4) add_as(block, count, layer, tensor, start, 4);
        else if (tensor->width == 2) add_as(block, count, layer, tensor, start, 2);
        else add_as(block, count, layer, tensor, start, 1);
    }
    memcpy(into + start, block, 4 * count);
}

VECTORISED static void fold_layers(int32_t *into, const int32_t *from, const Layer *layers,
                                   Py_ssize_t updates) {
    for (Py_ssize_t index = 0; index < layers->count; index++) {
        Py_ssize_t size = size_of(&layers->tensors[index]), start = 0;
        for (; start + BLOCK <= size; start += BLOCK)
            fold_block(into, from, layers, updates, index, start, BLOCK);
        fold_block(into, from, layers, updates, index, start, size - start);
        into += size;
        from += size;
    }
}

static void release(Layer *layer) {
    while (layer->count) PyBuffer_Release(&layer->tensors[--layer->count].data);
    PyMem_Free(layer->tensors);
}

static int refuse(const char *why) {
    PyErr_SetString(PyExc_ValueError, why);
    return 0;
}

/* The layer starts zeroed, and must be released even if this fails. */
static int borrow(Layer *layer, PyObject *list) {
    Py_ssize_t count = PyList_GET_SIZE(list);
    if (!(layer->tensors = PyMem_New(Tensor, count))) return PyErr_NoMemory() != NULL;
    while (layer->count < count) {
        Tensor *tensor = &layer->tensors[layer->count];
        PyObject *item = PyList_GetItem(list, layer->count);
        if (!item || !PyArg_Parse(item, "(y*if)", &tensor->data, &tensor->width, &tensor->scale)) return 0;
        layer->count++;
        int width = tensor->width;
        if ((width != 1 && width != 2 && width != 4) || tensor->data.len % width) return refuse("bad width");
    }
    return 1;
}

static int fits(const Layer *layer, const Layer *first, Py_ssize_t sum_bytes) {
    if (layer->shift < 0 || layer->shift > 30) return refuse("bad shift");
    if (layer->count != first->count) return refuse("the updates differ in shape");
    for (Py_ssize_t index = 0; index < layer->count; index++) {
        Py_ssize_t size = size_of(&layer->tensors[index]);
        if (size != size_of(&first->tensors[index])) return refuse("the updates differ in shape");
        sum_bytes -= 4 * size;
    }
    return sum_bytes ? refuse("the sum has another size") : 1;
}

static PyObject *measure(PyObject *module, PyObject *args) {
    PyObject *list;
    Layer layer = {0};
    double squares = 0;
    float highest = 0, peak;
    int valid = PyArg_ParseTuple(args, "O!", &PyList_Type, &list) && borrow(&layer, list);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t index = 0; index < layer.count; index++) {
            squares += measure_tensor(&layer.tensors[index], &peak);
            highest = peak > highest ? peak : highest;
        }
        Py_END_ALLOW_THREADS
    }
    release(&layer);
    return valid ? Py_BuildValue("dd", squares, (double)highest) : NULL;
}

static PyObject *fold(PyObject *module, PyObject *args) {
    Py_buffer into, from;
    PyObject *updates, *list;
    Layer layers[MAX_UPDATES] = {{0}};
    if (!PyArg_ParseTuple(args, "w*y*O!", &into, &from, &PyList_Type, &updates)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(updates);
    int valid = (count >= 1 && count <= MAX_UPDATES && into.len == from.len) || refuse("bad lengths");
    for (Layer *layer = layers; valid && layer < layers + count; layer++) {
        PyObject *item = PyList_GetItem(updates, layer - layers);
        valid = item && PyArg_Parse(item, "(O!fi)", &PyList_Type, &list, &layer->multiplier, &layer->shift) &&
                borrow(layer, list) && fits(layer, layers, into.len);
    }
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        fold_layers(into.buf, from.buf, layers, count);
        Py_END_ALLOW_THREADS
    }
    for (int index = 0; index < MAX_UPDATES; index++) release(&layers[index]);
    PyBuffer_Release(&into);
    PyBuffer_Release(&from);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef methods[] = {
    {"measure", measure, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, -1, methods};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModule_Create(&definition); }
