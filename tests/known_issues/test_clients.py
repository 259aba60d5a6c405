"""Open bugs in the clients. The README lists them."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.client.comparing import compare
from layerfold.protocol import tokens
from layerfold.protocol.messages import Compare, Profile
from layerfold.protocol.scores import Score

SCORE = Score(1.0, 0.5, 0.5)


@pytest.mark.xfail(reason="more time for scoring can cost the phone its update")
async def test_a_slow_phone_compares_in_an_overdue_round(start_cluster, tiny_settings, monkeypatch):
    cluster = await start_cluster(replace(tiny_settings, deadline_s=1))
    await asyncio.sleep(1.5)
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with Client(cluster.urls, token) as client:
        invitation = await client.invitation(Profile(2))
        asked = replace(invitation, compare=Compare((invitation.base,), "float32"))
        monkeypatch.setattr("layerfold.client.comparing._OVERDUE_S", 3)
        assert await compare(client, asked, lambda _: time.sleep(3.5) or SCORE) == {0: SCORE}
