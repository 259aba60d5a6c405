"""What a training process does. It holds one model, and plays any user's phone with it."""

import ctypes
import dataclasses
from collections.abc import Mapping, Sequence
from functools import cached_property, lru_cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor

from layerfold.client.training import Deltas, Trainer
from layerfold.client.training_loss import next_token_logits, next_token_loss
from layerfold.client.training_scores import Tally, tally
from layerfold.client.training_text import Text
from layerfold.client.training_vocabulary import Spelling
from layerfold.client.training_words import Words
from layerfold.errors import LayerfoldError
from layerfold.operator.evaluator_text import build, check_causal
from layerfold.protocol.messages import FileRef, Invitation, Profile
from layerfold.protocol.recipe import Recipe
from layerfold.protocol.update import encode_update
from layerfold.sim.rehearsal.shelf import Version
from layerfold.sim.rehearsal.shortcuts import QuickTrainer
from layerfold.sim.rehearsal.users import User

MOST_ERROR = 0.1
"""Of a layer's delta, by its length. An upload's 4 bits change it by as much."""
_TEXTS_KEPT = 32
_TRIM_THRESHOLD, _MMAP_MAX = -1, -4


class TrainingFailed(LayerfoldError):
    """As when settings have made the weights diverge."""


class Passages(NamedTuple):
    """Some of one maker's held-out text."""

    tokens: list[NDArray[np.int64]]
    spelling: Spelling
    """Without its `words`, which hold a tokenizer."""
    has_words: bool


class Player:
    _current: "Player | None" = None

    def __init__(self, version: Version) -> None:
        self.module, self.tokenizer = build(version.model())
        check_causal(self.module)
        layout = version.manifest.layout
        self.trainer = Trainer(self.module, layout, next_token_loss(self.module))
        self._quick = QuickTrainer(self.module, layout)
        self.loaded: list[FileRef] = []
        self.text = lru_cache(_TEXTS_KEPT)(self._text)

    @classmethod
    def of(cls, version: Version) -> "Player":
        """This process's. All the versions that it is given must be of one model."""
        cls._current = cls._current or cls(version)
        return cls._current

    @classmethod
    def at(cls, version: Version) -> "Player":
        """With that version's weights."""
        player = cls.of(version)
        if player.loaded != version.files():
            player.load(version.model().tensors)
            player.loaded = version.files()
        return player

    def load(self, tensors: Mapping[str, NDArray[Any]]) -> None:
        self._quick.load(tensors)

    def _text(self, paths: tuple[Path, ...]) -> Text:
        return Text(paths, self.tokenizer, marks_files=False)

    @cached_property
    def words(self) -> Words:
        return Words(self.tokenizer)

    def windows(self, user: User, recipe: Recipe, rng: np.random.Generator) -> list[Tensor]:
        """The windows that `train_and_submit` trains on. It first draws the ones to score."""
        text = self.text(user.paths)
        text.held_out(recipe, self.module, rng)
        return self.known(text.batches(recipe, self.module, rng), user.paths)

    def known(self, windows: list[Tensor], paths: Sequence[Path]) -> list[Tensor]:
        rows = self.module.get_input_embeddings().weight.shape[0]
        if (highest := max((int(window.max()) for window in windows), default=0)) >= rows:
            raise LayerfoldError(
                f"the tokenizer gives the token {highest:,} for {paths[0]}, and the model has only {rows:,}"
            )
        return windows

    def follow(
        self,
        invitation: Invitation,
        profile: Profile,
        windows: list[Tensor],
        rng: np.random.Generator,
        is_quick: bool,
    ) -> Deltas:
        follow = self._quick.follow_quickly if is_quick else self.trainer.follow
        return follow(invitation, profile, windows, rng)


def prepare() -> None:
    """As the process starts. Without this, glibc hands each large array back, and faults it in again."""
    libc = ctypes.CDLL(None)
    for option, value in ((_TRIM_THRESHOLD, 2**31 - 1), (_MMAP_MAX, 0)):
        libc.mallopt(option, value)
    import transformers.modeling_utils  # noqa: F401


def update(
    version: Version,
    user: User,
    profile: Profile,
    invitation: Invitation,
    seed: int,
    is_quick: bool,
    path: Path,
) -> bool:
    """Writes the body of the user's upload, which costs the parent less than a pipe. False if it has none."""
    player = Player.at(version)
    rng = user.rng(seed, invitation.round)
    windows = player.windows(user, invitation.recipe, rng)
    if not (windows or invitation.private_layers):
        return False
    try:
        deltas = player.follow(invitation, profile, windows, rng, is_quick)
        body = encode_update(
            player.trainer.layout, deltas, max(1, len(windows)), invitation.recipe.known_wire
        )
    except LayerfoldError as error:
        raise TrainingFailed(f"round {invitation.round} failed on {user.paths[0]}: {error}") from None
    path.write_bytes(body)
    return True


def bears_shortcuts(version: Version, user: User, invitation: Invitation) -> bool | None:
    """Whether this user sends nearly the same deltas with them. None if there is nothing to compare."""
    player = Player.at(version)
    if not (windows := player.windows(user, invitation.recipe, user.rng(0, 0))):
        return None
    # A private turn is told its layers, and gives zeros where a plain one would raise.
    layers = range(len(player.trainer.parameters))
    sample = invitation.private_layers or tuple(sorted({layers[0], layers[len(layers) // 2], layers[-1]}))
    given = replace(invitation, private_layers=sample), Profile(len(sample)), windows, user.rng(0, 0)
    exact, quick = (player.follow(*given, is_quick) for is_quick in (False, True))
    lengths = [(np.linalg.norm(quick[i] - exact[i]), np.linalg.norm(exact[i])) for i in sample]
    return any(length for _, length in lengths) and all(off <= MOST_ERROR * of for off, of in lengths)


def held_out(version: Version, users: Sequence[User], count: int) -> Passages:
    """Up to so many of these users' passages that no phone ever trains on."""
    player = Player.of(version)
    paths = [path for user in users for path in user.paths]
    text = Text(paths, player.tokenizer, marks_files=False)
    drawn = player.known(text.held_out(Recipe(steps=count), player.module, np.random.default_rng(0)), paths)
    spelling = dataclasses.replace(text.spelling, words=None)
    return Passages([one.numpy() for one in drawn], spelling, text.spelling.words is not None)


def scored(version: Version, passages: Passages) -> Tally:
    """In float32, whatever shortcuts the training takes."""
    player = Player.at(version)
    spelling = dataclasses.replace(passages.spelling, words=player.words if passages.has_words else None)
    batches = map(torch.from_numpy, passages.tokens)
    sums = tally(partial(next_token_logits, player.module), batches, spelling)
    return dataclasses.replace(sums, spelling=Spelling())
