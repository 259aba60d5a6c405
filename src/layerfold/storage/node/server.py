"""A storage node's HTTP routes, with a thread and a blocking socket for each connection."""

import contextlib
import re
import socket
import sqlite3
import ssl
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from http.client import responses
from typing import TypeVar

import msgspec
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage import gateway, messages, pacing
from layerfold.storage.channel import Channel, Head
from layerfold.storage.coding import pieces
from layerfold.storage.listing import Listing
from layerfold.storage.node import room
from layerfold.storage.node.disk import BadBlob, WrongBytes
from layerfold.storage.node.earmarks import Refused
from layerfold.storage.node.etcd import copying
from layerfold.storage.node.etcd.folder import cluster_id, read_roll
from layerfold.storage.node.listener import Listener
from layerfold.storage.node.sqlite import SqliteLedger
from layerfold.storage.node.state import NodeState
from layerfold.support.heard import NotHttp
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream
from layerfold.support.xxh3 import Hashing

T = TypeVar("T")

MAX_JSON_BYTES = 4 << 20
SILENCE_TIMEOUT_S = 60
IDLE_TIMEOUT_S = 900
"""Longer than a round. Between sites, a new connection takes most of a second to reach its speed."""


@contextlib.contextmanager
def _on_the_wire() -> Iterator[None]:
    """Round every use of a client's socket, so that any other OSError is the disk's."""
    try:
        yield
    except ssl.SSLError:
        raise
    except OSError as error:
        raise ConnectionAbortedError(str(error)) from None


