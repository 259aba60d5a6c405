"""The faults of `masked_storm/placed_storm.py` at peak load. `check.py RECORD` judges what it writes.

    storm.py RECORD --kind plain|masked|mixed [--pace 200] [--overload] [--fill] [placed_storm.py's options]

It needs root, etcd, unshare, ip, nft and setpriv. The phones are in `fleet.py`.
"""

# ruff: noqa: E402, E501

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

parser = argparse.ArgumentParser(allow_abbrev=False)
parser.add_argument("--kind", choices=["plain", "masked", "mixed"], default="plain")
parser.add_argument("--pace", type=float, default=200, help="check-ins a second")
parser.add_argument(
    "--overload", action="store_true", help="at times, the pace trebles and aggregators starve"
)
parser.add_argument("--fill", action="store_true", help="at times, every storage node's disk is nearly full")
parser.add_argument("--grow", action="store_true", help="silent storage nodes are replaced")
parser.add_argument("--from-old", action="store_true", help="the first minute runs on --old's servers")
parser.add_argument("--dark", type=float, help="storage's first fault: a node is cut off for so many seconds")
parser.add_argument("--left-mb", type=int, help="with --fill: so much is left at once, and for good")
own, sys.argv[1:], every_word = *parser.parse_known_args(), sys.argv[1:]
sys.path.insert(0, str(Path(__file__).parent.parent / "masked_storm"))
import placed_storm

# isort: split
import aiohttp
import rig
from core_storm import LAYERS, MAKERS, MODELS, options
from placed_storm import mine

sys.argv[1:] = every_word
PYTHON, SPARE_NODES = sys.executable, 4
BASE = {"deadline_s": 25, "quorum_wait_s": 3, "phone_s": 5, "return_rate": 0.9, "quorum": 20}
BASE |= {"recipe.wire": "float32", "recipe.rate": 0.25}
OPEN, MEAN = {"privacy": "off"}, {"learning.optimiser": "mean"}
BUDGET = {"privacy.epsilon": 50, "privacy.rounds": 400, "privacy.turns": 1, "privacy.layers": 2}
BUDGET |= {"simulated_phones": "true"}
MASKS = MEAN | {"masks.bits": 12}
# The share of the phones, `invite_s`, and the other settings.
KINDS = {
    "plain": {
        "plain": (0.42, 0, OPEN),
        "de": (0.25, 10, OPEN | MEAN),
        "private": (0.15, 0, BUDGET | MEAN),
        "fr": (0.08, 10, OPEN),
        "it": (0.05, 0, OPEN | MEAN),
    },
    "masked": {
        "plain": (0.1, 0, OPEN),
        "noised": (0.5, 0, BUDGET | MASKS),
        "masked": (0.35, 10, OPEN | MASKS),
    },
    "mixed": {
        "plain": (0.4, 0, OPEN),
        "de": (0.25, 10, OPEN | MEAN),
        "masked": (0.15, 0, OPEN | MASKS),
        "noised": (0.15, 10, BUDGET | MASKS),
    },
}[own.kind] | {"guest": (0.05, 0, OPEN)}
ALL = {
    name: BASE
    | more
    | {"goal": round(13 * share * own.pace), "invite_s": invite_s}
    | json.loads(options.settings)
    for name, (share, invite_s, more) in KINDS.items()
}
MODELS.clear()
MODELS |= {name: settings for name, settings in ALL.items() if name != "guest"}


def sets(name):
    return [f"--set={k}={v}" for k, v in ALL[name].items()]


class Cluster(placed_storm.Cluster):
    def _write_node(self, node, role, values):
        super()._write_node(node, role, values)
        if role == "aggregator" and sys.executable != PYTHON:
            self.edit(node, lambda values: [values.pop(name, None) for name in ("url", "site", "in_pool")])


