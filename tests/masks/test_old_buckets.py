"""Bodies as phones of release 0.5.0 made them, under terms of format 1."""

import msgspec
import numpy as np
import pytest

from layerfold.masks import _native, body, scales
from layerfold.masks.terms import Round, hash_of_scales
from layerfold.migrations.old_buckets import OldOpener
from tests.kit import masked

LAYER, STEP, CLIP, NORM, WEIGHT = masked.LAYOUT.layers[0], 200.0, 3.0, 2.0, 65_536
GAINS = b"\x00\x3f" * scales.line_count(LAYER)
"""Each is a half."""


@pytest.mark.parametrize(
    ("fills", "louder", "fate"), [(False, 4, "opened"), (True, 4, "opened"), (True, 12, "too_long")]
)
def test_an_old_bucket_opens_to_its_weighted_sum_unless_it_has_wrapped(fills, louder, fate, monkeypatch):
    monkeypatch.setattr(masked, "Opener", OldOpener)
    operator = masked.Operator(parties := masked.Parties(3, ["acme"]), parties.round(bits=8, format=1))
    terms = msgspec.json.decode(operator.round.data)
    terms["layers"][0]["scales"] = hash_of_scales(GAINS)
    for portion in terms["makers"]["acme"]:
        portion |= {"phones": 20, "step": STEP / louder, "fills": fills}
    operator.round = round = Round(msgspec.json.encode(terms))
    operator.frames[0], total = (frame := round.frame(masked.LAYOUT, 0, GAINS)), 0
    for at in range(12):
        total += (delta := masked.made_up_delta(operator.rng, LAYER.size, NORM))
        plain = frame.prepare(delta, (1 if fills else NORM / CLIP) / 4 * WEIGHT / STEP * louder)
        content = body.Content([1, _native.log_norm(NORM**2), 2**26], frame, plain)
        operator.count(
            "acme", f"p{at}", old_body(round, parties.sender("acme", f"p{at}"), content, monkeypatch)
        )
    opened = operator.open(0)["acme"]
    assert [one.fate for one in opened.buckets] == [fate]
    assert fate != "opened" or np.linalg.norm(opened.total / WEIGHT - total) < 0.1 * np.linalg.norm(total)


def old_body(round, sender, content, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(body, "checksum", lambda _: b"")
        return body.encode(round, sender, {0: content})
