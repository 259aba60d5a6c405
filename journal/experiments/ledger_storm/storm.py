"""Changes the nodes of a loaded cluster under faults, checks the record of its clients, and prints each wait.

python journal/experiments/ledger_storm/storm.py SEED SECONDS [EPISODE,...] [--keep]

The seed gives three, four or five nodes. The episodes are change, faults and beside_a_dead_one.
Half of the faults are held until a phone has a receipt. A line that begins with WAIT had none for a minute.
"""

import asyncio
import contextlib
import json
import random
import signal
import sys
from collections import Counter

import numpy as np
import rig
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from rig import now, say

WORDS = [word for word in sys.argv[1:] if not word.startswith("--")]
SEED, SECONDS = int(WORDS[0]), float(WORDS[1])
EPISODES = WORDS[2].split(",") if WORDS[2:] else ["change"] * 3 + ["faults"] * 3 + ["beside_a_dead_one"]
rng = random.Random(SEED)


class Broken(Exception):
    pass


def is_signed(key, signature, text):
    with contextlib.suppress(Exception):
        return (
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(bytes.fromhex(signature), text)
            is None
        )


def statement(r):
    layers = ",".join(str(x["layer"]) for x in r["layers"])
    return f"layerfold receipt 1 {r['round']} {r['maker']} {r['phone']} {r['digest']} {r['examples']} {layers}".encode()


