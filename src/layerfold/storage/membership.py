"""Changes the list of storage nodes while rounds run.

A blob is durable under the list that it was written for. After one node comes or goes, it still outlasts any
minority of the new list. After two it may not. So the list changes by one node at a time, and only once a
majority do their part (`coding/rule.py`) for every blob from before the last change. Before a storage node
goes, the others check what they hold, so that damage is mended while it still counts.

A full node may never do its part. A newcomer that does its own leaves every blob as safe as it was, so it is
added without that, unless more nodes may then be lost. For any other step the command counts the pieces.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from dataclasses import dataclass
from functools import partial

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import Cluster, messages, roles, transactions
from layerfold.storage.last_copies import LastCopies
from layerfold.storage.node.etcd import suspension
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.settings import checked_name, checked_url

PATIENCE_S = 600.0
STOPPING_S = 15.0
STARTING_S = 20.0
LAST_STEP_S = 10.0
"""How long a step that is under way may run past the wait."""
PAUSE_S = 0.2
Nodes = Mapping[str, str]
Edit = Callable[[records.StorageMap], records.StorageMap]


async def survey(cluster: Cluster) -> tuple[Nodes, dict[str, messages.NodeInfo]]:
    """Every node in the newest lists, and what each says of itself. Needs no ledger majority."""
    asked = (cluster.peers.info(url) for url in cluster.peers.all_urls)
    answers = await asyncio.gather(*asked, return_exceptions=True)
    infos = [answer for answer in answers if isinstance(answer, messages.NodeInfo)]
    if not infos:
        raise Unavailable(f"no storage node answered ({answers[0]})")
    cluster.peers.use(storage := max(infos, key=lambda info: info.newness).map)
    return storage.everyone, await cluster.peers.survey(storage.everyone)


async def add(cluster: Cluster, name: str, url: str, patience_s: float = PATIENCE_S) -> None:
    """Return once the node, which must be running, is ready in the role that its settings give it.

    Like every change, it is safe to run again.
    """
    url, info = await _checked_newcomer(cluster, name, url)
    edit = partial(roles.added, name=name, url=url, is_ledger_machine=info.is_ledger_machine)
    await _Change(cluster, edit, {name: url}).make(patience_s)


async def retire(cluster: Cluster, name: str, patience_s: float = PATIENCE_S) -> None:
    """Return once the other nodes no longer need this one, dead or alive."""
    await survey(cluster)
    await _Change(cluster, partial(roles.retired, name=name), {}, {name}).make(patience_s)


async def replace(cluster: Cluster, old: str, name: str, url: str, patience_s: float = PATIENCE_S) -> None:
    url, info = await _checked_newcomer(cluster, name, url)
    storage, goes = cluster.peers.map, {old, roles.leaving(old)} if old == name else {old}
    listed = next(
        (other for other, at in storage.everyone.items() if other in goes and (other, at) != (name, url)),
        None,
    )
    if listed and info.is_ledger_machine != (storage.holds(listed) == "ledger"):
        raise LayerfoldError(f"one of {old} and {name} is a ledger node, and the other a storage node")
    works = listed is not None and await _works(cluster, listed) and not await _is_frozen(cluster, listed)
    # It has to start again under another name, which a bad disk may not let it.
    if works and listed == name and (own := await cluster.peers.info(storage.everyone[name])).fault == "disk":
        works = own.is_full and not (own.is_out_of_reserve and name in storage.voters)
        if not works and [name] in (list(storage.nodes), list(storage.voters)):
            raise LayerfoldError(
                f"{name} can neither leave first, being the only node of its kind, nor safely restart "
                f"({own.detail}): mend that, or give the new node another name"
            )

    def edit(lists: records.StorageMap) -> records.StorageMap:
        return roles.replaced(lists, old, name, url, info.is_ledger_machine, works)

    async def look_again() -> None:
        """It may die while it takes its new name. The only node of its kind can only be waited for."""
        nonlocal works
        lists, renamed = cluster.peers.map, roles.leaving(old)
        if works and renamed in lists.everyone and [renamed] not in (list(lists.nodes), list(lists.voters)):
            works = lists.everyone.get(name) == url or await _works(cluster, renamed)

    await _Change(cluster, edit, {name: url}, goes, when_held_up=look_again).make(patience_s)


async def move_ledger(cluster: Cluster, machines: Nodes, patience_s: float = PATIENCE_S) -> None:
    """Return once these running ledger nodes keep the ledger, and no storage node does."""
    urls = {}
    for name, url in machines.items():
        urls[name], info = await _checked_newcomer(cluster, name, url)
        if not info.is_ledger_machine or name in cluster.peers.nodes:
            raise LayerfoldError(f"{name} is a storage node: list it under ledger_nodes, with a new name")
    if not cluster.peers.map.ledger_nodes:
        _, found = await survey(cluster)
        if silent := sorted(cluster.peers.nodes.keys() - found.keys()):
            raise LayerfoldError(f"every node must be running, and {', '.join(silent)} is not")
    roles.check_move(cluster.peers.map, urls)
    await _Change(cluster, partial(roles.toward, machines=urls), urls).make(patience_s)


async def declare_lost(cluster: Cluster, names: Collection[str]) -> None:
    """Let the waiting nodes start without these nodes' ledgers. What only they held is lost."""
    nodes, found = await survey(cluster)
    _require_known(nodes, names)
    voters = cluster.peers.map.voters
    others, names = [one for one in names if one not in voters], [one for one in names if one in voters]
    if others and not names:
        raise LayerfoldError(f"{others[0]} keeps no ledger, so nothing waits for it: replace or retire it")
    answering = found.keys() & voters.keys()
    if (silent := voters.keys() - answering) and not any(info.formed for info in found.values()):
        raise LayerfoldError(
            f"every node that answers is empty, so start {', '.join(sorted(silent))}. To restore a backup "
            "without a host that is gone, run `layerfold certs certs --forget HOST` and copy the folders"
        )
    if len(answering) < messages.majority(len(voters)):
        raise LayerfoldError(
            f"only {len(answering)} of {len(voters)} nodes answer, and the ledger needs a majority: "
            "start the lost ones again at their addresses, with empty disks"
        )
    found = await _with_learners_stopped(cluster, found)
    # Members that ran on without a majority may now be asked to stop, and then they need the word too.
    ran_on = {found[name].life for name in answering - set(names) if found[name].running}
    deadline = time.monotonic() + STOPPING_S
    while waiting := [info for name, info in found.items() if name in voters and not info.running]:
        for info in waiting:
            # By its own settings, an emptied node may be unable to tell the one disk left from a stranger's.
            if info.name in names and cluster.peers.cluster and not info.formed:
                await cluster.peers.call(nodes[info.name] + messages.INVITE, cluster.peers.cluster, bool, 5.0)
            word = messages.Word(info.life, frozenset(names))
            await cluster.peers.call(nodes[info.name] + messages.LOST, word, bool, 5.0)
        if ran_on.isdisjoint(info.life for info in found.values()) or time.monotonic() > deadline:
            return
        await asyncio.sleep(0.2)
        found = await cluster.peers.survey(voters)


