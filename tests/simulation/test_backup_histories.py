"""Random histories of one folder of backups and its copy in a store. Each step is followed by a new fetch.

The judge knows when the operator really said each thing, and shares no logic with the product.
"""

import asyncio
import contextlib
import itertools
import os
import shutil
from typing import NamedTuple
from unittest import mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator import backup_offsite, rescue
from layerfold.operator.backup import Backup, back_up
from layerfold.operator.backup_folder import Folder
from layerfold.operator.backup_keeping import Keep
from layerfold.operator.restore import restore
from layerfold.privacy.lost_rounds import Word
from layerfold.protocol import records, tokens
from layerfold.protocol.channels import Channel
from layerfold.protocol.masking import MaskSettings
from tests.kit.recovery import BUDGET, OPERATOR, ROOT, Operator, no_syncs  # noqa: F401
from tests.simulation.link import Link, Weather
from tests.simulation.storage import Storage
from tests.simulation.world import simulate

SEEDS = int(os.environ.get("LAYERFOLD_HISTORIES", 8))
KEEP = 2
SPARE_KEY = tokens.public_hex(Ed25519PrivateKey.from_private_bytes(bytes([3] * 32)))
SAFEGUARDS = "budget", "masks", "quorum", "hold", "revoked"


def strictness(ledger):
    config = ledger.get(records.CONFIG, records.Config)
    channels, settings = ledger.get(records.CHANNELS, dict[str, Channel]) or {}, config.settings
    return {
        "budget": -settings.budget.epsilon if settings.budget else -1000,
        "masks": settings.masking.least_phones if settings.masking else 0,
        "quorum": settings.quorum,
        "hold": channels.get("acme", Channel()).is_held,
        "revoked": "bolt" not in config.makers,
    }


class Said(NamedTuple):
    at: int
    level: float


class Taken(NamedTuple):
    words: dict
    pins: dict
    """Version -> `Said`, whose level says whether it is pinned."""
    weights: set
    is_later: bool


def latest(words):
    return {key: max(one[key] for one in words if key in one) for each in words for key in each}


class Store:
    address = "s3://made/up"

    def __init__(self):
        self.objects, self.calls_left = {}, None

    def _call(self):
        if self.calls_left is not None:
            self.calls_left -= 1
            if self.calls_left < 0:
                raise LayerfoldError("the link is cut")

    def sizes(self):
        return {name: len(data) for name, data in self.objects.items()}

    def put(self, name, data):
        self._call()
        self.objects[name] = data

    def get(self, name):
        self._call()
        return self.objects[name]

    def delete(self, name):
        self._call()
        del self.objects[name]


