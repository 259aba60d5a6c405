"""The list of a cluster's hosts, and how it changes. No I/O."""

import contextlib
import ipaddress
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, Struct
from yarl import URL

from layerfold.errors import LayerfoldError
from layerfold.support import paths

STORAGE_PORT = 7400
AGGREGATOR_PORT = 8443
HOLDER_PORT = 7500
STORAGE_PORT_COUNT = 3  # The blob server, then etcd's client and peer ports.

_LABEL = r"[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?"
_HOST_NAME = re.compile(rf"(?=.{{1,253}}$)(?![0-9.]+$){_LABEL}(\.{_LABEL})*")

Ports = dict[str, Annotated[int, Meta(ge=1, le=65_535)]]
"""Host -> the port of its server."""


class Hosts(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    storage: Ports = {}
    ledger: Ports = {}
    """The ledger's own machines, if it has any."""
    aggregators: Ports = {}
    pools: Ports = {}
    """Names under each of which any number of aggregators run, all from one folder."""
    holders: Ports = {}
    """Makers' machines, which are no part of the cluster."""
    public_names: list[str] = []
    """Other names by which phones reach the aggregators, such as a load balancer's."""
    data_dir: str = "/var/lib/layerfold"

    def changed(
        self,
        *,
        storage: Iterable[str] = (),
        ledger: Iterable[str] = (),
        aggregators: Iterable[str] = (),
        pools: Iterable[str] = (),
        holders: Iterable[str] = (),
        public_names: Iterable[str] = (),
        forget: Iterable[str] = (),
        data_dir: str | None = None,
    ) -> "Hosts":
        gone = {_parse(text)[0] for text in _split(forget)}
        if unknown := gone.difference(self._all()):
            raise LayerfoldError(f"cannot forget {', '.join(sorted(unknown))}: not in the list of hosts")
        names = {*self.public_names, *(_parse(text)[0] for text in _split(public_names))}
        hosts = Hosts(
            storage=_changed(self.storage, storage, gone, STORAGE_PORT),
            ledger=_changed(self.ledger, ledger, gone, STORAGE_PORT),
            aggregators=_changed(self.aggregators, aggregators, gone, AGGREGATOR_PORT),
            pools=_changed(self.pools, pools, gone, AGGREGATOR_PORT),
            holders=_changed(self.holders, holders, gone, HOLDER_PORT),
            public_names=sorted(names - gone),
            data_dir=data_dir or self.data_dir,
        )
        hosts._check()
        return hosts

    def chosen(self, names: Iterable[str]) -> list[str]:
        """Those of the cluster's hosts that are named, or all of them."""
        listed, names = list(self.storage | self.ledger | self.aggregators), list(names)
        named = {_parse(text)[0] for text in _split(names) or names}
        if unknown := sorted(named.difference(listed)):
            raise LayerfoldError(f"{', '.join(unknown)}: not among the cluster's hosts, {', '.join(listed)}")
        return [host for host in listed if host in named or not named]

    @property
    def with_aggregators(self) -> Ports:
        """The hosts and pools whose folders have an aggregator's settings and keys."""
        return self.aggregators | self.pools

    @property
    def with_folders(self) -> Ports:
        return self.storage | self.ledger | self.with_aggregators

    def _all(self) -> tuple[str, ...]:
        return *self.with_folders, *self.holders, *self.public_names

    def _check_pools(self) -> None:
        """A pool's keys go to many machines, so its certificates must pass for no server outside it."""
        servers = [*self.storage, *self.ledger, *self.aggregators, *self.holders]
        for pool in self.pools:
            if not _HOST_NAME.fullmatch(pool) or pool == "localhost":
                raise LayerfoldError(f"a pool needs a name of its own, such as pool.example.com, not {pool}")
            for host in (*servers, *self.pools.keys() - {pool}):
                if pool in (host, host.partition(".")[2]):
                    raise LayerfoldError(
                        f"the pool {pool} could pass for {host}, since its certificates name {pool} and "
                        f"*.{pool}: give the pool a name of its own"
                    )

    def _check(self) -> None:
        if not (self.storage and self.aggregators):
            raise LayerfoldError("a cluster needs at least one --storage host and one --aggregator host")
        for host in self._all():
            _checked(host)
        if both := sorted(self.storage.keys() & self.ledger.keys()):
            raise LayerfoldError(f"{both[0]} cannot be both a --storage host and a --ledger host")
        self._check_pools()
        paths.refuse_url(self.data_dir, "--data-dir")
        servers = self.storage | self.ledger | self.aggregators
        if both := sorted(self.holders.keys() & servers.keys()):
            raise LayerfoldError(f"{both[0]} is a host of the cluster, and a holder must be its maker's own")
        if twice := [
            name
            for name, count in Counter(map(node_name, self.with_folders | self.holders)).items()
            if count > 1
        ]:
            raise LayerfoldError(f"two hosts would both be called {twice[0]}")
        users: dict[tuple[str, int], str] = {}
        for host, user, ports in self._ports():
            needs = f"the {user} on {host} needs ports {', '.join(map(str, ports))} for itself"
            if max(ports) > 65_535:
                raise LayerfoldError(f"{needs}, and the highest is 65535")
            for port in ports:
                if (place := (_bound_host(host), port)) in users:
                    raise LayerfoldError(f"{needs}, and {users[place]} has {port}")
                users[place] = f"the {user} on {host}"

    def _ports(self) -> Iterator[tuple[str, str, Sequence[int]]]:
        for host, port in self.with_aggregators.items():
            yield host, "aggregator", (port, peer_port(port))
        for host, port in (self.storage | self.ledger).items():
            yield host, "storage node", range(port, port + STORAGE_PORT_COUNT)


def address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def peer_port(phones_port: int) -> int:
    """Where an aggregator listens for the others. The next ports may be other servers' on the same host."""
    return phones_port + 1000 if phones_port <= 64_535 else phones_port - 1000


def listen_address(host: str, port: int) -> str:
    """A name may stand for any of its host's addresses, so its server listens on all of them."""
    host = _bound_host(host)
    return address("::" if _HOST_NAME.fullmatch(host) else host, port)


def _bound_host(host: str) -> str:
    return "127.0.0.1" if host == "localhost" else host


def node_name(host: str) -> str:
    """A name begins with a letter or a digit, and `0::1` is `::1`."""
    return re.sub("^:", "0:", host).replace(":", "-")


def _changed(known: Ports, added: Iterable[str], gone: set[str], default_port: int) -> Ports:
    ports = {host: port for host, port in known.items() if host not in gone}
    for host, port in map(_parse, _split(added)):
        if ports.setdefault(host, port or default_port) != port and port is not None:
            raise LayerfoldError(
                f"{host} is already listed with port {ports[host]}: a host runs one server a role"
            )
    return ports


def _split(lists: Iterable[str]) -> list[str]:
    return " ".join(lists).replace(",", " ").split()


def _parse(text: str) -> tuple[str, int | None]:
    try:
        parts = urlsplit(f"//{text}")
        if parts.netloc == text and parts.hostname and parts.username is None and parts.port != 0:
            return _checked(parts.hostname.removesuffix(".")), parts.port
    except ValueError:
        pass
    raise LayerfoldError(f"{text!r} is not HOST or HOST:PORT (an IPv6 address goes in square brackets)")


def _checked(host: str) -> str:
    try:
        ip = ipaddress.ip_address(host)
        ip = getattr(ip, "ipv4_mapped", None) or ip
        needs_a_zone = ip.version == 6 and ip.is_link_local
        if not (ip.is_unspecified or ip.is_multicast or needs_a_zone or "%" in host):
            return str(ip)
    except ValueError:
        with contextlib.suppress(UnicodeError):  # Servers decode a label that begins with `xn--`.
            if _HOST_NAME.fullmatch(host) and URL(f"//{host}").host:
                return host
    raise LayerfoldError(f"{host!r} is neither a host's name nor its IP address")
