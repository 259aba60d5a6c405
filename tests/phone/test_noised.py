"""Masked rounds under a budget. The noise would hide a mistake, so the test opens each body by itself."""

import json
import shutil
import sqlite3

import msgspec
import numpy as np
import pytest
import torch
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from layerfold.masks import arithmetic, body, noise, sharing
from layerfold.masks.terms import SCORES, Round
from layerfold.privacy import noised_scores
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Reason, Refusal
from tests.client.front_end import front_end
from tests.kit.apps import EXACT, TEXTS, loss_of, model
from tests.kit.native import needs_library
from tests.trust.callers import model_of

pytestmark = needs_library
BATCHES = [[text[:13]] for text in TEXTS[:2]]
SETTINGS = {"goal": 10, "masks": MaskSettings(bits=16), "recipe": replace(EXACT, importance=False)}
SETTINGS["privacy"] = BudgetSettings(epsilon=8, rounds=12, layers=2)


def rows_in(round, upload, cluster):
    """By slot, with every holder's key."""
    head, shares = upload.head, {slot: {} for slot in upload.head.slots}
    for position, holder in enumerate(cluster.holders):
        disk = sqlite3.connect(f"file:{holder.data_dir}/holder.sqlite?immutable=1", uri=True)
        key = X25519PrivateKey.from_private_bytes(*disk.execute("SELECT private FROM keys").fetchone())
        disk.close()
        own, at = head.unseal(head.box(upload.envelope, position), position, key), 0
        for place, slot in enumerate(head.slots):
            words = round.share_words(slot)
            shares[slot][position] = (
                sharing.expand(own, place, words) if len(own) == 32 else own[at:][: 8 * words]
            )
            at += 8 * words
    return {
        slot: next(sharing.candidates(own, 2)).row[: round.row_words(slot)] for slot, own in shares.items()
    }


async def test_it_sends_what_the_python_client_would_and_counts_its_own_turns(phone_in):
    """The second turn has a comparison. Each has a new name, as if the operator ignored the turns."""
    (cluster, last), trainer, sent = await phone_in(SETTINGS, holders=3), model().trainer, []
    first = await model_of(cluster, 0)
    loss = loss_of(first.tensors, TEXTS[:2])
    deltas = trainer.train([*map(torch.tensor, BATCHES)], [2, 3])

    async def keep(request, forward):
        if request.method == "PUT":
            sent.append((phone.folder / "body").read_bytes())
        return await forward()

    await cluster.operator.end_round(1)
    await model_of(cluster, 1)
    for number in 2, 3, 4:
        phone = await last.another(f"p{number}")
        if number > 2:
            phone.folder.mkdir()
            shutil.copy(last.folder / "turns", phone.folder)
        async with front_end(cluster.urls[0], keep) as url:
            done = await phone.turn(urls=[url], texts=[], batches=BATCHES, held_out=BATCHES, max_epsilon=8)
        if number == 4:
            break
        assert done.status == "ok", done
        round = Round(await cluster.operator.file(f"v{number}-terms.{sent[-1][4:36].hex()}"))
        rows = rows_in(round, upload := body.parse(round, sent[-1]), cluster)
        for index, delta in deltas.items():
            frame = round.frame(first.manifest.layout, index)
            plain = np.empty(arithmetic.padded(frame.values), np.float32)
            frame.unmask(plain, upload.codes[index], round.packing.unpack(rows[index], 1))
            wanted = body.of_delta(round, "maker-0", index, frame, delta, 2).plain.astype(float)
            assert np.std(plain - wanted) < 40 < np.std(wanted) / 10  # The cut alone has 37.5.
            assert plain @ wanted / (wanted @ wanted) == pytest.approx(1, abs=0.003)
            assert not rows[index][round.packing.words :].any()
        sums = 10**6 * sharing.signed(rows[SCORES])
        figures = noised_scores.read(sums, 0, noise.score_range(round, "maker-0"), 1, 2 * 10**6)
        assert [each.loss.mean for each in figures] == pytest.approx([loss, 0][: number - 1], abs=1e-3)
        assert all(each.phones == pytest.approx(10**6, rel=1e-3) for each in figures)
        assert np.linalg.norm(sharing.signed(rows[SCORES])) <= noised_scores.BOUND
        if number == 2:
            await cluster.operator.compare(1, against=0, precision="float32")
        await cluster.operator.end_round(number)
        await model_of(cluster, number)
        last = phone
    assert done.status == "not_private" and "own count" in done.message, done


async def test_a_body_of_other_layers_under_the_same_terms_is_another_turn(phone_in, tmp_path):
    budget = BudgetSettings(epsilon=8, rounds=1, turns=1, layers=2)
    cluster, phone = await phone_in(SETTINGS | {"privacy": budget}, holders=3)

    async def ask_again(request, forward):
        if request.method == "PUT":
            await request.read()
            problem = msgspec.to_builtins(Refusal(Reason.STALE, "come again").problem)
            return web.json_response(problem, status=Reason.STALE.status)
        answer = await forward()
        if request.method == "POST":
            answer.body = json.dumps(json.loads(answer.body) | {"private_layers": [layer]}).encode()
        return answer

    async with front_end(cluster.urls[0], ask_again) as url:
        for layer in 3, 3, 2:
            done = await phone.turn(urls=[url], texts=[], batches=BATCHES, max_epsilon=8)
            assert done.status == ("refused" if layer == 3 else "not_private"), done
