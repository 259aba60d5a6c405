"""Apps of the last release in private rounds that it never had: with a split maker, and with stand-ins."""

import asyncio
import json
import math
import os
import sys
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import decode_state
from layerfold.sim.phones.clients import masking
from layerfold.storage import connect
from tests.kit import releases

MAKER, LAYER = "maker-1", 3
DELTA = np.linspace(-1, 1, 72, dtype=np.float32) / np.float32(np.linalg.norm(np.linspace(-1, 1, 72)))
BUDGET = BudgetSettings(epsilon=50, rounds=3, turns=1, layers=1)
RULES = dict(goal=30, quorum=10, max_maker_share=1, invite_s=0, return_rate=0.1, quorum_wait_s=0)


def phone(cluster, name):
    key = cluster.maker_keys[MAKER]
    return tokens.sign(key, "phone", maker=MAKER, subject=name), masking(cluster.seats, key, MAKER, name)


async def until_invited(cluster, name):
    """Each try is another phone's, since one that was turned away must wait."""
    for attempt in range(600):
        token, own = phone(cluster, f"{name}-{attempt}")
        client = Client(cluster.urls, token, masking=own)
        async with client:
            if getattr(answer := await client.check_in(Profile(1)), "terms", None):
                return token, own, answer
        await asyncio.sleep(0.2)
    raise AssertionError("nobody is invited")


async def send_garbage(cluster, name):
    def write(codes, *_):
        codes[:] = os.urandom(len(codes))

    token, own, invitation = await until_invited(cluster, name)
    async with Client(cluster.urls, token, masking=own) as client:
        with mock.patch("layerfold.masks.arithmetic._mask", write):
            await client.submit(invitation, {LAYER: DELTA}, 1)


async def play_old_apps(cluster, env, folder, name, count):
    phones = (phone(cluster, f"{name}{at}") for at in range(count))
    given = {
        "urls": cluster.urls,
        "pins": {holder: seat.keys for holder, seat in cluster.seats.items()},
        "folder": str(folder),
        "delta": DELTA.tolist(),
        "phones": [(token, own.key.private_bytes_raw().hex(), own.voucher) for token, own in phones],
    }
    app = releases.ROOT / "tests/kit/released_masking_app.py"
    pipes = dict(stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE)
    process = await asyncio.create_subprocess_exec(sys.executable, "-P", app, env=env, **pipes)
    source, _ = await process.communicate(json.dumps(given).encode())
    assert process.returncode == 0 and Path(source.decode()).is_relative_to(env["PYTHONPATH"])


async def published(cluster, version):
    """The layer's outcome, one phone's length in deviations of a draw, and the layer's momentum."""
    async with asyncio.timeout(120):
        while (await cluster.operator.version()).version < version:
            await asyncio.sleep(0.1)
    manifest = await cluster.operator.manifest(version)
    period, file = manifest.privacy.period, manifest.layers[LAYER].state
    async with connect(cluster.storage_urls) as storage:
        momentum = decode_state(await storage.blobs.get(file.name))["private_momentum"] if file else 0
    return manifest.round.layers[LAYER], (period.norm << period.shift) / 2**31.5, momentum


async def test_they_count_in_full_beside_a_hostile_phone_and_without_their_holder(start_cluster, tmp_path):
    env = await asyncio.to_thread(releases.environment_of, releases.LAST, tmp_path / "release")
    settings = RoundSettings(privacy=BUDGET, masks=MaskSettings(), **RULES)
    cluster = await start_cluster(settings, holders=5, makers=["maker-0", MAKER])

    await send_garbage(cluster, "first")
    await play_old_apps(cluster, env, tmp_path, "a", 29)
    whole, _, _ = await published(cluster, 1)
    assert [one.phones for one in whole.dropped] == [30]

    await send_garbage(cluster, "second")
    await cluster.holders[1].kill()
    await cluster.operator.change_settings({"deadline_s": 1, "quorum": 30})
    await play_old_apps(cluster, env, tmp_path, "b", 29)
    split, length, before = await published(cluster, 2)
    assert (split.opened, [one.phones for one in split.dropped]) == (20, [10])
    # Two of its three draws, and the other maker's. That noise is under 2% of the phones' part.
    assert 10 * before @ DELTA * math.sqrt(3) == pytest.approx(20 * length, rel=0.15)

    await until_invited(cluster, "third")
    await play_old_apps(cluster, env, tmp_path, "c", 30)
    stood_in, _, after = await published(cluster, 3)
    assert (stood_in.opened, stood_in.dropped) == (30, ())
    assert 10 * (after - 0.9 * before) @ DELTA * math.sqrt(4) == pytest.approx(30 * length, rel=0.15)
