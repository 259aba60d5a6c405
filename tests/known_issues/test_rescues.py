"""Bugs of the rescue that are still open."""

import asyncio
import signal

import pytest

from layerfold.storage import membership
from tests.storage.rig import Rig, until


@pytest.mark.xfail(
    raises=AssertionError,
    reason="an empty etcd waits for a frozen member's answer",
)
async def test_a_rescue_does_without_a_declared_node_that_is_only_frozen(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, frozen = rig.nodes
        frozen.signal(signal.SIGSTOP)
        survivor.kill()
        emptied.wipe()
        survivor.start()
        emptied.start()
        await asyncio.gather(survivor.says("waiting for s2"), emptied.says("waiting for s2"))

        async def has_started():
            await membership.declare_lost(rig.cluster, ["s1", "s2"])
            return (await rig.cluster.peers.info(emptied.url)).serving

        await until(has_started, 30)
