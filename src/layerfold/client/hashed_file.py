"""A JSON file of the phone's own, whose first line is the hash of the rest. These calls block."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
from blake3 import blake3

from layerfold.errors import LayerfoldError
from layerfold.support import files


class Damaged(LayerfoldError):
    pass


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """Against other threads and processes. Hold it from a read to its write, and for nothing slow."""
    try:
        files.make_directory(path.parent, 0o700)
        with path.with_name(path.name + ".lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield
    except OSError as error:
        raise LayerfoldError(f"the phone cannot keep its notes by `turns_file`: {error}") from None


def read(path: Path) -> bytes:
    """An empty list if there is no file."""
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        return b"[]"
    if data.startswith(b"["):  # Release 0.5.0 gave its turns no hash.
        return data
    stated, _, rest = data.partition(b"\n")
    if stated != blake3(rest).hexdigest().encode():
        raise Damaged(f"{path} is damaged, so the phone sends nothing")
    return rest


def write(path: Path, value: object) -> None:
    data = msgspec.json.encode(value)
    files.write(path, blake3(data).hexdigest().encode() + b"\n" + data)
