"""The operators' routes that ship, keep and revert versions. Sending one twice changes nothing more."""

import math
import re
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Annotated, Any

from aiohttp import web
from msgspec import UNSET, Meta, Struct, json
from msgspec.structs import replace

from layerfold.aggregator.closing import retention
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import HOST, caller, json_answer, json_body
from layerfold.aggregator.http.changes import changes_in, make_change, patched
from layerfold.aggregator.reports.score_reports import ScoreReports
from layerfold.aggregator.state.reads import State
from layerfold.errors import LayerfoldError
from layerfold.migrations import old_verdicts
from layerfold.privacy import across_models, lost_rounds, worth
from layerfold.protocol import foreign_verdicts, names, records
from layerfold.protocol.messages import Manifest, Origin, Release, VersionRef
from layerfold.protocol.operator import Deletions, Reverted
from layerfold.protocol.reasons import Reason, Refusal, whole_number
from layerfold.protocol.recipe import Precision, ReleasePrecision
from layerfold.protocol.scores import GUEST, Comparison
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.shipping import Action, Audience, Shipping
from layerfold.protocol.weights import decode_manifest, identities, require_alike, signing_key
from layerfold.storage import paging, transactions, verdicts
from layerfold.storage.interfaces import Transaction
from layerfold.support.clock import now_s

_QUORUMS_ASKED, _LEAST_PHONES, _PRIVATE_PHONES = 3, 60, 500
"""For a comparison. Some of those who are asked vanish, and some have no held-out text."""
_IDENTITY = re.compile(r"[0-9a-f]{64}")


class _Release(Audience, frozen=True, kw_only=True):
    version: int
    precision: ReleasePrecision = "average"


class _Follows(Struct, forbid_unknown_fields=True):
    number: int
    """The release that the operator looked at. Without it, a retry would roll back twice."""


_REVERTS_SHOWN = 6


class _Revert(Struct, forbid_unknown_fields=True):
    version: int
    id: Annotated[str, Meta(min_length=1, max_length=64)]
    copy: str = ""
    """The manifest that `copies.lend` stored, if the version is another model's."""
    without_privacy: bool = False


class _Compare(Struct, forbid_unknown_fields=True):
    candidate: int
    against: int
    phones: Annotated[int, Meta(ge=2, le=10_000_000)] | None = None
    precision: Precision | None = None
    copy: str = ""
    """The manifest of a guest, whose number is one of the two."""


def _precisions(asked: _Compare, shipping: Shipping, guest: int | None) -> tuple[Precision, Precision]:
    """Unless told otherwise, a side that ships is as phones get it, and any other is like its rival."""
    shipped = {
        ref.version: shipping.precision_of(ref.version) for ref in shipping.shipped() if ref.version != guest
    }
    own = shipped.get(asked.candidate) or shipped.get(asked.against) or "average"
    rivals = shipped.get(asked.against, own)
    is_release = shipping.target and shipping.target.version == asked.against != guest
    if is_release and asked.precision in ("average", "int8"):
        return asked.precision, rivals
    return asked.precision or own, asked.precision or rivals


def _phones(asked: _Compare, settings: RoundSettings) -> int:
    if asked.candidate == asked.against:
        raise LayerfoldError(f"both versions are {asked.candidate}: name two")
    if settings.budget and not settings.budget.scores_share:
        raise LayerfoldError("the privacy budget keeps nothing for scores: set privacy.scores_share")
    usual = max(_QUORUMS_ASKED * settings.quorum, _PRIVATE_PHONES if settings.budget else _LEAST_PHONES)
    if (phones := asked.phones or usual) < settings.quorum:
        raise LayerfoldError(f"scores of fewer than Q = {settings.quorum:,} phones are never shown")
    return phones


def _as_guest(state: State, version: int, name: str, data: bytes) -> VersionRef:
    return VersionRef(version, name, signing_key(state.view.secrets).sign(data).hex(), GUEST)


def _is_done(shipping: Shipping, action: Action, after: int) -> bool:
    if shipping.number == after:
        return False
    if any((change.number, change.action) == (after + 1, action) for change in shipping.history):
        return True
    raise Refusal(Reason.CONFLICT, f"the release is now number {shipping.number}, not {after}: look again")


