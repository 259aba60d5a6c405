"""Tells whether this release can join a running cluster, and finishes an upgrade."""

import contextlib
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import Struct

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator.catalogue import current_round
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import records, upgrades
from layerfold.protocol.operator import NodeHealth, Status
from layerfold.protocol.wording import listed
from layerfold.storage import connect, every_model, ledger_format, outage, transactions
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot, under

_ATTEMPTS = 10
STOP_EVERY_SERVER = "The changelog says how to upgrade with every server stopped"


class Standing(Struct, frozen=True):
    ledger_format: int
    """0 before `init`."""
    rounds: dict[str, int]
    """The format of each model's open round, by the model's name."""
    servers: list[upgrades.Server]
    """The servers that answer."""

    def behind(self, ledger_format: int) -> list[str]:
        return [name for name, own in self.rounds.items() if own < ledger_format]


class _Seen(NamedTuple):
    standing: Standing
    every: every_model.EveryModel
    nodes: list[NodeHealth]


def _aggregators(first: Snapshot) -> Iterable[records.Member]:
    """Each joins the first model. One that was killed stays until it is fenced, beside its name's heir."""
    members = first.decoded_under(records.MEMBER, records.Member)
    oldest_first = sorted(members, key=lambda one: first.revision_of(records.MEMBER + one))
    return {members[one].name: members[one] for one in oldest_first}.values()


async def _look(ledger: Ledger, blobs: Blobs, status: Status | None = None) -> _Seen:
    """The ledger is read first, so a node that starts after it was asked has changed what is guarded."""
    keys = records.FORMAT, records.ROUND, records.STORAGE, records.ROSTER, under(records.MEMBER)
    every = await every_model.read(ledger, *keys)
    if storage := every.cluster.decoded(records.STORAGE, records.StorageMap):
        blobs.use(storage)
    nodes = await blobs.health()
    models = every.having(records.ROUND).values()
    rounds = {every_model.name_in(seen): every_model.open_round(seen).format for seen in models}
    servers = upgrades.answering(nodes, _aggregators(every.cluster), status.holders if status else ())
    in_force = max([ledger_format.stated(every.cluster), *rounds.values()])
    return _Seen(Standing(in_force, rounds, servers), every, nodes)


def _require_no_old_format(standing: Standing) -> None:
    oldest = records.OLDEST_WRITTEN_FORMAT
    if 0 < standing.ledger_format < oldest:
        first = "First upgrade to the release before this one, and finish that upgrade"
        raise LayerfoldError(
            f"the ledger has format {standing.ledger_format}, and this release writes none below {oldest}. "
            + (first if standing.ledger_format >= records.FIRST_ROLLING_FORMAT else STOP_EVERY_SERVER)
        )
    if behind := standing.behind(oldest):
        raise LayerfoldError(
            f"the last upgrade has not reached the open round of {listed(behind)}. "
            "Let that round be published, or end it with `layerfold end-round`"
        )


async def check(ledger: Ledger, blobs: Blobs) -> Standing:
    """Raises unless servers of this release could run beside the cluster's."""
    standing = (await _look(ledger, blobs)).standing
    if upgrades.lacking(standing.servers, records.LEDGER_FORMAT):  # Otherwise an aggregator raises it.
        _require_no_old_format(standing)
    if earlier := upgrades.lacking(standing.servers, records.OLDEST_WRITTEN_FORMAT):
        raise LayerfoldError(f"this release cannot run beside {upgrades.named(earlier)}. {STOP_EVERY_SERVER}")
    return standing


async def check_if_running(operator: OperatorSettings) -> Standing | None:
    """None if the ledger does not answer. A change may be what mends that, and each server checks too."""
    with contextlib.suppress(Unavailable):
        async with connect(operator.storage, operator.cluster_tls) as cluster:
            return await check(cluster.ledger, cluster.blobs)
    return None


def _silent(seen: _Seen, status: Status) -> list[str]:
    heard = {(one.kind, one.name) for one in seen.standing.servers}
    everyone = [("node", one.name) for one in seen.nodes] + [("aggregator", a.name) for a in status.absent]
    everyone += [("key holder", one.name) for one in status.holders]
    return [" ".join(one) for one in everyone if one not in heard]


async def finish(
    ledger: Ledger, blobs: Blobs, status: Status, approve: Callable[[list[str]], None]
) -> Standing:
    """Allow this release's format, for good. Safe to run again.

    `status` tells of the key holders. `approve` gets the servers that are silent, and may raise.
    """
    wanted = records.LEDGER_FORMAT
    approved = None
    for _ in range(_ATTEMPTS):
        seen = await _look(ledger, blobs, status)
        standing = seen.standing
        cluster = seen.every.cluster
        current_round(cluster)
        if records.is_being_rescued(cluster.decoded(records.RESCUE, records.Rescue)):
            raise LayerfoldError(records.UNFINISHED_RESCUE)
        _require_no_old_format(standing)
        if standing.ledger_format == wanted:
            if newer := [one for one in standing.servers if one.newest_format > wanted]:
                raise LayerfoldError(f"{upgrades.named(newer)} run a newer release: finish with that one")
            return standing
        if behind := upgrades.lacking(standing.servers, wanted):
            raise LayerfoldError(f"not finished, since these are not upgraded: {upgrades.named(behind)}")
        if not outage.reaches_most(seen.nodes):
            raise Unavailable("not finished, since most storage nodes do not answer")
        silent = _silent(seen, status)
        if approved is None or not approved.issuperset(silent):
            approve(silent)  # That may take long, so everything is looked at again.
            approved = set(silent)
        else:
            await ledger.write(transactions.finish_upgrade(cluster, wanted))
    raise Unavailable("servers kept coming and going: try again")
