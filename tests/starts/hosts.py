"""A host that runs the product's `serving.serve`, with stand-ins for its sockets, its disk and its blobs."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import msgspec

from layerfold.errors import Unavailable
from layerfold.storage import gateway, listing, membership
from layerfold.storage.channel import Head
from layerfold.storage.client import peers as peers_module
from layerfold.storage.client.ledger import FAIL_WITHOUT_LEADER
from layerfold.storage.etcd_releases import Release
from layerfold.storage.node import scrub, server, serving
from layerfold.storage.node.disk import Disk
from layerfold.storage.node.enrolment import Enrolment
from layerfold.storage.node.etcd import child, progress
from layerfold.storage.node.state import NodeState
from layerfold.storage.settings import StorageSettings
from layerfold.support import descriptors, heap, huge_heap
from layerfold.support.supervisor import Supervisor
from tests.simulation.loop import PROCESS
from tests.starts import files
from tests.starts.etcd import Etcd
from tests.starts.network import NODE_PORT, Calls, Program


def url_of(name):
    return f"http://{name}:{NODE_PORT}"


class Node(Program):
    """One run of `layerfold storage`."""

    state = etcd = None

    def __init__(self, host):
        super().__init__(host.network, host.name)
        self.volume, self.rng = host.volume, host.rng
        self.task = self.start(self._serve(host.settings))

    async def _serve(self, settings):
        await asyncio.sleep(self.rng.uniform(0.3, 1.5))
        await serving.serve(settings)


class Host:
    def __init__(self, network, rng, name, names, **settings):
        self.network, self.rng, self.name = network, rng, name
        nodes = {one: url_of(one) for one in names}
        self.settings = StorageSettings(
            name=name, data_dir="/nowhere", nodes=nodes, private_network=True, **settings
        )
        self.volume, self.node = files.Volume(files.Image()), None

    @property
    def etcd(self):
        etcd = self.node and self.node.etcd
        return etcd if etcd and not etcd.has_ended else None

    @property
    def raft(self):
        return self.etcd and self.etcd.raft

    @property
    def info(self):
        return self.node and self.node.state and self.node.state.info()

    @property
    def is_ready(self):
        return bool((info := self.info) and info.ready and not self.node.paused)

    def start(self):
        self.node = self.node or Node(self)

    def kill(self):
        if self.etcd:
            self.etcd.kill()
        if self.node:
            self.node.end()
        self.node = None

    async def stop(self):
        """As systemd would, with SIGKILL in the end."""
        if self.node:
            self.node.task.cancel()
            await asyncio.wait([self.node.task], timeout=40)
        self.kill()

    def freeze(self, node=True, etcd=True):
        for program in filter(None, (node and self.node, etcd and self.etcd)):
            program.paused = True

    def thaw(self):
        for program in filter(None, (self.node, self.etcd)):
            program.thaw()


class _Handler(server._Handler):
    def __init__(self, state, path, body, headers):
        self._state, self._ledger, self._body = state, None, body
        self.connection = SimpleNamespace(settimeout=lambda _: None)
        self.path, self.headers = path, headers
        self.head = Head("GET" if body is None else "POST", path, 0, headers, 0, True)

    def _json(self, kind):
        return msgspec.json.decode(self._body, type=kind)

    def _reply(self, status, body, *_):
        self.answer = status, body


class _OnTheLoop(BaseException):
    """A route's thread would now wait for this call, and pass on its result."""


def _on_the_loop(call, _):
    raise _OnTheLoop(call)


def _listen(state, *_):
    async def answer(*request):
        handler = _Handler(state, *request)
        try:
            handler._answer()
            return handler.answer
        except _OnTheLoop as waiting:
            call = waiting.args[0]
        try:
            return 200, msgspec.json.encode(await call)
        except Unavailable as error:
            return 503, str(error).encode()

    node = PROCESS.get()
    node.state = state
    node.listen(NODE_PORT, answer)
    return SimpleNamespace(close=lambda: node.network.listeners.pop((node.host, NODE_PORT), None))


async def _keep(state, peers):
    """The part of the keeper that concerns the ledger. There are no blobs to copy."""
    while True:
        enrolment = Enrolment(state, peers)
        while enrolment.is_current:
            try:
                if state.has_ledger and not state.takes_writes:
                    await enrolment.bump_epoch()
                if state.has_ledger and state.takes_writes:
                    enrolment.follow(await enrolment.ledger.read(*listing.KEYS))
                    state.synced_epoch, state.whole_s = state.epoch, asyncio.get_running_loop().time()
                    state.say("blobs", "")
                state.say("ledger", "")
            except Unavailable as error:
                state.say("ledger", await enrolment.explain(error))
            await asyncio.sleep(3.0 if state.is_settled else 0.5)


async def _watch_for_a_lull(state, peers):
    while True:
        state.lull.note(serving._signs(state, peers), asyncio.get_running_loop())
        await asyncio.sleep(serving.SETTLED_POLL_S if state.is_settled else serving.WATCH_S)


async def _start_etcd(*arguments, **_):
    node = PROCESS.get()
    node.etcd = Etcd(node.network, node.host, node.rng, node.volume.etcd, arguments)
    return node.etcd


async def _open_connection(host, port):
    await PROCESS.get().network.connect(host, port)
    return None, SimpleNamespace(close=lambda: None)


async def _transact(peers, url, request, timeout_s, _=None):
    return await peers.call(url + gateway.TXN, request, gateway.Reply, timeout_s, FAIL_WITHOUT_LEADER)


async def _nothing(*_):
    pass


async def _unsupervised(_, __, loop, is_vital=False):
    """An error ends the simulation, where a node would log it and go on."""
    await loop()


class _NoBlobs(Disk):
    def __init__(self, _):
        super().__init__(Path("/nowhere"))

    def prepare(self):
        pass

    def free_bytes(self):
        return 1 << 40

    def free_files(self):
        return None


_NO_COPIES = SimpleNamespace(require_durable=_nothing, require_none=_nothing)
STAND_INS = files.STAND_INS | {
    asyncio: {
        "create_subprocess_exec": _start_etcd,
        "open_connection": _open_connection,
        "run_coroutine_threadsafe": _on_the_loop,
    },
    peers_module: {"Calls": Calls},
    peers_module.Peers: {"transact": _transact},
    server: {"listen": _listen},
    serving: {
        "DataDir": files.Data,
        "Disk": _NoBlobs,
        "keep": _keep,
        "watch_files": _nothing,
        "_until_outdated": _watch_for_a_lull,
        "resolve_names_apart": lambda: None,
    },
    child: {
        "require_safe_etcd": lambda _: None,
        "installed": lambda: Release(3, 5, 30),
        "find_etcd": lambda: "etcd",
        "listen_urls": lambda _: ["", ""],
    },
    child.Etcd: {"written": lambda _: PROCESS.get().volume.etcd.log},
    NodeState: {"has_sound_tree": lambda *_, **__: True},
    Supervisor: {"keep": _unsupervised},
    membership: {"LastCopies": lambda _: _NO_COPIES},
    progress: {"recall": lambda _: None},
    scrub: {"scrub": _nothing, "probe": _nothing},
    heap: {"keep_trimmed": _nothing},
    huge_heap: {"keep_gathered": _nothing},
    descriptors: {"raise_limit": lambda: 0},
}
