"""One phone, and several models on a real cluster."""

import asyncio
import json
import shutil
from pathlib import Path

import msgspec
import pytest
from aiohttp import web

from layerfold.client import Client
from layerfold.client.comparing import compare
from layerfold.errors import LayerfoldError
from layerfold.protocol import model_ids, tensors, tickets, tokens
from layerfold.protocol.messages import ComeBack, Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Reason, Refusal
from tests.client.front_end import front_end
from tests.kit.apps import TEXTS, by_both_hosts, endorse, loss_of, model, publish_kit
from tests.kit.native import needs_library
from tests.trust.callers import layerfold, published, until

pytestmark = needs_library
DE, FR = {"model": "de", "budget": 1}, {"model": "fr", "budget": 3}


async def added(cluster, name, has_kit=True):
    settings = (await cluster.status()).next_settings
    model_id = (await cluster.add_model(name, model().checkpoint, settings)).model
    if has_kit:
        await publish_kit(cluster, model().kit, model_id)
    await cluster.operator_of(name).status()
    return model_id


@by_both_hosts
async def test_it_trains_the_model_that_invites_it_and_follows_a_name_to_a_new_model(phone_in):
    cluster, phone = await phone_in()
    ids, releases = {name: await added(cluster, name) for name in ("de", "fr")}, {}
    for task, name, other in (DE, "de", "fr"), (FR, "fr", "de"):
        await cluster.operator_of(other).pause()
        done = await phone.turn(models=[DE, FR])
        await cluster.operator_of(other).resume()
        assert (done.status, done.model) == ("ok", name), done
        assert (done.receipt["model"], len(done.receipt["layers"])) == (ids[name], task["budget"])
        await published(operator := cluster.operator_of(name), 1)
        await operator.release(0)
        await operator.release(1)
        releases[name] = await phone.release(model=name)
        await endorse(cluster, new_keys=True)
    assert [(each.release, each.version) for each in releases.values()] == [(2, 1)] * 2
    await cluster.delete_model(ids["de"])
    anew = await added(cluster, "de")
    await cluster.operator_of("de").release(0)
    release, done = await phone.release(model="de"), await phone.turn(models=[DE])
    assert json.loads(Path(release.files["manifest"]).read_text())["model"] == anew
    assert (release.release, done.receipt["round"], done.receipt["model"]) == (1, 1, anew)
    await phone.check_round(await phone.turn())
    assert all(Path(path).exists() for path in releases["fr"].files.values())


async def test_an_upload_that_is_stuck_waits_while_another_model_has_a_turn(phone_in):
    cluster, phone = await phone_in()
    stuck, _ = await added(cluster, "de"), await added(cluster, "fr")

    async def hold_up(request, forward):
        ticket = tickets.peek(request.headers.get("Authorization", "").removeprefix("Bearer "))
        if ticket and ticket.scope == model_ids.scope_of(stuck):
            return web.Response(status=403)
        return await forward()

    async with front_end(cluster.urls[0], hold_up) as url, asyncio.timeout(120):
        assert (await phone.turn(urls=[url], models=[DE])).status == "unavailable"
        while (done := await phone.call("turn", urls=[url], models=[DE, FR])).status != "ok":
            assert done.status in ("unavailable", "not_now"), done
    assert done.model == "fr"
    assert (await phone.turn(models=[DE, FR], texts=[])).receipt["model"] == stuck


async def test_a_failure_is_reported_to_its_own_model(phone_in):
    cluster, phone = await phone_in()
    await added(cluster, "de", has_kit=False)
    assert (await phone.turn(models=[DE])).status == "no_kit"
    assert (await phone.turn(models=[{"model": "default"}])).status == "ok"

    async def blamed():
        return [name for name in ("default", "de") if (await cluster.operator_of(name).status()).last_turns]

    assert await until(blamed) == ["de"]


async def test_a_model_that_cannot_be_trained_is_left_out_of_the_next_check_in(phone_in):
    (cluster, phone), offered = await phone_in(), []
    await added(cluster, "de", has_kit=False)
    await added(cluster, "fr")

    async def note(request, forward):
        answer = await forward()
        if request.method == "POST":
            offered.append([each["model"] for each in (await request.json())["models"]])
            answer.body = json.dumps(json.loads(answer.body) | {"next_check_in_s": 0}).encode()
        return answer

    async with front_end(cluster.urls[0], note) as url:
        assert ((done := await phone.turn(urls=[url], models=[DE])).status, done.model) == ("no_kit", "de")
        await phone.call("turn", urls=[url], models=[DE, FR])
    assert offered[-1] == ["fr"]


