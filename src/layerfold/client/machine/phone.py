"""The calls that a phone makes in a round."""

import contextlib
import hashlib
import math
from collections.abc import Awaitable, Callable, Collection, Mapping
from functools import partial
from typing import Any, NamedTuple

from msgspec import UNSET
from numpy.typing import NDArray

from layerfold.client import spending
from layerfold.client.body import Body, Piece
from layerfold.client.machine import fetching, upload
from layerfold.client.machine.asking import Aggregators
from layerfold.client.machine.seen import Marks, Seen, name_in, require_among
from layerfold.client.machine.trust import Anchor
from layerfold.client.machine.world import Store
from layerfold.client.masking import Masking, bound, fingerprint, turn_in
from layerfold.client.retry import Setback
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.masks import terms
from layerfold.models.tensor_files import decode as decode_tensors
from layerfold.protocol import model_ids, names, tickets, weights
from layerfold.protocol.layout import Layout
from layerfold.protocol.masking import TERMS_FORMAT
from layerfold.protocol.messages import (
    CheckIn,
    ComeBack,
    DeletedModel,
    FileRef,
    Invitation,
    Manifest,
    Precision,
    Profile,
    Receipt,
    Release,
    ServerInfo,
    TurnReport,
    VersionRef,
)
from layerfold.protocol.privacy import Bound
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.scores import BASE, Score
from layerfold.protocol.update import encode_update, for_private_round
from layerfold.protocol.weights import Floats, decode_manifest

_LONGEST_MANIFEST_BYTES = 64 << 20
_FILES_AT_ONCE = 4
_MANIFESTS_KEPT = 4
"""A base, a release and two compared versions."""
_TIMES_ASKED_AGAIN = 2
_NO_DIGEST = "0" * 32
_LONGEST_WAIT_S = 8 * 86_400
"""Longer than any server asks for. The phone's date may have been wrong when it was told."""
_UNOFFERED_WAIT_S = 900
"""The most for a model that the last check-in left out, since a long wait may be another model's rest."""

Models = Collection[str] | Mapping[str, Profile]
"""Names, or names with a profile for each."""


class NotPrivate(LayerfoldError):
    """The round's privacy is below the app's. Nothing was sent. Check in again at `next_check_in_at`."""


class Model(NamedTuple):
    manifest: Manifest
    tensors: dict[str, NDArray[Any]]
    """Every tensor, tied names included. Those of layers are float32, whichever file was fetched."""
    assets: dict[str, bytes]


def wait_s(answer: Invitation | ComeBack, draw: Callable[[], float]) -> float:
    """How long after this answer the phone should check in again."""
    if isinstance(answer, Invitation):
        return answer.next_check_in_s
    return answer.after_s + (answer.before_s - answer.after_s) * draw()


