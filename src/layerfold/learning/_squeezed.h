/* A squeezed sum is runs of RUN values: a byte with the bits that each needs, and then that many rows of words.
 * Value i lies in column i % COLUMNS, above the earlier values of that column, so one shift serves a whole row. */
enum { COLUMNS = 8, ROWS = 32, RUN = COLUMNS * ROWS };
typedef uint32_t Row __attribute__((vector_size(4 * COLUMNS)));
typedef int32_t SignedRow __attribute__((vector_size(4 * COLUMNS)));

/* Meanwhile as many values are fetched from `ahead`, which need not be valid: this is the caller's time to spare. */
VECTORISED static Py_ssize_t squeeze_runs(const uint8_t *plain, Py_ssize_t size, uint8_t *into, int least_bits,
                                          const int32_t *ahead) {
    uint8_t *next = into;
    for (Py_ssize_t start = 0; start < size; start += RUN) {
        Row run[ROWS], seen = {0}, word = {0};
        if (size - start >= RUN) memcpy(run, plain + 4 * start, sizeof run);
        else memcpy(memset(run, 0, sizeof run), plain + 4 * start, 4 * (size - start));
        for (int row = 0; row < ROWS; row++) seen |= run[row] ^ (Row)((SignedRow)run[row] >> 31);
        uint32_t magnitudes = 0;
        for (int column = 0; column < COLUMNS; column++) magnitudes |= seen[column];
        int bits = *next++ = Py_MAX(least_bits, magnitudes ? 33 - __builtin_clz(magnitudes) : 1);
        for (int row = 0, held = 0; row < ROWS; row++) {
            Row values = run[row] & UINT32_MAX >> (32 - bits);
            __builtin_prefetch(ahead + start + row * COLUMNS, 0, 2);
            word |= values << held;
            if ((held += bits) < 32) continue;
            memcpy(next, &word, sizeof word);
            next += sizeof word, held -= 32;
            word = values >> 1 >> (bits - held - 1);
        }
    }
    return next - into;
}

/* Returns where they end, or NULL if they are malformed. */
VECTORISED static const uint8_t *unsqueeze_runs(const uint8_t *next, const uint8_t *end, uint8_t *plain,
                                                Py_ssize_t size) {
    for (Py_ssize_t start = 0; start < size; start += RUN) {
        SignedRow run[ROWS];
        int bits = next < end ? *next++ : 0;
        if (bits < 1 || bits > 32 || end - next < bits * (int)sizeof(Row)) return NULL;
        for (unsigned row = 0, at = 0; row < ROWS; row++, at += bits) {
            Row low, high;
            memcpy(&low, next + at / 32 * sizeof low, sizeof low);
            memcpy(&high, next + (at + bits - 1) / 32 * sizeof high, sizeof high);
            run[row] = (SignedRow)((low >> at % 32 | high << 1 << (31 - at % 32)) << (32 - bits)) >> (32 - bits);
        }
        next += bits * sizeof(Row);
        if (size - start >= RUN) memcpy(plain + 4 * start, run, sizeof run);
        else memcpy(plain + 4 * start, run, 4 * (size - start));
    }
    return next;
}
