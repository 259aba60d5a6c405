"""The ledger's live keys at one revision, decoded."""

from typing import TypeVar

import msgspec

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.messages import Release
from layerfold.protocol.weights import require_format
from layerfold.storage.interfaces import Snapshot

T = TypeVar("T")


def decoded(snapshot: Snapshot, key: str, kind: type[T]) -> T | None:
    entry = snapshot.entries.get(key)
    return msgspec.json.decode(entry.value, type=kind) if entry else None


def decoded_under(snapshot: Snapshot, prefix: str, kind: type[T]) -> dict[str, T]:
    return {
        key.removeprefix(prefix): msgspec.json.decode(entry.value, type=kind)
        for key, entry in snapshot.entries.items()
        if key.startswith(prefix)
    }


class View:
    def __init__(self, snapshot: Snapshot) -> None:
        entries = snapshot.entries
        if records.ROUND not in entries:
            raise Unavailable("the cluster has no model yet: run `layerfold init`")
        require_format(entries[records.ROUND].value, records.LEDGER_FORMAT, "the ledger")
        self.revision = snapshot.revision
        self.revision_of = snapshot.revision_of
        self.round = msgspec.json.decode(entries[records.ROUND].value, type=records.Round)
        self.config = msgspec.json.decode(entries[records.CONFIG].value, type=records.Config)
        self.secrets = msgspec.json.decode(entries[records.SECRETS].value, type=records.Secrets)
        self.storage = msgspec.json.decode(entries[records.STORAGE].value, type=records.StorageMap)
        self.epoch = snapshot.revision_of(records.STORAGE)
        self.release = decoded(snapshot, records.RELEASE, Release)
        self.members = decoded_under(snapshot, records.MEMBER, records.Member)
        self.beats = decoded_under(snapshot, records.BEAT, records.Beat)
        self.sequences = decoded_under(snapshot, records.SEQUENCE, int)
        leader = decoded(snapshot, records.LEADER, str)
        self.leader = leader if leader in self.members else None

    def unchanged(self, *keys: str) -> dict[str, int]:
        """Guards that hold for as long as these keys are as they are here."""
        return {key: self.revision_of(key) for key in keys}
