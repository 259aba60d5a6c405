"""The web page, in real Chromium, says what the commands say, and its advice can be pasted."""

import asyncio
import re

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.sim.phones.clients import masking
from tests.kit import browser, several
from tests.trust.callers import published

page = browser.page
expect.set_options(timeout=60_000)


async def sign_in(page, cluster, maker=None, **claims):
    token = tokens.sign(cluster.operator_key, "viewer")
    if maker:
        token = tokens.sign(cluster.maker_keys[maker], "maker", maker=maker, **claims)
    await page.goto(f"{cluster.urls[0]}/#token={token}")


async def choose(page, model):
    await page.get_by_label("Model", exact=True).select_option(model)


@pytest.fixture
async def three_models(cli, start_cluster, tiny_checkpoint, tiny_settings):
    cli.use(cluster := await start_cluster())
    for name in "de", "tmp":
        await cluster.add_model(name, tiny_checkpoint, tiny_settings)
    return cluster


async def test_each_trial_is_shown_with_the_phones_that_it_reaches(cli, start_cluster, page):
    cli.use(cluster := await start_cluster(makers=("maker-0", "maker-1")))
    for _ in range(2):
        await several.play(cluster, "default")
    await cli.text("release", 0, "--precision=int8", "--yes")
    await cli.text("release", 1, "--share=50%", "--yes")
    await cli.text("channel", "hold", "--maker=maker-0")
    await cli.text("rollback")
    await sign_in(page, cluster)
    shipped = page.locator("#shipped")
    await expect(shipped).to_contain_text("Version 1 is on trial with 50% of the phones of maker-0.")
    await expect(shipped).to_contain_text("version 0 in 8 bits")
    for option, words in (
        ("--share=5%", "5% of the phones of maker-1."),
        ("--maker=maker-0", "reaches no phone"),
    ):
        assert words in (said := await cli.text("release", 2, option, "--yes"))
        assert words in await cli.text("status")
        await expect(shipped).to_contain_text(words)
        assert await shipped.inner_text() in " ".join(said.split())
    await expect(page.locator("#versions")).to_have_text(re.compile("is version 0 · version 1 on trial$"))


async def test_after_a_restore_no_bound_is_too_low_and_the_advice_works_as_printed(
    cli, start_cluster, tiny_checkpoint, tiny_settings, page
):
    cli.use(old := await start_cluster(holders=1))
    await old.add_model("private", tiny_checkpoint, several.private(tiny_settings))
    for name in "default", "private":
        await several.play(old, name)
    await old.operator.compare(1, 0)
    await cli.text("backup", "safe")
    await old.aggregators[0].kill()
    cli.use(cluster := await start_cluster(checkpoint=None))
    await cli.text("restore", "safe")
    await cluster.ready()
    assert (await several.overview(cli))["privacy"]["epsilon"] == pytest.approx(8)
    await page.set_viewport_size({"width": 390, "height": 657})
    await sign_in(page, cluster)
    await expect(page.locator("#overall.warn")).to_contain_text("may have spent epsilon 8")
    await expect(page.locator("#models td", has_text="or more of 8")).to_be_in_viewport(ratio=1)
    await expect(page.locator("#changes tr", has_text="recovery")).to_contain_text("has the weights of 1")
    await expect(page.locator("#comparison")).to_contain_text("left no result")
    assert await page.locator("#models b").evaluate_all("all => all.map(b => b.getClientRects().length)") == [
        1,
        1,
    ]

    for name in "default", "private":
        await choose(page, name)
        advised = page.locator("#waiting-for code", has_text=re.compile(f"resume (?!--spent).* {name}$"))
        await cli.text(*(await advised.inner_text()).replace(" N ", " 1 ").split()[1:])
        assert not (await cluster.operator_of(name).status()).paused
    await expect(page.locator("#overall")).to_contain_text(re.compile("at most.*found no trace"))


