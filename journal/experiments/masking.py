"""Measures the parts of secure aggregation: `python -m journal.experiments.masking`."""

import math
import timeit

import numpy as np
import torch
from benchmarks.text_study import corpora, subjects
from benchmarks.text_study.gradients import Gradients
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

VALUES, BLOCK, LAYER, PHONES = 1_875_000, 1 << 16, 20, 2496
torch.set_num_threads(1)
total, zeros, mask = np.zeros(VALUES, np.uint16), bytes(2 * BLOCK), np.empty(BLOCK + 8, np.uint16)


def add_mask():
    cipher = Cipher(algorithms.AES128(bytes(16)), modes.CTR(bytes(16))).encryptor()
    for start in range(0, VALUES, BLOCK):
        cipher.update_into(zeros, mask.data.cast("B"))
        total[start : start + BLOCK] += mask[: min(BLOCK, VALUES - start)]


mine, theirs = X25519PrivateKey.generate(), X25519PrivateKey.generate().public_key()
print("a 16-bit mask over one layer, ms:", min(timeit.repeat(add_mask, number=20)) * 50)
print("one key agreement, ms:", min(timeit.repeat(lambda: mine.exchange(theirs), number=1000)))

gradients, rng, summed, norms = Gradients(subjects.load("standin")), np.random.default_rng(0), 0, []
texts = [subjects.tokens("standin", source)[0] for source in corpora.TEXTS["first"]]
for batch in range(PHONES // 16):
    tokens = torch.from_numpy(subjects.windows(texts[batch % len(texts)], 16, 32, rng))
    for deltas in gradients.deltas(tokens, [[LAYER]] * 16, 0.001):
        in_steps = deltas[LAYER] / deltas[LAYER].std()
        rounded = np.floor(in_steps + rng.random(len(in_steps), np.float32))
        summed += rounded
        norms.append(np.linalg.norm(rounded) / np.linalg.norm(in_steps))
print("rounding to steps of an update's own deviation makes it longer by", np.mean(norms))
for share in (99, 99.99, 100):
    print(f"bits for {share}% of the sum's values:", math.log2(2 * np.percentile(abs(summed), share)))
