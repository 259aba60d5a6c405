"""Core-s a GB to seal a model into TLS records and send them, by each library's record layer or cipher.

python journal/experiments/record_layers.py [--boringssl SO] [--s2n SO] [--aws-lc SO] [--openssl SO] ...

Every way takes a megabyte in turn, so all meet the same noise. The records are not read, only timed.
"""

import argparse
import contextlib
import ctypes
import random
import socket
import subprocess
import tempfile
from ctypes import CDLL, byref, c_double, c_int, c_long, c_void_p
from pathlib import Path

import numpy as np
from cryptography.hazmat.bindings._rust import _openssl
from OpenSSL import SSL

from layerfold.support.pages import file_buffer, huge_buffer
from layerfold.trust.authority import Authority

STEP_BYTES, LINKS, KEY = 1 << 20, 32, bytes(16)
WITHOUT = {"avx512": 0x3F7FF00000, "vaes": 0xD800000000, "both": 0xFF7FF00000}
"""IPP's features that Zen 3, Skylake and Zen 2 lack."""
kept = []


class Way(ctypes.Structure):
    _fields_ = (
        ("calls", c_void_p * 8),
        ("state", c_void_p),
        ("other", c_void_p),
        ("prefetch", c_long),
        ("batch_bytes", c_long),
        ("ring", c_void_p),
        ("ring_fd", c_long),
    )


class Library:
    """Every argument and result is a word."""

    def __init__(self, path):
        self.library = CDLL(path)

    def at(self, name):
        return ctypes.cast(getattr(self.library, name), c_void_p).value

    def __getattr__(self, name):
        function = getattr(self.library, name)
        function.restype = c_void_p
        return lambda *given: function(*(c_void_p(x) if isinstance(x, int) else x for x in given)) or 0


def memory(size):
    kept.append(block := np.zeros(size + 64, np.uint8))
    return block.ctypes.data + -block.ctypes.data % 64


def way(seal, calls=(), state=None, other=None, prefetch=0, batch_bytes=128 << 10):
    return seal, Way((c_void_p * 8)(*calls), state, other, prefetch, batch_bytes)


def cryptographys(identity):
    def at(pointer):
        return int(_openssl.ffi.cast("uintptr_t", pointer))

    context = SSL.Context(SSL.TLS_METHOD)
    context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")
    context.use_certificate_chain_file(identity.cert)
    context.use_privatekey_file(identity.key)
    server, client = SSL.Connection(context), SSL.Connection(context)
    server.set_accept_state()
    client.set_connect_state()
    for one, other in 2 * [(client, server), (server, client)]:
        with contextlib.suppress(SSL.WantReadError):
            one.do_handshake()
        other.bio_write(one.bio_read(1 << 20))
    kept.append(server)
    calls = [at(_openssl.ffi.addressof(_openssl.lib, name)) for name in ("SSL_write", "BIO_read")]
    name = SSL.OpenSSL_version(0).decode()[:13]
    for prefetch, how in enumerate(["no prefetch", "non-temporal prefetch (0.6.0)", "next record's pages"]):
        found = way("by_memory_bio", calls, at(server._ssl), at(server._from_ssl), prefetch)
        yield f"{name} records, {how}", found


