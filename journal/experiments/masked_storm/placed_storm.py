"""`core_storm.py` with seven models, real apps of two releases, and faults that are aimed by the placement.

    placed_storm.py RECORD [--no-url] [--old PYTHON] [--roles ...] [--peak] [the options of core_storm.py]

--roles: aggregators, storage (the older storm's faults), silence (suspended votes), holders, noise (stand-ins).
"""

# ruff: noqa: E402, E501

import argparse
import asyncio
import contextlib
import contextvars
import itertools
import json
import os
import shutil
import sys
import time
from pathlib import Path

parser = argparse.ArgumentParser()
parser.add_argument("--no-url", action="store_true")
parser.add_argument("--peak", action="store_true", help="each fault begins at a close, beside a flood")
parser.add_argument("--paced", action="store_true", help="long rounds, whose claims are provisional")
parser.add_argument(
    "--upgrade", type=float, help="go to a made-up release and back, and finish after so long"
)
parser.add_argument("--pool", action="store_true", help="all aggregators but three come and go")
parser.add_argument("--turns", action="store_true", help="the whole cluster has room for one close")
parser.add_argument("--old", help="the Python of release 0.6.0")
parser.add_argument("--roles", nargs="*", default=["aggregators", "storage", "holders"])
parser.add_argument("--only", nargs="*", help="the aggregators' faults to deal")
parser.add_argument("--rest", type=float, default=2.0, help="seconds between a worker's phones")
mine, sys.argv[1:], every_word = *parser.parse_known_args(), sys.argv[1:]
import rig

# isort: split
import core_storm
from core_storm import BASE, BUDGET, MAKERS, MODELS, WORKERS, empty, options

from layerfold import storage
from layerfold.local.cluster import Placement
from layerfold.protocol import records
from layerfold.storage import scopes
from layerfold.storage.interfaces import Span

sys.argv[1:] = every_word
PLAIN = BASE | {"goal": 12, "quorum": 4, "privacy": "off"} | json.loads(options.settings)
MODELS |= {"de": PLAIN, "fr": PLAIN, "it": PLAIN | {"goal": 30}}
MODELS["noised"] = BASE | BUDGET | {"goal": 48, "quorum": 10, "masks.bits": 12, "simulated_phones": "true"}
MODELS["masked"] |= {"goal": 40}
WORKERS |= {"plain": 6, "private": 9, "masked": 15, "de": 3, "fr": 3, "it": 9, "noised": 15}
PACED = ("plain", "it", "masked") if mine.paced else ()
for name in PACED:
    MODELS[name] = MODELS[name] | {"goal": 500, "invite_s": 60, "deadline_s": 65, "phone_s": 6}
    WORKERS[name] = 24
core_storm.WAYS |= {"twice": 20, "rival": 20} if PACED else {}
SERVERS = contextvars.ContextVar("servers", default=())


class Cluster(rig.Cluster):
    def _write_node(self, node, role, own):
        if mine.turns and role == "aggregator":
            self.install(node, "journal.experiments.masked_storm.tight_servers")
        super()._write_node(node, role, own)

    def _placement(self, name):
        place, (role, _, index) = super()._placement(name), name.partition("-")
        own = {}
        if role == "aggregator":
            own = {"site": f"site-{int(index) % 3}"} | ({"url": ""} if mine.no_url else {})
            own |= {"in_pool": True} if mine.pool and int(index) >= 3 else {}
        return Placement(place.host, place.prefix, place.env, own)


