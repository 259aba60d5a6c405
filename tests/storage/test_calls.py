"""The client of short calls, against a server that is slow, rude or gone."""

import asyncio
import os
import ssl

import pytest

from layerfold.storage import messages
from layerfold.storage.client import calls as module
from layerfold.storage.client.peers import Rejected
from layerfold.trust.authority import Authority
from tests.kit.answering import answer, answering
from tests.storage.rig import Rig


@pytest.fixture(params=["plain", "tls"])
def identity(request, tmp_path):
    return Authority.open_or_create(tmp_path).issue("node", ["127.0.0.1"]) if request.param == "tls" else None


async def test_bodies_of_any_size_go_both_ways_on_one_connection_that_is_vouched_for_once(identity):
    writers, vouched = set(), []

    async def echo(body, writer):
        writers.add(writer)
        writer.write(answer(body, 201))

    async def vouch(origin):
        vouched.append(origin)
        return len(vouched) > 1

    async with answering(echo, identity, vouch) as (calls, url):
        for size_bytes in (20 << 20, 0, 1, 16_384, (256 << 10) - 41, 256 << 10, 3 << 20):
            assert await calls.ask(url, body := os.urandom(size_bytes), {}, True) == (201, body)
    assert len(writers) == 1 and vouched == [url.removesuffix("/path")] * 2


async def test_the_answer_to_a_call_that_was_given_up_reaches_no_other(identity):
    has_come, may_answer = asyncio.Event(), asyncio.Event()

    async def echo(body, writer):
        has_come.set()
        await may_answer.wait()
        writer.write(answer(body))

    async with answering(echo, identity) as (calls, url):
        first = asyncio.create_task(calls.ask(url, b"first", {}, False))
        await has_come.wait()
        first.cancel()
        await asyncio.wait([first])
        may_answer.set()
        assert (await calls.ask(url, b"second", {}, False)).body == b"second"


async def test_an_answer_that_nobody_asked_for_ends_its_connection(identity):
    writers = []

    async def echo(body, writer):
        writers.append(writer)
        writer.write(answer(body))

    async with answering(echo, identity) as (calls, url):
        await calls.ask(url, b"first", {}, False)
        writers[0].write(answer(b"stray"))
        await writers[0].wait_closed()
        assert (await calls.ask(url, b"second", {}, False)).body == b"second"


async def test_only_a_get_is_sent_again_when_a_kept_connection_ends(identity):
    seen, used = [], set()

    async def once(body, writer):
        seen.append(body)
        writer.close() if writer in used else writer.write(answer(b"ok"))
        used.add(writer)

    async with answering(once, identity) as (calls, url):
        assert [(await calls.ask(url, None, {}, False)).body for _ in range(2)] == [b"ok"] * 2
        with pytest.raises(ConnectionError):
            await calls.ask(url, b"write", {}, False)
    assert seen == [None, None, None, b"write"]


async def test_an_unused_connection_is_closed(monkeypatch):
    monkeypatch.setattr(module, "IDLE_S", 0.05)
    writers = []

    async def note(_, writer):
        writers.append(writer)
        writer.write(answer(b""))

    async with answering(note) as (calls, url), asyncio.timeout(60):
        await calls.ask(url, None, {}, False)
        await writers[0].wait_closed()


async def test_a_server_with_another_hosts_certificate_is_told_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfold.trust.authority.LOOPBACK", ())
    seen, elsewhere = [], Authority.open_or_create(tmp_path).issue("node", ["storage.example"])

    async def note(body, writer):
        seen.append(body)
        writer.close()

    async with answering(note, elsewhere) as (calls, url):
        with pytest.raises(ssl.SSLError, match="mismatch"):
            await calls.ask(url, b"secret", {}, False)
    assert not seen


async def test_a_node_that_hangs_up_on_a_long_request_is_heard(identity, tmp_path):
    async with Rig(tmp_path, 1, identity, ledger="sqlite") as rig:
        with pytest.raises(Rejected, match="too large"):
            await rig.peers.call(rig.nodes[0].url + messages.HELD, ["x" * (30 << 20)], list[str], 60)
