"""The clients' rig, with any number of servers, key holders, masked phones, restores and rescues."""

import asyncio
import json
import shutil

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.known_issues.rigs.clients import *
from tests.known_issues.rigs.clients import Rig as PlainRig

from layerfold.client import Masking, NotPrivate
from layerfold.errors import Unavailable
from layerfold.local import Placement
from layerfold.masks import vouchers
from layerfold.privacy.accounting import epsilon_of, rho_of
from layerfold.protocol.reasons import Refusal

LEAST_PHONES = 3
MASKED = "masks.bits=12", f"masks.least_phones={LEAST_PHONES}"


def private(epsilon, rounds=1, turns=1):
    return (
        f"privacy.epsilon={epsilon}",
        f"privacy.rounds={rounds}",
        f"privacy.turns={turns}",
        "privacy.layers=2",
    )


def together(*epsilons):
    return epsilon_of(sum(rho_of(each, 1e-7) for each in epsilons), 1e-7)


class Rig(PlainRig):
    def __init__(self, folder, aggregators=1, holders=0, ledger="sqlite", makers=("acme",), **settings):
        settings = {"commit_interval_s": 0.05, "poll_s": 0.3, "threads": 1, "memory_gb": 2} | settings
        places = {f"holder-{n}": Placement(settings={"least_phones": LEAST_PHONES}) for n in range(holders)}
        LocalCluster.__init__(
            self,
            folder / "cluster",
            3,
            aggregators,
            makers,
            ledger,
            settings,
            holders=holders,
            placements=places,
        )
        self.folder, self.root_key, self._keys = folder, None, {}

    def token(self, phone, maker="acme"):
        return tokens.sign(self.maker_keys[maker], "phone", maker=maker, subject=phone, cluster=self.cluster)

    def _vouched(self, phone, maker):
        key = self._keys.setdefault(phone, Ed25519PrivateKey.generate())
        return key, vouchers.sign(
            self.maker_keys[maker], maker, phone, key.public_key(), cluster=self.cluster
        )

    def masking(self, phone, maker="acme", **more):
        """For the Python client."""
        holders = {name: list(seat.keys) for name, seat in self.seats.items()}
        turns_file = self.folder / f"{phone}.turns"
        return Masking(
            holders, *self._vouched(phone, maker), least_phones=LEAST_PHONES, turns_file=turns_file, **more
        )

    def masks(self, phone, maker="acme", java=False):
        """For the library."""
        key, voucher = self._vouched(phone, maker)
        pins = [[name, seat.keys[0]] for name, seat in self.seats.items()]
        return {
            "holders": sum(pins, []) if java else pins,
            "phone_key": key.private_bytes_raw().hex(),
            "public_key": tokens.public_hex(key),
            "voucher": voucher,
            "least_phones": LEAST_PHONES,
        }

    async def json(self, *words):
        return json.loads((await self.command(*words, "--json")).out.splitlines()[-1])

    async def latest(self, name=None):
        return (await self.operator_of(name).version()).version

    async def published(self, number, name=None):
        while await self.latest(name) < number:
            await asyncio.sleep(0.2)

    async def spent(self, name):
        return next(
            row["epsilon"] for row in (await self.json("models", "list"))["models"] if row["name"] == name
        )

    async def _lose(self, emptied):
        await asyncio.gather(*(node.kill() for node in self.aggregators + self.storage))
        for node in emptied:
            shutil.rmtree(node.data_dir)
            node.data_dir.mkdir()

    async def restore(self, backups):
        """The runbook's steps, up to `resume`."""
        await self._lose(every := self.storage + self.aggregators)
        await asyncio.gather(*(node.start() for node in every))
        await asyncio.gather(*(node.ready() for node in self.storage))
        return await self.command("restore", backups)

    async def rescue(self):
        """From the first node's disk, up to `resume`."""
        await self._lose(lost := self.storage[1:])
        await asyncio.gather(*(node.start() for node in self.storage))
        done = await self.command("nodes", "declare-lost", *(node.name for node in lost))
        await asyncio.gather(*(node.start() for node in self.aggregators))
        return done
