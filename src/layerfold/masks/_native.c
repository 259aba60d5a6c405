/* Checks sizes, releases the GIL and calls native/. `_native.pyi` has the signatures. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../../../phone/shared/_vector.h"
#include "../../../phone/shared/masks/masks.h"

/* The buffers of one call. Those that were never filled are zeros, which are safe to release. */
typedef struct {
    Py_buffer out, first, second, third, fourth;
} Call;

#define PARSE(format, ...)                                        \
    Call c = {0};                                                 \
    if (!PyArg_ParseTuple(args, format, __VA_ARGS__)) return NULL
#define RUN_IF(fits, work)        \
    int is_valid = (fits);        \
    if (is_valid) {               \
        Py_BEGIN_ALLOW_THREADS    \
        work;                     \
        Py_END_ALLOW_THREADS      \
    }                             \
    if (!finish(&c, is_valid)) return NULL

static int finish(Call *c, int is_valid) {
    Py_buffer *buffers[] = {&c->out, &c->first, &c->second, &c->third, &c->fourth};
    for (int i = 0; i < 5; i++) PyBuffer_Release(buffers[i]);
    if (!is_valid) PyErr_SetString(PyExc_ValueError, "the arguments' sizes do not fit each other");
    return is_valid;
}

static int holds(const Py_buffer *buffer, size_t count, size_t each) {
    return (size_t)buffer->len == count * each && (!count || (uintptr_t)buffer->buf % each == 0);
}

static int are_codes(const Py_buffer *codes, size_t count, int bits) {
    return LF_LEAST_BITS <= bits && bits <= LF_MOST_BITS && count % LF_GROUP == 0 && holds(codes, count / 8 * bits, 1);
}

static int covers(const Py_buffer *a, size_t count) {
    return holds(a, (count + LF_TILE - 1) / LF_TILE * LF_TILE, 4);
}

static PyObject *squares(PyObject *module, PyObject *args) {
    double sum = 0;
    PARSE("y*", &c.first);
    size_t count = c.first.len / 4;
    RUN_IF(holds(&c.first, count, 4), sum = lf_squares(c.first.buf, count));
    return PyFloat_FromDouble(sum);
}

static PyObject *shrink(PyObject *module, PyObject *args) {
    double sum;
    float clip;
    return PyArg_ParseTuple(args, "df", &sum, &clip) ? PyFloat_FromDouble(lf_shrink(sum, clip)) : NULL;
}

static PyObject *log_norm(PyObject *module, PyObject *args) {
    double sum;
    return PyArg_ParseTuple(args, "d", &sum) ? PyLong_FromLong(lf_log_norm(sum)) : NULL;
}

static PyObject *clipped_norm(PyObject *module, PyObject *args) {
    double sum;
    float clip;
    return PyArg_ParseTuple(args, "df", &sum, &clip) ? PyLong_FromLongLong(lf_clipped_norm(sum, clip)) : NULL;
}

static PyObject *scale(PyObject *module, PyObject *args) {
    float factor;
    PARSE("w*f", &c.out, &factor);
    size_t count = c.out.len / 4;
    RUN_IF(holds(&c.out, count, 4), lf_scale(c.out.buf, factor, count));
    Py_RETURN_NONE;
}

static PyObject *rotate(PyObject *module, PyObject *args) {
    int is_back;
    PARSE("w*y*p", &c.out, &c.first, &is_back);
    size_t count = c.out.len / 4;
    RUN_IF(count % LF_MIXED == 0 && holds(&c.out, count, 4) && holds(&c.first, count / 4, 1),
           (is_back ? lf_unrotate : lf_rotate)(c.out.buf, c.first.buf, count));
    Py_RETURN_NONE;
}

static PyObject *rounded(PyObject *module, PyObject *args) {
    float factor, limit;
    PARSE("w*y*ff", &c.out, &c.first, &factor, &limit);
    size_t count = c.out.len / 4;
    RUN_IF(holds(&c.out, count, 4) && holds(&c.first, count, 4),
           lf_round(c.out.buf, c.first.buf, factor, limit, count));
    Py_RETURN_NONE;
}

