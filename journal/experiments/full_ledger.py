"""Fills a real ledger to its quota with records of a commit's size, and times the two ways out.

python -m journal.experiments.full_ledger QUOTA_MB
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage.interfaces import Transaction, under
from tests.storage.rig import Rig, until

PATIENCE_S = 400


async def fill(rig: Rig, start: int) -> None:
    for number in range(start, start + 10**6):
        try:
            await rig.ledger.write(Transaction("fill", {}, {f"{records.COMMIT}{number}": bytes(400_000)}))
        except Unavailable as error:
            if "space exceeded" in str(error):
                return


async def measure(quota_mb: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        async with Rig(Path(folder), 3, etcd_quota_mb=quota_mb) as rig:
            await fill(rig, 0)
            rig.settings["etcd_quota_mb"] = quota_mb + 200
            for node in rig.nodes:
                began_s = time.monotonic()
                node.kill()
                node.start()
                await until(node.is_ready, PATIENCE_S)
                print(
                    f"{node.name} is ready {time.monotonic() - began_s:.0f} s after its restart", flush=True
                )
            await fill(rig, 10**6)
            began_s = time.monotonic()
            await until(
                lambda: rig.ledger.write(Transaction("publish", {}, {}, [under(records.WORK)])), PATIENCE_S
            )
            await until(lambda: rig.ledger.write(Transaction("test", {}, {"x": b"1"})), PATIENCE_S)
            print(f"writes land {time.monotonic() - began_s:.0f} s after the records were deleted")


asyncio.run(measure(int(sys.argv[1])))
