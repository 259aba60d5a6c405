"""A command acts once, and when it was given. A relay holds back its request, or loses its answer."""

import asyncio
import json
import time

import pytest
from aiohttp.test_utils import RawTestServer
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.errors import Unavailable
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.operator import Absence, Evaluation, Score
from layerfold.protocol.reasons import Refusal
from layerfold.storage import connect, transactions
from tests.kit.relay import Relay
from tests.trust.callers import call, marked

KEY = tokens.public_hex(Ed25519PrivateKey.generate())
KEY_ID = tokens.key_id(KEY)


@pytest.fixture
async def relay(start_cluster):
    relay = Relay(cluster := await start_cluster())
    async with RawTestServer(relay.handle) as server:
        relay.client = OperatorClient([str(server.make_url(""))], cluster.operator_token)
        await cluster.operator.end_round(1)
        await published(cluster, 1)
        await cluster.operator.release(0)
        yield relay


async def published(cluster, version):
    async with asyncio.timeout(120):
        while (await cluster.operator.version()).version < version:
            await asyncio.sleep(0.05)


def scored(loss):
    return Evaluation(1, Score(loss, 0, 0), {})


async def reverted(client, version):
    number = await client.revert(version)
    while (await client.version()).version < number:
        await asyncio.sleep(0.05)


BEFORE = {
    "revoke a key": lambda c: c.add_key("m", KEY),
    "promote": lambda c: c.release(1, share=0.5),
    "rollback": lambda c: c.release(1, share=0.5),
}
PAIRS = {
    "end a round": (lambda c: c.end_round(1), lambda c: c.resume()),
    "pause": (lambda c: c.pause(), lambda c: c.resume()),
    "resume": (lambda c: c.resume(), lambda c: c.pause()),
    "settings": (lambda c: c.change_settings({"goal": 7}), lambda c: c.change_settings({"goal": 8})),
    "retention": (
        lambda c: c.change_retention({"versions": 9}),
        lambda c: c.change_retention({"versions": 8}),
    ),
    "add a key": (lambda c: c.add_key("m", KEY), lambda c: c.revoke_key("m", KEY_ID)),
    "revoke a key": (lambda c: c.revoke_key("m", KEY_ID), lambda c: c.add_key("m", KEY)),
    "promote": (lambda c: c.promote(), lambda c: c.roll_back()),
    "rollback": (lambda c: c.roll_back(), lambda c: c.release(1, share=0.5)),
    "release": (lambda c: c.release(1), lambda c: c.roll_back()),
    "pin": (lambda c: c.pin(1), lambda c: c.unpin(1)),
    "unpin": (lambda c: c.unpin(1), lambda c: c.pin(1)),
    "compare": (lambda c: c.compare(1, 0), lambda c: c.compare(1, 0, 77)),
    "evaluate": (lambda c: c.record_evaluation(scored(1)), lambda c: c.record_evaluation(scored(2))),
    "revert": (lambda c: reverted(c, 0), lambda c: reverted(c, 1)),
}


async def state(cluster):
    status = await cluster.status()
    settings = status.paused, status.next_settings, status.retention, status.makers
    return settings, status.shipping, status.comparison, status.history, status.round.phase


def logged(cluster, *events):
    lines = map(json.loads, cluster.aggregators[0].log_path.read_text().splitlines())
    return [line for line in lines if line["event"] in events]


async def test_a_copy_that_arrives_after_a_later_command_changes_nothing(relay):
    cluster, held, acted = relay.cluster, [], []

    async def hold(send):
        held.append(send)

    for name, (first, later) in PAIRS.items():
        if name in BEFORE:
            await BEFORE[name](cluster.operator)
        relay.on_command = hold
        await first(relay.client)
        await later(cluster.operator)
        before, lines = await state(cluster), logged(cluster, "operator")
        await held.pop()()
        if (await state(cluster), logged(cluster, "operator")) != (before, lines):
            acted.append(name)
    assert acted == []


async def test_every_command_whose_answer_is_lost_succeeds_and_is_logged_once(relay):
    cluster = relay.cluster

    async def lose(send):
        assert (await send()).status == 200

    for name, (first, later) in PAIRS.items():
        if name in BEFORE:
            await BEFORE[name](cluster.operator)
        relay.on_command, earlier = lose, len(logged(cluster, "operator", "operator_repeated"))
        await first(relay.client)
        done, again = logged(cluster, "operator", "operator_repeated")[earlier:]
        assert (done["event"], again["event"]) == ("operator", "operator_repeated"), name
        assert (done["command"], done["changes"]) == (again["command"], again["changes"]), name
        await later(cluster.operator)


