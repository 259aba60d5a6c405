"""Finds the open rounds that an upgrade would leave with no phone to fill them.

Apps mask only under terms of their own release's format, and one round has one set of terms.
See journal/bugs/upgraded-round.md.
"""

import msgspec

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import records
from layerfold.protocol.masking import TERMS_FORMAT
from layerfold.storage import connect, every_model
from layerfold.storage.interfaces import Ledger, Snapshot, under


class _Drawn(msgspec.Struct):
    """What `records.TERMS` has in every release."""

    terms: bytes


class _Terms(msgspec.Struct):
    format: int


def _would_be_stranded(seen: Snapshot) -> bool:
    """A sealed round takes no more phones anyway."""
    opened = every_model.open_round(seen)
    if not (
        opened.settings.masking and opened.phase != "sealed" and seen.decoded_under(records.SEQUENCE, int)
    ):
        return False
    drawn = msgspec.msgpack.decode(seen.entries[records.TERMS].value, type=_Drawn)
    return msgspec.json.decode(drawn.terms, type=_Terms).format != TERMS_FORMAT


async def stranded_rounds(ledger: Ledger) -> list[str]:
    """In words: the masked rounds that have receipts under terms which this release's apps refuse."""
    every = await every_model.read(ledger, records.ROUND, records.TERMS, under(records.SEQUENCE))
    models = every.having(records.ROUND)
    return [every.open_round_of(scope) for scope, seen in models.items() if _would_be_stranded(seen)]


async def require_none_stranded(settings: OperatorSettings) -> None:
    """A ledger that does not answer may have such a round."""
    try:
        async with connect(settings.storage, settings.cluster_tls) as cluster:
            stranded = await stranded_rounds(cluster.ledger)
    except Unavailable as error:
        raise LayerfoldError(
            f"not upgraded, since nothing shows whether a masked round has receipts: {error}. "
            "If the cluster cannot be mended first, stop every server yourself and run this again"
        ) from None
    if stranded:
        raise LayerfoldError(
            f"not upgraded: {', '.join(stranded)} is masked and has acknowledged updates, and apps of the "
            "new release cannot add to it. With the running release's `layerfold`, `pause` just after it is "
            "published, or `pause` and `end-round` now. Then run this again"
        )
