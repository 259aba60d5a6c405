"""How far upload codes turn Muon's step.

python -m journal.experiments.muon_error MODEL TEXT BLOCK PHONES WINDOWS

For each matrix it prints the squared error of the phones' sum, and then of Muon's direction, in per cent.
"""

import sys

import numpy as np
import torch
from benchmarks.text_study import corpora, subjects
from benchmarks.text_study.gradients import Gradients

from layerfold.learning.optimiser import _orthogonalise
from layerfold.protocol import codes
from layerfold.protocol.weights import split

EVEN = np.arange(-8, 8, dtype=np.float32)
UNEVEN = np.float32([-127, -104, -83, -65, -49, -35, -22, -10, 1, 13, 25, 38, 53, 69, 89, 113])
"""The levels of llama.cpp's IQ4_NL."""
NEAR = (0.9, 0.95, 1, 1.05, 1.1)


def int4(x):
    return codes.decode_int4(codes.encode_int4(x), x.shape)


def searched(x, levels, stretches, size=32, stakes=1.0):
    groups, stakes = x.reshape(-1, size), np.broadcast_to(stakes, x.shape).reshape(-1, size)
    peak, tries = np.take_along_axis(groups, np.abs(groups).argmax(1, keepdims=True), 1), []
    for stretch in stretches:
        scale = np.where(peak, peak, 1) / (levels[0] * stretch)
        got = levels[np.searchsorted((levels[1:] + levels[:-1]) / 2, groups / scale)]
        if stretches == NEAR:
            scale = (got * groups).sum(1, keepdims=True) / np.maximum(1, (got * got).sum(1, keepdims=True))
        tries.append(got * scale)
    best = np.argmin([((each - groups) ** 2 * stakes).sum(1) for each in tries], 0)
    return np.stack(tries)[best, np.arange(len(groups))].reshape(x.shape)


def sizes(x):
    return np.sqrt((x * x).mean(0)) + np.float32(1e-30)


def in_powers_of_two(x):
    factors = 2 ** np.log2(sizes(x)).round()
    return int4(x / factors) * factors


CODES = {
    "int4": int4,
    "search": lambda x: searched(x, EVEN, NEAR),
    "uneven": lambda x: searched(x, UNEVEN, NEAR),
    "groups of 16": lambda x: searched(x, EVEN, (1,), 16),
    "transposed": lambda x: int4(x.T).T,
    "clipped": lambda x: searched(x, EVEN, (0.94, 1, 1.1, 1.25, 1.5, 2, 3), stakes=1 / sizes(x)),
    "powers of 2": in_powers_of_two,
    "factored": lambda x: codes.decode_int4(codes.encode_factored(x), x.shape),
}


def muon(matrix):
    matrix = np.array(matrix, np.float32)
    wide = matrix.T if len(matrix) > matrix.shape[1] else matrix
    for strip in np.array_split(wide, -(-len(wide) // 512)):
        _orthogonalise(strip)
    return matrix


def per_cent(got, exact):
    return 100 * ((got - exact) ** 2).sum() / (exact**2).sum()


if __name__ == "__main__":
    torch.set_num_threads(1)
    (model, text), (block, phones, windows) = sys.argv[1:3], map(int, sys.argv[3:])
    subject, rng, sent = subjects.load(model), np.random.default_rng(0), []
    gradients, texts = Gradients(subject), [subjects.tokens(model, each)[0] for each in corpora.TEXTS[text]]
    for phone in range(phones):
        tokens = torch.from_numpy(subjects.windows(texts[phone % len(texts)], windows, 32, rng))
        (deltas,) = gradients.deltas(tokens, [[block]], 1.0)
        sent.append(split(subject.layout.layers[block], deltas[block]))
    for name in (name for name, tensor in sent[0].items() if tensor.ndim == 2):
        exact = sum(each[name] for each in sent)
        for label, code in CODES.items():
            got = sum(code(each[name]) for each in sent)
            print(f"{name}, {label}: {per_cent(got, exact):.2f}, {per_cent(muon(got), muon(exact)):.1f}")
