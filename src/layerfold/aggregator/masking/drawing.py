"""Draws up a masked round's terms, from what the holders offer and the last rounds showed. No I/O."""

import os
import statistics
from collections.abc import Collection, Mapping, Sequence

import msgspec
from msgspec import Struct

from layerfold.aggregator.closing.failures import Awaiting
from layerfold.aggregator.state.scheme import Start
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError
from layerfold.holder import client
from layerfold.holder.messages import Greeting
from layerfold.learning.policy import Policy
from layerfold.masks import lengths
from layerfold.masks.committee import Offer, Thresholds
from layerfold.masks.terms import OLDEST_OFFER_S, WHOLE_FACTOR, LayerTerms, Portion, Terms
from layerfold.protocol import keyring, model_ids
from layerfold.protocol.masking import TERMS_FORMAT, MaskSettings, Seat
from layerfold.protocol.records import Config, Kit
from layerfold.protocol.settings import check_maskable

_MOST_BYTES = 1_400_000
"""One transaction's."""
_SPARE_S = 12 * 3600
Key = tuple[str, str]
"""A maker, and the id of one of its keys."""


class Drawn(Struct, frozen=True):
    """The ledger's record, in MessagePack."""

    terms: bytes
    maker_keys: dict[str, dict[str, str]]
    """Those that may vouch in this round. Every aggregator's verdict on a body must be the same."""
    kit: Kit | None = None
    """The one that the terms name. A later one waits for the next round."""
    seats: dict[str, Seat] = {}
    """Its holders are asked there, even once they are removed."""
    used_keys: list[Key] = []
    """Those of earlier terms that are still in use."""
    draws: dict[str, int] = {}
    """Under a budget: how many draws of noise each maker's holder must give, or else one."""
    most_phones: dict[str, int] = {}
    """Under a budget: how many phones each maker's sums have room for. Release 0.6.0 did not say."""
    bucket_phones: dict[str, int] = {}
    """The same for one of its buckets."""
    stood_in: list[str] = []
    """The makers whose buckets have room for all the noise of stand-ins."""


def cluster_of(view: View) -> str:
    return keyring.cluster_id(view.secrets.keyring, view.secrets.first_key)


def lacking(config: Config, greetings: Mapping[str, Greeting], maker: str, key_id: str) -> list[str]:
    """The seated holders that answer, and do not list that key."""
    seated = sorted(greetings.keys() & config.holders.keys())
    return [name for name in seated if key_id not in greetings[name].maker_keys.get(maker, ())]


def out_of_date(offers: Sequence[Offer], greetings: Mapping[str, Greeting], date_s: float) -> list[str]:
    """The holders whose offers' dates would have apps refuse the terms. No one clock says what day it is."""
    today_s = statistics.median_low([date_s, date_s, *(one.offer.date_s for one in greetings.values())])
    off = [offer.holder for offer in offers if abs(offer.date_s - today_s) > OLDEST_OFFER_S - _SPARE_S]
    return off if len(off) > len(offers) - Thresholds.of(len(offers)).votes else []


def still_used(config: Config, greetings: Mapping[str, Greeting], used: Collection[Key]) -> list[Key]:
    """A key is new again once too many holders have dropped it, and not because some were silent."""
    spare = len(config.holders) - Thresholds.of(len(config.holders)).votes
    return [
        (maker, key_id)
        for maker, keys in config.makers.items()
        for key_id in keys
        if (maker, key_id) in used and len(lacking(config, greetings, maker, key_id)) <= spare
    ]


def usable_keys(
    config: Config, greetings: Mapping[str, Greeting], in_use: Collection[Key] = ()
) -> dict[str, dict[str, str]]:
    """A holder that does not list a key is as good as lost. So a new key needs all that answer.

    For one of earlier terms, it counts as a holder that is down. It could otherwise stop all rounds.
    """
    heard, needed = len(greetings.keys() & config.holders.keys()), Thresholds.of(len(config.holders)).votes

    def is_usable(maker: str, key_id: str) -> bool:
        without = len(lacking(config, greetings, maker, key_id))
        return heard - without >= needed and (not without or (maker, key_id) in in_use)

    found = {
        maker: {key_id: key for key_id, key in keys.items() if is_usable(maker, key_id)}
        for maker, keys in sorted(config.makers.items())
    }
    return {maker: keys for maker, keys in found.items() if keys}


