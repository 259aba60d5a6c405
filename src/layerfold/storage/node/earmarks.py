"""The room on a node's disk that commits must leave for the versions of the open rounds. No I/O.

Only a publication frees a round's logs and sums. So if they could take the last of the disk, no round could
end. A commit is refused first, which is before its receipts: journal/room-for-versions.md.
"""

import threading
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from layerfold.protocol import names
from layerfold.protocol.messages import Manifest
from layerfold.storage.coding import pieces

_GROWING_STEPS = 2
"""A layer's first step adds the optimiser's state to its files, and its second the average."""


def next_version_bytes(latest: Manifest) -> int:
    """About what the version after this one will take, if every layer changes."""
    return sum(
        file.size_bytes * (2 if layer.steps < _GROWING_STEPS else 1)
        for layer in latest.layers
        for file in layer.stored()
    )


@dataclass
class _Model:
    latest: int = -1
    version_bytes: int = 0
    round: int = -1
    """The newest that is known to have a commit."""
    written_bytes: int = 0
    """Of that round's version."""

    def kept_bytes(self, committing_in: int) -> int:
        if committing_in > max(self.round, self.latest):
            return self.version_bytes
        return max(0, self.version_bytes - self.written_bytes) if self.round > self.latest else 0


class Earmarks:
    """Any thread may call it."""

    def __init__(self) -> None:
        self._models: dict[str, _Model] = {}
        self._lock = threading.Lock()

    def note_latest(self, scope: str, version: int, next_bytes: int) -> None:
        with self._lock:
            model = self._models.setdefault(scope, _Model())
            model.latest, model.version_bytes = version, next_bytes

    def note_stored(self, files: Iterable[tuple[str, int]]) -> None:
        """By name and size."""
        for name, size_bytes in files:
            parsed = pieces.parse_blob(name)
            scope = names.unscoped(name)[1]
            if isinstance(parsed, names.SumName) and parsed.sequence:  # 0 is a trial, which no receipt needs.
                self.note_commit(scope, parsed.round)
            elif isinstance(parsed, names.VersionFileName):
                with self._lock:
                    if (model := self._models.get(scope)) and model.round == parsed.version:
                        model.written_bytes += size_bytes

    def note_commit(self, scope: str, round_number: int) -> None:
        with self._lock:
            if round_number > (model := self._models.setdefault(scope, _Model())).round:
                model.round = round_number
                model.written_bytes = 0

    def keep_only(self, scopes: Collection[str]) -> None:
        with self._lock:
            self._models = {scope: model for scope, model in self._models.items() if scope in scopes}

    def kept_from(self, files: Iterable[str]) -> int:
        """The bytes that a write of these must leave free. A replay may use them, since it ends its logs."""
        rounds = {
            names.unscoped(name)[1]: parsed.round
            for name in files
            if isinstance(parsed := pieces.parse_blob(name), names.SumName)
            and parsed.sequence != names.REPLAY_SEQUENCE
        }
        if not rounds:
            return 0
        with self._lock:
            return sum(model.kept_bytes(rounds.get(scope, -1)) for scope, model in self._models.items())
