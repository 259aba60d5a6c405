"""The web page in real Chromium, served by a real aggregator."""

import asyncio
import itertools

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.operator import Evaluation, Score
from layerfold.protocol.scores import BASE
from tests.kit import browser, several
from tests.trust.callers import call, phone_of, published

MARKUP = "<img src=x onerror=alert(1)>"

page = browser.page
expect.set_options(timeout=60_000)


async def test_a_maker_signs_in_and_sees_only_its_own_figures(start_cluster, page):
    cluster = await start_cluster()
    for index in range(4):
        await phone_of(cluster, f"maker-{index}", "p").take_part()
    await published(cluster.operator, 1)
    scores = {"maker-0": Score(4.5, 0.25, 0.5), "maker-1": Score(7.25, 0.25, 0.5)}
    await cluster.operator.record_evaluation(Evaluation(1, scores["maker-1"], scores))
    await cluster.operator.release(0)
    await cluster.operator.release(1, ["maker-0", "maker-1"], 0.5)
    token = tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0")
    await page.goto(f"{cluster.urls[0]}/#token={token}")
    await expect(page.locator("#own-rounds tr").nth(1).locator("td")).to_have_text(["1", "1", "", "4.500"])
    await expect(page.locator("#own-shipped")).to_contain_text("on trial with 50% of the phones of maker-0.")
    await expect(page.locator("#round")).to_be_hidden()
    assert "maker-1" not in (text := await page.content()) and "7.25" not in text
    await page.get_by_text("Forget token").click()
    await expect(page.locator("#own")).to_be_hidden()


async def test_the_page_follows_a_round(start_cluster, page):
    cluster = await start_cluster()
    url, requests, token = cluster.urls[0], [], tokens.sign(cluster.operator_key, "viewer")
    page.on("request", lambda request: requests.append(request.url))
    response = await page.goto(f"{url}/#token={token}")
    policy = response.headers["content-security-policy"]
    assert "default-src" in policy and "unsafe" not in policy
    await expect(page.locator("#round-number")).to_have_text("Round 1")
    await expect(page.locator("#loss")).to_contain_text("No scores yet")
    assert page.url == f"{url}/"

    for index in range(4):
        await phone_of(cluster, f"maker-{index}", "p").take_part()
    await published(cluster.operator, 1)
    await phone_of(cluster, "maker-5", "p").take_part()
    await call(f"{url}/v1/versions/latest", credential="nonsense")
    for version, loss in enumerate((5.0, 4.5)):
        score = Score(loss, 0.25, 0.5)
        await cluster.operator.record_evaluation(Evaluation(version, score, {"maker-0": score}))
    await cluster.operator.pause()

    await expect(page.locator("#phase")).to_have_text("paused")
    await expect(page.locator("#meters")).to_contain_text("1 of 4")
    await expect(page.locator("#waiting-for")).to_contain_text("aused")
    await expect(page.locator("#coverage rect.level-1")).to_have_text("Round 1, blocks.0: 4 phones, Q = 2")
    await expect(page.locator("#coverage rect.short")).to_have_count(3)
    await expect(page.locator("#loss-makers tr", has_text="maker-0").locator("td")).to_have_text(
        ["maker-0", "4.500", "−0.500", "25.0%", "50.0%", "1", "0"]
    )
    await expect(page.locator("#loss-baseline")).to_have_text("Changes are from version 0, the first.")
    await cluster.operator.release(1)
    await cluster.operator.release(0, share=0.5)
    await expect(page.locator("#versions")).to_contain_text("release 2 is version 1 · version 0 on trial")
    await expect(page.locator("#loss-makers")).to_contain_text("Since 1")
    await expect(page.locator("#loss-makers tr", has_text="maker-0")).to_contain_text("+0.000")
    await page.locator("#coverage").focus()
    for key in ("ArrowLeft", "ArrowUp"):
        await page.keyboard.press(key)
    await expect(page.locator("#coverage-cell")).to_have_text("Round 1, blocks.1: 0 phones, Q = 2")
    await expect(page.locator("#refusals tr", has_text="bad_token").locator("td").last).to_have_text("1")
    await expect(page.locator("#nodes .pill")).to_have_text(["leader", "ready"])
    assert all(each.startswith(f"{url}/") and token not in each for each in requests[1:])

    await cluster.aggregators[0].kill()
    await expect(page.get_by_role("alert")).to_contain_text("does not answer")
    await expect(page.locator("main.old #round-number")).to_have_text("Round 2")
    await expect(page.locator("#versions")).to_have_text("Current version and release unknown")
    await cluster.aggregators[0].start()
    await expect(page.locator("#link")).to_have_text("paused")

    await (second := cluster.add_aggregator()).start()
    await second.ready()
    await second.kill()
    await expect(page.locator("#nodes tr", has_text=second.name).locator(".pill.bad")).to_have_text("gone")
    await expect(page.locator("#link.bad")).to_have_text("1 server not ready")
    await cluster.storage[0].kill()
    await expect(page.get_by_role("alert")).to_contain_text("No storage node answers")
    await expect(page.locator("#outage td:nth-child(odd)")).to_have_text([cluster.storage[0].name, "down"])


