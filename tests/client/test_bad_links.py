"""Both phones play real rounds through a proxy that drops, cuts, repeats, redirects and spoils."""

import asyncio
import contextlib
import json
import random
import shutil
from collections import Counter

import numpy as np
import pytest
from aiohttp import web
from msgspec.structs import replace

from layerfold import storage
from layerfold.client import Client, Timeouts
from layerfold.errors import LayerfoldError
from layerfold.operator import rekey
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.receipts import statement
from tests.client.front_end import front_end
from tests.client.test_answers import ROOT, ROOT_KEY
from tests.trust.callers import published
from tests.trust.test_java import classes, java_phone  # noqa: F401

FAULTS = ("drop", "lose", "cut", "repeat", "redirect", "spoil", "replay", "spoil request")
ROUNDS, FAULTY_SHARE = 12, 0.3


class Mischief:
    """Each request has one fault at most, and the next of its kind has none.

    A phone that hears one lie twice running has nothing to tell it from the truth.
    """

    def __init__(self, elsewhere):
        self._rng, self._elsewhere = random.Random(0), elsewhere
        self._earlier, self._was_spoiled, self.done = {}, set(), Counter()

    def has_passed(self, ticket):
        return any(ticket.encode() in body for body in self._earlier["/v1/check"])

    def _spoiled(self, data):
        places = [at for at, byte in enumerate(data) if chr(byte).isdigit()] or [0]
        at = self._rng.choice(places)
        return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] if data else data

    async def __call__(self, request, forward):
        credential = request.headers.get("Authorization", "")
        fault = self._rng.choice(FAULTS) if self._rng.random() < FAULTY_SHARE else None
        if credential in self._was_spoiled:
            self._was_spoiled.remove(credential)
            fault = None
        self.done[fault] += 1
        await request.read()
        if fault == "redirect":
            return web.Response(status=307, headers={"Location": self._elsewhere + request.path_qs})
        if fault == "spoil request" and request.path.startswith("/v1/updates/"):
            self._was_spoiled.add(credential)
            if self._rng.random() < 0.5:
                return await forward(Authorization=self._spoiled(credential.encode()).decode())
            return await forward("/v1/updates/" + self._spoiled(request.path[12:].encode()).decode())
        if fault == "repeat":
            await forward()
        answer = web.Response() if fault == "drop" else await forward()
        if answer.status == 200 and answer.body and not request.path.startswith("/v1/files/"):
            earlier = self._earlier.setdefault(request.path[:9], [])
            earlier.append(answer.body)
            # Another phone's invitation is a sound one, whose ticket this phone cannot tell from its own.
            if fault == "replay" and request.path != "/v1/check-in":
                answer.body = self._rng.choice(earlier)
        if fault == "spoil":
            answer.body = self._spoiled(answer.body)
        if fault == "cut":
            start = web.StreamResponse(status=answer.status, headers=answer.headers)
            start.content_length = len(answer.body)
            await start.prepare(request)
            await start.write(answer.body[: len(answer.body) // 2])
        if fault in ("drop", "lose", "cut") and request.transport:
            request.transport.abort()
        return start if fault == "cut" else answer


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


async def counted(cluster):
    """By the maker's lists, once the open round is published."""
    last = (await cluster.operator.version()).version + 1
    await cluster.operator.end_round(last)
    await published(cluster.operator, last)
    maker = OperatorClient(cluster.urls, tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0"))
    lists = [await maker.receipts(number) for number in range(1, last + 1)]
    return {(each.round, each.phone): each for receipts in lists for each in receipts}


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


@pytest.mark.skipif(not shutil.which("javac"), reason="needs a JDK, 17 or later")
async def test_what_the_java_phone_reports_is_what_was_counted(linked, classes):  # noqa: F811
    cluster, urls, _ = linked
    statuses = []
    for _ in range(6):
        number = (await cluster.operator.version()).version + 1
        done = await java_phone(classes, cluster, urls, f"root:{ROOT_KEY}")
        listed = await counted(cluster)
        assert "Exception in thread" not in done.stderr, done.stderr
        if done.returncode == 0:
            assert json.loads(done.stdout)["digest"] == listed[number, "java"].digest
        elif "Refusal" in done.stderr.splitlines()[-1]:
            assert (number, "java") not in listed, done.stderr
        statuses.append(done.returncode)
    assert 0 in statuses
