"""Reports on all of the cluster's models at once, without waking an idle one."""

import asyncio
import contextlib
from collections.abc import Sequence

from msgspec.structs import replace

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.host import Host
from layerfold.aggregator.reports import diagnosis
from layerfold.aggregator.reports.status import Reporter
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.privacy import across_models
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.channels import Channel
from layerfold.protocol.operator import ModelRow, Overview, Status
from layerfold.protocol.privacy import DEFAULT_DELTA, Spending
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


def _row(seen: Snapshot, who: Caller, own: Aggregator | None) -> ModelRow:
    opened, config = every_model.open_round(seen), seen.required(records.CONFIG, records.Config)
    shipping, budget = seen.decoded(records.RELEASE, Shipping) or Shipping(), opened.settings.budget
    if who.role in MAKERS_ROLES:
        channels = seen.decoded(records.CHANNELS, dict[str, Channel]) or {}
        shipping = channels.get(who.maker, Channel()).in_force(shipping, who.maker)
    is_stalled = own and (state := own.tracker.state) and diagnosis.is_stalled(*state, now_s())
    return ModelRow(
        model_ids.name_of(opened.base.model),
        opened.base.model,
        "waiting" if config.loss else "paused" if config.paused else "stalled" if is_stalled else "training",
        opened.base.version,
        opened.opened_at,
        shipping.target.version if shipping.target else None,
        opened.settings.masking is not None,
        budget.epsilon if budget else None,
    )


def _rows(every: EveryModel, who: Caller, host: Host) -> list[ModelRow]:
    listed, served = every.listed, every.having(records.ROUND)
    rows = [_row(seen, who, host.served.get(scope)) for scope, seen in served.items()]
    rows += [
        ModelRow(name, model_ids.of(name, its), "unfinished")
        for name, its in listed.scopes.items()
        if its not in served
    ]
    rows += [ModelRow(name, model_ids.of(name, its), "lost") for its, name in listed.lost.items()]
    return [row for row in rows if who.may_use(row.id)]


class Overviews:
    def __init__(self, host: Host) -> None:
        self._host, self._ledger = host, host.first.tracker.ledger
        self._account = Memo(self._read_account, 2 * records.MOST_MODELS)

    async def rows(self, who: Caller) -> list[ModelRow]:
        return _rows(await self._read(), who, self._host)

    async def whole(self, who: Caller) -> Overview:
        return await self._whole(await self._read(), who, _ASKED_FOR_S)

    async def unless_alone(self, who: Caller) -> Overview | None:
        every = await self._read()
        return None if every.listed == records.Models() else await self._whole(every, who, _FILES_S)

    async def _whole(self, every: EveryModel, who: Caller, patience_s: float) -> Overview:
        bases = (every_model.open_round(seen).base for seen in every.having(records.ROUND).values())
        wanted = {ref.model: names.scoped(ref.manifest, model_ids.scope_of(ref.model)) for ref in bases}
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(patience_s):
                found = dict(
                    zip(wanted, await asyncio.gather(*map(self._account, wanted.values())), strict=True)
                )
            spent = {model: own.epsilon if own else 0.0 for model, (own, _) in found.items()}
            known = across_models.merged(every.listed, *(account for _, account in found.values()))
            delta = min((own.delta for own, _ in found.values() if own), default=DEFAULT_DELTA)
            return Overview(
                [replace(row, epsilon=spent.get(row.id)) for row in _rows(every, who, self._host)],
                None if who.models else across_models.overall(known, delta),
            )
        return Overview(_rows(every, who, self._host), None)

    async def _read(self) -> EveryModel:
        return await every_model.read(
            self._ledger, records.ROUND, records.CONFIG, records.RELEASE, records.CHANNELS
        )

    async def _read_account(self, name: str) -> tuple[Spending | None, records.Models]:
        manifest = decode_manifest(await self._host.blobs.get(name))
        return manifest.privacy, across_models.account(manifest)


class OtherStatuses:
    """For metrics, from each model's last poll. One in which nothing happens is looked at once a minute."""

    def __init__(self) -> None:
        self._reporters: dict[Aggregator, Reporter] = {}
        self._last: dict[Aggregator, tuple[object, Status]] = {}

    async def of(
        self, models: Sequence[Aggregator], beside: Status, history: int, until_s: float
    ) -> list[Status]:
        """One that cannot be read by `until_s` is left out."""
        self._reporters = reporters = {one: self._reporters.get(one) or Reporter(one) for one in models}
        self._last = last = {one: self._last[one] for one in models if one in self._last}

        async def look(model: Aggregator) -> Status | None:
            if (state := model.tracker.state) is None:
                return None
            revisions = map(state.view.revision_of, (records.ROUND, records.CONFIG))
            mark = *revisions, state.book.counted, now_s() // _UNCHANGED_S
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
