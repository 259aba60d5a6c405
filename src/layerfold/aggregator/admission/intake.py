"""Lets an upload in only if its receipt can follow promptly, and tells admission how it fared."""

import contextlib
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager

from layerfold.aggregator.admission.gate import Admission
from layerfold.aggregator.counting.uploads import Receive, Uploads
from layerfold.aggregator.load import Load, Upload
from layerfold.aggregator.state.tracker import Tracker
from layerfold.protocol.messages import Receipt
from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.tickets import Ticket
from layerfold.support.clock import now_s

Body = AbstractAsyncContextManager[Bytes]


@contextlib.asynccontextmanager
async def _timed(receiving: Body, upload: Upload) -> AsyncIterator[Bytes]:
    async with receiving as body:
        upload.arrived(now_s())
        yield body


class Intake:
    def __init__(self, tracker: Tracker, uploads: Uploads, load: Load, admission: Admission) -> None:
        self._tracker, self._uploads, self._load, self._admission = tracker, uploads, load, admission

    async def submit(
        self, ticket: Ticket, digest: str, size_bytes: int, receive: Receive, offset_bytes: int | None = None
    ) -> Receipt:
        """As `Uploads.submit`. An update that has an answer already gets it, however full the server is.

        `offset_bytes` is given if the upload is resumed.
        """
        was_begun = offset_bytes is not None
        upload: Upload | None = None

        def let_in() -> Body:
            nonlocal upload
            if self._load.cannot_store:
                raise Refusal(Reason.UNAVAILABLE, self._load.cannot_store)
            if not self._load.has_room_for_upload(ticket.invited_s or 0.0, was_begun, now_s()):
                raise Refusal(Reason.OVERLOADED, "this server is saving the updates that it has taken", 1)
            receiving, upload = receive(), self._load.let_upload_in(size_bytes - (offset_bytes or 0))
            return _timed(receiving, upload)

        receipt = None
        try:
            return (receipt := await self._uploads.submit(ticket, digest, size_bytes, let_in))
        finally:
            if upload:
                # A close slows every commit, which says nothing of the next round.
                upload.end(receipt is not None and self._is_open(ticket.round))
            if upload and receipt:
                self._admission.counted(ticket.round, ticket.invited_s, now_s())

    def _is_open(self, round_number: int) -> bool:
        state = self._tracker.state
        return state is not None and (state.book.number, state.view.round.phase) == (round_number, "open")
