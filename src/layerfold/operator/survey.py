"""Finds out how a cluster is doing, also when its aggregators cannot say."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator import catalogue, models
from layerfold.operator.client import OperatorClient
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import advice, model_ids, names, records
from layerfold.protocol.operator import ModelState, NodeHealth, Status
from layerfold.protocol.reasons import Refusal
from layerfold.storage import connect, outage, scopes
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot
from layerfold.trust import expiry

_ANSWER_S, _LAST_ANSWER_S, _MANIFEST_S = 8.0, 0.5, 3.0
Answer = Status | LayerfoldError


class Outage(Struct, frozen=True):
    """What is known when no aggregator gives a status."""

    waiting_for: str
    version: int | None
    aggregator_errors: list[str]
    storage: list[NodeHealth]
    stalled: bool = True


async def diagnose(settings: OperatorSettings, history: int, name: str | None = None) -> Status | Outage:
    # In an outage both questions run into their time limits, so they are asked together.
    storage = asyncio.create_task(_ask_storage(settings, name))
    try:
        status, problems = await _ask_aggregators(settings, history, name)
        if status:
            return replace(status, warnings=list(dict.fromkeys([*status.warnings, *problems])))
        (why, version), health = await storage
        # An aggregator that can see the same has nothing to add.
        return Outage(
            advice.about(name, why),
            version,
            [problem for problem in problems if why.lower().rstrip(".") not in problem.lower()],
            health,
        )
    finally:
        storage.cancel()
        await asyncio.gather(storage, return_exceptions=True)


async def _ask_aggregators(
    settings: OperatorSettings, history: int, name: str | None
) -> tuple[Status | None, list[str]]:
    """Asks all of them: one that is down is missing from the others' status, and is worth a warning."""
    token, context = settings.operator_token(), settings.ssl_context()

    clients = {
        url: OperatorClient([url], token, context, patience_s=0, timeout_s=_ANSWER_S, model=name)
        for url in settings.aggregators
    }
    answers = await _enough_answers(clients, history)
    statuses = [answer for answer in answers.values() if isinstance(answer, Status)]
    refusals = {url: answer for url, answer in answers.items() if isinstance(answer, Refusal)}
    if refusals and not statuses:
        raise next(iter(refusals.values()))
    status = merged(statuses) if statuses else None
    problems = [
        _cut_off(url, clients[url].reaches, status) or f"Aggregator {answer}"
        for url, answer in answers.items()
        if isinstance(answer, Unavailable)
    ]
    problems += [
        f"Aggregator {url} alone refused the token: {why.problem.message}" for url, why in refusals.items()
    ]
    due = {holder: own for each in statuses for holder, own in each.renewals.items()}
    due["the operator"] = expiry.of(settings.cluster_tls)
    return status, problems + expiry.warnings(due, time.time())


def _cut_off(url: str, reaches: str, status: Status | None) -> str | None:
    """One that cannot check a token names no node, so the names come from another's status."""
    nodes = sorted(status.storage, key=lambda node: node.name) if status else []
    if len(reaches) != len(nodes):
        return None
    missed = [one.name for one, bit in zip(nodes, reaches, strict=True) if bit == "0" and one.fault != "down"]
    return outage.one_is_cut_off(url, missed) if missed else None


async def _enough_answers(clients: Mapping[str, OperatorClient], history: int) -> dict[str, Answer]:
    """Once every aggregator that the cluster counts on has answered, the silent have only a moment.

    One that is alive is waited for: it is probably waiting for the ledger, and will say what it cannot reach.
    """

    async def ask(client: OperatorClient) -> Answer:
        try:
            return await client.status(history)
        except (Unavailable, Refusal) as error:
            return error

    async def last_word(url: str) -> Answer:
        with contextlib.suppress(TimeoutError):
            if asked[url].done() or await asyncio.wait_for(clients[url].is_alive(), _LAST_ANSWER_S):
                return await asked[url]
        await asyncio.wait([asked[url]], timeout=_LAST_ANSWER_S / 5)  # It may be saying why it failed.
        return asked[url].result() if asked[url].done() else Unavailable(f"{url} has not answered")

    asked = {url: asyncio.create_task(ask(client)) for url, client in clients.items()}
    pending, statuses = set(asked.values()), list[Status]()
    try:
        while pending and not _have_all_spoken(statuses):
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            statuses += (answer for task in done if isinstance(answer := task.result(), Status))
        return dict(zip(asked, await asyncio.gather(*map(last_word, asked)), strict=True))
    finally:
        for task in pending:
            task.cancel()
        await asyncio.gather(*pending, return_exceptions=True)


