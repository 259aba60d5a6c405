import socket
from collections.abc import Sequence

from _typeshed import ReadableBuffer, WriteableBuffer

def use_openssl(addresses: bytes, /) -> None: ...
def use_cipher(addresses: bytes, /) -> None: ...
def take_records_over(records_a_key: int, /) -> None:
    """For new links, after `use_cipher`. With 0 they stay with OpenSSL."""

def secrets_callback() -> int:
    """The address of a callback for OpenSSL's key log. Only links whose context has it are taken over."""

class Link:
    """A non-blocking socket, which the caller keeps open. A failure shows as a short count and in `error`."""

    fd: int
    tls: int
    """The address of OpenSSL's connection, or 0. The handshake's end may free it."""
    alert: int
    """The alert that ended the link's own records: the peer's, or less than 0 if ours."""
    has_peer_certificate: bool
    """A certificate that the authority did not sign has failed the handshake."""
    has_ended: bool
    awaits_handshake: bool
    """A send can go on only once the peer has spoken, however much room there is."""
    error: int
    """An errno. It is 0 if the peer only finished sending."""
    is_from_plain_port: bool
    tls_error: int
    def __new__(cls, fd: int, context: int, is_server: bool, /) -> Link: ...
    def receive(
        self,
        parts: Sequence[WriteableBuffer],
        least_bytes: int,
        silence_s: float,
        update: int = 0,
        hash: int = 0,
        /,
    ) -> int:
        """The last two are the addresses of a hash's function and state. It is given all that comes."""
    def send(self, parts: Sequence[ReadableBuffer], silence_s: float, /) -> int:
        """After a short count, the next call must go on with the same bytes."""
    def say(self, text: bytes, /) -> None:
        """It is sent at the start of the next call or job."""
    def say_goodbye(self) -> None: ...

class Lane:
    def __new__(cls, name: str, threads: int, niceness: int, gathering_bytes: int, /) -> Lane: ...
    def fileno(self) -> int:
        """An eventfd, which counts the times that a queue stopped being empty."""
    def start(
        self,
        link: Link,
        job: int,
        what: Sequence[ReadableBuffer] | int,
        following_bytes: int,
        rank_s: float,
        patience_s: float,
        token: object,
        /,
    ) -> None: ...
    def answer(self, link: Link, text: bytes, patience_s: float, is_last: bool, /) -> None:
        """Takes a link that it greeted, and its descriptor. It sends `text`, and closes or greets it anew."""
    def take_finished(self) -> tuple[object, int] | None:
        """A job's token, and the bytes that it moved."""
    def expect(
        self,
        kinds: dict[bytes, int],
        queue_limit: int,
        refusals: tuple[bytes, ...],
        greeting_s: float,
        ceiling: int,
        lobby_limit: int,
        lobby_floor: int,
        /,
    ) -> None:
        """`kinds` gives the queue for a connection whose first bytes are these. Any other goes to queue 0.

        `refusals` are by kind, for a long wait, and a full queue gives the first. Up to `lobby_limit`
        connections wait for their handshakes, with descriptors from `lobby_floor` up.
        """
    def give_way(self, behind_s: float, /) -> None:
        """From now on, begin few handshakes while any request has waited this long for the loop."""
    def use_context(self, context: int, /) -> None: ...
    def limit(self, bytes_per_s: float, /) -> None: ...
    def nap_after_work(self, is_wanted: bool, /) -> None: ...
    def is_crowded(self) -> bool:
        """Whether a long line has stood in the lobby for half a second, and is still there."""
    def napped_s(self) -> float:
        """What came after this time of the monotonic clock may still be unserved because of a nap. Or 0."""
    def listen(self, listener: socket.socket, is_plain: bool, /) -> None: ...
    def take_greeted(self, kind: int, /) -> tuple[Link, bytes, float] | None:
        """A link, its first bytes and when they came. The caller must close its descriptor."""
    def limit_wait(self, kind: int, longest_s: float, /) -> None:
        """From now on, each new request of that kind has the older ones refused that have waited longer."""
    def take_overdue_count(self, kind: int, /) -> int:
        """How many requests were refused for their wait since the last call."""
    def figures(self) -> tuple[float, int, int, int]: ...
    def stop(self) -> None:
        """Jobs under way become finished."""
