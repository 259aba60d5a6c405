"""Bytes with a few changed, and JSON with one value changed."""

import copy
import json

ODD = [None, True, -1, 0, 1, 0.5, 2**31, 2**32 + 1, 2**64 - 1, 1e308, "", "U8", "F16", "product", [], {}]
SPLINTERS = [
    b'"',
    b"{",
    b"}",
    b"[",
    b",",
    b":",
    b" ",
    b"\0",
    b"\xff",
    b"\\u0000",
    b"\\ud800",
    b"0",
    b"-",
    b"e9",
    b".",
]


def mangled(data, rng):
    data = bytearray(data)
    for _ in range(rng.choice([1, 1, 2, 5])):
        at, source = rng.randrange(len(data) + 1), rng.randrange(len(data) + 1)
        piece = rng.choice([b"", rng.randbytes(1), rng.choice(SPLINTERS), data[source:][: rng.randrange(80)]])
        data[at : at + rng.choice([0, 0, 1, 1, 9])] = piece
    return bytes(data)


def places(value):
    for key in value if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else ():
        yield value, key
        yield from places(value[key])


def mutated(data, rng):
    return json.dumps(mutate(json.loads(data), rng)).encode()


def mutate(root, rng):
    """One value is dropped, nudged, or replaced by an odd one or by one of its own type from elsewhere."""
    everywhere = [*places(root)]
    holder, key = rng.choice(everywhere)
    old, way = holder[key], rng.random()
    if way < 0.15:
        del holder[key]
    elif way < 0.4:
        holder[key] = rng.choice(ODD)
    elif way < 0.6 and isinstance(old, int):
        holder[key] = (not old) if isinstance(old, bool) else old + rng.choice([-1, 1, old])
    else:
        holder[key] = copy.deepcopy(rng.choice([h[k] for h, k in everywhere if type(h[k]) is type(old)]))
    return root
