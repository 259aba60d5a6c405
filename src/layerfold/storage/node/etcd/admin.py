"""The calls that a supervisor makes to one particular etcd member."""

import asyncio
import contextlib
from typing import Any, TypeVar

from msgspec import Struct, field
from msgspec.structs import replace

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import gateway, listing, protobuf, scopes, transactions
from layerfold.storage.client.ledger import FAIL_WITHOUT_LEADER, NEVER_WRITTEN
from layerfold.storage.client.peers import Down, Peers, Rejected, Untrusted
from layerfold.storage.interfaces import Snapshot, Span, under
from layerfold.storage.messages import Position
from layerfold.storage.settings import address

T = TypeVar("T")


TIMEOUT_S = 3.0
PAGE_TIMEOUT_S = 20.0
SHRINK_TIMEOUT_S = 120.0
_RANGE, _DELETE, _STATUS = "/v3/kv/range", "/v3/kv/deleterange", "/v3/maintenance/status"


class EtcdMember(Struct):
    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    client_urls: list[str] = field(name="clientURLs", default_factory=list)
    name: str = ""
    """Empty until it has first started."""
    is_learner: bool = field(name="isLearner", default=False)


class PeerMember(Struct):
    """As the peer port lists it. That port answers even without a quorum."""

    id: int
    peer_urls: list[str] = field(name="peerURLs")
    name: str = ""
    is_learner: bool = field(name="isLearner", default=False)

    @property
    def member(self) -> EtcdMember:
        return EtcdMember(self.id, self.peer_urls, name=self.name, is_learner=self.is_learner)


class _Found(gateway.Found, kw_only=True):
    header: gateway.Header


class _Members(Struct):
    members: list[EtcdMember]


class _Header(Struct):
    revision: int = 0
    member_id: int = 0


class Status(Struct):
    header: _Header
    leader: int = 0
    committed: int = field(name="raftIndex", default=0)
    applied: int = field(name="raftAppliedIndex", default=0)
    term: int = field(name="raftTerm", default=0)
    size_bytes: int = field(name="dbSize", default=0)
    used_bytes: int = field(name="dbSizeInUse", default=0)
    errors: list[str] = []

    @property
    def is_out_of_space(self) -> bool:
        return any("NOSPACE" in error for error in self.errors)


class _Alarm(Struct):
    alarm: str
    member: int = field(name="memberID", default=0)


class _Alarms(Struct):
    alarms: list[_Alarm] = []


