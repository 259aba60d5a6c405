"""Asks every storage node and ledger node how it is."""

import asyncio
import time
from collections.abc import Mapping

from layerfold.errors import Unavailable
from layerfold.protocol.operator import Cause, NodeHealth
from layerfold.protocol.records import StorageMap
from layerfold.storage.client.peers import Down, Peers, Stranger, Untrusted
from layerfold.storage.messages import NodeInfo


async def health(peers: Peers) -> list[NodeHealth]:
    async def ask(url: str) -> tuple[NodeInfo | Unavailable, float]:
        try:
            return await peers.info(url), time.time()
        except Unavailable as error:
            return error.with_traceback(None), 0.0

    async def ask_each(urls: list[str]) -> dict[str, tuple[NodeInfo | Unavailable, float]]:
        return dict(zip(urls, await asyncio.gather(*map(ask, urls)), strict=True))

    answers = await ask_each(peers.all_urls)
    infos = [info for info, _ in answers.values() if isinstance(info, NodeInfo)]
    storage = peers.map if peers.nodes or not infos else max(infos, key=lambda info: info.newness).map
    peers.tell_apart(storage)
    # Settings may list a node that was retired, and lack one that was added.
    urls = list(storage.everyone.values() or answers)
    misdirected = [
        url for url, (info, _) in answers.items() if isinstance(info, NodeInfo) and info.url != url
    ]
    answers |= await ask_each([url for url in urls if url not in answers or url in misdirected])
    elsewhere = {name: url for info in infos for name, url in {**info.elsewhere, info.name: info.url}.items()}
    return [_described(url, *answers[url], storage, elsewhere) for url in urls]


def _described(
    url: str, info: NodeInfo | Unavailable, date: float, storage: StorageMap, elsewhere: Mapping[str, str]
) -> NodeHealth:
    name = next((name for name, listed in storage.everyone.items() if listed == url), url)
    holds = storage.holds(name)
    if isinstance(info, Stranger):
        return NodeHealth(name, url, False, str(info), fault="stranger", holds=holds)
    if isinstance(info, Unavailable):
        why = "nothing listens at its address" if isinstance(info, Down) else str(info)
        if (other := elsewhere.get(name)) and other != url:
            why = f"{why}, and a node of that name runs at {other}"
        cause: Cause | None = (
            None if isinstance(info, Down) else "tls" if isinstance(info, Untrusted) else "silent"
        )
        return NodeHealth(name, url, False, f"unreachable: {why}", fault="down", holds=holds, cause=cause)
    return NodeHealth(
        info.name,
        url,
        info.ready,
        info.detail,
        info.free_bytes,
        info.certificate_expires_at,
        info.fault,
        info.date and info.date - date,
        holds=holds,
        cause=info.cause,
        etcd_version=info.etcd_version,
        newest_format=info.newest_format,
        release=info.release,
        seen_format=info.seen_format,
        certificates=info.certificates,
        free_files=info.free_files,
        is_starting=bool(info.report) and not info.running,
    )
