"""Gives a running cluster its kit, or another one."""

from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator.catalogue import round_to_configure
from layerfold.protocol import names, records
from layerfold.storage import transactions
from layerfold.storage.interfaces import Blobs, Ledger

_ATTEMPTS = 20


async def publish(ledger: Ledger, blobs: Blobs, data: bytes, window: int) -> records.Kit:
    """It is named as a file of the open round, so no node sweeps it before that round's entry lists it."""
    for _ in range(_ATTEMPTS):
        seen = await ledger.read(records.ROUND, records.CONFIG, records.STORAGE, records.RESCUE)
        if records.is_being_rescued(seen.decoded(records.RESCUE, records.Rescue)):
            raise LayerfoldError(records.UNFINISHED_RESCUE)
        name = names.version_file(round_to_configure(seen).number, "kit", data).name
        config = seen.required(records.CONFIG, records.Config)
        if config.kit and names.matches(config.kit.name, data):
            name = config.kit.name  # Phones need not fetch it again.
        blobs.use(storage := seen.required(records.STORAGE, records.StorageMap))
        await blobs.put({name: data}, storage)
        kit, still = (
            records.Kit(name, len(data), window),
            transactions.unchanged(seen, records.ROUND, records.STORAGE),
        )
        if await ledger.write(transactions.configure(seen, replace(config, kit=kit), still)):
            return kit
    raise Unavailable("rounds keep ending before the kit is stored: `layerfold pause`, and try again")
