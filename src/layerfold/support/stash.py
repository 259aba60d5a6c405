"""Integers that may lie in a scratch file, where they can be neither read nor changed unseen."""

import itertools
import os
import threading
from collections.abc import Iterator

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

from layerfold.errors import Unavailable
from layerfold.support import pages, spill

_BLOCK = 1 << 18
_NONCE_BYTES, _TAG_BYTES = 12, 16


class Stash:
    """It starts as zeros. One that the plan has no room for takes spare memory, and else a file."""

    def __init__(self, size: int, is_planned: bool) -> None:
        self._memory = (pages.recycled_buffer if is_planned else spill.buffer)(8 * size)
        self._kept = np.frombuffer(self._memory, np.int64)
        self._blocks = [slice(start, start + _BLOCK) for start in range(0, size, _BLOCK)]
        self._cipher = AESGCM(os.urandom(32)) if spill.is_a_file(self._memory) else None
        self._seals: dict[int, tuple[bytes, bytes]] = {}
        """By a block's start: the nonce and the tag of its last write."""
        self._nonces, self._lock = itertools.count(), threading.Lock()
        if not self._cipher:
            self._kept.fill(0)

    def read(self) -> NDArray[np.int64]:
        if not self._cipher:
            return self._kept
        values = pages.recycled_array(len(self._kept), np.int64)
        for block in self._blocks:
            values[block] = self._opened(block)
        return values

    def to_change(self) -> Iterator[tuple[slice, NDArray[np.int64]]]:
        """A block at a time. Each is kept when the next is asked for, so go on to the end."""
        for block in self._blocks:
            yield block, (values := self._opened(block))
            if self._cipher:
                nonce = next(self._nonces).to_bytes(_NONCE_BYTES)
                sealed = self._cipher.encrypt(nonce, values.data.cast("B"), None)
                with self._lock:  # A close may read while a fold that it will not use goes on.
                    self._kept[block] = np.frombuffer(sealed, np.int64, len(values))
                    self._seals[block.start] = nonce, sealed[-_TAG_BYTES:]
                spill.let_go([self._memory])

    def _opened(self, block: slice) -> NDArray[np.int64]:
        kept = self._kept[block]
        if not self._cipher:
            return kept
        if block.start not in self._seals:
            return np.zeros_like(kept)
        with self._lock:
            (nonce, tag), sealed = self._seals[block.start], kept.tobytes()
        spill.let_go([self._memory])
        try:
            return np.frombuffer(self._cipher.decrypt(nonce, sealed + tag, None), np.int64).copy()
        except InvalidTag:
            spill.distrust(why := "a sum changed in this server's `scratch_dir`")
            raise Unavailable(why) from None
