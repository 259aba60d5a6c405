"""The masks' arithmetic as its header states it, slowly, with whole numbers and matrices."""

import decimal
import functools

import numpy as np

Q, N, ROOT, FIELD = 8_380_417, 1024, 1_028_169, 2**61 - 1


@functools.cache
def tails(variance):
    with decimal.localcontext(decimal.Context(prec=50)):
        odds = [(decimal.Decimal(-k * k) / decimal.Decimal(2 * variance)).exp() for k in range(150)]
        return [int(2 * sum(odds[k + 1 :]) / (2 * sum(odds) - 1) * 2**63) for k in range(100)]


def gaussians(random, variance):
    draws = np.frombuffer(random, "<u8")
    sizes = (draws[:, None] >> 1 < np.array(tails(variance), np.uint64)).sum(axis=1)
    return np.where(draws & 1, -sizes, sizes)


@functools.cache
def _from_values():
    """Row i of a tile has the values at ROOT ^ (2 * i with its bits reversed + 1)."""
    powers = np.array([pow(ROOT, k, Q) for k in range(2 * N)])
    odd = np.array([2 * int(f"{i:010b}"[::-1], 2) + 1 for i in range(N)])
    return powers[-np.outer(np.arange(N), odd) % (2 * N)] * pow(N, -1, Q) % Q


def times(public_values, key):
    tiles = []
    for tile in np.reshape(public_values, (-1, N, 16)).astype(np.int64):
        wholes = [np.append(np.convolve(a, np.int64(key) % Q), 0) for a in (_from_values() @ tile % Q).T]
        tiles.append(np.transpose([whole[:N] - whole[N:] for whole in wholes]) % Q)
    return np.ravel(tiles)


def packed(codes, bits):
    planes = np.reshape(codes, (-1, 1, 32, 16)) >> np.arange(bits)[:, None, None] & 1
    return (planes << np.arange(32)[:, None]).sum(axis=2).astype("<u4").tobytes()


def unpacked(data, bits):
    planes = (
        np.frombuffer(data, "<u4").astype(np.int64).reshape(-1, bits, 1, 16) >> np.arange(32)[:, None] & 1
    )
    return (planes << np.arange(bits)[:, None, None]).sum(axis=1).ravel()


def mask(plain, public_values, key, random, bits):
    whole = (times(public_values, key)[: len(plain)] + gaussians(random, 40.5) + plain) % Q
    return packed(((whole << bits) + Q // 2) // Q % 2**bits, bits)


def unmask(total, public_values, key, bits):
    lifted = (unpacked(total, bits) * Q + 2 ** (bits - 1)) >> bits
    return (lifted - times(public_values, key)[: len(lifted)] + Q // 2) % Q - Q // 2


def rotate(values, signs):
    h = functools.reduce(np.kron, [np.array([[1, 1], [1, -1]])] * 6) / 8
    first, second = (1 - 2 * unpacked(signs, 1)).reshape(2, -1)
    across = np.einsum("ai,bj,ijc->abc", h, h, (values * first).reshape(64, 64, -1), optimize=True).ravel()
    return (h @ (across * second).reshape(-1, 64, 64) @ h).ravel()


def interpolate(known, at):
    def weight(point):
        factors = [(at - other) * pow(point - other, -1, FIELD) for other in known if other != point]
        return functools.reduce(int.__mul__, factors, 1)

    columns = zip(
        *([weight(point) * (int(x) & FIELD) for x in row] for point, row in known.items()), strict=True
    )
    return [sum(column) % FIELD for column in columns]
