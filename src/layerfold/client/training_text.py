"""Turns text files into batches for a Hugging Face causal language model."""

import copy
import os
import re
import stat
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from xxhash import xxh3_64_intdigest

from layerfold.client import first_names, unseen
from layerfold.client.training_files import File, Files
from layerfold.client.training_vocabulary import Spelling, Vocabulary
from layerfold.client.used_text import Marks, UsedText
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Invitation
from layerfold.protocol.recipe import Recipe

_ABOUT_THE_FOLDER = re.compile(r"(read[ _-]?me|licen[cs]e)([ ._-].*)?|notice|copying", re.IGNORECASE)
_CONTEXT_NAMES = ("max_position_embeddings", "max_seq_len", "max_target_positions", "n_positions")
_HASHED_TOKENS, _PASSAGE_TOKENS, _ONE_IN = 8, 64, 10
_UNSETTLED_TOKENS = 3
"""The end-of-text token, and those before it that merge with added text, as "." does with a newline."""
_UNDECIDED_TOKENS = _HASHED_TOKENS - 1 + _UNSETTLED_TOKENS
_MESSAGE_TOKENS = 128
_PRIVATE_BYTES = 1 << 20
"""About 200,000 words."""


class _Tokens:
    """The files of a `Text` once they are read, end to end."""

    def __init__(self, vocabulary: Vocabulary, files: Sequence[File]) -> None:
        self.vocabulary = vocabulary
        self.paths = [file.path for file in files]
        self.texts = [file.text for file in files]
        self.lengths = np.array([len(file.tokens) for file in files], np.int64)
        self.ids = torch.from_numpy(np.concatenate([np.zeros(0, np.int64), *(file.tokens for file in files)]))
        held_out = (_held_out_of_file(first_names.of(file.path), file.tokens) for file in files)
        self.is_held_out = torch.from_numpy(np.concatenate([np.zeros(0, bool), *held_out]))
        self.marks = Marks((file.path.name, file.tokens) for file in files)
        self.start = torch.tensor(vocabulary.start(self.texts), dtype=torch.int64)


class Text:
    """Files as tokens, to cut into the sequences that the model expects.

    Making a `Text` reads nothing, and cannot fail. The files are read once, when they are first needed, so
    `train_and_submit` reads them where no server can see a failure.
    """

    def __init__(self, paths: Iterable[Path], tokenizer: Any, *, marks_files: bool = True) -> None:
        """Without `marks_files`, a short file that was trained on may be held out once it is renamed."""
        self._files = Files(paths, tokenizer)
        self._marks_files = marks_files

    @cached_property
    def _whole(self) -> _Tokens:
        return _Tokens(self._files.vocabulary, self._files.read())

    def read_for(self, invitation: Invitation) -> None:
        """For a private or masked round, reads the files now, unless they have been read.

        A file that cannot be read, or a word that the tokenizer cannot spell, is then logged and left out.
        A private round reads only the newest megabyte or two, so that a phone with much text is not late.
        """
        if unseen.hides_text(invitation) and "_whole" not in vars(self):
            files = self._files.read_what_can_be(_PRIVATE_BYTES if invitation.private_layers else None)
            self._whole = _Tokens(self._files.vocabulary, files)

    @cached_property
    def _places(self) -> Tensor:
        return torch.arange(len(self._whole.ids))

    @property
    def tokens(self) -> Tensor:
        """The files end to end, each followed by the tokenizer's end-of-text token."""
        return self._whole.ids[self._places]

    @cached_property
    def spelling(self) -> Spelling:
        """For `score`."""
        return self._whole.vocabulary.spelling(self._whole.texts, self._whole.ids)

    def split(self, count: int) -> list["Text"]:
        """Equal shares, for one process that plays several phones."""
        parts = self._places.tensor_split(count)
        shares = [copy.copy(self) for _ in parts]
        for share, places in zip(shares, parts, strict=True):
            share._places = places
        return shares

    def windows(self, length: int) -> list[Tensor]:
        """Runs of at most `length` tokens. Each begins with what the tokenizer puts before a text."""
        return [self._run(places) for places in self._cut(self._places, length)]

    def _cut(self, places: Tensor, length: int) -> list[Tensor]:
        if not len(self._whole.start):
            return windows(places, length - 1)
        return [piece for piece in torch.split(places, max(1, length - len(self._whole.start))) if len(piece)]

    def _run(self, places: Tensor) -> Tensor:
        return torch.cat([self._whole.start, self._whole.ids[places]])

    def batches(
        self, recipe: Recipe, module: nn.Module, rng: np.random.Generator, used: UsedText | None = None
    ) -> list[Tensor]:
        """A random window for each of the recipe's steps, as a batch of one sequence. None is held out."""
        runs = self._cut(self._new(~self._whole.is_held_out, used), _window(recipe, module))
        drawn = self._drawn(runs, recipe.steps, rng, used)
        for places in drawn if self._marks_files else ():
            for index in np.unique(np.searchsorted(self._whole.lengths.cumsum(), places.numpy(), "right")):
                if self._whole.lengths[index] <= _MESSAGE_TOKENS:
                    first_names.keep(self._whole.paths[index])
        return [self._run(places)[None] for places in drawn]

    def held_out(
        self, recipe: Recipe, module: nn.Module, rng: np.random.Generator, used: UsedText | None = None
    ) -> list[Tensor]:
        """Up to as many batches of the tenth that `batches` never gives. No trained text joins it later."""
        places = self._new(self._whole.is_held_out, used)
        passages = places.tensor_split(((places.diff() > 1).nonzero().flatten() + 1).tolist())
        runs = [run for passage in passages for run in self._cut(passage, _window(recipe, module))]
        return [self._run(places)[None] for places in self._drawn(runs, recipe.steps, rng, used)]

    def _new(self, wanted: Tensor, used: UsedText | None) -> Tensor:
        places = self._places[wanted[self._places]]
        return places[~torch.from_numpy(used.of(self._whole.marks))[places]] if used else places

    def _drawn(
        self, runs: list[Tensor], count: int, rng: np.random.Generator, used: UsedText | None
    ) -> list[Tensor]:
        drawn = [runs[index] for index in rng.permutation(len(runs))[:count]]
        if used:
            for places in drawn:
                used.note(self._whole.marks, places.numpy())
        return drawn


