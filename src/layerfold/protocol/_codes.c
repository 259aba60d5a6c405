/* Python's binding of _packing.h. It checks the buffers' sizes, and releases the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../../../phone/shared/_packing.h"

static int fit(const Py_buffer *values, const Py_buffer *groups, int bits) {
    Py_ssize_t size = bits == 4 ? INT4_VALUES : bits == 6 ? INT6_VALUES : INT8_VALUES;
    Py_ssize_t size_bytes = bits == 4 ? INT4_BYTES : bits == 6 ? INT6_BYTES : INT8_BYTES;
    int whole = values->len % 4 == 0 && (!values->len || (uintptr_t)values->buf % 4 == 0);
    if ((bits == 4 || bits == 6 || bits == 8) && whole && groups->len == (values->len / 4 + size - 1) / size * size_bytes)
        return 1;
    PyErr_SetString(PyExc_ValueError, "the groups do not fit the values");
    return 0;
}

static int fit_stakes(const Py_buffer *stakes) {
    if (stakes->len > 4 * INT6_VALUES && (uintptr_t)stakes->buf % 4 == 0) return 1;
    PyErr_SetString(PyExc_ValueError, "the stakes are too few");
    return 0;
}

static PyObject *pack(PyObject *module, PyObject *args) {
    Py_buffer groups, values, stakes = {0};
    int bits, packed = 0;
    unsigned int seed = 0;
    if (!PyArg_ParseTuple(args, "w*y*i|Iy*", &groups, &values, &bits, &seed, &stakes)) return NULL;
    int valid = fit(&values, &groups, bits) && (bits != 6 || fit_stakes(&stakes));
    if (valid) {
        size_t count = values.len / 4;
        Py_BEGIN_ALLOW_THREADS
        packed = bits != 6 ? (bits == 4 ? lf_pack4 : lf_pack8)(groups.buf, values.buf, count)
                           : lf_pack6(groups.buf, values.buf, count, seed, stakes.buf, stakes.len / 4 - INT6_VALUES);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&groups);
    PyBuffer_Release(&values);
    PyBuffer_Release(&stakes);
    return valid ? PyBool_FromLong(packed) : NULL;
}

static PyObject *unpack(PyObject *args, int bits) {
    Py_buffer values, groups;
    if (!PyArg_ParseTuple(args, "w*y*", &values, &groups)) return NULL;
    int valid = fit(&values, &groups, bits);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        (bits == 6 ? lf_unpack6 : lf_unpack8)(values.buf, groups.buf, values.len / 4);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&groups);
    PyBuffer_Release(&values);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *unpack6(PyObject *module, PyObject *args) { return unpack(args, 6); }
static PyObject *unpack8(PyObject *module, PyObject *args) { return unpack(args, 8); }

static PyMethodDef methods[] = {
    {"pack", pack, METH_VARARGS, NULL},
    {"unpack6", unpack6, METH_VARARGS, NULL},
    {"unpack8", unpack8, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_codes", NULL, -1, methods};

PyMODINIT_FUNC PyInit__codes(void) { return PyModule_Create(&definition); }
