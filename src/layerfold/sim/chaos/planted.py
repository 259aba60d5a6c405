"""Bugs to put in real aggregators, so that the checker can be seen to fail. Each is as quiet as it can be."""

from collections.abc import Collection
from typing import Any
from unittest.mock import patch
from weakref import WeakSet

import msgspec
from aiohttp import web
from msgspec.structs import replace

from layerfold.aggregator.closing.holdings import Holding
from layerfold.aggregator.closing.shares import Shares
from layerfold.aggregator.counting import log
from layerfold.aggregator.counting.commit import Committer
from layerfold.aggregator.counting.finder import Fate, Finder
from layerfold.aggregator.counting.tally import Tally
from layerfold.aggregator.state.reads import Fresh
from layerfold.aggregator.state.tracker import Tracker
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.sums import OwnSum, RunningSum, Summed
from layerfold.protocol import records, tickets
from layerfold.protocol.receipt_table import Table
from layerfold.sim.chaos import planted_in_masks
from layerfold.sim.chaos.switches import EARLY_FORMAT, Mark, Switch
from layerfold.storage.coding import rule
from layerfold.storage.interfaces import Ledger, Snapshot, Span, Transaction

BUGS = {
    "double_count": "counted_once",
    "double_replay": "counted_once",
    "second_attempt": "counted_once",
    "zombie_live_sum": "counted_once",
    "dropped_update": "counted_once",
    "stale_update": "stale_refused",
    "skipped_quorum": "quorum",
    EARLY_FORMAT: "quorum",
    "version_going_back": "versions_only_rise",
}
"""Each bug, and the promise that it breaks."""
MISCOUNTS = ("double_count", "dropped_update", "zombie_live_sum")
"""These strike once for each `SPOIL_ONE`."""
PIECE_TOO_FEW = "piece_too_few"
"""No answer shows this one until disks are lost, and the run then stops at the blob that is gone."""
STALE_VISITOR = "stale_visitor"
"""This bug needs enough models for placement."""
SPOIL_ONE = "spoil_one"
"""The switch that makes one sum wrong."""
WRONG, FROM_STORAGE = "wrong_share-", "stored_share-"
"""Marks, each followed by a round, an owner and a layer."""
COMMITTED = "committed-"
"""A mark, followed by a round, a phone and the incarnation that committed it."""


def plant(ledger: Ledger, is_on: Switch, once: Switch, mark: Mark) -> None:
    def strikes(bug: str) -> str | None:
        return is_on(bug) and once(SPOIL_ONE)

    _miscount_one_layer(strikes, mark)
    _replay_twice(is_on)
    _count_second_attempts(is_on, mark)
    planted_in_masks.plant(is_on, strikes, mark)
    _serve_uncommitted_updates(strikes, mark)
    _mark_shares_from_storage(is_on, mark)
    _misread_the_round(ledger, is_on)
    _cache_latest(is_on)
    _visit_from_memory(is_on)
    _store_a_piece_too_few(is_on)


def _miscount_one_layer(strikes: Switch, mark: Mark) -> None:
    """Receipts and counts stay right. Only one layer of one update is wrong in one live sum."""
    real_add, real_commit, spoiled = RunningSum.add, Tally._commit, WeakSet[RunningSum]()

    def add(self: RunningSum, *updates: Scaled, own: OwnSum | None = None) -> None:
        """Every chaos run passes through here, so the updates must still be folded together."""
        doubled = [update for update in updates if update.peak and strikes("double_count")]
        kept = [update for update in updates if not (update.peak and strikes("dropped_update"))]
        real_add(self, *kept, *doubled, own=own)
        if len(kept) + len(doubled) != len(updates):
            spoiled.add(self)

    async def commit(self: Tally) -> bool:
        has_landed = await real_commit(self)
        for layer, running in self.sums.layers.items():
            if running in spoiled and self._committer._counted[layer].phones:
                mark(f"{WRONG}{self.book.number}-{self.me.id}-{layer}")
        return has_landed

    patch.object(RunningSum, "add", add).start()
    patch.object(Tally, "_commit", commit).start()


def _count_second_attempts(is_on: Switch, mark: Mark) -> None:
    """A phone that has come here is taken to have left its first server for good, which frees its claim."""
    real_search, real_commit = Finder._search, Committer.commit

    async def search(self: Finder, *arguments: Any) -> dict[str, Fate]:
        fates = await real_search(self, *arguments)
        if is_on("second_attempt"):
            return {phone: fate._replace(holder=None) for phone, fate in fates.items()}
        return fates

    async def commit(self: Committer, receipts: Table, *rest: Any) -> list[str] | None:
        needless = await real_commit(self, receipts, *rest)
        for phone in receipts.phones if needless is not None and is_on("second_attempt") else ():
            mark(f"{COMMITTED}{self._round}-{phone.encode().hex()}-{self._me.id}")
        return needless

    patch.object(Finder, "_search", search).start()
    patch.object(Committer, "commit", commit).start()


