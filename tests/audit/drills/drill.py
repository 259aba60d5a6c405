"""A drill follows the manual step by step on a quiet cluster, for promises that load would blur."""

import asyncio
import itertools
import json
import subprocess
import sys
from pathlib import Path

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from tests.audit import formats
from tests.audit.cluster import environment_of
from tests.audit.faults import STALL_S, Faults, Stall
from tests.audit.operating import Operator, options
from tests.audit.phones import Phones
from tests.audit.updates import make_model

MAKERS = ["acme", "bolt", "cog"]
# Rounds end when the drill ends them.
PATIENT = {"goal": 100, "quorum": 2, "deadline_s": 3000, "invite_s": 0, "max_layers": 4, "quorum_wait_s": 1}


class Drill:
    phones_kind = Phones

    def __init__(self, cluster, record, rng, is_odd, old_releases):
        self.cluster, self.record, self.rng, self.is_odd = cluster, record, rng, is_odd
        self.names = (f"p-{number}" for number in itertools.count())
        self.old_releases, self.phones, self.cluster_id = old_releases, None, None

    async def connect(self):
        """Phones that trust today's authority, and have seen no version."""
        await self.close()
        self.cluster.trust_anew()
        urls = [node.url for node in self.cluster.aggregators]
        keys = {maker: self.key(maker) for maker in MAKERS}
        self.phones = self.phones_kind(
            self.record, urls, self.cluster.ca, keys, self.rng, self.cluster.variant
        )
        self.phones.name_cluster(self.cluster_id)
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

    def expect(self, name, case, due, got):
        """The check of this name fails unless the two are equal."""
        self.record.add("expected", name=name, case=case, due=due, got=got, errors=self.cluster.last_error)

    async def launch(self, app, release=None, **options):
        """One round of a release's Python client, as a new phone with the keyring that this app saved."""
        given = {"urls": self.phones.urls, "token": self.phones.token(MAKERS[0], next(self.names))}
        given |= {"root_key": self.phones.root_key, "saved": str(self.cluster.folder / f"{app}.keyring")}
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", Path(__file__).with_name("app.py")),
            env=environment_of(release),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        return (await process.communicate(json.dumps(given | options).encode()))[0].decode().strip()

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
        await self.learn_the_id()
        await asyncio.gather(*(self.must("makers", "add", maker, f"{maker}.pem.pub") for maker in MAKERS))

    async def learn_the_id(self):
        async with self.phones.session.get(self.phones.urls[0] + "/v1/info") as info:
            self.cluster_id = (await info.json()).get("cluster")
        self.phones.name_cluster(self.cluster_id)

    def check_in(self, maker=None, **stated):
        """As a phone that has never been seen."""
        name = next(self.names)
        return self.phones.check_in(maker or MAKERS[int(name[2:]) % len(MAKERS)], name, **stated)

    async def invited(self, maker=None, **stated):
        async with asyncio.timeout(STALL_S):
            while (event := await self.check_in(maker, **stated)).get("reply", {}).get("status") != "invited":
                await asyncio.sleep(0.2)
        return event

    async def train(self, invited):
        return await self.phones.train(invited, layers=[4, 5])

    async def send(self, count):
        async def one():
            upload = await self.train(await self.invited())
            await asyncio.wait_for(self.phones.deliver(upload), STALL_S)

        await asyncio.gather(*(one() for _ in range(count)))

    async def send_deltas(self, invited, deltas, examples=16):
        body = formats.pack(deltas, {"examples": str(examples)})
        about = {name: invited[name] for name in ("maker", "phone", "profile")} | {"flaw": None}
        about |= {"round": invited["reply"]["round"], "digest": formats.file_hash(body)}
        upload = {"about": about | {"body": self.record.keep(body)}, "ticket": invited["reply"]["ticket"]}
        self.phones.uploads.append(upload)
        await self.phones.deliver(upload | {"data": body})

    async def weights(self, number):
        """Each layer's tensors by name."""
        names = [layer["float32"]["name"] for layer in (await self.manifest(number))["layers"]]
        files = [(await self.phones.insist(self.phones.get_file, name))["bytes"] for name in names]
        return [formats.unpack((self.record.folder / "bytes" / key).read_bytes())[0] for key in files]

    def noise(self, like):
        return self.rng.standard_normal(like.shape, formats.F32)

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
        return await self.manifest((await self.must("end-round", "--yes"))["version"])

    async def nobody_is_invited(self, why):
        answers = [await self.phones.insist(self.check_in) for _ in range(10)]
        self.record.add("closed_doors", why=why, answers=[event["reply"]["status"] for event in answers])

    async def declare_lost(self, lost):
        """The manual's steps after the loss of most disks that held the ledger, up to `resume`."""
        await self.faults.kill(lost + self.cluster.aggregators, "empty")
        self.faults.start(self.cluster.stores)

        async def declared():
            return await self.command("nodes", "declare-lost", *(node.host for node in lost)) is not None

        await asyncio.wait_for(self.faults.until("declare-lost", declared), STALL_S)
        await self.connect()
        self.faults.start(self.cluster.aggregators)

    async def start_afresh(self):
        """Every server is stopped, emptied and started, as before a restore."""
        await self.faults.kill(self.cluster.nodes, "empty")
        self.faults.start(self.cluster.nodes)
        await self.connect()
        await self.faults.ready(self.cluster.stores)


def one(events, op, **fields):
    return next(event for event in events if event["op"] == op and event | fields == event)


def check_expected(history, report):
    report.require(history.ops["finished"], "progress", "the drill did not end")
    for event in history.ops["expected"]:
        report.seen[event["name"]] += report.require(event["got"] == event["due"], event["name"], event)


def check_numbers(history, report):
    """Whatever was lost, a number names one manifest, and no invitation goes back to an earlier one."""
    names = {}
    for event, reference in history.references:
        first = names.setdefault(reference["version"], reference["manifest"])
        report.require(reference["manifest"] == first, "never_reused", first, "became", event)
        if event["op"] == "check_in":
            known = history.version_before(event["start"])
            report.require(reference["version"] >= known, "never_backward", known, "was seen before", event)


def check_doors(history, report, name):
    for event in history.ops["closed_doors"]:
        report.require("invited" not in event["answers"], name, event)