class Phone:
    def __init__(
        self,
        servers: Aggregators,
        anchor: Anchor,
        cache: Store | None,
        token: str,
        required: Bound | None,
        use_cdn: bool,
    ) -> None:
        self._servers, self._world, self._anchor, self._cache = servers, servers.world, anchor, cache
        self.token, self._required, self._use_cdn = token, required, use_cdn
        self._seen = Seen()
        self._files_sources: dict[str, fetching.Source] = {}
        """By the model's id, as are releases, profiles, deadlines and masked bodies."""
        self._invited_source: tuple[Invitation | None, fetching.Source] = None, fetching.SERVERS_OWN
        self._next_check_in_at = 0.0
        self.last_turn: TurnReport | None = None
        """Goes with each check-in, until one is invited."""
        self._manifests: dict[VersionRef, Manifest] = {}
        self._compared: dict[VersionRef, str] = {}
        """The model that invited the phone to compare it, which serves its files."""
        self._released: dict[str, dict[VersionRef, Precision]] = {}
        self._profiles: dict[str, Profile] = {}
        self._deadlines: dict[str, tuple[str, float, float]] = {}
        """The last invitation's ticket, and when its round is due to close, by each of `_clocks`."""
        self.masking: Masking | None = None
        self._terms: dict[str, terms.Round] = {}
        self._masked: dict[str, dict[str, bytes]] = {}
        """The last masked body, by a hash of what went into it. Masking again would give other bytes."""

    @property
    def token(self) -> str:
        return self._token

    @token.setter
    def token(self, token: str) -> None:
        self._token = token.strip()

    @property
    def next_check_in_at(self) -> float:
        """The Unix time at which the phone is wanted next, often hours away. Save it too."""
        back_s = max(0, self._seen.checked_in_at - (now := self._world.unix_s()))
        self._seen.checked_in_at -= back_s
        self._next_check_in_at = min(max(0.0, self._next_check_in_at - back_s), now + _LONGEST_WAIT_S)
        return self._next_check_in_at

    @next_check_in_at.setter
    def next_check_in_at(self, unix_s: float) -> None:
        self._next_check_in_at = unix_s

    @property
    def keyring(self) -> str | None:
        """The newest that `root_key` has signed, as text to save."""
        return self._anchor.saved

    @property
    def seen_version(self) -> int:
        """This and `seen_release` are of the first model."""
        return self._seen.of("").version

    @seen_version.setter
    def seen_version(self, version: int) -> None:
        self._seen.marks[""] = Marks(version, self.seen_release)

    @property
    def seen_release(self) -> int:
        return self._seen.of("").release

    @seen_release.setter
    def seen_release(self, release: int) -> None:
        self._seen.marks[""] = Marks(self.seen_version, release)

    @property
    def seen_models(self) -> str:
        """Every model's highest version and release, and its part of `max_epsilon`, as text to save."""
        self._move_to(self._anchor.cluster)
        return self._seen.text

    def _move_to(self, cluster: str) -> None:
        if self._seen.move_to(cluster):
            self._next_check_in_at = 0.0

    async def _follow_the_cluster(self) -> None:
        """Under a pinned key nothing signs the cluster's id, so only a new key lets a server name another."""
        if self._seen.cluster:
            await self._anchor.learn_cluster()
        self._move_to(self._anchor.cluster)
        if self._required and (key := self._anchor.pinned_key) not in ("", self._seen.pinned_key):
            self._move_to(await self._anchor.stated_cluster())
            self._seen.pinned_key = key

    def _offers(self, models: Models) -> dict[str, Profile | None]:
        names = [models] if isinstance(models, str) else models
        own = models if isinstance(models, Mapping) else {}
        offers = {name_in(name): own.get(name) for name in names if name}
        if len(offers) > model_ids.MOST_OFFERED:
            raise LayerfoldError(f"a phone may offer up to {model_ids.MOST_OFFERED} models")
        return offers

    async def check_in(self, profile: Profile, models: Models = ()) -> Invitation | ComeBack:
        """Offer these models, or else the first. An invitation's `model` is the one that wants the phone.

        `models` has names, or maps them to profiles. It sends any `TurnReport` in `client.last_turn`, and
        sets `client.next_check_in_at` to the Unix time for the next call.
        """
        self._anchor.require_key()
        offers = self._offers(models)
        await self._follow_the_cluster()
        # They give way for one try, however it ends.
        too_dear, self._seen.too_dear = self._seen.too_dear, []
        first = {name: own for name, own in offers.items() if name not in too_dear}
        if first and first != offers:
            with contextlib.suppress(Refusal):  # The cluster may lack them all.
                return await self._check_in(profile, models, first, too_dear)
        return await self._check_in(profile, models, offers, too_dear)

    async def _check_in(
        self, profile: Profile, models: Models, own: Mapping[str, Profile | None], too_dear: list[str]
    ) -> Invitation | ComeBack:
        async def check(got: Invitation | ComeBack) -> None:
            if isinstance(got, Invitation):
                ticket = tickets.peek(got.ticket)
                if {got.round, ticket.round if ticket else got.round} != {got.base.version + 1}:
                    raise LayerfoldError(f"the invitation is not for the round after {got.base.version}")
                require_among(got.base.model, *offered)
                inviters.append(got.model)
                require_among(got.base.model, *([models] if isinstance(models, str) else models))
                if ticket and ticket.scope != model_ids.scope_of(got.base.model):
                    raise LayerfoldError("the invitation's ticket is for another model")
                arrived_at = self._clocks()
                self._servers.begin_turn()
                await self._check_newest(got)
                self._note_invitation(got, arrived_at)

        offers, offered = tuple(self._seen.offer(*offer) for offer in own.items()), list(own)
        inviters: list[str] = []
        seen_version = 0 if offers else self.seen_version
        request = CheckIn(
            profile,
            seen_version,
            self.masking is not None,
            self.last_turn,
            offers or UNSET,
            TERMS_FORMAT if self.masking else UNSET,
            lacks_account=bool(self._required and not self._seen.has_account) or UNSET,
            homes=self._seen.homes if self._servers.failover().start_at(self._seen.homes) else UNSET,
        )
        try:
            answer: Invitation | ComeBack = await self._servers.call(
                "/v1/check-in", Invitation | ComeBack, self.token, request, check, self._anchor.check_refuser
            )
        except LayerfoldError:
            self._seen.homes = ()
            if inviters:
                self._seen.give_way(inviters[-1], too_dear)
            raise
        if isinstance(answer, Invitation):
            self._profiles[answer.base.model], self.last_turn = own.get(answer.model) or profile, None
        self._seen.checked_in_at = self._world.unix_s()
        self.next_check_in_at = self._seen.checked_in_at + wait_s(answer, self._world.draw)
        self._seen.homes = answer.homes or ()
        self._seen.offered = offered or [model_ids.name_of(self._seen.first_id)]
        await self._settle_unused(answer)
        if isinstance(answer, Invitation):
            try:
                answer = await self._accept(answer)
            except LayerfoldError:
                self._seen.give_way(inviters[-1], too_dear)
                raise
        return answer

    async def _settle_unused(self, answer: Invitation | ComeBack) -> None:
        """Another client may have used an invitation, so only the servers can free what was set aside."""
        now = tickets.peek(answer.ticket) if isinstance(answer, Invitation) else None
        for model, own in list(self._seen.unused.items()):
            for ticket in list(own.tickets):
                seat = tickets.peek(ticket)
                if seat and now and (seat.scope, seat.round) == (now.scope, now.round):
                    continue
                if (rho := await self._most_spent_under(ticket)) is not None:
                    await self._world.aside(spending.settle, self._seen, model, ticket, rho)

    async def _most_spent_under(self, ticket: str) -> float | None:
        """None while it can still be used, or no server can say."""
        try:
            try:
                await upload.find(self._servers, self._anchor, ticket, _NO_DIGEST, patience_s=0)
            except Refusal as refusal:
                seat = tickets.peek(ticket)
                if not (refusal.reason is Reason.NO_LONGER_KNOWN and seat and seat.scope):
                    return 0.0 if refusal.reason is Reason.STALE else math.inf
                return max(0.0, gone.rho) if (gone := await self._deleted(seat.scope)) else math.inf
        except Unavailable:
            return None
        except LayerfoldError:
            return math.inf
        return None

    async def _deleted(self, scope: str) -> DeletedModel | None:
        """None for a model that a restore has forgotten, along with what it spent."""
        try:
            gone: DeletedModel = await self._servers.call(f"/v1/deleted/{scope}", DeletedModel)
        except Refusal:
            return None
        return gone

    async def _account(self, invitation: Invitation) -> spending.Account:
        cluster = await self._anchor.stated_cluster()
        return spending.Account(self.masking, self._seen, invitation.base.model, cluster)

    async def _update_the_account(self, invitation: Invitation) -> None:
        account = await self._account(invitation)
        await self._world.aside(account.recall, self._counted_in(invitation))
        self._seen.has_account = True
        for other in await self._world.aside(account.namesakes):
            if await self._deleted(model_ids.scope_of(other)):
                await self._world.aside(account.take_over, [other])

    async def _accept(self, answer: Invitation) -> Invitation | ComeBack:
        if self._required and answer.budget:
            await self._update_the_account(answer)
        await self._require_privacy(answer, is_fresh=True)
        if not self._needs_masks(answer):
            return answer
        try:
            await self._require_a_turn(answer, round := await self.terms(answer), takes_it=False)
            return bound(answer, round)
        except Refusal as refusal:
            if refusal.reason is not Reason.NOT_FOUND:
                raise
            return ComeBack("round_closing", answer.next_check_in_s, answer.next_check_in_s)

    def _counted_in(self, invitation: Invitation) -> dict[str, Bound]:
        """The models that have counted the phone. The maker's word, in the token, stands above a server's."""
        try:
            return {**(invitation.counted_in or {}), **spending.counted_in(self.token)}
        except (ValueError, LayerfoldError) as error:
            raise NotPrivate(f"the token's claims cannot be read: {error}") from None

    async def _require_a_turn(self, invitation: Invitation, round: terms.Round, takes_it: bool) -> None:
        if (most := self._required) and not await self._world.aside(
            (await self._account(invitation)).affords_turn, most, turn_in(invitation, round), takes_it
        ):
            raise _past(most, invitation)

    def _needs_masks(self, given: Invitation | str) -> bool:
        is_required = self.masking is not None and self.masking.is_required
        return is_required or (isinstance(given, Invitation) and bool(given.terms))

    async def _accepted_terms(self, invitation: Invitation, is_made: bool) -> terms.Round:
        if not (self.masking and (name := invitation.terms)):
            why = "has no masks, and this app requires them" if self.masking else "needs `masking`"
            raise terms.NotMasked(f"round {invitation.round} {why}")
        asked = invitation.private_layers, invitation.budget
        if (key := f"{name} {invitation.base.manifest} {invitation.ticket} {asked}") not in self._terms:
            data = await self._small_file(invitation, name, terms.MOST_BYTES)
            round = self.masking.accept(invitation, data, self._anchor.cluster, self._world.unix_s(), is_made)
            if round.terms.format != TERMS_FORMAT:
                return round  # Not kept, or a new update could be made under it.
            self._terms = {key: round}
        return self._terms[key]

    async def terms(self, invitation: Invitation) -> terms.Round:
        """A masked round's. Raises `NotMasked` unless they are safe, and `not_found` once it is over."""
        return await self._accepted_terms(invitation, is_made=False)

    async def _small_file(self, invitation: Invitation, name: str, most_bytes: int) -> memoryview:
        origin = await self._origin(invitation)
        return await fetching.fetch(self._servers, None, origin, name, most_bytes, may_fall_back=True)

    def seconds_left(self, invitation: Invitation) -> float:
        """Until the round's deadline, reckoned from when this client first saw the invitation."""
        self._note_invitation(invitation, now := self._clocks())
        return min(due - at for due, at in zip(self._deadlines[invitation.base.model][1:], now, strict=True))

    def _clocks(self) -> tuple[float, float]:
        """The first stops while the phone sleeps, and the second can be set back."""
        return self._world.now_s(), self._world.unix_s()

    def _note_invitation(self, invitation: Invitation, seen_at: tuple[float, float]) -> None:
        if self._deadlines.get(model := invitation.base.model, ("",))[0] != invitation.ticket:
            left_s = invitation.deadline_s
            self._deadlines[model] = invitation.ticket, seen_at[0] + left_s, seen_at[1] + left_s
        if invitation.compare:
            self._compared = dict.fromkeys(invitation.compare.versions, model)

    async def _require_privacy(self, given: Invitation | str, is_fresh: bool = False) -> None:
        if self._required and isinstance(given, str) and not _is_private(given):
            raise NotPrivate("the ticket's round has no privacy budget, and this app requires one")
        if not (self._required and isinstance(given, Invitation)):
            return
        most, budget = self._required, given.budget
        is_within = budget and budget.epsilon <= most.epsilon and 0 < budget.delta <= most.delta
        if not (budget and is_within and given.private_layers):
            found = f"epsilon {budget.epsilon:g} at delta {budget.delta:g}" if budget else "no privacy budget"
            raise NotPrivate(
                f"round {given.round} has {found}, and this app requires at most {most.epsilon:g} "
                f"at {most.delta:g}"
            )
        account, ticket = await self._account(given), given.ticket if is_fresh else None
        if not await self._world.aside(
            account.reserves_budget, most, budget, ticket, self._needs_masks(given)
        ):
            raise _past(most, given)

    async def invitation(self, profile: Profile, models: Models = ()) -> Invitation:
        """Check in at the times that the servers name, until invited."""
        while True:
            left_s, told_of = self.next_check_in_at - self._world.unix_s(), self._seen.offered
            if told_of and {*self._offers(models)} - {*told_of}:
                left_s = min(left_s, _UNOFFERED_WAIT_S)
            await self._world.sleep(left_s)
            if isinstance(answer := await self.check_in(profile, models), Invitation):
                return answer

    async def latest(self, model: str = "") -> VersionRef:
        """The newest version. Its manifest is fetched too, since only that vouches for the number."""

        async def check(got: VersionRef) -> None:
            require_among(got.model, model)
            await self._check_newest(got)

        await self._follow_the_cluster()
        offer = self._seen.offer(name_in(model))
        query = f"seen={offer.seen_version}&model={offer.model}" if model else f"seen={self.seen_version}"
        ref: VersionRef = await self._servers.call(
            f"/v1/versions/latest?{query}", VersionRef, self.token, check=check
        )
        return ref

    async def _check_newest(self, source: Invitation | VersionRef) -> None:
        if (ref := _ref(source)).version >= self._seen.of(ref.model).version:
            await self._check(source)
        _require_no_older(ref.version, self._seen.of(ref.model).version)

    async def _check(self, source: Invitation | VersionRef) -> None:
        timeouts = self._servers.timeouts
        limit_s = timeouts.call_patience_s + timeouts.answer_s
        if named := fetching.named_in(source):  # The phone's network may reach none of them.
            with contextlib.suppress(TimeoutError):
                async with self._world.within(limit_s / 2):
                    await self.manifest(source)
                    return
            self._servers.pass_over(named)
        try:
            async with self._world.within(limit_s):
                await self.manifest(source)
        except TimeoutError:
            raise Setback(f"version {_ref(source).version}'s manifest did not come", is_last=True) from None

    async def version(self, number: int, model: str = "") -> VersionRef:
        """That version, checked in the same way."""

        async def check(got: VersionRef) -> None:
            require_among(got.model, model)
            if got.version != number:
                raise LayerfoldError(f"version {got.version} came in place of {number}")
            await self._check(got)

        ref: VersionRef = await self._servers.call(
            f"/v1/versions/{number}{_query(model)}", VersionRef, self.token, check=check
        )
        return ref

    async def release(self, model: str = "") -> Release:
        """The version that the operator wants phones to use. Raises `not_found` before the first."""
        token, token_hash = self.token, hashlib.sha256(self.token.encode()).hexdigest()

        async def check(got: Release) -> None:
            require_among(got.target.model, model)
            if not await self._anchor.believes(got.signature, got.statement(token)) or (
                got.int8_signature
                and not await self._anchor.believes(got.int8_signature, got.int8_statement(token))
            ):
                raise LayerfoldError(f"release {got.number} is not signed by manifest_key")
            if (got.target.runnable or got.runnable_signature) and not await self._anchor.believes(
                got.runnable_signature, got.runnable_statement(token)
            ):
                raise LayerfoldError(f"release {got.number}'s runnable model is not signed by manifest_key")
            _require_no_older(got.number, self._seen.of(got.target.model).release)
            if self._seen.has_left(got.target.model, token_hash, got.number):
                raise Setback("a release of a model that was replaced")

        await self._follow_the_cluster()
        release: Release = await self._servers.call(
            f"/v1/release{_query(model)}", Release, token, check=check
        )
        target = release.target
        self._files_sources[target.model] = fetching.Source.of(release, target.model)
        self._released[target.model] = {target: "int8" if release.int8_signature else "average"}
        self._seen.follow(target.model, token_hash)
        self._seen.note(target.model, target.version, release.number)
        return release

    async def manifest(self, source: Invitation | VersionRef) -> Manifest:
        """Fetch a version's manifest and check its signature."""
        ref = signed = _ref(source)
        if ref in self._manifests:
            return self._manifests[ref]
        self._anchor.require_key()
        await self._follow_the_cluster()
        data, asks_left = await self._unchecked(source), 0 if self._anchor.pinned_key else _TIMES_ASKED_AGAIN
        while not await self._anchor.believes(signed.signature, data):
            if not asks_left:
                raise LayerfoldError(f"version {ref.version}'s manifest is not signed by manifest_key")
            # A sound signature fails once its key is replaced.
            signed, asks_left = await self._signed_anew(ref), asks_left - 1
        manifest = decode_manifest(data)
        if manifest.version != ref.version:
            raise LayerfoldError(
                f"version {ref.version} came with the manifest of version {manifest.version}"
            )
        if (manifest.model or "") != ref.model:
            raise LayerfoldError(f"version {ref.version} came with the manifest of another model")
        self._manifests = dict([*self._manifests.items(), (ref, manifest)][-_MANIFESTS_KEPT:])
        self._seen.note(ref.model, ref.version)
        return manifest

    async def _unchecked(self, source: Invitation | VersionRef) -> memoryview:
        name, origin = _ref(source).manifest, await self._origin(source)
        try:
            return await fetching.fetch(
                self._servers,
                self._cache_of(source),
                origin,
                name,
                _LONGEST_MANIFEST_BYTES,
                may_fall_back=True,
            )
        except LayerfoldError:
            self._files_sources.clear()  # Nothing signs it, so it may have been spoiled.
            raise

    async def _signed_anew(self, ref: VersionRef) -> VersionRef:
        path = f"/v1/versions/{ref.version}{_query(ref.model)}"
        try:
            anew: VersionRef = await self._servers.call(path, VersionRef, self.token)
        except Refusal:
            return ref
        return anew

    async def download(
        self, source: Invitation | VersionRef, precision: Precision | None = None, *, keep: bool = True
    ) -> Model:
        """Fetch and verify a whole version: by default as an invitation's recipe says, or else in float32.

        The result has `manifest`, `tensors` and `assets`, with layers decoded to float32. The target of the
        last `release` comes by default as `average` or `int8`, as the operator chose. Without `keep`, the
        cache is read and left as it is. With `max_epsilon`, this counts an invitation's turn.
        """
        if (cache := self._cache_of(source)) and not keep:
            cache = cache.read_only()
        if isinstance(source, Invitation):
            self._note_invitation(source, self._clocks())
        if precision is None and isinstance(source, Invitation):
            precision = source.recipe.known_precision
        precision = precision or self._released.get(_ref(source).model, {}).get(_ref(source), "float32")
        ref, manifest, origin = _ref(source), await self.manifest(source), await self._origin(source)
        if precision == "average" and not any(layer.average for layer in manifest.layers):
            precision = "float32"  # The same files, under a bundle's name that every server knows.
        layers = manifest.layer_files(precision)
        tensors, pairs = weights.Downloaded(), zip(manifest.layout.layers, manifest.layers, strict=True)
        tensors.rounded = frozenset(
            name for pair in pairs for name in weights.rounded_names(*pair, precision)
        )
        model, slots = Model(manifest, tensors, {}), self._world.slots(_FILES_AT_ONCE)
        purpose = "turn" if isinstance(source, Invitation) else "release"
        if cache:
            own = [manifest.frozen, *manifest.assets.values()]
            own += (file for layer in manifest.layers for file in layer.weights())
            wanted = {ref.manifest, *(file.name for file in own if file)}
            await self._world.aside(cache.make_room, wanted, purpose)
        starts = {file: self._world.event() for file in layers}
        from_bundle: dict[FileRef, fetching.Begun] = {}

        async def read_bundle() -> None:
            if cache is None or not await self._world.aside(cache.has_any, layers):
                bundle = names.Bundle(ref.manifest, precision)
                await fetching.begin_all(self._servers, cache, origin, bundle, layers, begin)
            for start in starts.values():
                start.set()

        def begin(file: FileRef, begun: fetching.Begun) -> None:
            from_bundle[file] = begun
            starts[file].set()

        # Each file is decoded as it arrives, and then its bytes are freed.
        async def take(file: FileRef, decode: Callable[[memoryview], Any], into: dict[str, Any]) -> None:
            if file in starts:
                await starts[file].wait()
            begun = from_bundle.pop(file, None)
            async with slots:
                data = await fetching.fetch(self._servers, cache, origin, file.name, file.size_bytes, begun)
                into.update(await self._world.aside(decode, data))

        jobs: list[Callable[[], Awaitable[None]]] = [read_bundle]
        if manifest.frozen:
            jobs.append(partial(take, manifest.frozen, decode_tensors, model.tensors))
        for name, file in manifest.assets.items():
            jobs.append(partial(take, file, partial(_decode_asset, name), model.assets))
        for file, layer in zip(layers, manifest.layout.layers, strict=True):
            jobs.append(partial(take, file, partial(weights.decode_tensors, layer), model.tensors))
        try:
            await self._world.together(jobs)
        except LayerfoldError:
            self._files_sources.clear()
            raise
        if cache:
            await self._world.aside(cache.finish, purpose)
        model.tensors.update({alias: model.tensors[name] for alias, name in manifest.layout.tied.items()})
        if self._required and isinstance(source, Invitation):  # What the app does next may tell of its text.
            await self._require_privacy(source)
            if self._needs_masks(source):
                await self._require_a_turn(source, await self.terms(source), takes_it=True)
        return model

    async def submit(
        self,
        invitation: Invitation,
        deltas: Mapping[int, Floats],
        examples: int,
        scores: Mapping[int, Score | None] | None = None,
    ) -> Receipt:
        """Encode deltas as the invitation's recipe says, and `upload` them. Calling it again is safe."""
        if self._needs_masks(invitation):
            try:
                body = await self._mask(invitation, deltas, examples, scores or {})
            except (Refusal, NotPrivate, terms.NotMasked) as error:
                return await self._earlier_receipt(invitation, None, error)
            try:
                return await self.upload(invitation, body)
            except Refusal as error:
                if error.reason is not Reason.CONFLICT:
                    raise
                return await self._earlier_receipt(invitation, None, error)  # perhaps these deltas' own
        encode = partial(_encode, invitation, deltas, examples, scores)
        try:
            layout = (await self.manifest(invitation)).layout
        except Unavailable:
            raise
        except LayerfoldError as error:
            return await self._earlier_receipt(invitation, encode, error)
        return await self.upload(invitation, await self._world.aside(encode, layout))

    async def encode(
        self,
        invitation: Invitation,
        deltas: Mapping[int, Floats],
        examples: int,
        scores: Mapping[int, Score | None] | None = None,
    ) -> bytes:
        """The body that `submit` would send, to save before it is uploaded."""
        if self._needs_masks(invitation):
            return await self._mask(invitation, deltas, examples, scores or {})
        layout = (await self.manifest(invitation)).layout
        return await self._world.aside(_encode, invitation, deltas, examples, scores, layout)

    async def _mask(
        self,
        invitation: Invitation,
        deltas: Mapping[int, Floats],
        examples: int,
        scores: Mapping[int, Score | None],
    ) -> bytes:
        await self._require_privacy(invitation)
        key = await self._world.aside(fingerprint, invitation, deltas, examples, scores)
        if key not in self._masked.setdefault(model := invitation.base.model, {}):
            round, manifest = await self.terms(invitation), await self.manifest(invitation)
            assert self.masking
            given = invitation, round, manifest.layout, deltas, examples, scores
            body = await self._world.aside(self.masking.encode, *given)
            await self._require_a_turn(invitation, round, takes_it=True)
            self._masked[model] = {key: self._masked[model].get(key, body)}
        return self._masked[model][key]

    async def _earlier_receipt(
        self, invitation: Invitation, encode: Callable[[Layout], bytes] | None, why: LayerfoldError
    ) -> Receipt:
        """The base is gone, or its key was replaced. An earlier call may still have been counted."""
        digest = _NO_DIGEST
        if encode:
            with contextlib.suppress(LayerfoldError):
                layout = decode_manifest(await self._unchecked(invitation)).layout
                digest = Body([Piece(memoryview(await self._world.aside(encode, layout)))]).digest
        try:
            if receipt := await upload.find(self._servers, self._anchor, invitation.ticket, digest):
                return receipt
        except Refusal as refusal:
            if refusal.reason is not Reason.CONFLICT:
                raise
            raise Unavailable(
                f"round {invitation.round} counted this phone, but the update cannot be made again to ask "
                f"for its receipt: {why}"
            ) from None
        if isinstance(why, Refusal):
            raise Unavailable(f"version {invitation.base.version} cannot be fetched: {why}")
        raise why

    async def upload(self, invitation: Invitation | str, body: bytes | Body) -> Receipt:
        """Send an update under an invitation, or under its saved ticket. Calling it again is safe.

        After a `Refusal` that is final, the update was not counted. After `Unavailable`, or a receipt with a
        bad signature, it may have been.

        If the cluster's keys are replaced meanwhile, it checks in once for a new ticket. That needs the
        invitation, and the client that checked in. A bare ticket shows `max_epsilon` only whether there is a
        budget. In a private round, a body that `encode` did not make is given `examples` 1 and a score, which
        changes its digest.
        """
        self._anchor.require_key()
        if not isinstance(body, Body):
            body = await self._world.aside(Body, [Piece(memoryview(body))])
        if _is_private(invitation) and not body.is_masked:
            await self._world.aside(body.make_private)
        try:
            await self._require_leave_to_send(invitation, body)
        except (NotPrivate, terms.NotMasked, Refusal) as error:
            if receipt := await self._counted_before(_ticket(invitation), body):
                return receipt
            if isinstance(error, Refusal):
                raise Unavailable(f"the body's terms cannot be fetched: {error}") from None
            raise
        ticket = _ticket(invitation)
        named = fetching.named_in(invitation)
        renew = partial(self._new_ticket, invitation)
        return await upload.upload(self._servers, self._anchor, ticket, body, renew, named)

    async def _require_leave_to_send(self, invitation: Invitation | str, body: Body) -> None:
        """The app may have become stricter since it saved the body."""
        await self._require_privacy(invitation)
        if self._needs_masks(invitation) and not body.is_masked:
            raise terms.NotMasked("this body has no masks, so it was not sent: make it with `encode`")
        await self._require_its_holders(_ticket(invitation), body)
        if self._required and isinstance(invitation, Invitation) and invitation.terms:
            round = await self._accepted_terms(invitation, is_made=True)
            await self._require_a_turn(invitation, round, takes_it=True)

    async def _counted_before(self, ticket: str, body: Body) -> Receipt | None:
        """Of a body that may not be sent. Its digest goes only to a round that has counted the phone."""
        try:
            return await upload.find(self._servers, self._anchor, ticket, _NO_DIGEST)
        except Refusal as refusal:
            if refusal.reason is not Reason.CONFLICT:
                raise
        return await upload.find(self._servers, self._anchor, ticket, body.digest)

    async def _require_its_holders(self, ticket: str, body: Body) -> None:
        if not (body.is_masked and (own := self.masking) and (seat := tickets.peek(ticket))):
            return
        round = next((one for one in self._terms.values() if one.digest == body.terms_digest), None)
        if round is None:
            name = f"v{seat.round}-terms.{body.terms_digest.hex()}"
            origin = fetching.Source.own(model_ids.of("", seat.scope))
            round = terms.Round(
                await fetching.fetch(self._servers, None, origin, name, terms.MOST_BYTES, may_fall_back=True)
            )
        round.require_holders(own.holders, self._world.unix_s(), own.least_holders, own.least_phones)

    async def _new_ticket(self, old: Invitation | str) -> str | None:
        """One under which the same bytes can count."""
        if isinstance(old, str) or (model := old.base.model) not in self._profiles:
            return None
        try:
            new = await self.check_in(self._profiles[model], [model])
        except LayerfoldError:
            return None
        if not isinstance(new, Invitation) or new.base.manifest != old.base.manifest:
            return None
        return new.ticket if (new.private_layers, new.terms) == (old.private_layers, old.terms) else None

    async def receipt(self, invitation: Invitation | str, digest: str) -> Receipt | None:
        """Look up an update by its hash. None means that the round is open and does not have it."""
        try:
            return await upload.find(self._servers, self._anchor, _ticket(invitation), digest)
        except Refusal as refusal:
            if refusal.reason is not Reason.CONFLICT or not _is_private(invitation):
                raise
            raise LayerfoldError(
                "this phone was counted under another digest. In a private round `upload` changes a body "
                "that `encode` did not make: upload the body again to get its receipt"
            ) from None

    def _served_by(self, source: Invitation | VersionRef) -> str:
        return (
            source.base.model if isinstance(source, Invitation) else self._compared.get(source, source.model)
        )

    def _cache_of(self, source: Invitation | VersionRef) -> Store | None:
        if self._cache and model_ids.scope_of(model := self._served_by(source)):
            return self._cache.of_model(name_in(model))
        return self._cache

    async def _origin(self, source: Invitation | VersionRef) -> fetching.Source:
        model = self._served_by(source)
        if not self._use_cdn:
            return fetching.Source.own(model, fetching.named_in(source))
        if isinstance(source, Invitation):
            if self._invited_source[0] is not source:  # Its sealed place fails once, and not for each call.
                self._invited_source = source, fetching.Source.of(source, model)
            return self._invited_source[1]
        if model not in self._files_sources:
            info = await self._servers.call(f"/v1/info{_query(model)}", ServerInfo)
            self._files_sources[model] = fetching.Source.of(info, model)
        return self._files_sources[model]


