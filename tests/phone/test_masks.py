"""Masked rounds with real holders, who open nothing unless the envelopes and codes are exactly right."""

import contextlib
import json
import subprocess
from pathlib import Path

import msgspec
import numpy as np
import pytest
import torch
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import asdict, replace

from layerfold.masks.terms import Round
from layerfold.protocol import names, tokens, weights
from layerfold.protocol.masking import MaskSettings
from tests.client.front_end import front_end
from tests.kit.apps import EXACT, TEXTS, App, by_both_hosts, loss_of, model, publish_kit
from tests.kit.native import needs_library
from tests.trust.callers import model_of

pytestmark = needs_library
BATCHES = [[text[:13]] for text in TEXTS[:2]]
MASKED = {"goal": 100, "masks": MaskSettings(), "recipe": replace(EXACT, importance=False)}


async def test_ten_masked_phones_move_the_model_as_the_trainer_would(phone_in, tmp_path):
    """The second round has a clip, and the third a comparison."""
    (cluster, _), trainer, losses = await phone_in(MASKED, holders=3), model().trainer, []
    for number in (1, 2, 3):
        before = await model_of(cluster, number - 1)
        losses.append(loss_of(before.tensors, TEXTS[:2]))
        phones = [await App.of(cluster, tmp_path, name=f"p{number}-{n}") for n in range(10)]
        for phone in phones:
            done = await phone.turn(texts=[], batches=BATCHES, held_out=BATCHES, reach=2)
            assert done.status == "ok", done
        if number == 2:
            await cluster.operator.compare(1, against=0, precision="float32")
        await cluster.operator.end_round(number)
        after = await model_of(cluster, number)
        for index, wanted in trainer.train([*map(torch.tensor, BATCHES)], [2, 3]).items():
            new, old = (
                weights.join(after.manifest.layout.layers[index], each.tensors) for each in (after, before)
            )
            outcome = after.manifest.round.layers[index]
            assert outcome.opened == 10
            # Rounding adds a fiftieth to so small a bucket, but at random, and so not along the step.
            assert np.vdot(new - old, wanted) / np.vdot(wanted, wanted) == pytest.approx(1, abs=0.01)
            assert np.linalg.norm(new - old - wanted) < 0.04 * np.linalg.norm(wanted)
    told = [each.makers["maker-0"].loss.mean for each in (await cluster.status()).scores]
    assert told == pytest.approx(losses, abs=1e-3)
    compared = (await cluster.status()).comparison.makers["maker-0"]
    assert compared.loss.mean == pytest.approx(losses[1] - losses[0], abs=1e-3)


async def test_it_trains_no_more_layers_than_its_invitation_asks_for(phone_in):
    cluster, phone = await phone_in(MASKED, holders=3)

    async def change(request, forward):
        answer = await forward()
        if request.method == "POST" and (told := json.loads(answer.body)).get("terms"):
            answer.body = json.dumps(told | {"max_layers": 1, "prices": [1e4, 1e4, 1e4, 0]}).encode()
        return answer

    async with front_end(cluster.urls[0], change) as url:
        done = await phone.turn(urls=[url])
    assert [one["layer"] for one in done.receipt["layers"]] == [3]


async def test_neither_a_later_kit_nor_an_invitations_precision_reaches_a_phone(phone_in):
    (cluster, phone), fetched = await phone_in(MASKED, holders=3), []
    await cluster.operator.end_round(1)
    await model_of(cluster, 1)
    await cluster.operator.compare(1, against=0, precision="float32")
    await cluster.operator.end_round(2)
    halved = (await model_of(cluster, 2)).manifest.layers[0].bfloat16.name
    assert (await phone.turn()).status == "ok"
    await publish_kit(cluster, b"no kit at all")

    async def change(request, forward):
        fetched.append(request.path)
        answer = await forward()
        if request.method == "POST" and (told := json.loads(answer.body)).get("terms"):
            told["compare"]["precision"] = "bfloat16"
            answer.body = json.dumps(told).encode()
        return answer

    async with front_end(cluster.urls[0], change) as url:
        done = await (await phone.another("second")).turn(urls=[url])
    assert (done.status, done.receipt["round"]) == ("ok", 3), done
    assert not [path for path in fetched if halved in path or "bfloat16" in path]


