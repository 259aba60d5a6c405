"""One real holder: who may ask, its limits, its disk and its settings."""

import asyncio
import contextlib
import functools
import os
import shutil
import sqlite3
import ssl
import subprocess
import time
from itertools import dropwhile
from unittest import mock

import aiohttp
import msgspec
import pytest
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.holder import client, core, disk, messages, server
from layerfold.holder.settings import HolderSettings
from layerfold.masks.committee import Vote
from layerfold.masks.plan import digest_of_rolls, digest_of_slots
from layerfold.masks.terms import Round
from layerfold.protocol.masking import Seat
from layerfold.protocol.reasons import Refusal
from layerfold.support import config, tls
from layerfold.trust.authority import Authority
from tests.kit.holders import Committee, open_layer, running
from tests.kit.masked import Operator, Parties


@pytest.fixture
async def one(tmp_path):
    async with running(tmp_path, holders=1) as committee:
        yield committee


async def test_only_the_operator_may_ask_and_requests_are_bounded(one, tmp_path):
    trusting = ssl.create_default_context(cafile=one.authority.ca)
    silent, kept_open = await asyncio.open_connection(*one.listen["h0"].split(":"), ssl=trusting)
    for method, path in ("GET", "/v1/offer"), ("POST", "/v1/vote"), ("POST", "/v1//release"):
        assert (await one.get("h0", path, method=method))[0] == 403
    rival = tls.Identity(str(tmp_path / "h0/tls.crt"), str(tmp_path / "h0/tls.key"), one.authority.ca)
    stranger = replace(Authority.open_or_create(tmp_path / "other").issue("x", []), ca=one.authority.ca)
    for identity in rival, stranger:
        with pytest.raises(aiohttp.ClientError):
            await one.get("h0", "/v1/offer", ssl=tls.client_context(identity))

    own = tls.client_context(one.identity)
    many = msgspec.msgpack.encode(messages.Hear(terms_digest=bytes(32), parts=[b""] * 257))
    unread = msgspec.msgpack.encode(messages.Hear(terms_digest=bytes(32), terms=b"{", parts=[]))
    for data in b"", b"\xc1", b"\x91" * 100_000, many, unread:
        assert (await one.get("h0", "/v1/hear", method="POST", data=data, ssl=own))[0] == 400

    async def begun(length):
        reader, writer = await asyncio.open_connection(*one.listen["h0"].split(":"), ssl=own)
        writer.write(b"POST /v1/hear HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n" % length)
        return asyncio.ensure_future(reader.readline()), writer

    calls = [await begun(messages.MOST_BYTES + 1), *[await begun(100) for _ in range(17)]]
    assert b"413" in await calls[0][0]
    assert b"503" in await next(asyncio.as_completed([answer for answer, _ in calls[1:]]))
    operator = (await one.operator()).play("acme", 10)
    async with one.connect() as holders:
        assert await holders.certify(operator.round, operator.plan().digest, 60), (
            "envelopes crowd no vote out"
        )
    for answer, writer in calls:
        answer.cancel()
        writer.transport.abort()
    with contextlib.suppress(ConnectionError):
        assert await asyncio.wait_for(silent.read(), 50) == b""
    kept_open.transport.abort()
    await one.processes["h0"].stop(60)
    assert one.processes["h0"].returncode == 0 and "Traceback" not in one.log("h0")


async def test_it_adds_only_the_phones_of_keys_that_it_pins(one):
    """The operator has added a key of its own for the maker."""
    invented = Parties(holders=0)
    invented.identities, invented.maker_keys["bolt"] = one.parties.identities, one.parties.maker_keys["bolt"]
    operator = await one.operator()
    operator.play("acme", 1).parties = invented
    operator.play("acme", 9).play("bolt", 10)
    async with one.connect() as holders:
        listed = (await holders.greetings("one"))["h0"].maker_keys
        assert [set(listed[maker]) >= set(invented.makers[maker]) for maker in ("acme", "bolt")] == [
            False,
            True,
        ]
        plan = operator.plan()
        votes = await holders.certify(operator.round, plan.digest, 60)
        opened = (await open_layer(holders, operator, 0, votes))[1]
        assert (opened["acme"].buckets[0].fate, opened["bolt"].buckets[0].fate) == ("no_key", "opened")

        assert not await holders.greetings("two") and "do not have two" in holders.troubles["h0"]
        with pytest.raises(Unavailable, match="do not have two"):
            await holders.certify(Round.of(replace(operator.round.terms, cluster="two")), plan.digest, 60)

        lax = Operator(one.parties, Round.of(replace(operator.round.terms, least_phones=3)))
        lax.play("acme", 9).play("bolt", 10)
        votes = await holders.certify(lax.round, lax.plan().digest, 60)
        with pytest.raises(Unavailable, match="h0 raised `least_phones`"):
            await open_layer(holders, lax, 0, votes)
        holders.shares = functools.partial(holders.shares, is_ended=True)
        opened = (await open_layer(holders, lax, 0, votes))[1]
        assert (opened["acme"].buckets[0].fate, opened["bolt"].buckets[0].fate) == ("no_key", "opened")


