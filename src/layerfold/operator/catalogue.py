"""What operators do straight on the ledger, with no aggregator between."""

from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import commands, records
from layerfold.protocol.channels import Channel
from layerfold.protocol.maker_keys import require_own_keys
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.shipping import Shipping
from layerfold.storage import every_model, transactions
from layerfold.storage.interfaces import Ledger, Snapshot

_ATTEMPTS = 10


def current_round(snapshot: Snapshot) -> records.Round:
    if records.ROUND not in snapshot.entries:
        raise LayerfoldError("the cluster has no model yet: run `layerfold init MODEL`")
    return records.decode_round(snapshot.entries[records.ROUND].value)


def round_to_configure(snapshot: Snapshot) -> records.Round:
    """An earlier release's aggregators cannot read today's config, and would all stop."""
    if (opened := current_round(snapshot)).format < records.OLDEST_WRITTEN_FORMAT:
        raise LayerfoldError("no aggregator of this release has started yet: start one to finish the upgrade")
    return opened


def makers_channels(snapshot: Snapshot) -> dict[str, Channel]:
    return snapshot.decoded(records.CHANNELS, dict[str, Channel]) or {}


def shipping(snapshot: Snapshot) -> Shipping:
    return snapshot.decoded(records.RELEASE, Shipping) or Shipping()


async def find_version(ledger: Ledger, version: int | None, released: bool = False) -> VersionRef:
    """The released version, or `version`, or else the latest."""
    key = records.version_key(version or 0)
    snapshot = await ledger.read(records.ROUND, records.RELEASE, key)
    latest = current_round(snapshot).base
    if released:
        if target := shipping(snapshot).target:
            return target
        raise LayerfoldError("no version is released to every phone")
    if version is None:
        return latest
    entry = snapshot.decoded(key, records.VersionEntry)
    if entry is None or not entry.has_weights:
        why = "has not been published" if version > latest.version else "is not kept"
        raise LayerfoldError(f"version {version} {why}: the latest is {latest.version}")
    return entry.ref


async def set_operators(ledger: Ledger, operators: dict[str, str]) -> None:
    at_first = None
    for _ in range(_ATTEMPTS):
        every = await every_model.read(ledger, records.ROUND, records.CONFIG, records.SECRETS)
        round_to_configure(every.cluster)
        trusted = every.cluster.required(records.CONFIG, records.Config).operators
        if trusted not in (at_first := at_first or trusted, operators):
            raise commands.overtaken("another operator's key")
        changes = {}
        for scope, seen in every.having(records.ROUND).items():
            config = seen.required(records.CONFIG, records.Config)
            if config.operators != operators:
                require_own_keys(
                    operators, config.makers, seen.required(records.SECRETS, records.Secrets).keyring
                )
                changes[scope] = transactions.configure(seen, replace(config, operators=operators))
        if not changes:
            return
        await every_model.write(ledger, every, changes)
    raise Unavailable("the cluster's settings kept changing: try again")
