"""One seed's random run: phones and faults, then healing, and then everything must be decided and tidy.

Run many seeds with `python -m tests.simulation.storm FIRST COUNT`.
"""

import argparse
import asyncio
import json
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from msgspec.structs import replace

from layerfold.aggregator.fitness import Ailment
from layerfold.protocol import records
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.settings import Retention
from layerfold.storage.interfaces import under
from layerfold.support.sharing import wait_for_event
from tests.simulation.loop import watched
from tests.simulation.peers import LABELS, QUESTIONS
from tests.simulation.world import UNDECIDED, simulate

STORM_S = 30
HEAL_S = 90
MAKERS = ("acme", "bolt", "core")
STEPS = ("seats", "claim", "commit", "replay", "close", "seal", "final", "reduce", "publish", *QUESTIONS)
LINK_FAULTS = ("slow", "lost", "reply_lost", "late", "resent")


class Storm:
    def __init__(self, world, ignored_guard=None, private=False):
        self._private = private
        self.world, self.rng, self.counts = world, world.rng, world.weather.fired
        self._ignored_guard = ignored_guard
        self._phones, self._faults = [], []
        self._names = (f"p{number}" for number in range(10**9))

    async def run(self):
        world, rng = self.world, self.rng
        await self._start()
        world.log_chance = rng.choice([0, 0.7, 1])
        # Each seed has only some kinds of fault, so that the loud ones do not drown the quiet ones.
        for fault in LINK_FAULTS:
            setattr(world.weather, fault, rng.choice([0, 0, 0.01, 0.03, 0.15]))
        world.weather.ignored_guard = self._ignored_guard
        kinds = [self._crash, self._stop, self._pause, self._partition, self._wipe, self._jump, self._operate]
        loops = [self._every(rng.choice([0.2, 0.5]), self._phone, self._phones)]
        loops += [
            self._every(rng.choice([2, 6, 12]), kind, self._faults) for kind in kinds if rng.random() < 0.4
        ]
        loops.append(self._every(rng.choice([1, 6]), self._ambush, self._faults))
        await asyncio.gather(*loops)
        while self._faults:
            await self._faults.pop()
        for fault in LINK_FAULTS:
            setattr(world.weather, fault, 0)
        await self._check_recovery()
        landed = world.history.landed
        for server in world.servers:
            self.counts.update({f"asked_{label}": server.link.calls[label] for label in QUESTIONS})
        return self.counts + Counter(
            versions=landed["publish"],
            commits=landed["commit"],
            fenced=landed["fence"],
            replays=landed["replay"],
            seeds=1,
        )

    async def _start(self):
        rng = self.rng
        self.world.is_firewalled = rng.random() < 0.15
        await self.world.start(
            servers=rng.choice([1, 2, 2, 3, 4, 7]),
            storage_nodes=rng.choice([3, 3, 5, 5, 9, 15]),
            aggregator={
                "commit_interval_s": rng.choice([0, 0.1, 1.5]),
                "fence_after_s": rng.choice([1.0, 2.5]),
                "flush_s": rng.choice([0.1, 1.0, 5.0]),
                "bookkeepers": rng.choice([1, 1, 2, 3]),
                "give_up_s": rng.choice([3.0, 15.0]),
            },
            goal=rng.choice([1, 2, 4, 12]),
            quorum=rng.choice([1, 2, 3]),
            quorum_wait_s=rng.choice([0, 2]),
            deadline_s=rng.choice([2, 10]),
            phone_s=1,
            makers=MAKERS,
            max_maker_share=rng.choice([1, 0.5]),
            learning=self._learning(),
            privacy=self._budget(),
        )
        retention = Retention(versions=rng.choice([None, 1]), receipt_days=rng.choice([7, 5 / 86_400]))
        self.world.configure(retention=retention)

    def _budget(self):
        """Each new one begins a period, so the budget rises to leave the storm something to spend."""
        if not self._private:
            return "off"
        self.counts["budgets"] += 1
        turns = self.rng.choice([50, 250, 500, 1000])
        return BudgetSettings(epsilon=min(50, self.counts["budgets"]), turns=turns, layers=3)

    def _learning(self):
        return LearningSettings(optimiser=self.rng.choice(["mean", "mean", "momentum", "adam", "muon"]))

    async def _every(self, mean_gap_s, action, tasks):
        ends_s = asyncio.get_running_loop().time() + STORM_S
        while asyncio.get_running_loop().time() + (gap_s := self.rng.expovariate(1 / mean_gap_s)) < ends_s:
            await asyncio.sleep(gap_s)
            self.counts[action.__name__.strip("_")] += 1
            tasks.append(watched(action()))

    def _any_server(self):
        return self.rng.choice(self.world.servers)

    async def _phone(self):
        rng, index = self.rng, self.rng.randrange(80)
        name, maker = f"returning-{index}", MAKERS[index % len(MAKERS)]
        invitation = await self._any_server().check_in(name, maker, patience_s=3)
        # One that is turned away goes ahead too, so that faults do not thin the load.
        number = invitation.round if isinstance(invitation, Invitation) else self.world.history.round.number
        attempts = []
        for _ in range(rng.choice([1, 1, 1, 2])):
            update = self.world.update(name, rng.sample([0, 1, 2, 2], rng.randint(1, 3)), number, maker)
            attempts += [self._insist(update) for _ in range(rng.choice([1, 1, 2, 3]))]
        answers = await asyncio.gather(*attempts)
        self.counts["acknowledged"] += any(isinstance(answer, Receipt) for answer in answers)
        self.counts.update({answer: 1 for answer in answers if isinstance(answer, str)})

    async def _insist(self, update):
        rng, answer = self.rng, "not_received"
        await asyncio.sleep(rng.choice([0, 0, rng.uniform(0, 6)]))
        while answer in UNDECIDED and answer != "maker_full":  # which lasts as long as the round
            if answer == "not_received" or rng.random() < 0.6:
                answer = await self._any_server().upload(
                    update, rng.choice([0, 0, 0.5]), rng.choice([0.5, 5])
                )
            else:
                answer = await self._any_server().look_up(update, patience_s=2)
            await asyncio.sleep(rng.uniform(0, 1.5))
        await self._any_server().look_up(update, patience_s=2)  # as if the answer had been lost
        return answer

    def _victim(self):
        leaders = [server for server in self.world.servers if server.is_leader]
        server = self.rng.choice(self.world.servers + leaders)
        return server, self.rng.uniform(0, self.rng.choice([1, 6]))

    async def _replace(self, server, down_s):
        await asyncio.sleep(down_s)
        server.crash()
        if server in self.world.servers:
            index = self.world.servers.index(server)
            self.world.servers[index] = self.world.new_server(index)

    async def _crash(self):
        server, down_s = self._victim()
        server.crash()
        await self._replace(server, down_s)

    async def _stop(self):
        server, down_s = self._victim()
        server.stop()
        await self._replace(server, down_s)

    async def _pause(self, server=None):
        anyone, paused_s = self._victim()
        server = server or anyone
        server.pause()
        await asyncio.sleep(paused_s)
        server.resume()

    async def _partition(self):
        server, cut_s = self._victim()
        cut = self.rng.choice([None, ("put", "get"), ("beat",), ("read",), ("commit", "publish"), LABELS])
        server.link.refuses = lambda label: cut is None or label in cut
        await asyncio.sleep(cut_s)
        server.link.refuses = lambda label: False

    async def _wipe(self):
        storage = self.world.storage
        for _ in range(self.rng.choice([1, len(storage.nodes) + 1])):
            if sum(node.refilled for node in storage.nodes) > storage.majority:
                self.rng.choice(storage.nodes).wipe(self.rng.choice([0.0, 0.1, 2.0]))
            await asyncio.sleep(self.rng.uniform(0, 1.5 / len(storage.nodes)))

    async def _jump(self):
        self._any_server().process.date_error_s = self.rng.choice([-1, 1]) * 10 ** self.rng.uniform(0, 7)

    async def _operate(self):
        world = self.world
        settings = replace(world.config.settings, quorum=self.rng.randint(1, 3), learning=self._learning())
        world.configure(paused=True, settings=replace(settings, privacy=self._budget()))
        await asyncio.sleep(self.rng.uniform(0, 1))
        world.configure(paused=False)

    async def _ambush(self):
        """Hold one write in the network while something else goes wrong. Chance alone seldom does this."""
        (server, held_s), rng = self._victim(), self.rng
        trap = server.link.trap(rng.choice(STEPS), rng.choice(["before", "late"]))
        await wait_for_event(trap.sprung, 5)
        if not server.link.disarm(trap):
            fault = rng.choice([self._wipe, self._wipe, self._operate, partial(self._pause, server)])
            self._faults.append(watched(fault()))
            await asyncio.sleep(held_s)
            await trap.release()

    async def _check_recovery(self):
        world, ledger = self.world, self.world.ledger
        # While paused no round closes, so a phone that an orphan claim blocks cannot get away as "stale".
        world.configure(paused=True)
        await world.until(lambda: all(task.done() for task in self._phones), HEAL_S, "every phone's answer")
        await asyncio.gather(*self._phones)
        world.configure(paused=False)
        version = world.history.round.number + 1
        async with asyncio.timeout(HEAL_S):
            while version not in world.history.manifests:
                updates = [world.update(next(self._names), (0, 1, 2), maker=maker) for maker in MAKERS]
                await asyncio.gather(*(self._any_server().deliver(update) for update in updates))
                await asyncio.sleep(1)

        def is_tidy():
            members = {key.removeprefix(records.MEMBER) for key in ledger.read(under(records.MEMBER)).entries}
            sums = [
                name
                for node in world.storage.nodes
                for name in node.disk
                if name.startswith(("sum-", "log-"))
            ]
            old = [name for name in sums if int(name.split("-")[1]) <= version]
            return not old and members == {server.core.me and server.core.me.id for server in world.servers}

        await world.until(is_tidy, HEAL_S, "old sums and dead members to go")


