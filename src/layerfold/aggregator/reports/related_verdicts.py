"""Finds the comparisons of a model's weights in the models that it took weights from."""

from collections.abc import Iterable

from layerfold.aggregator.host import Host
from layerfold.aggregator.reports.score_reports import ScoreReports
from layerfold.aggregator.state.view import View
from layerfold.protocol import foreign_verdicts, model_ids
from layerfold.protocol.foreign_verdicts import Weights
from layerfold.protocol.records import VersionEntry
from layerfold.protocol.scores import ComparisonResult, Judged
from layerfold.protocol.tokens import Caller


async def judged_in(host: Host, models: Iterable[str], weights: str) -> list[Judged]:
    """Of those that are not deleted."""
    served = [one for model in sorted(models) if (one := host.served.get(model_ids.scope_of(model)))]
    return [one for its in served for one in await ScoreReports(its.tracker, insists=True).judged(weights)]


async def against(
    host: Host, who: Caller, scores: ScoreReports, view: View, entries: dict[int, VersionEntry], version: int
) -> list[ComparisonResult]:
    """What `adopt` brought along, and what those models hold now."""
    judged = [one for entry in entries.values() for one in entry.brought or ()]
    if not (entry := entries.get(version)) or not (judged or len(host.served) > 1):
        return []
    origins = [one.taken_from for one in entries.values()]
    origins += [await scores.origin(entries[0].ref)] if 0 in entries else []
    sources = {one.model for one in origins if one and who.may_use(one.model)}
    if not (judged or sources):
        return []
    own = Weights(entry.ref, await scores.weights(entry.ref))
    release = Weights(ref, await scores.weights(ref)) if (ref := view.shipping.target) else None
    before = entries.get((entry.first_version or 0) - 1)
    is_adopted = any(one.taken_from and one.first_version == entry.first_version for one in entries.values())
    judged = await judged_in(host, sources, own.identity) + judged
    return list(foreign_verdicts.harm(judged, own, release, is_adopted or bool(before and before.brought)))