def _encode(
    invitation: Invitation,
    deltas: Mapping[int, Floats],
    examples: int,
    scores: Mapping[int, Score | None] | None,
    layout: Layout,
) -> bytes:
    if asked := invitation.private_layers:
        if not set(deltas) <= set(asked):
            raise LayerfoldError(f"the round is private, and asked for layers {list(asked)}")
        deltas, examples = for_private_round(layout, asked, deltas), 1
        compared = invitation.compare.versions if invitation.compare else ()
        scores = {key: (scores or {}).get(key) for key in (BASE, *(ref.version for ref in compared))}
    return encode_update(layout, deltas, examples, invitation.recipe.known_wire, scores)


def _past(most: Bound, invitation: Invitation) -> NotPrivate:
    return NotPrivate(
        f"by this phone's own count over all models, round {invitation.round} of {invitation.model} would "
        f"take it past an epsilon of {most.epsilon:g}"
    )


def _is_private(invitation: Invitation | str) -> bool:
    ticket = tickets.peek(_ticket(invitation))
    return bool(ticket and ticket.layers)


def _require_no_older(number: int, seen: int) -> None:
    if number < seen:
        raise Setback("an answer older than one already seen")


def _query(model: str) -> str:
    return model and f"?model={name_in(model)}"


def _ref(source: Invitation | VersionRef) -> VersionRef:
    return source.base if isinstance(source, Invitation) else source


def _ticket(invitation: Invitation | str) -> str:
    return invitation if isinstance(invitation, str) else invitation.ticket


def _decode_asset(name: str, data: memoryview) -> dict[str, bytes]:
    return {name: bytes(data)}
