"""Makes update files. The same arguments give the same bytes, so a record need not keep gigabytes of them."""

import math

import numpy as np

from tests.audit import formats

FLAWS = ["not_finite", "bad_layout", "too_many_layers", "bad_examples", "bad_format"]
# Tensors are cut from this at random places, which is much quicker than drawing them.
NOISE = np.random.default_rng(0).normal(0.2, 1, 2**21).astype(np.float32)


def make_update(
    seed, layout, max_layers, flaw=None, layers=None, lean=False, scores=None, packs=True, factors=False
):
    """Skewed to the top, so that the bottom layers often miss their quorum."""
    rng, count = np.random.default_rng(seed), len(layout["layers"])
    odds = 2.0 ** np.arange(count)
    size = max_layers + 1 if flaw == "too_many_layers" else rng.integers(1, max_layers + 1)
    tensors, metadata = {}, {"examples": "0" if flaw == "bad_examples" else str(rng.integers(1, 200))}
    metadata |= scores or {}
    for index in layers or rng.choice(count, size, replace=False, p=odds / odds.sum()):
        wire = "U8" if lean else "F32" if flaw else rng.choice(["F32", "BF16", "I8", "mixed"])
        spread = rng.choice(
            [0.0, 1e-30, 1e-6, 1e-3, 1e-2, 1e3, 1e30], p=[0.04, 0.03, 0.03, 0.4, 0.44, 0.03, 0.03]
        )
        # All of a norm in one value, at the same place for every phone, strains the sums' range most.
        spiked = rng.random() < 0.15
        for tensor in layout["layers"][index]["tensors"]:
            length = math.prod(tensor["shape"])
            values = NOISE[rng.integers(NOISE.size - length) :][:length].reshape(tensor["shape"])
            if spiked:
                values = values / 16
                values.flat[-1] = math.sqrt(length)
            kind = rng.choice(["F32", "BF16", "I8", "U8"]) if wire == "mixed" else wire
            kind = kind if packs or kind != "U8" else "F32"
            if kind == "I8":
                metadata[f"scale.{index}"] = repr(float(spread) / 40)
                tensors[tensor["name"]] = np.clip(values * 40, -128, 127).astype(np.int8)
            elif kind == "U8" and factors and rng.random() < 0.75:
                multiples = rng.choice([1, 1, 1, -1, 0.01, 300, 0], tensor["shape"][-1])
                tensors[tensor["name"]] = formats.pack_factored(values * np.float32(spread), multiples)
            elif kind == "U8":
                tensors[tensor["name"]] = formats.pack_int4(values * np.float32(spread))
            else:
                values = values * np.float32(spread)
                tensors[tensor["name"]] = formats.bfloat16_bits(values) if kind == "BF16" else values
    if flaw == "not_finite":
        victim = tensors[rng.choice(list(tensors))]
        bad = np.float32(rng.choice([np.nan, np.inf, -np.inf]))
        if lean and victim.ndim == 1:  # the first group's scale, or the last column's factor
            victim[rng.choice([[0, 1], [-2, -1]])] = bad.reshape(1).view("u1")[2:]
        elif lean:  # a group's scale
            victim[rng.integers(len(victim)), :2] = bad.reshape(1).view("u1")[2:]
        else:
            victim.flat[rng.choice([-1, rng.integers(victim.size)])] = bad
    if flaw == "bad_layout":
        tensors[layout["frozen"][0]["name"]] = np.zeros(layout["frozen"][0]["shape"], np.float32)
    body = formats.pack({str(name): tensors[name] for name in rng.permutation(list(tensors))}, metadata)
    return body[:-1] if flaw == "bad_format" else body


def make_model(rng, blocks):
    shapes = {"embedding.weight": (11, 7), "lm_head.weight": (13, 7)}
    for block, (rows, columns) in enumerate(blocks):
        shapes |= {f"blocks.{block}.weight": (rows, columns), f"blocks.{block}.bias": (rows,)}
    return formats.pack({name: rng.normal(0, 0.05, shape).astype("f4") for name, shape in shapes.items()}, {})