def _have_all_spoken(statuses: Sequence[Status]) -> bool:
    """Apart from those of a pool, whose addresses are not in the settings."""
    heard = Counter(status.answered_by for status in statuses)
    listed = (Counter(one.name for one in status.aggregators if not one.in_pool) for status in statuses)
    return any(names and heard >= names for names in listed)


def merged(statuses: Sequence[Status]) -> Status:
    """The status of the aggregator that reaches most, with a warning for each that misses a live node."""
    best = max(statuses, key=_knowledge)
    if _have_all_spoken(statuses) and (why := outage.cannot_store(best.storage)):
        # Each has just looked for itself, which their beats will show only in some seconds.
        alone = outage.one_misses(best.answered_by, outage.unreached(best.storage))
        others = [each for each in best.warnings if each != alone]
        best = replace(_all_stalled(best), waiting_for=why, warnings=others)
    return replace(best, warnings=[*best.warnings, *_partial_views(statuses)])


def _all_stalled(status: Status) -> Status:
    """Storage that cannot store stops every model, as each aggregator will say once it has heard the rest."""

    def stopped(state: ModelState) -> ModelState:
        return "stalled" if state in ("training", "paused") else state

    if overview := status.overview:
        overview = replace(
            overview, models=[replace(row, state=stopped(row.state)) for row in overview.models]
        )
    return replace(status, state=stopped(status.state), stalled=True, overview=overview)


def _knowledge(status: Status) -> tuple[int, int, int]:
    return -len(outage.unreached(status.storage)), status.version, status.round.counted


def _partial_views(statuses: Sequence[Status]) -> Iterator[str]:
    reached = {node.name for status in statuses for node in status.storage if node.fault != "down"}
    for status in statuses:
        if missed := [node.name for node in status.storage if node.fault == "down" and node.name in reached]:
            yield outage.one_is_cut_off(status.answered_by, missed)


async def _ask_storage(
    settings: OperatorSettings, name: str | None
) -> tuple[tuple[str, int | None], list[NodeHealth]]:
    if not settings.storage:
        return ("No aggregator gives a status, and these settings name no storage node.", None), []
    async with connect(settings.storage, settings.cluster_tls) as cluster:
        snapshot, health = await asyncio.gather(_read(cluster.ledger, name), cluster.blobs.health())
        if snapshot is None:
            return (outage.no_ledger(health), None), health
        why, version = _explain(snapshot, await _lacks_manifest(cluster.blobs, snapshot))
    return (outage.cannot_store(health) or why, version), health


async def _read(ledger: Ledger, name: str | None) -> Snapshot | None:
    with contextlib.suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(_ANSWER_S):
            own = scopes.ledger_of(ledger, await models.find(ledger, name))
            return await own.read(records.ROUND, records.RESTORE, records.CONFIG, records.STORAGE)
    return None


async def _lacks_manifest(blobs: Blobs, snapshot: Snapshot) -> bool:
    if records.ROUND not in snapshot.entries:
        return False
    base = catalogue.current_round(snapshot).base
    blobs.use(snapshot.required(records.STORAGE, records.StorageMap))
    try:
        async with asyncio.timeout(_MANIFEST_S):
            await blobs.get(names.scoped(base.manifest, model_ids.scope_of(base.model)))
    except (Unavailable, TimeoutError) as error:  # The nodes' health tells of any other trouble.
        return isinstance(error, Missing)
    return False


def _explain(snapshot: Snapshot, lacks_manifest: bool) -> tuple[str, int | None]:
    if records.RESTORE in snapshot.entries:
        return "A restore has begun. If it is not running, run `layerfold restore FOLDER` again.", None
    if records.ROUND not in snapshot.entries:
        return "The cluster has no model yet: run `layerfold init MODEL`.", None
    current = catalogue.current_round(snapshot)
    if lacks_manifest:
        name = model_ids.name_of(current.base.model)
        why = (
            f"No storage node gives the manifest of version {current.base.version}, so no aggregator can "
            f"serve {name}. Bring back a disk that has it, or restore a backup."
        )
        if (loss := snapshot.required(records.CONFIG, records.Config).loss) and loss.standstill == "broken":
            why += f" Or give it another model's weights: `layerfold init --from MODEL:latest --name {name}`."
        return why, current.base.version
    why = (
        f"Round {current.number} is {current.phase} and storage works, but no aggregator is serving it. "
        "One that runs says why below. Start the others with `systemctl start layerfold-aggregator`."
    )
    return why, current.base.version
