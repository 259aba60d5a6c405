"""Plays one settings file's rounds offline, from where its last run stopped."""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from importlib import metadata
from operator import add
from pathlib import Path
from typing import NamedTuple, cast

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.models import Checkpoint
from layerfold.operator.initialise import write_version_0
from layerfold.privacy import accounting
from layerfold.protocol import names
from layerfold.protocol.messages import Manifest
from layerfold.protocol.records import StorageMap
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.rehearsal import player
from layerfold.sim.rehearsal.judge import Judge
from layerfold.sim.rehearsal.progress import Inputs, Keeper, Point, Progress
from layerfold.sim.rehearsal.scale import Scale
from layerfold.sim.rehearsal.servers import Round
from layerfold.sim.rehearsal.shelf import Shelf, Version
from layerfold.sim.rehearsal.users import Folder, User
from layerfold.sim.workers import Workers
from layerfold.storage.interfaces import Blobs
from layerfold.support import drafts
from layerfold.support.tasks import each

_SAVE_EVERY_S = 60.0
_POINTS = 10
_TRIED_MAKERS = 2
_QUICK = "Phones take shortcuts, which changed a trial's updates by less than their 4 bits do."
_EXACT = "Phones take no shortcuts, since those changed a trial's updates too much."


@dataclass(frozen=True, kw_only=True)
class Options:
    rounds: int
    phones: int | None = None
    passages: int = 32
    score_every: int | None = None
    seed: int = 0
    is_exact: bool = False

    def is_scored(self, done: int) -> bool:
        return done == self.rounds or done % (self.score_every or math.ceil(self.rounds / _POINTS)) == 0


class Watcher(NamedTuple):
    on_phones: Callable[[float], object] = lambda rounds_done: None
    on_round: Callable[[int, Point | None], object] = lambda number, point: None
    on_note: Callable[[str], object] = lambda note: None


async def first_version(checkpoint: Checkpoint, shelf: Shelf) -> Manifest:
    """As `init` would publish it."""
    return await write_version_0(cast(Blobs, shelf), StorageMap({}), checkpoint)


