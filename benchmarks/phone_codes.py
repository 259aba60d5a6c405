"""Times a phone's codes and hashes in Python: python benchmarks/phone_codes.py [SHAPE...]

A download is 24 layers and an upload 4, on one thread, with no network.
"""

import json
import sys
import timeit

import numpy as np
from xxhash import xxh3_128

from layerfold.protocol import names, weights
from layerfold.protocol.update import encode_update
from layerfold.sim import shapes


def in_python(layout, file, deltas, wire):
    body = encode_update(layout, deltas, 1, wire)
    steps = {
        "hash a download": lambda: [names.digest(file) for _ in range(24)],
        "decode": lambda: [weights.decode_tensors(layout.layers[0], file) for _ in range(24)],
        "encode": lambda: encode_update(layout, deltas, 1, wire),
        "hash an upload": lambda: xxh3_128(body).digest(),
    }
    for step, call in steps.items():
        ms = [round(1000 * seconds, 1) for seconds in timeit.repeat(call, number=1, repeat=3)]
        yield {"step": step, "first_ms": ms[0], "best_ms": min(ms)}


def main():
    for shape in sys.argv[1:] or ["small", "tallow", "large"]:
        layout, rng = shapes.layout(shape), np.random.default_rng(0)
        layer, deltas = layout.layers[0], {i: shapes.generate(layout.layers[i], 1e-3, rng) for i in range(4)}
        files, data = weights.encode_layer(1, layer, shapes.generate(layer, 0.02, rng))
        for precision, wire in ("float32", "float32"), ("int6", "int4"), ("int6", "factored"):
            file = data[files.file(precision).name]
            for row in in_python(layout, file, deltas, wire):
                print(json.dumps({"model": shape, "wire": wire} | row))


if __name__ == "__main__":
    main()
