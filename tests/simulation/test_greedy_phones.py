"""Phones that begin uploads and send nothing, at an aggregator whose storage has stalled once."""

import asyncio

import pytest

from layerfold.protocol.messages import Receipt
from layerfold.support.clock import now_s
from tests.kit.pressure import nag
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulate

ROUND = {"goal": 2000, "deadline_s": 600, "invite_s": 360, "return_rate": 1}
PHONES_PER_S = 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("naggers", "holding_s"), [(0, 0), (1, 0), (1, 1), (100, 0)])
def test_others_are_soon_counted_at_their_pace_again(naggers, holding_s, seed):
    async def main(world):
        [server] = await world.start(servers=1, **ROUND, aggregator={"commit_interval_s": 1.5})
        for took_s in 0.05, 0.05, 10, 10:
            await asyncio.sleep(took_s)
            server.core.load.commits.speed.counted(3, 0.1, now_s() - took_s, now_s())
        watched(nag(server, [world.update(f"nagger{number}") for number in range(naggers)], holding_s))
        await asyncio.sleep(3)
        phones = []
        for number in range(90 * PHONES_PER_S):
            phones.append(watched(counted(server, world.update(f"p{number}"))))
            await asyncio.sleep(1 / PHONES_PER_S)
        late = phones[60 * PHONES_PER_S :]
        assert sum(phone.done() for phone in late) >= 0.8 * len(late)

    simulate(main, seed)


def test_one_phone_that_is_kept_out_does_not_pass_for_a_line_of_them(monkeypatch):
    async def main(world):
        [server] = await world.start(servers=1, **ROUND)
        server.core.entrance.threads_are_behind = lambda: True
        kept_out = []
        monkeypatch.setattr(server.core.load, "keep_out", lambda _, phones: kept_out.append(phones))
        watched(nag(server, [world.update("nagger")]))
        await asyncio.sleep(9)
        assert 10 < len(kept_out) <= 20
        assert sum(kept_out) == 1

    simulate(main)


@pytest.mark.parametrize("servers", [2, 6], ids=["by beats", "by the digest"])
def test_only_a_phone_that_really_was_cut_off_passes_a_full_door(servers):
    async def main(world):
        *_, dying, full = await world.start(servers, **ROUND)
        watched(dying.upload(cut := world.update("cut"), sending_s=60))
        await asyncio.sleep(2)
        dying.crash()
        full.core.load.uploads.holds = lambda times_its_limit, _: times_its_limit <= 1
        await asyncio.sleep(20)
        assert await full.upload(world.update("liar"), offset="0") == "overloaded"
        assert isinstance(await full.upload(cut, offset="0"), Receipt)

    simulate(main)
