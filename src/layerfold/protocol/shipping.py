"""Which version each phone should use, and how an operator's commands change that. No I/O."""

from collections.abc import Sequence
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.protocol import names
from layerfold.protocol.messages import Release, VersionRef
from layerfold.protocol.recipe import ReleasePrecision

HISTORY = 20
"""How many changes are remembered, and how many releases can be rolled back in a row."""
MAX_PINS = 100

Action = Literal["release", "trial", "promote", "rollback", "restore", "hold", "follow"]


class Audience(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    makers: tuple[str, ...] = ()
    """Empty for every maker."""
    share: Annotated[float, Meta(gt=0, le=1)] = 1.0
    """Of those makers' phones."""


EVERYONE = Audience()


class Trial(Struct, frozen=True):
    """A release to some phones only."""

    target: VersionRef
    audience: Audience
    is_8_bit: bool = False

    def includes(self, maker: str, phone: str) -> bool:
        """A phone keeps its lot while the share grows, and draws again for another version."""
        lot = int(names.digest(f"{self.target.version}/{maker}/{phone}".encode())[:13], 16) / 16**13
        return maker in (self.audience.makers or (maker,)) and lot < self.audience.share


class Change(Struct, frozen=True):
    number: int
    action: Action
    version: int | None
    """What its audience has since. None if that is nothing."""
    at: float
    is_8_bit: bool = False


class Past(NamedTuple):
    """A release that another has replaced."""

    version: int
    is_8_bit: bool
    replaced_at: int
    is_in_doubt: bool = False


class Shipping(Struct, frozen=True):
    number: int = 0
    """Rises with every change to `target` or `trial`."""
    target: VersionRef | None = None
    """For every phone outside the trial."""
    trial: Trial | None = None
    earlier: tuple[int, ...] = ()
    """The versions that `target` replaced, each once for a precision. A rollback returns to the last."""
    in_doubt: tuple[int, ...] = ()
    """Those of `earlier` from before a restore, which may have been rolled back since."""
    history: tuple[Change, ...] = ()
    pins: tuple[int, ...] = ()
    in_8_bits: tuple[int, ...] = ()
    """Those of `target` and `earlier` that were last released to everyone in 8 bits."""
    replaced_at: tuple[int, ...] = ()
    """The number of the change that replaced each of `earlier`. Releases up to 0.5.0 kept none."""

    @property
    def general(self) -> Release | None:
        return Release(self.number, self.target) if self.target else None

    def target_for(self, maker: str, phone: str) -> VersionRef | None:
        return self.trial.target if self.trial and self.trial.includes(maker, phone) else self.target

    def is_8_bit(self, ref: VersionRef) -> bool:
        return (
            self.trial.is_8_bit if self.trial and self.trial.target == ref else ref.version in self.in_8_bits
        )

    def precision_of(self, version: int) -> ReleasePrecision:
        """As it is shipped, or else as it would be by default."""
        return (
            "int8"
            if any(ref.version == version and self.is_8_bit(ref) for ref in self.shipped())
            else "average"
        )

    def past(self) -> list[Past]:
        """Oldest first. A version that comes again later had the other precision."""
        later, found = [*self.earlier, self.target.version if self.target else None], []
        for version, number in zip(self.earlier, self.replaced_at or [0] * len(self.earlier), strict=True):
            del later[0]
            is_8_bit = (version in self.in_8_bits) != (version in later)
            found.append(Past(version, is_8_bit, number, version in self.in_doubt))
        return found

    def with_past(self, past: Sequence[Past], target: VersionRef | None, is_8_bit: bool) -> "Shipping":
        """Of equal releases only the newest stays. One in doubt gives way to its version in any precision."""
        newest, kept = [(target.version, is_8_bit)] if target else [], list[Past]()
        for one in reversed(past):
            is_outdated = one[:2] in newest or (one.is_in_doubt and one.version in dict(newest))
            if not is_outdated and len(kept) < HISTORY:
                kept.insert(0, one)
                newest.insert(0, one[:2])
        return replace(
            self,
            target=target,
            earlier=tuple(one.version for one in kept),
            in_doubt=tuple(one.version for one in kept if one.is_in_doubt),
            in_8_bits=tuple(version for version, is_lean in dict(newest).items() if is_lean),
            replaced_at=tuple(one.replaced_at for one in kept),
        )

    def remembering(self, past: Sequence[Past]) -> "Shipping":
        return self.with_past(past, self.target, bool(self.target and self.is_8_bit(self.target)))

    def shipped(self) -> list[VersionRef]:
        return [ref for ref in (self.target, self.trial and self.trial.target) if ref]

    def protected(self) -> set[int]:
        """The versions whose weights no retention takes."""
        past = (change.version for change in self.history if change.version is not None)
        return {*(ref.version for ref in self.shipped()), *self.earlier, *past, *self.pins}

    def release(
        self, ref: VersionRef, audience: Audience, date_s: float, is_8_bit: bool = False
    ) -> "Shipping":
        """A release to everyone ends any trial, and a trial replaces another."""
        if audience == EVERYONE:
            is_new = (self.target, self.trial, self.is_8_bit(ref)) != (ref, None, is_8_bit)
            return self.to_everyone(ref, is_8_bit).noted("release", ref, date_s) if is_new else self
        self._require_release()
        if self.target and ref.version == self.target.version:
            raise LayerfoldError(f"version {ref.version} is already released to every phone")
        trial = Trial(ref, audience, is_8_bit)
        return self if trial == self.trial else replace(self, trial=trial).noted("trial", ref, date_s)

    def promote(self, date_s: float) -> "Shipping":
        if self.trial is None:
            raise LayerfoldError("no version is on trial")
        after = self.to_everyone(self.trial.target, self.trial.is_8_bit)
        return after.noted("promote", self.trial.target, date_s)

    def rollback_version(self) -> int | None:
        """The version that `roll_back` needs. None if it only ends a trial."""
        if self.trial:
            self._require_release()  # 0.2.0 could begin a trial without one.
            return None
        if not (self.target and self.earlier):
            raise LayerfoldError("there is no earlier release to go back to: name a version to release")
        if (version := self.earlier[-1]) in self.in_doubt:
            raise LayerfoldError(
                f"version {version} was released before a restore or a rescue, and may have been rolled back "
                "since: name a version to release"
            )
        return version

    def roll_back(self, to: VersionRef | None, date_s: float) -> "Shipping":
        past = self.past()
        after = self.with_past(past[:-1], to, past[-1].is_8_bit) if to else replace(self, trial=None)
        return after.noted("rollback", after.target, date_s)

    def withdrawn(self, number: int, date_s: float) -> "Shipping":
        """After a restore. What the backup shipped may have been withdrawn since, so nothing is shipped."""
        after = self.to_everyone(None)
        return replace(after, number=number - 1, in_doubt=after.earlier).noted("restore", None, date_s)

    def pinned(self, version: int, is_pinned: bool) -> "Shipping":
        pins = {*self.pins, version} if is_pinned else set(self.pins) - {version}
        if len(pins) > MAX_PINS:
            raise LayerfoldError(f"at most {MAX_PINS} versions can be pinned")
        return replace(self, pins=tuple(sorted(pins)))

    def _require_release(self) -> None:
        """A phone to which nothing is released keeps what it has, so it could never leave a trial."""
        if self.target is None:
            raise LayerfoldError(
                "no version is released to every phone, so a trial's phones have none to go back to: "
                "first release one, such as the version that the app came with"
            )

    def to_everyone(self, ref: VersionRef | None, is_8_bit: bool = False) -> "Shipping":
        """The change is still to be noted."""
        last = [Past(self.target.version, self.is_8_bit(self.target), self.number + 1)] if self.target else []
        return replace(self, trial=None).with_past(self.past() + last, ref, is_8_bit)

    def noted(self, action: Action, ref: VersionRef | None, date_s: float) -> "Shipping":
        change = Change(
            self.number + 1, action, ref.version if ref else None, date_s, bool(ref and self.is_8_bit(ref))
        )
        return replace(self, number=change.number, history=(*self.history, change)[-HISTORY:])
