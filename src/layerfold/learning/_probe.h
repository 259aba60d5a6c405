/* An update's product with a probe's signs. probe.py says what a probe is. */

/* `runs` are rising numbers of the layer's runs of LANES values, each tensor starting a new run.
 * Bit i of `signs[k]` is set where value i of run k counts against the others. */
static double probe_layer(const Layer *layer, const uint32_t *runs, const uint32_t *signs, Py_ssize_t count) {
    double total = 0;
    Py_ssize_t k = 0, first = 0;
    for (const Tensor *tensor = layer->tensors; tensor < layer->tensors + layer->count; tensor++) {
        Py_ssize_t end = first + (tensor->size + LANES - 1) / LANES;
        for (; k < count && first <= runs[k] && runs[k] < end; k++) {
            Py_ssize_t start = (runs[k] - first) * LANES, left = tensor->size - start;
            double run = 0;
            for (int i = 0; i < LANES && i < left; i++) {
                float value = decode(tensor->data.buf, start + i, tensor->width, tensor->scale);
                run += float_of(bits_of(value) ^ (int32_t)(signs[k] >> i << 31));
            }
            total += run;
        }
        first = end;
    }
    return total;
}

static PyObject *probe(PyObject *module, PyObject *args) {
    PyObject *list;
    Py_buffer runs, signs;
    Layer layer = {0};
    double total = 0;
    if (!PyArg_ParseTuple(args, "O!y*y*", &PyList_Type, &list, &runs, &signs)) return NULL;
    int valid = (runs.len == signs.len || refuse("bad lengths")) && borrow(&layer, list);
    if (valid) total = probe_layer(&layer, runs.buf, signs.buf, runs.len / 4);
    release(&layer);
    PyBuffer_Release(&runs);
    PyBuffer_Release(&signs);
    return valid ? PyFloat_FromDouble(total) : NULL;
}
