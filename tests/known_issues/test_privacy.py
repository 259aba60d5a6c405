"""A limit that docs/privacy.md states: only the maker's server can remember for a reinstalled app."""

import pytest

from layerfold.client import Client, NotPrivate
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile
from tests.kit.several import private
from tests.trust.callers import model_of


@pytest.mark.xfail(reason="servers know of a phone's turn only until it has rested")
async def test_max_epsilon_outlasts_a_reinstall_with_no_count_in_the_token(
    start_cluster, tiny_checkpoint, tiny_settings
):
    cluster = await start_cluster(private(tiny_settings, 4))
    await cluster.add_model("de", tiny_checkpoint, private(tiny_settings, 4))
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")

    async def take_part(model):
        async with Client(cluster.urls, token, max_epsilon=4.5) as client:
            await client.submit(await client.invitation(Profile(2), [model]), {}, 1)

    await take_part("default")
    await cluster.operator.end_round(1)
    await model_of(cluster, 1)
    with pytest.raises(NotPrivate):
        await take_part("de")
