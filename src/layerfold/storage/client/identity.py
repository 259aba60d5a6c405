"""Tells this cluster's nodes from another's. An address can pass to a stranger once its node is dead."""

from collections.abc import Mapping

from layerfold.storage.messages import NodeInfo, majority


def is_stranger(info: NodeInfo, cluster: str) -> bool:
    if info.formed:
        return info.cluster not in (cluster, "")
    return info.ledger == "sqlite"  # Of release 0.1.0, which gave those no id.


def chosen_cluster(answers: Mapping[str, NodeInfo | None], count: int) -> str:
    """The id of the cluster that most of `count` addresses belong to, or "".

    `answers` is by URL, with None for silence. An address that names no cluster counts for any that lists it.
    """
    named = {url: info for url, info in answers.items() if info and info.formed and info.cluster}
    support: dict[str, set[str]] = {}
    for url, info in named.items():
        listed = (answers.keys() - named.keys()) & set(info.map.everyone.values())
        support.setdefault(info.cluster, set()).update(listed, [url])
    claimants = [cluster for cluster, urls in support.items() if len(urls) >= majority(count)]
    return claimants[0] if len(claimants) == 1 else ""
