"""`storm.py` with episodes that aim at empty starts, restarts in place, cut logs and returning members.

python journal/experiments/ledger_storm/starts.py SEED SECONDS [EPISODE,...] [--keep]
"""

import asyncio
import os
import signal

import rig
import storm
from rig import say
from storm import rng

WAYS = ["freeze", "freeze_etcd", "freeze_node", "kill", "cut", "empty", "empty", "old", "hang", "link"]


async def appears(node, limit_s=40):
    for _ in range(limit_s * 200):
        if any(node.disk.glob("etcd/member/wal/*.wal")):
            return
        await asyncio.sleep(0.005)


class Starts(storm.Storm):
    def minority(self):
        return rng.sample(self.c.storage, (len(self.c.storage) - 1) // 2)

    async def renew(self, delay_s):
        await asyncio.sleep(delay_s)
        say("new authority")
        self.counts["authorities"] += 1
        self.c.new_authority()

    async def authority(self):
        say(f"== authority: {self.c.storage}")
        jobs = [
            self.fault(n, rng.choice(WAYS), rng.uniform(0, 5), rng.choice([0, 3, 15]))
            for n in self.minority()
        ]
        await asyncio.gather(*jobs, *(self.renew(rng.uniform(0, 8)) for _ in range(rng.choice([1, 1, 2]))))
        await asyncio.sleep(7)

    async def change_and_authority(self):
        await asyncio.gather(self.change(), self.renew(rng.uniform(4, 12)))
        await asyncio.sleep(7)

    async def broken_join(self):
        """Something fails just after an empty member got the head of its log."""
        c, node = self.c, rng.choice(self.c.storage)
        is_outage = rng.random() < 0.4
        what = rng.choice(["self", "etcd", "all", "all", "other", "freeze", "authority"])
        say(f"== broken join of {node}, outage {is_outage}, then {what}: {c.storage}")
        self.counts["joins"] += 1
        await node.lose_disk()
        if is_outage:
            await self.full_stop(c.stores, 0)
        node.start()
        await appears(node)
        await asyncio.sleep(rng.choice([0, 0.05, 0.15, 0.3, 0.6]))
        node.snapshot()
        self.copies[node] = rig.now()
        other = rng.choice([n for n in c.storage if n is not node])
        if what == "etcd":
            node.signal(signal.SIGKILL, slice(1, None))
        elif what == "all":
            await self.full_stop(c.stores, 0)
        elif what == "authority":
            await self.renew(0)
            await asyncio.sleep(7)
        elif what == "freeze":
            other.signal(signal.SIGSTOP)
            await asyncio.sleep(8)
            other.signal(signal.SIGCONT)
        else:
            await (victim := node if what == "self" else other).kill()
            victim.start()

    async def cut_log(self):
        c, victims = self.c, self.minority()
        how = rng.choice(["alone", "all", "running"])
        say(f"== cut logs of {victims}, {how}: {c.storage}")
        self.counts["cut logs"] += 1
        await asyncio.gather(*(n.kill() for n in {"alone": victims, "all": c.stores, "running": []}[how]))
        for node in victims:
            path = max(node.disk.glob("etcd/member/wal/*.wal"))
            used = len(path.read_bytes().rstrip(b"\0"))
            size = max(0, rng.choice([used - rng.randrange(1, 40), used - rng.randrange(9000), 30, 70]))
            say(node, used, "->", size)
            os.truncate(path, size)
        if how == "running":
            await self.renew(0)
            await asyncio.sleep(8)
        for node in c.stores:
            node.start()

    async def returns(self):
        """A node is retired, and comes back with its last disk or an older one."""
        c, node = self.c, rng.choice(self.c.storage)
        is_dead, is_old, is_outage = (rng.random() < 0.5 for _ in range(3))
        say(f"== {node} returns, dead {is_dead}, old {is_old}, outage {is_outage}: {c.storage}")
        self.counts["returns"] += 1
        self.take_copies()
        await asyncio.sleep(2)
        if is_dead:
            await node.kill()
        if len(c.storage) == 3:
            new = self.newcomer("storage")
            c.storage.append(new)
            c.write_settings([new])
            new.start()
            await rig.until(30, lambda: self.answers(new), "newcomer")
            await self.must("nodes", "replace", node.name, new.name, new.url, "--wait=60")
        else:
            await self.must("nodes", "retire", node.name, "--wait=60")
        c.storage.remove(node)
        c.write_settings()
        await asyncio.sleep(2)
        await (node.lose_disk(True) if is_old else node.kill())
        other = rng.choice(c.storage)
        await asyncio.gather(*(n.kill() for n in (c.storage if is_outage else [other])))
        await other.lose_disk(other in self.copies and rng.random() < 0.6)
        node.start()
        other.start()
        await asyncio.sleep(rng.choice([0, 6]))
        for one in c.stores:
            one.start()
        await self.settle(True)
        if rng.random() < 0.3:
            return await node.lose_disk()
        await self.must("nodes", "add", node.name, node.url, "--wait=60")
        c.storage.append(node)
        c.write_settings()


if not storm.WORDS[2:]:
    storm.EPISODES[:] = [*["authority", "broken_join", "cut_log"] * 2, "returns", "change_and_authority"]
storm.Storm = Starts
rig.main(storm.case, storm.SECONDS + 1200)
