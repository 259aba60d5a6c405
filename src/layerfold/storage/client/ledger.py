"""The client of the ledger. It uses the nearest node that answers promptly."""

import asyncio
import contextlib
import itertools
import random
import re
import statistics
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from layerfold.errors import Unanswered, Unavailable
from layerfold.protocol import records
from layerfold.storage import gateway, messages
from layerfold.storage.client.peers import Down, Peers, Rejected
from layerfold.storage.client.second_opinion import SecondOpinion
from layerfold.storage.interfaces import Entry, Snapshot, Span, Transaction, under

DEADLINE_S = 5.0
PATIENCE_S = 0.6
"""Then the same request also goes to the next node. A request to a dead etcd leader is never answered."""
PAUSE_S = 0.1
VOUCHED_S = 2.0
"""A node that has not answered for this long is asked again whether it serves."""
REVOUCH_S = 10.0
"""So is any node this often, since it may stop serving while its etcd member runs on."""
REMEMBERED_RECORDS = 200_000
SHUNNED_S = 30.0
"""For this long, a node that failed or was overtaken is asked last."""
ALIKE_S = 0.005
"""Clients spread over nodes whose round trips differ by less."""
NEVER_WRITTEN = b"none"
ETCD_CAUSES = {
    "no leader": "no majority",
    "timed out": "no answer",
    "space exceeded": "space exceeded, so see etcd_quota_mb",
}
FAIL_WITHOUT_LEADER = {"Grpc-Metadata-hasleader": "true"}


class _Vouched(NamedTuple):
    endpoint: str = ""
    until_s: float = 0.0
    at_most_until_s: float = 0.0
    listed: records.StorageMap | None = None
    """The client's own list at the time."""