class Storm(core_storm.Storm):
    def __init__(self, *given):
        super().__init__(*given)
        self.apps, self.jobs, self.scopes, self.table, self.length_s = {}, {}, {"plain": ""}, {}, None
        self.stubs, self.resting, self.is_finished = set(), set(), False

    async def http(self, kind, about, method, path, token, body=None, url=None, *rest, **more):
        if kind == "put" and url and (named := SERVERS.get()) and method == "PUT" and "parted" not in about:
            url = named[0]
        got = await super().http(kind, about, method, path, token, body, url, *rest, **more)
        if kind == "check_in" and got["status"] == 200:
            SERVERS.set(got["reply"].get("servers", ()) if self.rng.random() < 0.4 else ())
        if kind == "latest" and got["status"] == 200:
            self.scopes[about["model"]] = got["reply"].get("model", "").partition(".")[2]
        return got

    async def phones(self, model, worker, until=float("inf"), rest_s=None):
        await super().phones(model, worker, until, rest_s or mine.rest)

    async def turn(self, client, who):
        if (way := self.rng.choice(["new_app", "old_app", *[None] * 6])) not in self.apps:
            return await super().turn(client, who)
        job = {"id": (seed := next(self.seeds)), "seed": seed, "who": who, "way": way, "width": options.width}
        job |= {"urls": self.cluster.urls, "ca": self.cluster.identity.ca}
        job |= {"key": self.cluster.maker_keys[who["maker"]].private_bytes_raw().hex()}
        job["pins"] = client.masking and self.cluster.pins
        self.jobs[seed] = asyncio.Event()
        self.apps[way].stdin.write(json.dumps(job).encode() + b"\n")
        await self.jobs[seed].wait()

    async def run_app(self, way, python):
        pipes = {"stdin": asyncio.subprocess.PIPE, "stdout": asyncio.subprocess.PIPE}
        env = os.environ | ({"PYTHONPATH": ""} if way == "old_app" else {})
        script = Path(__file__).with_name("app.py")
        app = await asyncio.create_subprocess_exec(python, "-B", script, env=env, **pipes)
        self.apps[way] = app
        while line := await app.stdout.readline():
            said = json.loads(line)
            job, kind = said.pop("id"), said.pop("kind")
            if kind == "done":
                self.jobs.pop(job).set()
                continue
            if kind == "body":
                about = {k: said[k] for k in ("model", "maker", "phone", "round", "digest")}
                self.uploads.append((about, said.pop("ticket")))
            self.note(kind, **said)

    async def watch(self):
        """The table is read only to aim the faults. It also notes how idle this run's cores are."""
        cores = {f"cpu{at}" for at in os.sched_getaffinity(0)}
        while not self.is_over:
            with contextlib.suppress(rig.LayerfoldError, TimeoutError):
                async with (
                    asyncio.timeout(5),
                    storage.connect(self.cluster.storage_urls, self.cluster.identity) as cluster,
                ):
                    seen = await cluster.ledger.read(records.PLACEMENT)
                    table = seen.decoded(records.PLACEMENT, records.Placement) or {}
                    for model in self.scopes.keys() & PACED:
                        ends = (scopes.key_in(self.scopes[model], records.CLAIMS + end) for end in ("", "~"))
                        keys = (await cluster.ledger.read(Span(*ends))).entries
                        stubs = {key for key in keys if "//" in key} - self.stubs
                        self.stubs |= stubs
                        self.note("provisional", model=model, batches=len(stubs), t0=time.time())
                    self.table = {m: table[s] for m, s in self.scopes.items() if s in table}
                    self.note(
                        "table",
                        t0=time.time(),
                        table={m: [p.homes, p.standby] for m, p in self.table.items()},
                    )
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            ticks = [list(map(int, row[1:9])) for row in rows if row[0] in cores]
            self.note("cores", t0=time.time(), idle=sum(r[3] + r[4] for r in ticks), all=sum(map(sum, ticks)))
            await asyncio.sleep(4)

    async def flood(self):
        while not self.is_calm:
            await self.sleep(1 if mine.peak else self.rng.uniform(30, 70))
            model, t0 = self.rng.choice(["it", "it", "de", "plain"]), time.time()
            if not self.is_calm:
                await asyncio.gather(*(self.phones(model, 100 + at, t0 + 20, 0.7) for at in range(24)))
                self.note("crowd", model=model, t0=t0, t1=time.time())

    async def come_and_go(self):
        """A model is added, used through any server and deleted. Its receipts are judged here."""
        path = self.cluster.directory.parent / "model.safetensors"
        sets = [f"--set={k}={v}" for k, v in (PLAIN | {"goal": 4, "invite_s": 0}).items()]
        for number in itertools.count():
            await self.sleep(self.rng.uniform(20, 50))
            if self.is_calm:
                return
            name, errors, t0 = f"guest{number % 2}", [], time.time()
            if await self.cli("init", path, "--yes", "--name", name, *sets):
                rig.delta.__defaults__ = (options.width**2,)
                got = await self.cluster.visits(
                    4, "a", 25, name, (0, 1), errors, masked=False, session=self.session
                )
                self.note("guest", receipts=len(got), errors=errors[:5], t0=t0, t1=time.time())
            await self.cli("models", "delete", name, "--yes")

    async def order(self, name, *given):
        """A compared round may wait a minute, so they are rarer here."""
        return (name != "compare" or self.rng.random() < 0.2) and await super().order(name, *given)

    async def backer(self):
        await asyncio.gather(super().backer(), self.come_and_go(), self.upgrader(), self.scaler())

    async def scaler(self):
        """Any number leave at once. One in five is killed, and not drained."""
        pool = self.cluster.aggregators[3:] if mine.pool else []

        async def change(node):
            t0, what = time.time(), self.rng.choice([*["leave"] * 4, "lose"])
            if node.name in self.resting:
                self.cluster.install(node, self.cluster.program)
                await node.start(wait=False)
                return self.resting.discard(node.name)
            self.resting.add(node.name)
            await (node.stop(60) if what == "leave" else node.kill())
            self.note("fault", what=what, nodes=[node.name], t0=t0, t1=time.time(), code=node.returncode)

        while pool and not self.is_calm:
            await self.sleep(self.rng.uniform(8, 20))
            await asyncio.gather(*map(change, self.rng.sample(pool, self.rng.randint(1, len(pool)))))

    async def upgrader(self):
        """`revive` installs the chosen release. `finish` may be asked for while servers still lack it."""
        while mine.upgrade and not self.is_finished and not self.is_calm:
            if rig.now() - rig.BEGAN < mine.upgrade:
                self.cluster.program = "layerfold" if self.cluster.program == rig.NEXT else rig.NEXT
                rig.say("going to", self.cluster.program)
                await self.sleep(self.rng.uniform(40, 60))
                continue
            self.cluster.program = rig.NEXT
            if await self.cli("upgrade", "finish", "--yes"):
                self.is_finished = True
                rig.say("the upgrade is finished")
                self.note("finished", t0=time.time())
            await self.sleep(5)

    async def roll(self, nodes):
        """Some of them, by SIGTERM, each once the last is ready."""
        for node in self.rng.sample(nodes, max(2, len(nodes) * 2 // 3)) if mine.upgrade else ():
            if self.cluster.install(node, self.cluster.program) and node.running:
                t0 = time.time()
                await node.stop(40)
                with contextlib.suppress(rig.LayerfoldError):
                    await node.start()
                    await node.ready(30)
                self.note("fault", what="upgrade", nodes=[node.name], t0=t0, t1=time.time())

    async def at_a_close(self):
        step, end = b'"event": "%s"' % self.rng.choice([b"closing", b"sealed", b"reduced"]), time.time() + 8
        with contextlib.ExitStack() as stack:
            logs = [stack.enter_context(node.log_path.open("rb")) for node in self.cluster.aggregators]
            for log in logs:
                log.seek(0, os.SEEK_END)
            while time.time() < end:
                for node, log in zip(self.cluster.aggregators, logs, strict=True):
                    if step in log.read():
                        return node
                await asyncio.sleep(0.005)

    async def aimed(self):
        rng, cluster = self.rng, self.cluster
        nodes = [one for one in cluster.aggregators if one.name not in self.resting]
        kinds = ["kill", "kill", "stop", "pause", "pause", "slow", "cut_peers", "cut_one_peer", "cut_inward"]
        kinds += [
            "cut_storage",
            "cut_phones",
            "dark",
            "shut_peer_ports",
            "power_cut",
            "kill_two",
            "full_disk",
        ]
        what, aim = rng.choice(mine.only or kinds), rng.choice(["home", "home", "standby", "first", "closer"])
        node, model = rng.choice(nodes), rng.choice(list(MODELS)[1:])
        if place := self.table.get(model):
            name = {"home": place.homes[0], "standby": place.standby}.get(aim)
            node = next((one for one in nodes if one.name == name), node)
        if aim == "first":
            with contextlib.suppress(rig.SetupFailed):
                node = await cluster.leader()
        if aim == "closer" or mine.peak:
            closer = await self.at_a_close()
            node = closer if closer and aim == "closer" else node
        peers, t0 = [one for one in nodes if one is not node], time.time()
        length_s = rng.uniform(70, 150) if rng.random() < options.long else rng.uniform(2, 25)
        rig.say(what, node.name, aim, model, round(length_s))
        hit = [node]
        if what in ("kill", "stop", "kill_two", "power_cut"):
            hit += {"kill_two": [rng.choice(peers)], "power_cut": peers + cluster.storage}.get(what, [])
            await asyncio.gather(*(one.stop(40) if what == "stop" else one.kill() for one in hit))
            await self.sleep(rng.uniform(0, 4) if what == "power_cut" else length_s * rng.choice([0, 1, 1]))
            await asyncio.gather(*(one.start() for one in hit), return_exceptions=True)
        elif what in ("pause", "slow"):
            while time.time() < t0 + length_s and not self.is_calm:
                node.pause()
                await self.sleep(length_s if what == "pause" else rng.uniform(0.8, 1.8))
                node.resume()
                await asyncio.sleep(0.3)
        elif what == "full_disk":
            return await self.fault(what, hit)
        else:
            one, everyone = [rng.choice(peers)], [*peers, *cluster.storage, *cluster.holders]
            pairs = {
                "cut_peers": [(hit, peers), (peers, hit)],
                "cut_one_peer": [(hit, one), (one, hit)],
                "cut_inward": [(peers, hit)],
                "cut_storage": [(hit, cluster.storage)],
                "cut_phones": [([None], hit)],
                "dark": [(hit, everyone), ([None, *everyone], hit)],
                "shut_peer_ports": [(nodes, nodes)],
            }[what]
            with contextlib.ExitStack() as stack:
                for callers, callees in pairs:
                    stack.enter_context(cluster.cut(callers, callees))
                await self.sleep(length_s)
            hit = {"shut_peer_ports": nodes, "cut_one_peer": hit + one}.get(what, hit)
        self.note("fault", what=what, aim=aim, nodes=[one.name for one in hit], t0=t0, t1=time.time())

    async def serves(self, limit_s, why):
        """Some round must be published within that time."""
        t0 = time.time()
        await asyncio.sleep(2)
        before = sum(self.highest.values())
        while sum(self.highest.values()) <= before and time.time() < t0 + limit_s:
            await asyncio.sleep(0.3)
        rig.say(why, "served after", round(time.time() - t0), "s")
        if sum(self.highest.values()) <= before:
            await self.cli("nodes", "list")
            self.note("stalled", model="all", words=why, t0=t0)

    async def silence(self):
        """A site's nodes fall silent until they lose their votes. Then something befalls the others."""
        rng, cluster, t0 = self.rng, self.cluster, time.time()
        silent = rng.sample(cluster.storage, 2 if len(cluster.storage) == 6 else 1)
        rest = [one for one in cluster.storage if one not in silent]
        how = rng.choice(["kill", "pause", "cut", "cut_nodes"])
        then = rng.choice(["power_cut", "power_cut", "roll", "kill_one", "old_disk", "empty_disk", "nothing"])
        back = rng.choice(["own", "own", "old", "empty"]) if then not in ("old_disk", "empty_disk") else "own"
        rig.say(words := f"silence {how} {[one.name for one in silent]}, then {then}, back on {back}")

        def put_back(node, disk):
            if disk == "empty" or (disk == "old" and (node.directory / "old").exists()):
                empty(node.data_dir)
            if disk == "old" and (node.directory / "old").exists():
                shutil.copytree(node.directory / "old", node.data_dir, dirs_exist_ok=True)

        async def restart(nodes, disk="own"):
            await asyncio.gather(*(node.kill() for node in nodes))
            put_back(nodes[0], disk)
            for node in nodes:
                if node in cluster.storage and disk == "own" and not (node.directory / "old").exists():
                    await asyncio.to_thread(shutil.copytree, node.data_dir, node.directory / "old")
            await asyncio.gather(*(node.start(wait=False) for node in nodes))

        with contextlib.ExitStack() as stack:
            for node in silent:
                await node.kill() if how == "kill" else node.pause() if how == "pause" else None
            if how.startswith("cut"):
                others = rest + ([*cluster.aggregators, None] if how == "cut" else [])
                stack.enter_context(cluster.cut(others, silent))
                stack.enter_context(cluster.cut(silent, rest))
            await asyncio.sleep(6 if then == "roll" else 52)
            t1 = time.time()
            if then == "roll":
                for node in rest[:2]:
                    await node.stop(40)
                    await node.start()
                    await self.serves(60, words)
            elif then != "nothing":
                hit = rest if then != "kill_one" and (then == "power_cut" or rng.random() < 0.5) else rest[:1]
                await restart(hit, then.removesuffix("_disk") if then.endswith("_disk") else "own")
                await self.serves(75, words)
            self.note("fault", what=then, nodes=[one.name for one in rest], t0=t1, t1=time.time())
            for node in silent:
                if how == "pause":
                    node.resume()
                if how == "kill" or back != "own":
                    await restart([node], back)
        self.note("fault", what=f"silent_{how}", nodes=[one.name for one in silent], t0=t0, t1=time.time())
        t1 = time.time()
        for error in await asyncio.gather(*(one.ready() for one in cluster.storage), return_exceptions=True):
            if error:
                self.note("unready", words=f"{words}: {error}", t0=time.time())
        rig.say("all ready after", round(time.time() - t1), "s")

    async def noise(self):
        """One maker's holder is away for long enough that others may stand in."""
        node, t0 = self.rng.choice(self.cluster.holders[: len(MAKERS)]), time.time()
        rig.say(what := self.rng.choice(["kill", "pause"]), node.name, "for long")
        await node.kill() if what == "kill" else node.pause()
        await self.sleep(self.rng.uniform(60, 100))
        await node.start() if what == "kill" else node.resume()
        self.note("fault", what=what, nodes=[node.name], t0=t0, t1=time.time())

    async def faults(self, role):
        if role == "aggregators" and not self.apps:
            pythons = {"new_app": sys.executable} | ({"old_app": mine.old} if mine.old else {})
            self.helpers = [
                *map(asyncio.create_task, (self.watch(), *map(self.run_app, pythons, pythons.values())))
            ]
        if role != "aggregators" and role in mine.roles:
            return await super().faults(role)
        name, strike, nodes = {
            "aggregators": ("aggregators", self.aimed, self.cluster.aggregators),
            "storage": ("silence", self.silence, self.cluster.storage),
            "holders": ("noise", self.noise, self.cluster.holders),
        }[role]
        while name in mine.roles and not self.is_calm:
            await self.sleep(self.rng.uniform(6, 16))
            await self.revive(nodes)
            if not self.is_calm:
                await strike()

    async def revive(self, nodes):
        """A node that another fault has down has not crashed."""
        down = [node for node in nodes if not node.running and node.name not in self.resting]
        await asyncio.sleep(6 if down else 0)
        for node in down if self.is_finished else ():
            self.cluster.install(node, rig.NEXT)
        await super().revive([node for node in down if node.name not in self.resting])
        await self.roll(nodes)

    async def loss(self, what):
        for node in self.cluster.nodes if self.is_finished else ():
            self.cluster.install(node, rig.NEXT)
        await super().loss(what)

    async def collect(self):
        for app in self.apps.values():
            app.stdin.close()
            await app.wait()
        await super().collect()


rig.Cluster, core_storm.Storm = Cluster, Storm
if mine.upgrade:  # `watch` reads the ledger.
    from layerfold.sim.chaos import next_release

    (reading := next_release.running()).__enter__()
if __name__ == "__main__":
    rig.main(core_storm.case, 1.5 * options.seconds + 600, isolated=True)
