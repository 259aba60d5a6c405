"""A stand-in for the etcd program: its flags, its signals, and the calls that the product makes to it.

`test_stand_in.py` holds it and the real one to the same answers.
"""

import asyncio
import contextlib
import zlib
from functools import partial
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from layerfold.storage import gateway
from layerfold.storage.node.etcd import child, wal
from layerfold.storage.node.etcd.admin import EtcdMember
from tests.starts.files import Log
from tests.starts.network import CLIENT_PORT, PEER_PORT, Program
from tests.starts.raft import Entry, Raft

TIMEOUT_S = 7.0
_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3


class Member(EtcdMember):
    @property
    def host(self):
        return urlsplit(self.peer_urls[0]).hostname


class Refused(Exception):
    pass


def _changed(kind, member, is_promotion, last, number):
    """A change that is refused stays in the log."""
    said = {"peerURLs": member.peer_urls, "isLearner": member.is_learner, "isPromote": is_promotion}
    change = wal.Change(number, kind, member.id, msgspec.json.encode(said))
    entry, members = last._replace(changes=(*last.changes, change)), dict(last.members)
    if kind == _REMOVE or is_promotion:
        if not (known := members.pop(member.id, None)):
            return entry._replace(result=Refused("member not found"))
        if not is_promotion:
            return entry._replace(members=members, removed=last.removed | {member.id})
        if not known.is_learner:
            return entry._replace(result=Refused("can only promote a learner member"))
        member = replace(known, is_learner=False)
    elif any(one.peer_urls == member.peer_urls for one in members.values()):
        return entry._replace(result=Refused("Peer URLs already exists"))
    elif member.is_learner and any(one.is_learner for one in members.values()):
        return entry._replace(result=Refused("too many learner members in cluster"))
    return entry._replace(members=members | {member.id: member})


def _within(records, span):
    if not span.range_end:
        return [span.key] * (span.key in records)
    return sorted(key for key in records if span.key <= key < span.range_end)[: span.limit or None]


def _transacted(request, last, _):
    records, revision = last.records, last.revision
    holds = all(
        getattr(records.get(one.key), "mod_revision", 0) == one.mod_revision for one in request.compare
    )
    results = []
    for operation in request.success if holds else request.failure:
        found = []
        if put := operation.request_put:
            revision = last.revision + 1
            records = records | {put.key: gateway.KeyValue(put.key, revision, put.value)}
        elif span := operation.request_range:
            found = [records[key] for key in _within(records, span)]
        elif doomed := _within(records, operation.request_delete_range):
            revision = last.revision + 1
            records = {key: item for key, item in records.items() if key not in doomed}
        results.append(gateway.Result(gateway.Found(found)))
    reply = gateway.Reply(gateway.Header(revision), holds, results)
    return last._replace(records=records, revision=revision, result=reply)


def _founded(flags):
    token, entries = flags["initial-cluster-token"], [Entry()]
    for name, url in sorted(one.split("=") for one in flags["initial-cluster"].split(",")):
        member = Member(zlib.crc32(f"{token} {url}".encode()), [url], name=name)
        entries.append(_changed(_ADD_VOTER, member, False, entries[-1], len(entries)))
    own = next(one.id for one in entries[-1].members.values() if one.name == flags["name"])
    return Log(wal.Identity(own, zlib.crc32(token.encode())), tuple(entries[1:]), 1, 0, len(entries) - 1)


def _as_the_only_voter(log):
    entries = log.entries[: log.committed]
    for member in entries[-1].members.values():
        if member.id != log.identity.member:
            entry = _changed(_REMOVE, member, False, entries[-1], len(entries) + 1)
            entries += (entry._replace(term=log.term, ticket=None),)
    return log._replace(entries=entries, committed=len(entries))


