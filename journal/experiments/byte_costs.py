"""Core-s a GB of each pass that a logged byte goes through, from main memory and from the cache.

python journal/experiments/byte_costs.py
"""

import os
import statistics
import time

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from xxhash import xxh3_128

from layerfold.storage.coding import isal, pieces
from layerfold.support.pages import huge_buffer

TOTAL_BYTES, STEP_BYTES, LOG_BYTES = 480 << 20, 384 << 10, 30 << 20
source, target = huge_buffer(TOTAL_BYTES), huge_buffer(TOTAL_BYTES + 16)
source[:] = target[:TOTAL_BYTES] = os.urandom(TOTAL_BYTES)
cipher = AESGCM(bytes(32))


def cost(work, step_bytes, span_bytes):
    began_s = time.thread_time()
    for start in (offset % span_bytes for offset in range(0, TOTAL_BYTES, step_bytes)):
        work(source[start:][:step_bytes], target[start:][: step_bytes + 16])
    return (time.thread_time() - began_s) * 1e9 / TOTAL_BYTES


def copy(data, into):
    into[: len(data)] = data


def code(data, into):
    rows, parity = (np.frombuffer(each, np.uint8, len(data)).reshape(3, -1) for each in (data, into))
    isal.encode(list(rows), [3, 4], list(parity[:2]))


PASSES = {
    "copy": copy,
    "XXH3": lambda data, _: xxh3_128(data).digest(),
    "BLAKE3": lambda data, _: blake3(data).digest(),
    "AES-256-GCM": lambda data, into: cipher.encrypt_into(bytes(12), data, None, into),
    "code, 3 + 2": code,
}
for name, work in PASSES.items():
    cold, hot = (min(cost(work, STEP_BYTES, span) for _ in range(3)) for span in (TOTAL_BYTES, STEP_BYTES))
    print(f"{name:12} cold {cold:.3f}, hot {hot:.3f}")

found = {strip_bytes: [] for strip_bytes in (1 << 30, 14 << 20, 7 << 20, 1280 << 10)}
for _ in range(9):
    for pieces._CACHED_BYTES, costs in found.items():
        pieces._LEAST_STRIP_BYTES = 1
        costs.append(cost(lambda data, _: pieces.cut("log", data, 3, range(5)), LOG_BYTES, TOTAL_BYTES))
for strip_bytes, costs in found.items():
    print(f"cut and hash a log, {strip_bytes >> 10} KiB at a time: {statistics.median(costs):.3f}")
