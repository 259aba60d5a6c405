"""With default settings, a vote is suspended and a bit then flips in one of the two voters' ledgers.

    pytest -s -p tests.conftest two_ledgers_trial.py

No client may ever read the flipped value. The test prints what the nodes say, and whether they serve.
"""

import asyncio
import contextlib
import time

import pytest

from layerfold.errors import Unavailable
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.node.datadir import read_memory
from tests.storage.rig import Rig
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
