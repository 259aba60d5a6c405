"""Every changing command is delayed, and repeated, across every other. The later one always stands."""

import asyncio
import contextlib
import itertools
import time
from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple
from unittest import mock

import pytest
from aiohttp.test_utils import RawTestServer
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.aggregator.http.app import _routes_of
from layerfold.operator.client import OperatorClient
from layerfold.protocol import model_ids, records, tokens
from layerfold.protocol.channels import Order
from layerfold.protocol.masking import Seat
from layerfold.protocol.operator import Absence, Evaluation, Score
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.shipping import Shipping
from layerfold.storage import connect, scopes, transactions
from layerfold.storage.interfaces import under
from tests.kit.relay import Relay
from tests.storage.rig import until

KEYS = [tokens.public_hex(Ed25519PrivateKey.from_private_bytes(bytes([n]) * 32)) for n in range(4)]
CHANGES_NOTHING = {"POST /v1/admin/retention/deletions"}


class Command(NamedTuple):
    route: str
    thing: str
    """What it sets, as `Stage.things` names it."""
    caller: str
    give: Callable
    """Takes the caller's client, and 0 or 1, which tells two of one kind apart."""


async def order(client, n):
    await client.change_channel(Order("approve", (await client.channel()).shipping.number, n))


COMMANDS = [
    Command("POST /v1/admin/models/pause", "paused", "all", lambda c, n: c.pause_all()),
    Command("POST /v1/admin/pause", "paused", "de", lambda c, n: c.pause()),
    Command("POST /v1/admin/resume", "paused", "de", lambda c, n: c.resume()),
    Command("POST /v1/admin/rounds/{number}/end", "ended", "de", lambda c, n: c.end_round(1 + n)),
    Command("PATCH /v1/admin/settings", "settings", "de", lambda c, n: c.change_settings({"goal": 7 + n})),
    Command(
        "PATCH /v1/admin/retention", "retention", "de", lambda c, n: c.change_retention({"versions": 900 + n})
    ),
    Command("PUT /v1/admin/makers/{maker}/keys/{key}", "makers", "all", lambda c, n: c.add_key("m", KEYS[0])),
    Command(
        "PUT /v1/admin/makers/{maker}/only-key/{key}",
        "makers",
        "all",
        lambda c, n: c.rotate_key("m", KEYS[n]),
    ),
    Command(
        "DELETE /v1/admin/makers/{maker}/keys/{key}",
        "makers",
        "all",
        lambda c, n: c.revoke_key("m", tokens.key_id(KEYS[0])),
    ),
    Command(
        "PUT /v1/admin/holders/{name}",
        "holders",
        "all",
        lambda c, n: c.seat_holder("h", Seat(c._urls[0].rstrip("/"), (KEYS[2 + n],))),
    ),
    Command("DELETE /v1/admin/holders/{name}", "holders", "all", lambda c, n: c.unseat_holder("h")),
    Command("DELETE /v1/admin/absent/{name}", "absent", "all", lambda c, n: c.forget_aggregator("gone")),
    Command("POST /v1/admin/release", "release", "de", lambda c, n: c.release(1 + n, share=0.1)),
    Command("POST /v1/admin/release/promote", "release", "de", lambda c, n: c.promote()),
    Command("POST /v1/admin/release/rollback", "release", "de", lambda c, n: c.roll_back()),
    Command("PUT /v1/admin/pins/{version}", "pins", "de", lambda c, n: c.pin(1)),
    Command("DELETE /v1/admin/pins/{version}", "pins", "de", lambda c, n: c.unpin(1)),
    Command("POST /v1/admin/comparison", "comparison", "de", lambda c, n: c.compare(1, 0, 70 + n)),
    Command("POST /v1/admin/revert", "revert", "de", lambda c, n: c.revert(n)),
    Command(
        "POST /v1/admin/evaluations",
        "evaluation",
        "de",
        lambda c, n: c.record_evaluation(Evaluation(1, Score(n, 0, 0), {})),
    ),
    Command("POST /v1/maker/channel", "channels", "maker", order),
]


def test_these_are_all_the_commands():
    routes = {f"{method} {path}" for method, path, _ in _routes_of(mock.MagicMock()) if method != "GET"}
    assert {one.route for one in COMMANDS} == routes - CHANGES_NOTHING


