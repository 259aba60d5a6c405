"""A crowd of phones that begin a TLS handshake and vanish: hellos.py PER_SECOND PORT... It sends only to loopback."""

# ruff: noqa: E501

import contextlib
import itertools
import resource
import socket
import ssl
import struct
import sys
import time
from collections import deque

per_s, *ports = map(int, sys.argv[1:])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with contextlib.suppress(ssl.SSLWantReadError):
    ssl.create_default_context().wrap_bio(
        ssl.MemoryBIO(), out := ssl.MemoryBIO(), server_hostname="localhost"
    ).do_handshake()
hello, held, began_s = out.read(), deque(), time.monotonic()
for number, port in enumerate(itertools.cycle(ports)):
    time.sleep(max(0, began_s + number / per_s - time.monotonic())) if number % 50 == 0 else None
    held.append(one := socket.socket())
    one.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    one.setblocking(False)
    one.connect_ex(("127.0.0.1", port))
    with contextlib.suppress(OSError):
        one.send(hello)
    if len(held) > min(2 * per_s, 8000):
        held.popleft().close()
