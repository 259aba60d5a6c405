"""Gives etcd copies of the node's TLS files, since it reads them at each handshake and checks nothing.

The copies are files in memory, so that the key is on no further disk.
"""

import contextlib
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from layerfold.errors import LayerfoldError
from layerfold.support import files, tls


class Contents(NamedTuple):
    cert: bytes
    key: bytes
    ca: bytes


class Copies:
    def __init__(self, descriptors: list[int]) -> None:
        self.descriptors = descriptors
        self.identity = tls.Identity(*(f"/proc/self/fd/{descriptor}" for descriptor in descriptors))
        """Good in this process, and in a child that has the same descriptors."""
        self.contents = Contents(b"", b"", b"")

    def fill(self, contents: Contents) -> None:
        for descriptor, old, new in zip(self.descriptors, self.contents, contents, strict=True):
            if new != old:
                os.pwrite(descriptor, new, 0)
                os.ftruncate(descriptor, len(new))
        self.contents = contents


@contextlib.contextmanager
def copies_of(contents: Contents) -> Iterator[Copies]:
    with contextlib.ExitStack() as stack:
        descriptors = []
        for name in Contents._fields:
            descriptors.append(files.in_memory(name))
            stack.callback(os.close, descriptors[-1])
        copies = Copies(descriptors)
        copies.fill(contents)
        yield copies


def follow(identity: tls.Identity | None) -> tls.Following[Contents] | None:
    """None without TLS, and where there are no files in memory: etcd then reads the originals."""
    return tls.Following(identity, _read) if identity and sys.platform == "linux" else None


def _read(identity: tls.Identity) -> Contents:
    assert identity.ca
    try:
        contents = Contents(*(Path(path).read_bytes() for path in (identity.cert, identity.key, identity.ca)))
        with copies_of(contents) as copies:
            tls.client_context(copies.identity)
    except (OSError, LayerfoldError) as error:
        raise tls.cannot_load(identity, error) from None
    return contents