async def test_it_ends_when_its_disk_is_taken_away_and_goes_on_with_bad_settings(one, tmp_path):
    (tmp_path / "h0/holder.toml").write_text("name = ")
    async with asyncio.timeout(60):
        while "cannot read" not in (answer := await one.get("h0", "/readyz"))[1]:
            await asyncio.sleep(0.1)
        assert answer[0] == 200
        operator = await one.operator()
        shutil.rmtree(tmp_path / "h0/data")
        async with one.connect() as holders:
            with pytest.raises(Unavailable):
                await holders.certify(operator.round, bytes(32), 1)
        while one.processes["h0"].running:
            await asyncio.sleep(0.1)
    assert "deleted or replaced" in one.log("h0")


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
async def test_a_vote_is_synced_before_it_is_sent(tmp_path):
    committee, trace = Committee(tmp_path, Parties(1)), tmp_path / "trace"
    command = committee.command("h0")
    calls = "trace=fsync,fdatasync,pwrite64,sendto,sendmsg"
    committee.command = lambda _: [
        "strace",
        "-f",
        "-y",
        "-xx",
        "-s",
        "5000",
        "-e",
        calls,
        "-o",
        trace,
        *command,
    ]

    def from_vote_to_answer():
        after = list(dropwhile(lambda line: "\\xab" * 32 not in line, trace.read_text().splitlines()))
        sent = (at for at, line in enumerate(after) if "send" in line and "\\x17\\x03\\x03" in line)
        return after[: next(sent, 0)]

    try:
        await committee.start("h0")
        operator = await committee.operator()
        async with committee.connect() as holders:
            await holders.certify(operator.round, b"\xab" * 32, 60)
        async with asyncio.timeout(60):
            while not (between := from_vote_to_answer()):
                await asyncio.sleep(0.05)
    finally:
        await committee.kill("h0")
    file = between[0].split("(")[1].split(",")[0]
    assert any(f"sync({file}" in line for line in between)


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"listen": "0.0.0.0:7500", "tls": {"cert": "tls.crt", "key": "tls.key"}}, "needs tls.cert"),
        ({"listen": "7500"}, "HOST:PORT"),
        ({"holders": {"h0": ["ab" * 32]}}, "must list this holder's key"),
        ({"makers": {"acme": ["ab" * 32], "bolt": ["ab" * 32]}}, "the same key"),
        ({"identity_keys": ["tls.key"]}, "not an Ed25519 key"),
    ],
)
def test_unsafe_settings_are_named(tmp_path, change, words):
    committee = Committee(tmp_path, Parties(1))
    committee.configure("h0", **change)
    ended = subprocess.run(committee.command("h0"), capture_output=True, text=True, timeout=60)
    assert ended.returncode == 1 and words in ended.stderr and "Traceback" not in ended.stderr


def test_a_disk_serves_one_holder_at_a_time_and_damage_is_named(tmp_path):
    first = disk.Disk(tmp_path, "acme")
    first.add_key(0, "", 2)
    with pytest.raises(LayerfoldError, match="another holder may have open"):
        disk.Disk(tmp_path, "acme")
    first.close()
    with pytest.raises(LayerfoldError, match="is of the holder acme"):
        disk.Disk(tmp_path, "bolt")
    path = tmp_path / disk.FILE_NAME
    assert path.stat().st_mode & 0o077 == 0
    path.write_bytes(path.read_bytes()[:-4096] + b"\x55" * 4096)
    with pytest.raises(LayerfoldError, match="is damaged"):
        disk.Disk(tmp_path, "acme")


@pytest.mark.parametrize("is_old", [False, True])
def test_a_disk_that_is_overwritten_in_place_takes_no_more_votes(tmp_path, is_old):
    own, path = disk.Disk(tmp_path, "acme"), tmp_path / disk.FILE_NAME
    old, stat = path.read_bytes(), path.stat()
    time.sleep(0.02)  # past a tick of the file system's clock
    own.first_plan(b"terms", b"A")
    path.write_bytes(old if is_old else b"")
    os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
    with pytest.raises(disk.Replaced):
        own.first_plan(b"terms", b"B")


@pytest.fixture
def holder(tmp_path):
    committee = Committee(tmp_path, Parties(1))
    committee.configure("h0", kept_keys=2)
    settings = config.load(HolderSettings, tmp_path / "h0/holder.toml", {})
    made = core.Holder(core.Trust.load(settings, tmp_path / "h0"))
    yield made, Operator(committee.parties, committee.parties.round([made.greet().offer]))
    made.close()


def asking(round, plan):
    return messages.AskVote(terms_digest=round.digest, terms=round.data, plan=plan * 32)