static PyObject *draw_public(PyObject *module, PyObject *args) {
    PARSE("w*y*", &c.out, &c.first);
    size_t count = c.out.len / 4;
    RUN_IF(holds(&c.out, count, 4) && holds(&c.first, LF_DRAW_BYTES * count, 1),
           lf_draw_public(c.out.buf, c.first.buf, count));
    Py_RETURN_NONE;
}

static PyObject *draw_key(PyObject *module, PyObject *args) {
    PARSE("w*y*", &c.out, &c.first);
    RUN_IF(holds(&c.out, LF_DEGREE, 4) && holds(&c.first, LF_DRAW_BYTES * LF_DEGREE, 1),
           lf_draw_key(c.out.buf, c.first.buf));
    Py_RETURN_NONE;
}

static void *(*const volatile wipe)(void *, int, size_t) = memset;

static PyObject *mask(PyObject *module, PyObject *args) {
    int bits;
    _Alignas(64) lf_ring ring;
    PARSE("w*y*y*y*y*i", &c.out, &c.first, &c.second, &c.third, &c.fourth, &bits);
    size_t count = c.first.len / 4;
    RUN_IF(are_codes(&c.out, count, bits) && holds(&c.first, count, 4) && covers(&c.second, count) &&
               holds(&c.third, LF_DEGREE, 4) && holds(&c.fourth, LF_DRAW_BYTES * count, 1),
           (lf_set_key(&ring, c.third.buf),
            lf_mask(&ring, c.out.buf, c.first.buf, c.second.buf, c.fourth.buf, count, bits),
            wipe(&ring, 0, sizeof ring)));
    Py_RETURN_NONE;
}

static PyObject *unmask(PyObject *module, PyObject *args) {
    int bits;
    double sum = 0;
    _Alignas(64) lf_ring ring;
    PARSE("w*y*y*y*i", &c.out, &c.first, &c.second, &c.third, &bits);
    size_t count = c.out.len / 4;
    RUN_IF(are_codes(&c.first, count, bits) && holds(&c.out, count, 4) && covers(&c.second, count) &&
               holds(&c.third, LF_DEGREE, 4),
           (lf_set_key(&ring, c.third.buf), sum = lf_open(&ring, c.out.buf, c.first.buf, c.second.buf, count, bits)));
    return PyFloat_FromDouble(sum);
}

static PyObject *fold(PyObject *module, PyObject *args) {
    int bits;
    PARSE("w*y*i", &c.out, &c.first, &bits);
    size_t count = bits > 0 ? c.out.len / bits * 8 : 0;
    RUN_IF(are_codes(&c.out, count, bits) && are_codes(&c.first, count, bits),
           lf_fold(c.out.buf, c.first.buf, count, bits));
    Py_RETURN_NONE;
}

enum { PLANE_BYTES = LF_GROUP / 8, CHECK_GROUPS = 61, CHECK_LANES = 8, SUBSET_BYTES = CHECK_GROUPS * PLANE_BYTES };

/* A library's streaming hash, as two addresses. With none, nothing is hashed. */
typedef struct {
    unsigned long long update, state;
} Hash;

static void feed(Hash hash, const void *bytes, size_t size) {
    if (hash.update) ((int (*)(void *, const void *, size_t))(uintptr_t)hash.update)((void *)(uintptr_t)hash.state, bytes, size);
}

VECTORISED static uint16_t subset_sum(const uint8_t *groups, size_t count, const uint8_t *subset, int bits) {
    uint32_t sum = 0;
    for (size_t group = 0; group < count; group++, subset += PLANE_BYTES) {
        for (int plane = 0; plane < bits; plane++, groups += PLANE_BYTES) {
            for (size_t at = 0; at < PLANE_BYTES; at += 8) {
                uint64_t codes, chosen;
                memcpy(&codes, groups + at, 8), memcpy(&chosen, subset + at, 8);
                sum += (uint32_t)__builtin_popcountll(codes & chosen) << plane;
            }
        }
    }
    return sum & ((1u << bits) - 1);
}

