"""What other phones can learn of one that is alone on a layer."""

import numpy as np
from msgspec.structs import replace

from layerfold.protocol.messages import Profile
from tests.kit.several import phone
from tests.trust.callers import model_of


async def test_no_manifest_has_a_hash_that_its_update_alone_gives(start_cluster, tiny_settings):
    stated = []
    for others in 1, 2:
        cluster = await start_cluster(replace(tiny_settings, goal=3))
        for layer, value in (0, 1), (1, others), (1, others):
            async with phone(cluster) as client:
                deltas = {layer: np.full(72, value, np.float32)}
                await client.submit(await client.invitation(Profile(2)), deltas, 1)
        lone = (await model_of(cluster, 1)).manifest.round.layers[0]
        assert (lone.phones, lone.total_hash) == (1, None)
        stated.append(lone.keyed_hash)
    assert stated[0] != stated[1]
