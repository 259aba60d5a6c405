"""An operator who backs up and restores the simulated cluster."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from unittest import mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator import rescue
from layerfold.operator.backup import Backup, back_up
from layerfold.operator.restore import restore
from layerfold.privacy.lost_rounds import Word
from layerfold.protocol import records
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.settings import Retention
from layerfold.protocol.shipping import EVERYONE, Shipping
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import garbage, transactions
from layerfold.storage.interfaces import under
from tests.simulation.link import Link, Weather
from tests.simulation.loop import watched
from tests.simulation.storage import Storage
from tests.simulation.world import counted

BUDGET = BudgetSettings(epsilon=8, rounds=200, layers=3)
HOUR_S = 3600
ROOT = Ed25519PrivateKey.from_private_bytes(bytes([2] * 32))
OPERATOR = Ed25519PrivateKey.from_private_bytes(bytes([1] * 32))


class Holdings:
    def __init__(self, storage, link):
        self._storage, self.get = storage, link.get

    def _named(self, kind):
        return {name for node in self._storage.nodes for name in node.disk if f"-{kind}." in name}

    async def markers(self):
        return self._named("published")

    async def declarations(self):
        return self._named("declared")

    async def manifests(self):
        return self._named("manifest")

    async def receipts(self, version):
        return {name for name in self._named("receipts") if name.startswith(f"v{version}-")}

    async def whole(self, blobs):
        return {name for name in blobs if self._storage.find(name) is not None}


class Operator:
    """Knows all that was ever published. It stands in for the history, which knows of no jumps."""

    def __init__(self, world, folder):
        self.world, self.folder, self.rng = world, folder, world.rng
        self.published, self.highest, self.rho, self.epsilon = {}, 0, 0.0, 0.0
        self.release_number, self.protected, self.backups = 0, set(), []
        self.sent, self.reports, self._phones = defaultdict(dict), {}, itertools.count()

    def answered(self, *_):
        pass

    async def start(self, **settings):
        await self.world.start(servers=0, goal=1, **settings)
        self.world.history = self
        self._use(self.world.storage)
        self.server = self.world.new_server(0)

    def _use(self, storage):
        self.world.storage, self.world.ledger, self.link = storage, storage.ledger, Link(storage, Weather())
        storage.ledger.watchers, storage.on_loss, self.disks = [self._watch], lambda: None, []

    def _watch(self, transaction):
        if records.ROUND in transaction.puts:
            ref, manifest = self.round.base, self.latest
            assert self.published.setdefault(ref.version, ref.manifest) == ref.manifest
            assert transaction.label != "publish" or ref.version >= self.highest
            self.highest = max(self.highest, ref.version)
            self.world.storage.put(dict([garbage.marker(ref)]))
            if transaction.label == "publish" and (spent := manifest.privacy):
                assert spent.rho >= self.rho
                self.rho, self.epsilon = spent.rho, spent.epsilon

    @property
    def round(self):
        return self.world.ledger.get(records.ROUND, records.Round)

    @property
    def latest(self):
        return decode_manifest(self.world.storage.find(self.round.base.manifest))

    @property
    def shipping(self):
        return self.world.ledger.get(records.RELEASE, Shipping) or Shipping()

    def _ship(self, shipping):
        self.world.ledger.set(records.RELEASE, shipping)

    async def train(self):
        number = self.round.number
        await counted(self.server, self.world.update(f"p{next(self._phones)}"))
        await self.world.until(lambda: self.round.number > number)

    async def release(self):
        floor = max(self.shipping.number, self.world.config.release_floor)
        self._ship(replace(self.shipping, number=floor).release(self.round.base, EVERYONE, 0.0))
        assert self.shipping.number >= self.release_number
        self.release_number = self.shipping.number
        self.protected.add(self.round.base.version)

    async def pin(self):
        self._ship(self.shipping.pinned(self.round.base.version, True))
        self.protected.add(self.round.base.version)

    async def set_a_retention(self):
        for version in self.protected:  # as the command's question reminds them to
            self._ship(self.shipping.pinned(version, True))
        self.world.configure(retention=Retention(versions=1), kept_through=-1)
        await asyncio.sleep(20)

    async def set_the_clock(self):
        self.world.date_error_s = self.rng.choice([0, HOUR_S, -HOUR_S])

    async def let_a_disk_fall_behind(self):
        self.disks.append((self.world.ledger.revision, dict(self.world.ledger.entries)))

    async def _killed_at_first(self, command):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.rng.uniform(0, 0.4)):
                return await command()
        await asyncio.sleep(1)  # Its last write may still land.
        return await command()

    async def _with_a_number_if_asked(self, command):
        try:
            await self._killed_at_first(command)
        except LayerfoldError as error:
            assert "--above" in str(error)
            await command(max(self.highest, self.release_number))

    async def back_up(self):
        done = await self._killed_at_first(lambda: back_up(self.link, self.link, self.folder))
        self.backups.append((self.folder / done.index, set(self.protected)))

    def _stop(self):
        self.server.crash()
        for node in self.world.storage.nodes:
            node.keeping.cancel()

    async def restore(self):
        if not self.backups:
            return
        self._stop()
        self._use(Storage(self.rng, 3))
        path, protected = self.rng.choice(self.backups)

        async def command(above=None):
            if records.ROUND not in self.world.ledger.entries:
                await restore(self.link, self.link, Backup(path), OPERATOR, above=above)

        await self._with_a_number_if_asked(command)
        self.protected = set(protected)
        await self._resume()

    async def rescue(self, disk=None):
        self._stop()
        ledger, storage = self.world.ledger, self.world.storage
        ledger.revision, entries = disk or self.rng.choice([*self.disks, (ledger.revision, ledger.entries)])
        ledger.entries = dict(entries)
        await asyncio.sleep(5)
        ledger.write(transactions.rescue(self.rng.randbytes(8).hex()))

        async def command(above=None):
            while not ledger.get(records.RESCUE, records.Rescue).is_finished:
                seen = ledger.read(under(records.LIVE), records.FORMAT)
                holdings = Holdings(storage, self.link)
                await rescue.finish(self.link, self.link, holdings, seen, OPERATOR, above=above)

        await self._with_a_number_if_asked(command)
        for node in storage.nodes:
            node.keeping = watched(node.keep())
        await self._resume()

    async def _resume(self):
        self.server = self.world.new_server(0)
        await asyncio.sleep(20)
        assert self.world.config.paused
        own = self.round.base.version
        last = max((number for number in self.published if number != own), default=0)
        word = Word(last, without_privacy=not self.world.config.settings.budget)
        try:
            paid = await rescue.settle(self.link, self.link, word)
        except LayerfoldError as error:
            assert "--spent" in str(error)
            paid = await rescue.settle(self.link, self.link, word._replace(epsilon=self.epsilon))
        await self.world.until(lambda: not paid or self.round.number > paid.round)
        self.world.configure(paused=False, loss=None)
        await asyncio.sleep(2)
        assert self.round.base.version == self.highest
        await self.train()

    def check(self):
        entries = self.world.ledger.versions()
        for version in self.protected:
            manifest = decode_manifest(self.world.storage.find(entries[version].ref.manifest))
            assert entries[version].has_weights
            assert all(self.world.storage.find(layer.float32.name) for layer in manifest.layers)


@pytest.fixture(autouse=True)
def no_syncs():
    with mock.patch("os.fsync"):
        yield
