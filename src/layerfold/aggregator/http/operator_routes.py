"""The routes under /v1/admin/. Sending one twice changes nothing more."""

from collections.abc import Callable
from typing import Literal

from aiohttp import web
from msgspec import json
from msgspec.structs import replace

from layerfold.aggregator.admission.checkin import authenticate
from layerfold.aggregator.closing import retention
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import HOST, bare_caller, bearer, caller, json_answer, json_body
from layerfold.aggregator.http.changes import Across, changes_in, make_change, make_shared_change, patched
from layerfold.aggregator.reports import evaluations
from layerfold.aggregator.state.reads import Bare, State
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.holder.link import require_safe
from layerfold.models.checkpoint import check_update_limits
from layerfold.privacy import across_models, choice, lost_rounds, worth
from layerfold.protocol import model_ids, records, tokens
from layerfold.protocol.commands import PAUSE, PAUSE_OF_ALL
from layerfold.protocol.maker_keys import with_maker_key, with_only_key, without_maker_key
from layerfold.protocol.masking import MOST_HOLDERS, Seat
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.protocol.operator import Absence, Evaluation
from layerfold.protocol.reasons import Reason, Refusal, whole_number
from layerfold.protocol.settings import RoundSettings, check_reachable, check_seated
from layerfold.storage import every_model, garbage, scopes, transactions
from layerfold.storage.interfaces import Ledger, Span, Transaction, under
from layerfold.trust.keys import check_name


def _may_waste_budget(old: RoundSettings, new: RoundSettings) -> bool:
    """Masks can always go off, and the quorum down, since neither makes a budget worth less.

    What was spent elsewhere is a fact, and rounds wait for as many phones as the rest then needs.
    """
    if old.budget and new.budget:
        new = replace(new, privacy=replace(new.budget, spent_at_least=old.budget.spent_at_least))
    before, after = ((one.privacy, one.goal, one.fleet, one.simulated_phones) for one in (old, new))
    return before != after or new.quorum > old.quorum or bool(new.masking and not old.masking)


def _every_member(request: web.Request) -> list[records.Member]:
    """One that has no room for a model is a member only of others."""
    trackers = (one.tracker for one in request.app[HOST].served.values())
    return [each for one in trackers if one.state for each in one.state.view.members.values()]


