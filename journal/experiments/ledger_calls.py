"""The client's processor time for one confirmed call to five members with TLS, at a real round's pace.

Run it from a checkout's root, with that checkout's interpreter: `PYTHONPATH=. python ledger_calls.py`.
"""

import asyncio
import os
import tempfile
import time
from pathlib import Path

from layerfold.storage.interfaces import Transaction
from layerfold.trust.authority import Authority
from tests.storage.rig import Rig


async def main(folder, calls=100, pause_s=0.1):
    async with Rig(folder, 5, Authority.open_or_create(folder / "tls").issue("node", ["127.0.0.1"])) as rig:
        rig.peers.use(await rig.storage())
        keys = [f"key{number}" for number in range(10)]
        await rig.set({key: os.urandom(200) for key in keys})
        for _ in range(3):
            began_s = time.process_time()
            for _ in range(calls):
                await rig.ledger.read(*keys, after=Transaction("", {}, {keys[0]: os.urandom(200)}))
                await asyncio.sleep(pause_s)
            print(f"{(time.process_time() - began_s) / calls * 1e3:.2f} ms a call", flush=True)


with tempfile.TemporaryDirectory() as directory:
    asyncio.run(main(Path(directory)))
