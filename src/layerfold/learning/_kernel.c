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

enum { LANES = 32 };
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

INLINE void fold_as(int32_t *restrict sum, const char *restrict data, Py_ssize_t count, int width,
                    float scale, float multiplier, int shift) {
    for (Py_ssize_t i = 0; i < count; i++) {
        int32_t rounded = (int32_t)__builtin_rintf(decode(data, i, width, scale) * multiplier);
        sum[i] += (int32_t)((uint32_t)rounded << shift);
    }
}

VECTORISED static double measure_any(const char *data, Py_ssize_t count, int width, float scale,
                                     float *peak) {
    if (width == 4) return measure_as(data, count, 4, scale, peak);
    if (width == 2) return measure_as(data, count, 2, scale, peak);
    return measure_as(data, count, 1, scale, peak);
}

VECTORISED static void fold_any(int32_t *sum, const char *data, Py_ssize_t count, int width,
                                float scale, float multiplier, int shift) {
    if (width == 4) fold_as(sum, data, count, 4, scale, multiplier, shift);
    else if (width == 2) fold_as(sum, data, count, 2, scale, multiplier, shift);
    else fold_as(sum, data, count, 1, scale, multiplier, shift);
}

static int whole_values(Py_buffer *data, int width) {
    return (width == 1 || width == 2 || width == 4) && data->len % width == 0;
}

static PyObject *measure(PyObject *module, PyObject *args) {
    Py_buffer data;
    int width;
    float scale, peak = 0;
    double squares = 0;
    if (!PyArg_ParseTuple(args, "y*if", &data, &width, &scale)) return NULL;
    int valid = whole_values(&data, width);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        squares = measure_any(data.buf, data.len / width, width, scale, &peak);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&data);
    return valid ? Py_BuildValue("dd", squares, (double)peak) : PyErr_Format(PyExc_ValueError, "bad width");
}

static PyObject *fold(PyObject *module, PyObject *args) {
    Py_buffer sum, data;
    int width, shift;
    float scale, multiplier;
    if (!PyArg_ParseTuple(args, "w*y*iffi", &sum, &data, &width, &scale, &multiplier, &shift)) return NULL;
    int valid = whole_values(&data, width) && sum.len == data.len / width * 4 && shift >= 0 && shift < 31;
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        fold_any(sum.buf, data.buf, data.len / width, width, scale, multiplier, shift);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&sum);
    PyBuffer_Release(&data);
    return valid ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "bad width, length or shift");
}

static PyMethodDef methods[] = {
    {"measure", measure, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, -1, methods};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModule_Create(&definition); }