class LedgerClient:
    def __init__(
        self,
        peers: Peers,
        only: str | None = None,
        deadline_s: float = DEADLINE_S,
        own_endpoint: Callable[[], str] = str,
    ) -> None:
        """A node gives `own_endpoint`, which is empty unless its member serves, and saves asking itself."""
        self._own_endpoint = own_endpoint
        self._deadline_s = deadline_s
        self._peers = peers
        self._only = only
        self._preferred: str | None = None
        self._shunned_until: dict[str, float] = {}
        self._vouched: dict[str, _Vouched] = {}
        self._embedded: set[str] = set()
        """Nodes whose ledger is SQLite."""
        self._confirmed: set[int] = set()
        """Hashes of records without a checksum that two members have given alike."""
        self._second_opinion = SecondOpinion(self._call, self._doubt, lambda: self._patience_s() / 2)
        self._fellows: dict[str, list[str]] = {}
        """Each node's fellow voters by its own list, since this client needs an answer to renew its own."""
        self._recent_s: deque[float] = deque([0.0] * 5, maxlen=5)

    async def read(self, *keys: str | Span, after: Transaction | None = None) -> Snapshot:
        request = gateway.read_request(*keys, after=after)
        # A member that was paused can answer a plain read from the past. The live keys tell phones which
        # version is the latest, so their read goes through the log, as part of a write that may be empty.
        if under(records.LIVE) in keys and not (after and after.puts):
            request.success.append(gateway.Operation(request_delete_range=gateway.Range(NEVER_WRITTEN)))
        url, answer = await self._first_answer(request, str)
        return (
            answer
            if after and after.is_provisional
            else await self._confirmed_answer(url, answer, request, after)
        )

    async def write(self, transaction: Transaction) -> int | None:
        copies, request = list[str](), gateway.write_request(transaction)
        url, reply = await self._first_answer(request, copies.append)
        if reply.applied:
            return (await self._confirmed_answer(url, reply, request, transaction)).revision
        if key := transaction.witness:
            found = (await self.read(key)).entries.get(key)
            # An earlier copy may have landed, or this one on every member but the one that answered.
            if (
                found
                and found.value == transaction.puts[key]
                and (copies[1:] or found.revision > reply.revision)
            ):
                return found.revision
        return None

    async def _confirmed_answer(
        self, url: str, answer: Snapshot, request: gateway.Request, written: Transaction | None
    ) -> Snapshot:
        """More than a minority must serve and give the same at one revision, and none be ahead of it.

        Each member compares the guards with its own disk, so a damaged one can miss a write, or apply one
        alone. And etcd counts members that the start-up rule would not: one that has yet to hear that it
        votes, and an old host whose address has moved.
        """
        fellows = sorted(self._fellows.get(url, ()), key=self._rank)
        if self._only or not (count := len(fellows) // 2):
            return answer
        reads, expected = gateway.reads_at(request, 0), answer
        deadline = time.monotonic() + self._deadline_s
        if answer.applied and written and written.puts:  # That others have it shows that it is not the past.
            key, value = min(written.puts.items(), key=lambda put: len(put[1]))
            reads.success.extend(gateway.read_request(key).success)
            expected = answer._replace(entries=answer.entries | {key: Entry(value, answer.revision)})
        try:
            if expected is answer:
                reads = reads if reads.success else gateway.read_request(NEVER_WRITTEN.decode())
                heard = await self._second_opinion.newest(fellows, count, reads, self._deadline_s)
                heard = {other: one._replace(applied=answer.applied) for other, one in heard.items()}
                heard[url], everyone = answer, [url, *fellows]
                url = max(heard, key=lambda other: heard[other].revision)
                answer = expected = heard[url]
                fellows = [other for other in everyone if heard.get(other) != answer]
                count -= len(everyone) - len(fellows) - 1
            if count > 0:
                left_s = deadline - time.monotonic()
                await self._second_opinion.require_same(fellows, count, reads, expected, left_s)
        except Unavailable as error:
            self._shunned_until[url] = time.monotonic() + SHUNNED_S
            self._second_opinion.forget(url)
            self._vouched.pop(url, None)
            if isinstance(error, gateway.Damaged):
                await self._doubt(url)
            raise Unanswered(f"the ledger did not confirm an answer ({url}: {error})") from None
        return answer

    async def _doubt(self, url: str) -> None:
        with contextlib.suppress(Unavailable):
            await self._peers.call(url + messages.DOUBT, True, bool, PATIENCE_S)

    async def _first_answer(
        self, request: gateway.Request, on_copy: Callable[[str], object]
    ) -> tuple[str, Snapshot]:
        urls = [self._only] if self._only else self._nearest_first()
        voters, deadline = self._peers.map.voters, time.monotonic() + self._deadline_s
        asked: dict[asyncio.Task[Snapshot], tuple[str, float]] = {}
        failures: dict[str, str] = {}
        try:
            for turn in itertools.count(1):
                if not self._only and self._peers.map.voters != voters:
                    voters, urls = self._peers.map.voters, self._nearest_first()
                url, left_s = urls[(turn - 1) % len(urls)], deadline - time.monotonic()
                if left_s <= 0:
                    break
                asked[asyncio.create_task(self._ask(url, request))] = url, time.monotonic()
                failures.setdefault(url, "no answer")
                on_copy(url)
                done, _ = await asyncio.wait(
                    asked, timeout=min(self._patience_s(), left_s), return_when=asyncio.FIRST_COMPLETED
                )
                # An earlier copy first: if it landed, a later one can only say that its guards failed.
                for task in [task for task in asked if task in done]:
                    url, asked_at = asked.pop(task)
                    try:
                        reply = task.result()
                    except Unavailable as error:
                        failures[url] = _in_words(error)
                    else:
                        self._preferred = url
                        passed_over = itertools.takewhile(url.__ne__, urls)
                        self._shunned_until |= dict.fromkeys(passed_over, time.monotonic() + SHUNNED_S)
                        self._shunned_until.pop(url, None)
                        self._waited(time.monotonic() - asked_at)
                        return url, reply
                if done and turn % len(urls) == 0:
                    await asyncio.sleep(PAUSE_S)
        finally:
            for task in asked:
                task.cancel()
            await asyncio.gather(*asked, return_exceptions=True)
        self._waited(self._deadline_s)
        reasons = "; ".join(f"{url}: {why}" for url, why in failures.items())
        raise Unanswered(f"the ledger did not answer ({reasons}). `layerfold status` says what helps")

    def _waited(self, seconds: float) -> None:
        self._recent_s.append(seconds)
        self._peers.ledger_wait_s = seconds

    def _nearest_first(self) -> list[str]:
        """A near member reaches etcd's leader about as soon as this client could."""
        self._peers.sound()
        # A single node that has moved can say so only at its new address.
        return sorted(self._peers.ledger_urls, key=self._rank) + self._peers.unlisted_urls

    def _rank(self, url: str) -> tuple[bool, float]:
        peer = self._peers.at(url)
        is_bad = peer.is_silent or time.monotonic() < self._shunned_until.get(url, 0.0)
        if url == self._preferred:
            return is_bad, peer.round_trip_s / 2 - ALIKE_S
        return is_bad, peer.round_trip_s + random.uniform(0, ALIKE_S)

    def _patience_s(self) -> float:
        """When every node is slow, each copy is one more entry for the log that is already behind."""
        return max(PATIENCE_S, min(3 * statistics.median(self._recent_s), self._deadline_s / 2))

    async def _ask(self, url: str, request: gateway.Request) -> Snapshot:
        reply = await self._call(url, request)
        try:
            return await self._checked(url, request, reply)
        except gateway.Damaged:
            await self._doubt(url)
            raise

    async def _checked(self, url: str, request: gateway.Request, reply: gateway.Reply) -> Snapshot:
        snapshot, unchecked = reply.opened()
        if unconfirmed := {item for item in unchecked if hash(item) not in self._confirmed}:
            info = await self._peers.info(url, DEADLINE_S)
            others = {name: other for name, other in info.map.voters.items() if name != info.name}
            if len(others) == 1:  # If it had joined, this member could not have answered without it.
                found = await self._peers.survey(others)
                others = {name: others[name] for name, one in found.items() if one.serving}
            if others:
                reads = gateway.reads_at(request, snapshot.revision)
                await self._second_opinion.require(
                    [*others.values()], reads, unconfirmed, self._deadline_s / 2
                )
            if len(self._confirmed) > REMEMBERED_RECORDS:
                self._confirmed.clear()
            self._confirmed.update(map(hash, unchecked))
        return snapshot

    async def _call(self, url: str, request: gateway.Request) -> gateway.Reply:
        endpoint, until_s, at_most_until_s, listed = self._vouched.get(url, _Vouched())
        if own := url == self._only and self._own_endpoint():
            endpoint = own
        elif time.monotonic() > min(until_s, at_most_until_s) or listed != self._peers.map:
            info = await self._peers.info(url, DEADLINE_S)
            if info.epoch and not self._peers.nodes:
                self._peers.use(info.map)  # So that one URL is enough to find them all.
            elif info.epoch and info.map.holds(info.name) == "blobs" and url in self._peers.ledger_urls:
                self._peers.use(records.StorageMap(self._peers.nodes, info.ledger_nodes))  # It has moved.
            if not info.serving:
                raise Unavailable(info.detail)
            if info.ledger == "sqlite":
                self._embedded.add(url)
            self._fellows[url] = [other for name, other in info.map.voters.items() if name != info.name]
            endpoint, at_most_until_s, listed = info.ledger_url, time.monotonic() + REVOUCH_S, self._peers.map
        try:
            reply = await self._transact(url, endpoint, request)
            if not own and endpoint in self._peers.not_serving:
                raise Unavailable("its etcd member does not serve")
        except Unavailable as error:
            self._vouched.pop(url, None)
            if isinstance(error, Rejected) and _is_malformed(error):
                raise ValueError(f"the ledger can never accept this request: {error}") from None
            raise
        self._vouched[url] = _Vouched(endpoint, time.monotonic() + VOUCHED_S, at_most_until_s, listed)
        return reply

    async def _transact(self, url: str, endpoint: str, request: gateway.Request) -> gateway.Reply:
        """A node's first call, and any after a failure, goes through etcd's gateway, which gives reasons.

        What a member held at a past revision is the same whether or not it first catches up, which wakes all
        the others. So it does that only if it has not come so far: journal/confirming-at-once.md.
        """
        if url not in self._vouched or url in self._embedded:
            path = endpoint + gateway.TXN
            return await self._peers.call(path, request, gateway.Reply, DEADLINE_S, FAIL_WITHOUT_LEADER)
        if request.success and (span := request.success[0].request_range) and span.revision:
            with contextlib.suppress(Rejected):
                at_once = gateway.reads_at(request, span.revision, at_once=True)
                return await self._peers.transact(endpoint, at_once, DEADLINE_S)
        return await self._peers.transact(endpoint, request, DEADLINE_S)


def _in_words(error: Unavailable) -> str:
    """etcd's errors are JSON, in its own terms."""
    if type(error) is Down:
        return "not running"
    if theirs := re.search(r'"message": ?"(?:etcdserver: )?([^"]*)', str(error)):
        return next((words for cause, words in ETCD_CAUSES.items() if cause in theirs[1]), theirs[1])
    return str(error)


def _is_malformed(error: Rejected) -> bool:
    causes = ("too many operations", "duplicate key", "too large", "larger than max")
    return error.status in (400, 429) and any(cause in str(error) for cause in causes)
