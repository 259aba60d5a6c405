"""Seeded changes to what etcd, holders and operators send, and to what apps save. Each has its own error."""

import contextlib
import os
import random
import struct

import msgspec
import numpy as np
import pytest

from layerfold.client.machine import asking
from layerfold.client.machine.seen import Seen
from layerfold.errors import LayerfoldError
from layerfold.holder import core, messages
from layerfold.holder.link import Link
from layerfold.holder.settings import HolderSettings
from layerfold.masks import account, envelope, scales, vouchers, witnesses
from layerfold.masks.terms import Round
from layerfold.protocol import names, tickets, tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage import protobuf
from layerfold.storage.client.talk import Grpc, Request
from layerfold.support import config
from layerfold.support.heard import NotHttp
from tests.kit.holders import Committee
from tests.kit.masked import LAYOUT, Operator, Parties, budget
from tests.kit.mutations import mangled, mutate, mutated

RUNS = int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 40))
PARTIES, BUDGET = Parties(holders=2, makers=["acme"]), budget()
SENDER, LAYER = PARTIES.sender("acme", "p"), LAYOUT.layers[0]
ETCDS_REPLY = b"\x0a\x02\x18\x07\x10\x01\x1a\x10\x0a\x0e\x0a\x02\x18\x07\x12\x08\x0a\x01k\x18\x05\x2a\x01v"
FRAMES = [(4, 0, 0, b"\0\4\0\0\1\0"), (6, 0, 0, bytes(8)), (8, 0, 1, b"\0\0\1\0"), (1, 4, 1, b"")]
FRAMES += [(0, 8, 1, b"\1\0\0\0\0\2ok\0"), (1, 5, 1, b"")]
PROBLEM = msgspec.json.encode(Refusal(Reason.CONFLICT, "no").problem)
TOO_DEEP = b'{"unknown":' + b"[" * 200_000


def hear_grpc(data):
    (talk := Grpc()).ask(Request("host", "/path", {}, bytes(70_000)))
    talk.hear(memoryview(data))


def read_problem(data):
    async def chunks():
        yield data

    with pytest.raises(StopIteration):
        asking.read_problem(chunks()).send(None)


def read_turns(data):
    assert account.rho(account.read(data)) >= 0


def read_gains(data):
    assert all(np.isfinite(one.rows).all() and one.columns.all() for one in scales.decode(LAYER, data))


def look_at_own_voucher(data):
    vouchers.require_own(text(data), "acme", "p", tokens.public_hex(SENDER.key), 0)


def read_name(data):
    name, _ = names.parse_part(text(data))
    assert not names.parse_stored(name) or names.scoped(*names.unscoped(name)) == name == os.path.basename(
        name
    )


def text(data):
    return data.decode(errors="surrogateescape")


PARSERS = {
    "etcd's reply": (protobuf.decode, protobuf.Unreadable, ETCDS_REPLY),
    "etcd's page": (protobuf.page_decoder(), protobuf.Unreadable, ETCDS_REPLY),
    "frames": (
        hear_grpc,
        NotHttp,
        b"".join(struct.pack(">IBI", len(data) << 8 | kind, *rest) + data for kind, *rest, data in FRAMES),
    ),
    "refusal": (read_problem, (), PROBLEM),
    "terms": (Round, LayerfoldError, PARTIES.round(budget=BUDGET).data),
    "scales": (read_gains, LayerfoldError, b"\x80\x3f" * scales.line_count(LAYER)),
    "voucher": (
        lambda data: vouchers.verify(data, PARTIES.makers, "one", 0),
        Refusal,
        SENDER.voucher.encode(),
    ),
    "own voucher": (look_at_own_voucher, LayerfoldError, SENDER.voucher.encode()),
    "saved turns": (
        read_turns,
        LayerfoldError,
        msgspec.json.encode([account.Turn("b", 1, BUDGET.schedule)] * 2),
    ),
    "seen models": (
        lambda data: Seen.of_text(text(data)).offer("de"),
        LayerfoldError,
        b'{"marks":{"ab":{"version":3,"release":1}},"ids":{"de":"de.ab"},"budgets":{"de":0.5}}',
    ),
    "unchecked ticket": (
        lambda data: tickets.peek(text(data)),
        (),
        tickets.issue(tickets.Ticket(7, "acme", "p", "key", Profile(4)), bytes(32)).encode(),
    ),
    "name": (
        read_name,
        (),
        names.scoped(names.version_file(1, "kit", b"").name, "ab" * 8).encode() + b".0-9",
    ),
}


