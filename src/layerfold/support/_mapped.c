/* A mapped file has no way to return an error: a failed read or write of its page is SIGBUS, which ends the process.
 *
 * For a mapping that is watched, the handler puts zeroed memory in the file's place, and the access goes on. That is
 * safe only for bytes that are checked after they are read. Any other SIGBUS goes to the handler that was there. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>

enum { MOST_WATCHED = 1 << 16 }; /* Linux allows a process about as many mappings. */

static struct {
    _Atomic(uintptr_t) start; /* or 0, in a free place */
    atomic_size_t size_bytes;
} watched[MOST_WATCHED];
static atomic_long failures;
static struct sigaction before;

static void on_bus_error(int number, siginfo_t *about, void *context) {
    int error = errno;
    for (int i = 0; about->si_code == BUS_ADRERR && i < MOST_WATCHED; i++) {
        uintptr_t start = watched[i].start;
        size_t size_bytes = watched[i].size_bytes;
        if (!start || (uintptr_t)about->si_addr - start >= size_bytes || start != watched[i].start) continue;
        /* Shared, so that it outlasts MADV_DONTNEED as the file did. */
        int flags = MAP_FIXED | MAP_SHARED | MAP_ANONYMOUS;
        if (mmap((void *)start, size_bytes, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED) break;
        failures++;
        errno = error;
        return;
    }
    sigaction(SIGBUS, &before, NULL);
    raise(SIGBUS);
}

static PyObject *watch(PyObject *module, PyObject *mapping) {
    struct sigaction now, ours = {.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO};
    if (!sigaction(SIGBUS, NULL, &now) && now.sa_sigaction != on_bus_error) sigaction(SIGBUS, &ours, &before);
    Py_buffer bytes;
    if (PyObject_GetBuffer(mapping, &bytes, PyBUF_WRITABLE)) return NULL;
    int place = 0;
    while (place < MOST_WATCHED && watched[place].start) place++;
    if (place < MOST_WATCHED) {
        watched[place].size_bytes = bytes.len;
        watched[place].start = (uintptr_t)bytes.buf;
    }
    PyBuffer_Release(&bytes);
    if (place < MOST_WATCHED) return PyLong_FromLong(place);
    errno = EMFILE;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *forget(PyObject *module, PyObject *given) {
    size_t place = PyLong_AsSize_t(given);
    if (place >= MOST_WATCHED) return PyErr_Format(PyExc_ValueError, "no such place");
    watched[place].start = 0;
    Py_RETURN_NONE;
}

static PyObject *count_failures(PyObject *module, PyObject *nothing) { return PyLong_FromLong(failures); }

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_mapped", NULL, -1,
    (PyMethodDef[]){{"watch", watch, METH_O}, {"forget", forget, METH_O}, {"failures", count_failures, METH_NOARGS}, {NULL}},
};

PyMODINIT_FUNC PyInit__mapped(void) { return PyModule_Create(&definition); }
