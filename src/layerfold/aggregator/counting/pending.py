"""The updates that one incarnation has taken in and not yet answered. Nothing here does I/O or reads a clock.

| Stage | The update | The next commit |
|---|---|---|
| `PLACING` | waits for a place in its maker's share | |
| `CLAIMING` | waits for its claim | waits a little for it |
| `CONTESTED` | met another claim, whose fate is being found | goes without it, since it seldom wins |
| `FOLDING` | has its claim, and is being added to the sums | waits a little, unless it was contested |
| `FOLDED` | is wholly in the sums | lists it |
| `LISTED` | is in the commit under way | |
| `SETTLED` | is counted, or was refused, or the tally has stopped. The book says which. | |

Any stage can end in `SETTLED`. A claim or a fold that is under way then runs on, and moves nothing.
"""

import asyncio
import enum
import itertools
from collections.abc import Iterable

MAX_UNLISTED_BYTES = 350_000
"""A folded batch cannot be split, so this keeps a commit inside the ledger's 1.5 MiB, beside every share."""


class Stage(enum.IntEnum):
    PLACING, CLAIMING, CONTESTED, FOLDING, FOLDED, LISTED, SETTLED = range(7)


_NEXT = {
    Stage.PLACING: (Stage.CLAIMING,),
    Stage.CLAIMING: (Stage.CONTESTED, Stage.FOLDING),
    Stage.CONTESTED: (Stage.FOLDING,),
    Stage.FOLDING: (Stage.FOLDED,),
    Stage.FOLDED: (Stage.LISTED,),
    Stage.LISTED: (),
}
_ARRIVING = Stage.CLAIMING, Stage.CONTESTED, Stage.FOLDING


class Miscount(RuntimeError):
    """A bug in the counting. The incarnation stops before it can store the result."""


class Update:
    """All that a tally knows of one phone's attempt."""

    __slots__ = ("arrived", "awaited", "body_bytes", "is_overdue", "phone", "room_bytes", "settled", "stage")

    def __init__(self, phone: str, room_bytes: int, body_bytes: int, is_overdue: bool) -> None:
        self.phone = phone
        self.room_bytes = room_bytes
        """How much of `MAX_UNLISTED_BYTES` the update takes until a commit lists it."""
        self.body_bytes = body_bytes
        self.is_overdue = is_overdue
        """The phone sent it again after another server died, so it is committed sooner."""
        self.stage = Stage.PLACING
        self.settled = asyncio.Event()
        loop = asyncio.get_running_loop()
        self.arrived: asyncio.Future[None] = loop.create_future()
        """Done once the update is folded or settled."""
        self.awaited: asyncio.Future[None] = loop.create_future()
        """Done once no commit need wait for the update."""


class Pending:
    """At most one update for each phone, which is why an incarnation folds a phone only once."""

    def __init__(self) -> None:
        self._by_phone: dict[str, Update] = {}
        self._at: dict[Stage, dict[str, Update]] = {stage: {} for stage in _NEXT}
        """Each stage's updates, in the order in which they reached it."""
        self.unlisted_bytes = 0
        self.overdue = 0
        """How many of the unlisted updates are overdue."""
        self.made_room = asyncio.Event()

    def __len__(self) -> int:
        return len(self._by_phone)

    def get(self, phone: str) -> Update | None:
        return self._by_phone.get(phone)

    def at(self, *stages: Stage) -> list[Update]:
        return [update for stage in stages for update in self._at[stage].values()]

    @property
    def unlisted(self) -> int:
        """How many updates no commit has taken yet."""
        return len(self._by_phone) - len(self._at[Stage.LISTED])

    @property
    def is_full(self) -> bool:
        return self.unlisted_bytes >= MAX_UNLISTED_BYTES

    @property
    def has_awaited(self) -> bool:
        folding = self._at[Stage.FOLDING].values()
        return bool(self._at[Stage.CLAIMING]) or not all(update.awaited.done() for update in folding)

    def awaited(self) -> list[asyncio.Future[None]]:
        return [update.awaited for update in self.at(*_ARRIVING) if not update.awaited.done()]

    def arriving(self) -> list[asyncio.Future[None]]:
        return [update.arrived for update in self.at(*_ARRIVING)]

    def newest_claims_bytes(self, count: int) -> int:
        """The memory that the bodies of the last `count` updates to ask for a claim hold."""
        newest = itertools.islice(reversed(self._at[Stage.CLAIMING].values()), count)
        return sum(update.body_bytes for update in newest)

    def admit(self, update: Update) -> None:
        if update.phone in self._by_phone:
            raise Miscount("a phone has two attempts under way")
        self._by_phone[update.phone] = self._at[Stage.PLACING][update.phone] = update
        self.unlisted_bytes += update.room_bytes
        self.overdue += update.is_overdue

    def move(self, update: Update, to: Stage) -> None:
        was = update.stage
        if was is Stage.SETTLED:
            return
        if to is not Stage.SETTLED and to not in _NEXT[was]:
            raise Miscount(f"an update cannot go from {was.name} to {to.name}")
        del self._at[was][update.phone]
        update.stage = to
        if to is Stage.SETTLED:
            del self._by_phone[update.phone]
            update.settled.set()
        else:
            self._at[to][update.phone] = update
        if was < Stage.LISTED <= to:
            self.unlisted_bytes -= update.room_bytes
            self.overdue -= update.is_overdue
        if to >= Stage.LISTED:
            self.made_room.set()
        if was < Stage.FOLDED <= to:
            update.arrived.set_result(None)
        if (to is Stage.CONTESTED or to >= Stage.FOLDED) and not update.awaited.done():
            update.awaited.set_result(None)

    def folded_for(self, phones: Iterable[str]) -> list[Update]:
        """The updates that a commit of these receipts lists. They must be exactly the folded ones."""
        folded = self._at[Stage.FOLDED]
        listed = list(phones)
        if len(listed) != len(folded) or folded.keys() != set(listed):
            raise Miscount(f"a commit has {len(listed)} receipts, and they are not the {len(folded)} folded")
        return [folded[phone] for phone in listed]

    def settle_all(self) -> None:
        for update in list(self._by_phone.values()):
            self.move(update, Stage.SETTLED)
