"""One aggregator's way to storage: the `Ledger` and `Blobs` interfaces, with random faults and set traps."""

import asyncio
import contextvars
import dataclasses
from collections import Counter

from layerfold.errors import Lost, Missing, Unavailable
from layerfold.protocol import names, records
from layerfold.protocol.operator import NodeHealth
from layerfold.support.sharing import shielded
from tests.simulation.loop import watched


@dataclasses.dataclass
class Weather:
    """The chance of each fault, for each call."""

    slow: float = 0.0
    lost: float = 0.0
    reply_lost: float = 0.0
    late: float = 0.0
    """The caller is told that it failed, and it lands much later."""
    resent: float = 0.0
    """Two copies arrive, and the caller hears about one."""
    ignored_guard: tuple[str, str] | None = None
    """A transaction's label and a key prefix: a planted bug, which the checks must find."""
    fired: Counter = dataclasses.field(default_factory=Counter)


class Trap:
    """Catches one call. `how` is "before" or "after" its effect, "late" or "reply_lost"."""

    def __init__(self, label, how, matches):
        self.label, self.how, self.matches = label, how, matches
        self.sprung, self._released, self._done = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self.result = None

    async def release(self):
        """Let the call go on, and return what its effect gave."""
        self._released.set()
        await self._done.wait()
        return self.result

    async def _apply(self, effect):
        self.sprung.set()
        if self.how in ("before", "late"):
            await self._released.wait()
        try:
            self.result = effect()
        finally:
            self._done.set()
        if self.how == "after":
            await self._released.wait()
        return self.result


class Link:
    def __init__(self, storage, weather):
        self._storage, self._weather, self._rng = storage, weather, storage.rng
        self._traps = []
        self.calls = Counter()
        self.refuses = lambda label: False
        """Which calls fail at once: a partition, whole or partial."""

    def trap(self, label, how="before", matches=lambda subject: True):
        """`label` is a transaction's, or "read", "put", "get" or "delete"."""
        self._traps.append(Trap(label, how, matches))
        return self._traps[-1]

    def disarm(self, trap):
        """False if it has caught something."""
        return trap in self._traps and not self._traps.remove(trap)

    def _strikes(self, fault):
        if (chance := getattr(self._weather, fault)) and self._rng.random() < chance:
            self._weather.fired[fault] += 1
            return True
        return False

    def _delay_s(self):
        return self._rng.uniform(0, self._rng.choice([0.3, 4.0]) if self._strikes("slow") else 0.01)

    def _later(self, delay_s, effect):
        arrived = asyncio.get_running_loop().create_future()

        def arrive():
            result = effect()
            if not arrived.done():
                arrived.set_result(result)

        asyncio.get_running_loop().call_later(delay_s, arrive, context=contextvars.Context())
        return arrived

    def _much_later_s(self):
        return self._rng.uniform(0, self._rng.choice([0.5, 3.0, 20.0]))

    async def _call(self, label, subject, effect, writes=True):
        self.calls[label] += 1
        for trap in self._traps:
            if trap.label == label and trap.matches(subject):
                self._traps.remove(trap)
                # It goes on when its sender is cancelled, paused or dead.
                applied = shielded(watched(trap._apply(effect), contextvars.Context()))
                if trap.how in ("before", "after"):
                    return await applied
                return await self._fail(label)
        if self.refuses(label) or self._strikes("lost"):
            return await self._fail(label)
        if writes and self._strikes("late"):
            self._later(self._much_later_s(), effect)
            return await self._fail(label)
        if writes and self._strikes("resent"):
            self._later(self._rng.choice([0.0, self._much_later_s()]), effect)
        result = await self._later(self._delay_s(), effect)
        if self._strikes("reply_lost"):
            return await self._fail(label)
        await asyncio.sleep(self._delay_s())
        return result

    async def _fail(self, label):
        await asyncio.sleep(0.01 + self._delay_s())
        raise Unavailable(f"no answer to the {label}")

    async def read(self, *keys, after=None):
        """With a beat or nothing before it, it is a read. With more, it goes by that transaction's label."""
        ledger, snapshots = self._storage.ledger, []

        def effect():
            applied = after and self._apply(after, rides=True)
            snapshots.append(ledger.read(*keys)._replace(applied=bool(applied)))
            return snapshots[-1] if is_read else applied or None

        is_read = after is None or after.label in ("beat", "read")
        if is_read:
            return await self._call("read", keys, effect, writes=bool(after and after.puts))
        revision = await self._call(after.label, after, effect)
        return next(one for one in reversed(snapshots) if one.applied == bool(revision))

    async def write(self, transaction):
        return await self._call(transaction.label, transaction, lambda: self._apply(transaction))

    def _apply(self, transaction, rides=False):
        label, prefix = self._weather.ignored_guard or (None, "")
        if transaction.label == label:
            guards = {key: value for key, value in transaction.guards.items() if not key.startswith(prefix)}
            transaction = dataclasses.replace(transaction, guards=guards)
        if rides and self.refuses("beat"):
            puts = {key: value for key, value in transaction.puts.items() if not key.startswith(records.BEAT)}
            transaction = dataclasses.replace(transaction, puts=puts)
        return transaction.label == "read" or self._storage.ledger.write(transaction)

    def use(self, storage):
        assert storage == self._storage.map

    async def put(self, blobs, storage):
        copies = {name: bytes(data) for name, data in blobs.items()}
        assert all(names.matches(name, data) for name, data in copies.items()), (
            "a blob changed under its name"
        )
        if not await self._call("put", list(copies), lambda: self._storage.put(copies)):
            raise Unavailable("no majority of storage nodes")

    def unproven_s(self):
        return float("inf")

    async def health(self):
        answers = (node.up and not self.refuses("health") for node in self._storage.nodes)
        well = NodeHealth("", "", True, "", newest_format=records.LEDGER_FORMAT)
        return [well if is_up else NodeHealth("", "", False, "", fault="down") for is_up in answers]

    async def short_of_copies(self, listed, storage):
        def short():
            census = self._storage.census(listed)
            return [name for name in listed if not census.is_durable(name)]

        return await self._call("held", listed, short, writes=False)

    async def get(self, name, may_not_exist=False):
        data = await self._call("get", name, lambda: self._storage.find(name), writes=False)
        if data is None:
            raise (Lost if all(node.up for node in self._storage.nodes) else Missing)(
                f"no storage node gave {name}"
            )
        return data

    async def delete(self, doomed):
        def remove():
            for node in self._storage.nodes:
                self._storage.remove(node, doomed)

        try:
            await self._call("delete", doomed, remove)
        except Unavailable:
            return
