"""Runs a cluster under load and faults, and checks the record against PROMISES.md.

python -m tests.audit.run --seeds 1 2 3 --seconds 240
"""

import argparse
import asyncio
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from tests.audit import formats
from tests.audit.checker import check
from tests.audit.cluster import UNSHARE, Cluster, why_no_partitions
from tests.audit.faults import AGGREGATOR_FAULTS, SHORT_STORAGE_FAULTS, STALL_S, STORAGE_FAULTS, Faults, Stall
from tests.audit.phones import Phones
from tests.audit.record import Recorder, load

MAKERS = ["acme", "bolt", "cog"]
OPTIMISERS = ["muon", "momentum", "adam", "mean"]
ROUND = {"goal": 20, "deadline_s": 3, "quorum_wait_s": 1, "invite_s": 0, "phone_s": 3, "return_rate": 0.5}
ROUND |= {"max_layers": 4}
FIRST = {"quorum": 3, "learning.optimiser": "mean"}


def options(settings):
    return [word for name, value in settings.items() for word in ("--set", f"{name}={value}")]


def make_model(rng):
    shapes = {"embedding.weight": (11, 7), "lm_head.weight": (13, 7)}
    for block, (rows, columns) in enumerate([(3, 5), (70, 90), (33, 1), (17, 65), (120, 31), (40, 40)]):
        shapes |= {f"blocks.{block}.weight": (rows, columns), f"blocks.{block}.bias": (rows,)}
    return formats.pack({name: rng.normal(0, 0.05, shape).astype("f4") for name, shape in shapes.items()}, {})


class Audit:
    def __init__(self, cluster, record, keys, rng):
        self.cluster, self.record, self.rng = cluster, record, rng
        self.phones = Phones(record, [node.url for node in cluster.aggregators], cluster.ca, keys, rng)
        self.faults = Faults(cluster, self.phones, record, rng)

    async def set_up(self):
        model = make_model(self.rng)
        (self.cluster.folder / "model.safetensors").write_bytes(model)
        await self.faults.ready(self.cluster.storage)
        await self.cluster.command("init", "model.safetensors", *options(ROUND | FIRST))
        self.record.add("model", bytes=self.record.keep(model), makers=MAKERS, settings=FIRST)
        await self.faults.ready(self.cluster.aggregators)
        await asyncio.gather(*(self.cluster.command("makers", "add", m, f"{m}.pem.pub") for m in MAKERS))
        await self.phones.call("info", "GET", "/v1/info")
        for node in self.cluster.storage:
            node.copy_disk()

    async def starve(self):
        """One phone short of Q until well past the deadline. One of them sends two bodies."""
        for maker in MAKERS[: FIRST["quorum"] - 1]:
            while (event := await self.phones.check_in(maker, "early")).get("reply", {}).get(
                "status"
            ) != "invited":
                await asyncio.sleep(0.2)
            await self.phones.deliver(await self.phones.train(event, layers=[6]))
        await self.phones.deliver(await self.phones.train(event, layers=[6]))
        await asyncio.sleep(ROUND["deadline_s"] + ROUND["quorum_wait_s"])
        status = json.loads(await self.cluster.command("status", "--json"))
        latest = await self.phones.insist(self.phones.get_latest)
        self.record.add("starved", says=status["waiting_for"], version=latest["reply"]["version"])

    async def operate(self):
        """Changes the settings in mid-round, and releases older weights."""
        for turn in range(10**6):
            await self.faults.progress()
            settings = {"quorum": 2 + turn % 3, "learning.optimiser": OPTIMISERS[turn % 4]}
            start, output = self.record.now(), None
            try:
                output = await self.cluster.command("settings", *options(settings), check=False)
            finally:
                self.record.add("settings", start=start, settings=settings, done=output is not None)
            if turn % 2:
                await self.cluster.command("release", str(self.rng.integers(self.phones.latest)), check=False)

    async def load_and_break(self, seconds, storage_faults):
        faults, cluster = self.faults, self.cluster
        async with asyncio.TaskGroup() as group:
            jobs = [self.phones.play() for _ in range(40)] + [self.phones.read() for _ in range(3)]
            jobs += [self.phones.watch(url) for url in self.phones.urls]
            tasks = [group.create_task(job) for job in [*jobs, self.operate()]]
            await faults.progress(1)
            until_s = self.record.now() + seconds
            async with asyncio.TaskGroup() as series:
                series.create_task(faults.run(storage_faults, cluster.storage, until_s))
                series.create_task(faults.run(AGGREGATOR_FAULTS, cluster.aggregators, until_s))
            # In mid-round, lose for good a minority of disks and all that the aggregators hold.
            await faults.ready(cluster.storage)
            await faults.mid_round()
            await faults.kill(faults.minority() + cluster.aggregators, "empty")
            self.record.add("minority_lost")
            faults.start(cluster.aggregators)
            await faults.ready(cluster.aggregators)
            await faults.progress()
            for task in tasks:
                task.cancel()

    async def each(self, request, items):
        """Asks for each item until it is answered, several at a time."""
        room = asyncio.Semaphore(16)

        async def one(item):
            async with room, asyncio.timeout(STALL_S):
                return await self.phones.insist(request, *item)

        return await asyncio.gather(*map(one, items))

    async def read_everything(self):
        phones = self.phones
        await self.cluster.command("pause")
        self.record.add("reading")
        # After the answers, so that no answer is about a round later than the last one read.
        await self.each(phones.update, [(upload,) for upload in phones.uploads])
        await self.each(phones.get_latest, [()])
        self.record.add("last_version", version=phones.latest)
        names = set()
        for event in await self.each(phones.get_version, [(n,) for n in range(phones.latest + 1)]):
            if event["status"] == 200 and (
                manifest := await phones.manifest(event["reply"]["manifest"], True)
            ):
                names |= {
                    layer[kind]["name"] for layer in manifest["layers"] for kind in ("float32", "bfloat16")
                }
                names.add(manifest["frozen"]["name"])
        await self.each(phones.get_file, [(name,) for name in names])
        await self.each(
            phones.get_receipts, [(n + 1, maker) for n in range(phones.latest) for maker in MAKERS]
        )

    async def forget(self):
        phones = self.phones
        await self.cluster.command("release", "1")
        self.record.add("retention", released=1)
        await self.cluster.command("retention", "--versions", "2", "--receipt-days", "0.00001")

        async def forgotten():
            answers = await asyncio.gather(phones.update(phones.uploads[0]), phones.get_version(2))
            return [answer["status"] for answer in answers] == [410, 404]

        await self.faults.until("the retention to take effect", forgotten)
        await self.each(phones.update, [(upload,) for upload in phones.uploads[:60]])
        await self.each(phones.get_release, [()])
        await self.each(phones.get_version, [(1,), (phones.latest,)])


