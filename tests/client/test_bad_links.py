"""Both phones play real rounds through a proxy that drops, cuts, repeats, redirects and spoils."""

import asyncio
import contextlib
import random

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold import storage
from layerfold.client import Client, Timeouts
from layerfold.errors import LayerfoldError
from layerfold.operator import rekey
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.receipts import statement
from tests.client.front_end import front_end
from tests.kit.fake_updates import ROOT, ROOT_KEY
from tests.kit.links import FAULTS, Mischief, counted
from tests.trust.callers import published

ROUNDS = 12


async def play(client, name, outcomes, versions, releases):
    """`outcomes` gets what each upload ended in, with its round, phone and ticket."""
    rng, bodies = random.Random(name), {}

    async def one_round():
        versions.append((await client.latest()).version)
        releases.append((await client.release()).number)
        invitation = await client.check_in(Profile(1))
        if not isinstance(invitation, Invitation):
            return await asyncio.sleep(0.1)
        versions.append(invitation.base.version)
        await client.download(invitation)
        key, deltas = (invitation.round, name), {1: np.full(72, rng.random(), "f4")}
        body = bodies.setdefault(key, await client.encode(invitation, deltas, 1))
        for _ in range(3):
            with contextlib.suppress(TimeoutError):
                try:
                    async with asyncio.timeout(rng.choice([rng.uniform(0, 0.1), None])):
                        outcomes.append((key, invitation.ticket, await client.upload(invitation, body)))
                except LayerfoldError as error:
                    outcomes.append((key, invitation.ticket, error))
        return None

    while client.seen_version < ROUNDS:
        with contextlib.suppress(LayerfoldError, TimeoutError):
            async with asyncio.timeout(rng.choice([rng.uniform(0, 0.2), None])):
                await one_round()


@pytest.fixture
async def linked(start_cluster, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, goal=2, quorum=1), aggregators=2)
    async with storage.connect(cluster.storage_urls) as nodes:
        await rekey.endorse(nodes.ledger, ROOT, "", new_keys=False)
    mischief = Mischief(cluster.urls[1])
    async with front_end(cluster.urls[0], mischief) as one, front_end(cluster.urls[1], mischief) as other:
        yield cluster, [one, other], mischief


async def test_what_python_phones_report_is_what_was_counted(linked):
    cluster, urls, mischief = linked
    await cluster.operator.release(0)
    outcomes, seen = [], {f"p{number}": ([], []) for number in range(4)}

    async def phone(name):
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name)
        timeouts = Timeouts(call_patience_s=3, transfer_patience_s=3)
        async with Client(urls, token, root_key=ROOT_KEY, timeouts=timeouts) as client:
            await play(client, name, outcomes, *seen[name])

    async def ship():
        for version in range(1, ROUNDS, 2):
            await published(cluster.operator, version)
            await cluster.operator.release(version)

    await asyncio.gather(ship(), *map(phone, seen))
    listed = await counted(cluster)
    for key, ticket, outcome in outcomes:
        if isinstance(outcome, Refusal):  # A ticket that came spoiled is rightly refused.
            assert key not in listed or not mischief.has_passed(ticket), (key, outcome)
        elif not isinstance(outcome, LayerfoldError):
            assert statement(outcome) == statement(listed[key])
    assert sum(not isinstance(outcome, Exception) for *_, outcome in outcomes) >= ROUNDS
    assert all(numbers == sorted(numbers) for pair in seen.values() for numbers in pair)
    assert set(mischief.done) >= set(FAULTS)
