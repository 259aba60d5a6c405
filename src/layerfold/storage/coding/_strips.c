/* One pass over a blob's rows. Each strip is coded, hashed and folded while it is in the processor's cache.
 *
 * The code is ISA-L's and the hash is xxHash's: pieces.py hands over their functions, so nothing is linked. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../../../../phone/shared/_vector.h"

enum { MOST_ROWS = 255 };
/* A fold is a prime number of words, so that a fault which repeats with a vector's or a page's length does not cancel
 * itself. A step is the shortest run that is whole both in folds and in vectors. */
enum { FOLD_BYTES = 8 * 61, STEP_BYTES = 8 * FOLD_BYTES, ROOM_BYTES = STEP_BYTES + FOLD_BYTES };
enum { CACHED_BYTES = 160 << 10 }; /* of all the rows together */

typedef void (*Encode)(int size, int sources, int targets, const void *tables, uint8_t **from, uint8_t **into);
typedef int (*Update)(void *state, const void *bytes, size_t size);

typedef struct {
    Py_buffer bytes;
    void *hash; /* or NULL */
    uint8_t *padded; /* stands in for a strip in which the row ends */
} Row;

/* XORs each step of `size` bytes onto `step`. */
VECTORISED static void fold(const uint8_t *restrict bytes, Py_ssize_t size, uint8_t *restrict step) {
    for (; size >= 4 * STEP_BYTES; bytes += 4 * STEP_BYTES, size -= 4 * STEP_BYTES)
        for (int i = 0; i < STEP_BYTES; i++)
            step[i] ^= bytes[i] ^ bytes[i + STEP_BYTES] ^ bytes[i + 2 * STEP_BYTES] ^ bytes[i + 3 * STEP_BYTES];
    for (; size > 0; bytes += STEP_BYTES, size -= STEP_BYTES)
        for (int i = 0, count = Py_MIN(size, STEP_BYTES); i < count; i++) step[i] ^= bytes[i];
}

static Py_ssize_t strip_bytes_of(int count) { return 4 * STEP_BYTES * Py_MAX(1, CACHED_BYTES / count / (4 * STEP_BYTES)); }

static void pass(Encode encode, const void *tables, Update update, Row *rows, int count, int k, uint8_t *steps) {
    uint8_t *strips[MOST_ROWS];
    Py_ssize_t row_bytes = rows[0].bytes.len, strip_bytes = strip_bytes_of(count);
    for (Py_ssize_t at = 0; at < row_bytes; at += strip_bytes) {
        Py_ssize_t size = Py_MIN(strip_bytes, row_bytes - at), sizes[MOST_ROWS];
        for (int i = 0; i < count; i++) {
            sizes[i] = Py_MAX(0, Py_MIN(size, rows[i].bytes.len - at));
            strips[i] = (uint8_t *)rows[i].bytes.buf + Py_MIN(at, rows[i].bytes.len);
            if (sizes[i] < size) strips[i] = memcpy(memset(rows[i].padded, 0, size), strips[i], sizes[i]);
        }
        int shift = at / strip_bytes % FOLD_BYTES; /* or a fault in each call of the encoder would cancel itself */
        if (count > k) encode(size, k, count - k, tables, strips, strips + k);
        for (int i = 0; i < count; i++) {
            if (rows[i].hash) update(rows[i].hash, strips[i], sizes[i]);
            /* After the hash: what changes from here on, a node's own check refuses. */
            if (count > k) fold(strips[i], sizes[i], steps + i * ROOM_BYTES + shift);
        }
    }
}

/* Returns how many rows it has taken, which the caller releases. They are all of them unless there is an exception. */
static int take_rows(PyObject *given, PyObject *hashes, int k, Row *rows) {
    int count = PyTuple_GET_SIZE(given), taken = 0;
    while (taken < count && !PyErr_Occurred()) {
        Row *row = &rows[taken];
        if (PyObject_GetBuffer(PyTuple_GET_ITEM(given, taken), &row->bytes, taken < k ? PyBUF_SIMPLE : PyBUF_WRITABLE)) break;
        row->hash = PyLong_AsVoidPtr(PyTuple_GET_ITEM(hashes, taken));
        Py_ssize_t lacking = rows[0].bytes.len - row->bytes.len;
        if (lacking < 0 || (lacking && taken >= k)) PyErr_Format(PyExc_ValueError, "row %d has the wrong length", taken);
        else if (lacking && !(row->padded = PyMem_Malloc(strip_bytes_of(count)))) PyErr_NoMemory();
        taken++;
    }
    return taken;
}

static PyObject *code(PyObject *module, PyObject *args) {
    unsigned long long encode, update;
    PyObject *given, *hashes, *folds = NULL;
    const char *tables;
    Py_ssize_t tables_bytes;
    int k;
    if (!PyArg_ParseTuple(args, "Ky#iO!KO!", &encode, &tables, &tables_bytes, &k, &PyTuple_Type, &given, &update, &PyTuple_Type, &hashes))
        return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(given);
    if (k < 1 || count < k || count > MOST_ROWS || PyTuple_GET_SIZE(hashes) != count || tables_bytes != 32 * k * (count - k))
        return PyErr_Format(PyExc_ValueError, "the rows, the hashes and the tables do not agree");
    Row *rows = PyMem_Calloc(count, sizeof(Row));
    uint8_t *steps = PyMem_Calloc(count, ROOM_BYTES);
    if (!rows || !steps) return PyMem_Free(rows), PyMem_Free(steps), PyErr_NoMemory();
    int taken = take_rows(given, hashes, k, rows);
    if (!PyErr_Occurred() && (folds = PyBytes_FromStringAndSize(NULL, count * FOLD_BYTES))) {
        uint8_t *into = memset(PyBytes_AS_STRING(folds), 0, count * FOLD_BYTES);
        Py_BEGIN_ALLOW_THREADS
        pass((Encode)(uintptr_t)encode, tables, (Update)(uintptr_t)update, rows, count, k, steps);
        for (int i = 0; i < count; i++)
            for (int at = 0; at < ROOM_BYTES; at += FOLD_BYTES)
                for (int j = 0; j < FOLD_BYTES; j++) into[i * FOLD_BYTES + j] ^= steps[i * ROOM_BYTES + at + j];
        Py_END_ALLOW_THREADS
    }
    while (taken--) PyBuffer_Release(&rows[taken].bytes), PyMem_Free(rows[taken].padded);
    PyMem_Free(rows), PyMem_Free(steps);
    return folds;
}

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_strips", NULL, -1, (PyMethodDef[]){{"code", code, METH_VARARGS}, {NULL}},
};

PyMODINIT_FUNC PyInit__strips(void) { return PyModule_Create(&definition); }
