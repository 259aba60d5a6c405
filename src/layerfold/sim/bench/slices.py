"""Reads a cluster's manifests, and verifies a round against the record of its phones."""

from collections.abc import Sequence
from pathlib import Path

from layerfold.client import Client
from layerfold.masks.terms import Round
from layerfold.operator.client import OperatorClient
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Manifest
from layerfold.sim.bench import figures
from layerfold.sim.bench.load import Record
from layerfold.sim.phones.outcomes import Outcome, applied, check_round
from layerfold.sim.phones.payloads import open_pool

_PROBLEMS_SHOWN = 10


async def current_layout(cluster: OperatorSettings, model: str = "") -> Layout:
    return (await latest_manifest(cluster, model)).layout


async def latest_manifest(cluster: OperatorSettings, model: str = "") -> Manifest:
    token, trust = cluster.operator_token(), cluster.ssl_context()
    pins = await OperatorClient(cluster.aggregators, token, trust).pins()
    async with Client(cluster.aggregators, token, ca=trust, **pins) as client:
        return await client.manifest(await client.latest(model))


def steady_mb_per_second(outcomes: Sequence[Outcome]) -> float | None:
    """Over the middle three fifths of the counted uploads, which leaves out the start and the close."""
    sent = sorted((one.last_byte_at, one.size_bytes) for one in outcomes if one.receipt and one.last_byte_at)
    middle = sent[len(sent) // 5 : len(sent) - len(sent) // 5]
    seconds = middle[-1][0] - middle[0][0] if middle else 0
    return sum(size for _, size in middle[1:]) / 1e6 / seconds if seconds else None


async def verify(record: Record, pool: Path) -> figures.Figures:
    with open_pool(pool) as source:
        terms = Round(record.terms) if record.terms else None
        hashes = await source.total_hashes(applied(record.manifest, record.outcomes), terms)
    problems = check_round(record.manifest, record.outcomes, hashes, are_masked=bool(terms))
    return {
        "verified": not problems,
        "totals_recomputed": bool(terms) or not record.manifest.is_private,
        "problems": problems[:_PROBLEMS_SHOWN],
    }
