"""Releases, holds and rollbacks agree with a plain list of what one maker's phones were given."""

import random

import pytest
from msgspec import json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.protocol import channels
from layerfold.protocol.channels import KEPT, Channel
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.shipping import EVERYONE, Audience, Shipping


def ref(version):
    return VersionRef(version, "manifest", "")


def rolled_back(shipping):
    version = shipping.rollback_version()
    return shipping.roll_back(None if version is None else ref(version), 0)


def general(shipping):
    return shipping.target and (shipping.target.version, shipping.is_8_bit(shipping.target))


def way_back(shipping):
    """What one rollback after another would give, once any trial has ended."""
    shipping, found = rolled_back(shipping) if shipping.trial else shipping, []
    while shipping.target and shipping.earlier:
        found.append(general(shipping := rolled_back(shipping)))
    return found


def released(shipping, *versions, is_8_bit=False):
    for version in versions:
        shipping = shipping.release(ref(version), EVERYONE, 0, is_8_bit)
    return shipping


def test_a_makers_rollback_passes_over_what_its_hold_kept_out():
    channel = Channel().held(operators := released(Shipping(), 1), "acme", 0)
    channel = channel.following(operators := released(operators, 2, 3), 0)
    assert way_back(channel.in_force(released(operators, 4), "acme")) == [(3, False), (1, False)]
    assert way_back(channel.in_force(released(operators, 2, 4), "acme"))[0] == (2, False)


def test_a_following_makers_rollback_passes_over_what_the_operator_has_rolled_back():
    operators = released(Shipping(), 1, 2, 3, 4)
    channel = Channel().held(operators, "acme", 0).following(operators, 0)
    operators = rolled_back(rolled_back(operators))
    for _ in range(20):
        assert way_back(channel.in_force(operators, "acme")) == [(1, False)]
        operators = rolled_back(operators.release(ref(9), Audience(share=0.5), 0))


def test_a_channel_from_before_it_kept_its_past_goes_by_the_dates():
    operators = released(Shipping(), 1, 2, 3).release(ref(4), EVERYONE, 9).release(ref(5), EVERYONE, 9)
    channel = Channel(own=Shipping(1).noted("follow", ref(3), 5))
    assert way_back(channel.in_force(replace(operators, replaced_at=()), "acme")) == [(4, False), (3, False)]


def test_a_following_maker_does_not_roll_back_past_a_restore():
    channel = Channel().held(operators := released(Shipping(), 1), "acme", 0)
    channel = channel.following(operators := released(operators, 2), 0)
    [channel] = channels.withdrawn({"acme": channel}, 0).values()
    with pytest.raises(LayerfoldError, match="before a restore"):
        rolled_back(channel.held(released(operators.withdrawn(100, 0), 2), "acme", 0).own)


def test_retention_spares_a_version_that_a_maker_rolled_back_from():
    channel = channels.holding(rolled_back(released(Shipping(), 1, 2)))
    assert channels.protected({"acme": channel}) == {1, 2}


def test_a_rollback_undoes_a_change_of_precision():
    shipping = released(released(Shipping(), 1, 2), 2, is_8_bit=True)
    assert way_back(released(shipping, 3)) == [(2, True), (2, False), (1, False)]


def test_a_record_from_before_replacements_were_numbered_keeps_its_way_back():
    stored = {"number": 3, "target": ref(3), "earlier": [1, 2], "in_8_bits": [1, 3]}
    shipping = released(json.decode(json.encode(stored), type=Shipping), 4)
    assert way_back(Channel().in_force(shipping, "acme")) == [(3, True), (2, False), (1, True)]


@pytest.mark.parametrize("seed", range(20))
def test_any_history_agrees_with_a_list_of_what_the_phones_were_given(seed):
    rng, operators, channel = random.Random(seed), released(Shipping(), 0), Channel()
    # The newest first. What the maker had before it last followed is beyond the operator's rollbacks.
    given, own = [(0, False)], []
    for _ in range(200):
        version, is_8_bit, share = rng.randrange(7), rng.random() < 0.3, rng.choice([0.5, 1, 1])
        action, is_makers = (
            rng.choice(["release", "release", "promote", "rollback", "follow"]),
            rng.random() < 0.3,
        )
        before = channel.held(operators, "acme", 0).own if is_makers else operators
        try:
            if action == "release":
                after = before.release(ref(version), Audience(share=share), 0, is_8_bit)
            else:
                after = {"promote": lambda one: one.promote(0), "rollback": rolled_back}.get(
                    action, lambda one: one
                )(before)
        except LayerfoldError:
            continue
        was_held = channel.is_held
        if is_makers:
            channel, given, own = channels.holding(after), list(dict.fromkeys(given + own))[: 1 + KEPT], []
        elif action == "follow":
            channel = channel.following(operators, 0)
        else:
            operators = after

        seen = channel.in_force(operators, "acme")
        if (now := general(seen)) != given[0]:
            if action == "rollback":
                withdrawn = given.pop(0)
                own = [one for one in own if one != withdrawn]
                assert not is_makers or now == given[0]
            given = list(dict.fromkeys([now, *given]))[: 1 + KEPT if channel.is_held else None]
        if was_held and not channel.is_held:
            given, own = given[:1], given[1 : 1 + KEPT]
        assert [now, *way_back(seen)] == list(dict.fromkeys(given + own))
        listed = {*seen.earlier, *(change.version for change in seen.history)}
        assert listed <= operators.protected() | channels.protected({"acme": channel})