def is_held_out(tokens: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Marks about a tenth of one file, in passages of about 64 tokens.

    A hash of the next few tokens decides where a passage starts and whether it is held out. So a passage
    keeps its side with nothing saved: in every round, as text is added, and on every phone that has it.
    What may have been trained on at a file's ends is never held out: the tokens that were hashed, and a first
    passage, which may have lost its start. The last few tokens change as text is added, so a run that
    includes one decides nothing.
    """
    if len(tokens) < _HASHED_TOKENS + _UNSETTLED_TOKENS:
        return np.zeros(len(tokens), np.bool_)
    runs = np.lib.stride_tricks.sliding_window_view(tokens[:-_UNSETTLED_TOKENS].astype("<i8"), _HASHED_TOKENS)
    hashes = np.fromiter(map(xxh3_64_intdigest, runs), np.uint64, len(runs))
    starts = np.union1d([0], np.flatnonzero(hashes % _PASSAGE_TOKENS == 0))
    is_held, lengths = (hashes[starts] >> 32) % _ONE_IN == 0, np.diff(starts, append=len(tokens))
    is_held[0] &= len(starts) == 1
    offsets = np.arange(len(tokens)) - np.repeat(starts, lengths)
    return np.asarray(np.repeat(is_held, lengths) & (offsets >= _UNDECIDED_TOKENS))


def _held_out_of_file(name: str, tokens: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Some short files are held out whole, to make up for the first tokens that `is_held_out` never marks.

    The lot is drawn from what stays as a file grows, and the chance only falls, so nothing trained joins.
    """
    is_drawn = 0 < len(tokens) <= _MESSAGE_TOKENS and (
        xxh3_64_intdigest(os.fsencode(name), int(tokens[0])) / 2**64
        < min(1, _UNDECIDED_TOKENS / len(tokens)) / _ONE_IN
    )
    return is_held_out(tokens) | is_drawn


def _window(recipe: Recipe, module: nn.Module) -> int:
    return min(recipe.window, context_length(module) or recipe.window)


def text_config(module: Any) -> Any:
    """A Hugging Face model's settings, which `DataParallel` hides."""
    return getattr(module, "module", module).config.get_text_config()


def context_length(module: Any) -> int | None:
    """The most tokens that a Hugging Face model reads at once, if it has a limit."""
    config = text_config(module)
    limits = [getattr(config, name, None) or 0 for name in _CONTEXT_NAMES]
    for name, part in module.named_modules():  # RoBERTa's positions start late, and ProphetNet's later.
        if name.endswith("position_embeddings") and getattr(part, "padding_idx", None) is not None:
            limits.append(part.num_embeddings - part.padding_idx - 2)
    return min((limit for limit in limits if limit > 0), default=None)


def text_files(folder: Path, required: bool = True) -> list[Path]:
    """Every .txt file in or below `folder`, leaving out hidden ones, READMEs and licences.

    A phone passes `required=False`, with which this never raises: it logs what it cannot list, and goes on.
    """
    found: list[Path] = []
    with unseen.failures("listing", not required):
        if not folder.is_dir():
            raise LayerfoldError(f"{folder} is not a folder")
        try:
            found = list(_walk(folder, (), required))
        except OSError as error:
            raise LayerfoldError(f"cannot read the text in {folder}: {error}") from None
    if required and not found:
        raise LayerfoldError(f"{folder} has no .txt file")
    return found


def _walk(folder: Path, above: tuple[Path, ...], is_strict: bool) -> Iterator[Path]:
    """Follows links, but not round in a circle. A strict walk raises for what it cannot read."""
    if (real := folder.resolve()) in above:
        return
    for path in sorted(
        each for each in folder.iterdir() if each.name[0] != "." and each.name != "lost+found"
    ):
        is_text = path.suffix.lower() == ".txt" and not _ABOUT_THE_FOLDER.fullmatch(path.stem)
        with unseen.failures("listing", not is_strict):
            if stat.S_ISDIR(mode := path.stat().st_mode):
                yield from _walk(path, (*above, real), is_strict)
            elif is_text and stat.S_ISREG(mode):
                yield path


def windows(tokens: Tensor, length: int) -> list[Tensor]:
    """Runs of `length` + 1 tokens that predict each token but the first once. The last may be shorter."""
    return [tokens[start : start + length + 1] for start in range(0, len(tokens) - 1, length)]
