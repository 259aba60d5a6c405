/* An update's product with a probe's signs. probe.py says what a probe is. */

INLINE double signed_sum(const Tensor *tensor, Py_ssize_t start, uint32_t signs) {
    const uint8_t *data = tensor->data.buf;
    if (tensor->width == PACKED && start + LANES <= tensor->size) {
        const uint8_t *group = data + start / LANES * INT4_BYTES;
        int32_t levels = 0;
#pragma GCC unroll 1
        for (int byte = 0; byte < 16; byte++) {
            int32_t low = (group[2 + byte] & 15) - 8, high = (group[2 + byte] >> 4) - 8;
            levels += (signs >> byte & 1 ? -low : low) + (signs >> (16 + byte) & 1 ? -high : high);
        }
        return (double)levels * read_bfloat16(group);
    }
    double sum = 0;
    float values[LANES];
    int count = Py_MIN(LANES, tensor->size - start);
    if (tensor->width == FACTORED) decode_factored(values, data, tensor->factors, start);
    else for (int i = 0; i < count; i++) values[i] = decode(data, start + i, tensor->width, tensor->scale);
    for (int i = 0; i < count; i++) sum += float_of(bits_of(values[i]) ^ signs >> i << 31);
    return sum;
}

/* `runs` are rising numbers of the layer's runs of LANES values, each tensor starting a new run.
 * Bit i of `signs[k]` is set where value i of run k counts against the others. */
VECTORISED static double probe_layer(const Layer *layer, const uint32_t *runs, const uint32_t *signs,
                                     Py_ssize_t count) {
    double total = 0;
    Py_ssize_t k = 0, first = 0;
    for (const Tensor *tensor = layer->tensors; tensor < layer->tensors + layer->count; tensor++) {
        Py_ssize_t end = first + (tensor->size + LANES - 1) / LANES;
        for (; k < count && first <= runs[k] && runs[k] < end; k++) {
            total += signed_sum(tensor, (runs[k] - first) * LANES, signs[k]);
        }
        first = end;
    }
    return total;
}
