"""What faults act on: a local cluster under load, with its network, disks and switches."""

import asyncio
import random
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster, Node, Placement
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.chaos import model, network, switches
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.crowd import Load, open_load
from layerfold.sim.chaos.network import Network
from layerfold.sim.chaos.plan import Plan
from layerfold.sim.chaos.record import MODELS
from layerfold.sim.chaos.switches import Switches
from layerfold.sim.phones.population import MAKERS
from layerfold.storage import roles
from layerfold.trust import seal

Role = Literal["aggregator", "storage"]

DISK_SIZE = "size=2g"
AGGREGATOR_SETTINGS = {"commit_interval_s": 0.15, "poll_s": 0.2, "fence_after_s": 1.5, "flush_s": 2}
"""Quicker than the defaults, for more rounds and more fences a second."""
STORAGE_SETTINGS = {"scrub_interval_s": 15, "scrub_mb_per_s": 100, "suspend_vote_after_s": 5}
"""By default a scrub comes round in hours, and few faults would last until a vote is suspended."""


@dataclass
class Hosts:
    """Gives each node a wrapper and, in a private network, a host and a disk in memory of its own."""

    directory: Path
    network: Network | None
    switches: Switches

    def place(self, name: str) -> Placement:
        env = {switches.VARIABLE: str(self.switches.directory), "OMP_NUM_THREADS": "1"}
        own = {"least_phones": model.LEAST_PHONES} if name.startswith("holder") else {}
        if self.network is None:
            return Placement(env=env, settings=own)
        if name.startswith(("storage", "ledger")):
            disk = self.directory / name / "data"
            disk.mkdir(parents=True)
            network.run("mount", "-t", "tmpfs", "-o", DISK_SIZE, name, str(disk))
        return Placement(*self.network.add_host(name), env=env, settings=own)


