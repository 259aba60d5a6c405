"""Ways to run Muon's five Newton-Schulz steps: their time, and their error against float64.

OPENBLAS_NUM_THREADS=1 python journal/experiments/newton_schulz.py
"""

import time

import numpy as np

from layerfold.learning import optimiser

A, B, C = 3.4445, -4.7750, 2.0315


def direct(x):
    for _ in range(5):
        gram = x @ x.T
        x = A * x + (B * gram + C * (gram @ gram.T)) @ x
    return x


def on_gram(*runs):
    """Each run takes that many steps on the Gram matrix, and then touches the wide one once."""

    def iterate(x):
        for steps in runs:
            gram, product = x @ x.T, None
            for left in reversed(range(steps)):
                factor = B * gram + C * (gram @ gram.T)
                factor.flat[:: len(x) + 1] += A
                product = factor if product is None else factor @ product
                if left:
                    gram = factor @ gram @ factor.T
            x = product @ x
        return x

    return iterate


def by_eigenvalues(x, gram_type=np.float32):
    held = x.astype(gram_type, copy=False)
    values, vectors = np.linalg.eigh(held @ held.T)
    gain = np.ones_like(values)
    for _ in range(5):
        factor = A + B * values + C * values**2
        gain, values = gain * factor, values * factor**2
    half = (vectors * np.sqrt(gain)).astype(np.float32)
    return half @ half.T @ x


def shipped(x):
    optimiser._orthogonalise(result := x.copy())
    return result


WAYS = {
    "direct": direct,
    "2+3": on_gram(2, 3),
    "3+2": on_gram(3, 2),
    "1+4": on_gram(1, 4),
    "5": on_gram(5),
    "eigh": by_eigenvalues,
    "eigh64": lambda x: by_eigenvalues(x, np.float64),
    "shipped": shipped,
}


def matrices(rows, columns, rng):
    left, right = (np.linalg.qr(rng.standard_normal((side, rows)))[0] for side in (rows, columns))
    ranks = np.arange(1, rows + 1)
    for values in (
        np.ones(rows),
        1 / ranks,
        np.geomspace(1, 1e-8, rows),
        *(np.where(ranks <= rank, 1, floor) for rank in (1, 8) for floor in (0, 1e-4, 1e-3, 1e-2)),
    ):
        yield left * values @ right.T
    yield np.ones((rows, columns))
    yield 1 + 0.01 * rng.standard_normal((rows, columns))


if __name__ == "__main__":
    for shape in (392, 392), (392, 1176), (392, 1600), (512, 2048), (416, 1248), (416, 5000):
        cases = [
            (x / np.linalg.norm(x)).astype(np.float32) for x in matrices(*shape, np.random.default_rng(0))
        ]
        exact = [direct(x.astype(np.float64)) for x in cases]
        for name, way in WAYS.items():
            errors, seconds = [], []
            for x, wanted in zip(cases, exact, strict=True):
                began = time.thread_time()
                got = way(x)
                seconds.append(time.thread_time() - began)
                errors.append(np.linalg.norm(got - wanted) / np.linalg.norm(wanted))
            print(shape, f"{name:10} {np.median(seconds) * 1e3:6.1f} ms, worst error {max(errors):.1e}")