class Keeper(Operator):
    def __init__(self, world, place):
        super().__init__(world, place / "folder")
        self.place, self.store, self.clock = place, Store(), itertools.count(1)
        self.words, self.pins, self.taken, self.stored, self.old_disks = {}, {}, {}, set(), []

    def _watch(self, transaction):
        self.rho = 0.0  # Disks are lost here with their manifests, and other tests follow the account.
        super()._watch(transaction)

    def _said(self, *safeguards):
        now = strictness(self.world.ledger)
        self.words = self.words | {one: Said(next(self.clock), now[one]) for one in safeguards}

    def _set(self, safeguard, **changes):
        self.world.configure(settings=replace(self.world.config.settings, **changes))
        self._said(safeguard)

    async def change_a_safeguard(self):
        config, rng = self.world.config, self.rng
        match rng.choice(SAFEGUARDS):
            case "budget":
                self._set("budget", privacy=rng.choice(["off", replace(BUDGET, epsilon=rng.uniform(9, 19))]))
            case "masks":
                self._set("masks", masks=rng.choice(["off", MaskSettings(least_phones=rng.randint(10, 20))]))
            case "quorum":
                self._set("quorum", quorum=(quorum := rng.randint(1, 3)), goal=quorum)
            case "hold":
                is_held = strictness(self.world.ledger)["hold"]
                self.world.ledger.set(records.CHANNELS, {"acme": Channel(is_held=not is_held)})
                self._said("hold")
            case "revoked":
                spare = {} if "bolt" in config.makers else {"bolt": {tokens.key_id(SPARE_KEY): SPARE_KEY}}
                self.world.configure(makers={"acme": config.makers["acme"], **spare})
                self._said("revoked")

    def _unmask(self):
        """There are no key holders."""
        if self.world.config.settings.masking:
            self._set("masks", masks="off")

    async def train(self):
        self._unmask()
        number = self.round.number
        self.world.configure(ended_round=number)
        await self.world.until(lambda: self.round.number > number)

    async def pin_or_unpin(self):
        if self.shipping.pins and self.rng.random() < 0.3:
            version, is_pinned = self.rng.choice(self.shipping.pins), False
        else:
            version, is_pinned = self.round.base.version, True
        self._ship(self.shipping.pinned(version, is_pinned))
        self.pins = self.pins | {version: Said(next(self.clock), is_pinned)}

    async def back_up(self, calls=None, is_later=False):
        """The index is noted even if the pruning then fails."""
        with contextlib.suppress(LayerfoldError):
            await back_up(self.link, self.link, self.folder, 1, Keep(KEEP))
        if new := {path.name for path in self.folder.glob("backup-*")} - self.taken.keys():
            weights = {self.round.base.version, *self.shipping.pins}
            self.taken[max(new)] = Taken(self.words, self.pins, weights, is_later)
        self.store.calls_left = calls
        with contextlib.suppress(LayerfoldError):
            recipient = backup_offsite.Recipient(tokens.public_hex(ROOT))
            await backup_offsite.send(Folder(self.folder), self.store, recipient)
        await self._mend_the_link()
        assert calls is not None or max(self.taken) in self.store.objects, "the backup was not sent"

    async def cut_a_send(self):
        await self.back_up(calls=self.rng.randrange(12))

    async def fetch(self, calls=None):
        self.store.calls_left = calls
        with contextlib.suppress(*[LayerfoldError] * (calls is not None)):
            await backup_offsite.fetch(self.store, Folder(self.folder), ROOT)
        await self._mend_the_link()

    async def _mend_the_link(self):
        await asyncio.sleep(1)  # The command's other threads end with its process.
        self.store.calls_left = None

    async def lose_the_folder_and_cut_its_fetch(self):
        shutil.rmtree(self.folder)
        await self.fetch(calls=self.rng.randrange(len(self.store.objects)))

    async def snapshot_the_folder(self):
        shutil.rmtree(self.place / "snapshot", ignore_errors=True)
        shutil.copytree(self.folder, self.place / "snapshot")

    async def put_the_old_folder_back(self):
        shutil.rmtree(self.folder)
        shutil.copytree(self.place / "snapshot", self.folder)

    async def let_a_disk_fall_behind(self):
        ledger, disks = self.world.ledger, [dict(node.disk) for node in self.world.storage.nodes]
        self.old_disks.append(((ledger.revision, dict(ledger.entries)), disks, self.words, self.pins))

    async def rescue(self):
        await self.let_a_disk_fall_behind()
        self._stop()
        ledger, disks, self.words, self.pins = self.rng.choice(self.old_disks)
        for node, disk in zip(self.world.storage.nodes, disks, strict=True):
            node.disk = dict(disk)
        storage = self.world.storage
        for node in storage.nodes:  # Unlike real nodes, these sweep declarations, so one may be half gone.
            node.disk = {k: v for k, v in node.disk.items() if "-declared" not in k or storage.find(k)}
        await super().rescue(ledger)

    def _restorable(self, folder):
        names = (path.name for path in folder.glob("backup-*"))
        return sorted(name for name in names if name in self.taken and not self.taken[name].is_later)

    async def restore(self):
        if (
            self.rng.random() < 0.5
            or (self.folder / "fetching").exists()
            or not self._restorable(self.folder)
        ):
            await self.fetch()
        self._stop()
        self._use(Storage(self.rng, 3))
        backup = Backup(self.folder / self.rng.choice(self._restorable(self.folder)))
        ref = await restore(self.link, self.link, backup, OPERATOR, above=self.highest)
        if hasattr(backup, "note_restored"):  # so that this runs on release 0.7.0 too
            backup.note_restored(ref.version)
        known = [self.taken[path.name] for path in self.folder.glob("backup-*") if path.name in self.taken]
        self.words, self.old_disks = latest([one.words for one in known]), []
        self.pins = self.taken[backup.path.name].pins
        await self._resume()

    async def finish_an_upgrade_and_go_back(self):
        await self.back_up()
        for _ in range(2):
            await self.change_a_safeguard()
        self._stop()
        with mock.patch.object(records, "LEDGER_FORMAT", records.LEDGER_FORMAT + 1):
            self.world.ledger.set(records.FORMAT, records.LEDGER_FORMAT)
            await self.back_up(is_later=True)
        await self.restore()

    async def _resume(self):
        """The timer may run first."""
        if self.rng.random() < 0.4:
            await self.back_up()
        self._unmask()
        self.server = self.world.new_server(0)
        await asyncio.sleep(20)
        budget, last = self.world.config.settings.budget, self.highest
        paid = await rescue.settle(self.link, self.link, Word(last, 0.1, without_privacy=not budget))
        await self.world.until(lambda: not paid or self.round.number > paid.round)
        self.world.configure(paused=False, loss=None)
        await asyncio.sleep(2)

    async def judge(self):
        self.stored |= self.store.objects.keys() & self.taken.keys()
        shutil.rmtree(fetched := self.place / "fetched", ignore_errors=True)
        await backup_offsite.fetch(self.store, Folder(fetched), ROOT)
        there, stored = self._restorable(fetched), [self.taken[name] for name in self.stored]
        assert set(sorted(self.stored)[-KEEP:]) <= self.store.objects.keys(), (
            "a backup that --keep promises is gone"
        )
        kept = set()
        for name in there:
            await (backup := Backup(fetched / name)).verify()
            kept |= {entry.ref.version for entry in backup.index.versions if entry.has_weights}

        later = [self.taken[name] for name in self.stored.difference(there) if name in self.store.objects]
        pinned = {version for version, said in latest([one.pins for one in stored]).items() if said.level}
        assert pinned <= kept.union(*(one.weights for one in later)), "a pinned version's last copy is gone"

        if there:
            storage = Storage(self.rng, 3)
            link = Link(storage, Weather())
            await restore(link, link, Backup(fetched / self.rng.choice(there)), OPERATOR, above=self.highest)
            for node in storage.nodes:
                node.keeping.cancel()
            back = strictness(storage.ledger)
            for safeguard, said in latest([one.words for one in stored]).items():
                assert back[safeguard] >= said.level, f"a restore is less strict: {safeguard}"


@pytest.mark.parametrize("seed", range(SEEDS))
def test_the_store_keeps_what_is_promised_and_no_restore_is_less_strict(seed, tmp_path):
    async def main(world):
        keeper = Keeper(world, tmp_path)
        await keeper.start()
        for step in keeper.back_up, keeper.snapshot_the_folder, keeper.let_a_disk_fall_behind:
            await step()
        steps = [keeper.change_a_safeguard] * 7 + [keeper.back_up] * 7
        steps += [keeper.train, keeper.pin_or_unpin, keeper.rescue, keeper.let_a_disk_fall_behind] * 2
        steps += [keeper.cut_a_send, keeper.fetch, keeper.restore] * 2
        steps += [keeper.snapshot_the_folder, keeper.put_the_old_folder_back]
        steps += [keeper.lose_the_folder_and_cut_its_fetch] + [keeper.finish_an_upgrade_and_go_back] * (
            seed % 2
        )
        for step in world.rng.choices(steps, k=40):
            print(step.__name__)
            await step()
            await keeper.judge()

    simulate(main, seed)
