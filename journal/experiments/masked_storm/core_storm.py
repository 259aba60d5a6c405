"""Needs root, etcd, unshare, ip, nft and setpriv. `core_check.py RECORD` judges what it writes.

    core_storm.py RECORD [--seed 1] [--seconds 300] [--losses] [--control] [--keep]

A cluster with TLS serves a plain, a private and a masked model under the default optimiser. Phones send
scores and comparisons. Servers are killed, paused and cut off, disks fill up or are damaged, and one model is
flooded. The operator ships, compares, reverts and backs up. With --losses it also restores and rescues.
"""

import argparse
import asyncio
import base64
import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import time
from pathlib import Path

import rig  # First, since it sets the environment for numpy.

# isort: split
import aiohttp
import msgspec
import xxhash
from core_check import delta
from rig import Invitation, LayerfoldError, tokens

from layerfold.operator.client import OperatorClient
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import Score

MAKERS, LAYERS = ("a", "b", "c"), 3
BASE = {"deadline_s": 10, "quorum_wait_s": 3, "invite_s": 3, "phone_s": 4, "return_rate": 0.7}
BASE |= {"recipe.wire": "float32", "recipe.rate": 0.25}
BUDGET = {"privacy.epsilon": 50, "privacy.rounds": 400, "privacy.turns": 2, "privacy.layers": 2}
MODELS = {
    "plain": BASE | {"goal": 24, "quorum": 5, "privacy": "off"},
    "private": BASE | BUDGET | {"goal": 30, "quorum": 5, "simulated_phones": "true"},
    "masked": BASE | {"goal": 60, "quorum": 10, "privacy": "off", "masks.bits": 12},
}
WORKERS = {"plain": 12, "private": 9, "masked": 24}
WAYS = {"usual": 70, "vanish": 4, "twice": 5, "rival": 4, "late": 2, "hang_up": 4, "resumed": 6, "slow": 4}


def empty(folder):
    for one in folder.iterdir():
        shutil.rmtree(one) if one.is_dir() else one.unlink()


