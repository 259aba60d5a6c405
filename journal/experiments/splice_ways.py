"""Core-seconds a GB in the sending thread, for four ways to send one model that is already sealed.

A reader in another process drops the bytes.
"""

import ctypes
import fcntl
import os
import socket
import statistics
import time

import numpy as np

from layerfold.support import pages

STEP_BYTES, STEPS = 1 << 20, 36
libc = ctypes.CDLL(None)
libc.tee.argtypes = ctypes.c_int, ctypes.c_int, ctypes.c_size_t, ctypes.c_uint


def pipe():
    ends = os.pipe()
    fcntl.fcntl(ends[1], fcntl.F_SETPIPE_SZ, STEP_BYTES)
    return ends


def drain(source, target, count, **where):
    while count:
        count -= os.splice(source, target, count, **where)


def gathered(start):
    """A pipe whose buffers each span many pages. Passing through a socket joins them."""
    (near, far), (out, into) = socket.socketpair(), pipe()
    for at in range(start, start + STEP_BYTES, 1 << 16):
        drain(far.fileno(), into, os.sendfile(near.fileno(), file.obj.fileno(), at, 1 << 16))
    return out


def by_sendfile(start):
    assert os.sendfile(link.fileno(), file.obj.fileno(), start, STEP_BYTES) == STEP_BYTES


def by_a_large_pipe(start):
    drain(own[0], link.fileno(), os.splice(file.obj.fileno(), own[1], STEP_BYTES, offset_src=start))


def by_vmsplice(start):
    span = (ctypes.c_size_t * 2)(memory.ctypes.data + start, STEP_BYTES)
    drain(own[0], link.fileno(), libc.vmsplice(own[1], span, ctypes.c_size_t(1), 0))


def by_tee(start):
    assert libc.tee(kept[start], own[1], STEP_BYTES, 0) == STEP_BYTES
    drain(own[0], link.fileno(), STEP_BYTES)


starts = range(0, STEPS * STEP_BYTES, STEP_BYTES)
file, memory = pages.file_buffer(starts.stop), np.frombuffer(pages.huge_buffer(starts.stop), np.uint8)
with socket.create_server(("127.0.0.1", 0)) as listener:
    if not os.fork():
        reader, sink = listener.accept()[0], bytearray(STEP_BYTES)
        while reader.recv_into(sink, 0, socket.MSG_TRUNC):
            time.sleep(0.0003)
        os._exit(0)
    link = socket.socket()
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    link.connect(listener.getsockname())
memory[:], own, kept = 1, pipe(), {start: gathered(start) for start in starts}
costs = {way: [] for way in (by_sendfile, by_a_large_pipe, by_vmsplice, by_tee)}
for _ in range(25):
    for way, own_costs in costs.items():
        began_s = time.thread_time()
        for start in starts:
            way(start)
            time.sleep(0.003)  # About the pace of a round, so that the caches are as cold.
        own_costs.append((time.thread_time() - began_s) / starts.stop * 1e9)
for way, own_costs in costs.items():
    print(
        f"{way.__name__}: {statistics.median(own_costs):.3f} ({min(own_costs):.3f} to {max(own_costs):.3f})"
    )
