"""A whole cluster in one process: real aggregators, on simulated storage and in virtual time."""

import asyncio
import functools
import inspect
import itertools
import logging
import math
import random
import time
import traceback
from dataclasses import dataclass
from unittest import mock

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.counting import backlog
from layerfold.aggregator.reports import diagnosis
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import Unavailable
from layerfold.models import Checkpoint
from layerfold.operator.initialise import first_config, initialise
from layerfold.protocol import names, records, tokens
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import CheckIn, Invitation, Profile, Receipt
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import BASE, Score
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.update import encode_update
from layerfold.support.clock import now_s
from layerfold.trust.seal import SealKey
from tests.kit import seeds, senders
from tests.simulation.history import History
from tests.simulation.link import Link, Weather
from tests.simulation.loop import PROCESS, Process, VirtualLoop
from tests.simulation.peers import PeerLink
from tests.simulation.storage import Storage

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
KEY_ID = tokens.key_id(tokens.public_hex(KEY))
SEAL_KEY = SealKey(SEAL_SECRET := bytes(32))
PROFILE = Profile(budget=2)
FIRST_DATE_S = 4e9
"""Far ahead, because the token library compares expiry with the real date."""
SETTINGS = RoundSettings(
    goal=2,
    quorum=1,
    quorum_wait_s=0,
    deadline_s=3600,
    invite_s=0,
    return_rate=0.01,
    max_maker_share=1,
    learning=LearningSettings(optimiser="mean"),
)
UNDECIDED = ("no_answer", "unavailable", "not_received", "in_progress", "round_closing", "overloaded")
UNDECIDED += ("behind", "maker_full", "key_revoked", "draining", "rate_limited", "short_body")


@dataclass(frozen=True)
class Update:
    ticket: Ticket
    body: bytes
    digest: str


@functools.lru_cache(1024)
def token(phone, maker):
    return tokens.sign(KEY, "phone", maker=maker, subject=phone, valid_s=FIRST_DATE_S + 10**8 - time.time())


class Server:
    """One aggregator process. Its methods do what the HTTP routes do, and return a result or a reason."""

    def __init__(self, world, settings, beside=None):
        self._world, self._history = world, world.history
        self._crashed = False
        self.process = Process()
        self.link = link = PeerLink(world, self.process, SEAL_KEY)
        sharing = ()
        if beside:
            beside.server.served[names.FIRST_SCOPE], sharing = beside, (beside.server, "other")
        self.core = Aggregator(
            settings, link, link, link, SEAL_KEY, lambda: f"{next(world.ids):04x}", *sharing
        )
        self._running = self.process.start(self.core.run())

    @property
    def is_leader(self):
        return bool(self.core.me) and self.core.me.id == self._world.ledger.get(records.LEADER, str)

    def pause(self):
        self.process.paused = True

    def resume(self):
        if not self._crashed:
            self.process.resume()

    def crash(self):
        self.process.paused = self._crashed = True

    def stop(self):
        """SIGTERM, with no patience for uploads."""
        self.core.drain()
        self._running.cancel()
        self.process.start(self.core.leave())

    async def _serve(self, handler, patience_s):
        """As in the real server, a request goes on when its phone stops waiting."""
        task = self.process.start(_reason_if_refused(handler))
        await asyncio.wait([task], timeout=patience_s)
        return task.result() if task.done() else "no_answer"

    async def _decide(self, update, handler, patience_s):
        async def recorded():
            answer = await _reason_if_refused(handler) or "not_received"
            if answer not in UNDECIDED:
                self._history.answered(update.ticket.round, update.ticket.phone, update.digest, answer)
            return answer

        return await self._serve(recorded, patience_s)

    async def upload(self, update, sending_s=0.0, patience_s=60.0, **how):
        async def put():
            receipt = await senders.upload(
                self.core, update.ticket, update.digest, update.body, sending_s=sending_s, **how
            )
            return replace(receipt, signature="")

        return await self._decide(update, put, patience_s)

    async def look_up(self, update, patience_s=60.0):
        ask = functools.partial(self.core.uploads.verdicts.look_up, update.ticket, update.digest)
        return await self._decide(update, ask, patience_s)

    async def deliver(self, update, within_s=120.0):
        async with asyncio.timeout(within_s):
            while (answer := await self.upload(update)) in UNDECIDED:
                await asyncio.sleep(0.5)
        return answer

    async def check_in(self, phone, maker="acme", profile=PROFILE, patience_s=60.0):
        published = self._history.round.base.version

        async def post():
            answer = await self.core.desk.answer(token(phone, maker), CheckIn(profile))
            if isinstance(answer, Invitation):
                self._history.shown(answer.base, published)
            return answer

        return await self._serve(post, patience_s)


async def counted(server, update):
    receipt = await server.deliver(update)
    assert isinstance(receipt, Receipt), receipt
    return receipt


async def why_late(server):
    return diagnosis.waiting_for(*await server.core.tracker.fresh(), 0, now_s())


async def _reason_if_refused(handler):
    try:
        return await handler()
    except Refusal as refusal:
        return refusal.reason.value
    except Unavailable:
        return "unavailable"


