"""JSON with one value changed."""

import json

ODD = [None, True, -1, 0, 1, 0.5, 2**31, 2**32 + 1, 2**64 - 1, 1e308, "", "U8", "F16", "product", [], {}]


def places(value):
    for key in value if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else ():
        yield value, key
        yield from places(value[key])


def mutated(data, rng):
    """One value is dropped, nudged, or replaced by an odd one or by one of its own type from elsewhere."""
    everywhere = [*places(root := json.loads(data))]
    holder, key = rng.choice(everywhere)
    old, way = holder[key], rng.random()
    if way < 0.15:
        del holder[key]
    elif way < 0.4:
        holder[key] = rng.choice(ODD)
    elif way < 0.6 and isinstance(old, int):
        holder[key] = (not old) if isinstance(old, bool) else old + rng.choice([-1, 1, old])
    else:
        holder[key] = json.loads(
            json.dumps(rng.choice([h[k] for h, k in everywhere if type(h[k]) is type(old)]))
        )
    return json.dumps(root).encode()