class Run:
    def __init__(
        self, first: Version, folder: Folder, settings: RoundSettings, options: Options, place: Path
    ) -> None:
        self.settings = settings
        self.scale = Scale.of(settings, folder, options.phones)
        self._first = first
        self._folder = folder
        self._options = options
        self._keeper = Keeper(place)
        inputs = Inputs(
            model=names.digest(msgspec.json.encode(first.manifest)),
            text=folder.digest,
            settings=settings,
            phones=self.scale.played.goal,
            seed=options.seed,
            passages=options.passages,
            exactness=options.is_exact,
            release=metadata.version("layerfold"),
        )
        self.progress = Progress(
            inputs=inputs, version=first.manifest, by_layer=[0] * len(first.manifest.layers)
        )

    def take_up(self, afresh: bool) -> None:
        """Reads what was saved, if anything was."""
        if afresh:
            self._keeper.forget()
        self.progress = self._keeper.load(self.progress.inputs) or self.progress

    @property
    def done(self) -> int:
        return self.progress.version.version

    @property
    def _base(self) -> Version:
        return Version(self._keeper.shelf, self.progress.version, self.settings.recipe.known_precision)

    async def play(self, workers: Workers, judge: Judge, watcher: Watcher) -> None:
        """The run is saved every minute, and when it ends or stops. A round is saved whole or not at all."""
        progress, keeper, options = self.progress, self._keeper, self._options
        if not self.done:
            keeper.shelf.write({name: self._first.shelf.read(name) for name in progress.needed()})
        saved_s = time.monotonic()
        try:
            await self._begin(workers, judge, watcher)
            while self.done < options.rounds and not (round := await self._open()).is_spent:
                sizes_bytes, silent = await self._train(round, workers, watcher)
                version = await round.close(workers.count)
                is_scored = options.is_scored(version.version) or self._ends_the_budget(version)
                point = await self._score(judge, version) if is_scored else None
                progress.version = version
                progress.points += [point] if point else []
                progress.uploads += len(sizes_bytes)
                progress.upload_bytes += sum(sizes_bytes)
                progress.by_layer = list(map(add, progress.by_layer, round.counts.by_layer))
                progress.silent = sorted({*progress.silent, *silent})
                keeper.tidy(progress)
                watcher.on_round(self.done, point)
                if time.monotonic() > saved_s + _SAVE_EVERY_S:
                    keeper.save(progress)
                    saved_s = time.monotonic()
            if progress.points[-1].round < self.done:  # An earlier run was stopped beyond these rounds.
                progress.points.append(await self._score(judge, progress.version))
        finally:
            keeper.save(progress)

    async def _begin(self, workers: Workers, judge: Judge, watcher: Watcher) -> None:
        progress = self.progress

        async def try_shortcuts() -> None:
            if progress.is_quick is None:
                progress.is_quick = not self._options.is_exact and await self._bears_shortcuts(workers)
            if not self._options.is_exact:
                watcher.on_note(_QUICK if progress.is_quick else _EXACT)

        async def score_the_first() -> None:
            if not progress.points:
                progress.points.append(point := await self._score(judge, progress.version))
                watcher.on_round(0, point)

        await asyncio.gather(try_shortcuts(), score_the_first())

    async def _bears_shortcuts(self, workers: Workers) -> bool:
        """Tried on the user with the most text of each of the first few makers."""
        users, round = sorted(self._folder.users, key=lambda user: user.size_bytes), await self._open()
        tried = list({user.maker: user for user in users}.values())[:_TRIED_MAKERS]

        async def bears(user: User) -> bool | None:
            invitation = round.invite(user, user.profile(self._base.manifest.layout, self.settings))
            return await workers.run(player.bears_shortcuts, self._base, user, invitation)

        return {*await each(tried, bears)} - {None} == {True}

    async def _open(self) -> Round:
        return await Round.open(self._keeper.shelf, self.progress.version, self.scale, self._options.seed)

    def _ends_the_budget(self, version: Manifest) -> bool:
        budget = self.settings.budget
        return bool(budget and not accounting.plan(budget, version.privacy, version.layout, 0))

    async def _train(self, round: Round, workers: Workers, watcher: Watcher) -> tuple[list[int], list[str]]:
        """Returns the uploads' sizes, and the files of the users who had nothing to train on."""
        base = self._base
        goal = self.scale.played.goal
        seed = self._options.seed
        is_quick = bool(self.progress.is_quick)
        sizes_bytes, silent = list[int](), list[str]()
        seated = list[User]()

        async def play(user: User) -> None:
            profile = user.profile(base.manifest.layout, self.settings)
            invitation = round.invite(user, profile)
            path = scratch / user.phone
            if await workers.run(player.update, base, user, profile, invitation, seed, is_quick, path):
                body = Shelf(scratch).read(user.phone)
                path.unlink()
                await round.count(user, profile, invitation, body)
                sizes_bytes.append(len(body))
                seated.append(user)
                watcher.on_phones(self.done + len(sizes_bytes) / goal)
            else:
                silent.append(str(user.paths[0]).encode(errors="backslashreplace").decode())

        waiting = self._folder.arrivals(self.scale.played, seed, self.done + 1)
        with drafts.folder() as scratch:
            # Spare jobs keep the processes busy while updates are folded.
            while coming := self._folder.next_seated(self.scale.played, waiting, seated):
                await each(coming, play, 2 * workers.count)
        if not sizes_bytes:
            raise LayerfoldError(f"no user has enough text to train on, and {silent[0]} is one of them")
        return sizes_bytes, silent

    async def _score(self, judge: Judge, version: Manifest) -> Point:
        overall, makers = await judge.scores(self._keeper.shelf, version)
        spent = version.privacy.epsilon if version.privacy else 0.0
        return Point(
            round=version.version,
            overall=overall,
            makers=makers,
            days=version.version * self.settings.deadline_s / 86_400,
            epsilon=spent if self.settings.budget else None,
        )
