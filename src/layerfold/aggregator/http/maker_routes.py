"""The routes for a maker's own token. Each answers about that maker alone."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from aiohttp import web
from msgspec import UNSET

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import HOST, caller, json_answer
from layerfold.aggregator.http.counts import with_counts
from layerfold.aggregator.reports import maker_reports, mask_reports, model_state
from layerfold.aggregator.reports.score_reports import ScoreReports
from layerfold.aggregator.reports.status import recovered_from
from layerfold.aggregator.state.notary import named, sign_receipt
from layerfold.aggregator.state.reads import State
from layerfold.errors import Unavailable
from layerfold.protocol import channels, model_ids, records, shipping_report, wording
from layerfold.protocol.makers import MakerFigures, MakerRound
from layerfold.protocol.masking import Dropped
from layerfold.protocol.messages import Receipt
from layerfold.protocol.operator import DroppedLayer, Evaluation
from layerfold.protocol.reasons import Reason, Refusal, whole_number
from layerfold.protocol.receipts import Proof, statement
from layerfold.protocol.scores import Score
from layerfold.protocol.turn_reports import Day, since_yesterday
from layerfold.protocol.weights import decode_manifest
from layerfold.support.clock import now_s
from layerfold.support.sharing import Memo
from layerfold.support.turns import Turns

_ROUNDS_SHOWN = 10
_HOLDERS_S = 4.0
_WHOLE_S = 12.0
"""An `OperatorClient` waits 15 s for a server."""
_SLOWEST_BYTES_PER_S = 1 << 20
"""A request that reads a round's receipts gets the time for those as well."""
_TURNS = Turns(
    at_once=2,
    most_in_line=32,
    longest_wait_s=3.0,
    refusal=lambda: Refusal(Reason.OVERLOADED, "this maker has too many such requests under way", 2),
)
"""For each maker and kind of request, over all models. They share the loop and threads with uploads."""


@contextlib.asynccontextmanager
async def _deadline() -> AsyncIterator[asyncio.Timeout]:
    try:
        async with asyncio.timeout(_WHOLE_S) as limit:
            yield limit
    except TimeoutError:
        raise Unavailable("this server is waiting for storage") from None


def _published_round(request: web.Request, state: State) -> int:
    number = whole_number(request.match_info["number"], "a round")
    if number >= state.book.number:
        raise Refusal(Reason.NOT_FOUND, f"round {number} is not published")
    return number


def _dropped_lines(history: list[MakerRound], layers: list[str]) -> list[str]:
    def flat(dropped: dict[int, list[Dropped]]) -> list[DroppedLayer]:
        return [DroppedLayer(at, d.maker, d.why, d.phones) for at, own in dropped.items() for d in own]

    return wording.dropped_lines({past.version: flat(past.dropped or {}) for past in history}, layers)


