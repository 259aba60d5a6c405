"""The phone library of 0.6.0, in private masked rounds with a split maker and with stand-ins.

    LAYERFOLD_PHONE_BUILD=/its/build pytest -s -p tests.conftest -p tests.phone.conftest old_library_trial.py

Every phone has the same text and layer. So a round's step, along their delta and in units of its own noise,
must be the phones that were opened over the root of the draws.
"""

import asyncio
import itertools
import math
import os
from unittest import mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.weights import decode_state
from layerfold.sim.phones.clients import masking
from layerfold.storage import connect
from tests.kit.apps import EXACT, TEXTS, model
from tests.trust.callers import model_of

BATCHES, MAKER, NAMES = [[text[:13]] for text in TEXTS[:2]], "maker-0", itertools.count()
SETTINGS = {"goal": 30, "quorum": 10, "max_maker_share": 1, "invite_s": 0, "return_rate": 0.1}
SETTINGS |= {"quorum_wait_s": 0, "masks": MaskSettings(), "recipe": replace(EXACT, importance=False)}
SETTINGS["privacy"] = BudgetSettings(epsilon=50, rounds=4, turns=1, layers=1)


async def invited(cluster, then=None):
    for _ in range(600):
        key, name = cluster.maker_keys[MAKER], f"p{next(NAMES)}"
        token = tokens.sign(key, "phone", maker=MAKER, subject=name)
        async with Client(cluster.urls, token, masking=masking(cluster.seats, key, MAKER, name)) as client:
            if getattr(answer := await client.check_in(Profile(1)), "terms", None):
                return then and await then(client, answer)
        await asyncio.sleep(0.2)
    raise AssertionError("nobody is invited")


async def garbage(client, invitation):
    def write(codes, *_):
        codes[:] = os.urandom(len(codes))

    [at], layers = invitation.private_layers, model().checkpoint.layout.layers
    values = sum(math.prod(one.shape) for one in layers[at].tensors)
    with mock.patch("layerfold.masks.arithmetic._mask", write):
        await client.submit(invitation, {at: np.ones(values, np.float32)}, 1)


async def test_its_phones_count_in_full(phone_in):
    cluster, first = await phone_in(SETTINGS, holders=5)
    slots, before = asyncio.Semaphore(3), 0

    async def turn():
        async with slots:
            phone = await first.another(f"p{next(NAMES)}")
            done = await phone.turn(texts=[], batches=BATCHES, held_out=BATCHES, max_epsilon=50, budget=1)
            assert done.status == "ok", done

    async def play(number, phones):
        nonlocal before
        await asyncio.gather(*(turn() for _ in range(phones)))
        async with asyncio.timeout(120):
            while (await cluster.operator.version()).version < number:
                await asyncio.sleep(0.2)
        manifest = await cluster.operator.manifest(number)
        outcome, file = manifest.round.layers[-1], manifest.layers[-1].state
        async with connect(cluster.storage_urls) as storage:
            now = decode_state(await storage.blobs.get(file.name))["private_momentum"] if file else 0
        if not outcome.opened:
            return outcome, None
        new, before = np.ravel(now - 0.9 * before), now
        model().trainer.load((await model_of(cluster, number - 1)).tensors)
        [delta] = model().trainer.train([*map(torch.tensor, BATCHES)], [len(manifest.layers) - 1]).values()
        unit, period = np.ravel(delta) / np.linalg.norm(delta), manifest.privacy.period
        along = new @ unit
        phones = along / np.std(new - along * unit) / ((period.norm << period.shift) / 2**31.5)
        print(f"round {number} opened {outcome.opened}: draws {(outcome.opened / phones) ** 2:.2f}")
        return outcome, (outcome.opened / phones) ** 2

    _, sound = await play(1, 30)
    await invited(cluster, garbage)
    whole, _ = await play(2, 29)
    await invited(cluster, garbage)
    await cluster.holders[0].kill()
    await cluster.operator.change_settings({"deadline_s": 1, "quorum": 30})
    split, of_split = await play(3, 29)
    await invited(cluster)
    stood_in, of_stand_ins = await play(4, 30)
    print((await cluster.status()).warnings)
    print("draws that the steps imply:", sound, of_split, of_stand_ins)
    assert [one.phones for one in whole.dropped] == [30]
    assert (split.opened, [one.phones for one in split.dropped]) == (20, [10])
    assert (stood_in.opened, stood_in.dropped) == (30, ())
    assert [sound, of_split, of_stand_ins] == pytest.approx([5, 4 + 2, 4 + 4], rel=0.15)
