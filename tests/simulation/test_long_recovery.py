"""Longer series than `test_recovery.py` has, with more that an operator does and more that can be lost."""

import asyncio
import contextlib
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from layerfold.aggregator.reports.score_reports import ScoreReports
from layerfold.errors import LayerfoldError
from layerfold.operator import rescue
from layerfold.operator.backup import Backup, back_up
from layerfold.operator.backup_folder import Folder
from layerfold.operator.rekey import endorse
from layerfold.privacy.lost_rounds import Word
from layerfold.protocol import records, scored
from layerfold.protocol.scores import Comparison
from layerfold.protocol.settings import Retention
from layerfold.protocol.shipping import EVERYONE
from layerfold.storage import garbage
from tests.kit.recovery import BUDGET, ROOT, Operator, no_syncs  # noqa: F401
from tests.simulation.world import simulate


class Disk(NamedTuple):
    ledger: tuple
    blobs: list
    protected: set
    compared: set


class BusyOperator(Operator):
    async def start(self, **settings):
        self.privacy, self.changed_at = settings.get("privacy", "off"), -1
        self.compared, self.compared_in, self.withdrawn = set(), {}, {}
        await super().start(**settings)
        self.ring = await endorse(self.link, ROOT, "", new_keys=False)

    def _watch(self, transaction):
        if transaction.label == "publish":
            assert (self.latest.privacy.epsilon if self.latest.privacy else 0.0) >= self.epsilon
        if transaction.label == "jump":  # Nodes mark each version anew that a rescue has signed anew.
            self.world.storage.put(dict(garbage.marker(e.ref) for e in self.world.ledger.versions().values()))
        super()._watch(transaction)

    def _any_kept(self):
        return self.rng.choice(
            [entry for entry in self.world.ledger.versions().values() if entry.has_weights]
        )

    def _release(self, ref):
        floor = max(self.shipping.number, self.world.config.release_floor)
        self._ship(replace(self.shipping, number=floor).release(ref, EVERYONE, 0.0))
        self.protected.add(ref.version)

    async def release(self):
        self._release(self._any_kept().ref)

    async def set_a_retention(self):
        for version in self.protected - self.shipping.protected():  # A rescue forgot these.
            self._ship(self.shipping.pinned(version, True))
        retention = Retention(versions=1, receipt_days=self.rng.choice([0, 7]))
        self.world.configure(retention=retention, kept_through=-1)
        await asyncio.sleep(20)

    async def train(self):
        if self.privacy != "off" and self.epsilon > 0.9 * self.privacy.epsilon:
            self.privacy = replace(BUDGET, epsilon=8 + self.epsilon)
            self._set_the_budget()
            self.world.configure(ended_round=(number := self.round.number))
            await self.world.until(lambda: self.round.number > number)
        await super().train()

    def _set_the_budget(self):
        self.world.configure(settings=replace(self.world.config.settings, privacy=self.privacy))
        self.changed_at = self.highest

    async def change_the_budget(self):
        self.privacy = self.rng.choice(["off", replace(BUDGET, epsilon=8 + self.epsilon)])
        self._set_the_budget()

    async def revert(self):
        number = self.round.number
        self.world.configure(ended_round=number, revert=records.Revert("id", number, self._any_kept().ref))
        await self.world.until(lambda: self.round.number > number)
        await asyncio.sleep(5)  # for retention

    async def compare(self):
        ledger, candidate, against = self.world.ledger, self._any_kept(), self._any_kept()
        if candidate.first_version == against.first_version or self.round.settings.budget:
            return
        if (last := self.world.config.comparison) and (
            entry := ledger.versions().get(last.candidate.version)
        ):
            ledger.set(records.version_key(entry.ref.version), scored.filed(entry, last))
        self.world.configure(
            comparison=Comparison(self.round.number, candidate.ref, against.ref, 2, "float32")
        )
        await asyncio.sleep(2)
        await self.train()
        self.compared.add((candidate.first_version, self.round.base.version))

    async def replace_keys(self):
        number = self.round.number

        def above_the_note(least):
            return max(least, self.ring.number + 1)

        old = self.world.ledger.get(records.SECRETS, records.Secrets)
        self.ring = await endorse(self.link, ROOT, "", above_the_note, new_keys=True)
        if not self.world.config.loss:
            self.withdrawn.setdefault(self.ring.earlier_keys[len(old.retired)].key, number)
        await asyncio.sleep(2)

    async def let_a_disk_fall_behind(self):
        ledger, nodes = self.world.ledger, self.world.storage.nodes
        blobs = [dict(node.disk) for node in nodes]
        self.disks.append(
            Disk((ledger.revision, dict(ledger.entries)), blobs, set(self.protected), set(self.compared))
        )

    async def back_up(self):
        newest = self.rng.choice([None, 1])
        done = await self._killed_at_first(lambda: back_up(self.link, self.link, self.folder, newest))
        path = self.folder / done.index
        self.backups.append(
            (path, self.protected & self.shipping.protected() if newest else set(self.protected))
        )
        self.compared_in[path] = set(self.compared)

    async def abandon_a_backup(self):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.rng.uniform(0, 0.1)):
                await back_up(self.link, self.link, self.folder)

    async def restore(self, backup=None):
        if every := self.backups:
            self.backups = [backup or self.rng.choice(every)]
            self.compared = set(self.compared_in[self.backups[0][0]])
            self._every_backup = every
            await super().restore()

    async def rescue(self):
        await self.let_a_disk_fall_behind()
        disk = self.disks[index := self.rng.randrange(len(self.disks))]
        self._every_backup = self.backups
        if self.rng.random() < 0.5:  # The ledger has no machines of its own, so blobs go back too.
            self._stop()
            await asyncio.sleep(1)
            for node, blobs in zip(self.world.storage.nodes, disk.blobs, strict=True):
                node.disk = dict(blobs)
            self.protected, self.compared = set(disk.protected), set(disk.compared)
            del self.disks[index + 1 :]
        await super().rescue(disk.ledger)

    async def _resume(self):
        """The manual's steps, in its order, unless the next loss comes first."""
        self.backups = self._every_backup
        if not self.world.config.loss.is_rescue and self.rng.random() < 0.5:  # Or the folder is read-only.
            Folder(self.folder).note("restored", self.round.base.version)
        self.server = self.world.new_server(0)
        await asyncio.sleep(20)
        if self.rng.random() < 0.2:
            await self.back_up()
            return await self.rng.choice([self.rescue, self.restore])()
        await self.replace_keys()
        await self.release()
        paid = await self._killed_at_first(self._give_the_word)
        await self.world.until(lambda: not paid or self.round.number > paid.round)
        self.world.configure(paused=False, loss=None)
        await asyncio.sleep(2)
        assert self.round.base.version == self.highest
        assert self.shipping.number > self.release_number
        await self.train()

    async def _give_the_word(self):
        if (loss := self.world.config.loss) is None or loss.settlement:
            return loss and loss.settlement
        last = max((number for number in self.published if number != self.round.base.version), default=0)
        word = Word(last, without_privacy=self.privacy == "off")
        budget = self.world.config.settings.budget
        is_stricter = budget and (self.privacy == "off" or budget.epsilon < self.privacy.epsilon)
        if is_stricter and self.changed_at < loss.sure_version:
            ends = Backup(self.backups[0][0]).ends()
            assert len(ends) > 1 and budget in [one.config.settings.budget for one in ends], (
                "only a line of history that the last backup does not include may tighten the budget"
            )
            self._set_the_budget()
        elif self.changed_at < loss.sure_version:
            try:
                return await rescue.settle(self.link, self.link, word)
            except LayerfoldError as error:
                assert "--spent" in str(error)
        else:
            self._set_the_budget()
        return await rescue.settle(self.link, self.link, word._replace(epsilon=self.epsilon))

    async def check_all(self):
        self.check()
        assert self.shipping.number >= self.release_number
        self.release_number = self.shipping.number
        assert all(
            old.last_round <= self.withdrawn.get(old.key, old.last_round) for old in self.ring.earlier_keys
        )
        state, reports = await self.server.core.tracker.fresh(), ScoreReports(self.server.core.tracker)
        kept = {
            e.first_version: version for version, e in self.world.ledger.versions().items() if e.has_weights
        }
        for weights, number in self.compared:
            if weights in kept:
                found = await reports.comparisons(state, self.world.ledger.versions(), kept[weights])
                assert number in [one.comparison.round for one in found if one.verdict]


def play(seed, folder):
    async def main(world):
        await (operator := BusyOperator(world, folder)).start(**{"privacy": BUDGET} if seed % 2 else {})
        steps = [operator.train] * 4 + [
            operator.let_a_disk_fall_behind,
            operator.back_up,
            operator.rescue,
        ] * 2
        steps += [operator.release, operator.pin, operator.set_a_retention, operator.set_the_clock]
        steps += [operator.change_the_budget, operator.revert, operator.compare, operator.replace_keys]
        steps += [operator.restore, operator.abandon_a_backup]
        for step in world.rng.choices(steps, k=40):
            await step()
            await operator.check_all()
        for backup in list(operator.backups):
            await operator.restore(backup)
            await operator.check_all()

    simulate(main, seed)


@pytest.mark.parametrize("seed", range(8))
def test_every_backup_restores_and_no_number_budget_key_or_verdict_comes_undone(seed, tmp_path):
    play(seed, tmp_path)