class Etcd(Program):
    """It is also what `child.py` knows as a subprocess."""

    pid = 0

    def __init__(self, network, host, rng, folder, arguments):
        super().__init__(network, host)
        self._rng, self.stdout, self._words = rng, self, b""
        self._exited, self._has_published = asyncio.get_running_loop().create_future(), asyncio.Event()
        self._flags = dict(one[2:].partition("=")[::2] for one in arguments[1:])
        self.raft = None
        self.start(self._run(folder, child.AS_THE_ONLY_VOTER in arguments))

    async def _run(self, folder, is_forced):
        await asyncio.sleep(self._rng.uniform(0.05, 0.4))
        if not folder.log and self._flags["initial-cluster-state"] != "new":
            return self.exit(1, "cannot fetch cluster info from peer urls")
        folder.log = _as_the_only_voter(folder.log) if is_forced else folder.log or _founded(self._flags)
        self.raft = Raft(self, folder, self._rng, self.exit)
        self.listen(PEER_PORT, self._answer_a_peer)
        self.listen(CLIENT_PORT, self._answer)
        while not self._has_published.is_set():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TIMEOUT_S):
                    await self._until(lambda: self.raft.leader)
                    await self.raft.propose(self._published)
                    self._has_published.set()

    def _published(self, last, _):
        if not (own := last.members.get(self.raft.id)):
            return last
        named = replace(own, name=self._flags["name"], client_urls=[self._flags["advertise-client-urls"]])
        return last._replace(members=last.members | {own.id: named})

    async def _until(self, condition):
        while not condition():
            await asyncio.sleep(0.05)

    # As a process.

    def exit(self, status, words=""):
        if not self.has_ended:
            if status == 0 and self.raft:
                self.raft.sync()
            self.end()
            self._words = words.encode()
            self._exited.set_result(status)

    async def readline(self):
        await self.wait()
        line, self._words = self._words, b""
        return line

    async def wait(self):
        return await asyncio.shield(self._exited)

    def kill(self):
        self.exit(-9)

    def terminate(self):
        self.start(self._stop())

    async def _stop(self):
        if (raft := self.raft) and raft.leads and (heirs := [one for one in raft.voters if one != raft.id]):
            await self._hand_lead_to(max(heirs, key=lambda one: raft.matched.get(one, 0)))
        self.exit(0)

    async def _hand_lead_to(self, heir):
        self.raft.hand_lead_to(heir)
        await self._until(lambda: self.raft.leader and self.raft.leader.id == heir)

    # As a server.

    async def _answer_a_peer(self, path, *_):
        members = self.raft.applied.members.values()
        listed = [{"id": one.id, **msgspec.to_builtins(one)} for one in members]
        return 200, msgspec.json.encode(listed if path == "/members" else {})

    async def _answer(self, path, body, headers):
        await self._has_published.wait()  # It takes connections sooner, and holds them.
        own = self.raft.applied.members.get(self.raft.id)
        try:
            if own and own.is_learner and not path.endswith("/status"):
                raise Refused("rpc not supported for learner")
            if "Grpc-Metadata-hasleader" in headers and not self.raft.leader:
                raise Refused("no leader")
            async with asyncio.timeout(TIMEOUT_S):
                found = await getattr(self, "_" + path.rpartition("/")[2].replace("-", "_"))(body)
            return 200, msgspec.json.encode(found)
        except (Refused, TimeoutError) as error:
            return 503, msgspec.json.encode({"message": f"etcdserver: {error or 'request timed out'}"})

    async def _propose(self, change, *arguments):
        await self._until(lambda: self.raft.leader)
        if isinstance(result := await self.raft.propose(partial(change, *arguments)), Refused):
            raise Refused(result)
        return result

    async def _transact(self, request):
        spans = [one.request_range for one in (*request.success, *request.failure)]
        if not all(spans):
            return await self._propose(_transacted, request)
        if not (spans and spans[0].serializable):
            await self.raft.catch_up()
        entry = now = self.raft.applied
        if revision := spans and spans[0].revision:
            if revision > now.revision:
                raise Refused("mvcc: required revision is a future revision")
            entry = next(one for one in reversed(self.raft.entries) if one.revision == revision)
        return replace(_transacted(request, entry, 0).result, header=gateway.Header(now.revision))

    async def _txn(self, body):
        return await self._transact(msgspec.json.decode(body, type=gateway.Request))

    async def _range(self, body):
        span = msgspec.json.decode(body, type=gateway.Range)
        reply = await self._transact(gateway.Request([], [gateway.Operation(span)]))
        return {"header": reply.header, "kvs": reply.found}

    async def _deleterange(self, body):
        span = msgspec.json.decode(body, type=gateway.Range)
        return await self._transact(gateway.Request([], [gateway.Operation(request_delete_range=span)]))

    async def _status(self, _):
        raft = self.raft
        return {
            "header": {"revision": raft.applied.revision, "member_id": raft.id},
            "leader": raft.leader.id if raft.leader else 0,
            "raftIndex": raft.committed,
            "raftAppliedIndex": raft.committed,
            "raftTerm": raft.term,
        }

    async def _list(self, _):
        return {"members": list(self.raft.applied.members.values())}

    def _named(self, body, field="ID"):
        if not (member := self.raft.applied.members.get(int(msgspec.json.decode(body)[field]))):
            raise Refused("member not found")
        return member

    async def _add(self, body):
        member = Member(self._rng.getrandbits(48), msgspec.json.decode(body)["peerURLs"], is_learner=True)
        await self._propose(_changed, _ADD_LEARNER, member, False)
        return await self._list(None)

    async def _remove(self, body):
        await self._propose(_changed, _REMOVE, self._named(body), False)
        return {}

    async def _promote(self, body):
        member, leader = self._named(body), self.raft.leader
        if not member.is_learner:
            raise Refused("can only promote a learner member")
        if not (leader and leader.leads and leader.matched.get(member.id, 0) >= 0.9 * len(leader.entries)):
            raise Refused("can only promote a learner member which is in sync with leader")
        await self._propose(_changed, _ADD_VOTER, member, True)
        return {}

    async def _transfer_leadership(self, body):
        if not self.raft.leads:
            raise Refused("not leader")
        if (heir := self._named(body, "targetID")).is_learner:
            raise Refused("bad leader transferee")
        if heir.id != self.raft.id:
            await self._hand_lead_to(heir.id)
        return {}