class World:
    def __init__(self, rng):
        self.rng, self.weather, self.ids = rng, Weather(), itertools.count(1)
        self.servers, self.listeners = [], {}
        self.is_firewalled = False
        self.date_error_s = 0.0
        self.log_chance = 0.0
        """Bodies are never smaller than these layers' sums, so the choice of a log is forced."""
        self._values = np.random.default_rng(rng.getrandbits(32))

    async def start(self, servers=2, storage_nodes=3, layers=3, makers=("acme",), aggregator=None, **changes):
        """`changes` are round settings. Return the servers, once they serve and the first one leads."""
        self.layout = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"l{i}.w", (2, 2)),)) for i in range(layers)))
        self.storage = Storage(self.rng, storage_nodes)
        self.ledger, link = self.storage.ledger, Link(self.storage, Weather())
        tensors = {f"l{i}.w": self._values.standard_normal((2, 2), np.float32) for i in range(layers)}
        config = first_config(replace(SETTINGS, **changes), KEY, dict.fromkeys(makers, KEY))
        await initialise(link, link, Checkpoint(self.layout, tensors), config)
        self.history = History(self.storage, SEAL_SECRET)
        self._aggregator = {"storage": ["memory:0"], "commit_interval_s": 0.1} | (aggregator or {})
        for index in range(servers):
            self.servers.append(server := self.new_server(index))
            await self.until(
                lambda server=server: not server.core.fitness.trouble and self.servers[0].is_leader
            )
        return self.servers

    @staticmethod
    def is_planted(error):
        """Tests give the errors that they plant this word."""
        if isinstance(error, BaseExceptionGroup):
            return all(map(World.is_planted, error.exceptions))
        return "planted" in "".join(map(str, traceback.format_exception_only(error)))

    def new_server(self, index, beside=None):
        return Server(self, AggregatorSettings(name=f"aggregator-{index}", **self._aggregator), beside)

    def update(self, phone, layers=(0,), number=None, maker="acme", deltas=None):
        size = 10 ** self.rng.uniform(*self.rng.choice([(-6, 1)] * 3 + [(-50, 37)]))
        deltas = deltas or {layer: self._values.normal(0, size, 4).astype(np.float32) for layer in layers}
        examples = self.rng.randint(1, 99)
        report = (
            {BASE: Score(examples / 4, 0, 0, *[examples / 128] * 2 * (examples % 3 > 0))}
            if examples % 5
            else {}
        )
        body = encode_update(self.layout, deltas, examples, report=report)
        ticket = Ticket(
            number or self.history.round.number, maker, phone, KEY_ID, PROFILE, tuple(sorted(deltas))
        )
        update = Update(ticket, body, names.digest(body))
        self.history.sent[ticket.round, phone, update.digest] = deltas
        self.history.reports[update.digest] = report
        return update

    @property
    def config(self):
        return self.ledger.get(records.CONFIG, records.Config)

    def configure(self, **changes):
        self.ledger.set(records.CONFIG, replace(self.config, **changes))

    async def until(self, condition, within_s=60.0, what="a condition"):
        for _ in range(int(within_s / 0.05)):
            if condition():
                return
            await asyncio.sleep(0.05)
        raise AssertionError(f"stalled: waited {within_s} s for {what}")

    async def published(self, version, within_s=60.0):
        """Return its manifest, which the history has checked by then."""
        await self.until(lambda: version in self.history.manifests, within_s, f"version {version}")
        return self.history.manifests[version]

    def date_s(self):
        process = PROCESS.get()
        error_s = self.date_error_s + (process.date_error_s if process else 0.0)
        return FIRST_DATE_S + asyncio.get_running_loop().time() + error_s


def simulate(main, seed=0):
    """Run `await main(world)`. An error that a server only logs fails it too."""
    seed += seeds.SHIFT
    rng = random.Random(seed)
    random.seed(seed)  # The client draws its waits from there.
    loop, world = VirtualLoop(rng), World(rng)

    def on_log(logger, record):
        if record.levelno >= logging.ERROR and not (record.exc_info and world.is_planted(record.exc_info[1])):
            loop.errors.append(record.exc_info[1] if record.exc_info else AssertionError(record.msg))

    summing = random.Random(seed)

    def is_worth_logging(*_):
        return bool(world.log_chance) and rng.random() < world.log_chance

    with (
        mock.patch("time.time", world.date_s),
        mock.patch("os.urandom", random.Random(seed).randbytes),
        mock.patch("random._urandom", random.Random(f"system/{seed}").randbytes),  # for `secrets`
        mock.patch.object(logging.Logger, "handle", on_log),
        mock.patch.multiple(backlog, is_worth_logging=is_worth_logging, LOG_OVER_SUMS=300),
        mock.patch.object(
            backlog, "is_worth_summing", lambda _, size: size < math.inf and summing.random() < 0.5
        ),
    ):
        return loop.run(main(world))


def simulated(test):
    """Make a test of `async def test(world, ...)`, run under a few orders of its unforced steps."""

    def run(**parameters):
        for seed in range(3):
            simulate(functools.partial(test, **parameters), seed)

    signature = inspect.signature(test)
    run.__signature__ = signature.replace(parameters=list(signature.parameters.values())[1:])
    return run
