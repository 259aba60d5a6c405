"""A masked body has one length, whichever scores its phone has."""

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.masks import body
from layerfold.masks.terms import PARTS, Round
from layerfold.protocol.reasons import Refusal
from tests.kit.masked import LAYOUT, Parties


def bodies(parties, round):
    """One for each report that the round allows, and for none."""
    delta = np.ones(LAYOUT.layers[0].size, "f4")
    layer = {0: body.of_delta(round, "acme", 0, round.frame(LAYOUT, 0), delta)}
    sender = parties.sender("acme", "p")
    for report in range(round.fullest_report + 1):
        scores = body.of_report({part: (1, 0, 0) for part in PARTS if report & part})
        yield body.encode(round, sender, layer | scores)


@pytest.mark.parametrize("holders", [1, 4, 9])
@pytest.mark.parametrize("compared", [(), ("v5", "v6")])
def test_every_report_gives_one_length_that_servers_take(holders, compared):
    parties = Parties(holders)
    round = parties.round(pads=True, compared=compared)
    made = list(bodies(parties, round))
    assert len({len(data) for data in made}) == 1 and len(made[0]) <= body.most_bytes(round)
    for data in made:
        body.check(round, data, "acme", "p", parties.makers, parties.pins)


def test_servers_take_an_older_apps_body_without_padding_and_no_third_length(monkeypatch):
    parties = Parties()
    round = parties.round(pads=True)
    padded = next(bodies(parties, round))
    with monkeypatch.context() as older:
        older.setattr(body, "lacking_bytes", lambda *_: 0)
        bare = next(bodies(parties, round))
    assert len(bare) + 64 < len(padded)
    body.check(round, bare, "acme", "p", parties.makers, parties.pins)
    for wrong in bare + bytes(64), padded + bytes(64):
        with pytest.raises(Refusal, match="its slots take"):
            body.parse(round, wrong)


def test_a_phone_does_not_pad_for_older_servers():
    parties = Parties()
    older = Round.of(replace(parties.round().terms, pads=False))
    assert body.lacking_bytes(older, [0]) == 0
