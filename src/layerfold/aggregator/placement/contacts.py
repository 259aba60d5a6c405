"""Where each server can be reached. Storage nodes can write the ledger, so the seal key vouches for that."""

import hmac
from collections.abc import Iterable

from msgspec import json
from msgspec.structs import replace

from layerfold.aggregator.peers.exchange import Answerer, Transport
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol import records
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import Member
from layerfold.support import release
from layerfold.trust.seal import SealKey


def _voucher(member: Member, key: SealKey) -> str:
    said = json.encode([member.name, member.address, member.certified_name, member.url]).decode()
    return key.derive(f"contact {said}")[:16].hex()


def vouched(members: Iterable[Member], key: SealKey) -> dict[str, Member]:
    """By name. Of two with one name, the later counts."""
    genuine = (
        one for one in members if hmac.compare_digest(one.voucher.encode(), _voucher(one, key).encode())
    )
    return {one.name: one for one in genuine}


class Announcing:
    """The first model's transport. Every server joins that model, so its members are the list of servers."""

    def __init__(self, transport: Transport, settings: AggregatorSettings, key: SealKey) -> None:
        self._transport, self._settings, self._key = transport, settings, key

    async def listen(self, name: str, answer: Answerer) -> Member:
        member = await self._transport.listen(name, answer)
        member = replace(member, site=self._settings.site, url=self._settings.url.rstrip("/"))
        member = replace(member, release=release.own(), newest_format=records.LEDGER_FORMAT)
        return replace(member, voucher=_voucher(member, self._key))

    async def call(self, member: Member, request: Bytes) -> list[Bytes]:
        return await self._transport.call(member, request)
