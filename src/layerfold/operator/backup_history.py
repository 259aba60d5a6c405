"""Decides whose word on a safeguard counts, among one model's backups. No I/O.

A backup may loosen what another has only if its history includes that one. A higher number does not show
that, since a cluster that went back takes its number from the clock. See journal/whose-word-counts.md.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path

from msgspec.structs import replace

from layerfold.operator import coming_back
from layerfold.operator.backup_folder import Index
from layerfold.protocol import channels
from layerfold.protocol.masking import Seat
from layerfold.protocol.settings import RoundSettings

Level = Callable[[Index], float]
"""How strict a backup is in one respect."""


def _was_taken_after(later: Index, earlier: Index) -> bool:
    """Both must agree: a clock can be wrong, and a folder that was put back repeats its counts."""
    return later.sequence >= earlier.sequence and later.taken_at >= earlier.taken_at


def _descends(later: Index, earlier: Index) -> bool:
    """A cluster that went back to the very round of `earlier` may have gone back to before it."""
    runs, shared = later.secrets.lost_rounds, earlier.secrets.lost_rounds
    if runs[: len(shared)] != shared:
        return False
    if len(runs) > len(shared):
        return runs[len(shared)][0] > earlier.newness[0] + 1
    if later.config.release_floor != earlier.config.release_floor:  # Early releases noted no lost rounds.
        return False
    return later.newness[0] > earlier.newness[0] or _was_taken_after(later, earlier)


def deleted_scopes(indexes: Iterable[Index]) -> set[str]:
    """By the first model's backups, oldest first. One that has a model again takes its deletion back."""
    deleted = set[str]()
    for index in indexes:
        deleted = deleted.union(index.deleted).difference(part.scope for part in index.models.values())
    return deleted


class History:
    def __init__(self, backups: Mapping[Path, Index], heeded: Mapping[int, Collection[str]]) -> None:
        """`heeded` has, by the number that a restore chose, the backups whose safeguards it took in."""
        self.backups = dict(sorted(backups.items(), key=lambda one: (one[1].newness, one[0])))
        self._heeded, self._paths = heeded, list(self.backups)
        self._places = {path: at for at, path in enumerate(self._paths)}
        self._included_by = {
            path: next((other for other in self._after(path) if self._includes(other, path)), None)
            for path in self._paths
        }
        self.ends = [path for path, other in self._included_by.items() if not other]
        """Those that no other's history includes, oldest first. Only a loss makes more than one."""

    def among(self, paths: Iterable[Path]) -> "History":
        return History({path: self.backups[path] for path in paths}, self._heeded)

    def _after(self, path: Path) -> Iterable[Path]:
        return (self._paths[at] for at in range(self._places[path] + 1, len(self._paths)))

    def _includes(self, later: Path, earlier: Path) -> bool:
        index = self.backups[later]
        return _descends(index, self.backups[earlier]) or any(
            earlier.name in self._heeded.get(number, ()) for _, number in index.secrets.lost_rounds
        )

    def overruled_by(self, path: Path, level: Level) -> Path | None:
        """A backup that includes it, or else a later one that was as strict, and so took its word over."""
        if other := self._included_by[path]:
            return other
        index = self.backups[path]
        for other in self._after(path):
            if _was_taken_after(self.backups[other], index) and level(self.backups[other]) >= level(index):
                return other
        return None

    def source(self, level: Level) -> Path:
        """The strictest that is not overruled, and the newest of equals."""
        standing = [path for path in reversed(self.ends) if not self.overruled_by(path, level)]
        return max(standing, key=lambda path: level(self.backups[path]))

    def last_word(self, level: Level) -> Index:
        return self.backups[self.source(level)]

    def shows(self, level: Level) -> float:
        return level(self.last_word(level))

    def settings(self) -> RoundSettings:
        """Only its budget, the size of round that this was judged for, its masks and its Q mean anything."""
        return replace(
            self.last_word(_budget).config.settings,
            masks=self.last_word(_masks).config.settings.masks,
            quorum=self.last_word(_quorum).config.settings.quorum,
        )

    def held(self) -> dict[str, channels.Channel]:
        """By maker."""
        found = {
            maker: self.last_word(_holds(maker)).channels.get(maker) for maker in self._makers_that_held()
        }
        return {maker: channel for maker, channel in found.items() if channel and channel.is_held}

    def unrevoked(self, makers: Mapping[str, Mapping[str, str]]) -> dict[str, dict[str, str]]:
        kept = {
            maker: {key_id: key for key_id, key in keys.items() if not self.shows(_lacks_key(maker, key_id))}
            for maker, keys in makers.items()
        }
        return {maker: keys for maker, keys in kept.items() if keys}

    def holders(self) -> dict[str, Seat]:
        """A holder of which the lines of history have no key in common is left for the operator to seat."""
        seats = self.last_word(_has_holders).config.holders
        kept = {
            name: tuple(key for key in seat.keys if not self.shows(_seats_without(name, key)))
            for name, seat in seats.items()
        }
        return {name: replace(seats[name], keys=keys) for name, keys in kept.items() if keys}

    def safeguards(self) -> list[Level]:
        """All that the methods above go by."""
        configs = [index.config for index in self.backups.values()]
        keys = {(maker, one) for config in configs for maker, own in config.makers.items() for one in own}
        seats = {
            (name, key) for config in configs for name, own in config.holders.items() for key in own.keys
        }
        return [
            *(_budget, _masks, _quorum, _has_holders),
            *map(_holds, self._makers_that_held()),
            *(_lacks_key(*one) for one in sorted(keys)),
            *(_seats_without(*one) for one in sorted(seats)),
        ]

    def _makers_that_held(self) -> list[str]:
        every = self.backups.values()
        return sorted({maker for index in every for maker, one in index.channels.items() if one.is_held})


def _budget(index: Index) -> float:
    return coming_back.budget_level(index.config.settings)


def _masks(index: Index) -> float:
    return coming_back.mask_level(index.config.settings)


def _quorum(index: Index) -> float:
    return index.config.settings.quorum


def _has_holders(index: Index) -> float:
    return bool(index.config.holders)


def _holds(maker: str) -> Level:
    return lambda index: maker in index.channels and index.channels[maker].is_held


def _lacks_key(maker: str, key_id: str) -> Level:
    return lambda index: key_id not in index.config.makers.get(maker, ())


def _seats_without(name: str, key: str) -> Level:
    def level(index: Index) -> float:
        seats = index.config.holders
        return bool(seats) and not (name in seats and key in seats[name].keys)

    return level
