"""Updates in every type that servers count, one of which the client does not write."""

import numpy as np

from layerfold.protocol import tensors, update
from layerfold.protocol.weights import split


def encode_update(layout, deltas, examples, wire="float32", report=None):
    if wire != "int8":
        return update.encode_update(layout, deltas, examples, wire, report)
    arrays, metadata = {}, {"examples": str(examples)}
    for index in sorted(deltas):
        values = np.asarray(deltas[index], np.float32)
        scale = np.abs(values).max() / np.float32(127)
        metadata[f"scale.{index}"] = f"{scale:.17e}"
        arrays |= split(layout.layers[index], np.rint(values / (scale or 1)).clip(-127, 127).astype(np.int8))
    return tensors.encode(arrays, metadata)
