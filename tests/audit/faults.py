"""Two series of faults that overlap: one for storage nodes and one for aggregators.

Each fault heals before the next of its series, so no more than a minority of disks is ever in doubt.
A fault that leaves an aggregator and a majority is held until two versions have been published around it.
"""

import asyncio
import contextlib
import os
import signal

from tests.audit.cluster import OWN_DISK_BYTES

STALL_S = 90
CHANGE_TRIES = 10
# Blobs leave the last 256 MiB to etcd.
ROOM_FOR_ETCD_BYTES = 200 * 2**20
# Each is the faults of storage nodes, and those of aggregators.
SHORT_SERIES = (
    ["pause_minority", "cut_minority", "empty_disks", "old_disk_in_outage", "restart_all"],
    ["kill_aggregator", "pause_aggregator", "cut_aggregator", "drain_aggregator", "bounce_aggregators"],
)
LONG_SERIES = (
    [
        *SHORT_SERIES[0],
        *["kill_minority", "old_disks", "kill_etcd", "stop_storage", "pause_majority", "stutter_storage"],
        *["cut_one_way", "cut_everything", "cut_one_link", "cut_bandwidth"],
        *["restart_all_on_bad_disks", "empty_disks_in_turn", "rot_sums"],
        *["lose_at_a_receipt", "lose_the_others", "lose_the_punctual"],
    ],
    [
        *SHORT_SERIES[1],
        *[
            "stutter_aggregators",
            "cut_from_blobs",
            "cut_peers",
            "kill_in_close",
            "freeze_in_close",
            "cut_peers_in_close",
        ],
    ],
)


class Stall(Exception):
    pass


async def ended(task):
    return (await asyncio.wait([task], timeout=0.2))[0]