def with_own_bio(name, ssl, identity, loops):
    context = ssl.SSL_CTX_new(ssl.TLS_method())
    if hasattr(ssl.library, "SSL_CTX_set_ciphersuites"):
        ssl.SSL_CTX_set_ciphersuites(context, b"TLS_AES_128_GCM_SHA256")
    ssl.SSL_CTX_use_certificate_chain_file(context, identity.cert.encode())
    ssl.SSL_CTX_use_PrivateKey_file(context, identity.key.encode(), 1)
    ends, pair = [ssl.SSL_new(context) for _ in "cs"], socket.socketpair()
    for end, link, begin in zip(
        ends, pair, (ssl.SSL_set_connect_state, ssl.SSL_set_accept_state), strict=True
    ):
        link.setblocking(False)
        ssl.SSL_set_fd(end, link.fileno())
        begin(end)
    assert [ssl.SSL_do_handshake(end) & 255 for end in 3 * ends][-1] == 1
    method = ssl.BIO_meth_new(200, b"batch")
    ssl.BIO_meth_set_write(method, loops.at("append"))
    ssl.BIO_meth_set_ctrl(method, loops.at("agree"))
    ssl.BIO_set_init(bio := ssl.BIO_new(method), 1)
    ssl.SSL_set0_wbio(ends[1], bio)
    yield f"{name} records, a BIO of our own", way("by_own_bio", [ssl.at("SSL_write")], ends[1])
    yield f"... which prefetches ({name})", way("by_own_bio", [ssl.at("SSL_write")], ends[1], 1)
    yield f"... next record's pages ({name})", way("by_own_bio", [ssl.at("SSL_write")], ends[1], prefetch=2)


def s2ns(s2n, identity, loops):
    s2n.s2n_init()
    config, pair = s2n.s2n_config_new(), socket.socketpair()
    s2n.s2n_config_set_cipher_preferences(config, b"default_tls13")
    s2n.s2n_config_add_cert_chain_and_key(
        config, *(Path(p).read_bytes() for p in (identity.cert, identity.key))
    )
    s2n.s2n_config_disable_x509_verification(config)
    s2n.s2n_config_set_send_buffer_size(config, 136 << 10)
    ends = [s2n.s2n_connection_new(mode) for mode in (1, 0)]
    for end, link in zip(ends, pair, strict=True):
        link.setblocking(False)
        s2n.s2n_connection_set_config(end, config)
        s2n.s2n_connection_prefer_throughput(end)
        s2n.s2n_connection_set_fd(end, link.fileno())
    assert [s2n.s2n_negotiate(end, byref(c_int())) & 255 for end in 3 * ends][-1] == 0
    assert ctypes.string_at(s2n.s2n_connection_get_cipher(ends[1])) == b"TLS_AES_128_GCM_SHA256"
    s2n.s2n_connection_set_send_cb(ends[1], loops.at("send_now"))
    yield "s2n records over AWS-LC", way("by_s2n", [s2n.at("s2n_send")], ends[1])