class Storm:
    def __init__(self, cluster, session, file):
        self.cluster, self.session, self.file, self.rng = cluster, session, file, random.Random(options.seed)
        self.seeds, self.uploads, self.tasks = itertools.count(options.seed << 24), [], set()
        self.is_over = self.is_calm = False
        self.highest, self.known = dict.fromkeys(MODELS, 0), {model: {} for model in MODELS}
        self.token, self.backups = cluster.operator_token, cluster.directory.parent / "backups"
        self.makers = {
            m: tokens.sign(key, "maker", maker=m, valid_s=9999) for m, key in cluster.maker_keys.items()
        }

    def note(self, kind, **fields):
        print(json.dumps({"kind": kind, **fields}), file=self.file)

    async def http(self, kind, about, method, path, token, body=None, url=None, limit_s=8, headers=None):
        url, got = url or self.rng.choice(self.cluster.urls), {"t0": time.time(), "status": None}
        headers = {"Authorization": f"Bearer {token}", **(headers or {})}
        try:
            async with (
                asyncio.timeout(limit_s),
                self.session.request(
                    method, url + path, data=body, headers=headers, trace_request_ctx=got
                ) as answer,
            ):
                data = await answer.read()
                is_file = path.startswith("/v1/files/") and answer.ok
                got |= {"reply": data if is_file else json.loads(data), "status": answer.status}
                if not answer.ok:
                    got |= {"reason": got["reply"].get("reason"), "final": got["reply"].get("final")}
                    got["offset"] = int(answer.headers.get("Upload-Offset", 0))
        except (aiohttp.ClientError, OSError, TimeoutError) as error:
            got["error"] = type(error).__name__
        except ValueError:
            got |= {"status": answer.status, "not_json": data[:200].decode(errors="replace")}
        if kind:
            self.note(
                kind, **about, **got, t1=time.time(), server=self.cluster.urls.index(url), method=method
            )
        return got

    async def get(self, kind, about, path, token, tries=1):
        for _ in range(tries):
            got = await self.http(kind, about, "GET", path, token, limit_s=4)
            if got["status"] in (200, 404, 410) or got.get("final"):
                return got["reply"] if got["status"] == 200 else None
            await asyncio.sleep(0.3)

    # Phones

    async def phones(self, model, worker, until=float("inf"), rest_s=0.7):
        maker = MAKERS[worker % len(MAKERS)]
        while not self.is_over and time.time() < until:
            phone = f"{model}-{worker}-{self.rng.randrange(600)}"
            is_masked = "masks.bits" in MODELS[model]
            async with self.cluster.phone(maker, phone, masked=is_masked, session=self.session) as client:
                who = {"model": model, "maker": maker, "phone": phone}
                try:
                    await self.turn(client, who)
                except (LayerfoldError, TimeoutError) as error:
                    self.note("app_error", **who, words=repr(error), t0=time.time())
            await asyncio.sleep(rest_s * self.rng.uniform(0.4, 1.6))

    async def turn(self, client, who):
        rng, asked = self.rng, {"profile": {"budget": LAYERS}, "models": [{"model": who["model"]}]}
        asked |= {"masks": bool(client.masking), "terms_format": 2}
        url = rng.choice(self.cluster.urls)
        got = await self.http(
            "check_in", who, "POST", "/v1/check-in", client.token, json.dumps(asked), url, 4
        )
        if got["status"] != 200 or got["reply"]["status"] != "invited":
            return
        invitation = msgspec.convert(got["reply"], Invitation)

        async def make(way):
            seed, scale, examples = next(self.seeds), 1, 50
            if not client.masking:
                scale, examples = rng.choice([0.5, 1, 1, 1.5, 6]), rng.randint(15, 90)
            prices = invitation.prices
            cheapest = sorted((at for at in range(LAYERS) if prices[at] < 9000), key=prices.__getitem__)
            count = min(invitation.max_layers, rng.choice([1, 2, 2, 3, 3, 3]))
            layers = sorted(invitation.private_layers or cheapest[:count])
            own = [rng.uniform(3, 4), *(rng.uniform(0.1, 0.5) for _ in range(4))]
            scores = {-1: own}
            for ref in invitation.compare.versions if invitation.compare else ():
                harm = random.Random(ref.version).uniform(0, 0.4) + rng.gauss(0, 0.01)
                scores[ref.version] = [own[0] + harm, *own[1:]]
            deltas = {at: delta(seed, at, options.width, scale) for at in layers}
            async with asyncio.timeout(10):
                body = await client.encode(
                    invitation, deltas, examples, {n: Score(*s) for n, s in scores.items()}
                )
            about = who | {"round": invitation.round, "digest": xxhash.xxh3_128_hexdigest(body)}
            self.note(
                "body",
                **about,
                seed=seed,
                layers=layers,
                examples=examples,
                way=way,
                scale=scale,
                scores=scores,
                t0=time.time(),
            )
            self.uploads.append((about, invitation.ticket))
            return about, invitation.ticket, body

        way = rng.choices(list(WAYS), list(WAYS.values()))[0]
        if way == "vanish":
            return
        about, ticket, body = upload = await make(way)
        path, length = f"/v1/updates/{about['digest']}", {"Content-Length": str(len(body))}

        async def in_two(pause_s):
            yield body[: (at := rng.randrange(1, len(body)))]
            await asyncio.sleep(pause_s)
            yield body[at:]

        if way == "late":
            self.tasks.add(asyncio.create_task(self.send(*upload, after_s=rng.uniform(5, 60))))
        elif way == "hang_up":
            await self.http("put", about, "PUT", path, ticket, body, limit_s=rng.uniform(0.01, 0.6))
        elif way in ("resumed", "slow"):
            pause_s, limit_s = (9, 0.7) if way == "resumed" else (rng.uniform(1, 4), 12)
            await self.http(
                "put", about | {"parted": True}, "PUT", path, ticket, in_two(pause_s), url, limit_s, length
            )
            await asyncio.sleep(rng.uniform(0, 2))
            got = await self.http("look_up", about, "GET", path, ticket, url=url)
            if at := got.get("offset"):
                await self.http(
                    "put",
                    about,
                    "PATCH",
                    path,
                    ticket,
                    body[at:],
                    url,
                    8,
                    {"Upload-Offset": str(at), "Prefer": "wait=4"},
                )
            await self.send(*upload)
        else:
            others = [upload] if way == "twice" else [await make(way)] if way == "rival" else []
            await asyncio.gather(self.send(*upload, url=url), *(self.send(*one) for one in others))

    async def send(self, about, ticket, body, after_s=0, url=None):
        await asyncio.sleep(after_s)
        for _ in range(30):
            got = await self.http(
                "put",
                about,
                "PUT",
                f"/v1/updates/{about['digest']}",
                ticket,
                body,
                url,
                8,
                {"Prefer": "wait=4"},
            )
            if got["status"] in (200, 410) or got.get("final") or self.is_over:
                return
            url = None
            await asyncio.sleep(self.rng.uniform(0.5, 1.5))

    async def flood(self):
        while not self.is_calm:
            await self.sleep(self.rng.uniform(40, 90))
            if self.is_calm:
                return
            t0 = time.time()
            await asyncio.gather(*(self.phones("plain", 100 + at, t0 + 20, 0.3) for at in range(90)))
            self.note("flood", t0=t0, t1=t0 + 20)

    async def reader(self, maker):
        phone = tokens.sign(self.cluster.maker_keys[maker], "phone", maker=maker, subject="r", valid_s=9999)
        while not self.is_over:
            about = {"model": (model := self.rng.choice(list(MODELS))), "maker": maker}
            await self.get("latest", about, f"/v1/versions/latest?model={model}", phone)
            await self.get("release", about, f"/v1/release?model={model}", phone)
            if self.rng.random() < 0.4:
                await self.get("figures", about, f"/v1/maker?model={model}", self.makers[maker])
            if self.rng.random() < 0.2:
                await self.get("status", about, f"/v1/admin/status?history=4&model={model}", self.token)
            for recent in (100, 2000, 10**6) if self.uploads else ():
                about, ticket = self.rng.choice(self.uploads[-recent:])
                await self.get("look_up", about, f"/v1/updates/{about['digest']}", ticket)
            await asyncio.sleep(0.3)

    async def version(self, kind, model, number):
        t0, about = time.time(), {"model": model, "number": number}
        if not (ref := await self.get("ref", about, f"/v1/versions/{number}?model={model}", self.token, 9)):
            return None
        files = "/v1/files/" + (ref["model"].partition(".")[2] + "/" if "." in ref.get("model", "") else "")
        if not (text := await self.get(None, {}, files + ref["manifest"], "", 9)):
            return None
        manifest, lists = json.loads(text), {}
        names = {one[k]["name"] for one in manifest["layers"] for k in ("float32", "average") if one.get(k)}
        data = {name: await self.get(None, {}, files + name, "", 9) for name in names}
        for maker in MAKERS if manifest["round"] else ():
            lists[maker] = await self.get(
                None, {}, f"/v1/receipts/{number}?model={model}", self.makers[maker], 9
            )
        if kind == "version" and None in [*data.values(), *lists.values()]:
            return None
        data = {name: base64.b64encode(one or b"").decode() for name, one in data.items()}
        self.note(kind, **about, ref=ref, text=text.decode(), lists=lists, files=data, t0=t0, t1=time.time())
        return manifest

    async def follower(self, model):
        """Saves each version at once, since a restore may take it."""
        wanted = {0}
        while not self.is_over:
            if ref := await self.get(
                "latest", {"model": model}, f"/v1/versions/latest?model={model}", self.token
            ):
                self.highest[model] = max(self.highest[model], ref["version"])
                wanted.add(ref["version"])
            for number in sorted(wanted - set(self.known[model]))[-3:]:
                if manifest := await self.version("version", model, number):
                    self.known[model][number] = manifest
                    wanted |= {number - 1} if manifest["round"] else set()
            await asyncio.sleep(0.7)

    # The operator

    async def sleep(self, length_s):
        end = time.time() + length_s
        while time.time() < end and not self.is_calm:
            await asyncio.sleep(0.2)

    async def order(self, name, model, *given):
        got = {"name": name, "model": model, "given": given, "t0": time.time()}
        urls = self.rng.sample(self.cluster.urls, len(self.cluster.urls))
        client = OperatorClient(urls, self.token, self.cluster.ssl_context, model=model, timeout_s=5)
        try:
            got |= {"answer": msgspec.to_builtins(await getattr(client, name)(*given)), "outcome": "done"}
        except LayerfoldError as error:
            is_refused = isinstance(error, Refusal) and error.reason.final
            got |= {"outcome": "refused" if is_refused else "unknown", "error": str(error)}
        self.note("command", **got, t1=time.time())
        return got["outcome"] == "done"

    async def cli(self, *words, limit_s=150):
        t0 = time.time()
        try:
            code, text = await asyncio.wait_for(self.cluster.command(*words, check=False), limit_s)
        except TimeoutError:
            code, text = -1, "no end"
        self.note("cli", words=list(map(str, words)), code=code, text=text, t0=t0, t1=time.time())
        return code == 0

    async def operator(self):
        rng = self.rng
        while not self.is_calm:
            await self.sleep(rng.uniform(1, 3))
            model = rng.choice(list(MODELS))
            if len(recent := sorted(self.known[model])[-6:]) < 2:
                continue
            what = rng.choice(
                ["compare"] * 4
                + ["release"] * 2
                + ["trial", "promote", "roll_back", "pause", "end", "revert"]
            )
            if what == "compare":
                await self.order("compare", model, *rng.sample(recent, 2), rng.choice([None, None, 12]))
            elif what == "release":
                await self.cli("release", rng.choice(sorted(self.known[model])[-10:]), "--name", model)
            elif what == "trial":
                await self.order(
                    "release", model, rng.choice(recent), ["b"], 1, rng.choice(["average", "int8"])
                )
            elif what == "pause":
                await self.order("pause", model)
                await asyncio.sleep(rng.uniform(1, 4))
                while not await self.order("resume", model):
                    await asyncio.sleep(1)
            elif what == "end":
                await self.order("end_round", model, self.highest[model] + 1)
            elif what == "revert":
                await self.order("revert", model, rng.choice(recent[-3:]))
            else:
                await self.order(what, model)

    async def backer(self):
        while not self.is_calm:
            await self.cli("backup", self.backups)
            await self.sleep(self.rng.uniform(15, 45))

    async def loss(self, what):
        cluster, t0 = self.cluster, time.time()
        rig.say(what)
        most = self.rng.sample(cluster.storage, len(cluster.storage) // 2 + 1)
        lost = cluster.storage + cluster.aggregators if what == "restore" else most
        survivor, sleeper = next(one for one in cluster.storage if one not in most), cluster.aggregators[-1]
        if (
            what == "late_rescue"
        ):  # The survivor has missed some rounds, and one aggregator misses the rescue.
            await survivor.kill()
            await asyncio.sleep(25)
            sleeper.pause()
        await asyncio.gather(*(node.kill() for node in lost))
        for node in lost:
            empty(node.data_dir)
            if what == "restore":  # An older disk would be another cluster's.
                shutil.rmtree(node.directory / "old", ignore_errors=True)
        await asyncio.gather(*(node.start() for node in [*lost, survivor]))
        words = (
            ["restore", self.backups]
            if what == "restore"
            else ["nodes", "declare-lost", *(n.name for n in lost)]
        )
        rig.need(await self.cli(*words) or await self.cli(*words), f"{what} failed")
        for model, settings in MODELS.items():
            published = [0]
            for node in cluster.aggregators:
                for line in node.log_path.read_text().splitlines():
                    if '"published"' in line and (said := json.loads(line))["event"] == "published":
                        published += [said["version"]] * (
                            (said.get("model") or "plain").partition(".")[0] == model
                        )
            last = max(n for n in [*published, *self.known[model]] if n < 1000 * t0)
            words = ["--without-privacy"] * ("privacy" in settings) + ["--without-masks"] * (
                "masks.bits" not in settings
            )
            for _ in range(8):
                await asyncio.gather(*(node.start(wait=False) for node in cluster.aggregators))
                if await self.cli("resume", "--name", model, "--last-version", last, "--yes", *words):
                    break
                await asyncio.sleep(3)
        sleeper.resume()
        await asyncio.sleep(12)
        await asyncio.gather(*(node.start() for node in cluster.aggregators))
        lost += [sleeper] * (what == "late_rescue")
        self.note("loss", what=what, nodes=[node.name for node in lost], t0=t0, t1=time.time())

    # Faults

    def damage(self, paths):
        for path in paths:
            with contextlib.suppress(OSError, ValueError), open(path, "r+b") as file:
                size = os.fstat(file.fileno()).st_size
                for _ in range(1 + min(size, 2 << 20) // 100_000):
                    file.seek(self.rng.randrange(min(size, 2 << 20) - 8))
                    file.write(self.rng.randbytes(8))

    async def fault(self, what, nodes, others=()):
        rng, t0 = self.rng, time.time()
        length_s = (
            rng.uniform(60, 130) if rng.random() < options.long and len(nodes) == 1 else rng.uniform(1, 12)
        )
        rig.say(what, [node.name for node in nodes], round(length_s))
        disk = nodes[0].data_dir
        if what == "pause":
            for node in nodes:
                node.pause()
            await self.sleep(length_s)
            for node in nodes:
                node.resume()
        elif what == "full_disk":
            with contextlib.suppress(OSError), (disk / "filler").open("wb") as filler:
                await asyncio.to_thread(os.posix_fallocate, filler.fileno(), 0, shutil.disk_usage(disk).free)
            await self.sleep(length_s + 5)
            (disk / "filler").unlink(missing_ok=True)
        elif what == "damage_scratch":
            while time.time() < t0 + length_s and not self.is_calm:
                with contextlib.suppress(OSError):
                    unnamed = Path(f"/proc/{nodes[0].pid}/fd").iterdir()
                    paths = [one for one in unnamed if os.path.realpath(one).startswith(f"{disk}/")]
                    self.damage([one for one in (*paths, *disk.rglob("*")) if one.is_file()])
                await asyncio.sleep(0.5)
        elif what in ("damage_blobs", "delete_blobs", "damage_ledger"):
            folder = disk / ("etcd/member/snap" if what == "damage_ledger" else "blobs")
            paths = [Path(top, name) for top, _, names in os.walk(folder) for name in names]
            paths = [
                one for one in paths if what == "damage_ledger" or "sums" in one.parts or rng.random() < 0.3
            ]
            for one in paths if what == "delete_blobs" else ():
                one.unlink(missing_ok=True)
            self.damage(paths)
            await asyncio.sleep(35)  # The node counts as lost until its scrub has run.
        elif what.startswith("cut"):
            with self.cluster.cut(nodes, others), self.cluster.cut(others, nodes):
                await self.sleep(length_s)
        else:
            await asyncio.gather(*(node.stop(30) if what == "stop" else node.kill() for node in nodes))
            old = nodes[0].directory / "old"
            if what == "empty_disk" or (what == "old_disk" and old.exists()):
                empty(disk)
            if what == "old_disk" and old.exists():
                await asyncio.to_thread(shutil.copytree, old, disk, dirs_exist_ok=True)
            elif nodes[0] in self.cluster.storage and not old.exists() and what != "empty_disk":
                await asyncio.to_thread(shutil.copytree, disk, old)
            await self.sleep(length_s * rng.choice([0, 1]))
            await asyncio.gather(*(node.start() for node in nodes), return_exceptions=True)
        self.note("fault", what=what, nodes=[node.name for node in nodes], t0=t0, t1=time.time())

    async def revive(self, nodes):
        for node in nodes:
            if not node.running:
                self.note("crash", node=node.name, t0=time.time(), log=node.log_path.read_text()[-1500:])
                await node.start(wait=False)

    async def faults(self, role):
        rng, cluster = self.rng, self.cluster
        while not self.is_calm:
            await self.sleep(rng.uniform(3, 12) * (2 if role == "holders" else 1))
            await self.revive(nodes := getattr(cluster, role))
            if self.is_calm:
                return
            node = rng.choice(nodes)
            peers, usual = (
                [one for one in nodes if one is not node],
                ["kill", "kill", "stop", "pause", "pause"],
            )
            if role == "aggregators":
                cuts = {"cut_storage": cluster.storage, "cut_holders": cluster.holders, "cut_peers": peers}
                cuts["cut_most_storage"] = cluster.storage[1:]
                what = rng.choice([*usual, "full_disk", "damage_scratch", "empty_disk", *cuts])
                await self.fault(
                    what, nodes if what in usual and rng.random() < 0.2 else [node], cuts.get(what)
                )
            elif role == "storage":
                cuts = {
                    "cut": peers + cluster.aggregators,
                    "cut_aggregators": cluster.aggregators,
                    "cut_peers": peers,
                }
                disks = [
                    "full_disk",
                    "empty_disk",
                    "old_disk",
                    "damage_blobs",
                    "delete_blobs",
                    "damage_ledger",
                ]
                what = rng.choice([*usual, *disks, *cuts])
                await self.fault(
                    what, nodes if what in usual and rng.random() < 0.25 else [node], cuts.get(what)
                )
                await asyncio.sleep(3)
                await self.revive(nodes)
                for error in await asyncio.gather(*(one.ready() for one in nodes), return_exceptions=True):
                    if error:
                        self.note("unready", words=str(error), t0=time.time())
                        return
            else:
                await self.fault(
                    rng.choice([*usual, "cut"]), rng.sample(nodes, rng.randint(1, 2)), cluster.aggregators
                )

    async def collect(self):
        jobs, slots = [], asyncio.Semaphore(12)
        for model in MODELS:
            await self.order("pause", model)
            last = (await self.cluster.operator_of(model).version()).version + 1
            await self.order("end_round", model, last)
            await self.cluster.published(last, 40, model)
            numbers = {*self.known[model], *range(self.highest[model], last + 1)}
            numbers |= {n - k for n in numbers for k in range(-2, 4) if n >= k}
            jobs += [self.version("last_version", model, number) for number in numbers]
        jobs += [
            self.get("last_look", one, f"/v1/updates/{one['digest']}", ticket, 20)
            for one, ticket in self.uploads
        ]

        async def in_turn(job):
            async with slots:
                await job

        await asyncio.gather(*map(in_turn, jobs))
        await self.cli("backup", self.backups)
        await self.cli("restore", "--check", self.backups)


async def note_sent(_, context, __):
    """A request may wait long for its handshake, so its start does not say when its body left."""
    if isinstance(context.trace_request_ctx, dict):
        context.trace_request_ctx["whole_at"] = time.time()


async def case(folder, control):
    own = {"commit_interval_s": 0.5, "max_open_uploads": 100} | json.loads(options.aggregator)
    cluster = rig.Cluster(
        folder,
        9,
        options.aggregators,
        options.storage,
        MAKERS,
        tls=True,
        aggregator_settings=own,
        storage_settings={"scrub_interval_s": 20},
    )
    mounts = contextlib.AsyncExitStack()
    for name in (name for name in cluster.groups if not name.startswith("holder")):
        (disk := folder / f"cluster/{name}/data").mkdir(parents=True)
        size = "1500m" if name.startswith("storage") else "200m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk], check=True)
        mounts.callback(subprocess.run, ["umount", "--lazy", disk])
    async with mounts, cluster:
        connector = aiohttp.TCPConnector(limit=0, ssl=cluster.ssl_context)
        (tracing := aiohttp.TraceConfig()).on_request_chunk_sent.append(note_sent)
        session = aiohttp.ClientSession(connector=connector, trace_configs=[tracing])
        await mounts.enter_async_context(session)
        rig.write_model(path := folder / "model.safetensors", LAYERS, options.width)
        for name, settings in MODELS.items():
            await cluster.command(
                "init", path, "--yes", "--name", name, *(f"--set={k}={v}" for k, v in settings.items())
            )
        await cluster.ready()
        file = mounts.enter_context(Path(options.record).open("w", buffering=1))  # noqa: SIM115
        storm = Storm(cluster, session, file)
        info = await storm.get(None, {}, "/v1/info", "", 9)
        storm.note(
            "setup",
            models=MODELS,
            key=info["manifest_key"],
            options=vars(options),
            folder=str(folder),
            t0=time.time(),
        )
        load = [storm.phones(model, at) for model, count in WORKERS.items() for at in range(count)]
        load = asyncio.gather(*load, *map(storm.reader, MAKERS), *map(storm.follower, MODELS))
        for loss in [*options.losses, None]:
            storm.is_calm = False
            roles = () if control else ("aggregators", "storage", "holders")
            trouble = asyncio.gather(
                storm.operator(), storm.backer(), storm.flood(), *map(storm.faults, roles)
            )
            length_s = options.seconds / (len(options.losses) + 1)
            await asyncio.wait([load, trouble], timeout=length_s, return_when=asyncio.FIRST_EXCEPTION)
            storm.is_calm = True
            await (load if load.done() else trouble)
            if loss:
                await storm.loss(loss)
        storm.note("calm", t0=time.time())
        for model, number in dict(storm.highest).items():
            if not await cluster.published(number + 2, 80 + 2 * MODELS[model]["deadline_s"], model):
                storm.note("stalled", model=model, words=await cluster.words(model))
        storm.is_over = True
        await load
        for task in storm.tasks:
            task.cancel()
        await storm.collect()
        storm.note("end", t0=time.time())
    return False, "the record is whole"


parser = argparse.ArgumentParser()
parser.add_argument("record")
for name, usual in {"seed": 1, "seconds": 300, "width": 64, "storage": 3, "aggregators": 3}.items():
    parser.add_argument(f"--{name}", type=int, default=usual)
parser.add_argument("--long", type=float, default=0.12, help="the share of faults that last over a minute")
parser.add_argument("--losses", nargs="*", default=[], choices=["restore", "rescue", "late_rescue"])
parser.add_argument("--aggregator", default="{}", help="more of an aggregator's settings, in JSON")
for name in "control", "keep", "noised":
    parser.add_argument(f"--{name}", action="store_true")
parser.add_argument("--settings", default="{}", help="more of every model's settings, in JSON")
options = parser.parse_args()
for settings in MODELS.values():
    settings |= json.loads(options.settings)
if options.noised:
    MODELS["private"] |= {"masks.bits": 12, "goal": 48, "quorum": 10}
    WORKERS["private"] = 21
if __name__ == "__main__":
    rig.main(case, 1.5 * options.seconds + 600, isolated=True)