async def _with_learners_stopped(
    cluster: Cluster, found: dict[str, messages.NodeInfo]
) -> dict[str, messages.NodeInfo]:
    """Only a node that waits can act on the word, and a learner whose voters have no quorum runs on."""
    learners = {info.life: info for info in found.values() if info.running and info.learner}
    if not learners or any(info.in_rescue for info in found.values()):
        return found
    with contextlib.suppress(Unavailable):
        await cluster.ledger.read(records.STORAGE)
        return found
    for info in learners.values():
        await cluster.peers.call(info.url + messages.RESTART, info.life, bool, 5.0)
    deadline = time.monotonic() + STOPPING_S
    while any(info.life in learners for info in found.values()) and time.monotonic() < deadline:
        await asyncio.sleep(PAUSE_S)
        found = await cluster.peers.survey(cluster.peers.map.everyone)
    return found


async def let_nodes_see_the_rescue_end(cluster: Cluster) -> None:
    """Until its next read of the ledger, each still asks for `declare-lost`."""
    deadline = time.monotonic() + LAST_STEP_S
    while time.monotonic() < deadline:
        found = await cluster.peers.survey(cluster.peers.map.everyone)
        if all(info.cause != "rescue" for info in found.values()):
            return
        await asyncio.sleep(PAUSE_S)


