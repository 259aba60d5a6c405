"""What one model answers to phones. `switchboard.py` has the table of their routes."""

import math
import re
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from layerfold.aggregator.admission import checkin
from layerfold.aggregator.admission.offers import Offered
from layerfold.aggregator.bodies.reader import BodyReader
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import WithHeaders
from layerfold.aggregator.http.download import Downloads
from layerfold.aggregator.http.plain_requests import Call
from layerfold.aggregator.uploads.attempt import Attempt
from layerfold.protocol import keyring, tokens
from layerfold.protocol.messages import (
    PROTOCOL_VERSION,
    CheckIn,
    Receipt,
    Release,
    ServerInfo,
    VersionRef,
)
from layerfold.protocol.reasons import Reason, Refusal, whole_number
from layerfold.protocol.weights import signing_key
from layerfold.support.clock import now_s
from layerfold.support.wire.connection import Connection

Work = Callable[[], Awaitable[object]]
"""Gives a message, or a file that was `Found`."""

_Placed = TypeVar("_Placed", Release, ServerInfo)
_WAIT = re.compile(rb"wait=([0-9]{1,4})")


def patience_s(headers: Mapping[bytes, bytes]) -> float:
    return int(wait[1]) if (wait := _WAIT.fullmatch(headers.get(b"prefer", b""))) else math.inf


class PhoneRoutes:
    def __init__(self, aggregator: Aggregator, bodies: Bodies, downloads: Downloads) -> None:
        self._aggregator, self.bodies, self.downloads = aggregator, bodies, downloads
        self.promptly, self.refusals = aggregator.patience().run, aggregator.refusals
        self.among_strangers = aggregator.patience().run
        """As `promptly`, with places of its own, for a caller whom a visitor has yet to check."""

    def offered(self, name: str, request: CheckIn) -> Offered:
        desk = self._aggregator.desk
        return Offered(
            name,
            request,
            desk,
            lambda candidate: self.promptly(desk.invite, candidate),
            lambda token: self.promptly(desk.prove, token),
        )

    def upload(self, call: Call, digest: str, connection: Connection | None) -> Work:
        headers, length = call.headers, call.headers.get(b"content-length")
        waits = headers.get(b"expect", b"").lower() == b"100-continue"
        reader = BodyReader(self.bodies, connection, int(length) if length else None, call.body, waits)
        offset = headers.get(b"upload-offset", b"").decode("latin-1") if call.method == "PATCH" else None
        attempt = Attempt(call.token, digest, offset, reader, now_s())
        attempt.patience_s = patience_s(headers)
        return partial(self._take, attempt, reader)

    async def _take(self, attempt: Attempt, reader: BodyReader) -> Receipt:
        try:
            return await self._aggregator.uploads.take(attempt)
        except Refusal as refusal:
            if refusal.reason is Reason.OVERLOADED and self._aggregator.residence.is_the_only_home:
                refusal.problem = replace(refusal.problem, stay=True)
            raise
        finally:
            if reader.connection and not reader.is_read:
                reader.connection.linger()

    async def look_up(self, token: str, digest: str) -> Receipt:
        try:
            found = await self._aggregator.uploads.look_up(token, digest, self._aggregator.serves_soon)
        except Refusal as refusal:
            if refusal.reason is Reason.UNAVAILABLE and self._aggregator.is_taking_over:
                refusal.problem = replace(refusal.problem, stay=True)
            raise
        if isinstance(found, Receipt):
            return found
        held = {"Upload-Offset": str(self.bodies.spools.offset((*found, digest)))}
        if self._aggregator.tracker.has_lost_a_member or self._aggregator.residence.stands_in(now_s()):
            held["Layerfold-Server-Lost"] = "1"
        raise WithHeaders(Reason.NOT_RECEIVED, "the round does not have this update", held, 0)

    async def info(self, is_for_the_first: bool = False) -> ServerInfo:
        # A phone asks when a signature has failed, so the answer must not be older than that signature.
        view = (await self._aggregator.tracker.fresh_soon()).view
        key, ring = signing_key(view.secrets), view.secrets.keyring
        info = self._with_places(
            ServerInfo(PROTOCOL_VERSION, tokens.public_hex(key), ring), "" if is_for_the_first else view.model
        )
        cluster = keyring.cluster_id(ring, view.secrets.first_key)
        info = replace(info, cluster=cluster)
        if ring and view.secrets.retired:
            info = replace(info, countersignature=key.sign(keyring.to_countersign(ring)).hex())
        return info

    async def latest(self, token: str, seen: str) -> VersionRef:
        state = await self._aggregator.tracker.fresh_in_time()
        checkin.authenticate(state, token)
        checkin.require_version(state, whole_number(seen, "seen"))
        return await self._aggregator.notary.latest(state)

    async def version(self, token: str, number: str) -> VersionRef:
        checkin.authenticate(state := await self._aggregator.tracker.fresh_soon(), token)
        entry, _ = await self._aggregator.archive.kept(whole_number(number, "a version"))
        return await self._aggregator.notary.version(state.view, entry.ref)

    async def release(self, token: str) -> Release:
        state = await self._aggregator.tracker.fresh_in_time()
        who, shipping = checkin.authenticate(state, token), state.view.shipping
        if who.role in tokens.MAKERS_ROLES and (channel := state.view.channels.get(who.maker)):
            shipping = channel.in_force(shipping, who.maker)
        target = shipping.target_for(who.maker, who.subject) if who.role == "phone" else shipping.target
        if target is None:
            raise Refusal(Reason.NOT_FOUND, "no version is released")
        release = await self._aggregator.notary.release(state, shipping, target, token)
        return self._with_places(release, state.view.model)

    def _with_places(self, answer: _Placed, model: str) -> _Placed:
        settings = self._aggregator.settings
        return replace(answer, **settings.places(model)._asdict(), part_bytes=settings.part_bytes)
