"""Reports on all of the cluster's models at once, without waking an idle one."""

import asyncio
import contextlib
from collections.abc import Awaitable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.host import Host
from layerfold.aggregator.reports import model_state
from layerfold.aggregator.reports.model_state import Footing
from layerfold.aggregator.reports.status import Reporter, Servers
from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.privacy import accounting, across_models, choice
from layerfold.protocol import model_ids, names, numbering, records, wording
from layerfold.protocol.channels import Channel
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Manifest
from layerfold.protocol.operator import ModelRow, Overview, Status
from layerfold.protocol.privacy import DEFAULT_DELTA, Loss
from layerfold.protocol.shipping import Shipping
from layerfold.protocol.tokens import MAKERS_ROLES, Caller
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import every_model
from layerfold.storage.every_model import EveryModel
from layerfold.storage.interfaces import Snapshot
from layerfold.support.clock import now_s
from layerfold.support.sharing import Memo
from layerfold.support.tasks import each

_FILES_S, _ASKED_FOR_S = 1.5, 8.0
"""How long manifests are waited for: beside a status, and when the overview is all that was asked for."""
_UNCHANGED_S = 60.0
_AT_ONCE = 8


class _Account(NamedTuple):
    model: str
    delta: float
    known: records.Models
    at_most: records.Models


def _row(seen: Snapshot, who: Caller, own: Aggregator | None, footing: Footing) -> ModelRow:
    opened, config = every_model.open_round(seen), seen.required(records.CONFIG, records.Config)
    shipping, budget = seen.decoded(records.RELEASE, Shipping) or Shipping(), opened.settings.budget
    if who.role in MAKERS_ROLES:
        channels = seen.decoded(records.CHANNELS, dict[str, Channel]) or {}
        shipping = channels.get(who.maker, Channel()).in_force(shipping, who.maker)
    return ModelRow(
        model_ids.name_of(opened.base.model),
        opened.base.model,
        model_state.of_listed(config, opened, own, footing, now_s()).state,
        opened.base.version,
        opened.opened_at,
        shipping.target.version if shipping.target else None,
        opened.settings.masking is not None,
        budget.epsilon if budget else None,
        is_unsettled=bool(_unpaid(config, opened)),
    )


def _unpaid(config: records.Config, opened: records.Round) -> Loss | None:
    """Until a version states the price."""
    loss = across_models.unpaid(config, opened.number)
    return loss if loss and not choice.is_about_choice(loss) else None


def _worded(row: ModelRow) -> ModelRow:
    return replace(row, spending=wording.spending(row))


def _rows(every: EveryModel, who: Caller, host: Host, footing: Footing) -> list[ModelRow]:
    listed, served = every.listed, every.having(records.ROUND)
    rows = [_row(seen, who, host.served.get(scope), footing) for scope, seen in served.items()]
    rows += [
        ModelRow(name, model_ids.of(name, its), "unfinished")
        for name, its in listed.scopes.items()
        if its not in served
    ]
    rows += [ModelRow(name, model_ids.of(name, its), "lost") for its, name in listed.lost.items()]
    return [_worded(row) for row in rows if who.may_use(row.id)]


def with_overview(status: Status, overview: Overview | None) -> Status:
    """The status has read more of its own model than the table did, so that model's row follows it."""
    if overview is None:
        return status
    rows = [
        replace(row, state=status.state) if row.name == status.model and row.version is not None else row
        for row in overview.models
    ]
    return replace(status, overview=replace(overview, models=rows))


