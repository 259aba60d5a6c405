"""The text that has gone into masked sums without noise, and so must go into no other.

Two sums of the same texts, less one, would differ by that one's update. See journal/text-is-used-once.md.

A *mark* is a hash of 24 tokens in a row, or of a text's name and its first ones. Fewer would match a common
word that is spelt in letters. A token counts as used if it is under a noted mark, wherever it now stands.
Marks are noted at every eighth token, since closer ones would spell the text out.
"""

import os
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, islice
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

_HASHED_TOKENS, _STEP_TOKENS = 24, 8
_WHOLE = np.uint64(1)
"""A mark covers its last eight tokens. With this bit flipped, it covers all."""
_LAST_TOKENS = 4
"""Each of a stretch's last tokens ends a mark, since three may change as its text grows."""
_MOST_MARKS = 1 << 17
_LOST = "lost"
"""Stands for the turns of a damaged file. Each model's next turn then notes all of its text."""
_NEW_BATCH_ONE_IN = 4
"""A batch cannot be cut, and must not be lost for one stock phrase."""


class Marks:
    """Of named texts that lie end to end: the mark that ends at each token."""

    def __init__(self, texts: Iterable[tuple[str, ArrayLike]]) -> None:
        named = [(name, np.asarray(tokens).astype(np.uint64)) for name, tokens in [("", np.zeros(0)), *texts]]
        self.values = np.concatenate([_marks_of(name, tokens) for name, tokens in named])
        self.offsets = np.concatenate([np.arange(len(tokens)) for _, tokens in named])
        self.heads = np.concatenate([_head_of(tokens) for _, tokens in named])
        """For each token whose mark has the name: a hash of all those without it, to know a renamed text."""


def _marks_of(name: str, tokens: NDArray[np.uint64]) -> NDArray[np.uint64]:
    marks = np.ones(len(tokens), np.uint64)
    marks[: _HASHED_TOKENS - 1] = xxh3_64_intdigest(os.fsencode(name))
    for back in reversed(range(min(_HASHED_TOKENS, len(tokens)))):
        mixed = (marks[back:] ^ tokens[: len(tokens) - back]) * np.uint64(0x9E3779B97F4A7C15)
        marks[back:] = mixed ^ mixed >> np.uint64(32)
    return marks >> np.uint64(16)


def _hash_of(tokens: ArrayLike) -> int:
    return xxh3_64_intdigest(np.asarray(tokens).astype("<i4").tobytes()) >> 16


def _phrases_of(rows: NDArray[np.int64], is_text: NDArray[np.bool_]) -> list[int]:
    """A hash of every eight tokens in a row, with padding left out."""
    tokens = rows.ravel()[is_text]
    return [_hash_of(tokens[end - _STEP_TOKENS : end]) for end in range(_STEP_TOKENS, len(tokens) + 1)]


