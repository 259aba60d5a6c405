"""What a rehearsal has found so far, and the file from which a stopped one goes on."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec import Struct

from layerfold.errors import LayerfoldError
from layerfold.protocol import names
from layerfold.protocol.messages import Manifest
from layerfold.protocol.scores import Score
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.rehearsal import servers
from layerfold.sim.rehearsal.shelf import Shelf
from layerfold.support import files

_FILE = "progress.json"
_REMEDY = "Pass --afresh to begin it again, or --out with another folder"


class Point(Struct, frozen=True, kw_only=True):
    """A version that was scored."""

    round: int
    overall: Score
    makers: dict[str, Score]
    days: float = 0.0
    """Of real rounds that each last until their deadline."""
    epsilon: float | None = None
    """Spent so far. None without a budget."""


class Inputs(Struct, frozen=True, kw_only=True):
    """All that decides a run's curve. A run goes on only under the same."""

    model: str
    text: str
    """`model` and `text` are hashes."""
    settings: RoundSettings
    phones: int
    seed: int
    passages: int
    exactness: bool
    release: str


class Progress(Struct, kw_only=True):
    inputs: Inputs
    version: Manifest
    is_quick: bool | None = None
    """Whether phones take the shortcuts. None until they have been tried."""
    points: list[Point] = []
    uploads: int = 0
    upload_bytes: int = 0
    by_layer: list[int]
    """How many of those uploads had each layer."""
    silent: list[str] = []
    """The files of users who had nothing to train on."""

    def needed(self) -> set[str]:
        return servers.needed(self.version, self.inputs.settings)


class Keeper:
    """Keeps one run's folder: the last saved version's files, and the newest one's."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / _FILE
        self.shelf = Shelf(folder / "files")
        self._saved: set[str] = set()

    def load(self, inputs: Inputs) -> Progress | None:
        """None if no run was saved here. It raises rather than lose another run, or go on from a bad one."""
        place = self._path.parent
        if not self._path.exists():
            return None
        try:
            found = msgspec.json.decode(self._path.read_bytes(), type=Progress)
        except msgspec.DecodeError as error:
            raise LayerfoldError(f"cannot read {self._path}: {error}. {_REMEDY}") from None
        if other := [
            one for one in Inputs.__struct_fields__ if getattr(found.inputs, one) != getattr(inputs, one)
        ]:
            raise LayerfoldError(f"the run in {place} differs from this in its {', '.join(other)}. {_REMEDY}")
        for name in found.needed():
            if not (self.shelf.has(name) and names.digest(self.shelf.read(name)) == name.rpartition(".")[2]):
                raise LayerfoldError(f"{self.shelf.folder / name} is missing or damaged. {_REMEDY}")
        self._saved = found.needed()
        return found

    def forget(self) -> None:
        self._path.unlink(missing_ok=True)

    def save(self, progress: Progress) -> None:
        self.shelf.sync(progress.needed() - self._saved)
        files.write(self._path, msgspec.json.encode(progress))
        self._saved = progress.needed()
        self.tidy(progress)

    def tidy(self, progress: Progress) -> None:
        self.shelf.keep_only(self._saved | progress.needed())


@contextmanager
def alone_in(folder: Path) -> Iterator[None]:
    """Two rehearsals in one folder would delete each other's files."""
    try:
        files.make_directory(folder)
        with (folder / ".lock").open("w") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise LayerfoldError(
                    f"another rehearsal is using {folder}: pass --out with another"
                ) from None
            yield
    except OSError as error:
        raise LayerfoldError(f"cannot keep the rehearsal in {folder}: {error}") from None
