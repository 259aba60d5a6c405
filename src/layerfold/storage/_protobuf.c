/* The wire format of protocol buffers, as far as etcd's messages use it. protobuf.py knows what the fields mean. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>

enum { NUMBER = 0, BYTES = 2, LONGEST_VARINT = 10 };

typedef struct {
    const uint8_t *at, *end;
    uint64_t tag, value; /* of the last field. The value of a run of bytes is its length, and it ends at `at`. */
} Reader;

static bool read_varint(Reader *reader, uint64_t *value) {
    *value = 0;
    for (int shift = 0; shift < 7 * LONGEST_VARINT && reader->at < reader->end; shift += 7) {
        *value |= (uint64_t)(*reader->at & 127) << shift;
        if (*reader->at++ < 128) return true;
    }
    return false;
}

static bool read_field(Reader *reader) {
    if (!read_varint(reader, &reader->tag) || !read_varint(reader, &reader->value)) return false;
    if ((reader->tag & 7) != BYTES) return (reader->tag & 7) == NUMBER;
    if (reader->value > (uint64_t)(reader->end - reader->at)) return false;
    reader->at += reader->value;
    return true;
}

/* Into a list go the values with that tag, and into a dictionary all, by their tags. It takes `found`. */
static PyObject *read_into(PyObject *found, PyObject *data, uint64_t tag) {
    char *start;
    Py_ssize_t size;
    if (!found || PyBytes_AsStringAndSize(data, &start, &size)) goto failed;
    for (Reader reader = {(uint8_t *)start, (uint8_t *)start + size}; reader.at < reader.end;) {
        if (!read_field(&reader)) {
            PyErr_SetString(PyExc_ValueError, "not a message");
            goto failed;
        }
        bool is_listed = PyList_Check(found);
        if (is_listed && reader.tag != tag) continue;
        PyObject *key = PyLong_FromUnsignedLongLong(reader.tag);
        PyObject *value = (reader.tag & 7) == BYTES ? PyBytes_FromStringAndSize((char *)reader.at - reader.value, reader.value)
                                                    : PyLong_FromUnsignedLongLong(reader.value);
        bool has_failed = !key || !value || (is_listed ? PyList_Append(found, value) : PyDict_SetItem(found, key, value));
        Py_XDECREF(key);
        Py_XDECREF(value);
        if (has_failed) goto failed;
    }
    return found;
failed:
    Py_XDECREF(found);
    return NULL;
}

static PyObject *fields(PyObject *module, PyObject *data) { return read_into(PyDict_New(), data, 0); }

static PyObject *repeated(PyObject *module, PyObject *arguments) {
    PyObject *data;
    unsigned char tag;
    return PyArg_ParseTuple(arguments, "Sb", &data, &tag) ? read_into(PyList_New(0), data, tag) : NULL;
}

static uint8_t *write_varint(uint8_t *at, uint64_t value) {
    for (; value > 127; value >>= 7) *at++ = value | 128;
    *at++ = value;
    return at;
}

static PyObject *message(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    if (count % 2) return PyErr_Format(PyExc_TypeError, "each field needs a number and a value");
    Py_ssize_t most_bytes = count * LONGEST_VARINT;
    for (Py_ssize_t i = 1; i < count; i += 2) most_bytes += PyBytes_Check(arguments[i]) ? PyBytes_GET_SIZE(arguments[i]) : 0;
    PyObject *written = PyBytes_FromStringAndSize(NULL, most_bytes);
    if (!written) return NULL;
    uint8_t *start = (uint8_t *)PyBytes_AS_STRING(written), *at = start;
    for (Py_ssize_t i = 0; i < count; i += 2) {
        PyObject *given = arguments[i + 1];
        bool is_bytes = PyBytes_Check(given);
        uint64_t number = PyLong_AsUnsignedLongLong(arguments[i]);
        uint64_t value = is_bytes ? (uint64_t)PyBytes_GET_SIZE(given) : PyLong_AsUnsignedLongLong(given);
        if (PyErr_Occurred()) {
            Py_DECREF(written);
            return NULL;
        }
        at = write_varint(write_varint(at, number << 3 | (is_bytes ? BYTES : NUMBER)), value);
        if (is_bytes) at = (uint8_t *)memcpy(at, PyBytes_AS_STRING(given), value) + value;
    }
    return _PyBytes_Resize(&written, at - start) ? NULL : written;
}

static PyMethodDef functions[] = {
    {"fields", fields, METH_O},
    {"repeated", repeated, METH_VARARGS},
    {"message", (PyCFunction)message, METH_FASTCALL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_protobuf", NULL, -1, functions};

PyMODINIT_FUNC PyInit__protobuf(void) { return PyModule_Create(&definition); }
