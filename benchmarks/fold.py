"""The kernel against plain passes over the same memory: python benchmarks/fold.py

Figures are one thread's milliseconds for an update of four Tallow layers, with nothing in the cache.
"""

import json
import time

import numpy as np

from layerfold.learning import _kernel
from layerfold.protocol import codes
from layerfold.support.pages import huge_buffer

SIZE, LAYERS = 1_875_000, 24


def copies(row, count):
    rows = np.frombuffer(huge_buffer(count * row.nbytes), np.uint8, count * row.nbytes).reshape(count, -1)
    rows[:] = row.view(np.uint8).ravel()
    return rows


def best_ms(work, layers):
    def once():
        started = time.thread_time()
        work()
        return time.thread_time() - started

    return round(min(once() for _ in range(5)) / layers * 4e3, 2)


def figures(pool, scale, sums):
    sent, count = [[(row.data, SIZE, scale)] for row in pool], len(pool)

    def fold(together):
        for start in range(0, count, together):
            total = sums[start // together % LAYERS]
            _kernel.fold(total, [(each, 1000.0, 1) for each in sent[start : start + together]])

    return {
        "read": best_ms(pool.reshape(-1).view(np.uint64).max, count),
        "pass_over_sums": best_ms(lambda: np.add(sums, 1, out=sums), LAYERS),
        "measure": best_ms(lambda: [_kernel.measure(each) for each in sent], count),
        **{f"fold_{together}": best_ms(lambda n=together: fold(n), count) for together in (1, 4, 32)},
    }


def main():
    values = np.random.default_rng(0).standard_normal(SIZE, np.float32)
    sums = copies(np.zeros(SIZE, np.int32), LAYERS).view(np.int32)
    print(json.dumps({"wire": "float32"} | figures(copies(values, 96), 1.0, sums)))
    for wire, encode in ("int4", codes.encode_int4), ("factored", codes.encode_factored):
        packed = copies(encode(values.reshape(-1, 600)), 384)
        for bits in 512, 256, 0:
            if _kernel.limit_vectors(bits) == bits:
                print(json.dumps({"wire": wire, "vector_bits": bits} | figures(packed, None, sums)))


if __name__ == "__main__":
    main()
