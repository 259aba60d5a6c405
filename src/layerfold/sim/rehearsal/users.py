"""The users of a folder of `MAKER/USER.txt` files, their phones, and which of them come to a round."""

import itertools
import os
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from layerfold.aggregator.state import maker_caps
from layerfold.client.training_files import text_of
from layerfold.client.training_text import text_files
from layerfold.errors import LayerfoldError
from layerfold.protocol import tokens
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.phones.population import Population

MOST_BYTES = 4_000_000
"""Of one user, which is about 700,000 words. A phone tokenizes all of its text for each turn."""
_NAMED = 5


class User(NamedTuple):
    maker: str
    phone: str
    """A hash of the user's name, so that any name makes a valid token."""
    paths: tuple[Path, ...]
    size_bytes: int

    def rng(self, seed: int, number: int) -> np.random.Generator:
        """The generator that draws the text and the layers of the user's turn in that round."""
        return np.random.default_rng([seed, number, int(self.phone, 16)])

    def profile(self, layout: Layout, settings: RoundSettings) -> Profile:
        """The hardware is that of a simulated phone, and stays the same for a user of this name."""
        blocks = max(1, sum(layer.kind == "block" for layer in layout.layers))
        population = Population(layers=blocks, recomputing=float(settings.recipe.recompute))
        return population.phone(int(self.phone, 16)).profile


class Folder(NamedTuple):
    users: list[User]
    digest: str
    """Of every user's name and text."""
    notes: list[str]
    """What was left out."""

    @property
    def makers(self) -> dict[str, int]:
        """How many users each has."""
        return dict(sorted(Counter(user.maker for user in self.users).items()))

    def seats(self, settings: RoundSettings) -> int:
        """How many of a round's places these users could fill."""
        most = maker_caps.limit(settings, len(makers := self.makers)) or len(self.users)
        return sum(min(most, users) for users in makers.values())

    def arrivals(self, settings: RoundSettings, seed: int, number: int) -> list[User]:
        """Everyone, in the order of one round. Users beyond their maker's share of the goal come last."""
        most = maker_caps.limit(settings, len(self.makers)) or len(self.users)
        seated: Counter[str] = Counter()
        within, beyond = list[User](), list[User]()
        for index in np.random.default_rng([seed, number]).permutation(len(self.users)).tolist():
            user = self.users[index]
            seated[user.maker] += 1
            (within if seated[user.maker] <= most else beyond).append(user)
        return within + beyond

    def next_seated(self, settings: RoundSettings, waiting: list[User], seated: Sequence[User]) -> list[User]:
        """Takes those out of `waiting` who get the places left, with each maker kept to its share.

        As in a cluster, room is in the end kept only for the makers that have a phone in the round.
        """
        counts, taken = Counter(user.maker for user in seated), list[User]()
        for makers in len(self.makers), len(counts):
            most = maker_caps.limit(settings, makers) or len(self.users)
            for user in waiting:
                if len(seated) + len(taken) < settings.goal and counts[user.maker] < most:
                    counts[user.maker] += 1
                    taken.append(user)
            if taken:
                break
        waiting[:] = itertools.filterfalse(set(taken).__contains__, waiting)
        return taken


def read(folder: Path) -> Folder:
    """Reads every file once, so that a bad one stops the run before it begins, and is named."""
    paths = text_files(folder)
    problems = list[str]()
    empty = list[Path]()
    found: dict[tuple[str, str], list[Path]] = {}
    sizes_bytes: Counter[tuple[str, str]] = Counter()
    digest = blake3()
    for path in paths:
        try:
            name = _name_of(path, folder)
            sizes_bytes[name] += path.stat().st_size
            if sizes_bytes[name] > MOST_BYTES:
                raise LayerfoldError(
                    f"{path} gives one user {sizes_bytes[name]:,} bytes of text, and the most is "
                    f"{MOST_BYTES:,}: split it among users, or keep only its newest part"
                )
            text = text_of(path)
        except LayerfoldError as error:
            problems.append(str(error))
            continue
        if text.strip():
            found.setdefault(name, []).append(path)
            digest.update(os.fsencode(path.relative_to(folder)) + b"\0" + text.encode() + b"\0")
        else:
            empty.append(path)
    if problems := list(dict.fromkeys(problems)):
        raise LayerfoldError(named(problems, "\n"))
    if not found:
        raise LayerfoldError(f"no file in {folder} has any text: {named(empty)}")
    users = [
        User(maker, blake3(os.fsencode(f"{maker}/{user}")).hexdigest(8), tuple(own), sizes_bytes[maker, user])
        for (maker, user), own in found.items()
    ]
    left_out = {"as they are empty": empty, "as they are not users' .txt files": _others(folder, {*paths})}
    notes = [f"These files are left out, {why}: {named(own)}" for why, own in left_out.items() if own]
    return Folder(users, digest.hexdigest(), notes)


def named(things: Sequence[object], between: str = ", ") -> str:
    """The first few, and how many more there are."""
    more = [f"and {len(things) - _NAMED:,} more"] * (len(things) > _NAMED)
    return between.join([*map(str, things[:_NAMED]), *more])


def _name_of(path: Path, folder: Path) -> tuple[str, str]:
    """The maker, and the user. A user may also be a folder of files."""
    maker, *below = path.relative_to(folder).parts
    if not below:
        raise LayerfoldError(f"{path} belongs to no maker: move it to {folder / 'MAKER' / path.name}")
    if not tokens.NAME.fullmatch(maker):
        raise LayerfoldError(f"rename the folder {folder / maker}: a maker's name is {tokens.NAME_IN_WORDS}")
    return maker, below[0] if below[1:] else path.stem


def _others(folder: Path, taken: set[Path]) -> list[Path]:
    """Files at any depth that are neither read nor hidden."""

    def below(place: Path, above: tuple[Path, ...]) -> Iterator[Path]:
        for path in place.iterdir() if (real := place.resolve()) not in above else ():
            if path.name[0] != "." and path.name != "lost+found":
                yield from below(path, (*above, real)) if path.is_dir() else [path]

    return sorted(path for path in below(folder, ()) if path not in taken)
