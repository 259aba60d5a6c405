"""What `layerfold storage` reads from its TOML file."""

import functools
import re
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, Struct

from layerfold.errors import LayerfoldError
from layerfold.protocol.records import StorageMap
from layerfold.support import tls
from layerfold.support.serving import hosts_to_bind

Port = Annotated[int, Meta(ge=1, le=65_535)]


def checked_name(name: str) -> str:
    """Any host's name will do, even with `.leaving` after it."""
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,252}(\.leaving)?", name):
        raise LayerfoldError(
            "a storage node's name begins with a letter or a digit, and has up to 253 of those, "
            f"'.', '_' and '-': {name!r}"
        )
    return name


def address(url: str) -> tuple[str, int]:
    try:
        parts = urlsplit(url)
        if parts.scheme in ("http", "https") and parts.hostname and parts.port and parts.path in ("", "/"):
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise LayerfoldError(f"a storage URL looks like https://HOST:PORT, not {url!r}")


def origin(scheme: str, host: str, port: int) -> str:
    return f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"


def checked_url(url: str) -> str:
    """One spelling for each node, so that URLs can be compared."""
    host, port = address(url.strip())
    return origin(urlsplit(url.strip()).scheme, host, port)


def _checked(nodes: dict[str, str]) -> dict[str, str]:
    return {checked_name(name): checked_url(url) for name, url in nodes.items()}


class StorageSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """`layerfold storage` reads these from `storage.toml`, which `certs` writes."""

    name: str
    """This node's key in `nodes` or `ledger_nodes`."""
    data_dir: str
    """A folder for this node alone. If it is emptied, or a disk is mounted on it or taken away, the node
    starts again by itself."""
    nodes: dict[str, str]
    """`NAME = "URL"` for every storage node. Once the cluster exists the ledger's list wins, but keep this
    one up to date."""
    ledger_nodes: dict[str, str] = {}
    """The same for [the ledger's own machines](docs/storage.md#the-ledgers-own-machines), if it has any."""
    listen: str | None = None
    """`HOST:PORT`, by default that of this node's URL. etcd binds the same host."""
    ledger: Literal["etcd", "sqlite"] = "etcd"
    """`"sqlite"` needs no etcd, and allows only one node."""
    etcd_client_port: Port | None = None
    """By default its URL's port + 1. Fixed once the node has joined."""
    etcd_peer_port: Port | None = None
    """By default its URL's port + 2. Fixed once the node has joined."""
    etcd_quota_mb: Annotated[int, Meta(ge=16, le=1 << 20)] = 8192
    """The largest that etcd's file may grow."""
    untested_etcd: bool = False
    """Allows etcd 3.6 and later. It is for a cluster that already runs one, since its data cannot go back."""
    suspend_vote_after_s: Annotated[float, Meta(gt=0)] = 20.0
    """A node that has been silent this long [loses its vote](docs/storage.md#when-a-node-stays-silent) in
    the ledger until it is back, so that the others can restart without it."""
    start_without_silent_s: Annotated[float, Meta(gt=0)] | None = None
    """After this long, a majority that is back from a full stop starts without the silent nodes.
    Each node then notes every second how far the others have come, in `reached.json`. The nodes still wait,
    and `status` says why, if the ledger of an answering node is empty, is older than the others noted, or is
    a copy. They also wait unless a majority of all the nodes answer, and have come as far as any silent one
    was seen to come.

    Off, since an old disk that no survivor can recognise would then lose writes. Turn it on where no disk is
    ever put back from a copy while a node is silent. See journal/start-without-silent.md, and
    [the manual](docs/storage.md#starting-without-a-silent-node).
    """
    private_network: bool = False
    """Allows plain HTTP off loopback."""
    cluster_tls: tls.Identity | None = None
    """`cert`, `key` and `ca`, for mutual TLS on all three ports. The certificate must allow both server and
    client use."""
    scrub_mb_per_s: Annotated[float, Meta(gt=0)] = 10.0
    """How fast every blob is hashed again."""
    scrub_interval_s: Annotated[float, Meta(gt=0)] = 6 * 3600.0
    """How often a node hashes every blob again, looks for every file that the ledger needs, reads etcd's log,
    and compares its whole ledger with the others'."""

    @functools.cached_property
    def map(self) -> StorageMap:
        return StorageMap(_checked(self.nodes), _checked(self.ledger_nodes))

    @functools.cached_property
    def url(self) -> str:
        return self.map.everyone[self.name]

    @property
    def scheme(self) -> str:
        return "https" if self.cluster_tls else "http"

    @property
    def listen_address(self) -> tuple[str, int]:
        try:
            host, port = address(f"http://{self.listen}" if self.listen else self.url)
            return hosts_to_bind(host)[-1], port  # Its sockets on `::` take IPv4 too.
        except LayerfoldError:
            raise LayerfoldError(f"listen looks like HOST:PORT, not {self.listen!r}") from None

    @functools.cached_property
    def etcd_client_url(self) -> str:
        host, port = address(self.url)
        return origin(self.scheme, host, self.etcd_client_port or port + 1)

    @functools.cached_property
    def etcd_peer_url(self) -> str:
        host, port = address(self.url)
        return origin(self.scheme, host, self.etcd_peer_port or port + 2)

    def check(self) -> None:
        urls = list(self.map.everyone.values())
        if self.name not in self.map.everyone:
            raise LayerfoldError(f"nodes or ledger_nodes must include this node, {self.name!r}")
        if not self.nodes:
            raise LayerfoldError("nodes lists no storage node")
        if both := sorted(self.nodes.keys() & self.ledger_nodes.keys()):
            raise LayerfoldError(
                f"{both[0]} is in nodes and in ledger_nodes: a ledger node has a machine to itself"
            )
        if len(set(urls)) < len(urls):
            raise LayerfoldError("two storage nodes have the same URL")
        if self.ledger == "sqlite" and len(urls) > 1:
            raise LayerfoldError(f'ledger = "sqlite" is not replicated, so {len(urls)} nodes need "etcd"')
        if self.cluster_tls and not self.cluster_tls.ca:
            raise LayerfoldError("[cluster_tls] needs ca, or anyone could connect")
        for url in urls:
            if urlsplit(url).scheme != self.scheme:
                having = "with" if self.cluster_tls else "without"
                raise LayerfoldError(f"{having} [cluster_tls], {url} must start with {self.scheme}://")
        for host, _ in (self.listen_address, *map(address, urls)):
            if not (tls.is_loopback(host) or self.cluster_tls or self.private_network):
                raise LayerfoldError(
                    f"{host} is not loopback: add [cluster_tls], or state private_network = true"
                )
