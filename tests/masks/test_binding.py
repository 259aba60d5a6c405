"""Nothing that the operator tells one phone alone changes what that phone adds to a sum."""

import msgspec
import numpy as np
import pytest
import torch
from msgspec.structs import replace

from layerfold.client.masking import Masking, bound
from layerfold.client.training import Trainer
from layerfold.errors import LayerfoldError
from layerfold.masks import body
from layerfold.masks.terms import NotMasked
from layerfold.protocol import tickets
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Compare, Invitation, Profile, SignedKit, VersionRef
from layerfold.protocol.privacy import Bound
from layerfold.protocol.recipe import Recipe, RecipeSettings
from layerfold.protocol.scores import BASE, Score
from layerfold.protocol.settings import RoundSettings, check_reachable
from tests.kit.masked import Parties

LAYOUT = Layout(tuple(Layer(str(at), (TensorSpec(f"{at}.weight", (8, 8)),)) for at in range(2)))
PARTIES, PROFILE = Parties(3, ["acme"]), Profile(1)
REFS = VersionRef(5, "v5", ""), VersionRef(6, "v6", "")
SENDER = PARTIES.sender("acme", "p")
MASKING = Masking(PARTIES.pins, SENDER.key, SENDER.voucher)


def terms():
    round = PARTIES.round(layout=LAYOUT, compared=("v5", "v6"), compared_precision="bfloat16")
    portions = zip(round.terms.makers["acme"], (1e-3, 1e3), strict=True)
    return round.of(
        replace(round.terms, makers={"acme": [replace(one, usual_norm=n) for one, n in portions]})
    )


def ticket(profile=PROFILE):
    return tickets.issue(tickets.Ticket(7, "acme", "p", "", profile), bytes(32))


ROUND = terms()
HONEST = Invitation(ticket(), 7, REFS[1], 60, [0, 8], 2, "", compare=Compare(REFS, "bfloat16"))
REFUSED = {"round": 8, "base": REFS[0], "private_layers": (0,), "budget": Bound(1, 1e-7)}
HARMLESS = {
    "ticket": ticket(Profile(1, 0, 7)),
    "deadline_s": 0,
    "prices": [1, 0],
    "max_layers": 1,
    "files_url": "https://other",
    "servers": ("https://other",),
    "homes": ("https://other",),
    "files_suffix": ".other",
    "recipe": Recipe(rate=1e-30, steps=1, window=2, importance=False),
    "next_check_in_s": 9,
    "compare": Compare(REFS, "float32"),
    "usual_norms": (1e9, 1e-9),
    "sealed_url": "http://other",
    "part_bytes": 1,
    "counted_in": {"other": Bound(1, 1e-7)},
    "kit": SignedKit(
        "other", 1
    ),  # The library, which alone uses it, refuses this: tests/phone/test_masks.py.
    "terms": "the name of the file that `accept` is given",
}


def contents(invitation, monkeypatch):
    """All that the phone masks and shares."""
    module = torch.nn.Sequential(*(torch.nn.Linear(8, 8, bias=False) for _ in range(2)))
    trainer = Trainer(module, LAYOUT, lambda text: sum((one.weight * text).sum() for one in module))
    trainer.load({f"{at}.weight": np.zeros((8, 8), "f4") for at in range(2)})
    round = MASKING.accept(invitation, ROUND.data, "one", ROUND.date_s)
    followed, batches = bound(invitation, round), [torch.arange(64.0).reshape(8, 8), torch.ones(8, 8)]
    deltas = trainer.follow(followed, PROFILE, batches, np.random.default_rng(0))
    report = {BASE: Score(3, 0, 0), 5: Score(len(followed.compare.precision), 0, 0), 6: Score(1, 0, 0)}
    monkeypatch.setattr(body, "encode", lambda _, sender, given: (sender, given))
    sender, given = MASKING.encode(invitation, round, LAYOUT, deltas, 2, report)
    return sender, {slot: (one.figures, one.frame and one.plain.tobytes()) for slot, one in given.items()}


@pytest.mark.parametrize("field", [field.name for field in msgspec.structs.fields(Invitation)])
def test_each_field_of_an_invitation_is_held_to_the_terms_or_changes_nothing(field, monkeypatch):
    honest = replace(HONEST, terms="terms")
    changed = replace(honest, **{field: (REFUSED | HARMLESS)[field]})
    if field in REFUSED:
        with pytest.raises(NotMasked):
            contents(changed, monkeypatch)
    else:
        assert contents(changed, monkeypatch) == contents(honest, monkeypatch)


def test_an_invitation_can_ask_for_fewer_layers_than_the_terms_allow_and_never_for_more():
    asked = [bound(replace(HONEST, max_layers=most), ROUND).max_layers for most in (1, 999)]
    assert asked == [1, ROUND.terms.most_layers]


def test_a_delta_of_zeros_is_left_out_since_it_would_hide_nobody():
    def slots(*values):
        deltas = {at: np.full(64, value, "f4") for at, value in enumerate(values)}
        return body.parse(ROUND, MASKING.encode(HONEST, ROUND, LAYOUT, deltas, 1, {})).head.slots

    assert slots(1e-30, 1) == (1,)
    with pytest.raises(LayerfoldError, match="all zeros"):
        slots(0, 0)


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"learning": LearningSettings(weights="examples")}, "count alike"),
        ({"recipe": RecipeSettings(rate=1e-9)}, "rate"),
    ],
)
def test_settings_that_masks_cannot_keep_are_refused(change, words):
    check_reachable(RoundSettings(**change))
    with pytest.raises(LayerfoldError, match=words):
        check_reachable(RoundSettings(masks=MaskSettings(), **change))


def test_buckets_that_no_bits_suit_are_refused():
    with pytest.raises(LayerfoldError, match="1,462"):
        check_reachable(RoundSettings(masks=MaskSettings(least_phones=800, most_phones=2400)))