def _replay_twice(is_on: Switch) -> None:
    """The counts stay right. Otherwise the close itself would refuse the total."""
    real_read = log.read

    def read(*arguments: Any) -> list[Scaled | Summed]:
        logged = list(real_read(*arguments))
        more_bits = 1 if any(one.peak for one in logged) and is_on("double_replay") else 0
        return [
            one._replace(counted=replace(one.counted, shift=one.counted.shift + more_bits))
            if isinstance(one, Scaled)
            else one._replace(shift=one.shift + more_bits)
            for one in logged
        ]

    patch.object(log, "read", read).start()


def _serve_uncommitted_updates(strikes: Switch, mark: Mark) -> None:
    """One commit never lands, and the live sums that hold its updates are tagged as of the one before.

    That spoils a share only if the lost updates do not round to zero, and the ledger lists others in it.
    """
    real_commit = Tally._commit

    async def commit(self: Tally) -> bool:
        counted, layers = self._committer._counted, self.book.base.layout.layers
        async with self._sums_lock:
            lost = [one for receipt in self._drafts[0].receipts for one in receipt.layers]
            felt = (one.layer for one in lost if (one.norm * one.multiplier) ** 2 >= layers[one.layer].size)
            if (wrong := {layer for layer in felt if counted[layer].phones}) and strikes("zombie_live_sum"):
                for layer in wrong:
                    mark(f"{WRONG}{self.book.number}-{self.me.id}-{layer}")
                self.sums.counts, self.sums.is_frozen = list(counted), True
                return False
        return await real_commit(self)

    patch.object(Tally, "_commit", commit).start()


def _mark_shares_from_storage(is_on: Switch, mark: Mark) -> None:
    """A close may take any share from there, and a wrong live sum then does no harm."""
    real_from_storage = Shares._from_storage

    async def from_storage(self: Shares, holding: Holding, layer: int, *more: Any) -> None:
        if any(map(is_on, MISCOUNTS)):
            mark(f"{FROM_STORAGE}{self.book.number}-{holding.owner}-{layer}")
        await real_from_storage(self, holding, layer, *more)

    patch.object(Shares, "_from_storage", from_storage).start()


def _visit_from_memory(is_on: Switch) -> None:
    """A visitor answers from its last read, as a member that polls nearly could."""
    real = Tracker.fresh_in_time

    async def from_memory(self: Tracker, phone: str | None = None) -> Fresh:
        is_stale = self.is_visiting and is_on(STALE_VISITOR)
        return Fresh(*self.state) if is_stale and self.state else await real(self, phone)

    patch.object(Tracker, "fresh_in_time", from_memory).start()


def _store_a_piece_too_few(is_on: Switch) -> None:
    real_k, real_is_durable = rule.choose_k, rule.is_durable

    def choose_k(usable: int, listed: int) -> int:
        return listed - listed // 2 + 1 if is_on(PIECE_TOO_FEW) else real_k(usable, listed)

    def is_durable(counts: Collection[int], k: int) -> bool:
        return real_is_durable(counts, min(k, len(counts) - len(counts) // 2))

    patch.multiple(rule, choose_k=choose_k, is_durable=is_durable).start()


def _misread_the_round(ledger: Ledger, is_on: Switch) -> None:
    real_read, real_verify, open_round = ledger.read, tickets.verify, 0

    async def read(*keys: str | Span, after: Transaction | None = None) -> Snapshot:
        nonlocal open_round
        snapshot = await real_read(*keys, after=after)
        if entry := snapshot.entries.get(records.ROUND):
            found = msgspec.json.decode(entry.value, type=records.Round)
            # The switch is felt only as a round begins, which is when its settings are taken.
            if found.number > open_round and is_on("skipped_quorum"):
                lax = replace(found, settings=replace(found.settings, quorum=1))
                snapshot.entries[records.ROUND] = entry._replace(value=msgspec.json.encode(lax))
            open_round = found.number
        return snapshot

    def verify(text: str, key: bytes) -> tickets.Ticket:
        ticket = real_verify(text, key)
        return (
            replace(ticket, round=open_round)
            if ticket.round < open_round and is_on("stale_update")
            else ticket
        )

    patch.object(ledger, "read", read).start()
    patch.object(tickets, "verify", verify).start()


def _cache_latest(is_on: Switch) -> None:
    real_init, answers = web.Application.__init__, list[Any]()

    @web.middleware
    async def cache(request: web.Request, handler: Any) -> Any:
        response = await handler(request)
        if request.path == "/v1/versions/latest" and response.status == 200:
            if response.body not in answers:
                answers[:] = [*answers[-1:], response.body]
            elif len(answers) == 2 and is_on("version_going_back"):
                response.body = answers.pop(0)
        return response

    def init(self: web.Application, **options: Any) -> None:
        real_init(self, **options)
        self.middlewares.append(cache)

    patch.object(web.Application, "__init__", init).start()
