"""What ending a round early can cost the updates that it has counted."""

from collections import Counter
from collections.abc import Collection

from layerfold.protocol import receipt_table, records
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import paging
from layerfold.storage.interfaces import Ledger


def cost(round_in_words: str, settings: RoundSettings, by_layer: Collection[int]) -> str | None:
    """None if every update would be applied. Only the close knows that of a masked or private round."""
    if not (counted := [phones for phones in by_layer if phones]):
        return None
    unapplied = {
        f"those on a layer with under {settings.quorum} phones": min(counted) < settings.quorum,
        "those in any bucket that is still too small": settings.masking,
        "all of them, or a layer's, if they are too few for the privacy budget": settings.budget,
    }
    if not (which := "; ".join(words for words, applies in unapplied.items() if applies)):
        return None
    return f"Ending {round_in_words} now drops counted updates for good: {which}."


async def phones_by_layer(ledger: Ledger) -> Collection[int]:
    """Of the open round, without the layers that have none."""
    tables = map(receipt_table.decode, await paging.values_under(ledger, records.COMMIT))
    return Counter(layer for table in tables for layer in table.cells["layer"].tolist()).values()
