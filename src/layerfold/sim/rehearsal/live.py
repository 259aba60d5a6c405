"""Plays a folder's users against a running cluster. Each phone is the Python client, with no shortcut.

With the same seed and goal, a round gets the phones and the text of a rehearsal's round of that number.
"""

import asyncio
import os
import time
from collections import Counter, deque
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.client.training_round import train_and_submit
from layerfold.errors import LayerfoldError
from layerfold.operator.client import OperatorClient, Pins
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import names, tokens
from layerfold.protocol.masking import Seat
from layerfold.protocol.messages import Invitation, Manifest, Profile
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.phones.clients import masking
from layerfold.sim.rehearsal import crew
from layerfold.sim.rehearsal.judge import Judge
from layerfold.sim.rehearsal.player import Player
from layerfold.sim.rehearsal.progress import Point
from layerfold.sim.rehearsal.run import Options
from layerfold.sim.rehearsal.shelf import Shelf, Version
from layerfold.sim.rehearsal.users import Folder, User, named
from layerfold.sim.workers import Workers
from layerfold.support import drafts
from layerfold.support.tasks import each

_POLL_S = 0.2
_MOST_TRIES = 100
_WORTH_WAITING_S = 60
"""For the deadline of a round that its users cannot fill."""
_COUNTED, _LATE, _SILENT = "counted", "late", "with too little text"


class _Access(NamedTuple):
    """What a training process needs to play one maker's phones."""

    cluster: OperatorSettings
    cluster_id: str
    model: str
    pins: Pins
    holders: Mapping[str, Seat]
    key: bytes
    scratch: Path


class Played(NamedTuple):
    version: int
    outcomes: Counter[str]
    by_layer: list[int]
    after_s: float
    point: Point | None


def _turn(first: Version, access: _Access, user: User, profile: Profile, number: int, seed: int) -> str:
    """In a training process. It returns how the turn ended, or why the phone was told to come back."""
    player = Player.of(first)
    key = Ed25519PrivateKey.from_private_bytes(access.key)

    async def take_part() -> str:
        async with Client(
            access.cluster.aggregators,
            tokens.sign(key, "phone", maker=user.maker, subject=user.phone, cluster=access.cluster_id),
            ca=access.cluster.ssl_context(),
            cache_dir=access.scratch / f"cache-{os.getpid()}",
            use_cdn=False,
            masking=masking(access.holders, key, user.maker, user.phone),
            **access.pins,
        ) as client:
            answer = await client.check_in(profile, [access.model])
            if not isinstance(answer, Invitation):
                return _COUNTED if answer.reason == "already_counted" else answer.reason
            if answer.round != number:
                return _LATE
            if not (answer.private_layers or player.windows(user, answer.recipe, user.rng(seed, number))):
                return _SILENT
            player.loaded = []
            text = player.text(user.paths)
            rng = user.rng(seed, number)
            await train_and_submit(client, answer, player.trainer, profile, text, rng)
            return _COUNTED

    try:
        return asyncio.run(take_part())
    except LayerfoldError as error:
        if isinstance(error, Refusal) and error.reason is Reason.STALE:
            return _LATE
        raise LayerfoldError(f"round {number} failed on {user.paths[0]}: {error}") from None


async def _fetched(operator: OperatorClient, shelf: Shelf, manifest: Manifest) -> Version:
    version = Version(shelf, manifest, "average")
    wanted = {file.name for file in version.files()}
    shelf.keep_only(wanted)
    for name in wanted:
        if not shelf.has(name):
            if (
                names.digest(data := await operator.file(name, manifest.model or ""))
                != name.rpartition(".")[2]
            ):
                raise LayerfoldError(f"the cluster sent a damaged {name}")
            shelf.write({name: data})
    return version


def _too_few(folder: Folder, settings: RoundSettings) -> str:
    """With a goal that these users can fill, although a maker's share shrinks with the goal."""
    seats = goal = folder.seats(settings)
    while (fewer := folder.seats(replace(settings, goal=goal, quorum=min(goal, settings.quorum)))) < goal:
        goal = fewer
    quorum = f" --set quorum={goal}" * (settings.quorum > goal)
    advice = f"run `layerfold settings --set goal={goal}{quorum}` and `layerfold end-round`"
    if settings.budget or settings.masking or not goal:
        advice = "rehearse, which scales a round down and spends no budget: see `layerfold rehearse --help`"
    return (
        f"a round wants {settings.goal:,} phones, and these users can fill only {seats:,} of its places: "
        f"add users, or {advice}"
    )


