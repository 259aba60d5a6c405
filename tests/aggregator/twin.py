"""The protocol's arithmetic, written naively from `tensors.md`. It shares no code with the servers."""

import math

import numpy as np
from blake3 import blake3
from msgspec import UNSET
from msgspec.structs import replace


def total(layer, counted):
    """`counted` is a list of (receipt, deltas). Return the layer's exact total, weight and phones."""
    exact, weight, phones = 0, 0, 0
    for receipt, deltas in counted:
        for entry in receipt.layers:
            if entry.layer == layer:
                rounded = np.rint(np.nan_to_num(deltas[layer]) * np.float32(entry.multiplier)).astype(
                    np.int64
                )
                exact = exact + rounded.astype(object) * 2**entry.shift
                weight, phones = weight + entry.weight, phones + 1
    return exact, weight, phones


def check_grid(layer, clip, counted):
    """Each update must be scaled for the unit in which the total is read, or it counts as more or less."""
    for entry in (entry for receipt, _ in counted for entry in receipt.layers if entry.layer == layer):
        scaled_by = math.ldexp(entry.multiplier, entry.shift + math.frexp(clip)[1] - 40)
        wanted = entry.weight * min(1, clip / entry.norm) if entry.norm else 0
        assert math.isclose(scaled_by, wanted, rel_tol=1e-6), f"layer {layer} is scaled for another clip"


def check_version(
    manifest, before, counted, weights_of, ended=False, reverted_to=None, noised=None, failed=()
):
    """Assert that `manifest` is `before` plus exactly these updates. `weights_of(manifest, layer)` reads.

    `noised` has the hashes of a private round's totals. `failed` is what could not be computed.
    """
    record = manifest.round
    assert manifest.version == before.version + 1
    assert record.phones == len(counted) == len({(r.maker, r.phone) for r, _ in counted}), "phones counted"
    assert ended or any(outcome.applied for outcome in record.layers), "published with no layer at quorum"
    assert (record.ended, record.failed) == (ended, failed)
    assert noised or all(np.isfinite(deltas[one.layer]).all() for r, deltas in counted for one in r.layers)
    assert manifest.reverted_to == (reverted_to and reverted_to.version)
    for layer, outcome in enumerate(record.layers):
        exact, weight, phones = total(layer, counted)
        assert (outcome.phones, outcome.weight) == (phones, weight), f"layer {layer}'s phones and weight"
        has_stepped = phones >= record.quorum and f"layer {layer}" not in failed
        assert outcome.applied == (has_stepped and not reverted_to), f"layer {layer}'s quorum"
        if noised:
            assert outcome.total_hash == (noised[layer] if phones >= record.quorum else None), (
                f"layer {layer}"
            )
        elif phones:
            check_grid(layer, outcome.clip, counted)
            packed = (exact % 2**64).astype("<u8").tobytes()
            due = blake3(packed).hexdigest(), UNSET
            if phones < record.quorum and outcome.keyed_hash:  # Earlier releases' versions have none.
                keyed = " ".join([due[0], *sorted(receipt.digest for receipt, _ in counted)])
                due = None, blake3(keyed.encode()).hexdigest()
            assert (outcome.total_hash, outcome.keyed_hash) == due, f"layer {layer}'s total"
        if reverted_to:
            older = reverted_to.layers[layer]
            afresh = replace(older, state=None, steps=0, age=older.known_age or UNSET)
            assert manifest.layers[layer] == afresh, f"layer {layer} was not reverted"
            continue
        if not outcome.applied:
            assert manifest.layers[layer] == before.layers[layer], f"layer {layer} changed below quorum"
            continue
        assert manifest.layers[layer].steps == before.layers[layer].steps + 1
        assert np.isfinite(weights_of(manifest, layer)).all(), f"layer {layer} is not finite"
        if record.optimiser == "mean" and not noised:
            unit = 2.0 ** (math.frexp(outcome.clip)[1] - 40)
            mean = (exact.astype(np.float64) * (unit / weight)).astype(np.float32)
            expected = weights_of(before, layer) + np.float32(outcome.rate) * mean
            assert weights_of(manifest, layer).tobytes() == expected.tobytes(), f"layer {layer}'s weights"
