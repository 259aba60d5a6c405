"""Checks updates on a thread while the main one is busy: in one native call each, or one for each layer."""

import threading
import time

import numpy as np

from layerfold.learning import fixed_point
from layerfold.protocol.update import UpdateFormat, encode_update
from layerfold.sim import shapes

layout, rng = shapes.layout("tallow"), np.random.default_rng(0)
body = encode_update(layout, {i: shapes.generate(layout.layers[i], 1e-4, rng) for i in range(4)}, 3, "int4")
layers = [fixed_point.Unscaled(*one, 1, 1.0) for one in UpdateFormat(layout, 6).parse(body).layers.items()]
WAYS = {
    "a call for each layer": lambda: [fixed_point.scale(*one) for one in layers],
    "one call": lambda: fixed_point.scale_each(layers),
}

for name, way in [*WAYS.items()] * 2:
    thread, began_s = threading.Thread(target=lambda way=way: [way() for _ in range(100)]), time.monotonic()
    thread.start()
    while thread.is_alive():
        pass
    print(f"{name}: {10 * (time.monotonic() - began_s):.1f} ms an update")
