"""Uploads for an aggregator that has no sockets."""

import asyncio
import contextlib
import math
from dataclasses import dataclass

from layerfold.aggregator.uploads.attempt import Attempt
from layerfold.support.clock import now_s


@dataclass
class Sender:
    """The server holds it up for `held_s`, waits `sending_s` for its last byte, and then reads it back."""

    body: bytes
    held_s: float = 0.0
    sending_s: float = 0.0
    reading_back_s: float = 0.0
    is_unread: bool = False
    awaits_continue: bool = False
    was_cut: bool = False
    connection = None

    @property
    def size_bytes(self):
        return len(self.body)

    def has_unread(self):
        return self.is_unread

    def may_be_whole(self, if_not):
        return not (self.awaits_continue or self.was_cut)

    @contextlib.asynccontextmanager
    async def receive(self, attempt, watcher):
        if self.held_s:
            await asyncio.sleep(self.held_s)
        attempt.note_reading(True, now_s())
        await asyncio.sleep(self.sending_s)
        attempt.note_reading(False, now_s())
        watcher.note_whole(attempt)
        if self.reading_back_s:
            await asyncio.sleep(self.reading_back_s)
        yield self.body


async def upload(aggregator, credential, digest, body, offset=None, says_it_waits_s=math.inf, **how):
    attempt = Attempt(credential, digest, offset, Sender(body, **how), now_s())
    attempt.patience_s = says_it_waits_s
    return await aggregator.uploads.take(attempt)
