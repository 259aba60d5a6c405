"""Scores versions on the tenth of each maker's text that phones hold out of training."""

import asyncio
import itertools
import statistics
from collections.abc import Sequence
from functools import partial, reduce
from operator import add

from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Manifest
from layerfold.protocol.scores import Score, combined
from layerfold.sim.rehearsal import player
from layerfold.sim.rehearsal.player import Passages
from layerfold.sim.rehearsal.shelf import Shelf, Version
from layerfold.sim.rehearsal.users import Folder, User, named
from layerfold.sim.workers import Workers

_PASSAGES_A_JOB = 4
_BYTES_A_PASSAGE = 20_000
"""So much of a maker's text is read for each. That has about eight held out, so they come from many users."""


def _sample(users: Sequence[User], passages: int) -> list[User]:
    """A phone's name is a hash, so the first are a fair draw."""
    ordered = sorted(users, key=lambda user: user.phone)
    before = itertools.accumulate((user.size_bytes for user in ordered), initial=0)
    return [user for user, read in zip(ordered, before, strict=False) if read < passages * _BYTES_A_PASSAGE]


class Judge:
    """The passages depend only on the folder and the tokenizer, so every run is scored on the same."""

    def __init__(self, workers: Workers, folder: Folder, passages: dict[str, Passages]) -> None:
        self._workers = workers
        self._passages = {maker: own for maker, own in passages.items() if own.tokens}
        self._users = [folder.makers[maker] for maker in self._passages]
        unscored = [maker for maker in passages if maker not in self._passages]
        if not self._passages:
            raise LayerfoldError(
                "the text is too short to hold any out: give each maker a few thousand words"
            )
        self.notes = [f"These makers have too little text to score: {named(unscored)}"] * bool(unscored)

    @classmethod
    async def of(cls, workers: Workers, folder: Folder, version: Version, passages: int) -> "Judge":
        """`passages` is the most for each maker."""
        samples = (
            _sample([user for user in folder.users if user.maker == maker], passages)
            for maker in folder.makers
        )
        found = await asyncio.gather(
            *(workers.run(player.held_out, version, one, passages) for one in samples)
        )
        return cls(workers, folder, dict(zip(folder.makers, found, strict=True)))

    async def scores(self, shelf: Shelf, manifest: Manifest) -> tuple[Score, dict[str, Score]]:
        """Of the weights that a release would ship: overall, and by maker. Makers weigh by their users."""
        version = Version(shelf, manifest, "average")

        async def score(whole: Passages) -> Score:
            starts = range(0, len(whole.tokens), _PASSAGES_A_JOB)
            parts = (whole._replace(tokens=whole.tokens[at : at + _PASSAGES_A_JOB]) for at in starts)
            sums = await asyncio.gather(*(self._workers.run(player.scored, version, one) for one in parts))
            return reduce(add, sums).score()

        found = await asyncio.gather(*map(score, self._passages.values()))
        overall = combined(found, partial(statistics.fmean, weights=self._users))
        return overall, dict(zip(self._passages, found, strict=True))
