"""Every changing command is delayed, and repeated, across every other. The later one always stands.

First as the requests in the table of routes, and then as whole commands, from the command line's own table.
"""

import asyncio
import contextlib
import contextvars
import itertools
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple
from unittest import mock

import pytest
import tomli_w
import typer
from aiohttp.test_utils import RawTestServer
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.aggregator.http.app import _routes_of
from layerfold.cli._app import gathered
from layerfold.errors import LayerfoldError
from layerfold.models import tensor_files
from layerfold.operator import catalogue, kits, models
from layerfold.operator.client import OperatorClient
from layerfold.protocol import model_ids, records, tokens
from layerfold.protocol.channels import Order
from layerfold.protocol.masking import Seat
from layerfold.protocol.operator import Absence, Evaluation, Score
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.shipping import Shipping
from layerfold.storage import connect, scopes, transactions
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import under
from layerfold.trust import keys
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
    Command("POST /v1/admin/rounds/{number}/hurry", "hurried_round", "de", lambda c, n: c.hurry_round(1 + n)),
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


LINES = {
    "pause": ("paused", ""),
    "resume": ("paused", "--all"),
    "end-round": ("ended", "--name=de --yes"),
    "settings": ("settings", "--name=de --set=goal=1{n}"),
    "retention": ("retention", "--name=de --versions=90{n}"),
    "pin": ("pins", "--name=de 1"),
    "unpin": ("pins", "--name=de 1"),
    "release": ("release", "--name=de 2 --share=1{n}% --yes"),
    "promote": ("release", "--name=de --yes"),
    "rollback": ("release", "--name=de"),
    "channel": ("channels", "--name=de --maker=maker-0 approve {n}"),
    "compare": ("comparison", "--name=de 1 --against=0 --phones=7{n}"),
    "kit": ("kit", "--name=de --from=kit-{n}"),
    "revert": ("revert", "--name=de {n} --yes"),
    "adopt": ("revert", "--name=de default:0 --yes"),
    "makers add": ("makers", "m {first_key}"),
    "makers rotate": ("makers", "m {key}"),
    "makers revoke": ("makers", "m {first_id}"),
    "holders add": ("holders", "h {url} {holders_key}"),
    "holders remove": ("holders", "h"),
    "nodes forget": ("absent", "gone"),
    "init": ("fr", "--name=fr --from=de:{n}"),
    "keys endorse": ("keyring", "root-{n} --new-root"),
    "keys replace": ("keyring", "root-{n} --new-root"),
    "keys adopt": ("operators", "--config={adopted}"),
    "models delete": ("deleted", "de --yes"),
}
"""What each sets, and its arguments. `n` is 0 in the earlier one, and 1 in the later."""
LEFT_OUT = {
    "change nothing in a cluster": "certs, check-receipts, check-tls, export, figures, holders list, "
    "keys generate, makers list, models list, nodes list, receipts, scores, status, token, "
    "upgrade check, voucher",
    "start servers or phones": "aggregator, bench add-models, bench fleet, bench slice, bench storm, "
    "bench verify, chaos, demo, holder, install, rehearse, simulate, storage, up, upgrade pods",
    "only note what they saw": "backup, evaluate",
    "add what no later command replaces": "runnable, upgrade finish",
    "need servers stopped": "keys replace-all, nodes declare-lost, replace-seal-key, restore",
    "race each other in tests/storage": "nodes add, nodes move-ledger, nodes replace, nodes retire",
}
TABLE = typer.main.get_command(gathered())
DELAY = contextvars.ContextVar("delay", default=None)


def names_in(group):
    for name, one in group.commands.items():
        yield from [f"{name} {own}" for own in names_in(one)] if hasattr(one, "commands") else [name]


def test_these_are_all_the_command_lines():
    assert sorted(names_in(TABLE)) == sorted([*LINES, *", ".join(LEFT_OUT.values()).split(", ")])


class Delay:
    """Holds a command before its first change, or as soon as it has had any answer."""

    def __init__(self, is_early):
        self._is_early, self._has_heard = is_early, False
        self.is_held, self.may_go = threading.Event(), threading.Event()

    async def around(self, call, is_change):
        if is_change or (self._is_early and self._has_heard):
            self.is_held.set()
            await asyncio.to_thread(self.may_go.wait)
        answer, self._has_heard = await call(), True
        return answer


@pytest.fixture
def delays(monkeypatch):
    def wrap(kind, name, is_change):
        real = getattr(kind, name)

        async def delayed(self, *given, **more):
            if not (delay := DELAY.get()):
                return await real(self, *given, **more)
            return await delay.around(lambda: real(self, *given, **more), is_change(given[0]))

        monkeypatch.setattr(kind, name, delayed)

    wrap(OperatorClient, "_call", lambda method: method != "GET")
    wrap(LedgerClient, "read", lambda _: False)
    wrap(LedgerClient, "write", lambda _: True)


