"""Checks a batch's tokens on a thread, ahead of the loop. It decides nothing: journal/warm-batches.md."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterable, Mapping

import jwt
from nacl import _sodium

from layerfold.aggregator.http._signatures import check_each
from layerfold.protocol import tokens
from layerfold.support.threads import Pool

_WORTH_A_THREAD = 6
_SIGN_OPEN = int(_sodium.ffi.cast("uintptr_t", _sodium.ffi.addressof(_sodium.lib, "crypto_sign_open")))
_thread = Pool(1, "signatures")
"""Its own, so that no check-in waits behind a close."""


async def check_ahead(texts: Iterable[str], makers: Mapping[str, Mapping[str, str]]) -> None:
    """`tokens.verify` then skips that step for the genuine ones. It judges any other as before."""
    keys = {kid: public for own in makers.values() for kid, public in own.items()}
    unchecked = []
    for text in texts:
        with contextlib.suppress(jwt.PyJWTError, ValueError):
            unchecked.append(tokens.unchecked(text, keys))
    if len(unchecked) < _WORTH_A_THREAD:
        return
    messages = tuple(one.message for one in unchecked)
    public_keys = bytes.fromhex("".join(one.public for one in unchecked))
    with contextlib.suppress(RuntimeError):  # No thread could be started.
        checking = _thread.submit(check_each, _SIGN_OPEN, messages, public_keys)
        tokens.note_genuine(itertools.compress(unchecked, await asyncio.wrap_future(checking)))
