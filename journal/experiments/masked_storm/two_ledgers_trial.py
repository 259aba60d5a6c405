"""With default settings, a vote is suspended and a bit then flips in one of the two voters' ledgers.

    pytest -s -p tests.conftest two_ledgers_trial.py

No client may ever read the flipped value. The test prints what the nodes say, and whether they serve.
"""

import asyncio
import contextlib
import random
import signal
import time

import pytest

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.node.datadir import read_memory
from tests.kit.node_faults import flip_a_bit
from tests.storage.rig import Rig, until
from tests.storage.test_damage import KEPT, damage_the_value, write_as_an_older_release


@pytest.mark.parametrize("then", ["nothing", "power_cut"])
@pytest.mark.parametrize("has_checksum", [True, False])
async def test_no_client_reads_the_flipped_value(tmp_path, has_checksum, then):
    async with Rig(tmp_path, 3) as rig:
        rotten, sound, away = rig.nodes

        async def watch(when, limit_s):
            began, served = time.monotonic(), 0
            while time.monotonic() < began + limit_s and served < 6:
                with contextlib.suppress(Unavailable):
                    assert (await LedgerClient(rig.peers, deadline_s=2).read("x")).entries["x"].value == KEPT
                    served += 1
                await asyncio.sleep(0.3)
            words = [getattr(await node.info(), "detail", None) for node in rig.nodes if node.process]
            print(f"\n{has_checksum=} {then}, {when}: {served=} in {time.monotonic() - began:.0f} s", words)
            return served

        await (rig.set({"x": KEPT}) if has_checksum else write_as_an_older_release(rig, "x", KEPT))
        away.kill()
        async with asyncio.timeout(90):
            while not all(read_memory(node.data).proven_removals for node in (rotten, sound)):
                await asyncio.sleep(0.5)
        await damage_the_value(rotten)
        if then == "power_cut":
            for step in "kill", "start":
                for node in rotten, sound:
                    getattr(node, step)()
        await watch("the third is away", 45)
        away.start()
        if not await watch("the third is back", 45):
            rotten.wipe()
            rotten.start()
            assert await watch("the bad disk is emptied", 60)


@pytest.mark.parametrize("seed", range(6))
async def test_a_start_finds_one_flipped_record_among_many_pages_while_a_witness_fails(tmp_path, seed):
    """The record has no checksum, so only the comparison can find it."""
    rng = random.Random(seed)
    async with Rig(tmp_path, 3) as rig:
        keys = [f"{records.SCOPES}{m:016x}/{records.COMMIT}{n:04}" for m in range(32) for n in range(200)]
        for at in range(0, len(keys), 100):
            await rig.set(dict.fromkeys(keys[at : at + 100], b"1"))
        await write_as_an_older_release(rig, key := rng.choice(keys) + "x", KEPT)
        rotten, witness, _ = rng.sample(rig.nodes, 3)
        await until(lambda: KEPT in (rotten.data / "etcd/member/snap/db").read_bytes())
        await rig.set({"later": b"1"})
        await asyncio.sleep(1)
        rotten.kill()
        await flip_a_bit(rotten, KEPT)
        rotten.start()

        async def disturb():
            await until(rotten.info)
            await asyncio.sleep(rng.uniform(0.5, 4))
            witness.signal(signal.SIGSTOP) if seed % 2 else witness.kill()
            await asyncio.sleep(8)
            witness.signal(signal.SIGCONT) if seed % 2 else witness.start()

        disturbing, served = asyncio.create_task(disturb()), False
        async with asyncio.timeout(120):
            while not (served and disturbing.done()):
                with contextlib.suppress(Unavailable):
                    own = LedgerClient(rig.peers, only=rotten.url, deadline_s=1)
                    served = (await own.read(key)).entries[key].value
                    assert served == KEPT
                await asyncio.sleep(0.05)
        await disturbing
        await rig.ready()
        assert ["ledger_set_aside" in node.log.read_text() for node in rig.nodes] == [
            node is rotten for node in rig.nodes
        ]