def _head_of(tokens: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """0 for the other tokens, and for a text so short that anyone would type it again."""
    head = np.zeros(len(tokens), np.uint64)
    if len(tokens) >= _STEP_TOKENS:
        head[: _HASHED_TOKENS - 1] = _hash_of(tokens[: _HASHED_TOKENS - 1])
    return head


class UsedText:
    def __init__(self, *turns: Collection[int], was_lost: bool = False) -> None:
        """If the notes were lost, all text that is asked about counts as used, and is noted."""
        self._known, self._was_lost = np.fromiter(chain(*turns), np.uint64), was_lost
        self._turn_of = np.repeat(np.arange(len(turns)), [len(marks) for marks in turns])
        self.noted: set[int] = set()

    def of(self, marks: Marks) -> NDArray[np.bool_]:
        """By token."""
        if self._was_lost:
            self.note(marks, np.arange(len(marks.values)))
        return self._covered(marks) | self._was_lost

    def _covered(self, marks: Marks) -> NDArray[np.bool_]:
        used, is_end = np.zeros((2, len(marks.values)), np.bool_)
        for values, count in (marks.values, _STEP_TOKENS), (marks.values ^ _WHOLE, _HASHED_TOKENS):
            ends = np.flatnonzero(np.isin(values, self._known))
            is_end[ends] = True
            for back in range(count):
                used[ends[marks.offsets[ends] >= back] - back] = True
        starts, is_head = np.arange(len(used)) - marks.offsets, marks.heads != 0
        is_renamed = is_head & np.isin(marks.heads, self._known) & ~np.isin(starts, starts[is_end & is_head])
        return np.asarray(used | is_renamed)

    def note(self, marks: Marks, run: NDArray[np.int64]) -> None:
        """`run` has the places of some tokens, in order."""
        breaks = np.flatnonzero((np.diff(run) != 1) | (marks.offsets[run[1:]] == 0)) + 1
        for stretch in np.split(run, breaks):
            counts = np.arange(1, len(stretch) + 1)
            is_noted = ((marks.offsets[stretch] + 1) % _STEP_TOKENS == 0) | (counts[::-1] <= _LAST_TOKENS)
            values = marks.values[stretch] ^ (_WHOLE * (counts >= _HASHED_TOKENS))
            self.noted.update(values[is_noted].tolist())
        self.noted.update(filter(None, marks.heads[run].tolist()))

    def takes(self, batch: ArrayLike) -> bool:
        """If it is new enough, it is noted.

        An app may pack the same messages in another order, which breaks every long mark. So a batch is also
        known by its sorted tokens, and by its phrases. Any text has some old phrases, so those count only if
        one turn had them all.
        """
        rows = np.atleast_2d(np.asarray(batch))
        used = self._covered(marks := Marks(("", row) for row in rows))
        repeats = np.pad(rows[:, 1:] == rows[:, :-1], ((0, 0), (1, 1)))
        is_text = ~(repeats[:, 1:] | repeats[:, :-1]).ravel()  # A run of one token is taken for padding.
        phrases, bag = _phrases_of(rows, is_text), _hash_of(np.sort(rows, axis=None))
        hits = int(
            np.bincount(self._turn_of[np.isin(self._known, np.array(phrases, np.uint64))]).max(initial=0)
        )
        used_tokens = max(int(used[is_text].sum()), hits * _STEP_TOKENS * (hits > 1))
        if is_new := used_tokens * _NEW_BATCH_ONE_IN <= int(is_text.sum()) and bag not in self._known:
            self.noted.update([bag, *phrases[::_STEP_TOKENS]])
            for start in range(0, len(used), max(1, rows.shape[1])):
                self._note_row(marks, start + np.flatnonzero(is_text[start : start + rows.shape[1]]))
        return is_new and not self._was_lost

    def _note_row(self, marks: Marks, places: NDArray[np.int64]) -> None:
        """A mark of a few tokens and padding would match other rows, so each has 24 tokens, or all."""
        if len(places):
            ends = np.arange(min(places[0] + _HASHED_TOKENS - 1, places[-1]), places[-1] + 1)
            self.noted.update(
                (marks.values[[*ends[::_STEP_TOKENS], *ends[-_LAST_TOKENS:]]] ^ _WHOLE).tolist()
            )


def applies(invitation: Invitation) -> bool:
    return bool(invitation.terms and not invitation.private_layers)


@contextmanager
def opened(masking: Masking, invitation: Invitation) -> Iterator[UsedText]:
    """What is noted inside is on the disk once it ends. Another try at the same turn may use that again."""
    ticket, path = tickets.peek(invitation.ticket), masking.turns_path
    turn = f"{invitation.terms} {ticket and tickets.phone_key(ticket.maker, ticket.phone)}"
    with hashed_file.locked(path):
        path, mended = path.with_name(path.name + ".used"), f"mended {invitation.model} "
        try:
            saved = dict(msgspec.json.decode(hashed_file.read(path), type=list[tuple[str, list[int]]]))
        except (hashed_file.Damaged, msgspec.DecodeError):
            saved = {_LOST: []}
        is_mended = any(key.startswith(mended) and key != mended + turn for key in saved)
        if was_lost := _LOST in saved and not is_mended:
            turn = mended + turn
        own = saved.pop(turn, [])
        yield (used := UsedText(*saved.values(), was_lost=was_lost))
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