async def record_run(folder, seed, seconds, namespaces):
    record = Recorder(folder / "record")
    # An even seed has 3 storage nodes and 2 aggregators, and an odd one 5 and 3.
    async with Cluster(folder, 3 + seed % 2 * 2, 2 + seed % 2, namespaces) as cluster:
        await asyncio.gather(*(cluster.command("keys", "generate", f"{maker}.pem") for maker in MAKERS))
        keys = {maker: load_pem_private_key((folder / f"{maker}.pem").read_bytes(), None) for maker in MAKERS}
        audit = Audit(cluster, record, keys, np.random.default_rng(seed))
        async with audit.phones.session:
            try:
                await audit.set_up()
                await asyncio.wait_for(audit.starve(), STALL_S)
                await audit.load_and_break(seconds, STORAGE_FAULTS if seconds else SHORT_STORAGE_FAULTS)
                await audit.read_everything()
                await audit.forget()
            except* (Stall, TimeoutError) as stalls:
                status = await cluster.command("status", "--json", check=False)
                nodes = await cluster.command("nodes", "list", "--json", check=False)
                record.add("stall", what=repr(stalls.exceptions), cluster_status=status, nodes=nodes)


def run(folder, seed, seconds, namespaces):
    """Records one run in a process of its own, and returns the checker's report."""
    inner = ["--seeds", str(seed), "--seconds", str(seconds), "--record-in", str(folder)]
    command = [sys.executable, "-m", "tests.audit.run", *inner]
    # The shell is process 1 there, and reaps the etcd of a killed node.
    command = (
        [*UNSHARE, "sh", "-c", '"$@"; exit $?', "sh", *command] if namespaces else [*command, "--loopback"]
    )
    subprocess.run(
        command, check=True, cwd=Path(__file__).parents[2], env=os.environ | {"OMP_NUM_THREADS": "1"}
    )
    return check(*load(folder / "record"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument(
        "--seconds", type=float, default=240, help="at least; 0 is the test suite's short run"
    )
    parser.add_argument("--loopback", action="store_true", help="no namespaces, and so no partitions")
    parser.add_argument("--keep", action="store_true", help="keep the record and logs of a run that passes")
    parser.add_argument("--check", type=Path, metavar="FOLDER", help="only check a kept run again")
    parser.add_argument("--record-in", type=Path, help=argparse.SUPPRESS)
    given = parser.parse_args()
    if given.record_in:
        return asyncio.run(record_run(given.record_in, given.seeds[0], given.seconds, not given.loopback))
    if not given.loopback and (reason := why_no_partitions()):
        print(f"Partitions are left out: {reason}", file=sys.stderr)
        given.loopback = True
    failed = False
    for seed in given.seeds:
        folder = given.check or Path(tempfile.mkdtemp(prefix=f"layerfold-audit-{seed}-"))
        report = (
            check(*load(folder / "record"))
            if given.check
            else run(folder, seed, given.seconds, not given.loopback)
        )
        failed |= bool(report.violations)
        for name, text in report.violations[:20]:
            print(f"{name}: {text}")
        print(json.dumps({"seed": seed, "violations": len(report.violations), **report.seen}, sort_keys=True))
        if report.violations or given.keep or given.check:
            print(f"The record and logs are in {folder}", flush=True)
        else:
            shutil.rmtree(folder)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
