"""Accepts a storage node's connections, and gives each a thread once it has spoken.

Callers that are silent, and those that have yet to show a certificate, are kept in two pools of their own. A
full pool drops the oldest of the address that has most, so a flood pushes out only its own.
"""

import contextlib
import logging
import selectors
import socket
import ssl
import threading
import time
from collections.abc import Callable

from layerfold.errors import LayerfoldError
from layerfold.support import logs
from layerfold.support.lobby import Caller, Lobby
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import STRANGER_S, Stream

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 4096
"""Every aggregator and every other node may keep a dozen."""
DESCRIPTORS_SHARE = 1 / 4
"""For connections with a thread, and again for silent ones. The rest are for files and its own calls."""
STRANGERS_SHARE = 1 / 8
"""Of the threads."""
LOOK_S = 1.0
RETRY_S = 0.05

Serve = Callable[[Stream, Callable[[], None]], None]
"""Gets a connection, and a function to call once the caller has shown its certificate."""


class Listener:
    def __init__(
        self, address: tuple[str, int], credentials: Credentials | None, serve: Serve, descriptors: int
    ) -> None:
        self._credentials, self._serve = credentials, serve
        self._most_silent = int(descriptors * DESCRIPTORS_SHARE)
        self._most = min(MAX_CONNECTIONS, self._most_silent)
        self._silent = Lobby[socket.socket]()
        self._strangers = Lobby[Stream]()
        self._served: set[Stream] = set()
        self._lock = threading.Lock()
        """Held to end another thread's connection, or its descriptor might be a new one's by then."""
        self._is_closing = False
        host, port = address
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            self._socket = socket.create_server(
                address, family=family, backlog=MAX_CONNECTIONS, dualstack_ipv6=host == "::"
            )
        except OSError as error:
            raise LayerfoldError(f"cannot listen on {host}:{port}: {error.strerror}") from None
        self._socket.setblocking(False)
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._socket, selectors.EVENT_READ)
        self._thread = threading.Thread(target=self._run, name="storage-http", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._is_closing = True
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)  # This wakes the thread.
        self._thread.join()
        for connection in (self._socket, *self._silent.callers):
            connection.close()
        self._selector.close()
        with self._lock:
            for stream in self._served:
                _end(stream)

    def _run(self) -> None:
        while not self._is_closing:
            try:
                self._turn()
            except Exception as error:  # Most likely it is out of descriptors or threads, for a while.
                if not self._is_closing:
                    logs.event(log, "accept_failed", logging.WARNING, reason=str(error))
                    time.sleep(RETRY_S)

    def _turn(self) -> None:
        ready = {key.fileobj for key, _ in self._selector.select(LOOK_S if self._silent.callers else None)}
        for connection in ready - {self._socket}:
            assert isinstance(connection, socket.socket)
            self._start(connection)
        if self._socket in ready:
            with contextlib.suppress(BlockingIOError, ConnectionError):
                connection, address = self._socket.accept()
                self._selector.register(connection, selectors.EVENT_READ)
                self._silent.add(connection, Caller(address[0], time.monotonic()))
        while self._silent.callers:
            oldest, caller = next(iter(self._silent.callers.items()))
            if len(self._silent.callers) > self._most_silent:
                oldest = self._silent.first_to_go()
            elif time.monotonic() < caller.since_s + STRANGER_S:
                break
            self._take(oldest)
            oldest.close()

    def _take(self, connection: socket.socket) -> None:
        self._selector.unregister(connection)
        self._silent.discard(connection)

    def _start(self, connection: socket.socket) -> None:
        with connection:
            caller = self._silent.callers[connection]
            self._take(connection)
            if len(self._served) >= self._most or not _has_spoken(connection):
                return
            stream = Stream(connection, self._credentials)
        with self._lock:
            self._served.add(stream)
            if self._credentials:
                self._strangers.add(stream, caller)
            if len(self._strangers.callers) > self._most * STRANGERS_SHARE:
                self._strangers.discard(oldest := self._strangers.first_to_go())
                _end(oldest)
        try:
            threading.Thread(target=self._attend, args=[stream, caller.host], daemon=True).start()
        except RuntimeError:
            self._forget(stream)
            raise

    def _attend(self, stream: Stream, host: str) -> None:
        def recognise() -> None:
            with self._lock:
                self._strangers.discard(stream)

        try:
            self._serve(stream, recognise)
        except ssl.SSLError as error:
            logs.event(log, "tls_failed", client=host, reason=str(error))
        except OSError:
            pass  # The client went away.
        except Exception:
            log.exception("request_failed")
        finally:
            self._forget(stream)

    def _forget(self, stream: Stream) -> None:
        with self._lock:
            self._served.discard(stream)
            self._strangers.discard(stream)
        stream.close()


def _has_spoken(connection: socket.socket) -> bool:
    """Or else it is readable because it has hung up."""
    try:
        return bool(connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    except OSError:
        return False


def _end(stream: Stream) -> None:
    with contextlib.suppress(OSError):
        stream.shutdown(socket.SHUT_RDWR)
