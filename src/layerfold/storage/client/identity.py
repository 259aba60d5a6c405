"""Tells this cluster's nodes from another's. An address can pass to a stranger once its node is dead."""

from collections.abc import Collection, Mapping

from layerfold.storage.messages import NodeInfo, majority
from layerfold.storage.roles import leaving


def is_stranger(info: NodeInfo, cluster: str) -> bool:
    if info.formed:
        return info.cluster not in (cluster, "")
    return info.ledger == "sqlite"  # Of release 0.1.0, which gave those no id.


def _is_heir(new: NodeInfo | None, old: NodeInfo) -> bool:
    """Its settings say that it is to take over that node's name."""
    name = leaving(new.name) if new else ""
    return bool(new and old.name in (new.name, name) and new.nodes.get(name) == old.url)


def chosen_cluster(answers: Mapping[str, NodeInfo | None], count: int) -> str:
    """The id of the cluster that most of `count` addresses belong to, or "".

    `answers` is by URL, with None for silence. An address that names no cluster counts for any that lists it.
    New nodes that wait to be added may be most of the addresses, so they do not count against a cluster that
    answers at two or more. One stranger beside empty disks is still not believed.
    """
    named = {url: info for url, info in answers.items() if info and info.formed and info.cluster}
    new = {url for url, info in answers.items() if info and not info.formed}
    support: dict[str, set[str]] = {}
    for url, info in named.items():
        listed = (answers.keys() - named.keys()) & set(info.map.everyone.values())
        heirs = (other for other in new if _is_heir(answers[other], info))
        support.setdefault(info.cluster, set()).update(listed, heirs, [url])

    def has_most(urls: set[str]) -> bool:
        waiting = len(new - urls) if len(urls & named.keys()) > 1 else 0
        return len(urls) >= majority(count - waiting)

    claimants = [cluster for cluster, urls in support.items() if has_most(urls)]
    return claimants[0] if len(claimants) == 1 else ""


def claiming_cluster(answers: Collection[NodeInfo], name: str, url: str) -> str:
    """For an emptied node with old settings: the only cluster that answers, if two of its nodes list it."""
    named = [info for info in answers if info.formed and info.cluster]
    is_listed = sum(info.map.everyone.get(name) == url for info in named) > 1
    return named[0].cluster if is_listed and len({info.cluster for info in named}) == 1 else ""
