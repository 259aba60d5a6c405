"""A node's data directory: its lock, its format, and what the node remembers of the cluster."""

import asyncio
import errno
import fcntl
import os
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from layerfold.errors import LayerfoldError
from layerfold.protocol.names import digest
from layerfold.protocol.records import StorageMap
from layerfold.storage import ledger_format
from layerfold.storage.listing import Listing, Newness
from layerfold.storage.messages import Position
from layerfold.storage.node.disk import MOVED
from layerfold.storage.roles import MOST_WITH_LEDGER
from layerfold.storage.settings import StorageSettings
from layerfold.support import files

DATA_FORMAT = 2
MEMORY_FILE = "node.json"
BLOB_FOLDER = "blobs"


class Proof(Struct, frozen=True):
    """The voters that were left after so many removals have committed an entry by themselves."""

    follows: frozenset[str]
    """A rescue counts the removals anew."""
    removals: int


class Memory(Struct, frozen=True, kw_only=True):
    """It may be as old as the rest of the disk, so it is only ever a lower bound."""

    name: str
    ledger: str
    cluster: str = ""
    formed: bool = False
    nodes: dict[str, str] = {}
    ledger_nodes: dict[str, str] = {}
    epoch: int = 0
    rescued: int = 0
    reshaped: int | None = None
    """Releases up to 0.4.0 did not note it. No change had come since `epoch`, which does as well."""
    known_urls: frozenset[str] = frozenset()
    """All that its ledger has listed, and those in its settings when it first read that."""
    left_urls: frozenset[str] | None = None
    """See `former_voters`. Releases up to 0.5.0 did not note it."""
    heard: Listing | None = None
    """Lists that outgrow those above, until it has read them in its own ledger."""
    is_refilling: bool = False
    """It began with an empty disk, and has not caught up since."""
    learner: bool = False
    """Its etcd member may have no vote."""
    may_vote: bool = False
    """With `learner`: it has yet to see its old vote removed, or has asked for a new one."""
    in_rescue: bool = False
    """It has taken part in a rescue, and not served since."""
    rescued_from: Position | None = None
    """Where the log ended from which that rescue began."""
    follows: frozenset[str] = frozenset()
    """The rescues that its ledger has marked."""
    etcd_line: tuple[int, int] | None = None
    """That which last started on its ledger. The database has such a note too, but with no checksum."""
    database_id: int = 0
    """Of etcd's database, when that was last known to be no mere copy of another member's."""
    proof: Proof | None = None
    """Without one, a start waits for a node whose vote is suspended. See `etcd/suspension.py`."""
    cuts_ended_at: tuple[float, ...] = ()
    """The dates of the last few long cuts between nodes. They only time a suspension. See `etcd/grace.py`."""
    seen_format: int = 0
    """The highest that it has known the ledger to have."""

    @property
    def proven_removals(self) -> int:
        return self.proof.removals if self.proof and self.proof.follows == self.follows else 0

    @property
    def listing(self) -> Listing:
        newness = Newness(self.rescued, self.epoch if self.reshaped is None else self.reshaped, self.epoch)
        return Listing(StorageMap(self.nodes, self.ledger_nodes), newness)

    @property
    def former_voters(self) -> frozenset[str]:
        """The URLs that have ever left the list of voters, though some may have come back."""
        if self.left_urls is not None or not self.listing.newness.reshaped:
            return self.left_urls or frozenset()
        never_voted = list(self.nodes.values())[MOST_WITH_LEDGER:]
        return self.known_urls.difference(self.listing.map.voters.values(), never_voted)


class _Envelope(Struct):
    format: int
    hash: str
    memory: msgspec.Raw


def _seal(data_format: int, memory: bytes) -> str:
    return digest(b"%d %b" % (data_format, memory))


def read_memory(path: Path) -> Memory | None:
    """None if the file is missing or damaged."""
    try:
        envelope = msgspec.json.decode((path / MEMORY_FILE).read_bytes(), type=_Envelope)
    except (FileNotFoundError, ValueError):
        return None
    if envelope.hash != _seal(envelope.format, bytes(envelope.memory)):
        return None
    if envelope.format > DATA_FORMAT:
        raise LayerfoldError(f"{path} has format {envelope.format}, and this release reads {DATA_FORMAT}")
    return msgspec.json.decode(envelope.memory, type=Memory)


class DataDir:
    def __init__(self, settings: StorageSettings) -> None:
        self.path = Path(settings.data_dir).expanduser().absolute()
        self.blobs = self.path / BLOB_FOLDER
        self.etcd = self.path / "etcd"
        self.etcd_set_aside = self.path / "etcd.old"
        self.etcd_arriving = self.path / "etcd.new"
        self.sqlite = self.path / "ledger.sqlite"
        self.memory = Memory(name=settings.name, ledger=settings.ledger, is_refilling=True)

    async def __aenter__(self) -> "DataDir":
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            files.sync_directory(self.path.parent)
            self._lock = os.open(self.path, os.O_RDONLY)
        except OSError as error:
            raise LayerfoldError(f"cannot use data_dir {self.path}: {error.strerror}") from None
        try:
            await self._take_lock()
            self._load()
        except OSError as error:
            os.close(self._lock)
            raise LayerfoldError(f"cannot use data_dir {self.path}: {error.strerror}") from None
        except BaseException:
            os.close(self._lock)
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        os.close(self._lock)

    def remember(self, **changes: Any) -> None:
        memory = msgspec.structs.replace(self.memory, **changes)
        if memory != self.memory:
            self._save(memory)

    async def _take_lock(self) -> None:
        for _ in range(20):  # A node that was just killed may still be letting go.
            try:
                return fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                await asyncio.sleep(0.1)
        raise LayerfoldError(f"another storage node is using {self.path}")

    def _load(self) -> None:
        wanted, found = self.memory, read_memory(self.path)
        if found and found.name != wanted.name:
            raise LayerfoldError(f"{self.path} belongs to node {found.name!r}, not {wanted.name!r}")
        other_ledger = self.sqlite if wanted.ledger == "etcd" else self.etcd
        if other_ledger.exists():
            raise LayerfoldError(f"ledger is {wanted.ledger!r}, but this node's ledger is in {other_ledger}")
        if found:
            ledger_format.require_known(found.seen_format, f"the cluster of {self.path}")
            self.memory = found
        else:
            # A disk that has been used must never help to found a new cluster over its data.
            self._save(
                msgspec.structs.replace(wanted, formed=self.etcd.exists() or any(self.blobs.glob("v*")))
            )

    def _save(self, memory: Memory) -> None:
        if not os.path.samestat(os.fstat(self._lock), self.path.stat()):
            raise OSError(errno.ESTALE, MOVED)  # This memory would claim too much for that disk.
        body = msgspec.json.encode(memory)
        envelope = _Envelope(DATA_FORMAT, _seal(DATA_FORMAT, body), msgspec.Raw(body))
        files.write(self.path / MEMORY_FILE, msgspec.json.encode(envelope))
        self.memory = memory
