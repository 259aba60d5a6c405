"""Lays out a local cluster's folder, and starts and stops its nodes."""

import asyncio
import fcntl
import os
import ssl
import sys
from collections.abc import Iterable, Mapping, Sequence
from contextlib import AsyncExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, Self, TextIO

import msgspec
import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.errors import LayerfoldError
from layerfold.local.node import START_S, Node
from layerfold.local.ports import Ports
from layerfold.models import Checkpoint
from layerfold.operator import models
from layerfold.operator.client import OperatorClient
from layerfold.operator.initialise import first_config, initialise
from layerfold.operator.new_model import add_model
from layerfold.operator.settings import FILE_NAME, OperatorSettings
from layerfold.protocol import model_ids, records, tokens
from layerfold.protocol.masking import Seat
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.operator import Status
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import connect, roles
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.support import config, files
from layerfold.support.tls import Identity, client_context, is_loopback, operator_context
from layerfold.trust import keys, seal
from layerfold.trust.authority import Authority

MAKERS = tuple(f"maker-{index}" for index in range(9))
LedgerKind = Literal["etcd", "sqlite"]


@dataclass(frozen=True)
class Placement:
    """Where and how one node runs."""

    host: str = "127.0.0.1"
    prefix: Sequence[str] = ()
    """A command that runs the node, such as `ip netns exec NAME`."""
    env: Mapping[str, str] = field(default_factory=dict)
    settings: Mapping[str, Any] = field(default_factory=dict)


class Plan(msgspec.Struct, kw_only=True):
    """What must stay the same when the cluster starts again: etcd remembers its members' addresses."""

    format: Literal[1] = 1
    ledger: LedgerKind
    storage_nodes: int
    ledger_nodes: int = 0
    holders: int = 0
    tls: bool
    ports: dict[str, int] = {}


