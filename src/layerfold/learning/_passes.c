/* The close's passes over a layer, without the GIL. For each, NumPy would first write out a wider copy. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../../../phone/shared/_vector.h"

enum { LANES = 32 }; /* Fixed, so that every processor gets the same bits. */

/* Files and frames give their values at any address. */
typedef float Float __attribute__((aligned(1)));
typedef int32_t Int32 __attribute__((aligned(1)));

INLINE double product_of(const Float *one, const Float *other, Py_ssize_t count) {
    double lanes[LANES] = {0}, total = 0;
    for (; count >= LANES; count -= LANES, one += LANES, other += LANES)
        for (int j = 0; j < LANES; j++) lanes[j] += (double)one[j] * other[j];
    for (int j = 0; j < count; j++) total += (double)one[j] * other[j];
    for (int j = 0; j < LANES; j++) total += lanes[j];
    return total;
}

VECTORISED static double multiply(const Float *one, const Float *other, Py_ssize_t count) {
    return product_of(one, other, count);
}

VECTORISED static double square_row(const Float *row, double *restrict by_column, Py_ssize_t count) {
    for (Py_ssize_t j = 0; j < count; j++) by_column[j] += (double)row[j] * row[j];
    return product_of(row, row, count);
}

VECTORISED static void mix(Float *into, const Float *old, const Float *new, Py_ssize_t count, double keep, int spares) {
    float of_old = keep, of_new = 1 - keep;
#pragma GCC ivdep
    for (Py_ssize_t j = 0; j < count; j++) {
        int32_t mixed = bits_of(new[j] * of_new + old[j] * of_old), is_spared = -(spares & (old[j] == new[j]));
        into[j] = float_of((bits_of(new[j]) & is_spared) | (mixed & ~is_spared));
    }
}

VECTORISED static void widen(uint64_t *restrict total, const Int32 *values, Py_ssize_t count, int shift) {
    for (Py_ssize_t j = 0; j < count; j++) total[j] += (uint64_t)values[j] << shift;
}

/* Runs `work` if the buffers `fit`, and releases them. */
#define RUN(buffers, fit, work)                                                          \
    int is_fit = fit;                                                                    \
    Py_BEGIN_ALLOW_THREADS                                                               \
    if (is_fit) work;                                                                    \
    Py_END_ALLOW_THREADS                                                                 \
    for (size_t i = 0; i < sizeof buffers / sizeof *buffers; i++) PyBuffer_Release(buffers + i); \
    if (!is_fit) return PyErr_Format(PyExc_ValueError, "the arrays do not fit each other")

static PyObject *product(PyObject *module, PyObject *args) {
    Py_buffer b[2];
    double total = 0;
    if (!PyArg_ParseTuple(args, "y*y*", b, b + 1)) return NULL;
    RUN(b, b[0].len == b[1].len && b[0].itemsize == 4 && b[1].itemsize == 4,
        total = multiply(b[0].buf, b[1].buf, b[0].len / 4));
    return PyFloat_FromDouble(total);
}

static PyObject *squares(PyObject *module, PyObject *args) {
    Py_buffer b[3] = {0};
    PyObject *matrix;
    if (!PyArg_ParseTuple(args, "Ow*w*", &matrix, b + 1, b + 2)) return NULL;
    Py_ssize_t rows = b[1].len / 8, columns = b[2].len / 8;
    RUN(b, !PyObject_GetBuffer(matrix, b, PyBUF_STRIDES) && b->ndim == 2 && b->itemsize == 4 && b->shape[0] == rows &&
           b->shape[1] == columns && (b->strides[1] == 4 || columns == 1),
        for (Py_ssize_t i = 0; i < rows; i++)
            ((double *)b[1].buf)[i] = square_row((Float *)((char *)b->buf + i * b->strides[0]), b[2].buf, columns));
    Py_RETURN_NONE;
}

static PyObject *blend(PyObject *module, PyObject *args) {
    Py_buffer b[3];
    double keep;
    int spares;
    if (!PyArg_ParseTuple(args, "w*y*y*dp", b, b + 1, b + 2, &keep, &spares)) return NULL;
    RUN(b, b[0].len == b[1].len && b[0].len == b[2].len, mix(b[0].buf, b[1].buf, b[2].buf, b[0].len / 4, keep, spares));
    Py_RETURN_NONE;
}

static PyObject *add_shifted(PyObject *module, PyObject *args) {
    Py_buffer b[2];
    int shift;
    if (!PyArg_ParseTuple(args, "w*y*i", b, b + 1, &shift)) return NULL;
    RUN(b, b[0].len == 2 * b[1].len && shift >= 0 && shift < 64, widen(b[0].buf, b[1].buf, b[1].len / 4, shift));
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"product", product, METH_VARARGS, NULL},
    {"squares", squares, METH_VARARGS, NULL},
    {"blend", blend, METH_VARARGS, NULL},
    {"add_shifted", add_shifted, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_passes", NULL, -1, methods};

PyMODINIT_FUNC PyInit__passes(void) { return PyModule_Create(&definition); }
