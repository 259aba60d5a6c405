"""Generated updates are real ones, and the check of a round can fail."""

import numpy as np
import pytest
import safetensors
from msgspec.structs import replace

from layerfold.protocol.messages import CountedLayer, LayerOutcome, Manifest, Profile, Receipt, RoundRecord
from layerfold.protocol.update import UpdateFormat
from layerfold.sim import shapes, totals
from layerfold.sim.phones import strangers
from layerfold.sim.phones.outcomes import Outcome, check_round, receipts_of
from layerfold.sim.phones.payloads import open_pool, write_pool

LAYOUT = shapes.layout("small")


def receipt(phone, layers=(3, 23), multiplier=1e6, shift=2):
    counted = tuple(CountedLayer(layer, 1.0, 5, multiplier, shift) for layer in layers)
    return Receipt(1, "acme", phone, phone, 12, Profile(2), counted)


@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int4"])
async def test_the_pools_short_cut_agrees_with_folding_every_body(tmp_path, wire):
    write_pool(tmp_path, LAYOUT, wire, seed=1)
    receipts = [receipt(f"p{i}", (i % 4, 23), 2.0**20 * (1 + i % 2), i % 3) for i in range(30)]
    running, naive, bodies = totals.RunningTotals(LAYOUT), {}, set()
    with open_pool(tmp_path) as source:
        for one in receipts:
            layers = [counted.layer for counted in one.layers]
            body = b"".join(part.data for part in source.assemble(one.phone, layers, 12).parts)
            assert len(safetensors.deserialize(body)) == 2 * len(LAYOUT.layers[0].tensors)
            parsed = UpdateFormat(LAYOUT, 8).parse(body)
            assert (list(parsed.layers), parsed.examples) == (layers, 12)
            running.add(one, body)
            bodies.add(body)
            for counted in one.layers:
                values = totals.sent_values(LAYOUT, body, counted.layer) * np.float32(counted.multiplier)
                naive[counted.layer] = naive.get(counted.layer, 0) + (
                    np.rint(values).astype("i8") << counted.shift
                )
        hashes = await source.total_hashes(receipts)
    assert len(bodies) == 30
    assert all(np.count_nonzero(total) > len(total) // 2 for total in naive.values())
    assert hashes == running.hashes() == {layer: totals.total_hash(total) for layer, total in naive.items()}


def published(phones=2, **changes):
    layer = replace(LayerOutcome(2, 10, True, 1.0, -39, "hash"), **changes)
    record = RoundRecord(phones, 2, "mean", (layer, LayerOutcome(0, 0, False, 1.0, -39, None)), ())
    return Manifest(
        version=1, previous=None, layout=LAYOUT, layers=(), frozen=None, learning=None, round=record
    )


def counted(phone, **changes):
    sent = Outcome(
        round=1, phone=phone, maker="acme", fate="plain", result="counted", layers=(0,), examples=12
    )
    return replace(sent, **{"receipt": receipt(phone, (0,))} | changes)


def test_an_honest_round_passes():
    others = [counted("c", receipt=None, result="stale"), counted("d", receipt=None, result="vanished")]
    assert check_round(published(), [counted("a"), counted("b"), *others], {0: "hash"}) == []


@pytest.mark.parametrize(
    ("manifest", "second", "problem"),
    [
        (published(total_hash="other"), counted("b"), "not the sum of what was sent"),
        (published(phones=3), counted("b"), "counts 3 phones"),
        (published(weight=15), counted("b"), "weight 15"),
        (published(applied=False), counted("b"), "applied=False"),
        (published(), counted("a"), "has 2 receipts"),
        (published(), counted("b", contradicted=True), "two different answers"),
        (published(), counted("b", fate="late"), "after the round was published"),
        (published(), counted("b", layers=(0, 1)), "other layers"),
        (published(), counted("b", examples=13), "another update"),
        (published(), counted("b", receipt=None, result="gave_up"), "ended with gave_up"),
    ],
)
def test_each_kind_of_miscount_is_caught(manifest, second, problem):
    assert problem in " ".join(check_round(manifest, [counted("a"), second], {0: "hash"}))


def problems(own, listed, manifest=None, invited_before=(), had_begun=False):
    others = strangers.among(receipts_of(map(counted, listed)), own, invited_before, had_begun)
    unknown_layers = {layer for one in others for layer in one.layers}
    return " ".join(check_round(manifest or published(), strangers.joined(own, others), {}, unknown_layers))


def test_only_a_phone_that_cannot_be_the_fleets_own_explains_a_count():
    mine, refused = counted("a"), counted("b", receipt=None, result="conflict")
    assert problems([mine], "ab") == ""
    assert problems([mine, refused], "ab", had_begun=True) == ""
    assert "counts 2 phones" in problems([mine], "a", had_begun=True)
    assert "counts 2 phones" in problems([mine], "aa", had_begun=True)
    assert "counts 2 phones" in problems([mine, replace(refused, result="stale")], "ab")
    assert "counts 2 phones" in problems([mine], "ab", invited_before=[("acme", "b")])
    assert "has 2 receipts" in problems([], "bb", had_begun=True)
    assert "weight 15" in problems([mine], "ab", published(weight=15))


def test_a_layer_that_no_stranger_trained_is_still_recomputed():
    assert "not the sum" in " ".join(check_round(published(), [counted("a"), counted("b")], {}, {1}))
