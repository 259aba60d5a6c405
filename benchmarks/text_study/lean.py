"""Training with the lean round's codes: 4 bits up and 6 bits down."""

import ml_dtypes
import numpy as np

from benchmarks.text_study.rounds import Training
from layerfold.protocol import codes
from layerfold.protocol.weights import Floats, decode_layer, encode_layer, split


class Lean(Training):
    def download(self, layer: int, flat: Floats) -> Floats:
        momentum = self.server.optimiser_states[layer].get("momentum")
        files, blobs = encode_layer(self.server.state.rounds, self.layout.layers[layer], flat, momentum)
        return decode_layer(self.layout.layers[layer], blobs[files.int6.name])

    def upload(self, deltas: dict[int, Floats], rng: np.random.Generator) -> tuple[dict[int, Floats], int]:
        size_bytes = 0
        for layer, delta in deltas.items():
            for tensor in split(self.layout.layers[layer], delta).values():
                if codes.is_worth_packing(tensor.shape):
                    sent = codes.encode_factored(tensor)
                    tensor[...] = codes.decode_int4(sent, tensor.shape)
                else:
                    tensor[...] = sent = tensor.astype(ml_dtypes.bfloat16)
                size_bytes += sent.nbytes
        return deltas, size_bytes
