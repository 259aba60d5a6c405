"""The lists of nodes as someone last saw them, and which of two such is believed. No I/O."""

from typing import NamedTuple

from layerfold.protocol import records
from layerfold.storage.interfaces import Snapshot

KEYS = records.STORAGE, records.RESHAPED, records.RESCUE
OUTGROWN = "its ledger is from before the cluster grew, and is replaced once the others have a majority"


class Newness(NamedTuple):
    """All 0 for lists that come from settings."""

    rescued: int = 0
    """The number of the ledger's last rescue. Revisions go back in one."""
    reshaped: int = 0
    """The revision of the last change of the nodes. An old ledger that runs on raises only its epoch."""
    epoch: int = 0


class Listing(NamedTuple):
    map: records.StorageMap
    newness: Newness = Newness()

    @classmethod
    def read(cls, snapshot: Snapshot) -> "Listing":
        """From a read of `KEYS`."""
        rescue = snapshot.decoded(records.RESCUE, records.Rescue)
        revisions = map(snapshot.revision_of, (records.RESHAPED, records.STORAGE))
        storage = snapshot.required(records.STORAGE, records.StorageMap)
        return cls(storage, Newness(rescue.number if rescue else 0, *revisions))

    def outgrows(self, old: "Listing") -> bool:
        """Whether the voters of that earlier list are no majority of these.

        Old disks, each within the losses allowed, could then make a whole ledger by themselves.
        """
        voters = set(self.map.voters.values())
        is_later = self.newness[:2] > old.newness[:2]
        return is_later and 2 * len(voters.intersection(old.map.voters.values())) <= len(voters)

    @property
    def elders(self) -> list[str]:
        """The first voters' URLs, so many that every majority of a list that this outgrows has one.

        Newcomers are listed last.
        """
        voters = list(self.map.voters.values())
        return voters[: (len(voters) // 2 + 1) // 2] if self.newness.reshaped else []


def may_be_old(snapshot: Snapshot) -> bool:
    """A rescued ledger has its survivor's lists, until the command writes the newest that any node knows."""
    rescue = snapshot.decoded(records.RESCUE, records.Rescue)
    return rescue is not None and not rescue.has_nodes