class EndingStorm(Storm):
    """Its operator also ends rounds and reverts, which lets a close give up what it cannot find."""

    async def _operate(self):
        world, number = self.world, self.world.history.round.number
        kept = [entry.ref for entry in world.ledger.versions().values() if entry.has_weights]
        revert = records.Revert("id", number, self.rng.choice(kept))
        world.configure(ended_round=number, revert=self.rng.choice([revert, world.config.revert]))
        self.counts["reverts"] += world.config.revert == revert


class ImpatientStorm(Storm):
    """Its phones leave their first server early, before the body or after it, and its servers stutter."""

    async def _insist(self, update):
        rng, left = self.rng, self._any_server()
        has_sent = rng.random() < 0.5
        self.counts["left_after_the_body" if has_sent else "left_unasked"] += 1
        how = {} if has_sent else {"awaits_continue": True, "was_cut": True}
        await left.upload(update, patience_s=rng.choice([0.01, 0.1, 1]), **how)
        second = rng.choice([server for server in self.world.servers if server is not left] or [left])
        answer = await second.upload(update, patience_s=5)
        return await super()._insist(update) if answer in UNDECIDED else answer

    async def _pause(self, server=None):
        server = server or self._victim()[0]
        for _ in range(self.rng.randint(1, 4)):
            server.pause()
            await asyncio.sleep(self.rng.uniform(0.8, 2))
            server.resume()
            await asyncio.sleep(0.2)
            self.counts["stepped_aside"] += bool(server.core.fitness.of(Ailment.SLOW))


def run_seed(seed, ignored_guard=None, private=False):
    return simulate(lambda world: Storm(world, ignored_guard, private).run(), seed)


def _outcome(ignored_guard, private, seed):
    try:
        return run_seed(seed, ignored_guard, private)
    except Exception as error:
        print(f"seed {seed}: {error!r:.200}", file=sys.stderr)
        return Counter(seeds=1, failed=1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--ignore-guard", nargs=2, metavar=("TRANSACTION", "KEY_PREFIX"))
    parser.add_argument("--private", action="store_true")
    options, started_s = parser.parse_args(), time.monotonic()
    with ProcessPoolExecutor(options.processes) as pool:
        seeds = range(options.first, options.first + options.count)
        totals = sum(
            pool.map(partial(_outcome, options.ignore_guard, options.private), seeds, chunksize=10), Counter()
        )
    print(json.dumps({"failed": 0, **totals, "seconds": round(time.monotonic() - started_s, 1)}))
    sys.exit(bool(totals["failed"]))


if __name__ == "__main__":
    main()
