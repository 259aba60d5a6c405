"""Whole turns and releases with the library, against real servers."""

import asyncio
import json
from pathlib import Path

import numpy as np
import pytest
import torch
from aiohttp import web

from layerfold.client import Client
from layerfold.protocol import tensors, tokens, weights
from layerfold.protocol.recipe import RecipeSettings
from tests.client.front_end import front_end
from tests.kit.apps import TEXTS, App, by_both_hosts, endorse, loss_of, model, publish_kit
from tests.kit.links import request_in, watched_link
from tests.kit.native import needs_library
from tests.trust.callers import layerfold, published

pytestmark = needs_library
BATCHES = [[text[:13]] for text in TEXTS[:2]]


def noting(bodies):
    async def hook(request, forward):
        if request.method == "PUT":
            bodies.append(await request.read())
        return await forward()

    return hook


async def test_a_whole_turn_publishes_what_the_trainer_would_have(phone_in):
    _, phone = await phone_in()
    after = await phone.check_round(done := await phone.turn(texts=[], batches=BATCHES))
    before, trainer = model().checkpoint, model().trainer
    trainer.load(before.tensors)
    wanted = trainer.train([*map(torch.tensor, BATCHES)], [each["layer"] for each in done.receipt["layers"]])
    for index, delta in wanted.items():
        new, old = (weights.join(before.layout.layers[index], each.tensors) for each in (after, before))
        assert np.linalg.norm(new - old - delta) < 1e-3 * np.linalg.norm(delta)
    assert {path.name for path in phone.folder.iterdir()} == {"files", "lock", "notes"}


async def test_a_phone_that_is_not_due_asks_nobody(phone_in):
    (cluster, phone), asked = await phone_in(), []

    async def send_away(request, forward):
        asked.append(request.path)
        return web.json_response({"status": "come_back", "reason": "paused", "after_s": 1e9, "before_s": 2e9})

    async with front_end(cluster.urls[0], send_away) as url:
        first, second = await phone.turn(urls=[url]), await phone.turn(urls=[url])
    assert (first.status, first.reason, second.status, set(asked)) == (
        "not_now",
        "paused",
        "not_now",
        {"/v1/check-in"},
    )
    assert not second.reason and 7 * 86_400 < second.next_turn_s <= first.next_turn_s <= 8 * 86_400


@by_both_hosts
async def test_a_release_comes_whole_and_the_one_before_it_stays(phone_in):
    cluster, phone = await phone_in()
    assert ((none := await phone.release()).status, none.reason) == ("refused", "not_found")
    trained = await phone.check_round(await phone.turn())
    await cluster.operator.release(1)
    first = await phone.release()
    await cluster.operator.release(0)
    second = await phone.release()
    assert [(each.release, each.version) for each in (first, second)] == [(1, 1), (2, 0)]
    assert {"manifest", "frozen", "assets/standin.json"} < second.files.keys()
    for index, file in enumerate(trained.manifest.layer_files("average")):
        assert Path(first.files[f"layers/{index}"]).read_bytes() == await cluster.operator.file(file.name)


@by_both_hosts
async def test_it_can_require_a_budget_and_then_sends_the_same_size_with_no_text(phone_in, tmp_path):
    (cluster, phone), bodies = await phone_in({"goal": 4, "quorum": 2, "recipe": RecipeSettings()}), []
    assert (await phone.turn(max_epsilon=8)).status == "not_private"
    assert (await cluster.status()).round.counted == 0
    await cluster.operator.change_settings({"privacy": {"epsilon": 8}})
    await cluster.operator.end_round(1)
    await published(cluster.operator, 1)
    assert (await phone.turn(max_epsilon=7, folder=str(tmp_path / "7"))).status == "not_private"
    async with front_end(cluster.urls[0], noting(bodies)) as url:
        assert (await phone.turn(urls=[url], max_epsilon=8, folder=str(tmp_path / "8"))).receipt["blinded"]
        silent = await App.of(cluster, tmp_path, name="silent")
        assert (await silent.turn(urls=[url], texts=[])).receipt["blinded"]
    sizes = [{key: len(value) for key, value in tensors.view(body).metadata.items()} for body in bodies]
    assert sizes[0] == sizes[-1] == {"examples": 1, "score": 29, "words": 19}


async def test_it_scores_the_versions_of_a_comparison_and_keeps_none(phone_in, tmp_path):
    (cluster, phone), bodies = await phone_in(), []
    trained = await phone.check_round(await phone.turn())
    await cluster.operator.compare(1, against=0, precision="float32")
    other = await App.of(cluster, tmp_path, name="other")
    async with front_end(cluster.urls[0], noting(bodies)) as url:
        assert (await other.turn(urls=[url], texts=[], batches=BATCHES, held_out=BATCHES)).status == "ok"
    told = {
        key: float(value[:9]) for key, value in tensors.view(bodies[0]).metadata.items() if "score" in key
    }
    old, new = (loss_of(each.tensors, TEXTS[:2]) for each in (model().checkpoint, trained))
    assert told == pytest.approx({"score": new, "score.0": old, "score.1": new}, abs=1e-4)
    assert len([*other.folder.glob("files/*-weights.*")]) == len(trained.manifest.layers) + 1