@pytest.mark.parametrize(
    ("days", "is_finished", "is_kept"), [(30, False, True), (30, True, False), (92, False, False)]
)
async def test_an_open_rounds_key_outlasts_the_others_within_a_bound(
    holder, monkeypatch, days, is_finished, is_kept
):
    (holder, operator), began_s = holder, time.time()
    request = messages.Request(terms_digest=operator.round.digest, terms=operator.round.data)
    await holder.keep(request)
    for day in range(1, days + 1):
        if is_finished and day == days:
            await holder.finish(request)
        monkeypatch.setattr(time, "time", lambda day=day: began_s + day * 86_401)
        holder._key_made_s -= 86_400
        await holder.tend()
    assert (operator.round.terms.holders[0].box_key in holder.greet().box_keys) == is_kept
    assert len(holder.greet().box_keys) == 2 + is_kept


async def test_a_holder_whose_disk_takes_no_vote_is_not_ready(holder):
    application = server._application(holder[0], mock.Mock(trouble="The disk: it is full"))
    async with TestServer(application) as running:
        seats = {"h0": Seat(str(running.make_url("")), tuple(holder[0].trust.publics.split()))}
        async with client.connect(seats, None) as holders, asyncio.timeout(60):
            while not holders.troubles:
                assert not await holders.greetings(holder[1].round.terms.cluster)
            assert holders.troubles == {"h0": "The disk: it is full"}


async def test_old_keys_leave_the_disk_and_their_votes_stay(holder, tmp_path, monkeypatch):
    holder, operator = holder
    await holder.vote(asking(operator.round, b"a"))
    secret, began_s, offered = holder._keys[0].private.private_bytes_raw(), time.time(), set()
    for days in 30, -400, 30, 0:
        monkeypatch.setattr(time, "time", lambda days=days: began_s + days * 86_400)
        await holder.tend()
    assert len(holder._keys) == 1, "a date that jumps about costs no key"
    for days in 1, 2:
        monkeypatch.setattr(time, "time", lambda days=days: began_s + days * 86_401)
        holder._key_made_s -= 86_400
        await holder.tend()
        offered.add(holder.greet().offer.box_key)
    assert len(offered) == 2 and not any(
        secret in path.read_bytes() for path in (tmp_path / "h0/data").iterdir()
    )
    assert holder._disk.first_plan(operator.round.digest, b"b" * 32) == b"a" * 32


async def test_a_vote_that_cannot_be_written_is_not_given(holder):
    holder, operator = holder
    holder._disk._database.set_authorizer(lambda *_: sqlite3.SQLITE_DENY)
    with pytest.raises(Unavailable, match="cannot write"):
        await holder.vote(asking(operator.round, b"a"))
    holder._disk._database.set_authorizer(None)
    assert (await holder.vote(asking(operator.round, b"b"))).is_unbroken
    with pytest.raises(Refusal, match="conflict"):
        await holder.vote(asking(operator.round, b"a"))


async def test_other_buckets_than_the_plans_get_no_share(holder):
    holder, operator = holder
    round, plan = operator.round, operator.play("acme", 11).plan()
    votes = [
        await holder.vote(messages.AskVote(terms_digest=round.digest, terms=round.data, plan=plan.digest))
    ]
    right = messages.Release(
        terms_digest=round.digest,
        terms=round.data,
        digests=plan.digests,
        votes=votes,
        slot=0,
        rolls=plan.rolls(0),
        wanted=[0],
    )
    assert (await holder.release(right)).unheard
    for wrong in (
        replace(right, rolls=operator.plan(["p0"]).rolls(0)),
        replace(right, slot=-1),
        replace(right, votes=[]),
    ):
        with pytest.raises(Refusal, match="forbidden"):
            await holder.release(wrong)


async def test_a_holder_that_gave_shares_without_a_vote_is_bound_by_them(holder):
    holder, operator = holder
    round, plan = operator.round, operator.play("acme", 10).plan()
    votes = [Vote("h0", True).signed(round.digest, plan.digest, holder.trust.identities)]
    given = {"digests": plan.digests, "votes": votes, "slot": 0, "rolls": plan.rolls(0), "wanted": [0]}
    await holder.release(messages.Release(terms_digest=round.digest, terms=round.data, **given))
    with pytest.raises(Refusal, match="conflict"):
        await holder.vote(asking(round, b"b"))


async def test_a_plan_with_a_phone_in_two_buckets_gets_no_share_though_it_passed(holder):
    holder, operator = holder
    round = operator.round
    rolls = operator.play("acme", 11).plan().rolls(0) + operator.plan(["p0"]).rolls(0)
    digests = {0: digest_of_rolls(0, rolls)}
    ask = messages.AskVote(terms_digest=round.digest, terms=round.data, plan=digest_of_slots(digests))
    given = {"digests": digests, "votes": [await holder.vote(ask)], "slot": 0, "rolls": rolls, "wanted": [1]}
    with pytest.raises(Refusal, match="twice"):
        await holder.release(messages.Release(terms_digest=round.digest, terms=round.data, **given))