class Storm(placed_storm.Storm):
    async def leave_the_old_release(self):
        """As the changelog says, with phones uploading all the while. Holders follow, a few seconds apart."""
        cluster = self.cluster
        await asyncio.sleep(50)
        await self.cli("backup", self.backups.with_name("old-backups"))
        rig.say("the upgrade")
        t0, old, sys.executable = time.time(), sys.executable, PYTHON
        await asyncio.gather(
            *(node.kill() if at else node.stop(40) for at, node in enumerate(cluster.aggregators))
        )
        await asyncio.gather(*(node.stop(40) for node in cluster.storage))
        cluster._write_settings(cluster.storage, cluster.aggregators)
        for node in cluster.nodes:
            node.command = [PYTHON if word == old else word for word in node.command]
        await asyncio.gather(*(node.start() for node in cluster.storage + cluster.aggregators))
        for node in cluster.holders:
            await node.stop(40)
            await node.start()
        self.note("fault", what="from_0.6.0", nodes=[n.name for n in cluster.storage], t0=t0, t1=time.time())

    async def aimed(self):
        """Some aggregators begin to drain at a close, and freeze until they have been fenced."""
        if self.rng.random() < 0.75 or not (node := await self.at_a_close()) or node.name in self.resting:
            return await super().aimed()
        rig.say("drain_and_freeze", node.name)
        t0, stopping = time.time(), asyncio.create_task(node.stop(60))
        await asyncio.sleep(self.rng.uniform(0.05, 0.6))
        node.pause()
        await asyncio.sleep(self.rng.uniform(4, 12))
        node.resume()
        await stopping
        await node.start()
        self.note("fault", what="drain_and_freeze", nodes=[node.name], t0=t0, t1=time.time())

    async def faults(self, role):
        if role == "storage" and own.dark:
            await self.sleep(10)
            dark, length_s, own.dark, t0 = (
                [self.rng.choice(self.cluster.storage)],
                own.dark,
                None,
                time.time(),
            )
            rig.say("dark", dark[0].name, length_s)
            rest = [node for node in self.cluster.nodes if node not in dark]
            with self.cluster.cut([None, *rest], dark), self.cluster.cut(dark, rest):
                await self.sleep(length_s)
            self.note("fault", what="dark", nodes=[dark[0].name], t0=t0, t1=time.time())
            await dark[0].ready()
        await super().faults(role)

    async def silence(self):
        """A node that has lost its vote is replaced, at times through a power cut. It then wakes once more."""
        cluster, rng, t0 = self.cluster, self.rng, time.time()
        number = 1 + max(int(node.name.partition("-")[2]) for node in cluster.storage)
        if not own.grow or rng.random() < 0.3 or number == options.storage + SPARE_NODES:
            return await super().silence()
        old, is_cut = rng.choice(cluster.storage), rng.random() < 0.5
        rig.say("replacing", old.name, "through a power cut" * is_cut)
        old.pause()
        await asyncio.sleep(50)
        cluster.storage.remove(old)
        cluster.storage.append(new := cluster._node("storage", number))
        cluster._write_settings(cluster.storage)
        cluster.install(new, cluster.program)
        await new.start()
        words = "nodes", "replace", old.name, new.name, new.url
        replacing = asyncio.create_task(self.cli(*words))
        if is_cut:
            await asyncio.sleep(rng.uniform(1.5, 5))
            await asyncio.gather(*(node.kill() for node in cluster.storage))
            await asyncio.gather(*(node.start() for node in cluster.storage))
        if not (await replacing or await self.cli(*words)):
            self.note("stalled", model="all", words="the node was not replaced", t0=t0)
        old.resume()
        await asyncio.sleep(10)
        await old.kill()
        for error in await asyncio.gather(*(one.ready() for one in cluster.storage), return_exceptions=True):
            if error:
                self.note("unready", words=str(error), t0=time.time())
        self.note("fault", what="replace" + "_cut" * is_cut, nodes=[old.name], t0=t0, t1=time.time())

    async def start_fleets(self):
        self.apps, self.fleets = {"none": None}, []
        for at, python in enumerate([PYTHON, PYTHON, mine.old or PYTHON]):
            job = {"seed": 8 * options.seed + at, "urls": self.cluster.urls, "ca": self.cluster.identity.ca}
            job |= {"keys": {m: key.private_bytes_raw().hex() for m, key in self.cluster.maker_keys.items()}}
            job |= {"pins": self.cluster.pins, "width": options.width, "record": f"{options.record}.{at}"}
            job |= {"app": "new_app" if python == PYTHON else "old_app", "app_share": 0.08}
            job["models"] = {n: {"share": KINDS[n][0], "is_masked": "masks.bits" in ALL[n]} for n in ALL}
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            script = Path(__file__).with_name("fleet.py")
            self.fleets.append(await asyncio.create_subprocess_exec(python, "-B", script, **pipes))
            self.fleets[-1].stdin.write(json.dumps(job | {"pace": own.pace / 3}).encode() + b"\n")

    def set_pace(self, pace):
        for fleet in self.fleets:
            fleet.stdin.write(b"%f\n" % (pace / len(self.fleets)))

    def confine(self, cores):
        for node in self.cluster.aggregators:
            with contextlib.suppress(OSError):
                for thread in os.listdir(f"/proc/{node.pid}/task"):
                    os.sched_setaffinity(int(thread), cores)

    async def flood(self):
        """Three times the phones come. Every other time, all aggregators also share a core with two spinners."""
        cores = os.sched_getaffinity(0)
        for what in itertools.cycle(["starved", "flood"]) if own.overload else ():
            await self.sleep(self.rng.uniform(30, 50))
            if self.is_calm:
                return
            rig.say(what)
            t0, spin = time.time(), ["taskset", "-c", str(min(cores)), "sh", "-c", "while :; do :; done"]
            spinners = [
                subprocess.Popen(spin, start_new_session=True) for _ in range(2 * (what == "starved"))
            ]
            try:
                self.set_pace(3 * own.pace)
                self.confine({min(cores)} if spinners else cores)
                await self.sleep(self.rng.uniform(65, 90))
            finally:
                for spinner in spinners:
                    spinner.kill()
                    spinner.wait()
            self.confine(cores)
            self.set_pace(own.pace)
            self.note("overload", what=what, nodes=[], t0=t0, t1=time.time())

    async def fill(self):
        """Something else takes all but a little of every storage node's disk, and the rounds take the rest."""
        while own.fill and not self.is_calm:
            await self.sleep(5 if own.left_mb else self.rng.uniform(30, 50))
            if self.is_calm:
                return
            t0 = time.time()
            left = (own.left_mb or self.rng.choice([0, 259, 262, 268])) << 20  # A node keeps 256 MiB free.
            rig.say("all disks have", left >> 20, "MB")
            nodes = list(self.cluster.storage)
            for node in nodes:
                with contextlib.suppress(OSError), (node.data_dir / "filler").open("wb") as filler:
                    size = shutil.disk_usage(node.data_dir).free - left
                    await asyncio.to_thread(os.posix_fallocate, filler.fileno(), 0, size)
            await self.sleep(9999 if own.left_mb else self.rng.uniform(65, 80))
            await self.cli("status")
            for node in nodes:
                (node.data_dir / "filler").unlink(missing_ok=True)
            names = [node.name for node in nodes]
            self.note("fault", what=f"all_full_{left >> 20}", nodes=names, t0=t0, t1=time.time())
            await self.revive(nodes)

    async def come_and_go(self):
        """A model is added, and is deleted while phones upload to it."""
        path = self.cluster.directory.parent / "model.safetensors"
        while not self.is_calm:
            await self.cli("init", path, "--yes", "--name", "guest", *sets("guest"))
            end, saved = time.time() + self.rng.uniform(40, 80), set()
            while time.time() < end and not self.is_calm:
                if ref := await self.get(None, {}, "/v1/versions/latest?model=guest", self.token):
                    for number in {max(0, ref["version"] - back) for back in range(3)} - saved:
                        saved |= {number} if await self.version("version", ref["model"], number) else set()
                await asyncio.sleep(2)
            t0 = time.time()
            for _ in range(5):
                if await self.cli("models", "delete", "guest", "--yes"):
                    break
                await asyncio.sleep(3)
            self.note("deletion", t0=t0, t1=time.time())

    async def operator(self):
        while not self.is_calm:
            await self.sleep(self.rng.uniform(10, 25))
            model, what = (
                self.rng.choice(list(MODELS)),
                self.rng.choice(["pause", "end", "revert", "release"]),
            )
            if len(recent := sorted(self.known[model])[-3:]) < 2 or self.is_calm:
                continue
            if what == "pause":
                await self.order("pause", model)
                await asyncio.sleep(self.rng.uniform(1, 3))
                while not await self.order("resume", model):
                    await asyncio.sleep(1)
            else:
                number = self.highest[model] + 1 if what == "end" else self.rng.choice(recent)
                await self.order("end_round" if what == "end" else what, model, number)

    async def reader(self, maker):
        while not self.is_over:
            about = {"model": (model := self.rng.choice(list(MODELS)))}
            await self.get("latest", about, f"/v1/versions/latest?model={model}", self.token)
            if self.rng.random() < 0.1:
                got = await self.http(
                    None, {}, "GET", f"/v1/admin/status?history=1&model={model}", self.token
                )
                if got["status"] == 200:
                    said = {k: got["reply"].get(k) for k in ("waiting_for", "warnings", "stalled")}
                    self.note("words", **about, **said, t0=got["t0"])
            await asyncio.sleep(0.25)

    async def collect(self):
        for fleet in self.fleets:
            fleet.stdin.write(b"0\n")
        await asyncio.gather(*(fleet.stdout.readline() for fleet in self.fleets))
        self.apps = {}
        await super().collect()
        for fleet in self.fleets:
            fleet.stdin.write(b"look\n")
        for at, fleet in enumerate(self.fleets):
            rig.need(not await fleet.wait(), "a fleet failed")
            self.file.write((part := Path(f"{options.record}.{at}")).read_text())
            part.unlink()