class Storm:
    def __init__(self, cluster):
        self.c, self.counts, self.wrong = cluster, Counter(), []
        self.sent, self.checked, self.names, self.seen_at, self.latest = [], [], {}, {}, 0
        self.longest, self.copies, self.fresh, self.closes = Counter(), {}, 10, rng.random() < 0.5
        self.has_none_to_spare = False
        self.has_changed = False  # The nodes have, since the copies of their disks were taken.

    def saw(self, ref):
        self.seen_at.setdefault(ref["version"], now())
        if self.names.setdefault(ref["version"], ref["manifest"]) != ref["manifest"]:
            self.wrong.append(f"two manifests of version {ref['version']}")

    async def phone(self):
        while True:
            if sent := await self.c.phone(limit_s=60):
                self.sent.append(sent)
                self.saw(sent["base"])
            await asyncio.sleep(rng.uniform(0.2, 2))

    async def watch(self, node):
        while True:
            before = self.latest
            if (answer := await self.c.http(node, "GET", "/v1/versions/latest", self.c.operator))[
                "status"
            ] == 200:
                self.saw(answer["reply"])
                self.latest = max(self.latest, number := answer["reply"]["version"])
                if number < before:
                    self.wrong.append(f"latest went from {before} to {number}")
            await asyncio.sleep(0.3)

    async def end_rounds(self):
        while True:
            await asyncio.sleep(rng.choice([3, 6, 12, 60]))
            with contextlib.suppress(TimeoutError):
                await self.c.run("end-round", check=False, limit_s=20) if self.closes else None

    async def must(self, *words, tries=2):
        for _ in range(tries):
            status, text = await self.c.run(*words, check=False, limit_s=400)
            say("$", *words, "->", status, text[-300:].replace("\n", " | ") if status else "")
            if not status:
                return text
        raise Broken(f"`{' '.join(map(str, words))}` failed: {text}")

    async def settle(self, closes):
        """All must become ready, a round must close, and every receipt so far must be in its exact total."""
        c, began = self.c, now()
        if not await rig.within(150, lambda: c.is_ready(c.stores + c.aggregators)):
            raise Broken(f"not ready: {await c.states(c.stores + c.aggregators)}")
        self.longest["ready_s"] = max(self.longest["ready_s"], round(now() - began))
        if now() - began > 40:
            say(f"SLOW: ready after {now() - began:.0f} s")
        for node in c.aggregators if rng.random() < 0.7 else ():  # so that memory hides no lost sum
            await node.kill()
            node.start()
        if not closes:
            return
        if not (last := await c.phone(limit_s=90)):
            raise Broken(f"no receipt: {await c.run('status', check=False)}")
        self.sent.append(last)
        if "Not honoured" in (text := await self.must("end-round", number := last["receipt"]["round"])):
            raise Broken(text)
        due = [one for one in self.sent if one["receipt"]["round"] <= number]
        self.sent = [one for one in self.sent if one not in due]
        ring = json.loads((await c.ask("GET", "/v1/info", None))["reply"]["keyring"]["text"])
        kept = {}
        for sent in due + rng.sample(self.checked, min(25, len(self.checked))):
            old, found = sent["receipt"], await c.look_up(sent)
            if isinstance(found, str) or found | {"signature": 0} != old | {"signature": 0}:
                raise Broken(f"the receipt of {old['phone']} in round {old['round']} is now {found}")
            key = next(
                (k["key"] for k in ring["earlier_keys"] if old["round"] <= k["last_round"]),
                ring["manifest_key"],
            )
            if not is_signed(key, found["signature"], statement(found)):
                raise Broken(f"the keyring does not vouch for a receipt of round {old['round']}")
            if found != old:
                say(f"NOTE: another signature in round {old['round']}")
                sent["receipt"] = found
            kept.setdefault(old["round"], []).append(old["phone"])
        for number, phones in kept.items():
            if "manifest" not in (ref := await c.version(number)):
                raise Broken(f"version {number} is gone: {ref}")
            self.saw(ref)
            data = (await c.ask("GET", f"/v1/files/{ref['manifest']}", None))["data"]
            if not is_signed(ring["manifest_key"], ref["signature"], data):
                raise Broken(f"version {number} is not signed")
            manifest, listed = (
                json.loads(data),
                (await c.ask("GET", f"/v1/receipts/{number}", c.token("a")))["reply"],
            )
            if not set(phones) <= {r["phone"] for r in listed} or len(listed) != manifest["round"]["phones"]:
                raise Broken(f"round {number} lacks a receipt")
            for index, stated in enumerate(manifest["round"]["layers"]):
                total = np.zeros(c.width**2, np.int64)
                for r in listed:
                    values, part = rig.block(int(r["phone"][1:]), index, c.width).ravel(), r["layers"][index]
                    total += (
                        np.rint(values * np.float32(part["multiplier"])).astype(np.int64) << part["shift"]
                    )
                name = manifest["layers"][index]["float32"]["name"]
                if stated["total_hash"] != rig.b3(total.tobytes()) or stated["applied"] != (len(listed) >= 2):
                    raise Broken(f"a wrong total in round {number}: {stated}")
                if rig.b3((await c.ask("GET", f"/v1/files/{name}", None)).get("data", b"")) != name[-64:]:
                    raise Broken(f"{name} is gone")
        self.checked += due
        self.counts["receipts"] += len(due)
        if self.wrong:
            raise Broken(self.wrong)

    def rot(self, node):
        member = node.disk / "etcd/member"
        paths = [member / "snap/db"] * 3 + [
            *member.glob("wal/*.wal"),
            *member.glob("wal/*.wal"),
            node.disk / "node.json",
        ]
        path, how = rng.choice(paths), rng.choice(["flip", "flip", "flip", "zero", "cut", "delete"])
        say("damage:", how, path.name)
        if path.exists() and (data := bytearray(path.open("rb").read(8 << 20).rstrip(b"\0"))):
            used = [at for at in rng.choices(range(len(data)), k=4000) if data[at]]
            for at in used[: rng.choice([1, 3, 20])] if how == "flip" else ():
                data[at] ^= 1 << rng.randrange(8)
            if how == "zero":
                data[(at := used[0] // 4096 * 4096) : at + 4096] = bytes(4096)
            with path.open("r+b") as file:
                file.truncate(used[0]) if how == "cut" else file.write(data)
            path.unlink() if how == "delete" else None

    async def fault(self, node, kind, delay_s, lasts_s):
        if rig.CONTROL:
            return
        await asyncio.sleep(delay_s)
        say(f"fault {kind} on {node} for {lasts_s:.0f} s")
        self.counts["faults"] += 1
        if kind.startswith("freeze"):
            node.signal(
                signal.SIGSTOP,
                {"freeze": slice(None), "freeze_etcd": slice(1, None), "freeze_node": slice(1)}[kind],
            )
        elif kind in ("kill", "rot", "gone"):
            node.cut() if kind == "gone" else None
            await node.kill()
            self.rot(node) if kind == "rot" else None
        elif kind in ("empty", "old"):
            await node.lose_disk(kind == "old" and node in self.copies)
        elif kind == "cut":
            node.cut()
        elif kind == "link":
            node.cut_link(other := rng.choice([n for n in self.c.stores if n is not node]))
        elif kind == "hang":
            await node.hang()
        await asyncio.sleep(lasts_s)
        if rng.random() < 0.5 and not self.has_none_to_spare:
            await self.note_any_wait(f"{kind} on {node}")
        node.cut_link(other, False) if kind == "link" else None
        await node.hang(False) if kind == "hang" else None
        await asyncio.sleep(kind == "hang")  # One that was killed meanwhile ends only now.
        node.cut(False) if kind in ("cut", "gone") else None
        node.signal(signal.SIGCONT)
        node.start()

    async def full_stop(self, nodes, delay_s):
        await asyncio.sleep(delay_s)
        nodes = [node for node in nodes if node.running]
        say("full stop")
        self.counts["faults"] += 1
        await asyncio.gather(*(node.kill() for node in nodes))
        for node in rng.sample(nodes, len(nodes)):
            await asyncio.sleep(rng.choice([0, 0, 1.5]))
            node.start()

    def take_copies(self):
        self.copies, self.has_changed = {}, False
        for node in self.c.stores:
            node.snapshot()
            self.copies[node] = now()

    def newcomer(self, role, name=None):
        self.fresh += 1
        return rig.Node(self.c, role, name or f"{role[0]}{self.fresh}")

    async def change(self):
        c = self.c
        role, group = "storage", c.storage
        kinds = ["replace", "same name", "dead", "dead, same name"] + ["add"] * 3 * (len(group) < 5)
        kinds += ["retire"] * 2 * (len(group) > 3)
        kind, old = rng.choice(kinds), rng.choice(group)
        old = None if kind == "add" else old
        new = [] if kind == "retire" else [self.newcomer(role, old.name if "same" in kind else None)]
        words = [kind if kind in ("add", "retire") else "replace", *([old.name] if old else [])]
        words += [word for n in new for word in (n.name, n.url)]
        after = [n for n in group if n is not old] + new, []
        say(f"== {kind}: {c.storage} {c.ledger} -> {after}")
        c.write_settings(new, *((c.storage + new, []) if len(group) == 1 else after))
        [node.start() for node in new]
        for node in new:
            await rig.until(30, lambda: self.answers(node), "newcomer")
        is_dead = kind.startswith("dead") or (kind == "retire" and len(group) > 2 and rng.random() < 0.3)
        self.has_none_to_spare = is_dead and len(group) < 5
        if is_dead:
            how = rng.choice(["kill", "gone", "freeze"])
            say(f"{old} is dead: {how}")
            old.cut() if how == "gone" else None
            old.signal(signal.SIGSTOP) if how == "freeze" else await old.kill()
        everyone, faults = [n for n in c.stores + new if not (is_dead and n is old)], []
        ways = [
            "freeze",
            "freeze",
            "freeze_etcd",
            "freeze_node",
            "kill",
            "cut",
            "gone",
            "link",
            "hang",
            "hang",
        ]
        ways += ["empty", "empty", "rot"] * (
            (not is_dead and len(group) > 2 + (kind == "retire")) or len(group) > 4
        )
        faults.append(
            self.fault(rng.choice(everyone), rng.choice(ways), rng.uniform(0, 4), rng.choice([1, 8, 25]))
        )
        if rng.random() < 0.4:
            faults.append(self.fault(rng.choice(new or everyone), "kill", rng.uniform(1, 14), 1))
        if rng.random() < 0.25 and not is_dead and not rig.CONTROL:
            faults.append(self.full_stop(everyone, rng.uniform(1, 15)))

        async def command():
            with contextlib.suppress(TimeoutError):
                status, text = await c.run(
                    "nodes", *words, "--wait=45", check=False, limit_s=rng.choice([2, 4, 90, 90, 90])
                )
                say("$ nodes", *words, "->", status, text[-300:].replace("\n", " | ") if status else "")
                return not status

        is_done, *_ = await asyncio.gather(command(), *faults, *([command()] if rng.random() < 0.15 else []))
        if not is_done:
            voters = c.ledger or c.storage
            if is_dead and old in voters and not await rig.within(25, lambda: c.is_ready(c.aggregators)):
                await old.kill()
                await c.run("nodes", "declare-lost", old.name, check=False)  # as the manual says
                say("declared lost", old)
            await self.must("nodes", *words, "--wait=60")
        if old:
            await old.lose_disk()
        c.storage, c.ledger = after
        c.write_settings()
        self.has_none_to_spare, self.has_changed = False, True
        self.counts["changes"] += 1

    async def note_any_wait(self, what):
        """Return whether there was one."""
        c, began = self.c, now()
        if sent := await c.phone(limit_s=60):
            self.sent.append(sent)
            self.longest["receipt_s"] = max(self.longest["receipt_s"], round(now() - began))
            return False
        self.counts["waits"] += 1
        status = (await c.run("status", check=False))[1].replace("\n", " | ")[:700]
        print("WAIT", what, await c.states(c.stores), status, flush=True)
        return True

    async def beside_a_dead_one(self):
        c = self.c
        (dead, other), what = rng.sample(c.storage, 2), rng.choice(["a restart", "a new authority"])
        say(f"== {what} beside {dead}: {c.storage}")
        await dead.kill()
        self.counts[what] += 1
        if what == "a restart":
            await other.kill()
            other.start()
        else:
            c.new_authority()
        await asyncio.sleep(8)
        if await self.note_any_wait(f"{what} beside a dead node"):
            await self.must("nodes", "declare-lost", dead.name)
            if await self.note_any_wait("declare-lost"):
                raise Broken("the command did not help")
        dead.start()

    async def answers(self, node):
        return (await self.c.http(node, "GET", "/healthz", limit_s=2))["status"] == 200

    async def faults(self):
        c = self.c
        say(f"== faults: {c.storage} {c.ledger}")
        if not self.copies or (self.has_changed and rng.random() < 0.4):
            self.take_copies()
            await asyncio.sleep(5)
        ways = [
            "freeze",
            "freeze_etcd",
            "kill",
            "cut",
            "gone",
            "empty",
            "empty",
            "old",
            "old",
            "rot",
            "link",
            "link",
            "hang",
            "hang",
        ]
        victims = [
            n for group in (c.storage, c.ledger) for n in rng.sample(group, max(0, len(group) - 1) // 2)
        ]
        faults = [self.fault(n, rng.choice(ways), rng.uniform(0, 4), rng.choice([0, 3, 15])) for n in victims]
        if rng.random() < 0.6 and not rig.CONTROL:
            faults.append(self.full_stop(c.stores + c.aggregators, rng.uniform(0, 7)))
        await asyncio.gather(*faults)


async def case(folder):
    cluster = rig.Cluster(folder, 3 + SEED % 3, aggregators=2, layers=2, width=264)
    await cluster.up()
    storm, end = Storm(cluster), now() + SECONDS
    jobs = [*(storm.phone() for _ in range(4)), *map(storm.watch, cluster.aggregators), storm.end_rounds()]
    tasks = list(map(asyncio.create_task, jobs))
    try:
        await asyncio.sleep(4)
        storm.take_copies()
        while now() < end:
            await getattr(storm, rng.choice(EPISODES))()
            if exited := [n for n in cluster.stores + cluster.aggregators if not n.running]:
                raise Broken(f"{exited} exited")
            await storm.settle(storm.closes or rng.random() < 0.2)
        await storm.settle(True)
    except Broken as broken:
        say(await cluster.run("nodes", "list", check=False))
        return str(broken)
    finally:
        [task.cancel() for task in tasks]
        print(
            "COUNTS",
            json.dumps(storm.counts | storm.longest | Counter(versions=len(storm.names))),
            flush=True,
        )


if __name__ == "__main__":
    rig.main(case, SECONDS + 1200)