def _require_known(nodes: Nodes, names: Collection[str]) -> None:
    if unknown := [name for name in names if name not in nodes]:
        raise LayerfoldError(f"there is no storage node {unknown[0]!r}. The nodes are {', '.join(nodes)}")


async def _checked_newcomer(cluster: Cluster, name: str, url: str) -> tuple[str, messages.NodeInfo]:
    url = checked_url(url)
    nodes, found = await survey(cluster)
    members = list(found.values())
    try:
        info = await cluster.peers.info(url, 10.0, strangers=True)
    except Unavailable as error:
        raise LayerfoldError(f"start the storage node at {url} first ({error})") from None
    if info.name != checked_name(name):
        raise LayerfoldError(f"the node at {url} is called {info.name!r}, not {name!r}")
    if info.url != url:
        raise LayerfoldError(f"{name} has the URL {info.url} in its own settings, and joins under no other")
    if any(node.ledger == "sqlite" for node in (info, *members)):
        raise LayerfoldError("an SQLite ledger has one node: back it up, and restore it into an etcd cluster")
    # A node that lists only itself founds a cluster, and this one can list the other by no name but that.
    succeeds_the_only = list(nodes) == [name] and nodes[name] != url
    if succeeds_the_only and not members:
        raise LayerfoldError(f"{name} is the only node: start it with its disk at {nodes[name]} first")
    if succeeds_the_only and info.nodes.get(roles.leaving(name)) != nodes[name]:
        raise LayerfoldError(
            f"{name} is the only node, so start the new one with an empty data_dir, and with "
            f'"{roles.leaving(name)}" = "{nodes[name]}" beside itself under [nodes]'
        )
    if info.formed and info.cluster and all(info.cluster != member.cluster for member in members):
        raise LayerfoldError(
            f"{name} belongs to another cluster: give it an empty data_dir, and list these nodes"
        )
    if nodes.get(name) != url and not succeeds_the_only:  # That one can find it only once it is renamed.
        await _introduce(cluster, name, url)
    return url, info


async def _introduce(cluster: Cluster, name: str, url: str) -> None:
    """A listed node that cannot join raises the size of a majority, so it must find the cluster first."""
    deadline = time.monotonic() + STARTING_S
    while not (info := await cluster.peers.info(url, 10.0, strangers=True)).epoch:
        if time.monotonic() > deadline:
            raise LayerfoldError(f"{name} has not found this cluster, so it was not added: {info.detail}")
        await cluster.peers.call(url + messages.INVITE, cluster.peers.cluster, bool, 5.0)
        await asyncio.sleep(PAUSE_S)


async def _works(cluster: Cluster, name: str) -> bool:
    """Whether its pieces and its vote can still be had, ready or not. It may be in the middle of a start."""
    storage, deadline = cluster.peers.map, time.monotonic() + STARTING_S
    while time.monotonic() < deadline:
        try:
            info = await cluster.peers.info(storage.everyone[name])
            if info.is_hung or name not in (info.name, roles.leaving(info.name)):
                return False
            if info.name == name and (info.serving or name not in storage.voters):
                return True
        except Unavailable:
            if not name.endswith(roles.leaving("")):  # which makes a node start again
                return False
        await asyncio.sleep(PAUSE_S)
    return False


async def _frozen(cluster: Cluster, guide: messages.NodeInfo) -> list[str]:
    """The etcd members that this voter finds frozen."""
    url = cluster.peers.map.voters[guide.name] + messages.FROZEN
    return await cluster.peers.call(url, None, list[str], STARTING_S)


async def _is_frozen(cluster: Cluster, name: str) -> bool:
    for other, info in (await cluster.peers.survey(cluster.peers.map.voters)).items():
        if other != name and info.is_sound:
            with contextlib.suppress(Unavailable):
                return name in await _frozen(cluster, info)
    return False


def _may_grow_without(
    absent: Collection[str],
    new: records.StorageMap,
    found: Mapping[str, messages.NodeInfo],
    guide: messages.NodeInfo,
    voting: int,
) -> bool:
    """Whether these nodes' votes are suspended, and the longer list would allow that too."""
    is_suspension = found.keys().isdisjoint(absent) and bool(guide.report and guide.report.proven_removals)
    return (
        is_suspension and not roles.is_half_moved(new) and suspension.outlasts_losses(len(new.voters), voting)
    )