class MakerRoutes:
    def __init__(self, aggregator: Aggregator) -> None:
        self._aggregator, self._archive, self._tracker = aggregator, aggregator.archive, aggregator.tracker
        self._scores = ScoreReports(self._tracker, insists=True)
        self._outcome = Memo(self._read_outcome, _ROUNDS_SHOWN)
        self._lookout = model_state.Lookout()

    async def _read_outcome(self, name: str) -> tuple[str, dict[str, dict[int, list[Dropped]]]]:
        """A version's event, and each maker's dropped buckets."""
        made = decode_manifest(await self._tracker.blobs.get(name))
        found = dict[str, dict[int, list[Dropped]]]()
        for layer, outcome in enumerate(made.round.layers if made.round else ()):
            for one in outcome.dropped or ():
                found.setdefault(one.maker, {}).setdefault(layer, []).append(one)
        return wording.event(made.reverted_to, made.taken_from or None, recovered_from(made)), found

    async def _warnings(self, state: State, maker: str, footing: model_state.Footing) -> dict[str, str]:
        found = maker_reports.of_the_round(state, model_state.of_served(state, footing, now_s()))
        heard = None
        if not state.book.settings.masking:
            return found
        with contextlib.suppress(TimeoutError):
            heard = await asyncio.wait_for(mask_reports.ask(self._tracker.holders, state.view), _HOLDERS_S)
        return maker_reports.of_holders(state, maker, heard) | found

    @contextlib.asynccontextmanager
    async def _own(self, request: web.Request) -> AsyncIterator[tuple[State, str, int, list[Receipt]]]:
        """The block has the maker's turn, and no deadline."""
        async with contextlib.AsyncExitStack() as turn:
            async with _deadline() as limit:
                state, who = await caller(request, "maker")
                number = _published_round(request, state)
                await turn.enter_async_context(_TURNS.of((who.maker, "receipts")))
                more_s = await self._archive.receipts_bytes(number) / _SLOWEST_BYTES_PER_S
                limit.reschedule((limit.when() or 0.0) + more_s)
                own = await self._archive.receipts_of(number, who.maker)
            yield state, who.maker, number, own

    async def receipts(self, request: web.Request) -> web.Response:
        """For a maker's token: a list of each `Receipt` of that maker in a published round."""
        async with self._own(request) as (state, _, _, own):
            return json_answer(await asyncio.to_thread(lambda: [sign_receipt(state.view, r) for r in own]))

    async def unhonoured(self, request: web.Request) -> web.Response:
        """For a maker's token: a list of its `Unhonoured`. An operator gets every maker's. Under a rescue's
        number, they are those of the round that it dropped."""
        async with _deadline():
            state, who = await caller(request, "maker", "operator")
            async with _TURNS.of((who.maker, "unhonoured")):
                listed = await self._archive.unhonoured(_published_round(request, state))
        return json_answer([one for one in listed if who.role == "operator" or one.maker == who.maker])

    async def proof(self, request: web.Request) -> web.Response:
        """For a maker's token: the `Proof` of its receipts."""
        async with self._own(request) as (state, maker, number, own):
            statements = await asyncio.to_thread(
                lambda: sorted(statement(named(state.view, one)) for one in own)
            )
            async with _deadline():
                return json_answer(await self._proof(state, maker, number, statements))

    async def _proof(self, state: State, maker: str, number: int, statements: list[str]) -> Proof:
        view = state.view
        key = records.version_key(number)
        entry = (await self._tracker.ledger.read(key)).decoded(key, records.VersionEntry)
        data = entry and bytes(await self._tracker.blobs.get(entry.ref.manifest))
        record = data and decode_manifest(data).round
        if not (entry and data and record and (record.receipt_lists or not statements)):
            raise Refusal(Reason.NO_LONGER_KNOWN, f"round {number} has no record that proves receipts")
        return Proof(
            maker=maker,
            keyring=view.secrets.keyring,
            manifest=data.decode(),
            signature=(await self._aggregator.notary.version(view, entry.ref)).signature,
            statements=statements,
            key_may_be_lost=view.secrets.was_lost(number),
        )

    async def figures(self, request: web.Request) -> web.Response:
        """For a maker's token: its `MakerFigures`."""
        async with _deadline():
            state, who = await caller(request, "maker")
            async with _TURNS.of((who.maker, "figures")):
                counted, footing = await asyncio.gather(
                    with_counts(self._tracker, state), self._lookout.look(request.app[HOST])
                )
                return await self._figures(counted, who.maker, footing)

    async def _figures(self, state: State, maker: str, footing: model_state.Footing) -> web.Response:
        view, book = state
        entries = await self._archive.last_entries(book.number, _ROUNDS_SHOWN)
        numbers = [entry.ref.version for entry in entries]
        snapshot = await self._tracker.ledger.read(
            records.TURNS + maker, *(records.version_key(n, records.EVALUATION) for n in numbers)
        )
        curves = await self._scores.curves(numbers)
        on_phones, history = {each.version: each.makers.get(maker) for each in curves}, []
        for entry in entries:
            evaluation = snapshot.decoded(
                records.version_key(entry.ref.version, records.EVALUATION), Evaluation
            )
            score = evaluation.makers.get(maker) if evaluation else None
            try:
                phones, by_layer = await self._archive.counts_of(entry.ref.version, maker, len(book.by_layer))
            except Refusal:  # It was not trained, or its receipts are past retention.
                phones, by_layer = None, None
            version = entry.ref.version
            of_tokens, of_words = (Score(*score.tokens), score.words) if score else (None, None)
            event, dropped = await self._outcome(entry.ref.manifest)
            scores = of_tokens, on_phones.get(version), of_words
            history.append(MakerRound(version, phones, by_layer, *scores, dropped.get(maker, UNSET), event))
        rise = next((each for each in (await self._scores.alerts(state)).rises if each.maker == maker), None)
        compared = await self._scores.comparison(state)
        turns = since_yesterday(snapshot.decoded(records.TURNS + maker, list[Day]), time.time())
        keys = sorted(view.config.makers[maker])
        channel = channels.standing(view.channels, view.shipping, maker)
        warnings = await self._warnings(state, maker, footing)
        return json_answer(
            MakerFigures(
                maker,
                keys,
                book.number,
                book.by_maker[maker],
                history,
                rise,
                compared and compared.of(maker),
                turns,
                channel,
                model_ids.name_of(view.model),
                warnings | ({"loss rising": wording.rise_line(rise)} if rise else {}),
                shipping_report.channel_lines(channel, maker),
                _dropped_lines(history, [layer.name for layer in book.base.layout.layers]),
            )
        )