/* Memory is the limit, so both hashes take each piece while the processor's cache has it. */
static void read_once(uint8_t *lanes, const uint8_t *codes, size_t size, const uint8_t *subsets, int bits, const Hash *hashes) {
    _Alignas(64) uint8_t groups[SUBSET_BYTES * LF_MOST_BITS];
    size_t width = (size_t)SUBSET_BYTES * bits, used = size < width ? size : width;
    memset(groups, 0, used);
    for (size_t at = 0; at < size; at += width) {
        size_t piece = size - at < width ? size - at : width;
        feed(hashes[0], codes + at, piece), feed(hashes[1], codes + at, piece);
        lf_fold(groups, codes + at, piece / bits * 8, bits);
    }
    for (size_t lane = 0; lane < CHECK_LANES; lane++) {
        uint16_t sum = subset_sum(groups, used / PLANE_BYTES / bits, subsets + SUBSET_BYTES * lane, bits);
        memcpy(lanes + 2 * lane, &sum, 2);
    }
}

static PyObject *check(PyObject *module, PyObject *args) {
    int bits;
    Hash hashes[2];
    PARSE("w*y*y*i(KK)(KK)", &c.out, &c.first, &c.second, &bits, &hashes[0].update, &hashes[0].state, &hashes[1].update,
          &hashes[1].state);
    size_t count = bits > 0 ? c.first.len / bits * 8 : 0;
    RUN_IF(are_codes(&c.first, count, bits) && holds(&c.out, 2 * CHECK_LANES, 1) &&
               holds(&c.second, CHECK_LANES * SUBSET_BYTES, 1),
           read_once(c.out.buf, c.first.buf, c.first.len, c.second.buf, bits, hashes));
    Py_RETURN_NONE;
}

static PyObject *pack_key(PyObject *module, PyObject *args) {
    int width;
    PARSE("w*y*i", &c.out, &c.first, &width);
    RUN_IF(8 <= width && width <= 30 && holds(&c.out, lf_key_words(width), 8) && holds(&c.first, LF_DEGREE, 4),
           lf_pack_key(c.out.buf, c.first.buf, width));
    Py_RETURN_NONE;
}

static PyObject *interpolate(PyObject *module, PyObject *args) {
    unsigned char at;
    PARSE("w*y*y*b", &c.out, &c.first, &c.second, &at);
    size_t words = c.out.len / 8, rows = c.second.len;
    RUN_IF(holds(&c.out, words, 8) && rows <= LF_MOST_HOLDERS && holds(&c.first, 8 * words * rows, 1),
           lf_interpolate(c.out.buf, c.first.buf, c.second.buf, rows, words, at));
    Py_RETURN_NONE;
}

static PyObject *add_rows(PyObject *module, PyObject *args) {
    PARSE("w*y*", &c.out, &c.first);
    size_t words = c.out.len / 8;
    RUN_IF(words && holds(&c.out, words, 8) && c.first.len % c.out.len == 0,
           lf_add_rows(c.out.buf, c.first.buf, c.first.len / c.out.len, words));
    Py_RETURN_NONE;
}

static PyObject *bases(PyObject *module, PyObject *args) {
    PARSE("w*", &c.out);
    RUN_IF(c.out.len % LF_POINT_BYTES == 0, lf_bases(c.out.buf, c.out.len / LF_POINT_BYTES));
    Py_RETURN_NONE;
}

static PyObject *commit(PyObject *module, PyObject *args) {
    PARSE("w*y*y*", &c.out, &c.first, &c.second);
    size_t count = c.first.len / 8;
    RUN_IF(c.out.len == LF_POINT_BYTES && holds(&c.first, count, 8) && holds(&c.second, LF_POINT_BYTES * count, 1),
           lf_commit(c.out.buf, c.first.buf, c.second.buf, count));
    Py_RETURN_NONE;
}

static PyObject *add_points(PyObject *module, PyObject *args) {
    PARSE("w*y*", &c.out, &c.first);
    RUN_IF(c.out.len == LF_POINT_BYTES && c.first.len % LF_POINT_BYTES == 0,
           lf_add_points(c.out.buf, c.first.buf, c.first.len / LF_POINT_BYTES));
    Py_RETURN_NONE;
}

#define METHOD(name) {#name, name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {
    METHOD(squares),     METHOD(shrink),      METHOD(log_norm), METHOD(scale),  METHOD(rotate), METHOD(rounded),
    METHOD(draw_public), METHOD(draw_key),    METHOD(mask),     METHOD(unmask), METHOD(fold),   METHOD(pack_key),
    METHOD(add_rows),    METHOD(interpolate), METHOD(clipped_norm), METHOD(bases), METHOD(commit),
    METHOD(add_points),  METHOD(check),       {NULL, NULL, 0, NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