class Terminals:
    def __init__(self, cluster, storage, folder, threads, add_de):
        self.cluster, self.storage, self._folder, self._threads = cluster, storage, folder, threads
        self._add_de, self._stage, self._scope = add_de, None, ""

    async def prepare(self):
        seen = await self.storage.ledger.read(records.CONFIG)
        self._operators = seen.required(records.CONFIG, records.Config).operators
        for n in range(2):
            keys.create_key(self._folder / f"root-{n}")
            keys.create_key(key := self._folder / f"operator-{n}")
            settings = tomllib.loads(self.cluster.config_path.read_text()) | {"operator_key": str(key)}
            self.cluster.config_path.with_name(f"{n}.toml").write_text(tomli_w.dumps(settings))
            kit = kits.noted(tensor_files.encode({}), 64 + n, await self.cluster.operator.manifest())
            (self._folder / f"kit-{n}").write_bytes(kit)

    async def allow_all(self):
        ledger = self.storage.ledger
        await catalogue.set_operators(ledger, self._operators)
        await self.cluster.operator.resume()
        listed = (await models.read(ledger))[1].scopes
        if "fr" in listed:
            await models.delete(ledger, self.storage.blobs, listed["fr"])
        if "de" not in listed:
            model = (await self._add_de()).model
            self._stage, self._scope = Stage(self.cluster, ledger, model), model_ids.scope_of(model)
        await self._stage.allow_all()
        await self._stage.client("de").pin(1)

    async def things(self):
        seen, listed = await models.read(self.storage.ledger, records.CONFIG, records.SECRETS)
        own = await self._stage.ledger.read(records.CONFIG, records.RELEASE, records.CHANNELS)
        shipping, first = (
            own.decoded(records.RELEASE, Shipping) or Shipping(),
            seen.required(records.CONFIG, dict),
        )
        return (own.decoded(records.CONFIG, dict) or {}) | {
            **{shared: first[shared] for shared in ("makers", "holders", "operators")},
            "ended": bool(own.entries),
            "absent": list((await self.storage.ledger.read(under(records.ABSENT + "gone"))).entries),
            "release": (shipping.target, shipping.trial),
            "pins": shipping.pins,
            "channels": own.decoded(records.CHANNELS, dict),
            "keyring": seen.required(records.SECRETS, records.Secrets).keyring,
            "fr": listed.scopes.get("fr"),
            "deleted": self._scope in listed.deleted and not own.entries,
        }

    def give(self, name, n, delay=None):
        values = {
            "key": KEYS[n],
            "first_key": KEYS[0],
            "first_id": tokens.key_id(KEYS[0]),
            "holders_key": KEYS[2 + n],
            "url": self.cluster.urls[0],
            "adopted": self.cluster.config_path.with_name(f"{n}.toml"),
        }
        (context := contextvars.copy_context()).run(DELAY.set, delay)
        line = [word.format(n=n, **values) for word in f"{name} {LINES[name][1]}".split()]
        return asyncio.wrap_future(self._threads.submit(context.run, TABLE.main, line, standalone_mode=False))

    async def delayed(self, stack, name, is_early):
        """Returns a function that lets it go on, and says whether it succeeded."""
        given = self.give(name, 0, delay := Delay(is_early))
        stack.callback(delay.may_go.set)

        async def is_held():
            assert not given.done(), given.result()
            return delay.is_held.is_set()

        async def go_on():
            delay.may_go.set()
            with contextlib.suppress(LayerfoldError):
                await given
                return True

        await until(is_held)
        return go_on


def batches_of_lines():
    """The test above has held each request at its change. Here those that write to storage are held there."""
    by_thing = defaultdict(list)
    for name, (thing, _) in LINES.items():
        by_thing["pins" if thing == "retention" else thing].append((name, True))
        if thing in ("kit", "fr", "keyring", "operators", "deleted"):
            by_thing[thing].append((name, False))
    deletions = [[one] for one in by_thing.pop("deleted")]  # Any other would overtake them.
    return [list(filter(None, some)) for some in itertools.zip_longest(*by_thing.values())] + deletions


@pytest.mark.usefixtures("delays")
@pytest.mark.parametrize("earlier", batches_of_lines(), ids=lambda some: some[0][0])
async def test_the_later_command_line_stands(
    cli, start_cluster, tiny_checkpoint, tiny_settings, tmp_path, earlier
):
    cli.use(cluster := await start_cluster(aggregator_settings={"poll_s": 0.02}))
    undone, acted = [], set()
    async with connect(cluster.storage_urls) as storage:
        with ThreadPoolExecutor(len(earlier) + 1) as threads:
            terminals = Terminals(
                cluster,
                storage,
                tmp_path,
                threads,
                lambda: cluster.add_model("de", tiny_checkpoint, tiny_settings),
            )
            await terminals.prepare()
            for later, (thing, _) in LINES.items():
                await terminals.allow_all()
                with contextlib.ExitStack() as stack:
                    held = await asyncio.gather(*(terminals.delayed(stack, *one) for one in earlier))
                    await terminals.give(later, 1)
                    due = (await terminals.things())[thing]
                    acted |= {one for one, go_on in zip(earlier, held, strict=True) if await go_on()}
                    undone += [later] * ((await terminals.things()).get(thing) != due)
    assert not undone
    assert acted == set(earlier), "one that no rival overtakes must still act"
