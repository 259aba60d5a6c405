"""Open bugs of the web page. Only `make test-known-issues` runs these."""

import pytest

from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.channels import Order
from tests.kit import browser, several

page = browser.page
pytestmark = pytest.mark.xfail(raises=AssertionError, reason="an open bug")


async def look(page, cluster, selector, words):
    await page.goto(f"{cluster.urls[0]}/#token={tokens.sign(cluster.operator_key, 'viewer')}")
    await page.locator(selector, has_text=words).wait_for()


async def test_it_shows_the_trial_of_a_maker_that_holds_its_channel(start_cluster, page):
    await several.play(cluster := await start_cluster(), "default")
    await cluster.operator.release(0)
    maker = OperatorClient(
        cluster.urls, tokens.sign(cluster.maker_keys["maker-0"], "shipper", maker="maker-0")
    )
    held = await maker.change_channel(Order("hold", 1))
    await maker.change_channel(Order("approve", held.shipping.number, 1, share=0.37))
    await look(page, cluster, "body", "holds its own channel")
    assert "37% of" in await page.locator("body").inner_text()


async def test_it_dates_old_figures_whichever_model_is_chosen(
    start_cluster, tiny_checkpoint, tiny_settings, page
):
    await (cluster := await start_cluster()).add_model("de", tiny_checkpoint, tiny_settings)
    await look(page, cluster, "#models", "training")
    await cluster.aggregators[0].kill()
    await page.locator("body", has_text="What follows is old").wait_for()
    await page.get_by_label("Model", exact=True).select_option("de")
    await page.get_by_role("alert").filter(has_text="does not answer").wait_for()
    assert "What follows is old" in await page.locator("body").inner_text()


async def test_it_tells_a_maker_that_its_model_is_paused(start_cluster, page):
    await (cluster := await start_cluster()).operator.pause()
    token = tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0")
    await page.goto(f"{cluster.urls[0]}/#token={token}")
    await page.locator("#own").wait_for()
    assert "paused" in (await page.locator("body").inner_text()).lower()
