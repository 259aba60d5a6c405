"""What one upload costs the ledger, so that a change which adds to it is seen.

The figures are counts in virtual time, and the same on any machine. If a change moves one on purpose, put the
new figure here, and say why in its commit.
"""

import asyncio
import random
from collections import Counter

import pytest

from layerfold.protocol.messages import Invitation
from tests.kit import seeds
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulate

MAKERS = tuple(f"maker-{number}" for number in range(9))
BLOB_CALLS = ("put", "get", "delete", "held")
WARM_S, MEASURED_S = 20, 60
CUSTOMERS_ROUND = {"goal": 5000, "quorum": 20, "invite_s": 400, "deadline_s": 600, "return_rate": 0.85}


class Meter:
    """Counts what passes the ledger's two methods, and the calls of every server's link."""

    def __init__(self, world):
        self._world, self._counts = world, Counter()
        ledger, read = world.ledger, world.ledger.read
        ledger.watchers.append(self._on_write)

        def counting(*keys):
            snapshot = read(*keys)
            self._counts["read_bytes"] += sum(
                len(key) + len(one.value) for key, one in snapshot.entries.items()
            )
            return snapshot

        for server in world.servers:  # The history's own reads are left out.
            server.link._storage = _WithRead(world.storage, counting)

    def _on_write(self, transaction):
        self._counts["keys_written"] += len(transaction.puts)
        self._counts["written_bytes"] += sum(len(key) + len(value) for key, value in transaction.puts.items())

    def read(self):
        calls = sum((server.link.calls for server in self._world.servers), Counter())
        return self._counts + Counter(calls=sum(n for label, n in calls.items() if label not in BLOB_CALLS))


class _WithRead:
    """The storage and its ledger, but for the ledger's `read`."""

    def __init__(self, storage, read):
        self._storage, self.read, self.write, self.ledger = storage, read, storage.ledger.write, self

    def __getattr__(self, name):
        return getattr(self._storage, name)


async def cost(world, servers, check_ins_per_s):
    """The middle of the customer's round. Returns the counts for each upload, or for each idle second."""
    await world.start(
        servers,
        layers=24,
        makers=MAKERS,
        aggregator={"commit_interval_s": 1.5},
        max_maker_share=0.25,
        **CUSTOMERS_ROUND,
    )
    meter, receipts, visits = Meter(world), [], []

    async def visit(name):
        rng = random.Random(name)  # Its own, so that a change to the servers does not reshuffle the load.
        maker, server = rng.choice(MAKERS), rng.choice(world.servers)
        if isinstance(await server.check_in(name, maker), Invitation) and rng.random() < 0.85:
            await asyncio.sleep(rng.uniform(2, 10))
            receipts.append(await counted(server, world.update(name, rng.sample(range(24), 4), maker=maker)))

    async def serve(seconds):
        for _ in range(seconds * check_ins_per_s):
            visits.append(watched(visit(f"p{len(visits)}")))
            await asyncio.sleep(1 / check_ins_per_s)
        await asyncio.sleep(0 if check_ins_per_s else seconds)

    await serve(WARM_S)
    before, uploads_before = meter.read(), len(receipts)
    await serve(MEASURED_S)
    each = len(receipts) - uploads_before if check_ins_per_s else MEASURED_S
    return {name: float(f"{count / each:.3g}") for name, count in (meter.read() - before).items()}


@pytest.mark.parametrize(
    ("servers", "check_ins_per_s", "pinned", "leeway"),
    [
        (2, 26, {"calls": 0.210, "keys_written": 3.71, "written_bytes": 1110, "read_bytes": 1070}, 0.02),
        (6, 26, {"calls": 0.739, "keys_written": 6.50, "written_bytes": 1720, "read_bytes": 4520}, 0.05),
        (2, 0, {"calls": 1.90, "keys_written": 2.85, "written_bytes": 355, "read_bytes": 7430}, 0.02),
    ],
    ids=["two aggregators", "six, of which three read the digest", "no phones"],
)
def test_the_ledgers_calls_and_bytes_are_as_pinned(servers, check_ins_per_s, pinned, leeway):
    """The leeway is about twice what four seeds differed from their middle."""
    found = simulate(lambda world: cost(world, servers, check_ins_per_s), -seeds.SHIFT)
    assert found == pytest.approx(pinned, rel=leeway)
