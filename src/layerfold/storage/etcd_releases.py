"""What is known of etcd's releases. No I/O. See journal/etcd-release.md."""

from typing import NamedTuple

ADVICE = "Install 3.5.28 or a later 3.5, as scripts/install-etcd.sh does"
_OLDEST_LINE = (3, 4)


class Release(NamedTuple):
    major: int
    minor: int
    patch: int

    @classmethod
    def of(cls, text: str) -> "Release":
        major, minor, patch = map(int, text.split("."))
        return cls(major, minor, patch)

    def __str__(self) -> str:
        return ".".join(map(str, self))

    @property
    def has_known_bugs(self) -> bool:
        """In what a node uses every day: defragmentation, snapshots, transactions and reads."""
        return self < (3, 5, 28) or (3, 6, 0) <= self < (3, 6, 11)

    def objection(self, allows_untested: bool, stored: "Release | None") -> str:
        """Why it must not be started, on a folder that the release `stored` has written."""
        if stored and stored[:2] >= _OLDEST_LINE:  # A cluster that is being founded notes 3.0.
            line = f"{stored.major}.{stored.minor}"
            if self[:2] < stored[:2]:
                return f"cannot open this node's ledger, which is of etcd {line}. Install that line again"
            if self[:2] > (stored.major, stored.minor + 1):
                return (
                    f"is too far ahead of this node's ledger, which is of etcd {line}. "
                    f"First run every node on {stored.major}.{stored.minor + 1} until all are ready"
                )
        if self.has_known_bugs:
            is_bound = stored and stored >= (3, 6)  # A ledger cannot go back.
            return f"can corrupt the ledger. {'Install 3.6.11 or a later 3.6' if is_bound else ADVICE}"
        # A node reads etcd's files itself, and in a rescue writes to its log.
        if self >= (3, 6) and not allows_untested:
            return (
                f"has not been tested with Layerfold. {ADVICE}. "
                "If this cluster already runs that release, do not go back: set untested_etcd = true"
            )
        return ""
