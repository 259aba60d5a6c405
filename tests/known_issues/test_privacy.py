"""Open bugs in privacy. The README lists them."""

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Client, NotPrivate
from layerfold.privacy import noised_scores
from layerfold.protocol import scores, tokens
from layerfold.protocol.messages import Profile
from tests.kit.several import phone, private
from tests.trust.callers import model_of


@pytest.mark.xfail(reason="the count is on the phone, and is lost with its files")
async def test_max_epsilon_outlasts_a_reinstall(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster(private(tiny_settings, 4))
    await cluster.add_model("de", tiny_checkpoint, private(tiny_settings, 4))
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")

    async def take_part(model):
        async with Client(cluster.urls, token, max_epsilon=4.5) as client:
            await client.submit(await client.invitation(Profile(2), [model]), {}, 1)

    await take_part("default")
    with pytest.raises(NotPrivate):
        await take_part("de")


@pytest.mark.xfail(reason="auditors need that hash to check that the update was counted once")
async def test_no_manifest_can_confirm_a_guess_at_one_phones_update(start_cluster, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, goal=3))
    for layer in 0, 1, 1:
        async with phone(cluster) as client:
            await client.submit(await client.invitation(Profile(2)), {layer: np.ones(72, np.float32)}, 1)
    assert (await model_of(cluster, 1)).manifest.round.layers[0].total_hash is None


@pytest.mark.xfail(reason="a count that barely passes looks the same whether it is true or lucky")
def test_a_small_makers_private_loss_is_right_on_average_if_half_of_its_phones_have_no_score():
    rng, within = np.random.default_rng(0), noised_scores.base_range(None)
    reports = [scores.pack({scores.BASE: scores.Score(3, 0.3, 0.5)}), scores.pack({})] * 34

    def noised(sums, bound):
        return sums + rng.normal(0, 6 * bound, len(sums)).astype(np.int64), 6.0 * bound

    points = [noised_scores.figures(reports, None, within, 2, noised)[0] for _ in range(2000)]
    assert np.mean([each.loss.mean for each in points if each]) == pytest.approx(3, abs=0.3)