class _Rounds:
    def __init__(
        self,
        operator: OperatorClient,
        workers: Workers,
        folder: Folder,
        access: Mapping[str, _Access],
        seed: int,
    ) -> None:
        self._operator = operator
        self._workers = workers
        self._folder = folder
        self._access = access
        self._seed = seed

    async def _is_published(self, number: int) -> bool:
        return (await self._operator.version()).version >= number

    async def play(self, version: Version, number: int) -> Counter[str]:
        """Sends the goal's phones, and waits for the round's version. Those turned away try again later."""
        settings = (await self._operator.status(history=0)).round.settings
        waiting = deque(self._folder.arrivals(settings, self._seed, number))
        outcomes = Counter[str]()
        silent = list[User]()
        takes_anyone = not (settings.invite_s or settings.budget)
        refused: Counter[User] = Counter()

        async def fill_a_place(_: int) -> None:
            while waiting and not await self._is_published(number):
                user = waiting.popleft()
                profile = user.profile(version.manifest.layout, settings)
                given = version, self._access[user.maker], user, profile, number, self._seed
                if (outcome := await self._workers.run(_turn, *given)) in (_COUNTED, _LATE, _SILENT):
                    outcomes[outcome] += 1
                    silent.extend([user] * (outcome == _SILENT))
                else:
                    # A server that is a moment behind, or busy, must not change who comes.
                    refused[user] += 1
                    is_passing = outcome == "not_sampled" and takes_anyone and refused[user] < _MOST_TRIES
                    (waiting.appendleft if is_passing or outcome == "round_closing" else waiting.append)(user)
                    await asyncio.sleep(_POLL_S)
                if outcome == _COUNTED:
                    return

        await each(range(settings.goal), fill_a_place, self._workers.count)
        rest = self._folder._replace(users=[user for user in self._folder.users if user not in silent])
        if silent and rest.seats(settings) < settings.goal and settings.deadline_s > _WORTH_WAITING_S:
            files = named([user.paths[0] for user in silent])
            raise LayerfoldError(f"{files} had too little text. So {_too_few(rest, settings)}")
        while not await self._is_published(number):
            await asyncio.sleep(_POLL_S)
        return outcomes


async def play(
    cluster: OperatorSettings,
    operator: OperatorClient,
    folder: Folder,
    keys: Mapping[str, Ed25519PrivateKey],
    options: Options,
    processes: int | None,
    on_version: Callable[[Played], object],
) -> None:
    """Reports the version that it starts from, and then each that it makes."""
    status, base = await operator.status(history=0), await operator.manifest()
    if strangers := [maker for maker in folder.makers if maker not in status.makers]:
        raise LayerfoldError(
            f"the cluster does not know {named(strangers)}: run `layerfold makers add MAKER KEY`"
        )
    if keyless := [maker for maker in folder.makers if maker not in keys]:
        raise LayerfoldError(f"the phones of {named(keyless)} need tokens: pass --key {keyless[0]}.pem")
    if folder.seats(status.round.settings) < status.round.settings.goal:
        raise LayerfoldError(_too_few(folder, status.round.settings))
    holders = {holder.name: Seat(holder.url, holder.keys) for holder in status.holders}
    shared = cluster, await operator.cluster_id(), base.model or "", await operator.pins(), holders
    with drafts.folder() as scratch:
        async with crew.started(base.layout, status.round.settings.goal, processes) as workers:
            version = await _fetched(operator, shelf := Shelf(scratch / "files"), base)
            judge = await Judge.of(workers, folder, version, options.passages)
            access = {
                maker: _Access(*shared, keys[maker].private_bytes_raw(), scratch) for maker in folder.makers
            }
            rounds = _Rounds(operator, workers, folder, access, options.seed)
            began_s = time.monotonic()
            for done in range(options.rounds + 1):
                number = base.version + done
                point = None
                outcomes = await rounds.play(version, number) if done else Counter[str]()
                manifest = await operator.manifest(number)
                if options.is_scored(done):
                    version = await _fetched(operator, shelf, manifest)
                    overall, makers = await judge.scores(shelf, manifest)
                    point = Point(round=number, overall=overall, makers=makers)
                by_layer = (
                    [layer.phones for layer in manifest.round.layers] if done and manifest.round else []
                )
                on_version(Played(number, outcomes, by_layer, time.monotonic() - began_s, point))
