"""Storage refuses every commit, as nearly full disks do, while phones go on sending."""

import asyncio

import pytest

from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.protocol.messages import Invitation
from layerfold.storage.coding import pieces
from tests.simulation.world import UNDECIDED, counted, simulate


def refuse_commits(link):
    """A trial write, a replay and a version still fit."""
    put = link.put

    async def put_unless_a_commit(blobs, storage):
        for name in map(pieces.parse_blob, blobs):
            if isinstance(name, names.SumName) and name.sequence not in (0, names.REPLAY_SEQUENCE):
                raise Unavailable("the disk is full")
        await put(blobs, storage)

    link.put = put_unless_a_commit


@pytest.mark.parametrize(("count", "seed"), [(1, 0), (2, 1), (3, 2), (3, 3)])
def test_the_wait_for_commits_does_not_begin_again_each_time_that_the_leader_gives_up(count, seed):
    async def play(world):
        servers = await world.start(count, goal=100, deadline_s=20)

        async def keep_sending(phone):
            update = world.update(phone, number=1)
            while await world.rng.choice(servers).upload(update, patience_s=5) in UNDECIDED:
                await asyncio.sleep(1)

        for phone in range(9):
            assert isinstance(await servers[0].check_in(f"p{phone}"), Invitation)
        await counted(servers[0], world.update("p0"))
        for server in servers:
            refuse_commits(server.link)
        sending = [asyncio.create_task(keep_sending(f"p{phone}")) for phone in range(1, 9)]
        manifest = await world.published(1, within_s=20 + 65 + 10)  # The deadline, the wait and the rest.
        assert manifest.round.phones == 1
        await asyncio.gather(*sending)

    simulate(play, seed)