@dataclass
class Stage:
    cluster: LocalCluster
    load: Load
    hosts: Hosts
    aggregators: list[Node]
    storage: list[Node]
    """The storage nodes and ledger nodes that have not been retired."""
    plan: Plan
    backups: dict[str, Path] = field(default_factory=dict)
    at_the_end: AsyncExitStack = field(default_factory=AsyncExitStack)
    holders_turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Held by each fault of the key holders until they have recovered, and while rounds are timed."""

    @property
    def seal_key(self) -> str:
        return _seal_key(self.cluster, model.settings(self.plan.seed, self.plan.private))

    @property
    def network(self) -> Network:
        assert self.hosts.network
        return self.hosts.network

    @property
    def switches(self) -> Switches:
        return self.hosts.switches

    @asynccontextmanager
    async def open_load(self, model_id: str, settings: RoundSettings, seed: int) -> AsyncIterator[Load]:
        """For a model beside the first."""
        cluster, urls, folder = self.cluster, self.load.wire.urls, self.hosts.directory.parent / MODELS
        given = settings, seed, self.plan.stall_s, cluster.ssl_context, _seal_key(cluster, settings)
        async with open_load(folder / model_id, urls, cluster.maker_keys, *given, model_id) as load:
            load.wire.urls = urls
            load.join(self.load)
            yield load

    def note(self, text: str, nodes: Iterable[Node] = ()) -> None:
        self.load.wire.recorder.note(" ".join([text, *(node.name for node in nodes)]))

    @property
    def blob_nodes(self) -> list[Node]:
        return [node for node in self.storage if node not in self.cluster.ledger_nodes]

    @property
    def groups(self) -> list[list[Node]]:
        """Each may lose a minority, and all at once. The first keeps the blobs, and the last the ledger."""
        own = [node for node in self.storage if node in self.cluster.ledger_nodes]
        return [self.blob_nodes, own] if own else [self.blob_nodes]

    def minority(self, rng: random.Random, groups: Sequence[list[Node]] = ()) -> list[Node]:
        """Usually the largest that may fail, of each group."""
        chosen = []
        for group in groups or self.groups:
            most = (len(group) - 1) // 2
            chosen += rng.sample(group, rng.choice((most, rng.randint(1, most))))
        return chosen

    def majority(self, rng: random.Random, group: Sequence[Node] = ()) -> list[Node]:
        """Of one group."""
        group = group or (rng.choice(self.groups) if self.cluster.ledger_nodes else self.storage)
        return rng.sample(group, len(group) // 2 + 1)

    async def leader(self) -> Node:
        leaders = {member.name for member in (await self.cluster.status()).aggregators if member.leader}
        return next((node for node in self.aggregators if node.name in leaders), self.aggregators[0])

    def add(self, role: Role | Literal["ledger"]) -> Node:
        """Write a new node's settings. The caller starts it."""
        cluster = self.cluster
        nodes, add = {
            "aggregator": (cluster.aggregators, cluster.add_aggregator),
            "storage": (cluster.storage, cluster.add_storage),
            "ledger": (cluster.ledger_nodes, cluster.add_ledger_node),
        }[role]
        name = f"{role}-{len(nodes)}"
        cluster.placements[name] = self.hosts.place(name)
        return add()

    async def kill(self, nodes: Sequence[Node]) -> bool:
        """Whether all of them were running, and now are not."""
        self.note("kill", nodes)
        were_running = all(node.running for node in nodes)
        await asyncio.gather(*(node.kill() for node in nodes))
        return were_running and not any(node.running for node in nodes)

    async def start(self, nodes: Sequence[Node]) -> None:
        self.note("start", nodes)
        for node in nodes:
            await node.start(wait=False)

    async def revive(self) -> None:
        """A fault that was cut short may have left nodes dead or frozen."""
        await self.start(nodes := [*self.storage, *self.aggregators, *self.cluster.holders])
        for node in nodes:
            node.resume()

    async def ready(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            try:
                await node.ready(self.load.wire.stall_s)
            except LayerfoldError as error:
                raise Stall(str(error)) from None

    async def wipe(self, nodes: Sequence[Node]) -> None:
        self.note("wipe", nodes)
        for path in [path for node in nodes for path in node.data_dir.iterdir()]:
            await asyncio.to_thread(shutil.rmtree if path.is_dir() else Path.unlink, path)


@dataclass(frozen=True)
class Fault:
    name: str
    role: Role | Literal["all", "holder", "models"]
    inject: Callable[[Stage, random.Random], Awaitable[bool]]
    """Injects and heals it, and says whether it was seen to fire."""
    needs_namespaces: bool = False
    weight: int = 1
    """How many times it is in the deck."""


def _seal_key(cluster: LocalCluster, settings: RoundSettings) -> str:
    path = cluster.directory / "keys" / seal.FILE_NAME
    return "" if settings.privacy == "off" else path.read_text().strip()


@asynccontextmanager
async def _with_lasting_models(stage: Stage) -> AsyncIterator[Stage]:
    plan = stage.plan
    async with stage.at_the_end as stack:
        for index in range(1, plan.models):
            settings = model.settings(seed := plan.seed + index, plan.private)
            ref = await stage.cluster.add_model(f"model-{index}", model.checkpoint(plan.seed), settings)
            stage.load.lasting.append(
                await stack.enter_async_context(stage.open_load(ref.model, settings, seed))
            )
        yield stage


@asynccontextmanager
async def open_stage(directory: Path, plan: Plan, isolated: bool) -> AsyncIterator[Stage]:
    settings = model.settings(plan.seed, plan.private, plan.masked)
    (directory / "switches").mkdir(parents=True, exist_ok=True)
    if plan.logs:
        (directory / "switches" / switches.LOGS).touch()
    hosts = Hosts(
        directory / "cluster",
        Network(directory / "hosts") if isolated else None,
        Switches(directory / "switches"),
    )
    names = [
        *(f"storage-{i}" for i in range(plan.storage_nodes)),
        *(f"ledger-{i}" for i in range(roles.usual_ledger_nodes(plan.storage_nodes))),
        *(f"aggregator-{i}" for i in range(plan.aggregators)),
    ]
    holders = [f"holder-{i}" for i in range(len(MAKERS) if plan.masked else 0)]
    async with LocalCluster(
        hosts.directory,
        plan.storage_nodes,
        plan.aggregators,
        tls=plan.tls,
        ledger="etcd",
        aggregator_settings=AGGREGATOR_SETTINGS | {"bookkeepers": 1 + plan.seed % 2},
        storage_settings=STORAGE_SETTINGS,
        placements={name: hosts.place(name) for name in names + holders},
        holders=len(holders),
        module="layerfold.cli._chaos_node",
    ) as cluster:
        try:
            await cluster.init(model.checkpoint(plan.seed), settings)
            async with open_load(
                directory,
                cluster.urls,
                cluster.maker_keys,
                settings,
                plan.seed,
                plan.stall_s,
                cluster.ssl_context,
                _seal_key(cluster, settings),
            ) as load:
                nodes = list(cluster.aggregators), cluster.storage + cluster.ledger_nodes
                async with _with_lasting_models(Stage(cluster, load, hosts, *nodes, plan)) as stage:
                    yield stage
        finally:
            await asyncio.gather(*(node.kill() for node in cluster.nodes))
