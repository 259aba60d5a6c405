"""The web page, in real Chromium, while servers are down or models go.

To look at each scene, set SCREENSHOTS to a folder.
"""

import asyncio
import os
import re

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.sim.phones.clients import masking
from tests.kit import browser

page = browser.page
expect.set_options(timeout=60_000)


async def sign_in(page, cluster, maker=None):
    token = tokens.sign(cluster.operator_key, "viewer")
    if maker:
        token = tokens.sign(cluster.maker_keys[maker], "maker", maker=maker)
    await page.goto(f"{cluster.urls[0]}/#token={token}")


async def choose(page, model):
    await page.get_by_label("Model", exact=True).select_option(model)


async def screenshot(page, name):
    if folder := os.environ.get("SCREENSHOTS"):
        await page.screenshot(path=f"{folder}/{name}.png", full_page=True)


@pytest.fixture
def start_models(cli, start_cluster, tiny_checkpoint, tiny_settings):
    async def start(**options):
        cli.use(cluster := await start_cluster(**options))
        for name in "de", "fr":
            await cluster.add_model(name, tiny_checkpoint, tiny_settings)
        return cluster

    return start


async def test_with_most_storage_down_no_model_is_shown_as_training(cli, start_models, page):
    cluster = await start_models(storage_nodes=3, ledger_nodes=3)
    await cli.text("pause", "--name=fr")
    await sign_in(page, cluster, "maker-0")
    await choose(page, "de")
    await expect(page.locator("#models .pill")).to_have_text(["training", "training", "paused"])
    await expect(page.locator("#link")).to_have_text("live")
    await asyncio.gather(*(node.kill() for node in cluster.storage[1:]))
    await expect(page.locator("#link.bad")).to_have_text("stalled")
    await expect(page.locator("#models .pill")).to_have_text(["stalled"] * 3)
    await expect(page.locator("#own-warnings")).to_contain_text("the rounds have stopped")
    await screenshot(page, "stalled-maker")

    await sign_in(page, cluster)
    await expect(page.locator("#waiting-for")).to_contain_text("most storage nodes are down")
    await expect(page.locator("#models .pill")).to_have_text(["stalled"] * 3)
    await expect(page.locator("#nodes td:nth-child(2)")).to_have_text(
        ["aggregator", *["storage"] * 3, *["ledger"] * 3]
    )
    await screenshot(page, "stalled-operator")
    for overview in (await cli.json("status"))["overview"], await cli.json("models"):
        assert [row["state"] for row in overview["models"]] == ["stalled"] * 3
    metrics = (await cluster.operator._call("GET", "/metrics")).decode()
    assert re.findall(r"(?m)^layerfold_cluster_stalled\S+ (.*)", metrics) == ["1.0"] * 3


async def test_without_the_ledger_the_page_says_which_nodes_are_down_and_advises_its_own_reader(
    start_models, page
):
    cluster = await start_models(storage_nodes=3)
    await sign_in(page, cluster)
    await choose(page, "de")
    await expect(page.locator("#round-number")).to_be_visible()
    await asyncio.gather(*(node.kill() for node in cluster.storage[::2]))
    await page.evaluate("sessionStorage.removeItem('layerfold-token')")
    await page.goto("about:blank")
    await sign_in(page, cluster)
    alert, cells = page.get_by_role("alert"), page.locator("#outage td:nth-child(odd)")
    await expect(cells).to_have_text(["storage-0", "down", "storage-1", "answers", "storage-2", "down"])
    await expect(alert.locator("code")).to_have_text("layerfold status --name de")
    await screenshot(page, "no-ledger")

    await page.get_by_role("button", name="Forget token").click()
    await sign_in(page, cluster)
    await expect(cells).to_have_text(["Node 1", "down", "Node 2", "answers", "Node 3", "down"])
    await screenshot(page, "no-ledger-first-visit")

    await sign_in(page, cluster, "maker-0")
    await expect(alert).to_contain_text(re.compile("^[^`]*tell the operator.$"))
    await expect(page.locator("#outage")).to_be_hidden()
    await screenshot(page, "no-ledger-maker")
    await cluster.aggregators[0].kill()
    await expect(alert).to_contain_text("does not answer")
    await expect(alert).not_to_contain_text("layerfold")
    await page.evaluate(
        "token => location.hash = token", f"token={tokens.sign(cluster.operator_key, 'viewer')}"
    )
    await expect(alert.locator("code")).to_have_text("layerfold status --name de")


