"""Commands that end a round say first what that costs its counted updates."""

import asyncio
import sys
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from layerfold.cli import stuck
from layerfold.operator.client import OperatorClient
from layerfold.operator.ending import cost
from layerfold.protocol.masking import MaskSettings
from tests.kit.operating import Terminal, upload
from tests.kit.several import private
from tests.storage.rig import until


def test_the_question_names_what_that_kind_of_round_can_drop(tiny_settings, maskable_settings):
    plain = cost("round 1", tiny_settings, [0, 1, 3])
    assert "under 2 phones (so far, 1 of the layers)" in plain and "storage has lost" in plain
    assert "bucket" not in plain and "budget" not in plain
    assert "bucket" in cost("round 1", replace(maskable_settings, masks=MaskSettings()), [27, 27])
    assert "privacy budget" in cost("round 1", private(tiny_settings), [27, 27])
    assert "spends" in cost("round 1", private(tiny_settings), []) and "spends" not in plain


@pytest.mark.parametrize("counted", [0, 1, 2], ids=["empty", "below Q", "at Q"])
async def test_without_a_terminal_end_round_needs_yes_while_a_layer_is_below_q(cli, start_cluster, counted):
    """In each case a phone may be about to get a receipt for a layer below Q."""
    cli.use(cluster := await start_cluster())
    for number in range(counted):
        await upload(cluster, f"phone-{number}", 0)
    assert "pass --yes" in await cli.error("end-round")
    assert (await upload(cluster, "late", 1)).round == 1
    assert (await cli.json("end-round", "--yes"))["phones"] == counted + 1
    assert (await cli.json("end-round", 1))["version"] == 1, "a published round has nothing left to drop"


async def test_a_yes_ends_only_the_round_that_was_asked_about(cli, start_cluster, monkeypatch):
    async def next_round_gets_an_update():
        await cluster.operator.end_round(1)
        await until(lambda: is_open(2))
        await upload(cluster, "late", 0)

    async def is_open(number):
        return (await cluster.status()).round.number == number

    def answer(*_):
        asyncio.run_coroutine_threadsafe(next_round_gets_an_update(), loop).result()

    cli.use(cluster := await start_cluster())
    loop = asyncio.get_running_loop()
    monkeypatch.setattr(stuck, "confirm", answer)
    await cli.run("end-round")
    assert (await upload(cluster, "second", 0)).round == 2


async def test_end_round_asks_before_it_drops_an_update(cli, start_cluster, monkeypatch):
    async def is_counted():
        return (await cluster.status()).round.counted

    cli.use(cluster := await start_cluster())
    await upload(cluster, "alone", 0)
    await until(is_counted)
    monkeypatch.setattr(sys, "stdin", Terminal("n\n"))
    assert "nothing was changed" in await cli.error("end-round")
    monkeypatch.setattr(sys, "stdin", Terminal("y\n"))
    assert "Published version 1 from 1 phones" in await cli.text("end-round")


@pytest.mark.parametrize("is_paused", [False, True])
async def test_a_round_with_every_layer_at_q_ends_unasked(cli, start_cluster, tiny_settings, is_paused):
    cli.use(cluster := await start_cluster(settings=replace(tiny_settings, goal=100)))
    await asyncio.gather(*(upload(cluster, f"phone-{number}", number % 4) for number in range(8)))
    if is_paused:
        await cli.text("pause")
    ended = await cli.json("end-round")
    assert (ended["phones"], ended["layers_changed"]) == (8, 4)
    assert (await cluster.operator.manifest(1)).round.ended
    assert "pass --yes" in await cli.error("end-round"), "the next round is empty"


@pytest.fixture
async def looks_ready(cli, start_cluster, monkeypatch):
    """A round with one update, whose status says that it has its quorum."""

    async def too_hopeful(client, **options):
        status = await usual(client, **options)
        return replace(status, round=replace(status.round, quorum=0))

    cli.use(cluster := await start_cluster())
    await upload(cluster, "alone", 0)
    usual = OperatorClient.status
    monkeypatch.setattr(OperatorClient, "status", too_hopeful)


async def test_a_round_that_the_server_will_not_hurry_is_asked_about(cli, looks_ready, monkeypatch):
    """As under masks, where a status does not show a bucket that is too small."""
    assert "pass --yes" in await cli.error("end-round")
    monkeypatch.setattr(sys, "stdin", Terminal("y\n"))
    assert "Published version 1 from 1 phones" in await cli.text("end-round")


async def test_a_hurried_round_that_opens_again_is_asked_about(cli, looks_ready, monkeypatch):
    """As under masks, where an upload that was in flight has begun a bucket."""
    monkeypatch.setattr(OperatorClient, "hurry_round", AsyncMock(return_value=True))
    error = await cli.error("end-round")
    assert "pass --yes" in error and "opened again" in error
    monkeypatch.setattr(sys, "stdin", Terminal("y\n"))
    assert "Published version 1 from 1 phones" in await cli.text("end-round")
