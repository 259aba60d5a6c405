"""The text that has gone into masked sums without noise, and so must go into no other.

Two sums of the same texts, less one, would differ by that one's update. See journal/text-is-used-once.md.

A *mark* is a hash of eight tokens in a row, or of a text's name and its first few. A token counts as used if
it is under a noted mark, wherever it now stands. Marks are noted end to end, and not at every token, since
overlapping ones would spell the text out.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import islice
from typing import TypeVar

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray
from xxhash import xxh3_64_intdigest

from layerfold.client import hashed_file
from layerfold.client.masking import Masking
from layerfold.protocol import tickets
from layerfold.protocol.messages import Invitation

Batch = TypeVar("Batch", bound=ArrayLike)

_MARKED_TOKENS = 8
_LAST_TOKENS = 4
"""Each of a stretch's last tokens ends a mark, since three may change as its text grows."""
_MOST_MARKS = 1 << 17
_NEW_BATCH_ONE_IN = 4
"""A batch cannot be cut, and must not be lost for one stock phrase."""


class Marks:
    """Of named texts that lie end to end: the mark that ends at each token."""

    def __init__(self, texts: Iterable[tuple[str, ArrayLike]]) -> None:
        values = [_marks_of(name, np.asarray(tokens).astype(np.uint64)) for name, tokens in texts]
        self.values = np.concatenate([np.zeros(0, np.uint64), *values])
        self.offsets = np.concatenate([np.arange(0), *(np.arange(len(each)) for each in values)])


def _marks_of(name: str, tokens: NDArray[np.uint64]) -> NDArray[np.uint64]:
    marks = np.ones(len(tokens), np.uint64)
    marks[: _MARKED_TOKENS - 1] = xxh3_64_intdigest(os.fsencode(name))
    for back in reversed(range(min(_MARKED_TOKENS, len(tokens)))):
        mixed = (marks[back:] ^ tokens[: len(tokens) - back]) * np.uint64(0x9E3779B97F4A7C15)
        marks[back:] = mixed ^ mixed >> np.uint64(32)
    return marks >> np.uint64(16)


class UsedText:
    def __init__(self, known: Iterable[int], was_lost: bool = False) -> None:
        """If the notes were lost, all text that is asked about counts as used, and is noted."""
        self._known, self._was_lost = np.fromiter(known, np.uint64), was_lost
        self.noted: set[int] = set()

    def of(self, marks: Marks) -> NDArray[np.bool_]:
        """By token."""
        if self._was_lost:
            self.note(marks, np.arange(len(marks.values)))
        return self._covered(marks) | self._was_lost

    def _covered(self, marks: Marks) -> NDArray[np.bool_]:
        used = np.zeros(len(marks.values), np.bool_)
        ends = np.flatnonzero(np.isin(marks.values, self._known))
        for back in range(_MARKED_TOKENS):
            used[ends[marks.offsets[ends] >= back] - back] = True
        return used

    def note(self, marks: Marks, run: NDArray[np.int64]) -> None:
        """`run` has the places of some tokens, in order."""
        offsets, goes_on = marks.offsets[run], np.zeros(len(run), np.bool_)
        steps = [each[_LAST_TOKENS:] - each[:-_LAST_TOKENS] == _LAST_TOKENS for each in (run, offsets)]
        goes_on[:-_LAST_TOKENS] = steps[0] & steps[1]
        self.noted.update(marks.values[run[~goes_on | ((offsets + 1) % _MARKED_TOKENS == 0)]].tolist())

    def takes(self, batch: ArrayLike) -> bool:
        """If it is new enough, it is noted."""
        rows = np.atleast_2d(np.asarray(batch))
        used = self._covered(marks := Marks(("", row) for row in rows))
        repeats = np.pad(rows[:, 1:] == rows[:, :-1], ((0, 0), (1, 1)))
        is_text = ~(repeats[:, 1:] | repeats[:, :-1]).ravel()  # A run of one token is taken for padding.
        if is_new := int(used[is_text].sum()) * _NEW_BATCH_ONE_IN <= int(is_text.sum()):
            for start in range(0, len(used), max(1, rows.shape[1])):
                self._note_row(marks, start + np.flatnonzero(is_text[start : start + rows.shape[1]]))
        return is_new and not self._was_lost

    def _note_row(self, marks: Marks, places: NDArray[np.int64]) -> None:
        """A mark of a few tokens and padding would match other rows, so each has eight tokens, or all."""
        if len(places):
            ends = np.arange(min(places[0] + _MARKED_TOKENS - 1, places[-1]), places[-1] + 1)
            self.noted.update(marks.values[[*ends[::_MARKED_TOKENS], *ends[-_LAST_TOKENS:]]].tolist())


def applies(invitation: Invitation) -> bool:
    return bool(invitation.terms and not invitation.private_layers)


@contextmanager
def opened(masking: Masking, invitation: Invitation) -> Iterator[UsedText]:
    """What is noted inside is on the disk once it ends. Another try at the same turn may use that again."""
    ticket, path = tickets.peek(invitation.ticket), masking.turns_path
    turn = f"{invitation.terms} {ticket and tickets.phone_key(ticket.maker, ticket.phone)}"
    with hashed_file.locked(path):
        path, was_lost = path.with_name(path.name + ".used"), False
        try:
            saved = dict(msgspec.json.decode(hashed_file.read(path), type=list[tuple[str, list[int]]]))
        except (hashed_file.Damaged, msgspec.DecodeError):
            saved, turn, was_lost = {}, "", True
        own = saved.pop(turn, [])
        yield (used := UsedText((mark for marks in saved.values() for mark in marks), was_lost))
        kept = [(turn, own := sorted(used.noted.union(own)))]
        count = len(own)
        while saved and count < _MOST_MARKS:
            kept.append(saved.popitem())
            count += len(kept[-1][1])
        if used.noted:
            hashed_file.write(path, kept[::-1])


def unused(masking: Masking | None, invitation: Invitation, batches: Iterable[Batch]) -> list[Batch]:
    """For an app that cuts its own batches of token ids: the first that this round may have, one a step.

    In a masked round without a budget, it leaves out a batch if over a quarter of it went into an earlier
    one, and notes those that it gives. Call it for the batches to score too. It may wait for a disk.
    """
    if not (masking and applies(invitation)):
        return list(islice(batches, invitation.recipe.steps))
    with opened(masking, invitation) as used:
        return list(islice(filter(used.takes, batches), invitation.recipe.steps))