class Keeper:
    """A version that is asked for here must still have its weights when the change lands."""

    def __init__(self, aggregator: Aggregator) -> None:
        self._archive, self._blobs = aggregator.archive, aggregator.tracker.blobs
        self.guards = transactions.Guards()

    async def __call__(self, version: int, is_8_bit: bool = False) -> VersionRef:
        return (await self._entry(version, is_8_bit)).ref

    async def to_ship(self, version: int, is_8_bit: bool = False) -> VersionRef:
        """With the runnable model that it has now. One that is added later reaches no phone unasked."""
        return (await self._entry(version, is_8_bit)).to_ship

    async def _entry(self, version: int, is_8_bit: bool) -> records.VersionEntry:
        entry, kept = await self._archive.kept(version)
        self.guards.update(kept)
        if is_8_bit:
            manifest = decode_manifest(await self._blobs.get(entry.ref.manifest))
            if not any(one.int8 for one in manifest.layers):
                raise LayerfoldError(f"version {version} is from before the upgrade, and has no 8-bit files")
        return entry

    async def rolled_back(self, shipping: Shipping, date_s: float) -> Shipping:
        version = shipping.rollback_version()
        return shipping.roll_back(None if version is None else await self.to_ship(version), date_s)


class VersionRoutes:
    def __init__(self, aggregator: Aggregator) -> None:
        self._archive, self._ledger = aggregator.archive, aggregator.tracker.ledger
        self._admission, self._scores = aggregator.admission, ScoreReports(aggregator.tracker)
        self._aggregator = aggregator

    async def _ship(
        self,
        request: web.Request,
        change: Callable[[State, Shipping, Keeper], Awaitable[Shipping]],
        *subjects: str,
        answer: Callable[[Shipping], object] = lambda after: after,
    ) -> web.Response:
        async def make(state: State) -> tuple[Transaction, object]:
            view, keep = state.view, Keeper(self._aggregator)
            before = replace(view.shipping, number=max(view.shipping.number, view.config.release_floor))
            after = await change(state, before, keep)
            return transactions.release(view, keep.guards, after), answer(after)

        return json_answer(await make_change(request, make, *subjects))

    async def shipping(self, request: web.Request) -> web.Response:
        state, _ = await caller(request, "operator", "scorer", "viewer")
        return json_answer(state.view.shipping)

    async def release(self, request: web.Request) -> web.Response:
        asked = await json_body(request, _Release)
        audience = Audience(tuple(sorted(set(asked.makers))), asked.share)

        async def change(state: State, shipping: Shipping, keep: Keeper) -> Shipping:
            if lost_rounds.holds_the_round(state.view.config.loss):
                raise LayerfoldError(
                    "makers cannot repeat a hold that the rescue lost until `layerfold resume`"
                )
            known = state.view.config.makers
            if unknown := [maker for maker in audience.makers if maker not in known]:
                raise LayerfoldError(f"there is no maker {unknown[0]!r:.80}. There are: {', '.join(known)}")
            is_8_bit = asked.precision == "int8"
            ref = await keep.to_ship(asked.version, is_8_bit)
            return shipping.release(ref, audience, time.time(), is_8_bit)

        return await self._ship(
            request, change, "release", answer=lambda after: Release(after.number, after.shipped()[-1])
        )

    async def promote(self, request: web.Request) -> web.Response:
        number = (await json_body(request, _Follows)).number

        async def change(state: State, shipping: Shipping, keep: Keeper) -> Shipping:
            is_done = _is_done(state.view.shipping, "promote", number)
            return shipping if is_done else shipping.promote(time.time())

        return await self._ship(request, change, "release")

    async def roll_back(self, request: web.Request) -> web.Response:
        number = (await json_body(request, _Follows)).number

        async def change(state: State, shipping: Shipping, keep: Keeper) -> Shipping:
            is_done = _is_done(state.view.shipping, "rollback", number)
            return shipping if is_done else await keep.rolled_back(shipping, time.time())

        return await self._ship(request, change, "release")

    async def pin(self, request: web.Request) -> web.Response:
        version, is_pin = whole_number(request.match_info["version"], "a version"), request.method == "PUT"

        async def change(state: State, shipping: Shipping, keep: Keeper) -> Shipping:
            if is_pin:
                await keep(version)
            return shipping.pinned(version, is_pin)

        return await self._ship(request, change, f"pin {version}", *(() if is_pin else ["retention"]))

    async def revert(self, request: web.Request) -> web.Response:
        asked = await json_body(request, _Revert)

        async def make(state: State) -> tuple[Transaction | None, object]:
            view, last = state.view, state.view.config.revert
            if last and (last.id == asked.id or last.round == view.round.number):
                copy = "" if last.target.model == view.model else last.target.manifest
                if (last.target.version, copy) != (asked.version, asked.copy):
                    raise Refusal(
                        Reason.CONFLICT,
                        f"round {last.round} already reverts to version {last.target.version}, "
                        "so this changed nothing: wait for its end",
                    )
                return None, {"version": last.round, "reverted_to": asked.version}
            lost_rounds.require_that_round_may_end(view.config.loss, view.config.settings.budget)
            keep, noted = Keeper(self._aggregator), Reverted(view.round.number, asked.version, time.time())
            if asked.copy:
                target = await self._adopted(state, asked)
                noted = replace(noted, taken_from=Origin(target.model, target.version))
            else:
                target = await keep(asked.version)
            shown = (*(last.last if last else ()), noted)
            wanted = records.Revert(asked.id, view.round.number, target, shown[-_REVERTS_SHOWN:])
            answer = {"version": wanted.round, "reverted_to": asked.version}
            return transactions.revert(view, keep.guards, view.config, wanted), answer

        return json_answer(await make_change(request, make, "revert"))

    async def _copy(self, name: str, rounds: range) -> tuple[Manifest, bytes]:
        """Its files last until the round that they are named for is published."""
        parsed = names.parse(name)
        if not (isinstance(parsed, names.VersionFileName) and parsed.kind == "manifest"):
            raise LayerfoldError(f"{name!r:.100} is not the name of a manifest")
        if parsed.version not in rounds:
            raise Refusal(Reason.CONFLICT, records.COPY_IS_LATE)
        return decode_manifest(data := bytes(await self._aggregator.tracker.blobs.get(name))), data

    async def _adopted(self, state: State, asked: _Revert) -> VersionRef:
        view, book = state
        copy, _ = await self._copy(asked.copy, range(book.number, book.number + 1))
        require_alike(book.base, copy)
        if copy.model == GUEST or copy.version != asked.version:
            raise LayerfoldError(f"that is not a copy of another model's version {asked.version}")
        budgets = book.settings.budget, view.config.settings.budget
        is_spared = view.round.phase != "sealed" and book.least_phones and not book.scheme.is_out_of_turns
        owed = None if is_spared else book.settings.budget, across_models.declared(view.round, view.config)
        across_models.require_paid(view.config, book.number)
        across_models.require_affordable(book.base, copy, budgets, asked.without_privacy, *owed)
        accounts = book.base.privacy, across_models.adopting(book.base, copy).privacy
        before, after = (worth.refusal(view.config.settings, spent, book.base.layout) for spent in accounts)
        if view.config.is_public and after and not before:
            raise LayerfoldError(f"not adopted, since those weights leave too little of the budget. {after}")
        return VersionRef(copy.version, asked.copy, "", copy.model or "")

    async def _comparison(
        self, state: State, asked: _Compare, number: int, settings: RoundSettings, keep: Keeper
    ) -> Comparison:
        """For that round."""
        sides, refs, copy = (asked.candidate, asked.against), dict[int, VersionRef](), None
        if asked.copy:
            copy, data = await self._copy(asked.copy, range(number, sys.maxsize))
            if copy.model != GUEST or copy.version not in sides:
                raise LayerfoldError("that is not the manifest of a guest with one of those two numbers")
            refs[copy.version] = _as_guest(state, copy.version, asked.copy, data)
        precisions = _precisions(asked, state.view.shipping, copy.version if copy else None)
        for side, precision in zip(sides, precisions, strict=True):
            refs[side] = refs.get(side) or await keep(side, precision == "int8")
        made = Comparison(number, refs[sides[0]], refs[sides[1]], _phones(asked, settings), precisions[0])
        made = replace(made, judge_by=state.view.config.settings.judge_by)
        if copy:
            own, *aliases = identities(copy)
            made = replace(
                made, guest=copy.taken_from or None, guest_weights=own, guest_aliases=tuple(aliases)
            )
        if precisions[0] == precisions[1]:
            return made
        stand_in = await self._without_8_bits(state, refs[sides[precisions.index("average")]], number)
        return replace(made, against_precision=precisions[1], stand_in=stand_in)

    async def _without_8_bits(self, state: State, ref: VersionRef, number: int) -> VersionRef:
        """It lasts until that round is published. It names no round, so no rescue takes it for a version."""
        blobs = self._aggregator.tracker.blobs
        whole = decode_manifest(await blobs.get(ref.manifest))
        layers = tuple(replace(layer, int8=UNSET) for layer in whole.layers)
        data = json.encode(replace(whole, model=GUEST, layers=layers, previous=None, round=None))
        name = names.version_file(number, "manifest", data).name
        await blobs.put({name: data}, state.view.storage)
        return _as_guest(state, ref.version, name, data)

    async def compare(self, request: web.Request) -> web.Response:
        """In the open round if it has invited nobody yet, or else in the next."""
        asked = await json_body(request, _Compare)

        async def make(state: State) -> tuple[Transaction | None, Comparison]:
            view, book = state
            if book.is_spent:
                raise LayerfoldError(
                    "the privacy budget is spent, so no phone can score: raise privacy.epsilon"
                )
            is_late = bool(book.counted or self._admission.invited(view, book, now_s()))
            is_late |= view.round.phase != "open" or book.scheme.has_terms
            settings = view.config.settings if is_late else book.settings
            keep, number = Keeper(self._aggregator), book.number + is_late
            wanted = await self._comparison(state, asked, number, settings, keep)
            if (waiting := view.config.comparison) and waiting.round >= book.number:
                has_begun = waiting.round < number
                if not wanted.repeats(waiting) or (has_begun and waiting.phones != wanted.phones):
                    raise Refusal(
                        Reason.CONFLICT, f"round {waiting.round} has a comparison: wait for its end"
                    )
                if has_begun:
                    return None, waiting
            guards, last, entry = keep.guards, view.config.comparison, None
            if last and last.round < book.number + is_late:
                entry, guard = await self._archive.entry(last.filed_under)
                entry, guards = entry and await self._scores.filed(state, entry, last), guard | guards
            return transactions.compare(view, guards, replace(view.config, comparison=wanted), entry), wanted

        return json_answer(await make_change(request, make, "comparison"))

    async def comparisons(self, request: web.Request) -> web.Response:
        state, who = await caller(request, "operator", "scorer", "viewer")
        version = whole_number(request.match_info["version"], "a version")
        entries = await paging.version_entries(self._ledger)
        if any(entry.first_version is None for entry in entries.values()):  # The leader may not have yet.
            await old_verdicts.file_all(self._ledger, self._aggregator.tracker.blobs)
            entries = await paging.version_entries(self._ledger)
        found, host = await self._scores.comparisons(state, entries, version), request.app[HOST]
        if entry := entries.get(version):
            await verdicts.catch_up_all(host.first.tracker.ledger, host.blobs)
            own = await self._scores.weights(entry.ref)
            aliases = _IDENTITY.findall(request.query.get("aliases", ""))[: records.MOST_MODELS]
            own = own._replace(identities=(*own.identities, *aliases))
            if judged := [one for its in own.identities for one in await verdicts.against(self._ledger, its)]:
                release = await self._scores.weights(ref) if (ref := state.view.shipping.target) else None
                found = [*found, *foreign_verdicts.harm(judged, own, release, found, who.may_use)]
        return json_answer(found)

    async def deletions(self, request: web.Request) -> web.Response:
        """What would go under a change to the retention, or without the pin in `?unpin=`. Changes nothing."""
        state, _ = await caller(request, "operator")
        changes: dict[str, Any] = await changes_in(request)
        shipping = state.view.shipping
        if "unpin" in request.query:
            shipping = shipping.pinned(whole_number(request.query["unpin"], "unpin"), False)
        entries = await paging.version_entries(self._ledger)
        old = state.view.config
        config = retention.given(old, patched(old.retention, changes), changes)
        # The leader may have served this round for longer than this server knows. The date bounds that.
        at_s = math.inf if config.retention.receipt_days < old.retention.receipt_days else now_s()
        after = retention.due(entries, state, config, shipping.protected(), time.time(), at_s)
        versions = sum(entries[version].has_weights > entry.has_weights for version, entry in after.items())
        rounds = sum(entries[version].has_receipts > entry.has_receipts for version, entry in after.items())
        kept = sum(entry.has_weights for entry in entries.values()) - versions
        return json_answer(Deletions(versions, kept, rounds))
