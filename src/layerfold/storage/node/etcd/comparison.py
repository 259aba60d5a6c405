"""Judges a member's copy of the ledger by its checksums, and by other members' copies. No I/O.

Checksums miss a record that has none, one that has vanished and a wrong revision. For those the copies vote.
A database that came from another member has no vote, or it would vouch for its own source.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import Literal, NamedTuple

from layerfold.storage import checksums
from layerfold.storage.gateway import KeyValue

Verdict = Literal["sound", "damaged", "disputed", "unconfirmed"]


class Copy(NamedTuple):
    """One member's records, from this revision on."""

    revision: int
    hashes: frozenset[int]
    """Of those that no checksum speaks against."""
    damaged: int = 0

    @classmethod
    def of(cls, revision: int, found: Collection[KeyValue]) -> "Copy":
        kept = [item for item in found if checksums.opened(item.key, item.value)[0] != "damaged"]
        return cls(revision, frozenset(map(hash, kept)), len(found) - len(kept))

    @classmethod
    def joined(cls, pages: Collection["Copy"]) -> "Copy":
        hashes = frozenset[int]().union(*(page.hashes for page in pages))
        return cls(min(page.revision for page in pages), hashes, sum(page.damaged for page in pages))

    def is_confirmed_by(self, other: "Copy") -> bool:
        """The other's damaged records say nothing, and the rest of them still do."""
        has_as_many = len(self.hashes) + self.damaged == len(other.hashes) + other.damaged
        return self.revision == other.revision and has_as_many and other.hashes <= self.hashes


class Witness(NamedTuple):
    copy: Copy
    is_original: bool


def judge(me: Witness, others: Iterable[Witness], is_alone: bool) -> Verdict:
    """A member that is alone has nothing better, and its clients check each record that they read."""
    if is_alone:
        return "sound"
    if me.copy.damaged:
        return "damaged"
    agreeing, differing = list[Witness](), list[Witness]()
    for other in others:
        (agreeing if me.copy.is_confirmed_by(other.copy) else differing).append(other)
    if not differing:
        return "sound" if agreeing else "unconfirmed"
    votes = sum(one.is_original for one in (me, *agreeing))
    against = max(Counter(one.copy for one in differing if one.is_original).values(), default=0)
    if max(votes, against) < 2 or votes == against:
        return "disputed"
    return "sound" if votes > against else "damaged"