class LocalCluster:
    """Real servers, each in its own process group, with their disks, keys and logs under `directory`.

    Entering returns when storage is ready and the aggregators answer. A folder that was used before
    keeps its storage nodes, ports, keys and model. `ledger=None` takes etcd, or one storage node with
    SQLite where there is no etcd. `ledger="etcd"` demands the replicated cluster. By default the ledger has
    nodes of its own when there are many storage nodes. With `sealed_files`, each aggregator has a plain port.
    """

    def __init__(
        self,
        directory: Path | str,
        storage_nodes: int = 3,
        aggregators: int = 2,
        makers: Iterable[str] = MAKERS,
        ledger: LedgerKind | None = None,
        aggregator_settings: Mapping[str, Any] | None = None,
        storage_settings: Mapping[str, Any] | None = None,
        tls: bool | None = None,
        *,
        ledger_nodes: int | None = None,
        holders: int | None = None,
        placements: Mapping[str, Placement] | None = None,
        module: str = "layerfold",
        sealed_files: bool = False,
    ) -> None:
        self.directory = Path(directory).resolve()
        self.aggregators: list[Node] = []
        self.storage: list[Node] = []
        self.ledger_nodes: list[Node] = []
        self.holders: list[Node] = []
        self.seats: dict[str, Seat] = {}
        """Of those holders, in order. Each has a maker's name, while the makers last."""
        self.placements = dict(placements or {})
        """By node name: storage-0, ledger-0, aggregator-0 and so on."""
        self._aggregator_count, self._makers, self._module = aggregators, tuple(makers), module
        self._has_plain_ports = sealed_files
        self._settings = {"aggregator": aggregator_settings or {}, "storage": storage_settings or {}}
        own = roles.usual_ledger_nodes(storage_nodes) if ledger_nodes is None else ledger_nodes
        self.plan = _choose_plan(self.directory / "cluster.json", storage_nodes, own, ledger, tls)
        self.plan.holders = self.plan.holders if holders is None else holders
        self._ports = Ports()
        self._cleanup = AsyncExitStack()
        self.identity: Identity | None = None
        """With TLS, the operator's certificate for the storage nodes."""
        self.ssl_context: ssl.SSLContext | None = None
        """With TLS, what trusts the aggregators."""

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.aggregators]

    @property
    def storage_urls(self) -> list[str]:
        return [node.url for node in self.storage + self.ledger_nodes]

    @property
    def nodes(self) -> list[Node]:
        return self.storage + self.ledger_nodes + self.holders + self.aggregators

    @property
    def ledger_kind(self) -> LedgerKind:
        return self.plan.ledger

    @property
    def config_path(self) -> Path:
        """The operator's settings file, for `--config`."""
        return self.directory / FILE_NAME

    async def __aenter__(self) -> Self:
        async with AsyncExitStack() as cleanup:
            cleanup.enter_context(self._lock_directory())
            cleanup.callback(self._ports.release)
            cleanup.push_async_callback(self._stop)
            self._lay_out()
            for node in self.nodes:
                await node.start(wait=False)
            await asyncio.gather(
                *(node.ready() for node in self.storage + self.ledger_nodes + self.holders),
                *(node.start() for node in self.aggregators),
            )
            self._cleanup = cleanup.pop_all()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._cleanup.aclose()

    async def init(self, checkpoint: Checkpoint, settings: RoundSettings) -> VersionRef:
        first = first_config(settings, self.operator_key, self.maker_keys)
        first = msgspec.structs.replace(first, holders=self.seats)
        async with connect(self.storage_urls, self.identity) as cluster:
            ref = await initialise(cluster.ledger, cluster.blobs, checkpoint, first, patience_s=START_S)
        await self.ready()
        return ref

    async def add_model(self, name: str, checkpoint: Checkpoint, settings: RoundSettings) -> VersionRef:
        """Beside the first. The answer's `model` is its id."""
        config = records.Config(settings=settings)
        async with connect(self.storage_urls, self.identity) as cluster:
            return await add_model(
                cluster.ledger, cluster.blobs, name, checkpoint, config, patience_s=START_S
            )

    async def delete_model(self, model_id: str) -> None:
        async with connect(self.storage_urls, self.identity) as cluster:
            await models.delete(cluster.ledger, cluster.blobs, model_ids.scope_of(model_id))

    async def seat_holders(self) -> None:
        """For those that were added after `init`."""
        if not self._new_seats:
            return
        async with connect(self.storage_urls, self.identity) as cluster:
            known = (await cluster.ledger.read(records.CONFIG)).decoded(records.CONFIG, records.Config)
        for name in self._new_seats if known else ():
            await self.operator.seat_holder(name, self.seats[name])

    async def ready(self) -> None:
        """Wait until every running node is ready. An aggregator needs a model for that."""
        await asyncio.gather(*(node.ready() for node in self.nodes if node.running))

    @property
    def operator(self) -> OperatorClient:
        return self.operator_of(None)

    def operator_of(self, model: str | None) -> OperatorClient:
        urls = [node.url for node in self.aggregators if node.running]
        return OperatorClient(urls, self.operator_token, self.ssl_context, patience_s=60, model=model)

    async def status(self) -> Status:
        return await self.operator.status()

    def core_seconds(self) -> float:
        """Processor time of every server process so far, etcd and dead ones included."""
        return sum(node.core_seconds() for node in self.nodes)

    def add_aggregator(self) -> Node:
        """Write the settings of one more aggregator. The caller starts it."""
        self.aggregators.append(self._node("aggregator", len(self.aggregators)))
        self._write_settings(aggregators=self.aggregators[-1:])
        return self.aggregators[-1]

    def add_storage(self) -> Node:
        """Write the settings of one more storage node. The caller adds it to the ledger and starts it."""
        self.storage.append(self._node("storage", len(self.storage)))
        self.plan.storage_nodes = len(self.storage)
        self._write_settings(storage=self.storage[-1:])
        return self.storage[-1]

    def add_ledger_node(self) -> Node:
        """The same for a node of the ledger's own."""
        self.ledger_nodes.append(self._node("ledger", len(self.ledger_nodes)))
        self.plan.ledger_nodes = len(self.ledger_nodes)
        self._write_settings(storage=self.ledger_nodes[-1:])
        return self.ledger_nodes[-1]

    def _lock_directory(self) -> TextIO:
        try:
            self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock = (self.directory / "lock").open("w")
        except OSError as error:
            raise LayerfoldError(f"cannot use {self.directory}: {error.strerror}") from None
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            lock.close()
            raise LayerfoldError(f"the cluster in {self.directory} is already running") from None
        return lock

    def _lay_out(self) -> None:
        self.operator_key = self._key("operator.pem")
        self.maker_keys = {maker: self._key(f"makers/{maker}.pem") for maker in self._makers}
        self.identity = self._certificate("operator", "127.0.0.1")
        self.ssl_context = operator_context(self.identity.ca) if self.identity else None
        self.storage = [self._node("storage", index) for index in range(self.plan.storage_nodes)]
        self.ledger_nodes = [self._node("ledger", index) for index in range(self.plan.ledger_nodes)]
        self.aggregators = [self._node("aggregator", index) for index in range(self._aggregator_count)]
        self._lay_out_holders()
        self.operator_token = self._write_settings(
            self.storage + self.ledger_nodes, self.aggregators
        ).operator_token(valid_s=365 * 86_400)

    def _lay_out_holders(self) -> None:
        self.holders = [self._node("holder", index) for index in range(self.plan.holders)]
        names = (*self._makers, *(node.name for node in self.holders[len(self._makers) :]))
        nodes = dict(zip(names, self.holders, strict=False))
        pins = {name: (tokens.public_hex(self._key(f"{node.name}.pem")),) for name, node in nodes.items()}
        self.seats = {name: Seat(node.url, pins[name]) for name, node in nodes.items()}
        self._new_seats = [name for name, node in nodes.items() if not node.config_path.exists()]
        for name, node in nodes.items():
            place = self._placement(node.name)
            values: dict[str, Any] = {
                "name": name,
                "listen": node.url.partition("://")[2],
                "data_dir": str(node.data_dir),
                "identity_keys": [str(self.directory / "keys" / f"{node.name}.pem")],
                "holders": pins,
                "makers": {maker: [tokens.public_hex(key)] for maker, key in self.maker_keys.items()},
            }
            if self.identity and (own := self._certificate(node.name, place.host, for_phones=True)):
                values["tls"] = {"cert": own.cert, "key": own.key, "ca": self.identity.ca}
            files.write(node.config_path, tomli_w.dumps(config.merged(values, place.settings)).encode())

    def _key(self, name: str) -> Ed25519PrivateKey:
        path = self.directory / "keys" / name
        return keys.load_key(path) if path.exists() else keys.create_key(path)

    def _certificate(self, name: str, host: str, for_phones: bool = False) -> Identity | None:
        if not self.plan.tls:
            return None
        return Authority.open_or_create(self.directory / "tls").issue(name, [host], for_phones=for_phones)

    def _placement(self, name: str) -> Placement:
        return self.placements.get(name, Placement())

    def _node(self, role: str, index: int) -> Node:
        name = f"{role}-{index}"
        place = self._placement(name)
        port = self.plan.ports[name] = self._ports.reserve(self.plan.ports.get(name))
        return Node(
            name,
            f"{'https' if self.plan.tls else 'http'}://{place.host}:{port}",
            self.directory / name,
            [*place.prefix, sys.executable, "-m", self._module, "storage" if role == "ledger" else role],
            {**os.environ, **place.env},
            client_context(self.identity) if self.identity else None,
        )

    def _write_settings(
        self, storage: Sequence[Node] = (), aggregators: Sequence[Node] = ()
    ) -> OperatorSettings:
        members = {node.name: node.url for node in self.storage}
        for node in storage:
            own = {"data_dir": str(node.data_dir), "nodes": members, "ledger": self.plan.ledger}
            if self.ledger_nodes:
                own["ledger_nodes"] = {other.name: other.url for other in self.ledger_nodes}
            self._write_node(node, "storage", own)
        for node in aggregators:
            own = {"scratch_dir": str(node.data_dir), "storage": self.storage_urls}
            own["url"] = node.url
            own["seal_key"] = str(seal.create_if_absent(self.directory / "keys" / seal.FILE_NAME))
            if self._has_plain_ports:
                address = f"{self._placement(node.name).host}:{self.plan.ports[node.name] + 1}"
                own |= {"plain_listen": address, "sealed_url": f"http://{address}/v1/sealed/"}
            self._write_node(node, "aggregator", own)
        (self.directory / "cluster.json").write_bytes(msgspec.json.encode(self.plan))
        operator = OperatorSettings(
            aggregators=self.urls,
            storage=self.storage_urls,
            operator_key=str(self.directory / "keys/operator.pem"),
            maker_keys=str(self.directory / "keys/makers") if self._makers else None,
            ca=self.identity.ca if self.identity else None,
            cluster_tls=self.identity,
            holders=self.seats,
        )
        self.config_path.write_text(tomli_w.dumps(msgspec.to_builtins(operator)))
        return operator

    def _write_node(self, node: Node, role: str, own: Mapping[str, Any]) -> None:
        place = self._placement(node.name)
        values = {"name": node.name, "listen": node.url.partition("://")[2], **own}
        if identity := self._certificate(node.name, place.host):
            values["cluster_tls"] = msgspec.to_builtins(identity)
            if role == "aggregator" and (
                public := self._certificate(f"{node.name}-phones", place.host, True)
            ):
                values["tls"] = {"cert": public.cert, "key": public.key}
        elif not all(is_loopback(other.host) for other in self.placements.values()):
            values["private_network"] = True
        values = config.merged(config.merged(values, self._settings[role]), place.settings)
        node.data_dir.mkdir(parents=True, exist_ok=True)
        node.config_path.write_text(tomli_w.dumps(values))

    async def _stop(self) -> None:
        # Aggregators need storage to drain.
        await asyncio.gather(*(node.stop(grace_s=20) for node in self.aggregators))
        for holder in self.holders:
            holder.interrupt()
        await asyncio.gather(
            *(node.stop(grace_s=20) for node in self.storage + self.ledger_nodes + self.holders)
        )


