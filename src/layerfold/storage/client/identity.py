"""Tells this cluster's nodes from another's. An address can pass to a stranger once its node is dead."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from layerfold.storage.messages import NodeInfo, majority
from layerfold.storage.roles import leaving


class Asker(NamedTuple):
    name: str
    url: str
    formed: bool


def is_stranger(info: NodeInfo, cluster: str) -> bool:
    return info.formed and info.cluster not in (cluster, "")


def _is_heir(new: NodeInfo | None, old: NodeInfo) -> bool:
    """Its settings say that it is to take over that node's name."""
    name = leaving(new.name) if new else ""
    return bool(new and old.name in (new.name, name) and new.nodes.get(name) == old.url)


def _is_claimed(asker: Asker, nodes: Iterable[NodeInfo]) -> bool:
    """Two nodes list it at its URL. An empty disk believes one that works, since a lone old disk cannot."""
    listing = [info for info in nodes if info.map.everyone.get(asker.name) == asker.url]
    return len(listing) > 1 or (not asker.formed and any(info.is_sound for info in listing))


def chosen_cluster(answers: Mapping[str, NodeInfo | None], count: int, asker: Asker | None = None) -> str:
    """The id of the cluster that most of `count` addresses belong to, or "".

    `answers` is by URL, with None for silence. An address that names no cluster counts for any that lists it.
    New nodes that wait to be added may be most of the addresses, so they do not count against a cluster that
    answers at two or more. One stranger beside empty disks is still not believed.

    `asker` is a node that has forgotten its cluster. Its settings may be old, so silent addresses do not
    count against the only cluster that answers, if that claims it.
    """
    named = {url: info for url, info in answers.items() if info and info.formed and info.cluster}
    new = {url for url, info in answers.items() if info and not info.formed}
    silent = answers.keys() - named.keys() - new
    support: dict[str, set[str]] = {}
    for url, info in named.items():
        listed = (answers.keys() - named.keys()) & set(info.map.everyone.values())
        # The silent that it does not list may be later voters, and those that it lists would know.
        if not asker and len(silent - listed) >= len(info.map.voters):
            listed -= silent
        heirs = (other for other in new if _is_heir(answers[other], info))
        support.setdefault(info.cluster, set()).update(listed, heirs, [url])

    is_claimed = asker and len(support) == 1 and _is_claimed(asker, named.values())

    def has_most(urls: set[str]) -> bool:
        waiting = len(new - urls) if len(urls & named.keys()) > 1 else 0
        return len(urls) >= majority(count - waiting - (len(silent - urls) if is_claimed else 0))

    claimants = [cluster for cluster, urls in support.items() if has_most(urls)]
    return claimants[0] if len(claimants) == 1 else ""
