"""The storage nodes that a client knows, and how to reach them."""

import asyncio
import errno
import functools
import math
import ssl
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Any, ParamSpec, TypeVar

import msgspec

from layerfold.errors import LayerfoldError, Unavailable, describe
from layerfold.protocol.records import StorageMap
from layerfold.storage import gateway, listing, messages, protobuf
from layerfold.storage.client.calls import Calls
from layerfold.storage.client.identity import chosen_cluster, is_stranger
from layerfold.storage.client.peer import Peer
from layerfold.storage.client.transfer import Link
from layerfold.storage.settings import checked_url
from layerfold.support import tls
from layerfold.support.sharing import shielded, spawn
from layerfold.support.wire.credentials import Credentials

P = ParamSpec("P")
T = TypeVar("T")

INFO_S = 2.0
VOUCH_S = 5.0
SOUND_EVERY_S = 30.0
SOUND_SILENT_EVERY_S = 5.0


class Rejected(Unavailable):
    """The server understood the request and refused it."""

    def __init__(self, status: int, reason: str) -> None:
        super().__init__(reason)
        self.status = status


class Down(Unavailable):
    """The host answered that nothing listens there."""


class Untrusted(Unavailable):
    """Something listens there, and TLS with it failed."""


class Stranger(Down):
    """Another cluster's node listens there, or one of ours that is listed at another address."""


