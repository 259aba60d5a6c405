"""Says in words what is shipped and what is kept."""

import time
from collections.abc import Collection, Mapping

from layerfold.protocol.channels import Standing
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.settings import Retention
from layerfold.protocol.shipping import Shipping


def utc(date_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(date_s))


def _named(shipping: Shipping, ref: VersionRef) -> str:
    return (
        f"{ref.version}{' in 8 bits' * shipping.is_8_bit(ref)}{' with a runnable model' * bool(ref.runnable)}"
    )


def lines(shipping: Shipping, whose: str | None = None) -> list[str]:
    target, trial = shipping.target, shipping.trial
    found = [
        f"Release {shipping.number} is version {_named(shipping, target)}."
        if target
        else "No version is released to every phone."
    ]
    found += trial_lines(shipping, whose)
    if target and shipping.earlier and not trial and shipping.earlier[-1] not in shipping.in_doubt:
        last = shipping.past()[-1]
        precision = " in 8 bits" if last.is_8_bit else " in float32" * (last.version == target.version)
        found.append(f"A rollback would return to version {last.version}{precision}.")
    if shipping.pins:
        found.append(f"Pinned: {', '.join(map(str, shipping.pins))}.")
    return found


def trial_lines(shipping: Shipping, whose: str | None = None) -> list[str]:
    """`whose` phones the trial reaches, if that is not its whole audience."""
    if (trial := shipping.trial) is None:
        return []
    if whose == "":
        version = _named(shipping, trial.target)
        return [f"The trial of version {version} reaches no phone, since its makers hold their own channels."]
    makers, percent = whose or ", ".join(trial.audience.makers) or "every maker", 100 * trial.audience.share
    return [
        f"Version {_named(shipping, trial.target)} is on trial with {percent:g}% of the phones of {makers}."
    ]


def held_lines(held: Mapping[str, Shipping]) -> list[str]:
    found = []
    for maker, own in held.items():
        ships = f"version {_named(own, own.target)}" if own.target else "nothing"
        found += [f"{maker} holds its own channel, and ships {ships}.", *trial_lines(own, maker)]
    return found


def reach(shipping: Shipping, held: Collection[str], makers: Collection[str]) -> str:
    """Whose phones the operator's trial reaches. Empty if nobody's."""
    if not shipping.trial:
        return ""
    if not (held or shipping.trial.audience.makers):
        return "every maker"
    return ", ".join(one for one in shipping.trial.audience.makers or sorted(makers) if one not in held)


def every_channel(shipping: Shipping, held: Mapping[str, Shipping], makers: Collection[str]) -> list[str]:
    return lines(shipping, reach(shipping, held, makers)) + held_lines(held)


def on_trial(shipping: Shipping, held: Mapping[str, Shipping], makers: Collection[str]) -> list[int]:
    channels = [shipping] * bool(reach(shipping, held, makers)) + list(held.values())
    return sorted({one.trial.target.version for one in channels if one.trial})


def channel_lines(standing: Standing, maker: str) -> list[str]:
    offered = "nothing" if standing.offered is None else f"version {standing.offered}"
    return [
        f"{maker} holds its own channel, until `channel follow`. The operator offers {offered}."
        if standing.is_held
        else f"{maker} follows the operator.",
        *lines(standing.shipping, maker),
    ]


def history_lines(shipping: Shipping) -> list[str]:
    return [
        f"  {utc(change.at)} UTC  number {change.number}: {change.action}, "
        + ("nothing shipped" if change.version is None else f"version {change.version}")
        for change in shipping.history
    ]


def retention_lines(retention: Retention) -> list[str]:
    weights = "all"
    if retention.versions:
        thinned = ", ever fewer of the older ones" if retention.thin else ""
        weights = f"the newest {retention.versions:,}{thinned}, and those pinned or lately released"
    return [f"Versions kept: {weights}", f"Receipts kept: {retention.receipt_days:g} days"]