@pytest.mark.parametrize("kind", PARSERS)
def test_changed_bytes_are_read_or_refused(kind):
    (parse, refusal, sound), rng, refused = PARSERS[kind], random.Random(0), 0
    parse(sound)
    ways = [mangled, mutated] if sound.endswith((b"}", b"]")) else [mangled]
    for data in sound.replace(b"{", TOO_DEEP, 1), *(rng.choice(ways)(sound, rng) for _ in range(50 * RUNS)):
        try:
            parse(data)
        except refusal:
            refused += 1
    assert refused or not refusal


async def exchanges(holder, parties):
    """Each route, with a sound request and its answer."""
    offers, found = [holder.greet().offer], {}
    operator = Operator(parties, parties.round(offers)).play("h0", 10)
    masked, plan, noised = operator.round, operator.plan(), parties.round(offers, budget=budget())

    async def ask(route, kind, round, **fields):
        request = kind(terms_digest=round.digest, terms=round.data, **fields)
        found[route] = request, (answer := await getattr(holder, route.split()[0])(request))
        return answer

    parts = [sent.upload.head.part(sent.upload.envelope, 0) for sent in operator.sent.values()]
    assert not (await ask("hear", messages.Hear, masked, parts=parts)).refused
    fields = {
        "votes": [await ask("vote", messages.AskVote, masked, plan=plan.digest)],
        "rolls": plan.rolls(0),
    }
    assert all(
        (
            await ask("release", messages.Release, masked, digests=plan.digests, slot=0, wanted=[0], **fields)
        ).shares
    )
    head = envelope.Head(noised, noise := await ask("noise", messages.Request, noised))
    witnessed = head.part(noise + witnesses.joined(noised, {}), 0)
    assert not (await ask("hear noise", messages.Hear, noised, parts=[witnessed])).refused
    assert await ask("codes", messages.AskCodes, noised, mark=head.mark, layer=0, piece=0)
    return found


@pytest.fixture
async def asked(tmp_path):
    committee = Committee(tmp_path, Parties(1, makers=["h0"]))
    committee.ports.release()
    settings = config.load(HolderSettings, tmp_path / "h0/holder.toml", {})
    with contextlib.closing(core.Holder(core.Trust.load(settings, tmp_path / "h0"))) as holder:
        yield holder, await exchanges(holder, committee.parties)


def changed(message, rng):
    data = msgspec.msgpack.encode(message)
    return (
        mangled(data, rng)
        if rng.random() < 0.3
        else msgspec.msgpack.encode(mutate(msgspec.msgpack.decode(data), rng))
    )


@pytest.mark.parametrize("route", ["hear", "hear noise", "vote", "release", "noise", "codes"])
async def test_a_holder_answers_or_refuses_a_changed_request(asked, route):
    (holder, found), rng, outcomes = asked, random.Random(0), set()
    sound, _ = found[route]
    for _ in range(10 * RUNS):
        data = changed(sound, rng)
        if rng.random() < 0.4:
            digest = bytes.fromhex(names.digest(terms := mutated(sound.terms, rng)))
            data = msgspec.msgpack.encode(msgspec.structs.replace(sound, terms=terms, terms_digest=digest))
        try:
            request = msgspec.msgpack.decode(data, type=type(sound))
        except ValueError:
            continue
        try:
            await getattr(holder, route.split()[0])(request)
            outcomes.add("answered")
            if isinstance(request, messages.Hear):  # It would not read the same envelope again.
                await holder.finish(request)
        except Refusal:
            outcomes.add("refused")
    assert outcomes == {"answered", "refused"}


async def test_whatever_a_holder_answers_is_read_or_becomes_a_refusal(asked):
    class Transport:
        async def send(self, *_):
            return rng.choice(
                [(200, changed(sound, rng)), (409, rng.choice([mangled, mutated])(PROBLEM, rng))]
            )

    (holder, found), rng, read = asked, random.Random(0), 0
    for sound in [holder.greet(), *(found[route][1] for route in ("hear", "vote", "release"))] * 10 * RUNS:
        with contextlib.suppress(Refusal):
            read += isinstance(await Link("h0", "", Transport(), {}).call("", None, type(sound)), type(sound))
    assert 0 < read < 40 * RUNS