async def test_a_late_copy_forgets_no_aggregator_that_has_gone_again(relay):
    held = []

    async def hold(send):
        held.append(send)

    async def leave():
        async with connect(relay.cluster.storage_urls) as storage:
            await storage.ledger.write(transactions.leave([], Absence("a/b", time.time(), "it was stopped")))

    await leave()
    relay.on_command = hold
    await relay.client.forget_aggregator("a/b")
    assert not (await relay.cluster.status()).absent
    await leave()
    await held.pop()()
    assert (await relay.cluster.status()).absent


async def test_a_command_that_was_refused_or_given_up_does_not_act_later(relay):
    cluster, held = relay.cluster, []

    async def hold(send):
        held.append(send)

    relay.on_command = hold
    with pytest.raises(Refusal, match="not published"):
        await relay.client.release(2)
    relay.on_command, relay.client._patience_s = hold, 0
    with pytest.raises(Unavailable):
        await relay.client.pause()
    await cluster.operator.end_round(2)
    await published(cluster, 2)
    before = await state(cluster)
    assert [(await send()).status for send in held] == [409, 409]
    assert await state(cluster) == before


async def test_a_command_that_is_overtaken_yields_only_to_one_about_the_same_thing(relay):
    def overtaken_by(changes):
        async def trip(send):
            await relay.cluster.operator.change_settings(changes)
            return await send()

        return trip

    relay.on_command = overtaken_by({"deadline_s": 77})
    await relay.client.change_settings({"goal": 7})
    relay.on_command = overtaken_by({"goal": 9})
    with pytest.raises(Refusal, match="came first, so this changed nothing"):
        await relay.client.change_settings({"goal": 8})
    settings = (await relay.cluster.status()).next_settings
    assert (settings.goal, settings.deadline_s) == (9, 77)


async def test_a_command_whose_answer_is_lost_succeeds_once_and_is_logged(relay):
    cluster = relay.cluster

    async def lose(send):
        await send()
        await cluster.operator.add_key("m", KEY)

    await cluster.operator.add_key("m", KEY)
    relay.on_command = lose
    await relay.client.revoke_key("m", KEY_ID)
    assert (await cluster.operator.makers())["m"] == [KEY_ID]
    first, again = (
        line for line in logged(cluster, "operator", "operator_repeated") if line["method"] == "DELETE"
    )
    assert first["changes"] == again["changes"] != {} and again["event"] == "operator_repeated"


async def test_a_request_is_dropped_once_its_caller_has_gone(relay):
    cluster = relay.cluster
    aggregator, (host, port) = cluster.aggregators[0], cluster.urls[0].removeprefix("http://").split(":")
    [(name, mark)] = (await marked(cluster)).items()
    aggregator.pause()
    _, writer = await asyncio.open_connection(host, port)
    head = (
        f"POST /v1/admin/pause HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {cluster.operator_token}\r\n"
        f"{name}: {mark}\r\n\r\n"
    )
    writer.write(head.encode())
    writer.close()
    await writer.wait_closed()
    aggregator.resume()
    for _ in range(5):
        assert not (await cluster.status()).paused


async def test_a_request_with_no_mark_changes_nothing_and_is_told_what_to_send(start_cluster):
    cluster = await start_cluster()
    await cluster.operator.pause()
    status, answer = await call(f"{cluster.urls[0]}/v1/admin/resume", "POST", cluster.operator_token)
    assert (await cluster.status()).paused
    assert status == 400 and "Upgrade layerfold" in answer["message"] and "/marks" in answer["message"]


async def test_a_second_revert_does_not_replace_one_that_is_pending(relay):
    cluster = relay.cluster
    base = (await cluster.operator.version(0)).manifest
    [file] = (path for path in cluster.storage[0].directory.rglob(base + "*"))
    file.rename(file.parent.parent / "aside")
    number = await cluster.operator.revert(0)
    with pytest.raises(Refusal, match="already reverts to version 0"):
        await cluster.operator.revert(1)
    assert await cluster.operator.revert(0) == number