async def test_it_scores_one_side_in_8_bits_and_the_other_as_released(phone_in, tmp_path):
    (cluster, phone), bodies = await phone_in(sealed_files=True), []
    # With nothing left to draw. Some draws of layers and text give both precisions nearly the same loss.
    await phone.check_round(await phone.turn(texts=[], batches=BATCHES, budget=4), layers=4)
    await cluster.operator.release(0)
    asked = await cluster.operator.compare(1, against=0, precision="int8")
    other = await App.of(cluster, tmp_path, name="other")
    async with front_end(cluster.urls[0], noting(bodies)) as url:
        assert (await other.turn(urls=[url], texts=[], batches=BATCHES, held_out=BATCHES)).status == "ok"
    told = tensors.view(bodies[0]).metadata
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="python")
    async with Client(cluster.urls, token) as client:
        for ref, precision in asked.sides:
            score, errors = float(told[f"score.{ref.version}"][:9]), {}
            for kind in "average", "int8":
                errors[kind] = abs(loss_of((await client.download(ref, kind)).tensors, TEXTS[:2]) - score)
            assert 5 * errors[precision] < max(errors.values())


async def test_sealed_files_come_from_the_plain_port(phone_in):
    (cluster, phone), asked = await phone_in({"recipe": RecipeSettings(rate=0.01)}, sealed_files=True), []

    async def note(data, _):
        if request_in(data) == "GET files":
            asked.append(data.split()[1])

    async with watched_link(cluster.urls[0], note) as url:
        await phone.check_round(await phone.turn(urls=[url]))
    assert not [name for name in asked if b"-weights" in name or name.endswith(b"int6")]


@by_both_hosts
async def test_it_takes_part_after_a_restore(phone_in, start_cluster, tmp_path):
    """A restore makes version numbers too large for 32 bits."""
    (old, phone), cluster = await asyncio.gather(phone_in(), start_cluster(checkpoint=None))
    await layerfold("backup", tmp_path / "backup", "--config", old.config_path)
    await layerfold("restore", tmp_path / "backup", "--config", cluster.config_path)
    await cluster.ready()
    await layerfold("resume", "--without-privacy", "--config", cluster.config_path)
    number = (await phone.turn(urls=cluster.urls)).receipt["round"]
    await cluster.operator.release(number - 1)
    assert (await phone.release(urls=cluster.urls)).version == number - 1 > 2**32


async def test_only_a_sound_kit_that_the_cluster_signed_is_run(start_cluster, tiny_settings, tmp_path):
    await endorse(cluster := await start_cluster(tiny_settings, model().checkpoint))
    first, second, third, fourth = [await App.of(cluster, tmp_path, name=name) for name in "abcd"]
    assert (await first.turn()).status == "no_kit"
    wrong = await publish_kit(cluster, model().kit[:-100])
    assert (await second.turn()).status == "unusable"
    await publish_kit(cluster, model().kit)

    async def swap(request, forward):
        answer = await forward()
        if b'"kit"' in (answer.body or b"") and request.method == "POST":
            (told := json.loads(answer.body))["kit"].update(name=wrong.name, size_bytes=wrong.size_bytes)
            answer.body = json.dumps(told).encode()
        return answer

    async with front_end(cluster.urls[0], swap) as url:
        done = await third.turn(urls=[url])
    assert done.status == "unsound" and "the kit is not signed" in done.message
    assert not any(third.folder.glob("files/*")) and (await fourth.turn()).status == "ok"


@by_both_hosts
async def test_an_apps_mistake_is_named(phone_in):
    _, phone = await phone_in()
    mistakes = {"root_key": "abc", "cluster": "", "urls": ["localhost"], "token": "a b", "budget": 0}
    for name, value in mistakes.items():
        done = await phone.turn(**{name: value})
        assert done.status == "bad_argument" and {"urls": "address"}.get(name, name) in done.message


@pytest.mark.parametrize("word", ["-kit", "updates"])
async def test_it_leaves_an_answer_that_trickles(phone_in, word):
    (cluster, phone), trickled = await phone_in(), []

    async def trickle_once(request, forward):
        answer = await forward()
        if word not in request.path or trickled:
            return answer
        trickled.append(page := web.StreamResponse())
        await page.prepare(request)
        while True:
            await page.write(b" ")
            await asyncio.sleep(0.2)

    async with front_end(cluster.urls[0], trickle_once) as url:
        await phone.check_round(await phone.turn(urls=[url]))
    assert trickled