async def test_a_mistake_in_the_models_is_named(phone_in):
    _, phone = await phone_in()
    for names in ["../de"], ["de", "de"], ["de", ""], [], [*"abcdefghijklmnopq"]:
        assert (await phone.turn(models=[{"model": name} for name in names])).status == "bad_argument"
    assert (await phone.release(model="../de")).status == "bad_argument"
    assert {(await phone.release(model="de")).reason, (await phone.turn(models=[DE])).reason} == {"not_found"}


async def test_both_clients_score_another_models_version_in_a_comparison(phone_in):
    (cluster, phone), bodies = await phone_in(sealed_files=True), []
    await phone.check_round(await phone.turn())
    await added(cluster, "de")
    await layerfold("compare", "default:1", "--against=0", "--name=de", "--config", cluster.config_path)
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="python")
    async with Client(cluster.urls, token) as client:
        invitation = await client.invitation(Profile(2), ["de"])
        losses = await compare(client, invitation, lambda model: loss_of(model.tensors, TEXTS[:2]))

    async def note(request, forward):
        bodies.append(await request.read())
        return await forward()

    batches = [[text[:13]] for text in TEXTS[:2]]
    async with front_end(cluster.urls[0], note) as url:
        done = await phone.turn(urls=[url], models=[DE], texts=[], batches=batches, held_out=batches)
    told = tensors.view(max(bodies, key=len)).metadata
    assert done.status == "ok" and losses[1] < losses[0]
    assert {n: float(told[f"score.{n}"][:9]) for n in (0, 1)} == pytest.approx(losses, abs=1e-4)


async def test_max_epsilon_holds_across_models(phone_in):
    """Two budgets of 4 come to 5.9, and three to 7.4."""
    cluster, last = await phone_in({"goal": 4, "quorum": 2, "privacy": BudgetSettings(epsilon=4)})
    for name, status in ("de", "ok"), ("fr", "ok"), ("it", "not_private"):
        await added(cluster, name)
        phone = await last.another(name)  # It need not wait for its next check-in.
        if name != "de":
            phone.folder.mkdir()
            shutil.copy(last.folder / "turns", phone.folder)
        assert (await phone.turn(models=[{"model": name}], max_epsilon=6)).status == status
        last = phone
    assert (await cluster.operator_of("it").status()).round.counted == 0


@pytest.mark.parametrize("status", ["no_text", "refused"])
async def test_a_model_whose_turn_gets_no_receipt_lets_the_others_go_first(phone_in, status):
    (cluster, phone), offered = await phone_in(), []
    await added(cluster, "de")
    await added(cluster, "fr")

    async def come_too_late(request, forward):
        if request.method == "PUT":
            await request.read()
            problem = msgspec.to_builtins(Refusal(Reason.STALE, "the round is over").problem)
            return web.json_response(problem, status=Reason.STALE.status)
        answer = await forward()
        if request.method == "POST":
            offered.append([model_ids.name_of(each["model"]) for each in (await request.json())["models"]])
            answer.body = json.dumps(json.loads(answer.body) | {"next_check_in_s": 0}).encode()
        return answer

    async with front_end(cluster.urls[0], come_too_late) as url:
        task = DE | {"texts": []} if status == "no_text" else DE
        assert (await phone.turn(urls=[url], models=[task])).status == status
        await phone.call("turn", urls=[url], models=[task, FR])
    assert offered[-1] == ["fr"]


async def test_a_model_whose_manifest_does_not_come_gives_way_in_both_clients(phone_in):
    (cluster, phone), offered = await phone_in(), []
    await added(cluster, "de")
    await added(cluster, "fr")

    async def no_files(request, forward):
        if request.method == "POST":
            offered.append([each["model"] for each in (await request.json())["models"]])
        return web.Response(status=404) if "files" in request.path else await forward()

    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="phone")
    async with front_end(cluster.urls[0], no_files) as url, Client(url, token) as client:
        assert (await phone.turn(urls=[url], models=[DE])).status == "unavailable"
        await phone.call("turn", urls=[url], models=[DE, FR])
        assert offered[-1] == ["fr"]
        for names in ["de"], ["de", "fr"]:
            with pytest.raises(LayerfoldError):
                await client.invitation(Profile(2), names)
        assert offered[-1] == ["fr"]


async def test_one_models_wait_does_not_hold_for_another(phone_in):
    cluster, phone = await phone_in()
    await added(cluster, "fr")

    async def rest(request, forward):
        return web.json_response(msgspec.to_builtins(ComeBack("resting", 86_400, 86_400)))

    async with front_end(cluster.urls[0], rest) as url:
        assert (await phone.turn(urls=[url], models=[DE])).status == "not_now"
    assert (await phone.turn(models=[FR])).status == "ok"
    assert (await phone.turn(models=[DE])).next_turn_s > 80_000