class EtcdAdmin:
    def __init__(self, peers: Peers, client_url: str) -> None:
        self._peers = peers
        self.url = client_url

    async def mark_rescue(self, rescue_id: str) -> None:
        last = (await self._read(records.RESCUE)).decoded(records.RESCUE, records.Rescue)
        others = scopes.models(await self._read(records.MODELS)).scopes.values()
        mark = transactions.rescue(rescue_id, last.number if last else 0, others)
        await self._call(gateway.TXN, gateway.write_request(mark), gateway.Reply)

    async def claim_place(self, url: str) -> None:
        """Before a learner gets a vote. Raises unless its node is listed.

        A change of the lists that has not seen this member now fails its write, and begins again.
        This is a plain deletion because a full ledger takes nothing else, and may have room a moment later.
        """
        await self._call(_DELETE, gateway.range_of(records.CHANGING), dict)
        rescue = await self._read(records.RESCUE)
        seen = await self._read(records.STORAGE)
        if listing.may_be_old(rescue) or records.STORAGE not in seen.entries:
            return
        if url not in seen.required(records.STORAGE, records.StorageMap).voters.values():
            raise Unavailable("this node was retired")

    # A member whose file is over its quota refuses every transaction, so the other calls use none.

    async def barrier(self) -> Snapshot:
        """Commit an entry, and return the list of nodes as it was then or later."""
        await self._call(_DELETE, gateway.Range(NEVER_WRITTEN), dict)
        # In this order, a change between the reads seems to have been missed, which is safe.
        first, *rest = [await self._read(key) for key in listing.KEYS]
        return first._replace(entries={key: e for one in (first, *rest) for key, e in one.entries.items()})

    async def ping(self, timeout_s: float = TIMEOUT_S) -> None:
        """Succeeds only if this member has applied all that was committed."""
        await self._call(_RANGE, gateway.Range(NEVER_WRITTEN), dict, timeout_s)

    async def marked_rescues(self) -> frozenset[str]:
        return frozenset(
            key.removeprefix(records.RESCUES) for key in (await self._read(under(records.RESCUES))).entries
        )

    async def voters(self) -> dict[str, str]:
        rescue = (await self._read(records.RESCUE)).decoded(records.RESCUE, records.Rescue)
        if rescue and not rescue.has_nodes:
            raise Unavailable(records.UNFINISHED_RESCUE)  # The ledger's list may be old.
        return (await self._read(records.STORAGE)).required(records.STORAGE, records.StorageMap).voters

    async def page(
        self,
        span: Span,
        revision: int = 0,
        timeout_s: float = PAGE_TIMEOUT_S,
        decode: protobuf.Decoder = protobuf.decode,
    ) -> tuple[int, list[gateway.KeyValue]]:
        """At a revision, by default the newest. Return that revision, or 0 if this member lacks it."""
        asked = replace(gateway.range_of(span), revision=revision)
        with contextlib.suppress(Rejected):  # The gateway is far slower, but gives a reason.
            request = gateway.Request([], [gateway.Operation(asked)])
            reply = await self._peers.transact(self.url, request, timeout_s, decode)
            return revision or reply.header.revision, reply.found
        try:
            found = await self._call(_RANGE, asked, _Found, timeout_s)
        except Rejected as error:
            if "future revision" in str(error):
                return 0, []
            raise
        return revision or found.header.revision, found.kvs

    async def _read(self, key: str | Span) -> Snapshot:
        found = await self._call(_RANGE, gateway.range_of(key), _Found)
        return gateway.Reply(found.header, responses=[gateway.Result(found)]).snapshot()

    async def members(self) -> list[EtcdMember]:
        return (await self._call("/v3/cluster/member/list", {}, _Members)).members

    async def add_learner(self, peer_url: str) -> list[EtcdMember]:
        request = {"peerURLs": [peer_url], "isLearner": True}
        return (await self._call("/v3/cluster/member/add", request, _Members)).members

    async def promote(self, member: EtcdMember) -> None:
        await self._call("/v3/cluster/member/promote", {"ID": str(member.id)}, dict)

    async def remove(self, member: EtcdMember) -> None:
        await self._call("/v3/cluster/member/remove", {"ID": str(member.id)}, dict)

    async def status(self) -> Status:
        return await self._call(_STATUS, {}, Status)

    async def has_leader(self) -> bool:
        """Every other call fails without one."""
        return bool((await self._peers.call(self.url + _STATUS, {}, Status, TIMEOUT_S)).leader)

    async def last_commit(self) -> Position:
        status = await self.status()
        if not status.leader:  # Its term may be one that no majority has reached.
            raise Unavailable("the ledger has no leader")
        return Position(status.term, status.committed)

    async def shrink(self, revision: int) -> None:
        """Drop the history before `revision`, and rewrite this member's file. It is silent meanwhile."""
        with contextlib.suppress(Rejected):  # Another member was first.
            request = {"revision": str(revision), "physical": True}
            await self._call("/v3/kv/compaction", request, dict, SHRINK_TIMEOUT_S)
        await self._call("/v3/maintenance/defragment", {}, dict, SHRINK_TIMEOUT_S)

    async def disarm_space_alarms(self) -> None:
        for raised in (await self._call("/v3/maintenance/alarm", {"action": "GET"}, _Alarms)).alarms:
            if raised.alarm == "NOSPACE":
                request = {"action": "DEACTIVATE", "memberID": str(raised.member), "alarm": "NOSPACE"}
                await self._call("/v3/maintenance/alarm", request, dict)

    async def move_leader(self, members: list[EtcdMember], sound: list[str], running: list[str]) -> None:
        """A leader never forgets how much of the log a member had, and crashes one that has less.

        The lead ends with a sound member, since an empty one may be sent the leader's database.
        """
        leader = (await self.status()).leader
        present = next((member for member in members if member.id == leader), None)
        heirs = [m for m in members if m.id != leader and m.name in running and not m.is_learner]
        heir = max(heirs, key=lambda member: member.name in sound, default=None)
        if not (
            present
            and heir
            and present.client_urls
            and heir.client_urls
            and {present.name, heir.name} & set(sound)
        ):
            raise Unavailable("the ledger's leader cannot hand over")
        await EtcdAdmin(self._peers, present.client_urls[0]).hand_lead_to(heir)
        if heir.name not in sound:
            await EtcdAdmin(self._peers, heir.client_urls[0]).hand_lead_to(present)

    async def hand_lead_to(self, heir: EtcdMember) -> None:
        """Only the leader can."""
        await self._call("/v3/maintenance/transfer-leadership", {"targetID": str(heir.id)}, dict)

    async def _call(self, path: str, body: Any, reply: type[T], timeout_s: float = TIMEOUT_S) -> T:
        return await self._peers.call(self.url + path, body, reply, timeout_s, FAIL_WITHOUT_LEADER)


def own_member(members: list[EtcdMember], peer_url: str) -> EtcdMember | None:
    return next((member for member in members if peer_url in member.peer_urls), None)


async def _connects(peer_url: str) -> bool:
    try:
        async with asyncio.timeout(1.0):
            (await asyncio.open_connection(*address(peer_url)))[1].close()
    except OSError:
        return False
    return True


async def is_cut_off(peer_url: str) -> bool:
    """etcd opens its ports before it reads its files, so a member that is only slow takes connections."""
    if await _connects(peer_url):
        return False
    await asyncio.sleep(1.0)  # It may have just been started.
    return not await _connects(peer_url)


async def is_frozen(peers: Peers, peer_url: str, or_refuses: bool = True) -> bool:
    """Whether an etcd member accepts connections and then says nothing.

    One that refuses the call, or fails its handshake, is as little to be counted on. But it does run.
    """
    if not await _connects(peer_url):
        return False
    try:
        await peers.call(f"{peer_url}/version", None, dict, TIMEOUT_S)
    except (Untrusted, Rejected):
        return or_refuses
    except Unavailable as error:
        return not isinstance(error, Down)
    return False
