"""Each restart forgets how long the open round has been served, so old receipts never expire.

It takes under two minutes. `--control` restarts nothing. Receipts are kept for 26 s. The two aggregators
restart in turn, so one always serves.
"""

import asyncio
import time

from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.reasons import Refusal
from tests.known_issues.rigs.review import CONTROL, Bug, Rig, require, run


async def case(folder):
    async with Rig(folder, aggregators=2) as rig:
        await rig.load()
        await rig.ready()
        await rig.cli("retention", "--receipt-days", 0.0003, "--yes")
        require(await rig.round(), "the model does not train")
        began, token = time.monotonic(), tokens.sign(rig.maker_keys["acme"], "maker", maker="acme")
        maker = OperatorClient(rig.urls, token)
        require(await maker.receipts(1), "round 1 has no receipts")
        while time.monotonic() < began + 80:
            for node in rig.aggregators:
                await asyncio.sleep(7)
                if not CONTROL:
                    await node.stop()
                    await node.start()
                    await node.ready()
        try:
            kept = await maker.receipts(1)
        except Refusal as refusal:
            return f"after {time.monotonic() - began:.0f} s the receipts are {refusal.reason.value}"
        raise Bug(
            f"{len(kept)} receipts are still listed after {time.monotonic() - began:.0f} s, under a retention of 26 s"
        )


run(case)
