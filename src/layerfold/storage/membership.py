"""Changes the list of storage nodes while rounds run.

A blob is durable under the list that it was written for. After one node comes or goes, it still outlasts any
minority of the new list. After two it may not. So the list changes by one node at a time, and only once a
majority do their part (`coding/rule.py`) for every blob from before the last change.
"""

import asyncio
import time
from collections.abc import Callable, Collection, Mapping

import msgspec

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import Cluster, messages, roles, transactions
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.settings import checked_name, checked_url

PATIENCE_S = 600.0
STOPPING_S = 15.0
Nodes = Mapping[str, str]
Edit = Callable[[records.StorageMap], records.StorageMap]


async def survey(cluster: Cluster) -> tuple[Nodes, dict[str, messages.NodeInfo]]:
    """Every node in the newest lists, and what each says of itself. Needs no ledger majority."""
    asked = (cluster.peers.info(url) for url in cluster.peers.all_urls)
    answers = await asyncio.gather(*asked, return_exceptions=True)
    infos = [answer for answer in answers if isinstance(answer, messages.NodeInfo)]
    if not infos:
        raise Unavailable(f"no storage node answered ({answers[0]})")
    cluster.peers.use(storage := max(infos, key=lambda info: info.epoch).map)
    return storage.everyone, await cluster.peers.survey(storage.everyone)


async def add(cluster: Cluster, name: str, url: str, patience_s: float = PATIENCE_S) -> None:
    """Return once the node, which must be running, is ready in the role that its settings give it.

    Safe to run again.
    """
    url, info = await _checked_newcomer(cluster, name, url)
    await _change(
        cluster, lambda old: roles.added(old, name, url, info.is_ledger_machine), patience_s, {name}
    )


async def retire(cluster: Cluster, name: str, patience_s: float = PATIENCE_S) -> None:
    """Return once the other nodes no longer need this one, dead or alive."""
    _require_known((await survey(cluster))[0], [name])
    await _change(cluster, lambda old: roles.retired(old, name), patience_s, set())


async def replace(cluster: Cluster, old: str, name: str, url: str, patience_s: float = PATIENCE_S) -> None:
    url, info = await _checked_newcomer(cluster, name, url)
    nodes, found = await survey(cluster)
    _require_known(nodes, [old])
    if info.is_ledger_machine != (cluster.peers.map.holds(old) == "ledger"):
        raise LayerfoldError(f"one of {old} and {name} is a ledger node, and the other a storage node")
    if old == name and nodes[old] == url:
        return await add(cluster, name, url, patience_s)
    if old != name and old in found and found[old].ready:
        await add(cluster, name, url, patience_s)
        await retire(cluster, old, patience_s)
    else:
        # A dead node in a longer list would only raise the size of a majority.
        await retire(cluster, old, patience_s)
        await add(cluster, name, url, patience_s)


async def move_ledger(cluster: Cluster, machines: Nodes, patience_s: float = PATIENCE_S) -> None:
    """Return once these running ledger nodes keep the ledger, and no storage node does. Safe to run again."""
    urls = {}
    for name, url in machines.items():
        urls[name], info = await _checked_newcomer(cluster, name, url)
        if not info.is_ledger_machine or name in cluster.peers.nodes:
            raise LayerfoldError(f"{name} is a storage node: list it under ledger_nodes, with a new name")
    nodes, found = await survey(cluster)
    if unfit := [n for n in nodes if n not in found or found[n].ledger_format < records.LEDGER_FORMAT]:
        raise LayerfoldError(f"every node must be running this release, and {', '.join(unfit)} is not")
    roles.check_move(cluster.peers.map, urls)
    await _change(cluster, lambda old: roles.toward(old, urls), patience_s, set(urls))