async def test_a_model_that_was_deleted_while_the_page_was_closed_is_not_replaced_silently(
    cli, start_models, tiny_checkpoint, tiny_settings, page
):
    async def come_back_after_deleting(name, is_made_again):
        await choose(page, name)
        await expect(page.locator("#loss code")).to_contain_text(f"--name {name}")
        await page.goto("about:blank")
        await cli.text("models", "delete", name, "--yes")
        if is_made_again:
            await cluster.add_model(name, tiny_checkpoint, tiny_settings)
        await page.go_back()

    await sign_in(page, cluster := await start_models())
    notice = page.locator("#notice")
    await come_back_after_deleting("de", is_made_again=False)
    await expect(notice).to_have_text("The model de was deleted or lost. This is default.")
    await expect(page.locator("#round-number")).to_be_visible()
    await screenshot(page, "deleted")
    await come_back_after_deleting("fr", is_made_again=True)
    await expect(notice).to_have_text("The model fr was deleted or lost. This is another of that name.")


@pytest.mark.parametrize("width", [1280, 390])
async def test_events_that_follow_each_other_all_keep_their_names(start_cluster, page, width):
    cluster = await start_cluster()
    status = msgspec.to_builtins(await cluster.operator.status())
    first = status["history"][0] | {"by_layer": [4] * 4, "rates": [0.01] * 4}
    score = {"loss": 4, "top1": 0, "top3": 0}
    status["history"] = [
        first | {"version": n, "evaluation": {"version": n, "overall": score, "makers": {}}}
        for n in range(12)
    ]
    status["history"][10]["reverted_to"] = 3
    status["history"][11]["taken_from"] = {"model": "de", "version": 1}
    await page.route("**/v1/admin/status*", lambda route: route.fulfill(json=status))
    await page.set_viewport_size({"width": width, "height": 800})
    await sign_in(page, cluster)
    for chart in "coverage", "loss", "rate":
        labels = page.locator(f"#{chart} svg text", has_text=re.compile("^(revert|adopt)"))
        await expect(labels.first).to_be_visible()
        assert ", ".join(await labels.all_text_contents()) == "revert, adopt"
        frame = await page.locator(f"#{chart} svg").bounding_box()
        boxes = [await label.bounding_box() for label in await labels.all()]
        edges = [edge for box in boxes for edge in (box["x"], box["x"] + box["width"])]
        assert (edges := [frame["x"], *edges, frame["x"] + frame["width"]]) == sorted(edges)
    await screenshot(page, f"events-{width}")
    await page.unroute_all(behavior="ignoreErrors")


async def test_a_round_that_awaits_three_of_nine_holders_gives_whole_reasons_and_advice(
    start_cluster, maskable_settings, page
):
    cluster = await start_cluster(replace(maskable_settings, goal=10, masks=MaskSettings()), holders=9)
    key = cluster.maker_keys["maker-0"]
    for name in "abcdefghij":
        token = tokens.sign(key, "phone", maker="maker-0", subject=name)
        async with Client(cluster.urls, token, masking=masking(cluster.seats, key, "maker-0", name)) as phone:
            await phone.submit(await phone.invitation(Profile(2)), {0: np.full(72, 0.01, np.float32)}, 1)
        if name == "a":
            await asyncio.gather(*(holder.kill() for holder in cluster.holders[6:]))
    await sign_in(page, cluster)
    reason = page.locator("#waiting-for")
    await expect(reason.locator("code")).to_have_text("layerfold holders list")
    for holder in cluster.holders[6:]:
        await expect(reason).to_contain_text(holder.url.rpartition("/")[2])
    await screenshot(page, "holders")