class OperatorRoutes:
    def __init__(self, aggregator: Aggregator) -> None:
        self._aggregator = aggregator

    async def _configure(
        self,
        request: web.Request,
        change: Callable[[State], records.Config],
        answer: Callable[[records.Config], object],
        *subjects: str,
        across: Across | None = None,
    ) -> web.Response:
        async def make(state: State) -> tuple[Transaction, object]:
            view, config = state.view, change(state)
            if config.settings != view.config.settings:
                await self._require_memory(False, settings=config.settings)
                await self._require_receipts_kept(state, config)
                await self._save_declaration(state, config)
            names_the_round = config.ended_round != view.config.ended_round or view.config.paused
            names_the_round |= config.hurried_round != view.config.hurried_round
            names_the_round |= config.settings.privacy != view.config.settings.privacy
            opened = transactions.unchanged(view, records.ROUND) if names_the_round else None
            return transactions.configure(view, config, opened), answer(config)

        return json_answer(await make_change(request, make, *subjects, across=across))

    async def _save_declaration(self, state: State, config: records.Config) -> None:
        """Before the ledger has it, so that the disks never tell of less."""
        view = state.view
        if (rho := across_models.declared(view.round, config)) > across_models.declared(
            view.round, view.config
        ):
            await self._aggregator.tracker.blobs.put(
                garbage.declaration(view.round.number, rho), view.storage
            )

    async def _share(
        self,
        request: web.Request,
        change: Callable[[Bare], records.Config],
        field: Literal["makers", "holders", "paused"],
        answer: Callable[[records.Config], object],
        *subjects: str,
        across: Across | None = None,
    ) -> web.Response:
        """Change the first model's config, and give every other the same `field`, in one transaction."""

        async def make(state: Bare) -> tuple[Transaction, object]:
            every, first = await self._every_model(request, state, records.CONFIG), change(state)
            if len(json.encode(first)) > len(json.encode(state.view.config)):
                every_model.require_room(first, len(every.seen))
            if len(first.makers) > len(state.view.config.makers):  # A masked round has sums for each.
                await self._require_memory(True, makers=first.makers)
            changes = {FIRST_SCOPE: transactions.configure(state.view, first)}
            for scope, seen in every.having(records.CONFIG).items():
                config = replace(
                    seen.required(records.CONFIG, records.Config), **{field: getattr(first, field)}
                )
                config = replace(config, bound_keys=first.bound_keys)
                if field == "holders":
                    check_seated(config.settings, len(config.holders))
                changes.setdefault(scope, transactions.configure(seen, config))
            return every.as_one(changes), answer(first)

        return json_answer(await make_shared_change(request, make, *subjects, across=across))

    async def _require_memory(self, is_shared: bool, **changes: object) -> None:
        tracker = self._aggregator.tracker
        seen = await tracker.ledger.read(under(records.MEMBER))
        tracker.budget.require_room(
            seen.decoded_under(records.MEMBER, records.Member).values(), changes, is_shared
        )

    async def _every_model(
        self, request: web.Request, state: Bare, key: str | Span
    ) -> every_model.EveryModel:
        if authenticate(state, bearer(request)).models:
            raise Refusal(Reason.FORBIDDEN, "this concerns every model, and the token is only for some")
        if model_ids.scope_of(state.view.model):
            raise LayerfoldError("this concerns every model, so name none")
        return await every_model.read(self._aggregator.tracker.ledger, key)

    async def pause_all(self, request: web.Request) -> web.Response:
        def change(state: Bare) -> records.Config:
            return replace(state.view.config, paused=True)

        async def changed_since(mark: int) -> list[Ledger]:
            every = await every_model.read(ledger := self._aggregator.tracker.ledger, records.CONFIG)
            changed = (scope for scope, seen in every.seen.items() if seen.revision_of(records.CONFIG) > mark)
            return [scopes.ledger_of(ledger, scope) for scope in changed if scope]

        answer, across = {"paused": True}, Across("pause", PAUSE, changed_since)
        return await self._share(
            request, change, "paused", lambda _: answer, PAUSE, PAUSE_OF_ALL, across=across
        )

    async def pause(self, request: web.Request) -> web.Response:
        paused = request.path.endswith("/pause")

        def change(state: State) -> records.Config:
            config = state.view.config
            if paused:
                return replace(config, paused=True)
            if loss := across_models.unpaid(config, state.book.number):
                why = lost_rounds.advice_in(config, loss)
                raise Unavailable(why) if loss.settlement else LayerfoldError(why)
            if config.privacy_choice == "fresh" and state.view.is_ended:
                raise Unavailable(f"round {state.book.number} is ending, since it opened under other terms")
            return choice.resumed(config)

        async def of_the_first(mark: int) -> list[Ledger]:
            seen = await self._aggregator.tracker.ledger.read(records.CONFIG)
            return [request.app[HOST].first.tracker.ledger] * (seen.revision_of(records.CONFIG) > mark)

        across = Across("pause" if paused else "resume", PAUSE_OF_ALL, of_the_first)
        return await self._configure(request, change, lambda _: {"paused": paused}, PAUSE, across=across)

    async def end_round(self, request: web.Request) -> web.Response:
        """The round is named, so a request that is sent again cannot end the next one."""
        number = whole_number(request.match_info["number"], "a round")

        def change(state: State) -> records.Config:
            config = state.view.config
            if number > state.book.number:
                raise LayerfoldError(f"round {number} has not opened: the open one is {state.book.number}")
            if number < state.book.number:
                return config
            lost_rounds.require_that_round_may_end(config.loss, config.settings.budget)
            return replace(config, ended_round=number)

        return await self._configure(request, change, lambda _: {"round": number})

    async def hurry_round(self, request: web.Request) -> web.Response:
        """Close the open round early if that would apply every update, and else change nothing."""
        number = whole_number(request.match_info["number"], "a round")

        def change(state: State) -> records.Config:
            view, book = state
            is_open = (book.number, view.round.phase) == (number, "open") and not view.config.loss
            return replace(view.config, hurried_round=number) if is_open and book.applies_all else view.config

        def answer(config: records.Config) -> object:
            return config.hurried_round == number

        return await self._configure(request, change, answer)

    async def _require_receipts_kept(self, state: State, config: records.Config) -> None:
        """This asks the ledger, since only a bookkeeper's view has every aggregator's commits."""
        view, book = state
        before, after = (across_models.overruns(book.base, view.round, one) for one in (view.config, config))
        if across_models.unpaid(config, book.number) or before or not after or view.round.is_dropped:
            return
        if view.round.phase == "sealed":
            raise LayerfoldError(
                f"not changed. Round {book.number} is sealed, and can no longer be withheld. "
                "Once it is published, try again, with its cost included in privacy.spent_at_least. "
                "`layerfold pause` keeps the next round from inviting phones"
            )
        seen = await self._aggregator.tracker.ledger.read(under(records.SEQUENCE))
        if seen.decoded_under(records.SEQUENCE, int):
            raise LayerfoldError(
                f"not changed. Round {book.number} has acknowledged updates, and would no longer fit the "
                "budget. Set a higher privacy.epsilon in the same command. Or run `layerfold pause` and "
                "`layerfold end-round`, which may release them, and then try again, with that round's cost "
                "included in privacy.spent_at_least"
            )

    async def settings(self, request: web.Request) -> web.Response:
        changes = await changes_in(request)

        def change(state: State) -> records.Config:
            settings = patched(state.view.config.settings, changes)
            if not state.view.config.settings.budget:
                settings = worth.with_delta(settings, changes)
            check_reachable(settings)
            check_seated(settings, len(state.view.config.holders))
            check_update_limits(state.book.base.layout, settings.max_layers)
            config, base = state.view.config, state.book.base
            is_new = _may_waste_budget(config.settings, settings) or choice.is_awaited(config)
            is_public = state.view.is_public
            if is_new and is_public and (why := worth.refusal(settings, base.privacy, base.layout)):
                raise LayerfoldError(f"not changed. {why}")
            declared_rho = across_models.declared(state.view.round, config)
            config = replace(config, settings=settings, declared_rho=declared_rho)
            return choice.after_change(config, state.view.round, base, "privacy" in changes)

        return await self._configure(request, change, lambda config: config.settings, *changes)

    async def retention(self, request: web.Request) -> web.Response:
        changes = await changes_in(request)

        def change(state: State) -> records.Config:
            config = state.view.config
            return retention.given(config, patched(config.retention, changes), changes)

        return await self._configure(request, change, lambda config: config.retention, "retention")

    async def room(self, request: web.Request) -> web.Response:
        """`init` and `kit` write to storage themselves, so they must ask."""
        await caller(request, "operator")
        kit_bytes = whole_number(request.query.get("kit_bytes", "0"), "kit_bytes")
        return json_answer({"lack": self._aggregator.tracker.budget.lack(_every_member(request), kit_bytes)})

    async def room_left(self, request: web.Request) -> web.Response:
        await bare_caller(request, "operator")
        await request.app[HOST].budget_for_every_model()
        return json_answer(self._aggregator.tracker.budget.room(_every_member(request)))

    async def makers(self, request: web.Request) -> web.Response:
        state, _ = await bare_caller(request, "operator", "scorer", "viewer")
        return json_answer({maker: sorted(keys) for maker, keys in state.view.config.makers.items()})

    async def add_key(self, request: web.Request) -> web.Response:
        maker, public = request.match_info["maker"], request.match_info["key"]
        with_key = with_only_key if request.path.split("/")[-2] == "only-key" else with_maker_key

        def change(state: Bare) -> records.Config:
            return with_key(state.view.config, maker, public, state.view.secrets.keyring)

        def answer(_: records.Config) -> object:
            return {"maker": maker, "key_id": tokens.key_id(public)}

        return await self._share(request, change, "makers", answer, f"maker {maker}")

    async def revoke_key(self, request: web.Request) -> web.Response:
        maker, key_id = request.match_info["maker"], request.match_info["key"]

        def change(state: Bare) -> records.Config:
            return without_maker_key(state.view.config, maker, key_id)

        answer = {"maker": maker, "key_id": key_id}
        return await self._share(request, change, "makers", lambda _: answer, f"maker {maker}")

    async def seat_holder(self, request: web.Request) -> web.Response:
        name, seat = request.match_info["name"], await json_body(request, Seat)

        def change(state: Bare) -> records.Config:
            require_safe(check_name("a holder", name), seat.url, self._aggregator.settings.cluster_tls)
            seats = state.view.config.holders | {name: seat}
            if len(seats) > MOST_HOLDERS:
                raise LayerfoldError(f"there can be at most {MOST_HOLDERS} key holders")
            for other, taken in seats.items():
                if other != name and set(taken.keys) & set(seat.keys):
                    raise LayerfoldError(f"that key is {other}'s, and no holder may act as another")
            return replace(state.view.config, holders=seats)

        return await self._share(request, change, "holders", lambda config: config.holders, f"holder {name}")

    async def unseat_holder(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]

        def change(state: Bare) -> records.Config:
            seats = dict(state.view.config.holders)
            if not seats.pop(name, None):
                raise Refusal(Reason.NOT_FOUND, f"no key holder is named {name!r:.80}")
            return replace(state.view.config, holders=seats)

        return await self._share(request, change, "holders", lambda config: config.holders, f"holder {name}")

    async def forget(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]

        async def make(state: Bare) -> tuple[Transaction, object]:
            every, changes = await self._every_model(request, state, under(records.ABSENT)), {}
            for scope, seen in every.seen.items():
                known = seen.decoded_under(records.ABSENT, Absence)
                if gone := [key for key, absence in known.items() if absence.name == name]:
                    changes[scope] = transactions.forget(gone)
            if not changes:
                raise LayerfoldError(f"no aggregator named {name!r:.80} has gone: see `layerfold status`")
            while not every_model.fits(every.as_one(changes)):  # Many had that name. These are only notes.
                await self._aggregator.tracker.ledger.write(every.as_one(dict([changes.popitem()])))
            return every.as_one(changes), {"forgotten": name}

        return json_answer(await make_shared_change(request, make, f"aggregator {name}"))

    async def evaluation(self, request: web.Request) -> web.Response:
        evaluation = await json_body(request, Evaluation)

        async def make(state: State) -> tuple[Transaction, None]:
            listed = await self._aggregator.archive.listed(evaluation.version)
            watch = await evaluations.watch_after(self._aggregator.tracker.ledger, state.view, evaluation)
            return transactions.score(listed, evaluation, watch), None

        await make_change(request, make, str(evaluation.version), kind=records.SCORINGS)
        return json_answer(evaluation)