async def test_old_figures_stay_grey_and_dated_whichever_model_is_chosen(three_models, page):
    await sign_in(page, three_models)
    await expect(page.locator("#round-number")).to_have_text("Round 1")
    await three_models.aggregators[0].kill()
    await expect(page.locator("#overview.old")).to_be_visible()
    await page.route("**/v1/**", lambda route: None)
    await choose(page, "de")
    await expect(page.get_by_role("alert")).to_contain_text("does not answer")
    await expect(page.locator("#as-of")).to_contain_text("What follows is old")
    await expect(page.locator("#overview.old")).to_be_visible()


async def test_a_maker_learns_its_model_its_command_a_pause_and_a_deletion(cli, three_models, page):
    await sign_in(page, three_models, "maker-0", models=["de", "tmp"])
    await choose(page, "tmp")
    command = await page.locator("#own-command", has_text="tmp").inner_text()
    await cli.text(*command.split()[1:], "hold")
    await expect(page.locator("#own-shipped")).to_contain_text("holds its own channel")
    assert "Model default." in await cli.text("channel", "--maker=maker-0")
    await cli.text("pause", "--name=de")
    await cli.text("models", "delete", "tmp", "--yes")
    await expect(page.locator("#notice")).to_have_text("The model tmp was deleted or lost. This is de.")
    await expect(page.locator("#model")).to_be_visible()
    await expect(page.locator("#link")).to_have_text("paused")
    await sign_in(page, three_models)
    await expect(page.locator("#loss code")).to_have_text("layerfold evaluate --text FOLDER --name de")
    await expect(page.locator("#facts")).to_contain_text("by this model alone")


async def test_an_adoption_has_its_own_name(cli, three_models, page):
    await several.play(three_models, "de")
    await cli.text("adopt", "de:1", "--name=default", "--yes")
    await sign_in(page, three_models)
    await expect(page.locator("#changes tr", has_text="de:1").locator("b")).to_have_text("adopt")
    await expect(page.locator("#coverage .closed").first).to_contain_text("dropped by an adoption")
    await sign_in(page, three_models, "maker-0")
    await expect(page.locator("#own-rounds")).to_contain_text("adopted from de:1")


async def test_a_maker_and_the_operator_learn_of_dropped_buckets_and_a_dead_holder(
    cli, start_cluster, maskable_settings, page
):
    async def take_turn(maker, name):
        token = tokens.sign(key := cluster.maker_keys[maker], "phone", maker=maker, subject=name)
        async with Client(cluster.urls, token, masking=masking(cluster.seats, key, maker, name)) as client:
            await client.submit(await client.invitation(Profile(2)), {0: np.full(72, 0.01, "f4")}, 1)

    settings = replace(maskable_settings, goal=100, masks=MaskSettings())
    cli.use(cluster := await start_cluster(settings, holders=3))
    await asyncio.gather(take_turn("maker-1", "alone"), *(take_turn("maker-0", f"p{n}") for n in range(10)))
    await cluster.operator.end_round(1)
    await published(cluster.operator, 1)
    line = (
        "Round 1 dropped 1 phones' layers of maker-1 as too_small (too few phones in a bucket): blocks.0 (1)."
    )
    assert line in await cli.text("figures", "--maker=maker-1")
    assert "dropped" not in await cli.text("figures", "--maker=maker-0")
    await sign_in(page, cluster)
    await expect(page.locator("#dropped")).to_have_text(line)
    await expect(page.locator("#coverage")).to_contain_text("1 more of maker-1 dropped as too_small")
    assert line in await cli.text("status")

    await sign_in(page, cluster, "maker-1")
    await expect(page.locator("#own-dropped")).to_have_text(line)
    await cluster.holders[1].kill()
    await expect(page.locator("#link")).to_have_text("key holder not ready")
    await expect(page.locator("#own-warnings")).to_contain_text("Your key holder is not ready")