def batches():
    """Those of one are delayed together. No two set the same thing, so that none can stop another."""
    by_thing = defaultdict(list)
    for one in COMMANDS:
        by_thing["pins" if one.thing == "retention" else one.thing].append(one)
    return [list(filter(None, reversed(some))) for some in itertools.zip_longest(*by_thing.values())]


class Stage:
    def __init__(self, cluster, ledger, model):
        self.cluster, self.first = cluster, ledger
        self.ledger, self.sent = scopes.ledger_of(ledger, model_ids.scope_of(model)), []

    def client(self, caller, url=None):
        token = self.cluster.operator_token
        if caller == "maker":
            token = tokens.sign(self.cluster.maker_keys["maker-0"], "shipper", maker="maker-0")
        model = None if caller == "all" else "de"
        return OperatorClient(
            [url] if url else self.cluster.urls, token, patience_s=120, timeout_s=300, model=model
        )

    async def things(self):
        scored = records.version_key(1, records.EVALUATION)
        seen = await self.ledger.read(records.CONFIG, records.RELEASE, records.CHANNELS, scored)
        shipping = seen.required(records.RELEASE, Shipping)
        return seen.required(records.CONFIG, dict) | {
            "ended": (await self.client("de").version(2)).manifest,
            "absent": list((await self.first.read(under(records.ABSENT + "gone"))).entries),
            "release": (shipping.target, shipping.trial),
            "pins": shipping.pins,
            "evaluation": seen.decoded(scored, dict),
            "channels": seen.decoded(records.CHANNELS, dict),
        }

    async def end_round(self):
        de = self.client("de")
        await de.end_round(number := (await de.version()).version + 1)

        async def is_published():
            return (await de.version()).version >= number

        await until(is_published)
        return number

    async def allow_all(self):
        """After this, no command is refused."""
        de, everyone = self.client("de"), self.client("all")
        waiting = (await self.ledger.read(records.CONFIG)).required(records.CONFIG, records.Config).comparison
        while await self.end_round() < (waiting.round if waiting else 2):
            pass
        await de.release(0)
        await de.release(1, share=0.5)
        await everyone.add_key("m", KEYS[0])
        await everyone.seat_holder("h", Seat(self.cluster.urls[0], (KEYS[2],)))
        await self.first.write(transactions.leave([], Absence("gone", time.time(), "it was stopped")))

    async def delayed(self, stack, command):
        """Returns a function that lets it arrive, and says whether it succeeded."""
        relay, is_held, may_go = Relay(self.cluster), asyncio.Event(), asyncio.Event()

        async def trip(send):
            is_held.set()
            await may_go.wait()
            self.sent.append((command, send))
            relay.on_command = trip
            return await send()

        async def arrive():
            may_go.set()
            with contextlib.suppress(Refusal):
                await given
                return True

        relay.on_command = trip
        server = await stack.enter_async_context(RawTestServer(relay.handle))
        given = asyncio.create_task(command.give(self.client(command.caller, str(server.make_url(""))), 0))
        stack.callback(may_go.set)
        await is_held.wait()
        return arrive


@pytest.mark.parametrize("earlier", batches(), ids=lambda some: some[-1].route.rpartition("admin/")[2])
async def test_the_later_one_stands(start_cluster, tiny_checkpoint, tiny_settings, earlier):
    cluster = await start_cluster(aggregator_settings={"poll_s": 0.02})
    model, undone, acted = (await cluster.add_model("de", tiny_checkpoint, tiny_settings)).model, [], set()
    async with connect(cluster.storage_urls) as storage:
        stage = Stage(cluster, storage.ledger, model)
        for later in [*COMMANDS, COMMANDS[0]]:
            await stage.allow_all()
            async with contextlib.AsyncExitStack() as stack:
                arrivals = await asyncio.gather(*(stage.delayed(stack, one) for one in earlier))
                await later.give(stage.client(later.caller), 1)
                due, copies, stage.sent = (await stage.things())[later.thing], stage.sent, []
                await asyncio.gather(*(send() for _, send in copies))
                acted |= {one.route for one, arrive in zip(earlier, arrivals, strict=True) if await arrive()}
                undone += [later.route] * ((await stage.things())[later.thing] != due)
    assert not undone
    assert acted == {one.route for one in earlier}, "one that no rival overtakes must still act"
