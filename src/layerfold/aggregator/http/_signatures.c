/* Has libsodium check many signatures in one release of the GIL. A thread that took the GIL back after each
 * would wait for the event loop each time. signatures.py hands over the function, so nothing is linked. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

enum { KEY_BYTES = 32 };

typedef int Open(unsigned char *, unsigned long long *, const unsigned char *, unsigned long long, const unsigned char *);

static PyObject *check_each(PyObject *module, PyObject *args) {
    unsigned long long address;
    PyObject *messages, *keys;
    if (!PyArg_ParseTuple(args, "KO!S", &address, &PyTuple_Type, &messages, &keys)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(messages), longest = 1;
    if (PyBytes_GET_SIZE(keys) != count * KEY_BYTES) return PyErr_Format(PyExc_ValueError, "each message needs a key");
    for (Py_ssize_t i = 0; i < count; i++) {
        if (!PyBytes_Check(PyTuple_GET_ITEM(messages, i))) return PyErr_Format(PyExc_TypeError, "a message must be bytes");
        longest = Py_MAX(longest, PyBytes_GET_SIZE(PyTuple_GET_ITEM(messages, i)));
    }
    unsigned char *verdicts = malloc(count + longest), *key = (unsigned char *)PyBytes_AS_STRING(keys);
    if (!verdicts) return PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS /* A tuple of bytes cannot change. */
    for (Py_ssize_t i = 0; i < count; i++, key += KEY_BYTES) {
        PyObject *message = PyTuple_GET_ITEM(messages, i);
        unsigned char *text = (unsigned char *)PyBytes_AS_STRING(message), *opened = verdicts + count;
        verdicts[i] = !((Open *)(uintptr_t)address)(opened, NULL, text, PyBytes_GET_SIZE(message), key);
    }
    Py_END_ALLOW_THREADS
    PyObject *result = PyBytes_FromStringAndSize((char *)verdicts, count);
    free(verdicts);
    return result;
}

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_signatures", NULL, -1, (PyMethodDef[]){{"check_each", check_each, METH_VARARGS}, {NULL}},
};

PyMODINIT_FUNC PyInit__signatures(void) { return PyModule_Create(&definition); }
