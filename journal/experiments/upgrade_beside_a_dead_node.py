"""Three nodes of release 0.6.0 are upgraded while one is dead, and that one returns on either release.

`python -m journal.experiments.upgrade_beside_a_dead_node OLD_PYTHON`.
"""

import asyncio
import os
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from layerfold.protocol import records
from layerfold.storage import membership, outage
from layerfold.storage.node.datadir import read_memory
from tests.kit.node_faults import value_at
from tests.storage.rig import Rig, until


@contextmanager
def old_release():
    with patch.object(sys, "executable", sys.argv[1]), patch.dict(os.environ, PYTHONPATH=""):
        yield


def say(words, began_s=time.monotonic()):  # noqa: B008
    print(f"{time.monotonic() - began_s:5.1f} s: {words}", flush=True)


async def main(folder):
    with old_release():
        rig = await Rig(folder, 3).__aenter__()
    try:
        *alive, dead = rig.nodes
        await rig.set({"x": b"1"})
        alive[0].kill()
        await rig.start(alive[0])
        say("one node that was upgraded too early runs beside two of 0.6.0")
        for node in rig.nodes:
            node.kill()
        for node in alive:
            node.start()
        for node in alive:
            await node.says(f"waiting for {dead.name}")
        say(outage.no_ledger(await rig.blobs.health()))
        await membership.declare_lost(rig.cluster, [dead.name])
        await rig.ready(*alive)
        await until(lambda: all(read_memory(node.data).proven_removals for node in alive))
        say("its vote is suspended")
        await rig.set({"x": b"2"})
        for node in alive:
            node.kill()
        await rig.start(*alive)
        say("the two have started again with no command")
        with old_release():
            await rig.start(dead)
        say(f"it is back on 0.6.0, and has {await value_at(dead, 'x')}")
        dead.kill()
        await rig.start(dead)
        say(f"it is upgraded, has {await value_at(dead, 'x')}. Rescue: {await rig.get(records.RESCUE)}")
    finally:
        await rig.__aexit__(sys.exc_info()[0])


with tempfile.TemporaryDirectory() as place:
    asyncio.run(main(Path(place)))
