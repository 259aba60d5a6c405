"""Finds out how a cluster is doing, also when its aggregators cannot say."""

import asyncio

import aiohttp
from msgspec import Struct
from msgspec.structs import replace

from layerfold.errors import Unavailable
from layerfold.operator import catalogue
from layerfold.operator.client import OperatorClient
from layerfold.operator.first_round import RESTORE
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import records
from layerfold.protocol.operator import NodeHealth, Status
from layerfold.storage import connect
from layerfold.storage.interfaces import Ledger

_PROBE_S = 3.0
_ANSWER_S = 6.0


class Outage(Struct, frozen=True):
    """What is known when no aggregator gives a status."""

    waiting_for: str
    version: int | None
    aggregator_errors: str
    storage: list[NodeHealth]


async def diagnose(settings: OperatorSettings, history: int) -> Status | Outage:
    context = settings.ssl_context()
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=_PROBE_S)) as session:

        async def silence(url: str) -> str | None:
            try:
                async with session.get(f"{url}/healthz", ssl=context or True) as response:
                    return None if response.ok else f"HTTP status {response.status}"
            except (aiohttp.ClientError, TimeoutError) as error:
                return str(error) or "no answer in time"

        causes = await asyncio.gather(*map(silence, settings.aggregators))
    silent = {url: cause for url, cause in zip(settings.aggregators, causes, strict=True) if cause}
    problems = [f"The aggregator at {url} does not answer: {cause}" for url, cause in silent.items()]
    # Without a ledger they all fail alike, and each takes its time about it.
    if alive := [url for url in settings.aggregators if url not in silent][:2]:
        client = OperatorClient(alive, settings.operator_token(), context, patience_s=0, timeout_s=_ANSWER_S)
        try:
            status = await client.status(history)
            return replace(status, warnings=[*status.warnings, *problems])
        except Unavailable as error:
            problems.append(str(error))
    async with connect(settings.storage, settings.cluster_tls) as cluster:
        (why, version), health = await asyncio.gather(_ask_ledger(cluster.ledger), cluster.blobs.health())
    return Outage(why, version, "\n".join(problems), health)


async def _ask_ledger(ledger: Ledger) -> tuple[str, int | None]:
    try:
        snapshot = await asyncio.wait_for(ledger.read(records.ROUND, RESTORE), _ANSWER_S)
    except (Unavailable, TimeoutError):
        return "The ledger does not answer. Rounds wait until a majority of storage nodes is back.", None
    if RESTORE in snapshot.entries:
        return "A restore has begun. If it is not running, run `layerfold restore` again.", None
    if records.ROUND not in snapshot.entries:
        return "The cluster has no model yet: run `layerfold init`.", None
    current = catalogue.current_round(snapshot)
    why = f"Round {current.number} is {current.phase} and storage works, but no aggregator is serving it."
    return why, current.base.version
