"""Shares `memory_gb` out among all that grows with the model. journal/one-memory-setting.md has the sums."""

import asyncio
import functools
import math
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.aggregator.settings import KERNEL_SHARE, AggregatorSettings
from layerfold.aggregator.state.book import Book
from layerfold.errors import LayerfoldError
from layerfold.learning import whitening
from layerfold.protocol.layout import Layer
from layerfold.protocol.messages import FileRef
from layerfold.protocol.records import MOST_MODELS, Kit, Member, Room
from layerfold.support import pages, spill
from layerfold.support.clock import now_s
from layerfold.support.sharing import wait_for_event

_PROGRAM_BYTES = 400_000_000
"""The interpreter, its threads' temporaries, and the records of a round of 200,000 phones."""
_USABLE_SHARE = 0.97
"""Of the pool. The rest is gaps."""
_STEP_BYTES, _FETCH_BYTES, _NOISE_BYTES = 38, 12, 40
"""For each value of a layer: to step it, to fetch a share and give one, and to noise or unmask it."""
_WHITENED_BYTES, _COVARIANCE_BYTES = 16, 12
"""More to step a block that can be whitened: for each of its values, and for each of its covariances'."""
_WIDE_TIMES = 3
"""A sum that is not on the 4-bit grid soon has a 64-bit part too."""
_WIRE_BYTES = {"float32": 4, "bfloat16": 2, "masked": 2, "int4": 0.6}
_BODIES_SHARE = 0.7
"""Of the transfers' memory. The kernel has two tenths, and chunks for files one."""
_LOG_ROOM_BYTES = 1 << 19
_VERSIONS = 3
"""Worth keeping in every precision: the latest, the release, and a trial."""
OLDER_FILES_BYTES = 64 << 20
_UNLENT_SHARE = 1 / 8
"""Of a visitor's least, beside its files. It joins in that while the members shrink."""


class Parts(NamedTuple):
    """What can give way, at a cost in time."""

    layers_at_once: int
    fetches_at_once: int
    commit_bytes: int
    """Of the bodies that wait for one commit."""
    transfers_bytes: int
    files_bytes: int
    """For served files. Their sealed forms get as much again."""
    logs_at_once: int
    ahead_bytes: int
    """For old weights that are fetched before their layer's turn."""
    cells_bytes: int
    """For the masked sums that would else lie in scratch files from the start."""


class _Needs(NamedTuple):
    sums_bytes: int
    pooled_bytes: int
    wide_times: int
    layer_values: int
    step_bytes: int
    body_bytes: int
    """The largest that the recipe asks for."""
    outsize_bytes: int
    """The largest that is allowed, if `memory_mb` has no room for it."""
    is_noised: bool
    has_sealed_files: bool
    kernel_bytes: int

    def log_bytes(self, parts: Parts) -> int:
        return min(self.sums_bytes, parts.commit_bytes + self.body_bytes) + _LOG_ROOM_BYTES

    def replay_bytes(self, parts: Parts) -> int:
        return self.pooled_bytes + 2 * parts.logs_at_once * self.log_bytes(parts)

    def gathering_bytes(self, parts: Parts) -> float:
        """For the shares that a close fetches. It has what the open round had, but for its steps' room."""
        log_bytes = self.log_bytes(parts)
        counting = (_BODIES_SHARE + 0.1) * parts.transfers_bytes + self.outsize_bytes + 3 * log_bytes
        fetch_bytes = _FETCH_BYTES * self.wide_times * self.layer_values
        return max(counting - self.step_bytes * parts.layers_at_once, fetch_bytes * parts.fetches_at_once)

    def pool_bytes(self, parts: Parts) -> int:
        """An open round and a close take turns in the same memory. Either may have to replay a dead peer."""
        closing = self.step_bytes * parts.layers_at_once + self.gathering_bytes(parts)
        always = (
            self.wide_times * self.pooled_bytes
            + self.replay_bytes(parts)
            + parts.files_bytes
            + parts.ahead_bytes
        )
        return math.ceil((always + closing) / _USABLE_SHARE)

    def total_bytes(self, parts: Parts) -> int:
        noise = self.is_noised * _NOISE_BYTES * parts.layers_at_once * self.layer_values
        sealed = self.has_sealed_files * parts.files_bytes
        return (
            _PROGRAM_BYTES
            + 2 * self.kernel_bytes
            + noise
            + sealed
            + parts.cells_bytes
            + self.pool_bytes(parts)
        )