@by_both_hosts
async def test_it_sends_only_under_masks_by_its_own_holders(phone_in, tmp_path):
    cluster, phone = await phone_in({"goal": 100}, holders=3)
    assert ((done := await phone.turn()).status, "has no masks" in done.message) == ("not_masked", True)
    await cluster.operator.change_settings({"masks": {"bits": 12}, "learning": {"weights": "device"}})
    await cluster.operator.end_round(1)
    assert not (await model_of(cluster, 1)).manifest.round.phones
    pins, key = [(name, *seat.keys) for name, seat in cluster.seats.items()], Ed25519PrivateKey.generate()
    doubts = {
        "no key that this app pins": {"holders": [(pins[0][0], "1" * 64), *pins[1:]]},
        "fewer holders": {"holders": [*pins, ("absent", "1" * 64)]},
        "smaller buckets": {"least_phones": 11},
        "another key": {"phone_key": key.private_bytes_raw().hex(), "public_key": tokens.public_hex(key)},
    }
    for number, (words, changes) in enumerate(doubts.items()):
        done = await (await phone.another(f"p{number}")).turn(**changes)
        assert done.status == "not_masked" and words in done.message, done
    assert (await cluster.status()).round.counted == 0
    assert (await (await phone.another("sure")).turn()).status == "ok"


@pytest.fixture
def first_box_fails(tmp_path):
    """The first three agreements only try the offers' keys."""
    shim, source = tmp_path / "shim.so", Path(__file__).with_name("failing_agreement.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DFAILING_CALL=4", "-o", shim, source], check=True)
    return ["env", f"LD_PRELOAD={shim}", "ASAN_OPTIONS=verify_asan_link_order=0"]


async def test_it_sends_nothing_if_a_box_could_not_be_sealed(phone_in, first_box_fails):
    _, phone = await phone_in(MASKED, holders=3)
    done = await phone.turn(prefix=first_box_fails)
    assert (done.status, done.message) == ("runtime", "libcrypto failed")


async def test_it_refuses_terms_that_an_operator_has_changed(phone_in):
    (cluster, phone), files = await phone_in(MASKED, holders=3), {}
    identity = Ed25519PrivateKey.generate()

    def offers(terms, **changes):
        return replace(
            terms, holders=tuple(replace(one, **changes).signed([identity]) for one in terms.holders)
        )

    changes = {
        "two offers": lambda terms: asdict(terms) | {"holders": terms.holders[:1] * 3},
        "a usable offer": lambda terms: offers(terms, box_key="0" * 64),
        "over a week": lambda terms: offers(terms, date_s=1),
        "another cluster": lambda terms: replace(terms, cluster="other"),
        "or round": lambda terms: replace(terms, base="other"),
        "no part": lambda terms: replace(terms, makers={}),
        "format is not 2": lambda terms: replace(terms, format=1),
        "another kit": lambda terms: replace(terms, kit="other"),
        "too few bits": lambda terms: replace(terms, most_phones=175),
        "rate is so small": lambda terms: replace(terms, recipe=replace(terms.recipe, rate=1e-19)),
    }

    async def change(request, forward):
        if (name := request.path.rpartition("/")[2]) in files:
            return web.Response(body=files[name])
        answer = await forward()
        if request.method == "POST" and (told := json.loads(answer.body)).get("terms"):
            data = msgspec.json.encode(
                changes[words](Round(await cluster.operator.file(told["terms"])).terms)
            )
            files[name := names.version_file(1, "terms", data).name] = data
            answer.body = json.dumps(told | {"terms": name}).encode()
        return answer

    pins = [
        (name, key)
        for name, seat in cluster.seats.items()
        for key in (*seat.keys, tokens.public_hex(identity))
    ]
    async with front_end(cluster.urls[0], change) as url:
        for number, words in enumerate(changes):
            done = await (await phone.another(f"p{number}")).turn(urls=[url], holders=pins)
            assert done.status == "not_masked" and words in done.message, done


async def test_a_saved_body_goes_only_to_holders_that_the_app_still_pins(phone_in):
    cluster, phone = await phone_in(MASKED, holders=3)

    async def kill_at_the_upload(request, forward):
        if "updates" not in request.path:
            return await forward()
        with contextlib.suppress(ProcessLookupError):
            phone.process.kill()
        return web.Response(status=502)

    async with front_end(cluster.urls[0], kill_at_the_upload) as url:
        assert (await phone.turn(urls=[url])).status == "killed"
    done = await phone.turn(holders=[(name, "1" * 64) for name in cluster.seats])
    assert done.status == "not_masked" and (await cluster.status()).round.counted == 0, done
