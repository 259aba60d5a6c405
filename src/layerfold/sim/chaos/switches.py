"""How a run tells the wrappers inside its nodes what to do, and learns that they did: files in one folder."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from layerfold.support import files

Switch = Callable[[str], str | None]
Mark = Callable[[str], None]

VARIABLE = "LAYERFOLD_CHAOS_SWITCHES"
LOGS = "commit_logs"
ASK_TWICE = "ask_twice"
HOLD = "hold_"
"""Before a call that holders are to leave waiting."""
NEXT_RELEASE = "next_release"
"""With a dash and a node's name, it is that node's. Unless it is empty, a start runs the made-up release."""
EARLY_FORMAT = "early_format"
"""The planted bug of that release."""


class Switches:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    @contextmanager
    def on(self, name: str, value: object = "") -> Iterator[None]:
        for earlier in self.directory.glob(f"{name}@*"):
            earlier.unlink()
        self.leave(name, value)
        try:
            yield
        finally:
            (self.directory / name).unlink(missing_ok=True)

    def runs_next(self, node: str) -> bool:
        paths = self.directory / f"{NEXT_RELEASE}-{node}", self.directory / NEXT_RELEASE
        return next((bool(path.read_text()) for path in paths if path.exists()), False)

    def felt_by(self, name: str) -> str | None:
        """The node that acted on the switch since it was last turned on."""
        return next((path.name.partition("@")[2] for path in self.directory.glob(f"{name}@*")), None)

    def set_again(self, name: str, node: str) -> None:
        """If that node took the switch, and was killed before the run had seen what it did."""
        if not (self.directory / name).exists() and self.felt_by(name) == node:
            (self.directory / f"{name}@{node}").rename(self.directory / name)

    def read(self, name: str, node: str) -> str | None:
        """For a node: the value of a switch that stays on."""
        try:
            value = (self.directory / name).read_text()
        except FileNotFoundError:
            return None
        (self.directory / f"{name}@{node}").touch()
        return value

    def take(self, name: str, node: str) -> str | None:
        """For a node: the value of a switch that only the first to reach it gets."""
        try:
            return (self.directory / name).rename(self.directory / f"{name}@{node}").read_text()
        except FileNotFoundError:
            return None

    def mark(self, name: str) -> None:
        """For a node: tell the run that something happened."""
        (self.directory / name).touch()

    def marks(self, prefix: str) -> set[str]:
        """The rest of each."""
        return {path.name.removeprefix(prefix) for path in self.directory.glob(f"{prefix}*")}

    def leave(self, name: str, value: object) -> None:
        """Set a switch until it is set again."""
        files.write(self.directory / name, str(value).encode(), synced=False)