def offers(
    seats: Mapping[str, Seat],
    greetings: Mapping[str, Greeting],
    earlier: Sequence[Offer],
    troubles: Mapping[str, str],
    date_s: float,
) -> tuple[Offer, ...]:
    """A silent holder keeps its place with its last offer, since apps refuse a round with a seat empty."""
    if not seats:
        raise Awaiting("no key holder has a seat. Add them with `layerfold holders add MAKER URL KEY`")
    pins, needed = {name: seat.keys for name, seat in seats.items()}, Thresholds.of(len(seats)).votes
    known = {
        offer.holder: offer for offer in earlier if offer.holder not in greetings and offer.is_sound(pins)
    }
    known |= {name: greeting.offer for name, greeting in greetings.items()}
    if len(greetings.keys() & seats.keys()) < needed:
        silent = client.listed(seats.keys() - greetings.keys(), troubles)
        raise Awaiting(f"{needed} of the {len(seats)} key holders must answer. {silent}")
    if unheard := seats.keys() - known.keys():
        raise Awaiting(f"each key holder must have answered once. {client.listed(unheard, troubles)}")
    if off := out_of_date(found := tuple(known[name] for name in sorted(seats)), greetings, date_s):
        raise Awaiting(
            f"apps would refuse the dates of the key holders {', '.join(off)}: see to their clocks"
        )
    return found


def is_outdated(terms: Terms, maker_keys: Mapping[str, Mapping[str, str]], config: Config) -> bool:
    """The terms' format, kit or seats are not the cluster's, or every key that could vouch is revoked."""
    if (terms.format, terms.kit) != (TERMS_FORMAT, config.kit.name if config.kit else ""):
        return True
    pins, holders = {name: seat.keys for name, seat in config.holders.items()}, terms.holders
    has_key = any(keys.keys() & config.makers.get(maker, ()) for maker, keys in maker_keys.items())
    return not (has_key and len(holders) == len(pins) and all(offer.is_sound(pins) for offer in holders))


def draw_up(
    view: View,
    start: Start,
    policy: Policy,
    masks: MaskSettings,
    holders: tuple[Offer, ...],
    maker_keys: dict[str, dict[str, str]],
    cell_phones: Mapping[str, int],
) -> Drawn:
    """`cell_phones` has the room in each split maker's cells."""
    try:
        check_maskable(start.settings)
    except LayerfoldError as error:
        raise Awaiting(str(error)) from None
    if not maker_keys:
        raise Awaiting("no maker has a key that enough key holders list under `makers`")
    settings, kit, (bits, most_phones) = start.settings, view.config.kit, lengths.fitted(masks)
    layers = tuple(
        LayerTerms(layer.size, policy.clip(at)) for at, layer in enumerate(start.base.layout.layers)
    )

    def portions(maker: str) -> tuple[Portion, ...]:
        return tuple(
            Portion(
                tuple(round(WHOLE_FACTOR * one) for one in policy.factors(maker, at)),
                cell_phones.get(maker, 0),
                usual,
            )
            for at, usual in enumerate(policy.usual_norms(maker) or [0.0] * len(layers))
        )

    asked = view.comparison.for_phones() if view.comparison else None
    terms = Terms(
        cluster=cluster_of(view),
        model=model_ids.name_of(view.model),
        scope=model_ids.scope_of(view.model),
        round=view.round.number,
        salt=os.urandom(16).hex(),
        base=view.round.base.manifest,
        recipe=settings.recipe,
        kit=kit.name if kit else "",
        compared=tuple(ref.manifest for ref in asked.versions) if asked else (),
        compared_precision=asked.precision if asked else "",
        holders=holders,
        bits=bits,
        least_phones=masks.least_phones,
        most_phones=most_phones,
        most_layers=min(settings.max_layers, len(layers), 1000),
        most_examples=policy.most_examples,
        layers=layers,
        makers={maker: portions(maker) for maker in maker_keys},
        pads=True,
    )
    drawn = Drawn(msgspec.json.encode(terms), maker_keys, kit)
    if len(msgspec.msgpack.encode(drawn)) > _MOST_BYTES:
        raise Awaiting(f"{len(maker_keys)} makers and {len(layers)} layers are too many for masked rounds")
    return drawn