def _choose_plan(
    path: Path, storage_nodes: int, ledger_nodes: int, ledger: LedgerKind | None, tls: bool | None
) -> Plan:
    has_etcd = find_etcd() is not None
    if path.exists():
        try:
            plan = msgspec.json.decode(path.read_bytes(), type=Plan)
        except msgspec.DecodeError as error:
            raise LayerfoldError(f"cannot read {path}: {error}") from None
        if ledger not in (None, plan.ledger) or tls not in (None, plan.tls):
            raise LayerfoldError(
                f"the cluster in {path.parent} was made with {plan.ledger} and "
                f"{'with' if plan.tls else 'without'} TLS, and must be started the same way"
            )
    else:
        kind = ledger or ("etcd" if has_etcd else "sqlite")
        storage_nodes, ledger_nodes = (storage_nodes, ledger_nodes) if kind == "etcd" else (1, 0)
        plan = Plan(ledger=kind, storage_nodes=storage_nodes, ledger_nodes=ledger_nodes, tls=bool(tls))
    if plan.ledger == "etcd" and not has_etcd:
        raise LayerfoldError("a replicated cluster needs etcd, which is not on PATH")
    if plan.ledger == "sqlite" and ledger is None:
        print(
            "layerfold: " + ("" if has_etcd else "etcd is not on PATH. ") + "This cluster has one storage "
            "node with the embedded SQLite ledger, so nothing is replicated.",
            file=sys.stderr,
        )
    return plan
