"""A maker's own say in which version its phones use. No I/O. See journal/makers-channels.md."""

from collections.abc import Mapping
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from layerfold.protocol.messages import VersionRef
from layerfold.protocol.recipe import ReleasePrecision
from layerfold.protocol.shipping import Audience, Shipping

KEPT = 5
"""Changes, and versions to roll back to. Each such version costs every node its weights."""


class Channel(Struct, frozen=True):
    is_held: bool = False
    """Its phones get `own`, and nothing that the operator releases."""
    own: Shipping = Shipping()
    """Its number, its history and its earlier releases stay while the maker follows the operator."""
    followed_at: int = 0
    """The operator's number when the maker last began to follow. Releases up to 0.5.0 kept none."""
    shared: tuple[tuple[int, bool], ...] = ()
    """Those of its earlier releases that the operator could then roll back to, and so withdraw later."""

    def in_force(self, operators: Shipping, maker: str) -> Shipping:
        """With nothing of other makers. Both sides' numbers only rise, and so does their sum."""
        chosen = self.own if self.is_held else _as_seen_by(maker, self._followed(operators))
        return replace(chosen, number=operators.number + self.own.number, history=self.own.history)

    def held(self, operators: Shipping, maker: str, date_s: float) -> "Channel":
        """Every phone keeps what it gets now."""
        if self.is_held:
            return self
        own = replace(self.in_force(operators, maker), number=self.own.number)
        return holding(own.noted("hold", own.target, date_s))

    def following(self, operators: Shipping, date_s: float) -> "Channel":
        if not self.is_held:
            return self
        target = operators.target
        own = self.own.to_everyone(target, bool(target and operators.is_8_bit(target)))
        own = holding(own.with_past(own.past(), None, False).noted("follow", target, date_s)).own
        shared = {one[:2] for one in own.past()} & {one[:2] for one in operators.past()}
        return Channel(False, own, operators.number, tuple(sorted(shared)))

    def _followed(self, operators: Shipping) -> Shipping:
        """With the earlier releases that this maker's phones were given, and that nobody has rolled back."""
        if not self.own.history:
            return operators
        began = self.own.history[-1]
        given = {
            (change.version, change.is_8_bit)
            for change in operators.history
            if change.action != "trial"
            and (change.number > self.followed_at if self.followed_at else change.at >= began.at)
        }
        withdrawn = given.union(self.shared) - {one[:2] for one in operators.to_everyone(None).past()}
        # A record of release 0.5.0 has only its history to show what came after the hold.
        dated = set() if self.followed_at else {began.version, *(version for version, _ in given)}
        since = [
            one for one in operators.past() if one.replaced_at > self.followed_at or one.version in dated
        ]
        return operators.remembering([one for one in self.own.past() if one[:2] not in withdrawn] + since)


Channels = Mapping[str, Channel]


class Order(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    action: Literal["hold", "approve", "promote", "rollback", "follow"]
    number: int
    """The one in force when the maker looked."""
    version: int | None = None
    """This and the rest are for `approve`. The default is the operator's release, as it was released."""
    share: Annotated[float, Meta(gt=0, le=1)] = 1.0
    precision: ReleasePrecision | None = None


class Standing(Struct, frozen=True):
    """What a maker is shown."""

    is_held: bool
    shipping: Shipping
    offered: int | None
    """The version that the operator has released to every phone."""


def standing(channels: Channels, operators: Shipping, maker: str) -> Standing:
    channel, offered = channels.get(maker, Channel()), operators.target
    return Standing(channel.is_held, channel.in_force(operators, maker), offered.version if offered else None)


def holding(own: Shipping) -> Channel:
    return Channel(True, replace(own.remembering(own.past()[-KEPT:]), history=own.history[-KEPT:]))


def shipped(channels: Channels) -> list[VersionRef]:
    return [ref for channel in channels.values() for ref in channel.own.shipped()]


def protected(channels: Channels) -> set[int]:
    """The versions whose weights no retention takes."""
    return {version for channel in channels.values() for version in channel.own.protected()}


def withdrawn(channels: Channels, date_s: float) -> Channels:
    """After a restore or a rescue, a maker that held still does, and ships nothing."""
    return {
        maker: holding(one.own.withdrawn(one.own.number + 1, date_s))
        if one.is_held
        else replace(one, own=replace(one.own, in_doubt=one.own.earlier))
        for maker, one in channels.items()
    }


def _as_seen_by(maker: str, operators: Shipping) -> Shipping:
    trial = operators.trial
    if trial is None or maker not in (trial.audience.makers or (maker,)):
        return replace(operators, trial=None, pins=())
    return replace(operators, trial=replace(trial, audience=Audience(share=trial.audience.share)), pins=())
