"""A server's microseconds for one TLS 1.3 handshake by each library, in turns, against the same caller.

python journal/experiments/handshake_libraries.py OPENSSL.so BORINGSSL.so S2N.so
"""

import contextlib
import socket
import statistics
import sys
import tempfile
import time
from ctypes import byref, c_int
from pathlib import Path

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL
from record_layers import Library

from layerfold.trust.authority import Authority


def like_openssl(ssl, identity):
    context = ssl.SSL_CTX_new(ssl.TLS_method())
    ssl.SSL_CTX_use_certificate_chain_file(context, identity.cert.encode())
    ssl.SSL_CTX_use_PrivateKey_file(context, identity.key.encode(), 1)
    ssl.SSL_CTX_set_num_tickets(context, 0)

    def serve(fd):
        ssl.SSL_set_fd(end := ssl.SSL_new(context), fd)
        yield ssl.SSL_accept(end)
        assert ssl.SSL_accept(end) & 255 == 1
        yield ssl.SSL_free(end)

    return serve


def like_s2n(s2n, identity):
    s2n.s2n_init()
    s2n.s2n_config_set_cipher_preferences(config := s2n.s2n_config_new(), b"default_tls13")
    s2n.s2n_config_add_cert_chain_and_key(
        config, *(Path(p).read_bytes() for p in (identity.cert, identity.key))
    )

    def serve(fd):
        s2n.s2n_connection_set_config(end := s2n.s2n_connection_new(0), config)
        s2n.s2n_connection_set_fd(end, fd)
        yield s2n.s2n_negotiate(end, byref(c_int()))
        assert not s2n.s2n_negotiate(end, byref(c_int())) & 255
        yield s2n.s2n_connection_free(end)

    return serve


def once_us(context, serve):
    near, far = socket.socketpair()
    with near, far:
        near.setblocking(False)
        far.setblocking(False)
        (caller := SSL.Connection(context, near)).set_connect_state()
        spent_s, serving = 0.0, serve(far.fileno())
        for _ in range(2):
            with contextlib.suppress(SSL.WantReadError):
                caller.do_handshake()
            began_s = time.thread_time()
            next(serving)
            spent_s += time.thread_time() - began_s
        return 1e6 * spent_s


with tempfile.TemporaryDirectory() as folder:
    own = Authority.open_or_create(Path(folder)).issue("node", ["127.0.0.1"])
    makers = {"OpenSSL": like_openssl, "BoringSSL": like_openssl, "s2n": like_s2n}
    servers = {
        name: makers[name](Library(path), own) for name, path in zip(makers, sys.argv[1:], strict=True)
    }
for group in ("P-256", "X25519"):
    callers = SSL.Context(SSL.TLS_CLIENT_METHOD)
    Binding.lib.SSL_CTX_set1_curves_list(callers._context, group.encode())
    times_us = zip(
        *([once_us(callers, serve) for serve in servers.values()] for _ in range(1000)), strict=True
    )
    print(group, {name: round(statistics.median(some)) for name, some in zip(servers, times_us, strict=True)})