async def case(folder, control):
    holders, settings = 9 * (own.kind != "plain"), {"memory_gb": 4} | json.loads(options.aggregator)
    sys.executable = mine.old if own.from_old else PYTHON
    cluster = Cluster(
        folder,
        holders,
        options.aggregators,
        options.storage,
        MAKERS,
        tls=True,
        aggregator_settings=settings,
        storage_settings={"scrub_interval_s": 20},
    )
    for at in range(options.storage, options.storage + SPARE_NODES * own.grow):
        cluster.groups[name := f"storage-{at}"] = 42_000 + at
        cluster.placements[name] = rig.Placement(
            prefix=["setpriv", f"--regid={42_000 + at}", "--clear-groups"]
        )
    mounts = contextlib.AsyncExitStack()
    for name in (name for name in cluster.groups if not name.startswith("holder")):
        (disk := folder / f"cluster/{name}/data").mkdir(parents=True)
        size = "1800m" if name.startswith("storage") else "300m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk], check=True)
        mounts.callback(subprocess.run, ["umount", "--lazy", disk])
    async with mounts, cluster:
        connector = aiohttp.TCPConnector(limit=0, ssl=cluster.ssl_context)
        session = await mounts.enter_async_context(aiohttp.ClientSession(connector=connector))
        rig.write_model(path := folder / "model.safetensors", LAYERS, options.width)
        for name in MODELS:
            await cluster.command("init", path, "--yes", "--name", name, *sets(name))
        await cluster.ready()
        storm = Storm(cluster, session, mounts.enter_context(Path(options.record).open("w", buffering=1)))  # noqa: SIM115
        key = (await storm.get(None, {}, "/v1/info", "", 9))["manifest_key"]
        given = vars(options) | vars(mine) | vars(own)
        storm.note("setup", models=ALL, key=key, options=given, folder=str(folder), t0=time.time())
        rig.say("the phones come")
        await storm.start_fleets()
        load = asyncio.gather(storm.watch(), *map(storm.reader, MAKERS), *map(storm.follower, MODELS))
        roles = () if control else ("aggregators", "storage", "holders")[: 2 + bool(holders)]
        if own.from_old:
            await storm.leave_the_old_release()
        for loss in [*options.losses, None]:
            storm.is_calm = False
            trouble = asyncio.gather(
                storm.operator(), storm.backer(), storm.flood(), storm.fill(), *map(storm.faults, roles)
            )
            length_s = options.seconds / (len(options.losses) + 1)
            await asyncio.wait([load, trouble], timeout=length_s, return_when=asyncio.FIRST_EXCEPTION)
            storm.is_calm = True
            await (load if load.done() else trouble)
            if loss:
                await storm.loss(loss)
        await storm.revive(cluster.nodes)
        storm.note("calm", t0=time.time())
        rig.say("calm")
        for model, number in dict(storm.highest).items():
            if not await cluster.published(number + 1, 100, model):
                storm.note("stalled", model=model, words=await cluster.words(model))
        storm.is_over = True
        storm.note("over", t0=time.time())
        await load
        await storm.collect()
        storm.note("end", t0=time.time())
    return False, "the record is whole"


rig.main(case, 1.5 * options.seconds + 600, isolated=True)
