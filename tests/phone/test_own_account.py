"""Both clients keep to a `max_epsilon` of 4.5, which affords one model with a budget of 4."""

import contextlib
import shutil

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace

from layerfold.client import NotPrivate
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Reason, Refusal
from tests.client.front_end import front_end
from tests.kit import apps, clients
from tests.kit.native import needs_library
from tests.trust.callers import until

pytestmark = needs_library
PRIVATE = {"goal": 10, "quorum": 2, "privacy": BudgetSettings(epsilon=4, rounds=1, turns=1, layers=2)}
MASKED = PRIVATE | {"masks": MaskSettings(bits=16)}
DE = [{"model": "de"}]


async def add_unmasked_de(cluster):
    settings = replace((await cluster.status()).next_settings, masks="off")
    added = await cluster.add_model("de", apps.model().checkpoint, settings)
    await apps.publish_kit(cluster, apps.model().kit, added.model)
    await cluster.operator_of("de").status()
    return added.model


@pytest.mark.parametrize("is_forgotten", [False, True])
async def test_a_namesake_covers_only_a_model_that_the_cluster_knows_to_be_deleted(phone_in, is_forgotten):
    (cluster, first), saved = await phone_in(PRIVATE), None

    async def forget(request, forward):
        if is_forgotten and "/deleted/" in request.path:
            return web.Response(body=msgspec.json.encode(Refusal(Reason.NOT_FOUND, "").problem), status=404)
        return await forward()

    async def both_train(app):
        nonlocal saved
        async with clients.phone(cluster, "python", url, max_epsilon=4.5, seen_models=saved) as client:
            receipt = None
            with contextlib.suppress(NotPrivate):
                receipt = await client.submit(await client.invitation(Profile(2), ["de"]), {}, 1)
            saved = client.seen_models
        return (await app.turn(urls=[url], models=DE, max_epsilon=4.5)).status, bool(receipt)

    async def is_gone():
        return await cluster.operator.model_names() == ["default"]

    async with front_end(cluster.urls[0], forget) as url:
        old = await add_unmasked_de(cluster)
        assert await both_train(first) == ("ok", True)
        await cluster.delete_model(old)
        await until(is_gone)
        await add_unmasked_de(cluster)
        (second := await first.another("second")).folder.mkdir()  # It need not wait for its next check-in.
        shutil.copy(first.folder / "turns", second.folder)
        assert await both_train(second) == (("not_private", False) if is_forgotten else ("ok", True))


@pytest.mark.parametrize("change", ["no masking", "another turns file"])
async def test_masked_turns_outlast_the_masking_even_if_saved_at_the_check_in(phone_in, tmp_path, change):
    cluster, _ = await phone_in(MASKED, holders=3)
    await add_unmasked_de(cluster)
    async with clients.phone(cluster, "p", max_epsilon=4.5) as client:
        invitation, early = await client.invitation(Profile(2)), client.seen_models
        await client.download(invitation)
        masking, late = client.masking, client.seen_models
    masking.is_required, masking.turns_file = False, tmp_path / "other"
    for saved in early, late:
        async with clients.phone(cluster, "p", max_epsilon=4.5, seen_models=saved) as client:
            client.masking = None if change == "no masking" else masking
            with pytest.raises(NotPrivate, match="own count"):
                await client.invitation(Profile(2), ["de"])


async def test_a_saved_masked_update_is_held_to_a_stricter_bound(phone_in):
    cluster, app = await phone_in(MASKED, holders=3)
    await add_unmasked_de(cluster)
    assert (await app.turn(models=DE, max_epsilon=8, are_optional=True)).status == "ok"
    await apps.saved_update(cluster, app, max_epsilon=8, models=[{"model": "default"}])
    assert (await app.turn(max_epsilon=4.5, models=[{"model": "default"}])).status == "not_private"

    async with clients.phone(cluster, "p", max_epsilon=8) as client:
        (masking := client.masking).is_required = False
        await client.submit(await client.invitation(Profile(2), ["de"]), {}, 1)
        client.next_check_in_at = 0
        invitation = await client.invitation(Profile(2))
        body, saved = await client.encode(invitation, {}, 1), client.seen_models
    async with clients.phone(cluster, "p", max_epsilon=4.5, seen_models=saved) as client:
        client.masking = masking
        with pytest.raises(NotPrivate, match="own count"):
            await client.upload(invitation, body)
    assert (await cluster.status()).round.counted == 0
