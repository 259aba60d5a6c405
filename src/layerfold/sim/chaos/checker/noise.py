"""The noise of private rounds, written out again from `journal/privacy-accounting.md`, in Python integers."""

import bisect
import decimal
import functools
import itertools

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes


@functools.cache
def _bounds() -> list[int]:
    with decimal.localcontext(decimal.Context(prec=110)):
        sums = list(itertools.accumulate((decimal.Decimal(-x * x) / 2**16).exp() for x in range(3500)))
        return [int(each * 2**256 / sums[-1]) for each in sums]


def draw(key: bytes, count: int) -> list[int]:
    """The draws that need more than 64 bits to settle are left out: one in 2^52 does."""
    cipher = Cipher(algorithms.AES256(key), modes.CTR(bytes(16))).encryptor()

    def numbers(how_many: int, size_bytes: int = 8) -> list[int]:
        data = cipher.update(bytes(-(-how_many * size_bytes // 8) * 8))
        return [
            int.from_bytes(data[i * size_bytes : (i + 1) * size_bytes], "little") for i in range(how_many)
        ]

    values: list[int] = []
    while tries := min(2**16, count - len(values)):
        highs = [bisect.bisect(_bounds(), word << 192) << 24 for word in numbers(tries)]
        halves = numbers(tries, 4)
        sizes = [high + half % 2**24 for high, half in zip(highs, halves, strict=True)]
        going, stopped_at, trial = list(range(tries)), [0] * tries, 1
        while going:
            coins, dice = numbers(len(going)), numbers(len(going)) if trial > 1 else [0] * tries
            for index in going:
                stopped_at[index] = trial
            going = [
                index
                for index, coin, die in zip(going, coins, dice, strict=False)
                if coin < sizes[index] ** 2 - highs[index] ** 2 and die % trial == 0
            ]
            trial += 1
        for size, half, stop in zip(sizes, halves, stopped_at, strict=True):
            if stop % 2 and (size or half < 2**31):
                values.append(size if half < 2**31 else -size)
    return values