async def test_key_holders_are_among_the_servers(start_cluster, page):
    cluster = await start_cluster()
    seat = {"url": "https://holder:7500", "keys": []}
    holders = [seat | {"name": "acme", "trouble": ""}, seat | {"name": "bolt", "trouble": MARKUP}]
    status = msgspec.to_builtins(await cluster.operator.status()) | {"holders": holders}
    await page.route("**/v1/admin/status*", lambda route: route.fulfill(json=status))
    await page.goto(f"{cluster.urls[0]}/#token={tokens.sign(cluster.operator_key, 'viewer')}")
    await expect(page.locator("#nodes tr", has_text="key holder").locator("td")).to_have_text(
        ["acme", "key holder", "ready", "https://holder:7500", "bolt", "key holder", "not ready", MARKUP]
    )
    await page.unroute_all(behavior="ignoreErrors")


async def test_charts_survive_a_restore_and_a_huge_loss_and_old_scores_say_so(start_cluster, page):
    cluster = await start_cluster()

    async def with_a_past(route):
        status = await (await route.fetch()).json()
        status["history"] = [
            status["history"][0] | {"version": version, "by_layer": [4] * 4, "rates": [0.01] * 4}
            for version in (*range(20), *range(1799161200000, 1799161200010))
        ]
        for index, past in enumerate(status["history"][:24]):
            score = {"loss": 3e30 if index == 9 else 4 - index / 100, "top1": 0, "top3": 0}
            score |= {"word_top1": 0.123, "word_top3": 0.234}
            if index not in (4, 6):
                past["evaluation"] = {"version": past["version"], "overall": score, "makers": {}}
        status["next_settings"]["privacy"] = {"epsilon": 8, "delta": 1e-7, "rounds": 9}
        trial = {"target": {"version": 3}, "audience": {"share": 0.1}}
        status["shipping"] |= {"number": 1, "trial": trial}
        status["on_trial"] = [3]
        await route.fulfill(json=status)

    await page.route("**/v1/admin/status*", with_a_past)
    await page.set_viewport_size({"width": 360, "height": 700})
    await page.goto(f"{cluster.urls[0]}/#token={cluster.operator_token}")
    await expect(page.locator("#loss-age")).to_contain_text("6 versions ago")
    await expect(page.locator("#loss-makers")).to_contain_text("23.4%")
    await expect(page.locator("#versions")).to_have_text("Version 0 published · version 3 on trial")
    await expect(page.locator("#loss-baseline")).to_contain_text("which has no such score")
    await expect(page.locator('#coverage rect[data-layer="0"]')).to_have_count(31)
    await expect(page.locator("#facts .caution")).to_have_text("From the next round: ε = 8, δ = 1e-7")
    joined = await page.locator("#loss polyline").evaluate_all("all => all.map(one => one.points.length)")
    assert joined == [4, 17] and await page.locator("#loss circle").count() == 2
    assert await page.evaluate("document.documentElement.scrollWidth") == 360
    for chart in ("coverage", "loss", "rate"):
        await expect(page.locator(f"#{chart}")).to_contain_text("restore")
        frame, *labels = await page.locator(f"#{chart} :is(svg, text)").evaluate_all(
            "all => all.map(one => one.getBoundingClientRect().toJSON())"
        )
        assert all(frame["left"] <= box["left"] and box["right"] <= frame["right"] for box in labels)
        for a, b in itertools.combinations(labels, 2):
            assert a["right"] <= b["left"] or b["right"] <= a["left"] or abs(a["y"] - b["y"]) > 9


