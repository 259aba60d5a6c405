"""Makers that are admitted before the cluster has a model. Its first round takes them over."""

from collections.abc import Callable

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.protocol.maker_keys import with_maker_key, with_only_key, without_maker_key
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import transactions
from layerfold.storage.interfaces import Ledger, Snapshot

_ATTEMPTS = 10


def _listed(seen: Snapshot) -> dict[str, dict[str, str]]:
    return seen.decoded(records.EARLY_MAKERS, dict[str, dict[str, str]]) or {}


def added_to(config: records.Config, seen: Snapshot) -> records.Config:
    for maker, keys in _listed(seen).items():
        for public in keys.values():
            config = with_maker_key(config, maker, public)
    return config


class EarlyMakers:
    """What `OperatorClient` does for makers, with no aggregator to ask."""

    def __init__(self, ledger: Ledger, operators: dict[str, str]) -> None:
        self._ledger, self._operators = ledger, operators

    async def makers(self) -> dict[str, list[str]]:
        listed = _listed(await self._ledger.read(records.EARLY_MAKERS))
        return {maker: sorted(keys) for maker, keys in listed.items()}

    async def add_key(self, maker: str, public_hex: str) -> None:
        await self._change(lambda config: with_maker_key(config, maker, public_hex))

    async def rotate_key(self, maker: str, public_hex: str) -> None:
        await self._change(lambda config: with_only_key(config, maker, public_hex))

    async def revoke_key(self, maker: str, key_id: str) -> None:
        await self._change(lambda config: without_maker_key(config, maker, key_id))

    async def _change(self, change: Callable[[records.Config], records.Config]) -> None:
        for _ in range(_ATTEMPTS):
            seen = await self._ledger.read(records.ROUND, records.EARLY_MAKERS, records.RESTORE)
            if records.RESTORE in seen.entries:
                raise LayerfoldError("a restore into this cluster has begun: let it finish, or run it again")
            if records.ROUND in seen.entries:
                raise LayerfoldError("the cluster has just been given its model: run this again")
            before = records.Config(settings=RoundSettings(), makers=_listed(seen), operators=self._operators)
            if await self._ledger.write(transactions.admit_early(seen, change(before).makers)):
                return
        raise Unavailable("the list of makers kept changing: try again")
