"""Seeded storms of faults on three to seven voters, with the checks of `world.py` after each.

`python -m tests.starts.storm FIRST LAST` runs those seeds, and with one seed it prints all that happened.
"""

import asyncio
import os
import random
import sys
from concurrent.futures import ProcessPoolExecutor

from layerfold.storage.client.ledger import REVOUCH_S
from layerfold.storage.messages import majority
from tests.starts import files
from tests.starts.network import CLIENT_PORT, NODE_PORT, PEER_PORT, PORTS
from tests.starts.world import CALM_S, Loss, Stall, simulate

SIZES = 3, 3, 3, 4, 4, 5, 6, 7
EPISODES = 2


def play(seed):
    return simulate(lambda world: Storm(world).run(), seed, random.Random(seed).choice(SIZES))


class Storm:
    def __init__(self, world):
        self._world, self._rng, self._hosts = world, world.rng, world.hosts
        self._images = {host: [files.Image()] for host in world.hosts}
        self._lost = set()
        """Hosts whose disks count as lost, until the next time that all are ready."""
        self._may_lose = len(world.hosts) - majority(len(world.hosts))

    async def run(self):
        for _ in range(EPISODES):
            await self._rng.choice(
                [self._passing_faults, self._beside_a_lasting_fault, self._beside_a_lasting_cut]
            )()
            await self._world.heal()
            self._lost.clear()

    async def _passing_faults(self):
        for _ in range(self._rng.randint(2, 9)):
            await self._pause()
            host = self._rng.choice(self._hosts)
            faults = self._silence, self._silence, self._restart, self._mend, self._mend, self._cut_a_link
            self._rng.choice([*faults, self._kill_etcd, self._cut_the_power])(host)
        await self._pause()

    async def _beside_a_lasting_fault(self):
        """A voter that fell silent too lately for a suspension may have to be declared lost. No other may."""
        world, silent = self._world, self._rng.choice(self._hosts)
        self._silence(silent)
        rest = [host for host in self._hosts if host is not silent]
        if self._rng.random() < 0.3:
            await self._pause()
            world.cut_the_power(self._some(rest))
            await asyncio.sleep(REVOUCH_S)  # Until then the client may still believe a frozen node's etcd.
            if not await world.serves():
                await world.follow_the_advice()
                self._lost.add(silent)
        await world.require_service()
        await asyncio.sleep(CALM_S)
        for _ in range(self._rng.randint(1, 2)):
            stopped = self._some(rest)
            world.cut_the_power(stopped, self._other_disks(stopped))
            await world.require_service()
            await world.require("the rest are ready", lambda: all(host.is_ready for host in rest))

    async def _beside_a_lasting_cut(self):
        world = self._world
        self._cut_a_link(self._rng.choice(self._hosts))
        for _ in range(self._rng.randint(1, 2)):
            await self._pause()
            stopped = self._some(self._hosts)
            if self._rng.random() < 0.3:
                world.note(f"SIGTERM: {' '.join(host.name for host in stopped)}")
                await asyncio.gather(*(host.stop() for host in stopped))
            world.cut_the_power(stopped)
            await asyncio.sleep(REVOUCH_S)
            await world.require_service()

    async def _pause(self):
        """For a while, or until just after some node's next step, or the next change of members."""
        for host in self._hosts:
            if self._rng.random() < 0.3:
                self._images[host].append(host.volume.image())
        sign = self._rng.choice([None, self._reports, self._changes])
        if sign:
            before = sign()
            await self._world.comes(lambda: sign() != before, 30, 0.01)
        await asyncio.sleep(self._rng.expovariate(30) if sign else self._rng.choice([0.3, 2, 10, 40]))

    def _reports(self):
        return [host.node and host.node.state and host.node.state.report for host in self._hosts]

    def _changes(self):
        return max(
            len(host.raft.entries[-1].changes) if host.raft and host.raft.entries else 0
            for host in self._hosts
        )

    def _some(self, hosts):
        return self._rng.sample(hosts, self._rng.choice([1, len(hosts), self._rng.randint(1, len(hosts))]))

    def _other_disks(self, stopped):
        images = {}
        for host in stopped:
            if self._rng.random() < 0.4 and len(self._lost | {host}) <= self._may_lose:
                self._lost.add(host)
                images[host] = self._rng.choice(self._images[host])
        return images

    def _silence(self, host):
        how = self._rng.choice(["killed", "dark", "cut off", "frozen", "frozen node", "frozen etcd"])
        self._world.note(f"{host.name}: {how}")
        if how in ("killed", "dark"):
            host.kill()
        if how in ("dark", "cut off"):
            for other in {"client", "operator", *(one.name for one in self._hosts)} - {host.name}:
                self._world.network.cut(host.name, other)
        if how.startswith("frozen"):
            host.freeze(node=how != "frozen etcd", etcd=how != "frozen node")

    def _mend(self, _):
        self._world.note("all is mended")
        self._world.network.cuts.clear()
        for host in self._hosts:
            host.thaw()
            host.start()

    def _restart(self, host):
        self._world.cut_the_power([host], self._other_disks([host]))

    def _cut_the_power(self, _):
        self._world.cut_the_power(stopped := self._some(self._hosts), self._other_disks(stopped))

    def _kill_etcd(self, host):
        self._world.note(f"{host.name}: etcd killed")
        if host.etcd:
            host.etcd.kill()

    def _cut_a_link(self, host):
        other = self._rng.choice([one for one in self._hosts if one is not host])
        ports = self._rng.choice([PORTS, [NODE_PORT], [CLIENT_PORT], [PEER_PORT]])
        self._world.note(f"{host.name} and {other.name}: cut on {ports}")
        self._world.network.cut(host.name, other.name, ports)


def _verdict(seed):
    try:
        play(seed)
    except (Loss, Stall) as error:
        return f"{seed} {type(error).__name__}: {error}"
    return ""


if __name__ == "__main__":
    first, *last = map(int, sys.argv[1:])
    if not last:
        sys.exit(print("\n".join(play(first))))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        failed = [print(line, flush=True) for line in pool.map(_verdict, range(first, last[0] + 1)) if line]
    print(f"{len(failed)} of {last[0] - first + 1} seeds failed")
    sys.exit(bool(failed))