async def test_the_page_asks_for_a_token_and_keeps_text_as_text(start_cluster, page):
    cluster = await start_cluster()
    await page.goto(cluster.urls[0])

    async def enter(token):
        await page.get_by_label("Viewer's token").fill(token)
        await page.keyboard.press("Enter")

    await enter("hünter2")
    await expect(page.get_by_role("alert")).to_contain_text("not a token")
    await enter(cluster.operator_token[:-5])
    await expect(page.get_by_role("alert")).to_contain_text("cut short")
    await enter(tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p"))
    await expect(page.get_by_role("alert")).to_contain_text("refused the token")
    await expect(page.locator("main")).to_be_hidden()

    async def with_markup(route):
        status = await (await route.fetch()).json()
        score = {"loss": 1.0, "top1": 0.0, "top3": 0.0}
        status["history"][0]["evaluation"] = {"version": 0, "overall": score, "makers": {MARKUP: score}}
        status["layers"][0] = status["storage"][0]["detail"] = status["aggregators"][0]["name"] = MARKUP
        status |= {"waiting_for": MARKUP, "warnings": [MARKUP], "refusals": {MARKUP: 1}}
        await route.fulfill(json=status)

    await page.route("**/v1/admin/status*", with_markup)
    await enter(f" Bearer {cluster.operator_token} ")
    await expect(page.locator("#link")).to_have_text("1 warning")
    await page.reload()
    for part in ("waiting-for", "warnings", "coverage", "loss", "loss-makers", "nodes", "refusals"):
        await expect(page.locator(f"#{part}")).to_contain_text(MARKUP)
    await expect(page.locator("main img")).to_have_count(0)

    await page.get_by_role("button", name="Forget token").click()
    await page.reload()
    await expect(page.locator("#sign-in")).to_be_visible()


async def test_the_page_says_nothing_false_of_deleted_versions_reverts_pauses_or_a_proxys_error(
    start_cluster, page
):
    cluster = await start_cluster()

    async def with_a_past(route):
        status = await (await route.fetch()).json()
        first, score = status["history"][0], {"loss": 4, "top1": 0, "top3": 0}
        status["history"] = [
            first | {"version": version, "by_layer": [4] * 4, "rates": [0.01] * 4}
            for version in (70, 71, 104, 105, 106)
        ]
        status["history"][0]["evaluation"] = {"version": 70, "overall": score, "makers": {}}
        status["history"][-1]["reverted_to"] = 71
        pair = {"candidate": {"version": 105}, "against": {"version": 70}}
        status |= {"paused": True, "comparison": {"comparison": pair, "verdict": None}}
        status["reverts"] = [
            {"version": 24, "reverted_to": 16, "at": 1},
            {"version": 106, "reverted_to": 71, "at": 2},
        ]
        await route.fulfill(json=status)

    await page.route("**/v1/admin/status*", with_a_past)
    await page.goto(f"{cluster.urls[0]}/#token={cluster.operator_token}")
    await expect(page.locator("#loss-age")).to_contain_text("36 versions ago")
    assert await page.locator("#rate polyline").evaluate_all("all => all.map(one => one.points.length)") == [
        2,
        3,
    ]
    await expect(page.locator("#changes tr")).to_contain_text(
        ["106 has the weights of 71", "24 has the weights of 16"]
    )
    await expect(page.locator("#comparison")).to_contain_text("waits for the rounds to resume")
    await expect(page.locator('#coverage .closed[data-round="106"]').first).to_contain_text(
        "dropped by a revert"
    )

    await page.route(
        "**/v1/admin/status*", lambda route: route.fulfill(status=503, json={"error": "no upstream"})
    )
    await expect(page.get_by_role("alert")).to_contain_text("answered 503")
    await expect(page.locator("main.old")).to_be_visible()


async def play(cluster, **losses):
    """A round in which two phones of each maker report that loss, or none."""

    async def phone(maker, loss, index):
        token = tokens.sign(cluster.maker_keys[maker], "phone", maker=maker, subject=f"p{index}")
        async with Client(cluster.urls, token) as client:
            invitation = await client.invitation(Profile(2))
            report = {BASE: Score(loss + index / 1e4, 0.2, 0.4)} if loss else {}
            return (await client.submit(invitation, {0: np.full(72, 0.01, np.float32)}, 1, report)).round

    rounds = await asyncio.gather(*(phone(*each, index) for each in losses.items() for index in range(2)))
    await published(cluster.operator, rounds[0])


async def test_the_pages_median_does_not_improve_because_a_maker_is_missing(
    start_cluster, tiny_settings, page
):
    cluster = await start_cluster(replace(tiny_settings, goal=8), makers=tuple("abcd"))
    await play(cluster, a=4.0, b=4.2, c=4.4, d=4.6)
    await play(cluster, a=4.05, b=4.25, c=4.45, d=None)
    await page.goto(f"{cluster.urls[0]}/#token={cluster.operator_token}")
    median = page.locator("#phones-makers tr", has_text="Median").locator("td")
    await expect(median.nth(1)).to_have_text("4.250")
    await expect(median.nth(2)).to_have_text("+0.050")


async def test_the_pages_advice_to_revert_ends_with_the_revert(start_cluster, tiny_settings, page):
    cluster = await start_cluster(replace(tiny_settings, goal=2), makers=("acme",))
    for loss in (4, 9, 9, 9):
        await play(cluster, acme=loss)
    await page.goto(f"{cluster.urls[0]}/#token={cluster.operator_token}")
    await expect(page.locator("#warnings")).to_contain_text("layerfold revert 0")
    await page.goto(
        f"{cluster.urls[0]}/#token={tokens.sign(cluster.maker_keys['acme'], 'maker', maker='acme')}"
    )
    await expect(page.locator("#own-warnings")).to_contain_text("from 4.000 at version 0")
    await page.goto(f"{cluster.urls[0]}/#token={cluster.operator_token}")
    await cluster.operator.revert(0)
    await expect(page.locator("#round-number")).to_have_text("Round 6")
    assert "revert" not in await page.locator("#warnings").inner_text()
    await expect(page.locator("#phones-makers .pill.bad")).to_have_count(0)


MISFITS = """() => {
  const found = [], walker = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
  for (let node; (node = walker.nextNode()); ) {
    if (node.data.startsWith("http")) continue;
    const card = node.parentElement.closest(".card")?.getBoundingClientRect();
    for (const { index, 0: word } of node.data.matchAll(/\\w+/g)) {
      const range = new Range();
      range.setStart(node, index), range.setEnd(node, index + word.length);
      const boxes = [...range.getClientRects()];
      if (boxes.length > 1 || boxes.some((box) => card && box.right > card.right)) found.push(word);
    }
  }
  return found;
}"""


async def test_the_page_marks_gaps_and_windows_gives_reasons_and_fits_long_numbers(
    start_cluster, tiny_settings, page
):
    cluster, jump = await start_cluster(replace(tiny_settings, goal=4), makers=("a", "b")), 1799161200000
    await play(cluster, a=None, b=None)
    await page.goto(f"{cluster.urls[0]}/#token={cluster.operator_token}")
    await expect(page.locator("#loss")).to_contain_text("No recent round had scores from 2 phones")
    await play(cluster, a=3.9, b=3.9)
    for window, losses in (
        (32, {"a": 3.9, "b": 3.9}),
        (128, {"a": 4.9, "b": 4.9}),
        (128, {"a": 3.8, "b": None}),
    ):
        await cluster.operator.change_settings({"recipe": {"window": window}})
        await play(cluster, **losses)
    await cluster.operator.release(1)
    await expect(page.locator("#phones-makers")).to_contain_text("Since 1")
    await expect(page.locator("#phones-makers td:nth-child(3)")).to_have_text(["−0.100", "–", "–"])
    await expect(page.locator("#phones line.mark")).to_have_count(2)
    assert await page.locator("#phones polyline").evaluate_all(
        "all => all.map(one => one.points.length)"
    ) == [2, 2]

    async def with_a_past(route):
        status = await (await route.fetch()).json()
        last, release = status["history"][-1], status["shipping"]["history"][0]
        status["history"] = [last | {"version": jump + n} for n in (32, 33, 48, 49)]
        status["scores"] = [status["scores"][0] | {"version": jump + 32}]
        status["rises"] = [{"maker": "a"}]
        status["shipping"] |= {
            "target": {"version": jump + 32},
            "history": [release | {"version": jump + 32}],
        }
        status["reverts"] = [{"version": jump + 33, "reverted_to": jump, "at": 1}]
        pair = {"candidate": {"version": jump + 49}, "against": {"version": jump}}
        status["comparison"] = {"comparison": pair, "verdict": "unclear", "makers": {}}
        await route.fulfill(json=status)

    await page.route("**/v1/admin/status*", with_a_past)
    await expect(page.locator("#comparison")).to_contain_text("too few phones compared them")
    await expect(page.locator("#phones-baseline")).to_contain_text("Two makers have no median")
    cells = await page.locator('#coverage [data-layer="0"]').evaluate_all(
        "all => all.map(one => one.x.baseVal.value)"
    )
    assert np.diff(cells[:4]) / (cells[1] - cells[0]) == pytest.approx([1, 2, 1], abs=0.01)
    await expect(page.locator("#coverage")).to_contain_text("…0048")
    for width in (1280, 390, 320):
        await page.set_viewport_size({"width": width, "height": 700})
        await page.reload()
        await expect(page.locator("#comparison")).to_contain_text("too few")
        assert await page.evaluate(MISFITS) == [], width
        assert await page.evaluate("document.documentElement.scrollWidth") == width


async def test_a_page_that_was_opened_before_init_counts_no_refusals(
    start_cluster, tiny_checkpoint, tiny_settings, page
):
    cluster = await start_cluster(checkpoint=None)
    await page.goto(f"{cluster.urls[0]}/#token={cluster.operator_token}")
    await expect(page.get_by_role("alert")).to_contain_text("layerfold init")
    await cluster.init(tiny_checkpoint, tiny_settings)
    await expect(page.locator("#refusals")).to_have_text("None")


async def test_the_page_offers_the_models_that_the_token_allows(
    start_cluster, page, tiny_checkpoint, tiny_settings
):
    cluster = await start_cluster()
    added = {name: await cluster.add_model(name, tiny_checkpoint, tiny_settings) for name in ("de", "fr")}
    await several.play(cluster, "de")
    await page.goto(f"{cluster.urls[0]}/#token={tokens.sign(cluster.operator_key, 'viewer')}")
    await expect(page.locator("#models b")).to_have_text(["default", "de", "fr"])
    await page.get_by_label("Model", exact=True).select_option("de")
    await expect(page.locator("#round-number")).to_have_text("Round 2")
    await cluster.delete_model(added["de"].model)
    await expect(page.locator("#round-number")).to_have_text("Round 1")

    await cluster.operator_of("fr").release(0)
    token = tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0", models=["fr"])
    await page.goto(f"{cluster.urls[0]}/#token={token}")
    await expect(page.locator("#own-shipped")).to_contain_text("Release 1 is version 0.")
    await expect(page.locator("#models b")).to_have_text(["fr"])
