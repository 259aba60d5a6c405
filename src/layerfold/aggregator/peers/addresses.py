"""Where an aggregator listens for the others, and what it tells them in its member record."""

import socket
from pathlib import Path

from cryptography import x509
from yarl import URL

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.support import tls
from layerfold.trust.hosts import address, peer_port


def split(text: str) -> tuple[str, int]:
    url = URL(text if "://" in text else f"//{text}")
    return url.host or "", url.port or 0


def _toward_storage(settings: AggregatorSettings) -> str:
    """This host's address on the way to a storage node. Connecting a datagram socket sends nothing."""
    failure = OSError()
    for host, port in sorted(map(split, settings.storage), key=lambda node: tls.is_loopback(node[0])):
        try:
            family, kind, _, _, target = min(socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM))
            with socket.socket(family, kind) as probe:
                probe.connect(target)
                return str(probe.getsockname()[0])
        except OSError as error:
            failure = error
    raise failure


def open_listener(settings: AggregatorSettings) -> tuple[socket.socket, str]:
    """Return it with its address. On loopback no firewall needs to know the port, so any free one will do."""
    if settings.peer_address:
        told, port = split(settings.peer_address)  # which may be a name, or in front of a NAT
        host = told if tls.is_loopback(told) else ""
    else:
        told = host = _toward_storage(settings)
        port = 0 if tls.is_loopback(host) else peer_port(split(settings.listen)[1])
    is_dual = not host and socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if is_dual or ":" in host else socket.AF_INET
    listener = socket.create_server((host, port), family=family, dualstack_ipv6=is_dual)
    return listener, address(told, listener.getsockname()[1])


def certified_name(identity: tls.Identity | None) -> str:
    """A name in the cluster certificate, for callers to check. The address may be in none."""
    if identity is None:
        return ""
    try:
        [certificate, *_] = x509.load_pem_x509_certificates(Path(identity.cert).read_bytes())
        [first, *_] = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except (OSError, ValueError, x509.ExtensionNotFound):
        return "localhost"
    return str(first.value).replace("*", "any")
