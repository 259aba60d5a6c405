"""Whether a node's disk has room for a write, beside what it keeps for the open rounds' closes. No I/O.

Only a publication frees a round's logs and sums. So if anything could take the last of the disk, no round
could end. A write may use the kept room only if it is named here: journal/room-for-versions.md.
"""

import errno
import heapq
import threading
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from layerfold.protocol import names
from layerfold.storage import messages
from layerfold.storage.coding import pieces

BLOCK_BYTES = 4096
Sizes = Sequence[tuple[str, int]]
"""Files, by name and size."""


def whole_blocks(size_bytes: int) -> int:
    return -(-size_bytes // BLOCK_BYTES) * BLOCK_BYTES


class Room(NamedTuple):
    size_bytes: int = 0
    files: int = 0

    @classmethod
    def of(cls, sizes_bytes: Collection[int]) -> "Room":
        return cls(sum(map(whole_blocks, sizes_bytes)), len(sizes_bytes))

    def plus(self, other: "Room") -> "Room":
        return Room(self.size_bytes + other.size_bytes, self.files + other.files)

    def minus(self, other: "Room") -> "Room":
        return Room(self.size_bytes - other.size_bytes, self.files - other.files)

    def holds(self, other: "Room") -> bool:
        return self.size_bytes >= other.size_bytes and self.files >= other.files


LENT = Room(128 << 20, 128)
"""Of the ledger's reserve, to a close. The ledger may have grown since the last commit, as by a new log."""
_UNSHARED = Room(LENT.size_bytes // 2, LENT.files // 2)
"""What a close leaves of that to one that goes before it."""
_CLOSES_AT_ONCE = 2
"""So that one may stall with all of its version written, and none of its logs freed."""
_OF_A_CLOSE = ("weights", "state", "manifest", "learning", "receipts", "scores", "turns")


class Refused(OSError):
    """Nothing is wrong with the disk."""


def require(free: Room, wanted: Room, reason: str | None = None) -> None:
    if not free.holds(wanted):
        lacking = messages.FULL if free.size_bytes < wanted.size_bytes else messages.NO_INODES
        raise Refused(errno.ENOSPC, reason or lacking)


class Close(NamedTuple):
    writes: Room
    """From now on."""
    frees: Room


def kept_for(closes: Collection[Close]) -> Room:
    """Enough for them in any order. Each keeps what it adds for good, and the largest what they add first."""

    def kept(unit: int) -> int:
        for_a_while = [min(close.writes[unit], close.frees[unit]) for close in closes]
        for_good = sum(close.writes[unit] for close in closes) - sum(for_a_while)
        return for_good + sum(heapq.nlargest(_CLOSES_AT_ONCE, for_a_while))

    return Room(kept(0), kept(1))


@dataclass
class _Model:
    latest: int = -1
    close: Room = field(default_factory=Room)
    """The most that the next one writes."""
    round: int = -1
    """The newest that is known to have a commit."""
    revision: int = 0
    """Of the record of the round after `latest`."""
    is_sealed: bool = False
    written: dict[str, int] = field(default_factory=dict)
    """Sizes by name, of what may be that round's version."""
    owed: dict[str, int] = field(default_factory=dict)
    """The same for the files of the latest version that this node was passed over for."""

    @property
    def is_closing(self) -> bool:
        return self.is_sealed and self.round == self.latest + 1

    def writes(self) -> Room:
        left = self.close.minus(Room.of(self.written.values() if self.is_closing else ()))
        return Room(max(0, left.size_bytes), max(0, left.files))


class Earmarks:
    """Any thread may call it."""

    def __init__(self, sums_of: Callable[[str, int], Room]) -> None:
        """`sums_of` gives what a round's sums and logs take on the disk, by its scope and number."""
        self._sums_of = sums_of
        self._models: dict[str, _Model] = {}
        self._lock = threading.Lock()

    def _model(self, scope: str) -> _Model:
        return self._models.setdefault(scope, _Model())

    def note_round(self, scope: str, latest: int, revision: int = 0, is_sealed: bool = False) -> None:
        """What had its number before the seal was an operator's, such as a copy to compare."""
        with self._lock:
            if (latest, revision) > ((model := self._model(scope)).latest, model.revision):
                if latest != model.latest or not is_sealed:
                    model.written = {}
                model.latest, model.revision, model.is_sealed = latest, revision, is_sealed

    def note_close(self, scope: str, most: Room) -> None:
        with self._lock:
            self._model(scope).close = most

    def note_owed(self, scope: str, sizes: Mapping[str, int]) -> None:
        with self._lock:
            self._model(scope).owed = dict(sizes)

    def note_commit(self, scope: str, round_number: int) -> None:
        with self._lock:
            self._model(scope).round = max(round_number, self._model(scope).round)

    def note_stored(self, files: Sizes) -> None:
        with self._lock:
            for name, size_bytes in files:
                if model := self._models.get(names.unscoped(name)[1]):
                    model.owed.pop(name, None)
                    if _version_closed_by(name) == model.latest + 1:
                        model.written[name] = size_bytes

    def keep_only(self, scopes: Collection[str]) -> None:
        with self._lock:
            self._models = {scope: model for scope, model in self._models.items() if scope in scopes}

    def may_be_behind(self, files: Iterable[str]) -> bool:
        """Whether a seal that it has yet to hear of would let some of these use the kept room."""
        with self._lock:
            for name in files:
                model = self._models.get(names.unscoped(name)[1])
                if model and _version_closed_by(name) > model.latest + model.is_sealed:
                    return True
        return False

    def admit(self, files: Sizes, free: Room, is_repair: bool = False) -> None:
        """Raises `Refused`, or else keeps room for the rounds of any commits among them.

        `free` is beyond the ledger's reserve and the writes that are under way.
        """
        wanted = Room.of([size_bytes for _, size_bytes in files])
        with self._lock:
            closes, added = self._closes(), dict[tuple[str, int], Room]()
            closing, others = set[str](), False
            for name, size_bytes in files:
                parsed, scope = pieces.parse_blob(name), names.unscoped(name)[1]
                model = self._models.get(scope) or _Model()
                if is_repair or _is_lasting(parsed, model):
                    require(free, wanted)
                elif _is_needed_to_close(name, parsed):
                    require(free.plus(LENT) if closes else free, wanted)
                elif model.is_closing and _version_closed_by(name) == model.round:
                    closing.add(scope)
                else:
                    others = True
                    if isinstance(parsed, names.SumName) and parsed.round > model.latest:
                        so_far = added.get((scope, parsed.round), Room())
                        added[scope, parsed.round] = so_far.plus(Room.of([size_bytes]))
            for scope in closing:
                self._require_its_turn(scope, wanted, free.plus(LENT), closes)
            if others:
                require(free, wanted)
                self._require_kept(free.minus(wanted), closes, added)
            for scope, number in added:
                self._model(scope).round = max(number, self._model(scope).round)

    def _closes(self) -> dict[str, Close]:
        """The sealed ones come first, in the order of their seals, which every node sees alike."""
        waiting = [one for one in self._models.items() if one[1].round > one[1].latest]
        waiting.sort(key=lambda one: (not one[1].is_closing, one[1].revision))
        return {scope: Close(model.writes(), self._sums_of(scope, model.round)) for scope, model in waiting}

    def _require_kept(
        self, left: Room, closes: Mapping[str, Close], added: Mapping[tuple[str, int], Room]
    ) -> None:
        then = dict(closes)
        for (scope, number), more in added.items():
            model = self._models.get(scope) or _Model()
            writes = model.writes() if number == model.latest + 1 else model.close
            then[scope] = Close(writes, self._sums_of(scope, number).plus(more))
        owed = Room.of([size for model in self._models.values() for size in model.owed.values()])
        kept = kept_for(then.values()).plus(owed)
        require(left, Room(kept.size_bytes), messages.KEPT_FOR_VERSIONS)
        require(left, kept, messages.INODES_KEPT)

    def _require_its_turn(self, scope: str, wanted: Room, free: Room, closes: Mapping[str, Close]) -> None:
        """It leaves room for each close before it that fits. If it may not fit, it comes after them all."""
        require(free, wanted)
        for other, close in closes.items():
            if free.holds(close.writes):
                if other != scope:
                    require(free.minus(close.writes).minus(_UNSHARED), wanted, messages.KEPT_FOR_VERSIONS)
                    free = free.minus(close.writes).plus(close.frees)
                elif close.writes.holds(wanted):
                    return


def _version_closed_by(name: str) -> int:
    """-1 if no close writes such a file."""
    parsed = pieces.parse_blob(name)
    return parsed.version if isinstance(parsed, names.VersionFileName) and parsed.kind in _OF_A_CLOSE else -1


def _is_lasting(parsed: object, model: _Model) -> bool:
    """A published version's file, a declaration of spending, or one by which a rescue skips the round."""
    if not isinstance(parsed, names.VersionFileName):
        return False
    skips = parsed.kind in ("manifest", "receipts") and 0 <= model.latest < parsed.version - 1
    return parsed.version <= model.latest or skips or parsed.kind == "declared"


def _is_needed_to_close(name: str, parsed: object) -> bool:
    """An aggregator's trial write, which it deletes at once, or the noise of a masked round."""
    if not isinstance(parsed, names.SumName):
        return False
    return not parsed.sequence or (parsed.sequence == names.REPLAY_SEQUENCE and name.startswith("log-"))
