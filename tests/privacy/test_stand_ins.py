"""Other holders' noise in a maker's bucket: the rules of `journal/stand-ins.md`, in the holder's code."""

import pytest
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.holder.noise import Draws
from layerfold.holder.shelf import require_apart
from layerfold.masks import envelope, plan
from layerfold.masks.envelope import NOISE
from layerfold.masks.terms import Round
from layerfold.protocol.reasons import Refusal
from tests.kit.noised import PARTIES, Noised, close, round_at

ROUND = round_at(0)


def stand_in(holder, maker="h0", strand=0, signer=None, round=ROUND):
    return Draws(holder).of(round, [PARTIES.identities[signer or holder]], strand, None, maker)


def roll(*members, maker="h0"):
    return plan.Roll(maker, tuple(name for name, _ in members), b"".join(mark for _, mark in members))


class Holder:
    """The third of three, so two stand-ins are needed. It has heard 24 phones of h0."""

    def __init__(self):
        operator = Noised(ROUND, Draws("h0")).play("h0", 24)
        self.shelf = operator.shelf(2)
        members = [one for (slot, *_), own in operator.cells.items() if slot == 0 for one in own]
        self.phones = [(one.phone, one.mark) for one in members]

    def hear(self, draw):
        part = envelope.Head(ROUND, draw.envelope).part(draw.envelope, 2)
        self.shelf.hear(part, PARTIES.makers, PARTIES.pins)
        return draw.mark

    def opens(self, *members):
        return bool(self.shelf.release(0, [roll(*members)], PARTIES.makers).shares[0])


def test_a_bucket_opens_only_with_the_draws_of_a_majority_that_were_all_made_for_its_maker():
    holder = Holder()
    phones = holder.phones[:12]
    first, second = ((NOISE + name, holder.hear(stand_in(name))) for name in ("h1", "h2"))
    assert holder.opens(first, second, *phones)
    assert not holder.opens(first, *phones)
    again = holder.hear(stand_in("h1", strand=1))
    for other in (
        (NOISE + "h1", again),
        (NOISE + "h2", again),
        (NOISE, again),
        (NOISE + "h2", holder.hear(stand_in("h2", maker="h1"))),
        (NOISE + "h2", holder.hear(stand_in("h1", maker="h1"))),
        (NOISE + "h2", holder.phones[20][1]),
    ):
        assert not holder.opens(first, other, *phones)


def test_stand_ins_do_not_count_as_phones():
    holder = Holder()
    draws = [(NOISE + name, holder.hear(stand_in(name))) for name in ("h1", "h2")]
    assert holder.opens(*draws, *holder.phones[:10]) and not holder.opens(*draws, *holder.phones[:9])
    rolls = [roll(*draws, *holder.phones[:10])]
    assert holder.shelf.release(0, rolls, PARTIES.makers, least_phones=11).too_small == [0]


def test_no_stand_ins_draw_is_in_two_buckets():
    holder = Holder()
    one, two, other_one, other_two = (
        (NOISE + name, holder.hear(stand_in(name, strand=strand)))
        for strand in (0, 1)
        for name in ("h1", "h2")
    )
    first = roll(one, two, *holder.phones[:12])
    require_apart([first, roll(other_one, other_two, *holder.phones[12:])])
    for draws in (one, other_two), (other_one, (NOISE + "h2", one[1])), (other_one, other_one):
        with pytest.raises(Refusal, match="twice"):
            require_apart([first, roll(*draws, *holder.phones[12:])])


def test_only_a_seated_holder_can_sign_as_a_stand_in_and_only_in_its_own_name():
    holder = Holder()
    with pytest.raises(Refusal, match="not signed"):
        holder.hear(stand_in("h2", signer="h1"))
    unseated = stand_in("gone", signer="h1").envelope
    for is_witnessed in False, True:
        with pytest.raises(Refusal, match="not signed"):
            envelope.Head(ROUND, unseated).sender({}, {"gone": PARTIES.pins["h1"]}, is_witnessed)


def test_a_holder_keeps_its_draws_for_each_maker_apart():
    draws, signers, later = Draws("h1"), [PARTIES.identities["h1"]], round_at(1, round=2)
    earlier = [draws.of(ROUND, signers, 0, None, maker) for maker in ("h0", "h1")]
    close(draws, ROUND)
    following = [draws.of(later, signers, 0, None, maker) for maker in ("h0", "h1")]
    assert [one.parents[0] for one in following] == [one.source for one in earlier]
    assert len({one.source.secret for one in earlier + following}) == 4
    assert draws.of(later, signers) is following[1]


@pytest.mark.parametrize("name", ["h0/by", "h0/by/h2", "h0/by/"])
def test_a_maker_that_the_operator_names_like_a_stand_in_gets_no_draw(name):
    """One holder could otherwise sign a draw that is filed under another's name, or with another's grain."""
    with pytest.raises(Refusal, match="need a part"):
        stand_in("h1", maker=name)
    with pytest.raises(LayerfoldError, match="cannot be read"):
        Round.of(replace(ROUND.terms, makers=ROUND.terms.makers | {name: ROUND.terms.makers["h0"]}))
