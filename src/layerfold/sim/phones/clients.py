"""Real clients for many simulated phones, which fetch the cluster's keys and each manifest only once."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import Any, Self

import aiohttp
import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.client import Client, Masking, Timeouts
from layerfold.client.machine.phone import Models
from layerfold.client.servers import Servers
from layerfold.masks import vouchers
from layerfold.masks.terms import Round
from layerfold.protocol.masking import Seat
from layerfold.protocol.messages import ComeBack, Invitation, Manifest, Profile, ServerInfo, VersionRef
from layerfold.protocol.names import Bytes

_MANIFESTS_KEPT = 4
_VOUCHER_S = 365 * 86_400
_TERMS_KEPT = 64
_ACCEPTED: dict[str, Round] = {}
"""By the name of the terms, which is their hash."""


class HastyMasking(Masking):
    """For load tests. Checking nine offers would cost a phone more than all else, and each finds the same."""

    def accept(
        self, invitation: Invitation, data: Bytes, cluster: str, date_s: float, is_made: bool = False
    ) -> Round:
        if not (round := _ACCEPTED.get(invitation.terms or "")):
            round = super().accept(invitation, data, cluster, date_s, is_made)
            _ACCEPTED[invitation.terms or ""] = round
            for name in list(_ACCEPTED)[:-_TERMS_KEPT]:
                del _ACCEPTED[name]
        return round


def masking(
    holders: Mapping[str, Seat], key: Ed25519PrivateKey, maker: str, phone: str, kind: type[Masking] = Masking
) -> Masking | None:
    """For a phone of a test cluster, which takes any round. `key` is its maker's."""
    if not holders:
        return None
    pins, own = {name: seat.keys for name, seat in holders.items()}, Ed25519PrivateKey.generate()
    voucher = vouchers.sign(key, maker, phone, own.public_key(), _VOUCHER_S)
    return kind(pins, own, voucher, is_required=False, least_holders=1, least_phones=1)


class Clients:
    def __init__(self, urls: Sequence[str], options: dict[str, Any]) -> None:
        self.urls, self.options = urls, options
        self.manifests: dict[VersionRef, Manifest] = {}
        self.fetching = asyncio.Lock()
        self.homes: tuple[str, ...] = ()
        """Of the last answer. A real phone has saved them at its own last check-in, before the run began."""

    @classmethod
    async def of(cls, urls: Sequence[str], session: aiohttp.ClientSession, timeouts: Timeouts) -> Self:
        """The operator runs these phones, and knows its servers by their certificates."""
        info: ServerInfo = await Servers(urls, session, timeouts).call("/v1/info", ServerInfo)
        pins = {"manifest_key": info.manifest_key}
        if info.keyring:
            pins = {"root_key": info.keyring.root_key, "keyring": msgspec.json.encode(info.keyring).decode()}
        return cls(urls, {"session": session, "timeouts": timeouts, **pins})

    def __call__(self, token: str, session: aiohttp.ClientSession | None = None) -> Client:
        """`session` is the phone's own, in place of the one that all share."""
        return _Sharing(self, token, {"session": session} if session else {})


class _Sharing(Client):
    def __init__(self, shared: Clients, token: str, own_options: dict[str, Any]) -> None:
        super().__init__(shared.urls, token, **shared.options | own_options)
        self._shared = shared

    async def check_in(self, profile: Profile, models: Models = ()) -> Invitation | ComeBack:
        self._seen.homes = self._shared.homes
        answer = await super().check_in(profile, models)
        self._shared.homes = self._seen.homes or self._shared.homes  # Real phones do not hear of an outage.
        return answer

    async def manifest(self, source: Invitation | VersionRef) -> Manifest:
        shared, ref = self._shared, source.base if isinstance(source, Invitation) else source
        if ref not in shared.manifests:
            async with shared.fetching:
                if ref not in shared.manifests:
                    newest = ref, await super().manifest(source)
                    shared.manifests = dict([*shared.manifests.items(), newest][-_MANIFESTS_KEPT:])
        self._seen.note(ref.model, ref.version)
        return shared.manifests[ref]
