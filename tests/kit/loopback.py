"""For tests whose settings name made-up hosts: if the guard under test fails, nothing is sent to them."""

import contextlib
import ipaddress
import socket
from unittest import mock

from layerfold.support.tls import is_loopback


@contextlib.contextmanager
def fenced_in():
    """Within this process, other hosts are neither dialled nor looked up. Yields those asked for."""
    refused, look_up_really = [], socket.getaddrinfo

    def require_loopback(host):
        if not is_loopback(host):
            refused.append(host)
            raise OSError(f"a test may not reach {host}")

    def look_up(host, *more, **options):
        try:
            ipaddress.ip_address(host or "::")  # Nobody is asked about an address.
        except ValueError:
            require_loopback(host)
        return look_up_really(host, *more, **options)

    def fenced(connect_really):
        def connect(self, address):
            if self.family in (socket.AF_INET, socket.AF_INET6):
                require_loopback(address[0])
            return connect_really(self, address)

        return connect

    calls = {name: fenced(getattr(socket.socket, name)) for name in ("connect", "connect_ex")}
    with mock.patch.object(socket, "getaddrinfo", look_up), mock.patch.multiple(socket.socket, **calls):
        yield refused
