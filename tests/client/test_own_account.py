"""A Python app's `max_epsilon` of 4.5 affords one of two models, each with a budget of 4."""

import contextlib

import pytest
from msgspec.structs import replace

from layerfold.client import Client, NotPrivate
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Reason
from tests.client.fake_aggregator import refuse
from tests.client.front_end import front_end
from tests.kit.clients import BAD_LISTS, phone, token_listing
from tests.trust.callers import published, until


@pytest.fixture
async def two(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster(private := replace(tiny_settings, privacy=BudgetSettings(epsilon=4)))
    await cluster.add_model("de", tiny_checkpoint, private)
    await cluster.operator_of("de").status()
    return cluster


def app(cluster, saved=None, name="p"):
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name)
    return Client(cluster.urls, token, max_epsilon=4.5, seen_models=saved)


async def affords_the_other(cluster, earlier):
    with contextlib.suppress(NotPrivate):
        async with app(cluster, earlier.seen_models) as phone:
            return (await phone.invitation(Profile(2))).model == "default"
    return False


async def end_its_round(cluster):
    await (operator := cluster.operator_of("de")).end_round(1)
    await published(operator, 1)


@pytest.mark.parametrize("is_used", [False, True])
async def test_an_invitation_is_free_once_its_round_has_closed_unless_some_client_used_it(two, is_used):
    async with app(two) as first:
        invitation = await first.invitation(Profile(2), ["de"])
    if is_used:
        async with app(two, first.seen_models) as second:
            await second.submit(invitation, {}, 1)
    await end_its_round(two)
    assert await affords_the_other(two, first) != is_used


@pytest.mark.parametrize("has_spent_all", [False, True])
async def test_one_of_a_deleted_model_costs_what_that_model_spent(two, has_spent_all):
    async with app(two) as phone:
        invitation = await phone.invitation(Profile(2), ["de"])
    if has_spent_all:
        await two.operator_of("de").change_settings({"privacy": {"spent_at_least": 4}})
    await two.delete_model(invitation.base.model)

    async def is_gone():
        return await two.operator.model_names() == ["default"]

    await until(is_gone)
    assert await affords_the_other(two, phone) != has_spent_all


@pytest.mark.parametrize("has_closed", [False, True])
async def test_a_reinstalled_app_learns_where_it_was_counted_and_a_new_one_owes_nothing(two, has_closed):
    async with app(two) as phone:
        await phone.submit(await phone.invitation(Profile(2), ["de"]), {}, 1)
    if has_closed:
        await end_its_round(two)
    async with app(two) as phone, app(two, name="new") as new:
        assert (await new.invitation(Profile(2))).model == "default"
        with pytest.raises(NotPrivate, match="own count"):
            await phone.invitation(Profile(2))


async def test_the_makers_count_in_the_token_outlasts_a_reinstall(two):
    """The servers know of no turn of this phone, as when its rest is over."""
    token = token_listing(two, "p", {"de": {"epsilon": 4, "delta": 1e-7}})
    async with Client(two.urls, token, max_epsilon=4.5) as phone:
        with pytest.raises(NotPrivate, match="own count"):
            await phone.invitation(Profile(2))
    async with Client(two.urls, token, max_epsilon=4.5) as phone:
        assert await phone.submit(await phone.invitation(Profile(2), ["de"]), {}, 1)


async def test_a_count_in_the_token_that_cannot_be_read_is_not_taken_for_none(two):
    for number, listed in enumerate(BAD_LISTS):
        async with Client(two.urls, token_listing(two, f"p{number}", listed), max_epsilon=99) as phone:
            with pytest.raises(NotPrivate, match="token's claims"):
                await phone.invitation(Profile(2))


@pytest.mark.parametrize("pin", ["root_key", "cluster", "manifest_key"])
async def test_each_cluster_has_its_own_highest_version(start_cluster, tiny_settings, pin):
    from tests.kit import apps

    settings, saved, seen = replace(tiny_settings, privacy=BudgetSettings(epsilon=4)), None, []
    old, new = await start_cluster(settings), await start_cluster(settings)
    await old.operator.end_round(1)
    await published(old.operator, 1)
    for cluster in (old, new) * (pin != "manifest_key"):
        await apps.endorse(cluster)
    for cluster in old, new, old:
        pins = await cluster.operator.pins()
        if pin != "manifest_key":
            pins = {"root_key": tokens.public_hex(apps.ROOT)}
            pins["cluster"] = await cluster.operator.cluster_id() if pin == "cluster" else None
        async with phone(cluster, "p", max_epsilon=8, seen_models=saved, **pins) as client:
            seen.append((await client.invitation(Profile(2))).base.version)
            saved = client.seen_models
    assert seen == [1, 0, 1]


async def test_an_app_that_has_become_stricter_gets_the_receipt_of_what_was_counted(two):
    async with app(two) as first, app(two, name="unsent") as other:
        invitation, unsent = await first.invitation(Profile(2)), await other.invitation(Profile(2))
        receipt = await first.upload(invitation, body := await first.encode(invitation, {}, 1))
    async with phone(two, "p", max_epsilon=1) as strict:
        assert await strict.upload(invitation, body) == receipt
        with pytest.raises(NotPrivate):
            await strict.upload(unsent, body)


async def test_a_check_in_does_not_wait_to_learn_the_fate_of_an_unused_invitation(two):
    asked = []

    async def revoked(request, forward):
        if "/updates/" not in request.path:
            return await forward()
        asked.append(request.path)
        return refuse(Reason.KEY_REVOKED)

    async with front_end(two.urls[0], revoked) as url, phone(two, "p", url, max_epsilon=8) as client:
        await client.check_in(Profile(2), ["de"])
        await client.check_in(Profile(2))
    assert len(asked) == 1
