"""Whether `declare-lost` ends the wait, from any mix of disks from before and after an earlier rescue.

The product's `step` decides, in every order of the nodes. Raft is left out, so a story ends once a
majority has started, or a node begins or joins a rescue.
"""

import itertools
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.errors import Unavailable
from layerfold.storage.messages import majority
from tests.storage.model import Model, Node
from tests.storage.model_world import Ledger, World, position_of


class Host(NamedTuple):
    node: Node
    follows: tuple = ()
    is_declared: bool = False
    in_rescue: bool = False


BEFORE, AFTER = Node(phase="waiting"), Node(((1, 0),), phase="waiting")
EMPTIED = Host(Node(blank=True, formed=False, phase="waiting"), is_declared=True)
GONE = Host(Node(phase="down"), is_declared=True)
KINDS = [EMPTIED, GONE, Host(BEFORE), Host(AFTER, ("x",)), Host(AFTER, ("x",), is_declared=True)]
KINDS += [Host(AFTER._replace(phase="running", stale=True), ("x",), is_declared=True)]
RESCUER = Host(BEFORE._replace(phase="running"), ("y",), in_rescue=True)
"""It began from a disk of before, while the declared node that has a log was silent."""


class Declared(World):
    def __init__(self, hosts, i):
        self._hosts, self.cause = hosts, None
        super().__init__(Model(size=len(hosts)), [host.node for host in hosts], i, Ledger())
        self.remember(follows=frozenset(hosts[i].follows), in_rescue=hosts[i].in_rescue)
        self.remember(rescued_from=position_of(BEFORE))

    def _me(self):
        lost = itertools.compress(self._names, (host.is_declared for host in self._hosts))
        return super()._me()._replace(lost=frozenset(lost))

    def _info(self, j):
        info, host = super()._info(j), self._hosts[j]
        report = replace(info.report, in_rescue=host.in_rescue)
        return replace(info, follows=frozenset(host.follows), report=report, serving=host.node.stale)

    def ping(self, j, *_):
        if not self._hosts[j].in_rescue:
            raise Unavailable("no quorum")

    def barrier(self, _):
        self.deeds.add("rescue")
        raise Unavailable("the story ends")

    def say(self, _, obstacle):
        self.cause = obstacle.cause

    def commit_all(self, _):
        self.deeds.add("rescue")

    def keep_as_lost(self):
        pass

    def after(self):
        hosts = list(self._hosts)
        hosts[self._i] = hosts[self._i]._replace(
            node=self.node, follows=tuple(self._memory.follows), in_rescue=self._memory.in_rescue
        )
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
    waiting += [
        tuple(sorted([RESCUER, returned, *[Host(BEFORE)] * old, *[EMPTIED] * (size - 2 - old)]))
        for returned in KINDS
        if returned.is_declared
        for old in range((size - 1) // 2)
    ]
    leads_to, ended = {}, set()
    while waiting:
        if (hosts := waiting.pop()) in leads_to:
            continue
        leads_to[hosts] = set()
        if sum(host.node.phase == "running" and not host.in_rescue for host in hosts) >= majority(size):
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
