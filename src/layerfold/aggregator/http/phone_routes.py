"""The routes for phones, apart from uploads and downloads."""

from aiohttp import web
from msgspec.structs import replace

from layerfold.aggregator.admission import checkin
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import bearer, caller, json_answer, json_body, whole_number
from layerfold.protocol import keyring, tokens
from layerfold.protocol.messages import PROTOCOL_VERSION, CheckIn, Release, ServerInfo, VersionRef
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.weights import signing_key


class PhoneRoutes:
    def __init__(self, aggregator: Aggregator) -> None:
        self._aggregator = aggregator

    async def info(self, request: web.Request) -> web.Response:
        # A phone asks when a signature has failed, so the answer must not be older than that signature.
        view = (await self._aggregator.tracker.fresh_soon()).view
        key, ring = signing_key(view.secrets), view.secrets.keyring
        info = ServerInfo(PROTOCOL_VERSION, tokens.public_hex(key), ring, *self._aggregator.settings.cdn)
        info = replace(info, cluster=keyring.cluster_id(ring, view.secrets.first_key))
        if ring and view.secrets.retired:
            info = replace(info, countersignature=key.sign(keyring.to_countersign(ring)).hex())
        return json_answer(info)

    async def check_in(self, request: web.Request) -> web.Response:
        return json_answer(
            await self._aggregator.desk.answer(bearer(request), await json_body(request, CheckIn))
        )

    async def latest(self, request: web.Request) -> web.Response:
        return json_answer(await self.latest_for(bearer(request), request.query.get("seen", "0")))

    async def latest_for(self, token: str, seen: str) -> VersionRef:
        state = await self._aggregator.tracker.fresh_in_time()
        checkin.authenticate(state, token)
        checkin.require_version(state, whole_number(seen, "seen"))
        return await self._aggregator.notary.version(state.view, state.view.round.base)

    async def version(self, request: web.Request) -> web.Response:
        state, _ = await caller(request)
        number = whole_number(request.match_info["number"], "a version")
        entry, _ = await self._aggregator.archive.kept(number)
        return json_answer(await self._aggregator.notary.version(state.view, entry.ref))

    async def release(self, request: web.Request) -> web.Response:
        return json_answer(await self.release_for(bearer(request)))

    async def release_for(self, token: str) -> Release:
        state = await self._aggregator.tracker.fresh_in_time()
        who, shipping = checkin.authenticate(state, token), state.view.shipping
        target = shipping.target_for(who.maker, who.subject) if who.role == "phone" else shipping.target
        if target is None:
            raise Refusal(Reason.NOT_FOUND, "no version is released")
        release = await self._aggregator.notary.release(state.view, shipping.number, target, token)
        cdn_url, suffix = self._aggregator.settings.cdn
        return replace(release, files_url=cdn_url, files_suffix=suffix)
