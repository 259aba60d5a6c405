"""Reads and tokenizes the files of a `Text`."""

import os
from collections.abc import Iterable, Iterator
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerfold.client import unseen
from layerfold.client.threads import stop_if_cancelled
from layerfold.client.training_vocabulary import Vocabulary
from layerfold.errors import LayerfoldError

_CONTINUATION_BYTES = bytes(range(0x80, 0xC0))
"""In UTF-8, no character begins with one of these."""


class File(NamedTuple):
    path: Path
    text: str
    tokens: NDArray[np.int64]


class Files:
    """Touches neither the paths nor the tokenizer until it is asked to read."""

    def __init__(self, paths: Iterable[Path], tokenizer: Any) -> None:
        self._given = paths
        self._paths: list[Path] = []
        self._tokenizer = tokenizer

    @cached_property
    def vocabulary(self) -> Vocabulary:
        return Vocabulary(self._tokenizer)

    def _list(self) -> None:
        """The paths may come from a generator, which gives them only once."""
        given = self._given
        self._given = ()
        self._paths.extend(given)

    def read(self) -> list[File]:
        """Raises if any file or word cannot be read."""
        self._list()
        return [self._tokenized(path, text_of(path)) for path in self._paths]

    def read_what_can_be(self, most_bytes: int | None) -> list[File]:
        """Logs and leaves out whatever fails. With `most_bytes`, it reads under twice that, newest first."""
        with unseen.failures("listing"):
            self._list()
        files = []
        for path in self._paths if most_bytes is None else _newest(self._paths, most_bytes):
            with unseen.failures("reading"):
                files.append(self._spellable(path, text_of(path, most_bytes)))
        return files

    def _spellable(self, path: Path, text: str) -> File:
        with unseen.failures("spelling"):
            return self._tokenized(path, text)
        return self._tokenized(path, self.vocabulary.spellable(text))

    def _tokenized(self, path: Path, text: str) -> File:
        stop_if_cancelled()
        return File(path, text, np.array(self.vocabulary.read(text), np.int64))


def _newest(paths: Iterable[Path], most_bytes: int) -> Iterator[Path]:
    """The files that were changed last, until they have `most_bytes` together."""
    found: dict[Path, os.stat_result] = {}
    for path in paths:
        with unseen.failures("reading"):
            found[path] = path.stat()
    for path in sorted(found, key=lambda path: -found[path].st_mtime_ns):
        if most_bytes > 0:
            yield path
        most_bytes -= found[path].st_size


def text_of(path: Path, last_bytes: int | None = None) -> str:
    try:
        if last_bytes is None or path.stat().st_size <= last_bytes:
            text = path.read_text(encoding="utf-8-sig")
        else:
            text = _end_of(path, last_bytes)
    except (OSError, UnicodeDecodeError) as error:
        raise LayerfoldError(f"cannot read {path} as UTF-8 text: {error}") from None
    if "\0" in text:
        raise LayerfoldError(f"{path} holds NUL characters: save it as UTF-8, not UTF-16")
    return text.strip(" \t\n")


def _end_of(path: Path, size_bytes: int) -> str:
    """From the first whole character on, with lines that end as `read_text` would give them."""
    with path.open("rb") as file:
        file.seek(-size_bytes, os.SEEK_END)
        text = file.read(size_bytes).lstrip(_CONTINUATION_BYTES).decode()
    return text.replace("\r\n", "\n").replace("\r", "\n")