def ways(options, identity, loops):
    yield "the send alone", way("nothing")
    yield from cryptographys(identity)
    if options.openssl:
        ssl = Library(options.openssl)
        yield from with_own_bio("OpenSSL", ssl, identity, loops)
        ssl.EVP_EncryptInit_ex(state := ssl.EVP_CIPHER_CTX_new(), ssl.EVP_aes_128_gcm(), 0, KEY, 0)
        names = ("EVP_EncryptInit_ex", "EVP_EncryptUpdate", "EVP_EncryptFinal_ex", "EVP_CIPHER_CTX_ctrl")
        yield "framed over OpenSSL's EVP", way("by_evp", map(ssl.at, names), state)
    if options.s2n:
        yield from s2ns(Library(options.s2n), identity, loops)
    if options.boringssl:
        yield from with_own_bio("BoringSSL", Library(options.boringssl), identity, loops)
    for name, path in (("BoringSSL", options.boringssl), ("AWS-LC", options.aws_lc)):
        if path:
            library = Library(path)
            state = library.EVP_AEAD_CTX_new(library.EVP_aead_aes_128_gcm(), KEY, 16, 16)
            yield f"framed over {name}", way("by_aead", [library.at("EVP_AEAD_CTX_seal_scatter")], state)
    if options.ipsec_mb:
        library, steps = Library(options.ipsec_mb), ("init_128", "enc_128_update", "enc_128_finalize")
        library.aes_gcm_pre_128_vaes_avx512(KEY, state := memory(4096))
        calls = [library.at(f"aes_gcm_{step}_vaes_avx512") for step in steps]
        yield "framed over ipsec-mb", way("by_ipsec", calls, state, memory(4096))
    if options.ipp:
        ipp = Library(options.ipp)
        if options.without:
            ipp.ippcpGetCpuFeatures(byref(features := c_long()))
            ipp.ippcpSetCpuFeatures(features.value & ~WITHOUT[options.without])
        ipp.ippsAES_GCMGetSize(byref(size := c_int()))
        ipp.ippsAES_GCMInit(KEY, 16, state := memory(size.value), size.value)
        calls = [ipp.at(f"ippsAES_GCM{step}") for step in ("Start", "Encrypt", "GetTag")]
        yield "framed over IPP", way("by_ipp", calls, state)
        yield "... next record's pages", way("by_ipp", calls, state, prefetch=2)
        yield "... non-temporal prefetch", way("by_ipp", calls, state, prefetch=1)
        for strip in (512, 1536, 4096, 16384):
            found = way("by_ipp_in_strips", calls, state, strip, 64)
            yield f"... strips of {strip} bytes, with prefetches", found
        kept.append(ring := np.frombuffer(file := file_buffer(128 << 20), np.uint8))
        ring[:], found = 0, way("by_ipp_in_strips", calls, state, 1536, 64)
        found[1].ring, found[1].ring_fd = ring.ctypes.data, file.obj.fileno()
        yield "... strips of 1536 into a ring, and sendfile (unsafe)", found
        for size_kib in (64, 256, 512):
            yield f"... batches of {size_kib} KiB", way("by_ipp", calls, state, batch_bytes=size_kib << 10)


def links():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(LINKS):
            reader = socket.create_connection(listener.getsockname())
            sender = listener.accept()[0]
            sender.setsockopt(socket.SOL_SOCKET, 32, 2 << 20)  # SO_SNDBUFFORCE
            reader.setblocking(False)
            yield sender, reader


def main(options, folder):
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-O2", "-w", "-shared", "-fPIC", source, "-o", folder / "loops.so"], check=True)
    loops = Library(str(folder / "loops.so"))
    loops.library.step.restype = c_double
    chosen = dict(ways(options, Authority.open_or_create(folder).issue("node", ["127.0.0.1"]), loops))
    model = np.frombuffer(huge_buffer((options.model_mb + 1) * STEP_BYTES), np.uint8)
    model[:] = 7
    pairs, sink = list(links()), bytearray(4 << 20)
    spent = {name: np.zeros((3, 2)) for name in chosen}
    for turn, sends, _ in np.ndindex(3, 2, options.steps):
        for name, (seal, state) in random.sample(list(chosen.items()), len(chosen)):
            sender, reader = random.choice(pairs)
            at = c_void_p(model.ctypes.data + random.randrange(options.model_mb) * STEP_BYTES)
            fd = sender.fileno() if sends else -1
            spent_s = loops.library.step(byref(state), c_void_p(loops.at(seal)), at, c_long(STEP_BYTES), fd)
            spent[name][turn, sends] += 1e9 * spent_s / STEP_BYTES / options.steps
            try:
                while reader.recv_into(sink, 0, socket.MSG_TRUNC):
                    pass
            except BlockingIOError:
                pass
    print(f"{'':56}{'sealing':24}sealing and sending")
    for name, costs in spent.items():
        print(f"{name:56}" + "      ".join(" ".join(f"{x:.3f}" for x in column) for column in costs.T))


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    for library in ("boringssl", "s2n", "aws-lc", "openssl", "ipsec-mb", "ipp"):
        parser.add_argument(f"--{library}", help="its shared object")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--model-mb", type=int, default=36)
    parser.add_argument("--without", choices=WITHOUT, help="for IPP; mask OPENSSL_ia32cap too")
    with tempfile.TemporaryDirectory() as scratch:
        main(parser.parse_args(), Path(scratch))
