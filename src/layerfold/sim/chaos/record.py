"""All that the clients sent and got back: `record.jsonl`, and a folder of bytes named by hash."""

import time
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
from blake3 import blake3
from msgspec import Struct

from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Profile

T = TypeVar("T")
RECORD_FORMAT = 1

Ask = Literal["info", "check_in", "latest", "version", "file", "upload", "lookup", "receipts", "trespass"]
OF_DELETED = "deleted models"
MODELS = "models"
"""The folder of the records of the models beside the first."""


class Start(Struct, tag=True, kw_only=True):
    format: int = RECORD_FORMAT
    settings: dict[str, Any]
    """The round settings that the operator chose."""
    makers: list[str]
    manifest_key: str
    phone_prefix: str
    """Tells this run's phones from those of an earlier run on the same cluster."""
    first_version: int
    seal_key: str = ""
    """The test cluster's, in hex, if its rounds are private."""
    model: str = ""
    """Its id. Each model has a record of its own."""


class Update(Struct, tag=True, frozen=True, kw_only=True):
    """Bytes that a phone means to send under its ticket for `round`. No two have the same digest."""

    round: int
    maker: str
    phone: str
    profile: Profile
    digest: str
    """As the phone names it, which may be XXH3."""
    file: str
    secrets: str = ""
    """The file of its `Secrets`, if it is masked."""


class Secrets(Struct, frozen=True):
    terms: str
    mark: bytes
    examples: int
    layers: dict[int, tuple[bytes, bytes, float]]
    """Its key in int32, in float32 what its codes open to under that, and its delta's norm."""
    is_hostile: bool = False
    """The phone's codes are garbage, so each of its buckets must be dropped."""


class Given(Struct, frozen=True):
    """A holder's share of one bucket. Each holder notes these in a file of its own, before it answers."""

    holder: str
    terms: str
    slot: int
    maker: str
    phones: tuple[str, ...]
    marks: bytes
    share: bytes


class Drawn(Struct, frozen=True):
    """One draw of a holder's noise, noted in the same way."""

    holder: str
    terms: str
    mark: bytes
    secret: bytes
    parents: dict[int, bytes]
    """By layer, the secret of the draw that it takes back."""
    place: int = 0
    maker: str = ""
    """The maker of the bucket that this draw is for."""


class Voted(Struct, frozen=True):
    """A holder's vote, noted in the same way."""

    holder: str
    terms: str
    plan: str
    is_unbroken: bool


class Greeted(Struct, frozen=True):
    """The holders that had answered a leader when it drew up a round's terms."""

    terms: str
    holders: list[str]


class Mean(Struct, frozen=True):
    """What an aggregator made of one layer's buckets, noted before it steps. No route serves this."""

    terms: str
    layer: int
    credits: dict[str, float]
    """What each maker's weights were multiplied by."""
    values: bytes


class Swept(Struct, frozen=True):
    """Each storage node notes these in a file of its own, before it deletes."""

    node: str
    sweep: str
    """The scope that it was sweeping, or `OF_DELETED`."""
    scope: str
    files: int


class Exchange(Struct, tag=True, kw_only=True, omit_defaults=True):
    ask: Ask
    server: str
    subject: str = ""
    """An update's digest, a file's name, or the maker whose receipts were asked for."""
    number: int = 0
    """The version or round asked for, the highest version that the caller had seen, or an upload's offset."""
    began_s: float
    ended_s: float = 0.0
    status: int = 0
    """0 if no whole answer came."""
    answer: str = ""
    """The body. For a file, the hash of the body."""
    held_bytes: int = 0
    """The `Upload-Offset` that the server answered with."""


class Revert(Struct, tag=True):
    """An operator asks to train on from `version`. Recorded again with `number` once that is promised."""

    version: int
    number: int | None = None


class Ending(Struct, tag=True):
    """An operator asks for this round to be ended."""

    round: int


class Deletion(Struct, tag=True):
    """An operator asks for the model to be deleted. Recorded again once it is done."""

    at_s: float
    is_done: bool = False


class Note(Struct, tag=True):
    """What the faults did. For people: the checker ignores it."""

    at_s: float
    clock: str
    text: str


class End(Struct, tag=True):
    last_version: int
    """The latest version once the load had stopped. The audit asked for everything up to it."""
    audit_began_s: float


Event = Start | Update | Exchange | Revert | Ending | Deletion | Note | End


class Record:
    def __init__(self, directory: Path, holders_notes: Path | None = None) -> None:
        self._notes = holders_notes or directory
        self._events = directory / "record.jsonl"
        self._files = directory / "files"

    def has_begun(self) -> bool:
        return b'{"type":"Start"' in self._events.read_bytes()

    def events(self) -> list[Event]:
        try:
            events = msgspec.json.Decoder(Event).decode_lines(self._events.read_bytes())
        except (OSError, msgspec.DecodeError) as error:
            raise LayerfoldError(f"cannot read {self._events}: {error}") from None
        if [event.format for event in events if isinstance(event, Start)] != [RECORD_FORMAT]:
            raise LayerfoldError(f"{self._events} is not a record of format {RECORD_FORMAT}")
        return list(events)

    def given(self) -> list[Given]:
        return self._noted("*.given", Given)

    def draws(self) -> list[Drawn]:
        return self._noted("*.drawn", Drawn)

    def votes(self) -> list[Voted]:
        return self._noted("*.voted", Voted)

    def greeted(self) -> list[Greeted]:
        return self._noted("*.greeted", Greeted)

    def means(self) -> list[Mean]:
        return self._noted("*.means", Mean)

    def swept(self) -> list[Swept]:
        return self._noted("*.swept", Swept)

    def _noted(self, pattern: str, kind: type[T]) -> list[T]:
        """A line that a kill cut short was never acted on."""
        lines = (line for path in self._notes.glob(pattern) for line in path.read_bytes().splitlines())
        return [msgspec.json.decode(line, type=kind) for line in lines if line.endswith(b"}")]

    def read(self, name: str) -> bytes:
        """Raises FileNotFoundError if no answer had the hash that `name` ends in."""
        return (self._files / name.rpartition(".")[2]).read_bytes()


class Recorder(Record):
    """One process writes it on one monotonic clock, so its times order the answers."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._files.mkdir(parents=True)
        self._output = self._events.open("wb")
        self.origin_s = time.monotonic()

    def now_s(self) -> float:
        return time.monotonic() - self.origin_s

    def add(self, event: Event) -> None:
        self._output.write(msgspec.json.encode(event) + b"\n")

    def note(self, text: str) -> None:
        self.add(Note(self.now_s(), time.strftime("%H:%M:%S"), text))
        self._output.flush()

    def keep(self, data: bytes) -> str:
        digest = blake3(data).hexdigest()
        (self._files / digest).write_bytes(data)
        return digest

    @property
    def is_closed(self) -> bool:
        return self._output.closed

    def close(self) -> None:
        self._output.close()
