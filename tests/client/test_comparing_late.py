import asyncio

from msgspec.structs import replace

from layerfold.client import Client
from layerfold.client.comparing import compare
from layerfold.protocol import tokens
from layerfold.protocol.messages import Compare, Profile
from layerfold.protocol.scores import Score

SCORE = Score(1.0, 0.5, 0.5)


async def test_a_phone_compares_in_a_round_that_waits_for_it_past_the_deadline(start_cluster, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, deadline_s=1))
    await asyncio.sleep(1.5)
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with Client(cluster.urls, token) as client:
        invitation = await client.invitation(Profile(2))
        asked = replace(invitation, compare=Compare((invitation.base,), "float32"))
        assert await compare(client, asked, lambda _: SCORE) == {0: SCORE}