def _require_all_to_know(
    lists: records.StorageMap, found: Mapping[str, messages.NodeInfo], reshaped: int
) -> None:
    """Five voters may lose two disks. Two old ones and one that never heard could start as three of four."""
    unaware = [name for name in lists.voters if name not in found or found[name].reshaped < reshaped]
    if unaware and len(lists.voters) == 5:
        raise Unavailable(f"{unaware[0]} has yet to hear of the change: start it, or retire it")


@dataclass
class _Change:
    """Each step follows from the ledger's lists alone, so a change that was cut short goes on from there."""

    cluster: Cluster
    edit: Edit
    newcomers: Nodes
    """Once one is listed, nothing goes on until it is ready."""
    leavers: Collection[str] = ()
    """The names that the node which goes may have."""
    has_checked: bool = False
    has_grown: bool = False
    """The change's last step added a voter."""
    when_held_up: Callable[[], Awaitable[None]] | None = None

    def __post_init__(self) -> None:
        self._last_copies = LastCopies(self.cluster)
        self._ledger_machines = set(self.cluster.peers.map.ledger_nodes) - set(self.cluster.peers.nodes)

    async def make(self, patience_s: float) -> None:
        deadline, why = time.monotonic() + patience_s, ""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(patience_s + LAST_STEP_S):
                while not why or time.monotonic() < deadline:
                    try:
                        why = ""
                        if await self._step():
                            return
                    except Unavailable as error:
                        why = str(error)
                        if self.when_held_up:
                            await self.when_held_up()
                    await asyncio.sleep(PAUSE_S)
        why = why or "a step has not ended. `layerfold nodes list` shows any node that is silent"
        raise Unavailable(f"gave up after {patience_s:g} s: {why}")

    async def _step(self) -> bool:
        ledger, peers = self.cluster.ledger, self.cluster.peers
        snapshot = await ledger.read(records.STORAGE, records.RESHAPED)
        if not (old := snapshot.decoded(records.STORAGE, records.StorageMap)):
            raise Unavailable("the storage nodes have not formed a cluster yet")
        epoch, retired = snapshot.revision_of(records.STORAGE), roles.last_retired(snapshot)
        self.cluster.blobs.use(old)
        if self.leavers and (old.everyone | retired).keys().isdisjoint(self.leavers):
            _require_known(old.everyone, sorted(self.leavers))
        new, found = self.edit(old), await peers.survey(old.everyone)
        guide = await self._require_caught_up(old, new, found, epoch)
        admin = EtcdAdmin(peers, guide.ledger_url)
        members = [member for member in await admin.members() if member.name]
        is_listed = partial(roles.is_listed, members=[member.name for member in members])
        for name in (member.name for member in members if not member.is_learner):
            # One that died before it could take its new name may go with this step.
            is_going = is_listed(name, old.voters) and not is_listed(name, new.voters)
            if name not in old.voters and not is_going:
                raise Unavailable(f"etcd still lists {name}")
        if new == old:
            if self.newcomers and (self.has_grown or not self.leavers):
                _require_all_to_know(old, found, snapshot.revision_of(records.RESHAPED))
            for name in retired.keys() & set(self.leavers):
                await self._require_not_needed(name, retired[name], found)
            return True
        # But for suspended votes, the start-up rule is safe only while etcd lacks at most one listed voter.
        voting = [member.name for member in members if not member.is_learner]
        joining = [name for name in old.voters if not any(is_listed(one, [name]) for one in voting)]
        grows = len(new.voters) > len(old.voters)
        if joining and grows and not _may_grow_without(joining, new, found, guide, len(voting)):
            raise Unavailable(f"waiting for {min(joining)} to join first, or to be retired")
        staying = [one for one in voting if is_listed(one, new.voters)]
        if (
            joining
            and len(staying) < len(voting)
            and not suspension.outlasts_losses(len(new.voters), len(staying))
        ):
            raise Unavailable(f"waiting for {min(joining)} to join first, or to be retired")
        for name, url in self.newcomers.items() & new.everyone.items() - old.everyone.items():
            try:
                await _introduce(self.cluster, name, url)
            except Unavailable as error:
                raise Unavailable(f"{name}: {error}") from None
        if not (revision := await ledger.write(transactions.begin_change(epoch, old, retired))):
            return False
        if not (self.has_checked or set(old.nodes.values()) <= set(new.nodes.values())):
            self.has_checked = True
            return False
        # Read again: a member that this lacks has yet to claim its place, which fails the write below.
        await admin.ping()
        for member in (members := await admin.members()):
            # A node leaves etcd before it leaves the list, because the start-up rule starts only a majority
            # of the list, which might be too few of a larger etcd.
            if member.name and not roles.is_listed(member.name, new.voters, [one.name for one in members]):
                await admin.remove(member)
        self.has_grown = grows
        gone = {name: url for name, url in old.everyone.items() if url not in new.everyone.values()}
        added = new.everyone.keys() - old.everyone.keys()
        await ledger.write(transactions.end_change(revision, new, gone or retired, added))
        return False

    async def _require_caught_up(
        self,
        old: records.StorageMap,
        new: records.StorageMap,
        found: Mapping[str, messages.NodeInfo],
        epoch: int,
    ) -> messages.NodeInfo:
        """Return a voter that stays."""
        at = {old.everyone[name]: info for name, info in found.items()}
        whole = {url for url, info in at.items() if info.synced_epoch >= epoch and info.is_sound}
        full = {url for url, info in at.items() if info.epoch >= epoch and info.is_full}
        storing, voting = (
            set(a.values()) & set(b.values()) for a, b in ((old.nodes, new.nodes), (old.voters, new.voters))
        )
        # A majority would do if no piece were rotten. Each that can still find and mend one is waited for.
        able = {url for url in storing & at.keys() if at[url].ready or at[url].is_mending} - full
        awaited = able.union(url for _, url in self.newcomers.items() & old.everyone.items())
        done = whole | full - awaited
        if renamed := {url for name, url in old.voters.items() if new.voters.get(roles.leaving(name)) == url}:
            # Its etcd restarts. If the others are no majority, the start-up rule then waits for every node.
            if guides := done & voting:  # A node whose etcd has just frozen still says ready.
                done -= {old.voters.get(name) for name in await _frozen(self.cluster, at[min(guides)])}
            awaited |= voting if len(done & voting - renamed) < messages.majority(len(voting)) else set()
        if awaited - done or any(len(done & s) < messages.majority(len(s)) for s in (storing, voting)):
            behind = (name for name, url in old.everyone.items() if url not in done)
            lagging = (f"{name}: {found[name].detail if name in found else 'no answer'}" for name in behind)
            raise Unavailable(f"too few nodes are caught up ({'; '.join(sorted(lagging))})")
        if len(whole & storing) < messages.majority(len(storing)):
            # One that is dead takes nothing away, and one that must leave first is read from afterwards.
            leaver_answers = not storing.issuperset(at.keys() & old.nodes.values())
            if not self.newcomers or (leaver_answers and self.newcomers.items() <= old.everyone.items()):
                await self._last_copies.require_durable(new.nodes)
            fills_a_gap = self.leavers and old.everyone.keys().isdisjoint(self.leavers)
            if len(new.nodes) > len(old.nodes) and len(new.nodes) % 2 and not fills_a_gap:
                await self._last_copies.require_durable(old.nodes)  # One more may be lost from now on.
        return at[min(done & voting)]

    async def _require_not_needed(self, name: str, url: str, found: Mapping[str, messages.NodeInfo]) -> None:
        if count := max(info.stranded_blobs for info in found.values()):
            why = f"{name} has left the list, but {count} blobs are on no listed node, and it may have them"
            if await self.cluster.peers.survey({name: url}):
                raise Unavailable(why)
            raise LayerfoldError(f"{why}. If its disk still exists, start it and run this again")
        peers = self.cluster.peers
        if name not in self._ledger_machines and url not in peers.all_urls:  # or its host was reinstalled
            answers = await peers.survey({name: url})
            running = [at for other, at in peers.nodes.items() if other in found]
            await self._last_copies.require_none(running, url if answers else None)