class Faults:
    def __init__(self, cluster, phones, record, rng):
        self.cluster, self.phones, self.record, self.rng = cluster, phones, record, rng
        self.in_outage = False

    def some(self, nodes, count):
        return [nodes[i] for i in self.rng.permutation(len(nodes))[:count]]

    def minority(self, sparing=()):
        """The largest of each kind. Where the ledger has its own nodes, both kinds fail together."""
        kinds = self.cluster.storage, self.cluster.ledger
        chosen = (
            self.some([n for n in kind if n not in sparing], (len(kind) - 1) // 2) for kind in kinds if kind
        )
        return self.note([node for nodes in chosen for node in nodes])

    def note(self, nodes):
        self.record.add("victims", hosts=[node.host for node in nodes])
        return nodes

    async def until(self, what, condition, pause_s=0.2, stall_s=STALL_S):
        """Time in an outage does not count toward a stall."""
        since = self.record.now()
        while not await condition():
            if failed := self.cluster.failed():
                raise Stall(f"{failed} exited with an error")
            if self.in_outage:
                since = self.record.now()
            if self.record.now() - since > stall_s:
                raise Stall(f"waited {stall_s} s for {what}")
            await asyncio.sleep(pause_s)

    async def progress(self, versions=2):
        # One version may have been on its way already.
        goal = self.phones.latest + versions

        async def published():
            return self.phones.latest >= goal

        await self.until(f"version {goal}", published)

    async def mid_round(self):
        async def acknowledged():
            return self.phones.newest_receipt_round > self.phones.latest

        await self.until("a receipt in an unpublished round", acknowledged)

    async def at_a_receipt(self):
        """Returns as a phone reads a new receipt."""
        self.phones.fresh_receipt.clear()
        receipt = asyncio.ensure_future(self.phones.fresh_receipt.wait())
        await self.until("a new receipt", lambda: ended(receipt), pause_s=0)

    async def in_close(self):
        """Returns an aggregator, often the leader, within milliseconds of `closing` or `sealed`."""
        step = b'"event": "%s"' % self.phones.pick([b"closing", b"sealed"])
        with contextlib.ExitStack() as stack:
            logs = {node: stack.enter_context(node.log.open("rb")) for node in self.cluster.aggregators}
            leaders = []
            for log in logs.values():
                log.seek(0, os.SEEK_END)

            async def logged():
                leaders.extend(node for node, log in logs.items() if step in log.read())
                return leaders

            await self.until("a close", logged, pause_s=0.003)
        return self.note([self.phones.pick([*leaders, *self.cluster.aggregators])])

    async def ready(self, nodes):
        await self.until(f"/readyz of {[node.host for node in nodes]}", lambda: self.cluster.ready(nodes))

    async def outage(self):
        self.in_outage = True
        await asyncio.sleep(self.rng.uniform(2, 6))
        self.in_outage = False

    async def kill(self, nodes, disk=None):
        await asyncio.gather(*(node.kill() for node in nodes))
        for node in nodes if disk else []:
            node.swap_disk(disk)

    def start(self, nodes):
        for node in nodes:
            node.start()

    async def terminate(self, node):
        process = node.process
        process.terminate()

        async def stopped():
            return process.poll() is not None

        await self.until(f"{node.host} to stop on SIGTERM", stopped)

    @contextlib.contextmanager
    def paused(self, nodes):
        start = self.record.now()
        for node in nodes:
            node.signal(signal.SIGSTOP)
        yield
        for node in nodes:
            node.signal(signal.SIGCONT)
        self.record.add("frozen", start=start, servers=[node.url for node in nodes])

    async def run(self, names, until_s, of_storage, first=(), each_once=True):
        """The faults in a random order, and then more of them until the time is up."""
        names = [name for name in names if self.cluster.namespaces or not name.startswith("cut_")]
        due, waiting = list(first), self.some(names, len(names))
        while due or (waiting and each_once) or self.record.now() < until_s:
            name = due.pop(0) if due else waiting.pop() if waiting else self.phones.pick(names)
            await asyncio.sleep(self.rng.uniform(0, 1.5))
            self.record.add("fault", name=name)
            await getattr(self, name)()
            self.record.add("healed", name=name)
            await self.ready(self.cluster.stores if of_storage else self.cluster.aggregators)
            if of_storage and self.rng.random() < 0.3:
                self.phones.pick(self.cluster.stores).copy_disk()

    def aggregator(self):
        return self.note(self.some(self.cluster.aggregators, 1))

    async def kill_aggregator(self):
        await self.kill(nodes := self.aggregator(), "empty")
        await self.progress()
        self.start(nodes)

    async def pause_aggregator(self):
        with self.paused(self.aggregator()):
            await self.progress()

    async def cut_aggregator(self):
        sides = self.some([self.aggregator(), self.cluster.stores], 2)
        with self.cluster.cut(*sides, both_ways=self.rng.random() < 0.5):
            await self.progress()

    async def cut_from_blobs(self):
        """Where the ledger has its own nodes, the aggregator is not fenced, and can store nothing."""
        with self.cluster.cut(self.aggregator(), self.cluster.storage):
            await self.progress(3)

    async def drain_aggregator(self):
        await self.terminate(node := self.aggregator()[0])
        node.start()

    async def bounce_aggregators(self):
        await self.kill(self.cluster.aggregators)
        self.start(self.cluster.aggregators)

    async def cut_peers(self):
        """Each aggregator still reaches storage, so none is fenced, and no live sum can be fetched."""
        with self.cluster.cut(self.cluster.aggregators, self.cluster.aggregators):
            await self.progress()

    async def kill_in_close(self):
        await self.kill(nodes := await self.in_close(), "empty")
        await self.progress(1)
        self.start(nodes)

    async def freeze_in_close(self):
        """It wakes with its live sums, before or after it was fenced."""
        with self.paused(await self.in_close()):
            await self.phones.pick(
                [lambda: self.progress(1), lambda: asyncio.sleep(self.rng.uniform(1, 4))]
            )()

    async def cut_peers_in_close(self):
        sides = self.some([await self.in_close(), self.cluster.aggregators], 2)
        with self.cluster.cut(*sides, both_ways=self.rng.random() < 0.5):
            await self.progress(1)

    async def kill_minority(self):
        await self.kill(nodes := self.minority())
        await self.progress()
        self.start(nodes)

    async def pause_minority(self):
        with self.paused(self.minority()):
            await self.progress()

    async def pause_majority(self):
        kind = self.phones.pick([self.cluster.storage, self.cluster.voters])
        with self.paused(self.note(self.some(kind, len(kind) // 2 + 1))):
            await self.outage()

    async def stutter(self, nodes):
        """Many pauses about as long as the servers' patience, so that some end in mid-commit."""
        for _ in range(8):
            with self.paused(self.note(self.some(nodes, 1))):
                await asyncio.sleep(self.rng.uniform(0.1, 3) * self.phones.pick([0.3, 1]))
            await asyncio.sleep(self.rng.uniform(0, 0.5))

    async def stutter_storage(self):
        await self.stutter(self.cluster.stores)

    async def stutter_aggregators(self):
        await self.stutter(self.cluster.aggregators)

    async def kill_etcd(self):
        for node in self.minority():
            node.signal(signal.SIGKILL, children_only=True)
        await self.progress()

    async def stop_storage(self):
        await self.terminate(node := self.minority()[0])
        node.start()

    async def empty_disks(self, nodes=None):
        await self.kill(nodes := nodes or self.minority(), "empty")
        self.start(nodes)

    async def empty_disks_in_turn(self):
        """Every original disk is lost, each group as soon as the last one's nodes are ready."""
        nodes, step = self.cluster.storage, max(1, len(self.cluster.storage) // 3)
        for first in range(0, len(nodes), step):
            await self.empty_disks(nodes[first : first + step])
            await self.ready(self.cluster.stores)

    async def strike(self, nodes, disk):
        await self.at_a_receipt()
        await self.destroy(nodes, disk)

    async def destroy(self, nodes, disk):
        """These disks go in one instant, with all that the aggregators hold."""
        for node in self.cluster.aggregators + nodes:
            node.signal(signal.SIGSTOP)
        await self.kill(self.cluster.aggregators + nodes)
        for node in nodes:
            node.swap_disk(disk)
        self.start(self.cluster.aggregators)

    async def lose_at_a_receipt(self):
        await self.strike(nodes := self.minority(), self.phones.pick(["old", "empty"]))
        await self.progress()
        self.start(nodes)

    async def lose_the_others(self):
        """A receipt given while some nodes are down outlives a minority of the rest, once those are back."""
        down = self.minority()
        await self.kill(down := self.some(down, self.phones.pick([1, len(down)])))
        await self.progress(1)
        await self.strike(lost := self.minority(sparing=down), self.phones.pick(["old", "empty"]))
        # A ledger that has lost its majority waits for every member.
        self.start(down + [node for node in lost if node in self.cluster.voters])
        await self.progress()
        self.start(lost)

    async def lose_the_punctual(self):
        """The same for the first receipts after nodes go silent, when writers have yet to give up on them."""
        silent = [node for node in self.minority() if node in self.cluster.storage]
        with self.paused(silent := self.some(silent, self.phones.pick([1, len(silent)]))):
            await asyncio.sleep(self.rng.uniform(0.2, 1.5))
            await self.strike(lost := self.minority(sparing=silent), "empty")
            await self.kill(silent)  # or they would yet store the pieces in their sockets
        self.start(silent + [node for node in lost if node in self.cluster.voters])
        await self.progress()
        self.start(lost)

    async def change(self, *words, losing):
        """Runs a change of the nodes, again if it fails, and loses disks while it runs."""

        async def insist():
            for _ in range(CHANGE_TRIES):
                start = self.record.now()
                output = await self.cluster.command("nodes", *words, "--wait", "60", check=False)
                self.record.add("change", start=start, words=words, errors=self.cluster.last_error)
                if output is not None:
                    return
                await asyncio.sleep(2)
            raise Stall(f"nodes {words[0]} kept failing: {self.cluster.last_error}")

        def logged_bytes():
            return sum(node.log.stat().st_size for node in self.cluster.all_ever if node.role == "storage")

        async def has_begun():
            return running.done() or logged_bytes() > before

        running, before = asyncio.ensure_future(insist()), logged_bytes()
        await self.until(f"nodes {words[0]} to begin", has_begun, pause_s=0.02)
        await asyncio.sleep(self.rng.uniform(0, 1) ** 2 * len(words) / 3)
        self.record.add("lost_in_change", while_running=not running.done())
        await self.destroy(self.note(losing), "empty")
        self.start(losing)
        await self.until(f"nodes {words[0]}", lambda: ended(running), stall_s=2 * STALL_S)
        running.result()

    async def settle(self):
        """A disk from before a change of the nodes may not be put back."""
        await self.ready(self.cluster.stores)
        for node in self.cluster.stores:
            node.copy_disk()

    async def install(self, kind, count):
        nodes = (await self.cluster.install(**{kind: count}))[kind]

        async def listening():
            return None not in [await self.cluster.get(node, "/healthz") for node in nodes]

        await self.until("the new nodes' /healthz", listening)
        return nodes

    async def erase(self, node):
        await self.kill([node], "empty")
        await self.cluster.certs("--forget", node.host)

    async def add_and_retire(self):
        cluster, losing = self.cluster, self.minority()
        (new,) = await self.install("storage", 1)
        await self.change("add", new.host, new.url, losing=losing)
        cluster.storage.append(new)
        await self.ready(cluster.stores)
        cluster.storage.remove(old := self.phones.pick(cluster.storage))
        await self.change("retire", old.host, losing=self.minority())
        await self.erase(old)
        await self.settle()

    async def move_ledger(self):
        """By the manual's steps, with a minority lost in each."""
        cluster, new = self.cluster, await self.install("ledger", 5)
        for node in (spare := cluster.storage[6:]):
            cluster.storage.remove(node)
            await self.change("retire", node.host, losing=self.minority())
            await self.ready(cluster.stores)
        losing = self.phones.pick([self.minority(), self.some(new[:4], 1)])
        await self.change("move-ledger", *(f"{node.host}={node.url}" for node in new[:4]), losing=losing)
        cluster.ledger = new[:4]
        for node in (new[4], *spare):
            await self.ready(cluster.stores)
            await self.change("add", node.host, node.url, losing=self.minority())
            (cluster.storage if node in spare else cluster.ledger).append(node)
        await self.settle()

    async def replace_a_ledger_node(self):
        cluster = self.cluster
        await self.kill([old := self.phones.pick(cluster.ledger)])
        cluster.ledger.remove(old)
        (new,) = await self.install("ledger", 1)
        losing = [node for node in self.minority() if node in cluster.storage]
        await self.change("replace", old.host, new.host, new.url, losing=losing)
        cluster.ledger.append(new)
        await self.erase(old)
        await self.settle()

    async def old_disks(self):
        await self.kill(nodes := self.minority(), "old")
        self.start(nodes)

    async def old_disk_in_outage(self):
        """For a while the only majority is of nodes that lag and one that has forgotten."""
        await self.kill(lagging := self.minority())
        await self.progress()
        await self.mid_round()
        forgetful, *current = self.note([node for node in self.cluster.stores if node not in lagging])
        await self.kill([forgetful, *current])
        forgetful.swap_disk("old")
        self.start([*lagging, forgetful])
        await self.outage()
        self.start(current)

    async def rot_sums(self):
        """A minority's sums go bad under their running nodes. They heal by being replaced."""
        nodes, goal = self.minority(), self.phones.latest + 2

        async def published():
            self.record.add("damaged", sums=sum(node.damage_sums(self.rng) for node in nodes))
            return self.phones.latest >= goal

        await self.until(f"version {goal}", published)
        await self.progress()

    @contextlib.contextmanager
    def filled(self, nodes, free_bytes):
        for node in nodes:
            node.leave_room(free_bytes)
        yield
        for node in nodes:
            node.leave_room(OWN_DISK_BYTES)

    async def fill_minority(self):
        with self.filled(self.minority(), ROOM_FOR_ETCD_BYTES):
            await self.progress()

    async def brim_minority(self):
        """Another program takes the last byte, so that etcd cannot write either."""
        with self.filled(self.minority(), 0):
            await self.progress()

    async def fill_majority(self):
        nodes = self.note(self.some(self.cluster.storage, len(self.cluster.storage) // 2 + 1))

        async def is_named():
            await self.cluster.command("status", check=False)
            return "can write" in self.cluster.last_words

        with self.filled(nodes, ROOM_FOR_ETCD_BYTES):
            self.in_outage = True
            try:
                async with asyncio.timeout(STALL_S):
                    await self.until("status to name the full disks", is_named)
            except TimeoutError:
                raise Stall(f"status never named the full disks: {self.cluster.last_words}") from None
            await self.outage()

    async def brim_everything(self):
        await self.mid_round()
        with self.filled(self.cluster.nodes, 0):
            await self.outage()

    async def lose_beside_the_full(self):
        """A node that cannot write is not one of the losses either."""
        full = [node for node in self.minority() if node in self.cluster.storage]
        with self.filled(full, self.phones.pick([0, ROOM_FOR_ETCD_BYTES])):
            await asyncio.sleep(self.rng.uniform(0, 1.5))
            await self.strike(lost := self.minority(sparing=full), "empty")
        self.start([node for node in lost if node in self.cluster.voters])
        await self.progress()
        self.start(lost)

    async def restart_all(self, disk=None):
        await self.mid_round()
        await self.kill(self.cluster.nodes)
        for node in self.minority() if disk else []:
            node.swap_disk(disk)
        self.start(self.some(self.cluster.nodes, len(self.cluster.nodes)))

    async def restart_all_on_bad_disks(self):
        await self.restart_all(self.phones.pick(["old", "empty"]))

    async def cut_minority(self):
        nodes = self.minority()
        with self.cluster.cut(nodes, [node for node in self.cluster.nodes if node not in nodes]):
            await self.progress()

    async def cut_one_way(self):
        with self.cluster.cut(*self.some([self.minority(), self.cluster.stores], 2), both_ways=False):
            await self.progress()

    async def cut_one_link(self):
        one, other = self.note(self.some(self.cluster.voters, 2))
        with self.cluster.cut([one], [other]):
            await self.progress()

    async def cut_bandwidth(self):
        """Sums still trickle in to a minority long after their sender has turned elsewhere."""
        with self.cluster.throttle(self.minority(), mbit_s=self.phones.pick([2, 20])):
            await self.progress()

    async def cut_everything(self):
        with self.cluster.cut(self.cluster.stores, self.cluster.stores):
            await self.outage()