class Overviews:
    def __init__(self, host: Host) -> None:
        self._host, self._ledger = host, host.first.tracker.ledger
        self._manifest = Memo(self._read_manifest, 2 * records.MOST_MODELS)

    async def rows(self, who: Caller, looking: Awaitable[Footing]) -> list[ModelRow]:
        every, footing = await asyncio.gather(self._read(), looking)
        return _rows(every, who, self._host, footing)

    async def whole(self, who: Caller, looking: Awaitable[Footing]) -> Overview:
        every, footing = await asyncio.gather(self._read(), looking)
        return await self._whole(every, who, footing, _ASKED_FOR_S)

    async def unless_alone(self, who: Caller, looking: Awaitable[Footing]) -> Overview | None:
        every, footing = await asyncio.gather(self._read(), looking)
        return None if every.listed == records.Models() else await self._whole(every, who, footing, _FILES_S)

    async def _whole(self, every: EveryModel, who: Caller, footing: Footing, patience_s: float) -> Overview:
        rows = _rows(every, who, self._host, footing)
        try:
            async with asyncio.timeout(patience_s):
                found = await asyncio.gather(*map(self._account, every.having(records.ROUND).values()))
        except (Unavailable, TimeoutError):
            return Overview(rows, None)
        spent = {one.model: accounting.epsilon_of(sum(one.known.spent.values()), one.delta) for one in found}
        rows = [_worded(replace(row, epsilon=spent.get(row.id))) for row in rows]
        if who.models:
            return Overview(rows, None)
        known = across_models.merged(every.listed, *(one.known for one in found))
        at_most = across_models.merged(known, *(one.at_most for one in found))
        delta = min((one.delta for one in found if any(one.at_most.spent.values())), default=DEFAULT_DELTA)
        overall = replace(
            across_models.overall(at_most, delta),
            epsilon_known=across_models.overall(known, delta).epsilon,
            unsettled=tuple(row.name for row in rows if row.is_unsettled),
            was_recovered=any(numbering.may_have_jumped(0, row.version or 0) for row in rows),
        )
        return Overview(rows, overall, wording.overall_lines(overall))

    async def _account(self, seen: Snapshot) -> _Account:
        opened, config = every_model.open_round(seen), seen.required(records.CONFIG, records.Config)
        model, rho = opened.base.model, across_models.declared(opened, config)
        try:
            base = await self._manifest(names.scoped(opened.base.manifest, model_ids.scope_of(model)))
        except Missing:
            if not (loss := _unpaid(config, opened)):
                raise
            whole = across_models.all_of(loss.open_budget, loss.next_budget, budget := config.settings.budget)
            known, at_most = (across_models.unknown(model, one) for one in (rho, max(rho, whole)))
            return _Account(model, budget.delta if budget else DEFAULT_DELTA, known, at_most)
        terms = base.privacy or opened.settings.budget
        delta = terms.delta if terms else DEFAULT_DELTA
        known = across_models.account(base, rho)
        if loss := _unpaid(config, opened):
            paid = loss.settlement
            rho = max(rho, paid.rho if paid else 0.0, across_models.at_its_end(base, opened, config))
        return _Account(opened.base.model, delta, known, across_models.account(base, rho))

    async def _read(self) -> EveryModel:
        return await every_model.read(
            self._ledger, records.ROUND, records.CONFIG, records.RELEASE, records.CHANNELS
        )

    async def _read_manifest(self, name: str) -> Manifest:
        """Without its large parts."""
        return replace(
            decode_manifest(await self._host.blobs.get(name)), layout=Layout(()), layers=(), round=None
        )


class OtherStatuses:
    """For metrics, from each model's last poll. One in which nothing happens is looked at once a minute."""

    def __init__(self) -> None:
        self._reporters: dict[Aggregator, Reporter] = {}
        self._last: dict[Aggregator, tuple[object, Status]] = {}

    async def of(
        self, models: Sequence[Aggregator], beside: Servers | None, history: int, until_s: float
    ) -> list[Status]:
        """One that cannot be read by `until_s` is left out."""
        self._reporters = reporters = {one: self._reporters.get(one) or Reporter(one) for one in models}
        self._last = last = {one: self._last[one] for one in models if one in self._last}

        async def look(model: Aggregator) -> Status | None:
            if (state := model.tracker.state) is None or model_state.is_deserted(model):
                return None
            revisions = map(state.view.revision_of, (records.ROUND, records.CONFIG))
            standing = beside and model_state.of_served(state, beside.footing, now_s())
            mark = *revisions, state.book.counted, standing, now_s() // _UNCHANGED_S
            with contextlib.suppress(LayerfoldError, TimeoutError):
                if model not in last or last[model][0] != mark:
                    async with asyncio.timeout_at(until_s):
                        last[model] = (
                            mark,
                            await reporters[model].status(state, history, until_s - _FILES_S, beside),
                        )
                return last[model][1]
            return None

        return list(filter(None, await each(models, look, _AT_ONCE)))