class _Handler:
    """One connection. Requests are counted in /metrics, and not logged."""

    head: Head

    def __init__(self, connection: Stream, state: NodeState, ledger: SqliteLedger | None) -> None:
        self.connection, self._channel = connection, Channel(connection)
        self._state, self._ledger = state, ledger
        self.close_connection = False
        self._wants_no_body = False

    def serve(self, recognise: Callable[[], None]) -> None:
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection.settimeout(SILENCE_TIMEOUT_S)
        while not self.close_connection:
            try:
                self.head = self._channel.read_head(is_request=True)
            except NotHttp as error:
                self.close_connection = True
                self._wants_no_body = False
                return self._reply(400, str(error).encode())
            self.path, self.headers = self.head.path, self.head.headers
            self.close_connection = not self.head.keeps_alive
            self._wants_no_body = self.head.method == "HEAD"
            if self._state.settings.cluster_tls and not self.connection.has_peer_certificate:
                return self._answer_outsider()
            recognise()
            self._answer()

    def _answer(self) -> None:
        try:
            self.connection.settimeout(SILENCE_TIMEOUT_S)
            self._require_own_cluster()
            if self.head.method not in ("GET", "POST") and not self._is_a_probe:
                raise LayerfoldError("no such route")
            (self._post if self.head.method == "POST" else self._get)(self._state)
            return self.connection.settimeout(IDLE_TIMEOUT_S)
        except (ConnectionError, ssl.SSLError):
            raise
        except Unavailable as error:
            status, reason = 503, str(error)
        except (LayerfoldError, ValueError, RecursionError) as error:
            status, reason = messages.OTHER_HASH if isinstance(error, WrongBytes) else 400, str(error)
        except Refused as error:
            status, reason = messages.CANNOT_WRITE, str(error.strerror)
            self._state.refused(error)
        except (OSError, sqlite3.Error) as error:
            status, reason = messages.CANNOT_WRITE, str(error)
            self._state.disk_failed(error)
        self.close_connection = True  # The rest of the body may be unread.
        self._reply(status, reason.encode())

    @property
    def _is_a_probe(self) -> bool:
        """Some balancers and monitors ask with HEAD."""
        return self.head.method in ("GET", "HEAD") and self.path in ("/healthz", "/readyz")

    def _answer_outsider(self) -> None:
        """A monitor needs no certificate, since one opens everything. It learns yes or no, and no more."""
        self.close_connection = True
        if not self._is_a_probe:
            return self._reply(403, b"this needs a cluster certificate\n")
        is_well = self.path == "/healthz" or self._state.info().ready
        self._reply(*((200, b"ok\n") if is_well else (503, b"not ready\n")))

    def _require_own_cluster(self) -> None:
        cluster, callers = self._state.data.memory.cluster, self.headers.get(messages.CLUSTER_HEADER)
        if cluster and callers and callers != cluster and self.path != messages.NODE:
            raise Unavailable(messages.STRANGER)

    def _get(self, state: NodeState) -> None:
        folder, _, name = self.path.rpartition("/")
        if folder == messages.BLOBS:
            self._send_blob(state, name)
        elif self.path == messages.NODE:
            if self.headers.get(messages.CLUSTER_HEADER, "") in ("", state.data.memory.cluster):
                state.called_by(*self.headers.get(messages.CALLER_HEADER, "").partition("=")[::2])
            self._reply_json(state.info())
        elif self.path == messages.FROZEN:
            self._reply_json(state.frozen_members())
        elif self.path == messages.WALK:
            self._reply_json(state.has_sound_tree())
        elif self.path == messages.ROLL:
            self._reply_json(read_roll(state.data))
        elif self.path == messages.LEDGER_FILES:
            self._reply_json(copying.offer(state))
        elif self.path == messages.ETCD_ID:
            self._reply_json(cluster_id(state.data))
        elif self.path == messages.PUBLISHED:
            self._reply_json(state.disk.published())
        elif self.path == messages.DECLARED:
            self._reply_json(state.disk.published("declared"))
        elif self.path == messages.MANIFESTS:
            self._reply_json(state.disk.published("manifest"))
        elif found := re.fullmatch(messages.RECEIPTS + "([0-9]{1,18})", self.path):
            self._reply_json(state.disk.published("receipts", int(found[1])))
        elif self.path == "/healthz":
            self._reply(200, b"ok\n")
        elif self.path == "/readyz":
            info = state.info()
            self._reply(200 if info.ready else 503, f"{info.detail}\n".encode())
        elif self.path == "/metrics":
            self._reply(200, generate_latest(state.metrics.registry), CONTENT_TYPE_LATEST)
        else:
            self._reply(404, b"no such route")

    def _post(self, state: NodeState) -> None:
        if self.path == gateway.TXN and self._ledger:
            return self._reply_json(self._ledger.transact(self._json(gateway.Request)))
        if self.path == messages.HELD:
            return self._reply_json(state.vouched_for(self._json(list[str])))
        if self.path == messages.STORED:
            return self._reply_json(set(state.disk.stored(self._json(list[str]))) - state.disk.set_aside)
        if self.path == messages.LIFE_OF:
            return self._reply_json(state.life_of(self._json(str)))
        if self.path == messages.LEDGER_BYTES:
            return self._reply_json(copying.read(state, *self._json(tuple[str, int])))
        if self.path == messages.RELAY:
            return self._reply_json(state.relay(self._json(messages.Relayed)))
        if self.path == messages.SMALL:
            return self._send_small(state, self._json(list[str])[: messages.MAX_BATCH_BLOBS])
        if self.path == messages.BLOBS:
            return self._store(state)
        if self.path == messages.COPY and state.copy:
            state.copy(self._json(messages.Copying))
        elif self.path == messages.DELETE:
            state.disk.delete(self._json(list[str]))
        elif self.path == messages.CHECK:
            for name in state.disk.stored(self._json(list[str])):
                state.check(name)
        elif self.path == messages.INVITE:
            state.invited_to(self._json(str))
        elif self.path == messages.GROWN:
            state.told_of(self._json(Listing))
        elif self.path == messages.RESTART:
            state.ask_to_stop(self._json(str))
        elif self.path == messages.DOUBT:
            state.is_doubted = self._json(bool) or state.is_doubted
        elif self.path == messages.LEAD:
            state.is_asked_to_lead = self._json(bool)
        elif self.path == messages.WATCH:
            state.ask_to_watch(self._json(str))
        elif self.path == messages.LOST:
            state.word = self._json(messages.Word)
        else:
            raise LayerfoldError("no such route")
        self._reply_json(True)

    def _store(self, state: NodeState) -> None:
        if not state.takes_writes:
            raise Unavailable(state.info().detail)
        sizes = list(messages.read_batch(self.headers.get(messages.BATCH_HEADER, "")).items())
        total = sum(size for _, size in sizes)
        if (
            len(sizes) > messages.MAX_BATCH_BLOBS
            or total != self.head.body_bytes
            or any(s < 0 for _, s in sizes)
        ):
            raise LayerfoldError(f"{messages.BATCH_HEADER} does not describe the body")
        with self._turn(state), state.metrics.write_seconds.time():
            try:
                room.write(state, sizes, self._receive)
            except Refused:
                if not self._delete_doomed(state):
                    raise
                room.write(state, sizes, self._receive)
        state.metrics.stored_bytes.inc(total)
        state.stored([name for name, _ in sizes])
        self._reply_json(True)
        self._delete_doomed(state)

    def _delete_doomed(self, state: NodeState) -> bool:
        """Return whether the write named any. The sweep finds whatever this leaves."""
        if doomed := self.headers.get(messages.DELETE_HEADER):
            with contextlib.suppress(OSError, BadBlob):
                state.disk.delete(doomed.split(","))
        return bool(doomed)

    @contextlib.contextmanager
    def _turn(self, state: NodeState) -> Iterator[None]:
        if (word := self.headers.get(messages.TURN_HEADER)) is None:
            yield
            return
        calls = partial(pacing.received_bytes, self.connection), partial(self._tell, messages.KEEP_WAITING)
        with state.turns.take(word, *calls):
            self._tell(messages.GO_ON)
            yield

    @_on_the_wire()
    def _tell(self, status: int) -> None:
        self._channel.send(f"HTTP/1.1 {status} {responses[status]}", {})

    def _send_blob(self, state: NodeState, blob: str) -> None:
        disk, want = state.disk, self.headers.get(messages.WANT_HEADER)
        if not (sizes := disk.sizes([blob])):
            in_pieces = disk.sizes(filter(pieces.parse, disk.stored([blob])))
            sizes = disk.sizes([blob]) or in_pieces  # The blob may have just replaced its pieces.
        if not sizes:
            state.missed(blob)
            return self._reply(
                messages.SURELY_ABSENT if state.synced_epoch else messages.ABSENT, b"it has no copy"
            )
        if want == "pieces" and blob in sizes:
            return self._reply(messages.HAS_WHOLE, b"it has the whole blob")
        keep_waiting = partial(self._tell, messages.KEEP_WAITING)
        with _on_the_wire(), state.read_turns.take(self.connection, sum(sizes.values()), keep_waiting):
            self._send_files(state, sizes)

    def _send_files(self, state: NodeState, sizes: Mapping[str, int]) -> None:
        headers = {messages.BATCH_HEADER: messages.describe_batch(sizes)}
        headers |= {messages.CAUGHT_UP_HEADER: "1"} if state.synced_epoch else {}
        self._begin(200, sum(sizes.values()), "application/octet-stream", headers)
        sent = 0
        # It is too late for a status, so after an error the client sees a short body.
        with pacing.paced(self.connection), contextlib.suppress(OSError):
            for name in sizes:
                for chunk in state.disk.read(name):
                    self.connection.sendall(chunk)
                    sent += len(chunk)
        self.close_connection |= sent != sum(sizes.values())
        state.metrics.served_bytes.inc(sent)

    def _send_small(self, state: NodeState, wanted: list[str]) -> None:
        found = {}
        for name in wanted:
            with contextlib.suppress(OSError, BadBlob):
                if state.disk.size(name) <= messages.SMALL_BYTES:
                    found[name] = state.disk.load(name)
        self._reply_json(found)
        state.metrics.served_bytes.inc(sum(map(len, found.values())))

    @_on_the_wire()
    def _receive(self, view: memoryview, hashing: Hashing | None) -> None:
        self._channel.fill(view, hashing)

    @_on_the_wire()
    def _json(self, kind: type[T]) -> T:
        if self.head.body_bytes > MAX_JSON_BYTES:
            raise LayerfoldError(f"the body is too large: the limit is {MAX_JSON_BYTES} bytes")
        return msgspec.json.decode(self._channel.read(self.head.body_bytes), type=kind)

    def _begin(
        self, status: int, size: int, content_type: str, headers: Mapping[str, str] = {}, body: bytes = b""
    ) -> None:
        closes = {"Connection": "close"} if self.close_connection else {}
        described = {**headers, "Content-Type": content_type, "Content-Length": size, **closes}
        self._channel.send(f"HTTP/1.1 {status} {responses[status]}", described, body)

    @_on_the_wire()
    def _reply(self, status: int, body: bytes, content_type: str = "text/plain; charset=utf-8") -> None:
        self._begin(status, len(body), content_type, body=b"" if self._wants_no_body else body)

    def _reply_json(self, value: object) -> None:
        self._reply(200, msgspec.json.encode(value), "application/json")


def listen(state: NodeState, ledger: SqliteLedger | None, descriptors: int) -> Listener:
    """Answer until the result is closed. `descriptors` is the process's limit."""

    def serve(connection: Stream, recognise: Callable[[], None]) -> None:
        _Handler(connection, state, ledger).serve(recognise)

    identity = state.settings.cluster_tls
    credentials = Credentials.server(identity, require_peer=False) if identity else None
    return Listener(state.settings.listen_address, credentials, serve, descriptors)
