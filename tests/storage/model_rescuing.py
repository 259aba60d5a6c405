"""Whether `declare-lost` ends the wait, from any mix of disks from before and after an earlier rescue.

The product's `step` decides, in every order of the nodes. Raft is left out, so a story ends at a start.
"""

import itertools
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.storage.messages import majority
from tests.storage.model import Model, Node
from tests.storage.model_world import Ledger, World


class Host(NamedTuple):
    node: Node
    follows: tuple = ()
    is_declared: bool = False


BEFORE, AFTER = Node(phase="waiting"), Node(((1, 0),), phase="waiting")
EMPTIED = Host(Node(blank=True, formed=False, phase="waiting"), is_declared=True)
GONE = Host(Node(phase="down"), is_declared=True)
KINDS = [EMPTIED, GONE, Host(BEFORE), Host(AFTER, ("x",)), Host(AFTER, ("x",), is_declared=True)]
KINDS += [Host(AFTER._replace(phase="running", stale=True), ("x",), is_declared=True)]


class Declared(World):
    def __init__(self, hosts, i):
        self._hosts, self.cause = hosts, None
        super().__init__(Model(size=len(hosts)), [host.node for host in hosts], i, Ledger())
        self.remember(follows=frozenset(hosts[i].follows))

    def _me(self):
        lost = itertools.compress(self._names, (host.is_declared for host in self._hosts))
        return super()._me()._replace(lost=frozenset(lost))

    def _info(self, j):
        return replace(super()._info(j), follows=frozenset(self._hosts[j].follows))

    def say(self, _, obstacle):
        self.cause = obstacle.cause

    def commit_all(self, _):
        self.deeds.add("rescue")

    def keep_as_lost(self):
        pass

    def after(self):
        hosts = list(self._hosts)
        hosts[self._i] = hosts[self._i]._replace(node=self.node, follows=tuple(self._memory.follows))
        for j in self.asked_to_stop:
            hosts[j] = hosts[j]._replace(node=hosts[j].node._replace(phase="waiting", stale=False))
        return tuple(sorted(hosts))


def explore(size):
    """Return the number of states, and one from which no order of steps ends the wait, or None."""
    waiting = [
        tuple(sorted(hosts))
        for hosts in itertools.combinations_with_replacement(KINDS, size)
        if hosts.count(GONE) < 2 and set(hosts) - {EMPTIED, GONE} and any(h.is_declared for h in hosts)
    ]
    leads_to, ended = {}, set()
    while waiting:
        if (hosts := waiting.pop()) in leads_to:
            continue
        leads_to[hosts] = set()
        if sum(host.node.phase == "running" for host in hosts) >= majority(size):
            ended.add(hosts)
            continue
        for i in (i for i, host in enumerate(hosts) if host.node.phase in ("waiting", "starting")):
            (world := Declared(hosts, i)).run()
            # Most disks may have gone on without the rescue. Only the operator can choose, and is told so.
            if "rescue" in world.deeds or (world.cause == "parted" and _most_are_from_before(hosts)):
                ended.add(hosts)
            else:
                leads_to[hosts].add(world.after())
        waiting += leads_to[hosts]
    while more := {hosts for hosts in leads_to.keys() - ended if leads_to[hosts] & ended}:
        ended |= more
    return len(leads_to), min(leads_to.keys() - ended, default=None)


def _most_are_from_before(hosts):
    return hosts.count(Host(BEFORE)) >= majority(len(hosts))
