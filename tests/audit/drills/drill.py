"""A drill follows the manual step by step on a quiet cluster, for promises that load would blur."""

import asyncio
import itertools

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from tests.audit.faults import STALL_S, Faults, Stall
from tests.audit.operating import Operator, options
from tests.audit.phones import Phones
from tests.audit.updates import make_model

MAKERS = ["acme", "bolt", "cog"]
# Rounds end when the drill ends them.
PATIENT = {"goal": 100, "quorum": 2, "deadline_s": 3000, "invite_s": 0, "max_layers": 4, "quorum_wait_s": 1}


class Drill:
    def __init__(self, cluster, record, rng, is_odd):
        self.cluster, self.record, self.rng, self.is_odd = cluster, record, rng, is_odd
        self.names = (f"p-{number}" for number in itertools.count())
        self.phones = None

    async def connect(self):
        """Phones that trust today's authority, and have seen no version."""
        await self.close()
        await self.cluster.trust_anew()
        urls = [node.url for node in self.cluster.aggregators]
        keys = {maker: self.key(maker) for maker in MAKERS}
        self.phones = Phones(self.record, urls, self.cluster.ca, keys, self.rng, self.cluster.variant)
        self.phones.root_key = self.key("root").public_key().public_bytes_raw().hex()
        self.faults = Faults(self.cluster, self.phones, self.record, self.rng)
        self.command = Operator(self.cluster, self.faults, 0).command

    async def close(self):
        if self.phones:
            await self.phones.session.close()

    def key(self, name):
        return load_pem_private_key((self.cluster.folder / f"{name}.pem").read_bytes(), None)

    async def must(self, *words):
        if (output := await self.command(*words)) is None:
            raise Stall(f"{words} failed: {self.cluster.last_error}")
        return output

    async def init(self, settings):
        await asyncio.gather(
            *(self.cluster.command("keys", "generate", f"{n}.pem") for n in [*MAKERS, "root"])
        )
        await self.connect()
        (self.cluster.folder / "model.safetensors").write_bytes(
            make_model(self.rng, self.cluster.variant.blocks)
        )
        await self.faults.ready(self.cluster.stores)
        await self.must("init", "model.safetensors", *options(PATIENT | settings))
        await self.faults.ready(self.cluster.aggregators)
        await asyncio.gather(*(self.must("makers", "add", maker, f"{maker}.pem.pub") for maker in MAKERS))

    def check_in(self, maker=None):
        """As a phone that has never been seen."""
        name = next(self.names)
        return self.phones.check_in(maker or MAKERS[int(name[2:]) % len(MAKERS)], name)

    async def invited(self, maker=None):
        async with asyncio.timeout(STALL_S):
            while (event := await self.check_in(maker)).get("reply", {}).get("status") != "invited":
                await asyncio.sleep(0.2)
        return event

    async def train(self, invited):
        return await self.phones.train(invited, layers=[4, 5])

    async def send(self, count):
        async def one():
            upload = await self.train(await self.invited())
            await asyncio.wait_for(self.phones.deliver(upload), STALL_S)

        await asyncio.gather(*(one() for _ in range(count)))

    async def manifest(self, number):
        reference = await self.phones.insist(self.phones.get_version, number)
        return await self.phones.manifest(reference["reply"]["manifest"])

    async def latest(self):
        return (await self.phones.insist(self.phones.get_latest, None, 0))["reply"]["version"]

    async def published(self, number):
        async def is_out():
            return await self.latest() >= number

        await self.faults.until(f"version {number}", is_out)

    async def play_round(self, count=3):
        await self.send(count)
        return await self.manifest((await self.must("end-round"))["version"])

    async def nobody_is_invited(self, why):
        answers = [await self.phones.insist(self.check_in) for _ in range(10)]
        self.record.add("closed_doors", why=why, answers=[event["reply"]["status"] for event in answers])

    async def start_afresh(self):
        """Every server is stopped, emptied and started, as before a restore."""
        await self.faults.kill(self.cluster.nodes, "empty")
        self.faults.start(self.cluster.nodes)
        await self.connect()
        await self.faults.ready(self.cluster.stores)


def one(events, op, **fields):
    return next(event for event in events if event["op"] == op and event | fields == event)


def check_doors(history, report, name):
    for event in history.ops["closed_doors"]:
        report.require("invited" not in event["answers"], name, event)
