"""Makers that are admitted before the cluster has a model. Its first round takes them over."""

from collections.abc import Callable

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import commands, records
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

    def __init__(self, ledger: Ledger, operators: dict[str, str], began: Snapshot) -> None:
        """`began` has the list as it was when the command began."""
        self._ledger, self._operators, self._at_first = ledger, operators, _listed(began)

    async def makers(self) -> dict[str, list[str]]:
        listed = _listed(await self._ledger.read(records.EARLY_MAKERS))
        return {maker: sorted(keys) for maker, keys in listed.items()}

    async def add_key(self, maker: str, public_hex: str) -> None:
        await self._change(maker, lambda config: with_maker_key(config, maker, public_hex))

    async def rotate_key(self, maker: str, public_hex: str) -> None:
        await self._change(maker, lambda config: with_only_key(config, maker, public_hex))

    async def revoke_key(self, maker: str, key_id: str) -> None:
        await self._change(maker, lambda config: without_maker_key(config, maker, key_id))

    async def _change(self, maker: str, change: Callable[[records.Config], records.Config]) -> None:
        own = self._at_first
        for _ in range(_ATTEMPTS):
            seen = await self._ledger.read(records.ROUND, records.EARLY_MAKERS, records.RESTORE)
            if records.RESTORE in seen.entries:
                raise LayerfoldError("a restore into this cluster has begun: let it finish, or run it again")
            if records.ROUND in seen.entries:
                raise LayerfoldError("the cluster has just been given its model: run this again")
            before = records.Config(settings=RoundSettings(), makers=_listed(seen), operators=self._operators)
            if (keys := before.makers.get(maker)) != self._at_first.get(maker):
                if keys == own.get(maker):  # The answer to the last try was lost.
                    return
                raise commands.overtaken(f"another change to the keys of {maker}")
            own = change(before).makers
            if await self._ledger.write(transactions.admit_early(seen, own)):
                return
        raise Unavailable("the list of makers kept changing: try again")