class Plan(NamedTuple):
    parts: Parts
    log_bytes: int
    commit_bytes: float
    """Infinite if there is room for the sums, since no commit stores more than those."""
    pool_bytes: int
    least_bytes: int
    borrowed_layers: int
    """So many more fit in the room of a replay, until one begins."""
    spare_bytes: int
    """For a masked round's full cells, and for sums that outgrow the recipe's type."""
    loan_bytes: int = 0
    """What those may borrow of a replay's room, if the scratch disk fails."""
    gathering_bytes: float = math.inf
    """Of the pool, for the shares that a close fetches. A masked round's grow with its phones."""


def training_files(book: Book) -> list[FileRef]:
    """What the round's phones download. The layers come first."""
    base = book.base
    beside = base.frozen, *base.assets.values(), *(layer.scales for layer in base.layers)
    return base.layer_files(book.settings.recipe.known_precision) + [file for file in beside if file]


def plan(
    settings: AggregatorSettings, book: Book, kit_bytes: int = 0, others_bytes: int = 0, kept_bytes: int = 0
) -> Plan:
    """`others_bytes` is the least that other models need. Each gets the same multiple of its least.

    `kept_bytes` is not shared out.
    """
    sizes = sorted((layer.size for layer in book.base.layout.layers), reverse=True)
    sums_bytes, wire = sum(map(book.scheme.sum_bytes, range(len(sizes)))), book.settings.recipe.wire
    transfers_bytes, any_body_bytes = settings.memory_mb << 20, book.format.max_bytes
    a_value_bytes = _WIRE_BYTES["masked" if book.scheme.has_terms else wire]
    needs = _Needs(
        sums_bytes,
        sum(map(book.scheme.pooled_bytes, range(len(sizes)))),
        _WIDE_TIMES if book.scheme.has_wide_sums else 1,
        sizes[0],
        max(map(step_bytes, book.base.layout.layers)),
        min(any_body_bytes, int(a_value_bytes * sum(sizes[: book.settings.max_layers]))),
        any_body_bytes * (any_body_bytes > _BODIES_SHARE * transfers_bytes),
        book.scheme.hides_lengths,
        bool(settings.sealed_url),
        settings.kernel_bytes,
    )
    files = [file.size_bytes for layer in book.base.layers for file in layer.weights()]
    training_bytes = sum(file.size_bytes for file in training_files(book)) + kit_bytes + OLDER_FILES_BYTES
    one_body_bytes = min(transfers_bytes, math.ceil(any_body_bytes / _BODIES_SHARE) + (1 << 20))
    last_rounds_bytes = sum(file.size_bytes for file in training_files(book)[: len(sizes)])
    frozen_bytes = book.base.frozen.size_bytes if book.base.frozen else 0  # A release may have another.
    files_bytes = training_bytes + max(last_rounds_bytes, frozen_bytes - OLDER_FILES_BYTES, *files)
    least = Parts(1, 1, min(sums_bytes, needs.body_bytes), one_body_bytes, files_bytes, 1, 0, 0)
    ample = Parts(
        # More than the cores, because a small layer spends most of its time waiting for the network.
        layers_at_once=min(12, max(6, 80_000_000 // sizes[0])),
        fetches_at_once=min(16, max(4, 80_000_000 // sizes[0])),
        commit_bytes=sums_bytes,
        transfers_bytes=transfers_bytes,
        files_bytes=max(files_bytes, training_bytes + _VERSIONS * sum(files)),
        logs_at_once=3,
        ahead_bytes=min(512 << 20, 2 * sum(files)),
        cells_bytes=sums_bytes - needs.pooled_bytes,
    )
    common_bytes = _common_bytes(settings)
    own_bytes = needs.total_bytes(least) - common_bytes
    share_bytes = (
        (settings.memory_bytes - common_bytes - kept_bytes) * own_bytes // (own_bytes + others_bytes)
    )
    return _grown(common_bytes + share_bytes, needs, least, ample)


@functools.lru_cache(64 * MOST_MODELS)
def step_bytes(layer: Layer) -> int:
    covariances = whitening.stored_values(layer)
    return (_STEP_BYTES + _WHITENED_BYTES * bool(covariances)) * layer.size + _COVARIANCE_BYTES * covariances


def _common_bytes(settings: AggregatorSettings) -> int:
    return _PROGRAM_BYTES + 2 * settings.kernel_bytes


@functools.lru_cache(4 * MOST_MODELS)
def _grown(memory_bytes: int, needs: _Needs, least: Parts, ample: Parts) -> Plan:
    """Each part in turn gets a quarter more, while that fits. What a round's pace depends on goes first."""
    parts, halfway_bytes = least, (least.transfers_bytes + ample.transfers_bytes) // 2
    brisk = ample._replace(
        transfers_bytes=halfway_bytes, files_bytes=least.files_bytes, logs_at_once=1, ahead_bytes=0
    )
    for goal in brisk, ample:
        before = None
        while parts != before:
            before = parts
            for name, now, most in zip(Parts._fields, before, goal, strict=True):
                if now != most:
                    more = parts._replace(**{name: min(most, now + now // 4 + 1)})
                    parts = more if needs.total_bytes(more) <= memory_bytes else parts
    borrowed = min(
        ample.layers_at_once - parts.layers_at_once,
        needs.replay_bytes(parts) // needs.step_bytes,
    )
    commit_bytes = math.inf if parts.commit_bytes == ample.commit_bytes else max(1, parts.commit_bytes)
    return Plan(
        parts,
        needs.log_bytes(parts),
        commit_bytes,
        needs.pool_bytes(parts),
        needs.total_bytes(least),
        borrowed,
        max(0, memory_bytes - needs.total_bytes(parts)) + parts.cells_bytes,
        needs.replay_bytes(parts) // 2,
        needs.gathering_bytes(parts),
    )


def _enough_gb(settings: AggregatorSettings, least_bytes: int) -> float:
    return math.ceil((least_bytes - 2 * settings.kernel_bytes) / (1 - 2 * KERNEL_SHARE) / 1e8) / 10


def shortage(
    settings: AggregatorSettings, book: Book, kit_bytes: int = 0, others_bytes: int = 0
) -> str | None:
    if (least_bytes := plan(settings, book, kit_bytes).least_bytes + others_bytes) <= settings.memory_bytes:
        return None
    return (
        f"this model's rounds need a memory_gb of {_enough_gb(settings, least_bytes):g}"
        f"{' beside the other models' * bool(others_bytes)}, and it has "
        f"{settings.memory_bytes / 1e9:.3g}{'' if settings.memory_gb else ' by default on this machine'}. "
        "Raise that setting, and restart it"
    )


def _lack(settings: AggregatorSettings, needed_bytes: int) -> str | None:
    if needed_bytes <= settings.memory_bytes:
        return None
    return (
        f"Rounds would need a memory_gb of {_enough_gb(settings, needed_bytes):g}, and "
        f"{settings.name} has {settings.memory_bytes / 1e9:.3g}"
    )


def lack_in(room: Room, book: Book) -> str | None:
    settings = AggregatorSettings(
        storage=["unused"],
        name=room.name,
        memory_gb=room.memory_bytes / 1e9,
        memory_mb=room.memory_mb,
        sealed_url=room.sealed_url,
    )
    return _lack(settings, plan(settings, book).least_bytes + room.taken_bytes)


class Pot:
    """The process's memory, as its models have shared it out."""

    def __init__(self, servers: Callable[[], Iterable[Member]] = tuple) -> None:
        self.servers = servers
        """The whole cluster's. Any may have to take any model."""
        self.taken: dict[Budget, Plan] = {}
        self.line: list[asyncio.Event] = []
        """Of the models that have yet to ask for their parts, the oldest first."""


class Budget:
    """One model's part of the process's memory.

    Every model has a part, so that the server can take any. But one that it only visits has no sums, bodies
    or close here, and lends their room to those that it is a member of: journal/lent-memory.md.
    """

    def __init__(
        self,
        settings: AggregatorSettings,
        pot: Pot,
        open_round: Callable[[], tuple[Book, int] | None] = lambda: None,
        foresee: Callable[[Mapping[str, object]], Book | None] = lambda _: None,
        on_change: Callable[[Plan], None] = lambda _: None,
    ) -> None:
        self._settings = settings
        self._taken, self._line, self._servers = pot.taken, pot.line, pot.servers
        self._is_lending = False
        self._has_asked = asyncio.Event()
        self._line.append(self._has_asked)
        self.foresee = foresee
        """The model's next round, were those fields of its config changed."""
        self.open_round = open_round
        """With the size of its kit."""
        self.on_change = on_change
        """Is told the model's new plan when another has changed its part."""

    async def wait_for_turn(self) -> None:
        """Older models go first, so a restart leaves out the same ones. One that is broken is passed."""
        until_s = now_s() + self._settings.fence_after_s
        while self._has_asked in self._line[1:] and now_s() < until_s:
            await wait_for_event(self._line[self._line.index(self._has_asked) - 1], until_s - now_s())
        self._leave_the_line()

    @property
    def has_asked(self) -> bool:
        return self._has_asked.is_set()

    def _leave_the_line(self) -> None:
        if not self._has_asked.is_set():
            self._has_asked.set()
            self._line.remove(self._has_asked)

    def plan(self, book: Book, kit_bytes: int) -> Plan:
        return plan(self._settings, book, kit_bytes, *self._beside_bytes())

    @property
    def taken(self) -> Plan | None:
        return self._taken.get(self)

    def plan_for_logs(self, book: Book, kit_bytes: int, members: Iterable[Member]) -> Plan:
        """The smallest aggregator that could join the model may have to replay them."""
        others_bytes = self._others_bytes()
        able = (
            one
            for one in self._servers()
            if not shortage(self._least_of([one]), book, kit_bytes, others_bytes)
        )
        return plan(self._least_of([*members, *able]), book, kit_bytes, *self._beside_bytes())

    def room(self, members: Iterable[Member]) -> Room:
        """Of the smallest aggregator, for one more model."""
        settings = self._smallest(members)
        taken_bytes = self._needed_bytes(settings, {}, False) - _common_bytes(settings)
        return Room(
            settings.name, settings.memory_bytes, settings.memory_mb, settings.sealed_url, taken_bytes
        )

    def shortage(self, book: Book, kit_bytes: int) -> str | None:
        return shortage(self._settings, book, kit_bytes, self._others_bytes())

    def require_room(self, members: Iterable[Member], changes: Mapping[str, object], is_shared: bool) -> None:
        """Else a server would stay out once restarted. A change that needs no more is always taken."""
        settings = self._smallest(members)
        needed_bytes = self._needed_bytes(settings, changes, is_shared)
        if (why := _lack(settings, needed_bytes)) and needed_bytes > self._needed_bytes(settings, {}, False):
            raise LayerfoldError(f"not changed. {why}. First raise that on every aggregator")

    def lack(self, members: Iterable[Member], kit_bytes: int) -> str | None:
        """Why some aggregator has no room for this model with a kit of that size."""
        settings = self._smallest(members)
        return _lack(settings, self._needed_bytes(settings, {"kit": Kit("", kit_bytes, 0)}, False))

    def _smallest(self, members: Iterable[Member]) -> AggregatorSettings:
        return self._least_of([*members, *self._servers()])

    def _least_of(self, members: Iterable[Member]) -> AggregatorSettings:
        settings = self._settings
        for one in members:
            if 0 < one.memory_bytes < settings.memory_bytes:
                settings = replace(settings, name=one.name, memory_gb=one.memory_bytes / 1e9)
        return settings

    def _needed_bytes(
        self, settings: AggregatorSettings, changes: Mapping[str, object], is_shared: bool
    ) -> int:
        own = (
            one._own_bytes(settings, changes if is_shared or one is self else {})
            for one in {self, *self._taken}
        )
        return _common_bytes(settings) + sum(own)

    def _own_bytes(self, settings: AggregatorSettings, changes: Mapping[str, object]) -> int:
        """Its open round may last for any time, so the dearer of that and the next counts."""
        if not (opened := self.open_round()):
            return 0
        kit_bytes = kit.size_bytes if isinstance(kit := changes.get("kit"), Kit) else opened[1]
        plans = (plan(settings, book, kit_bytes) for book in (opened[0], self.foresee(changes)) if book)
        return max(one.least_bytes for one in plans) - _common_bytes(settings)

    def take(self, planned: Plan) -> None:
        before, self._taken[self] = self._taken.get(self), planned
        is_as_before = before and before.least_bytes == planned.least_bytes
        self._plan_again(() if is_as_before else [one for one in self._taken if one is not self])

    def lend(self, is_lending: bool) -> None:
        was_lending = self._is_lending
        self._is_lending = is_lending
        if is_lending != was_lending and self in self._taken:
            self._plan_again([one for one in self._taken if one is self or not one._is_lending])

    def _plan_again(self, models: Iterable["Budget"]) -> None:
        """The lenders go first, since the others share what they leave."""
        for model in sorted(models, key=lambda one: not one._is_lending):
            if opened := model.open_round():
                self._taken[model] = model.plan(*opened)
                model.on_change(self._taken[model])
        in_use = [planned for one, planned in self._taken.items() if not one._is_lending]
        files_bytes = sum(
            planned.parts.files_bytes for one, planned in self._taken.items() if one._is_lending
        )
        pages.keep_at_most(files_bytes + sum(one.pool_bytes for one in in_use))
        loan_bytes = sum(one.loan_bytes for one in in_use)
        spare_bytes = sum(one.spare_bytes for one in in_use)
        gathering_bytes = sum(one.gathering_bytes for one in in_use)
        spill.after(spare_bytes, self._settings.scratch_dir, loan_bytes, gathering_bytes)

    def give_back(self) -> None:
        self._taken.pop(self, None)
        self._leave_the_line()

    def least_bytes(self, planned: Plan) -> int:
        """Of the whole process."""
        return planned.least_bytes + self._others_bytes()

    def _beside_bytes(self) -> tuple[int, int]:
        """The least of the models that it shares with, and what the others keep."""
        if self._is_lending:
            return self._others_bytes(), 0
        sharing_bytes = kept_bytes = 0
        for model, planned in self._taken.items():
            own_bytes = planned.least_bytes - _common_bytes(self._settings)
            if model._is_lending:
                files_bytes = planned.parts.files_bytes * (1 + bool(self._settings.sealed_url))
                kept_bytes += files_bytes + int(_UNLENT_SHARE * own_bytes)
            elif model is not self:
                sharing_bytes += own_bytes
        return sharing_bytes, kept_bytes

    def _others_bytes(self) -> int:
        others = [one.least_bytes for owner, one in self._taken.items() if owner is not self]
        return sum(others) - len(others) * _common_bytes(self._settings) if others else 0