class Peers:
    """Nothing is sent to another cluster's node, or believed from one.

    A client takes the cluster of most of its URLs, and keeps it for life. A node gives the last two.
    """

    def __init__(
        self,
        urls: Iterable[str],
        identity: tls.Identity | None,
        own_cluster: Callable[[], str] | None = None,
        caller: str = "",
    ) -> None:
        self._caller = {messages.CALLER_HEADER: caller} if caller else {}
        self._seeds = list(dict.fromkeys(map(checked_url, urls)))
        if not self._seeds:
            raise LayerfoldError("this needs a storage node, and `storage` in the settings lists none")
        if not identity and any(url.startswith("https:") for url in self._seeds):
            raise LayerfoldError("storage nodes at https:// URLs need a certificate: set [cluster_tls]")
        self.map = StorageMap({})
        """Empty until the ledger's lists have been seen."""
        self.ledger_wait_s = 0.0
        """How long the last call to the ledger took."""
        self.not_serving: set[str] = set()
        """Ledger URLs, by each node's last word. Every new connection asks, so no restart is missed."""
        self.deleting: asyncio.Task[None] | None = None
        self._own_cluster, self._chosen_cluster = own_cluster, ""
        self._last_cluster = ""
        self._newest: dict[str, messages.NodeInfo] = {}
        """For each cluster, the answer with the newest lists."""
        self._owners = {url: url for url in self._seeds}
        """Each known port, as a URL -> the node that answers for it."""
        self._listed: set[str] = set()
        """Every URL that a list of several nodes has had. Each stands for one disk."""
        self._credentials = Credentials.client(identity) if identity else None
        self._peers: dict[str, Peer] = {}
        self._sounding: asyncio.Future[Any] | None = None
        self._choosing: asyncio.Task[None] | None = None
        self._telling: asyncio.Task[None] | None = None
        self._sound_at_s = self._sound_all_at_s = 0.0
        self._calls = Calls(self._credentials, self._vouch)

    def use(self, storage: StorageMap) -> None:
        self.map = storage
        self.tell_apart(storage)

    def recall(self, cluster: str, urls: Iterable[str]) -> None:
        """Count these addresses too. If no cluster has most, this one is taken wherever it answers."""
        self._last_cluster, self._seeds = cluster, list(dict.fromkeys([*self._seeds, *urls]))
        self._owners |= {url: url for url in self._seeds}

    @property
    def newest(self) -> messages.NodeInfo | None:
        """The answer from its cluster that had the newest lists."""
        return self._newest.get(self.cluster)

    def note(self, info: messages.NodeInfo) -> None:
        if info.formed and info.newness >= self._newest.get(info.cluster, info).newness:
            self._newest[info.cluster] = info

    async def tell(self, url: str, lists: listing.Listing, timeout_s: float) -> None:
        await _or_none(self.call, url + messages.GROWN, lists, bool, timeout_s)

    def tell_apart(self, storage: StorageMap) -> None:
        """From now on none of these addresses counts while another node answers at it."""
        if len(urls := storage.everyone.values()) > 1:
            self._listed.update(urls)

    @property
    def nodes(self) -> dict[str, str]:
        return self.map.nodes

    @property
    def urls(self) -> list[str]:
        """Of the nodes that hold blobs."""
        return list(self.map.nodes.values()) or self._seeds

    @property
    def ledger_urls(self) -> list[str]:
        return list(self.map.voters.values()) or self._seeds

    @property
    def all_urls(self) -> list[str]:
        return list(self.map.everyone.values()) or self._seeds

    @property
    def unlisted_urls(self) -> list[str]:
        """Those in the settings that the ledger's list lacked when it was last read."""
        return [url for url in self._seeds if url not in self.all_urls]

    @property
    def cluster(self) -> str:
        """Empty until it is known."""
        return self._own_cluster() if self._own_cluster else self._chosen_cluster

    def at(self, url: str) -> Peer:
        if url not in self._peers:
            self._owners[url] = url
            self._peers[url] = Peer(url, Link(url, self._credentials, self._vouch, self._headers))
        return self._peers[url]

    async def call(
        self, url: str, body: Any, reply: type[T], timeout_s: float, headers: Mapping[str, str] = {}
    ) -> T:
        """One JSON exchange: a POST, or a GET if `body` is None."""
        data, headers = None if body is None else msgspec.json.encode(body), {**self._headers(), **headers}
        decode: Callable[[bytes], T] = functools.partial(msgspec.json.decode, type=reply, strict=False)
        return await self._exchange(url, data, decode, timeout_s, headers)

    async def transact(
        self,
        etcd_url: str,
        request: gateway.Request,
        timeout_s: float,
        decode: protobuf.Decoder = protobuf.decode,
    ) -> gateway.Reply:
        """By gRPC, which costs etcd far less than its gateway. A refusal does not say why."""
        url, data = etcd_url + protobuf.TXN, protobuf.encode(request)
        return await self._exchange(url, data, decode, timeout_s, {"hasleader": "true"})

    async def _exchange(
        self,
        url: str,
        data: bytes | None,
        decode: Callable[[bytes], T],
        timeout_s: float,
        headers: Mapping[str, str],
    ) -> T:
        try:
            async with asyncio.timeout(timeout_s):
                status, answer = await self._calls.ask(url, data, headers, not url.endswith(messages.NODE))
            if status != 200:
                raise Rejected(status, answer[:300].decode(errors="replace").strip())
            return decode(answer)
        except ssl.SSLError as error:
            raise Untrusted(describe(error)) from None
        except (OSError, msgspec.DecodeError, protobuf.Unreadable) as error:
            refused = isinstance(error, OSError) and error.errno == errno.ECONNREFUSED
            raise (Down if refused else Unavailable)(describe(error) or "no answer") from None

    async def info(self, url: str, timeout_s: float = INFO_S, strangers: bool = False) -> messages.NodeInfo:
        info = await self._anyones_info(url, timeout_s)
        if not (self.cluster or self._own_cluster) and info.formed and info.cluster:
            # One choice for all callers: each asks every node, and so does a sounding.
            if self._choosing is None or self._choosing.done():
                self._choosing = spawn(self._choose_cluster())
            await shielded(self._choosing)
        if self.cluster and is_stranger(info, self.cluster):
            if not strangers:
                raise Stranger(messages.STRANGER)
        elif url in self._listed and info.url != url:
            if not strangers:
                raise Stranger(messages.misdirected(info))
        else:
            info = info if self._own_cluster else self._unless_outgrown(url, info)
            self._owners |= {url: url, info.ledger_url: url, info.peer_url: url}
            self.at(url).could_write_s = -math.inf if info.fault == "disk" else time.monotonic()
            (self.not_serving.discard if info.serving else self.not_serving.add)(info.ledger_url)
        return info

    async def survey(
        self, nodes: Mapping[str, str], timeout_s: float = INFO_S, strangers: bool = False
    ) -> dict[str, messages.NodeInfo]:
        """The nodes that answer, and to the right name."""
        answers = zip(nodes, await self.ask(nodes.values(), timeout_s, strangers), strict=True)
        return {name: info for name, info in answers if info and info.name == name}

    async def ask(
        self, urls: Iterable[str], timeout_s: float = INFO_S, strangers: bool = False
    ) -> list[messages.NodeInfo | None]:
        return await asyncio.gather(*(_or_none(self.info, url, timeout_s, strangers) for url in urls))

    def sound(self) -> None:
        """Find out in the background how far each node is, unless that was done lately."""
        now_s = time.monotonic()
        if now_s >= self._sound_at_s and (self._sounding is None or self._sounding.done()):
            self._sound_at_s, peers = now_s + SOUND_SILENT_EVERY_S, map(self.at, self.all_urls)
            if is_due := now_s >= self._sound_all_at_s:
                self._sound_all_at_s = now_s + SOUND_EVERY_S
            due = (peer for peer in peers if is_due or peer.is_silent or not peer.round_trip_s)
            self._sounding = asyncio.gather(*map(self._sound, due))

    async def close(self) -> None:
        stragglers = (write for peer in self._peers.values() for write in peer.writes)
        started = self._sounding, self._choosing, self._telling, self.deleting, *stragglers
        chores = [chore for chore in started if chore and chore.cancel()]
        await asyncio.gather(*chores, return_exceptions=True)
        for peer in self._peers.values():
            peer.link.close()
        self._calls.close()

    def _headers(self) -> dict[str, str]:
        return {messages.CLUSTER_HEADER: self.cluster}

    async def _sound(self, peer: Peer) -> None:
        for _ in range(1 if peer.round_trip_s else 2):  # The first answer waits for a handshake too.
            peer.is_silent = not await _or_none(self.info, peer.url)

    async def _anyones_info(self, url: str, timeout_s: float) -> messages.NodeInfo:
        began_s = time.monotonic()
        info = await self.call(url + messages.NODE, None, messages.NodeInfo, timeout_s, self._caller)
        self.at(url).answered_in(time.monotonic() - began_s)
        self.note(info)
        return info

    def _unless_outgrown(self, url: str, info: messages.NodeInfo) -> messages.NodeInfo:
        """A node on an old disk may serve a ledger of its own to other clients, until it is told."""
        newest = self._newest.get(info.cluster, info)
        if info.serving and info.follows <= newest.follows and newest.listing.outgrows(info.listing):
            if self._telling is None or self._telling.done():
                self._telling = spawn(self.tell(url, newest.listing, VOUCH_S))
            return msgspec.structs.replace(info, serving=False, ready=False, detail=listing.OUTGROWN)
        return info

    async def _vouch(self, port_url: str) -> bool:
        """Call once connected. Return whether the connection needs no second look.

        etcd ignores the cluster's id in a request. But an address cannot change hands under an open
        connection, so it is enough that the node is ours after connecting.
        """
        if port_url not in self._owners:
            return False  # A node's own etcd member, or one that a member named.
        info = await self.info(self._owners[port_url], VOUCH_S)
        return info.cluster == self.cluster and info.formed

    async def _choose_cluster(self) -> None:
        async def ask(url: str) -> None:
            answers[url] = await _or_none(self._anyones_info, url, INFO_S)

        answers: dict[str, messages.NodeInfo | None] = {}
        tasks = [asyncio.create_task(ask(url)) for url in self._seeds]
        try:
            for task in asyncio.as_completed(tasks):
                await task
                # Silence counts only once all have had their say.
                heard = answers if len(answers) == len(tasks) else {u: i for u, i in answers.items() if i}
                self._chosen_cluster = self._chosen_cluster or chosen_cluster(heard, len(tasks))
                if self._chosen_cluster:
                    return
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if any(
            info and info.formed and info.cluster == self._last_cluster != "" for info in answers.values()
        ):
            self._chosen_cluster = self._last_cluster
            return
        raise Unavailable(
            "no one cluster has most of the addresses in `storage`: start its nodes, or correct the list"
        )


async def _or_none(ask: Callable[P, Awaitable[T]], *args: P.args, **kwargs: P.kwargs) -> T | None:
    """It makes the call itself, since its task may be cancelled before it has begun."""
    try:
        return await ask(*args, **kwargs)
    except Unavailable:
        return None
