"""What `status` says of key holders and of dropped buckets."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.aggregator.masking import drawing
from layerfold.aggregator.state.view import View
from layerfold.holder.client import Holders
from layerfold.holder.messages import Greeting
from layerfold.masks.committee import Thresholds
from layerfold.protocol.masking import MaskSettings, Seat
from layerfold.protocol.messages import RoundRecord
from layerfold.protocol.operator import DroppedLayer, HolderHealth, VersionSummary
from layerfold.protocol.wording import listed

OUTDATED = (
    "The release, the kit, the key holders or the makers' keys have changed since this round's terms were "
    "drawn up. If no more phones take part, close it with `layerfold end-round`."
)
_NAMED_SHARE = 0.02
_OLD_ROUND_S = 5 * 86_400


class Heard(NamedTuple):
    """What the holders have just said. It serves every model."""

    greetings: Mapping[str, Greeting]
    troubles: Mapping[str, str]
    troubled: Mapping[str, Greeting] = {}
    """Of those that answered, and cannot take part."""


async def ask(holders: Holders, view: View) -> Heard:
    holders.seat(view.config.holders)
    return Heard(await holders.greetings(drawing.cluster_of(view)), holders.troubles, holders.troubled)


def health_of(name: str, seat: Seat, heard: Heard, masks: MaskSettings | None) -> HolderHealth:
    if not (greeting := heard.greetings.get(name)):
        health = HolderHealth(name, seat.url, seat.keys, heard.troubles.get(name, "no answer"))
        if said := heard.troubled.get(name):
            return replace(health, release=said.release, newest_format=said.newest_format)
        return health
    is_stricter = masks and greeting.least_phones > masks.least_phones
    trouble = f"it needs masks.least_phones to be {greeting.least_phones} at least" if is_stricter else ""
    certificates = greeting.certificate_expires_at, greeting.certificates
    return HolderHealth(
        name, seat.url, seat.keys, trouble, *certificates, greeting.release, greeting.newest_format
    )


def survey(heard: Heard, view: View, date_s: float) -> tuple[list[HolderHealth], list[str]]:
    """Each seat as it stands for this model, and the warnings."""
    config, masks = view.config, view.config.settings.masking or view.round.settings.masking
    health = [health_of(name, seat, heard, masks) for name, seat in sorted(config.holders.items())]
    greetings = {one.name: heard.greetings[one.name] for one in health if not one.trouble}
    if not masks:
        return health, []
    needed, warnings = Thresholds.of(len(health)).votes, []
    if down := [one.name for one in health if one.trouble]:
        warnings.append(
            f"Key holders not ready: {listed(down)}. Masked rounds need {needed} of {len(health)}."
        )
    unpinned = [
        f"{key} of {maker} (at {', '.join(lacking)})"
        for maker, keys in sorted(config.makers.items())
        for key in keys
        if (lacking := drawing.lacking(config, greetings, maker, key))
    ]
    if unpinned:
        warnings.append(
            f"Some key holders do not list these keys, and a new key's phones sit out until all do: "
            f"{listed(unpinned)}."
        )
    if view.has_terms and date_s - view.round.opened_at > _OLD_ROUND_S:
        warnings.append(
            "This masked round is over five days old. Apps refuse its terms after seven: "
            "close it with `layerfold end-round`."
        )
    return health, warnings


def dropped_layers(record: RoundRecord | None) -> list[DroppedLayer]:
    return [
        DroppedLayer(layer, one.maker, one.why, one.phones)
        for layer, outcome in enumerate(record.layers if record else ())
        for one in outcome.dropped or ()
    ]


def dropped(record: RoundRecord) -> dict[str, int]:
    found = Counter[str]()
    for one in dropped_layers(record):
        found[one.why] += one.phones
    return dict(found.most_common())


def warnings(history: Sequence[VersionSummary]) -> list[str]:
    if not history or not (last := history[-1]).dropped:
        return []
    is_vain = max(last.by_layer) < last.quorum
    if not is_vain and sum(last.dropped.values()) <= _NAMED_SHARE * sum(last.by_layer):
        return []
    reasons = ", ".join(f"{phones:,} {why}" for why, phones in last.dropped.items())
    told = f"Round {last.version} opened {sum(last.by_layer):,} phones' layers, and dropped {reasons}."
    return [told + " That left no layer its quorum, so no weight changed." * is_vain]
