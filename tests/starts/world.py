"""A simulated cluster with a client that never rests, an operator, and the checks of safety and progress."""

import asyncio
import contextlib
import random
import re
import secrets
import time
from unittest import mock

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import connect, membership, outage
from layerfold.storage.client.health import health
from layerfold.storage.interfaces import Transaction
from layerfold.support import logs
from tests.simulation.loop import PROCESS, VirtualLoop
from tests.starts import files, hosts
from tests.starts.network import Network, Program

PROGRESS_S = 60.0
"""From the last fault to a confirmed write."""
WHOLE_S = 120.0
"""From the last fault until every node is ready, and votes."""
CALM_S = 60.0
"""By then a silent node's vote is gone, and the others can start without it."""
_COUNTER = "counter"


class Stall(AssertionError):
    pass


class Loss(AssertionError):
    pass


class _Loop(VirtualLoop):
    call_soon_threadsafe = VirtualLoop.call_soon


def simulate(history, seed=0, size=3, **settings):
    """Run `history(world)` on a cluster that has been founded, and return the lines of what happened."""

    async def main(rng, note):
        async with World(rng, note, size, settings) as world:
            await history(world)

    return with_stand_ins(main, seed)


def with_stand_ins(main, seed):
    rng, lines = random.Random(seed), []
    loop, chance = _Loop(rng), random.getstate()

    def note(words):
        lines.append(f"{loop.time():9.2f} {words}")

    def note_event(_, event, *__, **fields):
        fields.pop("node", None)
        note(f"{PROCESS.get().host} {event} {' '.join(map(str, fields.values()))}")

    stand_ins = hosts.STAND_INS | {
        time: {"monotonic": loop.time, "time": lambda: 1.8e9 + loop.time()},
        secrets: {"token_hex": lambda count: rng.randbytes(count).hex()},
        logs: {"event": note_event},
    }
    with contextlib.ExitStack() as stack:
        stack.callback(random.setstate, chance)
        random.seed(seed)
        for owner, replaced in stand_ins.items():
            stack.enter_context(mock.patch.multiple(owner, **replaced))
        try:
            loop.run(main(rng, note))
        except Exception as error:
            error.add_note("\n".join([f"seed {seed}:", *lines]))
            raise
    return lines


class World:
    def __init__(self, rng, note, size, settings):
        self.rng, self.note, self._settings = rng, note, settings
        self.network, names = Network(rng), [f"s{number}" for number in range(size)]
        self.hosts = [hosts.Host(self.network, rng, name, names, **settings) for name in names]
        self._client = Program(self.network, "client")
        self._count = 0
        self._written_s = 0.0
        """When the last write began that has been confirmed."""

    async def __aenter__(self):
        self._client.start(self._keep_counting())
        await self.heal()
        return self

    async def __aexit__(self, kind, *_):
        self.note("the end")

    def _connect(self):
        return connect(host.settings.url for host in self.hosts)

    async def _keep_counting(self):
        """Each write rests on the one before, so a lost write shows at the next read."""
        async with self._connect() as cluster:
            while True:
                began_s = time.monotonic()
                with contextlib.suppress(Unavailable):
                    seen = await cluster.ledger.read(_COUNTER, records.RESCUE, records.STORAGE)
                    if records.RESCUE in seen.entries:
                        raise Loss("the ledger was rescued, though most disks were sound")
                    if (count := seen.decoded(_COUNTER, int) or 0) < self._count:
                        raise Loss(f"write {self._count} was confirmed, and the ledger is back at {count}")
                    self._count = count
                    if storage := seen.decoded(records.STORAGE, records.StorageMap):
                        cluster.peers.use(storage)
                        guards = {_COUNTER: seen.revision_of(_COUNTER)}
                        write = Transaction("count", guards, {_COUNTER: b"%d" % (count + 1)})
                        if await cluster.ledger.write(write):
                            self._count, self._written_s = count + 1, began_s
                await asyncio.sleep(self.rng.expovariate(1.0))

    # What can be seen from outside every process.

    @property
    def leader(self):
        leading = [host for host in self.hosts if host.raft and host.raft.leads]
        return max(leading, key=lambda host: host.raft.term, default=None)

    @property
    def followers(self):
        return [host for host in self.hosts if host is not self.leader]

    @property
    def voters(self):
        """By the leader's log."""
        members = self.leader.raft.applied.members.values() if self.leader else ()
        return [host for host in self.hosts if any(m.host == host.name and not m.is_learner for m in members)]

    # Checks.

    async def comes(self, condition, within_s, every_s=0.1):
        deadline_s = time.monotonic() + within_s
        while not condition() and time.monotonic() < deadline_s:
            await asyncio.sleep(every_s)
        return bool(condition())

    async def require(self, what, condition, within_s=PROGRESS_S, every_s=0.1):
        if not await self.comes(condition, within_s, every_s):
            said = (f"{host.name}: {host.info.detail if host.info else 'down'}" for host in self.hosts)
            raise Stall(f"not in {within_s:g} s: {what}. {'; '.join(said)}")

    def _has_written_since_now(self):
        now_s = time.monotonic()
        return lambda: self._written_s > now_s

    async def serves(self):
        return await self.comes(self._has_written_since_now(), PROGRESS_S)

    async def require_service(self):
        await self.require("a write", self._has_written_since_now())

    async def heal(self):
        self.note("all faults end")
        self.network.cuts.clear()
        for host in self.hosts:
            host.thaw()
            host.start()
        await self.require_service()
        await self.require(
            "every node is ready, and votes",
            lambda: self.voters == self.hosts and all(host.is_ready for host in self.hosts),
            WHOLE_S - PROGRESS_S,
        )

    # Faults that take more than one host's method.

    def cut_the_power(self, of, images=None):
        """They start again at once, some on another disk."""
        self.note(f"power cut: {' '.join(host.name for host in of)}")
        for host in of:
            host.kill()
        for host, image in (images or {}).items():
            self.note(f"{host.name} gets an {'old' if image.memory else 'empty'} disk")
            host.volume = files.Volume(image)
        for host in of:
            host.start()

    # The operator.

    async def command(self, function, *arguments):
        async def run():
            async with self._connect() as cluster:
                try:
                    return await function(cluster, *arguments), None
                except LayerfoldError as error:
                    return None, error

        result, error = await Program(self.network, "operator").start(run())
        if error:
            raise error
        return result

    async def require_success(self, function, *arguments):
        try:
            await self.command(function, *arguments)
        except LayerfoldError as error:
            raise Stall(f"{function.__name__} failed: {error}") from None

    async def follow_the_advice(self):
        """Run the `declare-lost` that `status` names. Return those nodes' names."""
        advice = outage.no_ledger(await self.command(lambda cluster: health(cluster.peers)))
        self.note(f"status: {advice}")
        if not (named := re.search(r"`layerfold nodes declare-lost ([^`]*)`", advice)):
            raise Stall(f"status names no remedy: {advice}")
        await self.require_success(membership.declare_lost, named[1].split())
        return named[1].split()

    def newcomer(self, instead_of=None):
        name = f"s{1 + max(int(host.name[1:]) for host in self.hosts)}"
        self.hosts[:] = [host for host in self.hosts if host is not instead_of]
        names = [*(host.name for host in self.hosts), name]
        self.hosts.append(host := hosts.Host(self.network, self.rng, name, names, **self._settings))
        host.start()
        return host
