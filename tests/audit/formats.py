"""Tokens, safetensors files and the arithmetic, written from the manual alone."""

import base64
import functools
import json
import math
import time

import numpy as np
import xxhash
from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

F32 = np.float32
PRECISIONS = ["float32", "bfloat16", "int6"]
BUNDLES = [*PRECISIONS, "average"]
DIGESTS = {"blake3": lambda data: blake3(data).hexdigest(), "xxh3": xxhash.xxh3_128_hexdigest}
file_hash = DIGESTS["blake3"]


def file_of(layer, kind):
    """A manifest's entry. A layer with no average gives its weights."""
    return layer.get(kind) or layer[{"average": "float32"}[kind]]


def token(key, role, maker, phone=None, **other_claims):
    def part(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    header = {"alg": "EdDSA", "kid": file_hash(key.public_key().public_bytes_raw())[:16]}
    claims = {"aud": f"layerfold:{role}", "iss": maker, "exp": int(time.time()) + 86400}
    claims |= ({"sub": phone} if phone else {}) | other_claims
    signed = b".".join(part(json.dumps(piece).encode()) for piece in (header, claims))
    return (signed + b"." + part(key.sign(signed))).decode()


def voucher(key, maker, phone, phone_key):
    public = base64.urlsafe_b64encode(phone_key.public_bytes_raw()).rstrip(b"=").decode()
    return token(key, "holder", maker, phone, cnf={"jwk": {"kty": "OKP", "crv": "Ed25519", "x": public}})


@functools.lru_cache(4096)
def is_signed(key, signature, data):
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(bytes.fromhex(signature), data)
    except InvalidSignature:
        return False
    return True


def bfloat16_bits(values):
    """For finite values, whose bits cannot overflow here."""
    bits = np.ascontiguousarray(values, F32).view("<u4")
    return ((bits + 0x7FFF + ((bits >> 16) & 1)) >> 16).astype("<u2")


def pack(tensors, metadata):
    """A safetensors file with no padding. A uint16 array stands for bfloat16."""
    header, data = {"__metadata__": metadata}, b""
    for name, array in tensors.items():
        dtype = {"float32": "F32", "uint16": "BF16", "int8": "I8", "uint8": "U8"}[array.dtype.name]
        span = [len(data), len(data) + array.nbytes]
        header[name] = {"dtype": dtype, "shape": list(array.shape), "data_offsets": span}
        data += array.tobytes()
    text = json.dumps(header).encode()
    return len(text).to_bytes(8, "little") + text + data


def unpack(data):
    start = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(data[8:start])
    metadata, tensors = header.pop("__metadata__", {}), {}
    for name, entry in header.items():
        low, high = entry["data_offsets"]
        dtype = {"F32": "<f4", "BF16": "<u2", "I8": "i1", "U8": "u1"}[entry["dtype"]]
        tensors[name] = np.frombuffer(data[start + low : start + high], dtype).reshape(entry["shape"])
    return tensors, metadata


def widen(array, scale=None):
    if array.dtype == np.uint16:
        return (array.astype("<u4") << 16).view(F32)
    if array.dtype == np.int8:
        return array.astype(F32) * F32(float(scale))
    return array


def groups(values, size):
    """The last group is filled up with its own last value."""
    return np.pad(values.ravel(), (0, -values.size % size), "edge").reshape(-1, size)


def pack_int4(values):
    x = groups(values, 32)
    high, low = np.maximum(x.max(axis=1), 0), np.maximum(-x.min(axis=1), 0)
    least = np.maximum(np.maximum(high, low) / F32(8), np.minimum(high, low) / F32(7.5))
    bits = ((least.view("<u4") + 0xFFFF) >> 16).astype("<u2") | (high >= low).astype("<u2") << 15
    scale = widen(bits)[:, None]
    codes = np.minimum(15, np.floor(x / np.where(scale == 0, 1, scale) + 8.5)).astype("u1")
    return np.hstack([bits[:, None].view("u1"), codes[:, :16] | codes[:, 16:] << 4])


def pack_factored(values, multiples):
    """Each column's factor is its root mean square times its multiple, as servers take any."""
    columns = values.reshape(-1, values.shape[-1])
    bits = bfloat16_bits(np.sqrt((columns.astype(np.float64) ** 2).mean(axis=0)) * multiples)
    rows = pack_int4(columns / np.where(widen(bits) == 0, F32(1), widen(bits)))
    return np.concatenate([rows.ravel(), bits.view("u1")])


def unpack_rows(rows, shape):
    """A packed tensor of any kind. Its own shape tells which."""
    if rows.ndim == 1:
        plain, factors = np.split(rows, [-2 * shape[-1]])
        with np.errstate(invalid="ignore"):
            return unpack_rows(plain.reshape(-1, 18), shape) * widen(factors.copy().view("<u2"))
    if rows.shape[1] == 18:
        codes = np.hstack([rows[:, 2:] & 15, rows[:, 2:] >> 4])
        with np.errstate(invalid="ignore"):  # a private round counts updates with infinite scales
            values = (codes.astype(F32) - 8) * widen(rows[:, :2].copy().view("<u2"))
    else:
        step, least = np.hsplit(widen(rows[:, :4].copy().view("<u2")), 2)
        top = rows[:, 4:] >> 6
        codes = np.hstack([rows[:, 4:] & 63, top[:, :16] + 4 * top[:, 16:32] + 16 * top[:, 32:]])
        values = least + codes * step
    return values.ravel()[: math.prod(shape)].reshape(shape)


def arrays_of(layer, content, scale=None):
    """A layer's tensors as float32, from an update or a weights file."""
    tensors = unpack(content)[0]
    stored = [(tensors[tensor["name"]], tensor["shape"]) for tensor in layer["tensors"]]
    return [unpack_rows(t, shape) if t.dtype == np.uint8 else widen(t, scale) for t, shape in stored]


def flat(arrays):
    return np.concatenate([array.ravel() for array in arrays])


def norm(arrays):
    result = 0.0
    for array in arrays:
        squares = np.pad(array.ravel().astype(np.float64) ** 2, (0, -array.size % 32))
        result += (
            squares.reshape(-1, 32).cumsum(axis=0)[-1].cumsum()[-1]
        )  # cumsum adds in order; sum does not
    return math.sqrt(result)


def exponent(x):
    return math.frexp(x)[1]


def typical(values):
    sample = np.abs(values[np.arange(127) * 2654435761 % len(values)])
    sample = np.sort(sample[sample != 0])
    return float(sample[len(sample) // 2]) if len(sample) else 0.0


def scaling(length, count, weight, clip, typical=0.0, grid=None):
    """The factor, multiplier and shift for a layer of `count` values whose norm is `length`."""
    if length == 0:
        return 0.0, 0.0, 0
    unit = exponent(clip) - 40
    factor = weight * min(1.0, clip / length)
    e = max(unit, exponent(factor * length / math.sqrt(count)) - 15)
    if typical and grid is not None:
        e = max(e, min(grid, exponent(factor * typical) - 2))
    return factor, float(F32(factor * 2.0**-e)), e - unit


def term(values, multiplier, shift):
    return np.rint(values * F32(multiplier)).astype(np.int64) << shift


def by_strips(layer, values, change):
    """A layer's values, with `change` applied to each strip that is not all zeros."""
    shapes = [tensor["shape"] for tensor in layer["tensors"]]
    pieces = np.split(values, np.cumsum([math.prod(shape) for shape in shapes])[:-1])
    changed = []
    for piece, shape in zip(pieces, shapes, strict=True):
        x = piece.reshape(next((size for size in shape if size > 1), 1), -1)
        tall = x.shape[0] > x.shape[1]
        x = x.T if tall else x
        x = np.concatenate([change(s) if s.any() else s for s in np.array_split(x, math.ceil(len(x) / 512))])
        changed.append(x.T if tall else x)
    return flat(changed)


def orthogonalise(strip, evens_out):
    squares, q = (strip.astype(np.float64) ** 2).sum(axis=0), F32(1)
    if evens_out and len(strip) > 1:
        q = np.sqrt(squares / squares.mean() + 0.01).astype(F32)
    strip = strip / q
    strip = strip / F32(np.linalg.norm(strip.astype(np.float64)))
    if len(strip) == 1:
        return strip * F32(0.25)
    for _ in range(5):
        a = strip @ strip.T
        strip = 3.4445 * strip + (-4.7750 * a + 2.0315 * a @ a) @ strip
    return strip / q * (np.linalg.norm(strip) / np.linalg.norm(strip / q))


def cut_momentum(layer, momentum, mean):
    def cut(places):
        m, g = momentum[places].astype(np.float64), mean[places].astype(np.float64)
        m[(g == 0).all(axis=1), :] = m[:, (g == 0).all(axis=0)] = 0
        most, length = 4 * np.linalg.norm(g), np.linalg.norm(m)
        return (m * most / length if length > most else m).astype(F32)

    return by_strips(layer, np.arange(1, len(mean) + 1), lambda numbers: cut(numbers - 1))


def whiten(layer, ahead, noise, sides):
    """The whitened step. `sides` has each matrix's L and R by its tensor's name, and gets the next ones."""

    def inverse(covariance):
        size = len(covariance)
        return np.linalg.inv(covariance + 0.05 * (covariance.trace() / size or 1) * np.eye(size))

    steps, first = [], 0
    for tensor in layer["tensors"]:
        count, rows = math.prod(tensor["shape"]), next((size for size in tensor["shape"] if size > 1), 1)
        x, n = (
            each[first : first + count].astype(np.float64).reshape(rows, count // rows)
            for each in (ahead, noise)
        )
        first, tall = first + count, x.shape[0] > x.shape[1]
        x, n = (x.T, n.T) if tall else (x, n)
        r, c = x.shape
        if r > 1:
            left, right = sides.get(tensor["name"], (np.zeros((r, r)), np.zeros((c, c))))
            s = n.T @ inverse(left) @ n
            right = 0.95 * right + 0.05 * c * s / (s.trace() or 1)
            s = n @ inverse(right) @ n.T
            left = 0.95 * left + 0.05 * r * s / (s.trace() or 1)
            sides[tensor["name"]] = left, right
            x = inverse(left) @ x @ inverse(right) * x.any(axis=0) * x.any(axis=1)[:, None]
        x = x * (2.7 * math.sqrt(r) if r > 1 else 0.75) / (np.linalg.norm(x) or 1)
        steps.append((x.T if tall else x).astype(F32))
    return flat(steps)


def muon(layer, mean, state, steps, w):
    plain = min(0.2, max(0.05, 10 / steps))
    b, c = (1 - w) * plain + w * min(0.2, max(0.01, 5 / steps)), (1 - w) * plain + w * 0.25
    m = (1 - b) * state.get("m", 0) + b * mean
    u, sides = (1 - c) * m + c * mean, dict(state.get("sides", {})) if w else {}
    d = (1 - w) * by_strips(layer, u, lambda strip: orthogonalise(strip, steps > 50))
    if w:
        d = d + w * whiten(layer, u, mean - state.get("m", 0), sides)
    return d, {"m": m, "sides": sides}


def direction(optimiser, layer, mean, state, steps, damping=1, shrinking=1, rising=1, whitening=0):
    """The optimiser's D, and its next state."""
    state = state | {
        name: state[name] * shrinking**power for name, power in (("m", 1), ("v", 2)) if name in state
    }
    is_muon = (optimiser, layer["kind"]) == ("muon", "block")
    if is_muon and "m" in state:
        state = state | {"m": cut_momentum(layer, state["m"], mean)}
    mean = mean * F32(damping)
    if optimiser == "mean":
        return mean, {}
    if is_muon:
        return muon(layer, mean, state, steps, whitening)
    m = 0.9 * state.get("m", 0) + 0.1 * mean
    if optimiser == "momentum":
        return 0.9 * m + 0.1 * mean, {"m": m}
    v = state.get("v", 0)
    if rising > 1 and np.any(v):
        grown = np.square(mean, dtype=float).sum() * (1 - 0.99 ** (steps - 1)) / v.sum(dtype=float)
        v = v * min(max(float(grown), 1), rising**2)
    v = 0.99 * v + 0.01 * mean * mean
    spread = np.sqrt(v / (1 - 0.99**steps))
    ratio = (m / (1 - 0.9**steps)) / (spread + 0.03 * spread.mean() + 1e-15)
    return np.clip(ratio, -3, 3), {"m": m, "v": v}