async def declare_lost(cluster: Cluster, names: Collection[str]) -> None:
    """Let the waiting nodes start without these nodes' ledgers. What only they held is lost."""
    nodes, found = await survey(cluster)
    _require_known(nodes, names)
    voters = cluster.peers.map.voters
    if others := [name for name in names if name not in voters]:
        raise LayerfoldError(f"{others[0]} keeps no ledger, so nothing waits for it: replace or retire it")
    answering = found.keys() & voters.keys()
    if len(answering) < messages.majority(len(voters)):
        raise LayerfoldError(
            f"only {len(answering)} of {len(voters)} nodes answer, and the ledger needs a majority: "
            "start the lost ones again at their addresses, with empty disks"
        )
    # Members that ran on without a majority may now be asked to stop, and then they need the word too.
    ran_on = {found[name].life for name in answering - set(names) if found[name].running}
    deadline = time.monotonic() + STOPPING_S
    while waiting := [info for name, info in found.items() if name in voters and not info.running]:
        for info in waiting:
            word = messages.Word(info.life, frozenset(names))
            await cluster.peers.call(nodes[info.name] + messages.LOST, word, bool, 5.0)
        if ran_on.isdisjoint(info.life for info in found.values()) or time.monotonic() > deadline:
            return
        await asyncio.sleep(0.2)
        found = await cluster.peers.survey(voters)


def _require_known(nodes: Nodes, names: Collection[str]) -> None:
    if unknown := [name for name in names if name not in nodes]:
        raise LayerfoldError(f"there is no storage node {unknown[0]!r}. The nodes are {', '.join(nodes)}")


async def _checked_newcomer(cluster: Cluster, name: str, url: str) -> tuple[str, messages.NodeInfo]:
    url = checked_url(url)
    members = list((await survey(cluster))[1].values())
    try:
        info = await cluster.peers.info(url, 10.0, strangers=True)
    except Unavailable as error:
        raise LayerfoldError(f"start `layerfold storage` at {url} first ({error})") from None
    if info.name != checked_name(name):
        raise LayerfoldError(f"the node at {url} is called {info.name!r}, not {name!r}")
    if any(node.ledger == "sqlite" for node in (info, *members)):
        raise LayerfoldError("an SQLite ledger has one node: back it up, and restore it into an etcd cluster")
    if info.formed and info.cluster and all(info.cluster != member.cluster for member in members):
        raise LayerfoldError(
            f"{name} belongs to another cluster: give it an empty data_dir, and list these nodes"
        )
    return url, info


async def _change(cluster: Cluster, edit: Edit, patience_s: float, awaited: set[str]) -> None:
    deadline = time.monotonic() + patience_s
    while True:
        try:
            if await _step(cluster, edit, awaited):
                return
        except Unavailable as error:
            if time.monotonic() > deadline:
                raise Unavailable(f"gave up after {patience_s:g} s: {error}") from None
        await asyncio.sleep(0.2)


async def _step(cluster: Cluster, edit: Edit, awaited: set[str]) -> bool:
    entry = (await cluster.ledger.read(records.STORAGE)).entries.get(records.STORAGE)
    if not entry:
        raise Unavailable("the storage nodes have not formed a cluster yet")
    old = msgspec.json.decode(entry.value, type=records.StorageMap)
    cluster.blobs.use(old)
    new, found = edit(old), await cluster.peers.survey(old.everyone)
    whole = {name for name, info in found.items() if info.ready and info.synced_epoch >= entry.revision}
    storing, voting = old.nodes.keys() & new.nodes.keys(), old.voters.keys() & new.voters.keys()
    enough = all(len(whole & staying) >= messages.majority(len(staying)) for staying in (storing, voting))
    if not enough or not awaited & old.everyone.keys() <= whole:
        behind = old.everyone.keys() - whole
        lagging = (f"{name}: {found[name].detail if name in found else 'no answer'}" for name in behind)
        raise Unavailable(f"too few nodes are caught up ({'; '.join(sorted(lagging))})")
    admin = EtcdAdmin(cluster.peers, found[min(whole & voting)].ledger_url)
    voters = [member for member in await admin.members() if member.name and not member.is_learner]
    if strays := [member.name for member in voters if member.name not in old.voters]:
        raise Unavailable(f"etcd still lists {strays[0]}")
    if new == old:
        return True
    # The first write shuts out other changes. A node leaves etcd before it leaves the list, because the
    # start-up rule starts only a majority of the list, which might be too few of a larger etcd.
    if revision := await cluster.ledger.write(transactions.reshape(entry.revision, old)):
        for member in voters:
            if member.name not in new.voters:
                await admin.remove(member)
        await cluster.ledger.write(transactions.reshape(revision, new))
    return False
