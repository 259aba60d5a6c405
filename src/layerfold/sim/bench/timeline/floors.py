"""The least that a round's work could cost on this machine.

Each price is that of a library's bare primitive, on data in the cache, at the best of several tries. None
uses the servers' code, so the floor stays put when they change.
"""

import os
import socket
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from nacl.signing import SigningKey

from layerfold.protocol.layout import Layer
from layerfold.protocol.messages import LayerFiles
from layerfold.support.pages import huge_buffer

_PIECE_BYTES = 64 << 10
_WRITE_BYTES = 1 << 20
_TRIES = 7
_MOST_CORES = 8
_STEP_PASSES = 12
"""For each value: the mean, three running means, the noise, two lengths, the step, the average, 6 bits."""
_PRODUCT_SIDE = 768
_STATE_HEADER_BYTES = 1024


class Prices(NamedTuple):
    """In core-seconds for each byte, value or time."""

    cipher: float
    send: float
    receive: float
    digest: float
    write: float
    add: float
    flop: float
    """In a product of float32 matrices."""
    connection: float
    check: float
    sign: float
    sync_wait_s: float
    """By the clock, for a megabyte."""


class Work(NamedTuple):
    downloaded_bytes: float
    uploaded_bytes: float
    uploaded_values: float
    committed_bytes: float
    parameters: float
    """This and the next two are of the layers that changed."""
    step_flops: float
    version_bytes: float
    copies: float
    """Bytes stored for each byte that is saved."""
    connections: float
    check_ins: float
    receipts: float


def _least_s(work: Callable[[], object], times: int, clock: Callable[[], float] = time.thread_time) -> float:
    def one_try() -> float:
        began_s = clock()
        for _ in range(times):
            work()
        return (clock() - began_s) / times

    return min(one_try() for _ in range(_TRIES))


def _listener() -> socket.socket:
    """On IPv6 if there is any, since `benchmarks/far.py` delays the other loopback."""
    try:
        return socket.create_server(("::1", 0), family=socket.AF_INET6)
    except OSError:
        return socket.create_server(("127.0.0.1", 0))


def _socket_prices(piece: bytes) -> tuple[float, float, float]:
    """Of sending a byte, of receiving one, and of the server's end of a connection."""
    inbox = bytearray(len(piece))
    spent_s = []
    with _listener() as listener:
        for _ in range(_TRIES * 10):
            with socket.create_connection(listener.getsockname()[:2]) as near:
                began_s = time.thread_time()
                far = listener.accept()[0]
                connection_s = time.thread_time() - began_s
                far.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * len(piece))
                far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                send_s = receive_s = 0.0
                for _ in range(times := 32):
                    began_s = time.thread_time()
                    far.sendall(piece)
                    sent_s = time.thread_time()
                    near.recv_into(inbox, len(inbox), socket.MSG_WAITALL)
                    send_s += sent_s - began_s
                    receive_s += time.thread_time() - sent_s
                began_s = time.thread_time()
                far.close()
                connection_s += time.thread_time() - began_s
                spent_s.append((send_s / times / len(piece), receive_s / times / len(piece), connection_s))
    send, receive, connection = map(min, zip(*spent_s, strict=True))
    return send, receive, connection


def _disk_prices(folder: Path) -> tuple[float, float]:
    data = huge_buffer(2 * _WRITE_BYTES)[:_WRITE_BYTES]
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DSYNC)
        try:
            write_s = _least_s(lambda: os.write(descriptor, data), 4)
            return write_s / _WRITE_BYTES, _least_s(lambda: os.write(descriptor, data), 4, time.monotonic)
        finally:
            os.close(descriptor)


def measure(folder: Path) -> Prices:
    """The best of several cores, a second each. `folder` is on the servers' disk.

    On a virtual machine, one core can take twice as long as another for seconds on end.
    """
    cores, found = os.sched_getaffinity(0), []
    try:
        for core in sorted(cores)[:_MOST_CORES]:
            os.sched_setaffinity(0, {core})
            found.append(_on_this_core(folder))
    finally:
        os.sched_setaffinity(0, cores)
    return Prices(*map(min, zip(*found, strict=True)))


def _on_this_core(folder: Path) -> Prices:
    piece = os.urandom(_PIECE_BYTES)
    cipher = AESGCM(bytes(16))
    signer = SigningKey.generate()
    signed = signer.sign(bytes(200))
    own = ec.generate_private_key(ec.SECP256R1())
    public = own.public_key()
    values = np.zeros((2, _PIECE_BYTES // 4), np.int32)
    total, term = values
    left, right, product = np.ones((3, _PRODUCT_SIDE, _PRODUCT_SIDE), np.float32)

    def handshake() -> None:
        ec.generate_private_key(ec.SECP256R1()).exchange(ec.ECDH(), public)
        own.sign(bytes(130), ec.ECDSA(hashes.SHA256()))

    send, receive, connection = _socket_prices(piece)
    write, sync_wait_s = _disk_prices(folder)
    return Prices(
        cipher=_least_s(lambda: cipher.encrypt(bytes(12), piece, None), 200) / len(piece),
        send=send,
        receive=receive,
        digest=_least_s(lambda: xxhash.xxh3_128_digest(piece), 200) / len(piece),
        write=write,
        add=_least_s(lambda: np.add(total, term, out=total), 200) / len(total),
        flop=_least_s(lambda: np.matmul(left, right, out=product), 2, time.process_time)
        / (2 * _PRODUCT_SIDE**3),
        connection=connection + _least_s(handshake, 30),
        check=_least_s(lambda: signer.verify_key.verify(signed), 30),
        sign=_least_s(lambda: signer.sign(bytes(200)), 30),
        sync_wait_s=sync_wait_s,
    )


def is_whitened(layer: Layer, files: LayerFiles) -> bool:
    """Muon's state has 6 bytes a value, and a whitened one's 8 and its covariances."""
    return bool(files.state and files.state.size_bytes > 8 * layer.size + _STATE_HEADER_BYTES)


def step_flops(layer: Layer, files: LayerFiles) -> float:
    """Of the step that made these files, if it wastes nothing on symmetric or triangular matrices.

    Whitening has four products or solves with each side's covariance, and factors each once. Muon needs at
    least a matrix's product with itself, and one more to apply the result.
    """
    sides = [sorted(one.shape) for one in layer.tensors if len(one.shape) == 2]
    if is_whitened(layer, files):
        return sum(4 * short * long * (short + long) + (short**3 + long**3) / 3 for short, long in sides)
    return sum(3 * short * short * long for short, long in sides)


def needed_bytes(files: LayerFiles) -> int:
    """What the next step and the next phones read. The files in 16 and 8 bits could be made on demand."""
    return sum(one.size_bytes for one in (files.float32, files.state, files.average, files.int6) if one)


def core_seconds(work: Work, prices: Prices) -> dict[str, float]:
    """With TLS on every connection. The ledger, coding, masks and idling count as nothing."""
    sent, received = prices.cipher + prices.send, prices.receive + prices.cipher
    saved = prices.cipher + prices.digest + work.copies * (sent + received + prices.write)
    return {
        "downloads": work.downloaded_bytes * sent,
        "uploads": work.uploaded_bytes * (received + prices.digest) + work.uploaded_values * prices.add,
        "commits": work.committed_bytes * saved,
        "requests": work.connections * prices.connection
        + work.check_ins * prices.check
        + work.receipts * prices.sign,
        "closes": work.parameters * _STEP_PASSES * prices.add
        + work.step_flops * prices.flop
        + work.version_bytes * saved,
    }
