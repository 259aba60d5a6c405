"""Takes each change out of the masks' C alone, and times all builds in turns."""

import ctypes
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from tests.kit.masked import native_sources

VARIANTS = {
    "as it is": [],
    "no prefetch": [("__builtin_prefetch((const void *)((uintptr_t)base + bytes));", "")],
    "Q as a constant": [("quotient * ring->modulus", "quotient * Q")],
    "a product by %": [
        (
            "return (int32_t)((uint32_t)x * (uint32_t)factor - quotient * ring->modulus);",
            "return (int64_t)x * factor % Q;",
        )
    ],
    "masks that the compiler sees": [("volatile int top = 31", "int top = 31")],
    "256-bit vectors": [('"avx512f", "avx2"', '"avx2"')],
    "128-bit vectors": [('__attribute__((target_clones("avx512f", "avx2", "default")))', "")],
}
COUNT, scratch = 1_875_968, tempfile.TemporaryDirectory()
folder = Path(scratch.name)


def built(number, changes):
    native = native_sources()[0].parent
    for path in *native.iterdir(), native / "../_vector.h":
        text = path.read_text().replace("../", "")
        for old, new in changes:
            text = text.replace(old, new)
        (folder / path.name).write_text(text)
    flags = ["-O3", "-fwrapv", "-ffp-contract=off", "-shared", "-fPIC", "-o", folder / f"{number}.so"]
    subprocess.run(["gcc", *flags, *folder.glob("*.c")], check=True)
    return ctypes.CDLL(folder / f"{number}.so")


def aligned(size):
    room = np.frombuffer(np.random.bytes(size + 64), "u1").copy()
    return ctypes.c_void_p(room.ctypes.data + -room.ctypes.data % 64), room


kept = [aligned(size) for size in (90_000, 4 * COUNT + 65_536, 4 * COUNT, 8 * COUNT, COUNT, 216 * COUNT)]
(ring, a, plain, random, codes, cells), count = (each for each, _ in kept), ctypes.c_size_t(COUNT)
values = np.random.randn(COUNT).astype("f4")
libraries, found = (
    {name: built(*each) for name, each in zip(VARIANTS, enumerate(VARIANTS.values()), strict=True)},
    defaultdict(list),
)
for _ in range(31):
    for name, c in libraries.items():
        c.lf_set_key(ring, random)
        cell = ctypes.c_void_p(cells.value + np.random.randint(216) * COUNT)
        for what, call, arguments in (
            ("open", c.lf_open, (ring, plain, codes, a, count, 8)),
            ("mask", c.lf_mask, (ring, codes, plain, a, random, count, 8)),
            ("fold", c.lf_fold, (cell, codes, count, 8)),
            ("rotate", c.lf_rotate, (values.ctypes, random, count)),
        ):
            began_s = time.thread_time()
            call(*arguments)
            found[name, what].append((time.thread_time() - began_s) * 1e3)
for name in VARIANTS:
    each = {what: sorted(times) for (own, what), times in found.items() if own == name}
    print(
        name,
        *(f"| {what} {statistics.median(t):.3f} ({t[0]:.3f} to {t[-1]:.2f})" for what, t in each.items()),
    )
