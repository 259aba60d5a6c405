"""Follows the ledger: the newest view, and the book of its round. `reads.py` says what each read is good for.

A bookkeeper reads all the live keys and every commit. Any other aggregator reads a fixed few keys, with the
leader's digest among them, and the list of members only when that has changed.
"""

import asyncio
import contextlib
import copy
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import NamedTuple, TypeVar

import msgspec

from layerfold.aggregator import memory
from layerfold.aggregator.rhythm import Rhythm
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state import digest
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.pooling import Pooling
from layerfold.aggregator.state.reads import Bare, Fresh, Lately, State
from layerfold.aggregator.state.scheme import AnyScheme
from layerfold.aggregator.state.view import SHARED_KEYS, View, keys_of, round_in
from layerfold.errors import Fatal, Missing, Unavailable
from layerfold.holder.client import Holders
from layerfold.protocol import receipt_table, records
from layerfold.protocol.records import commit_key
from layerfold.storage import transactions
from layerfold.storage.client.monotonic import MonotonicLedger
from layerfold.storage.gateway import MAX_OPERATIONS
from layerfold.storage.interfaces import Blobs, Entry, Snapshot, Span, Transaction, under
from layerfold.support.clock import now_s
from layerfold.support.sharing import SharedRead, spawn, tick
from layerfold.support.tasks import each
from layerfold.trust.seal import SealKey

_Read = TypeVar("_Read", bound=State)

_COMMITS_A_READ = 32
_READS_A_STEP = 8
"""A bookkeeper that is further behind goes on serving from the digest while it catches up."""
_MOST_WATCHED = 6
"""Two keys each. With more, a full batch of claims and a beat would not fit in the call."""
_MOST_ASKED = MAX_OPERATIONS - 2
"""Outside the first scope, each of the two shared keys among the live ones takes an operation."""
_ATTEMPTS = 5
_PACED_S = 60.0
_GAP_S = 10.0
AWAKE_S = 90.0
"""After the last request."""
_LOST_FOR_S = 12.0
"""By then the phones of a member that has gone have noticed its silence, and come to the others."""
_PATIENT_CROWD = 100
"""So many phones may wait for a poll. Their claims fit in it, and their answers in a turn of the loop."""
_PROMPT_READS, _POLLS_A_PROMPT_READ = 8, 20
"""On a quiet server, a command that makes a few calls in a row should not wait a poll for each."""


class _Reply(NamedTuple):
    asked: Sequence[str | Span]
    snapshot: Snapshot


def is_paced(book: Book) -> bool:
    """Its phones would not feel a second's wait."""
    return book.settings.invite_s >= _PACED_S


class Tracker:
    def __init__(
        self,
        ledger: MonotonicLedger,
        blobs: Blobs,
        settings: AggregatorSettings,
        process: str,
        key: SealKey,
        holders: Holders,
        open_scheme: Callable[[View], Awaitable[AnyScheme]],
        budget: memory.Budget,
        rhythm: Rhythm,
        on_read: Callable[[Snapshot], None],
    ) -> None:
        self.ledger, self.blobs, self._settings = ledger, blobs, settings
        self.budget, self.rhythm, self._on_read = budget, rhythm, on_read
        self.holders, self._open_scheme = holders, open_scheme
        self._pooling, self._fingerprint = Pooling(process), key.fingerprint
        self._is_public = settings.is_public
        self.my_id = ""
        self.is_visiting = False
        """The model lives on other servers, so only requests and a rare look read it."""
        self.take_beat: Callable[[str], Transaction | None] = lambda label: None
        """Each call goes through the ledger's log anyway, so it carries a beat if this has one."""
        self.on_beat_lost: Callable[[], None] = lambda: None
        self.state: State | None = None
        self.read_at_s, self._revision_after_gap = 0.0, 0
        self.spacing_s = settings.poll_s
        """How long the next poll waits."""
        self.awake_until_s, self.is_dozing = now_s() + AWAKE_S, False
        self._has_dozed, self._stirred = False, asyncio.Event()
        """Since the last read."""
        self._prompt_spent_s = self._lost_member_s = -math.inf
        self._claims_asked: deque[str] = deque(maxlen=MAX_OPERATIONS)
        self._roster: Snapshot | None = None
        self._digest_revision, self._digest_after_s, self._keeps_books_until_s = 0, -math.inf, -math.inf
        self._saw_commits = False
        """The last read found new ones of the others."""
        self._taking_in = asyncio.Lock()
        self._beside: set[asyncio.Task[None]] = set()
        self.fresh = SharedRead[Fresh](self._refresh, settings.poll_s / 4)
        """A linearizable read."""
        rhythm.poll = self.fresh

    def memory(self, book: Book) -> memory.Plan:
        return self.budget.plan(book, self.kit_bytes())

    def kit_bytes(self) -> int:
        return kit.size_bytes if self.state and (kit := self.state.view.config.kit) else 0

    def rouse(self, seconds: float = AWAKE_S) -> None:
        self.awake_until_s = max(self.awake_until_s, now_s() + seconds)
        if self.is_dozing:
            self.is_dozing, self.spacing_s = False, self._settings.poll_s
            self._stirred.set()
            self.fresh.hasten()

    def to_rouse(self, view: View) -> list[str]:
        """The others that doze while this one has work. All fall asleep at about the same time."""
        if self.awake_until_s - now_s() < AWAKE_S / 4:
            return []
        return [one for one, beat in view.beats.items() if beat.is_dozing and one != self.my_id]

    def doze(self, seconds: float) -> None:
        self.is_dozing, self._has_dozed, self.spacing_s = True, True, seconds

    async def pause(self, period_s: float) -> None:
        """For a chore that looks at the state. In a doze, nothing changes before the next read."""
        await (self._next_read() if self.is_dozing else tick(period_s))

    async def pause_or_longer(self, period_s: float) -> None:
        """As `pause`, but it also waits for the next read where a paced round has them further apart."""
        await (self._next_read() if self.polls_seldom and period_s < self.spacing_s else self.pause(period_s))

    @property
    def polls_seldom(self) -> bool:
        """As in the middle of a paced round."""
        return bool(self.state and is_paced(self.state.book) and self.spacing_s > self._settings.poll_s)

    async def _next_read(self) -> None:
        self._stirred.clear()
        await self._stirred.wait()

    async def fresh_soon(self) -> Fresh:
        """As `fresh` for a request, which can wait `poll_s`, so that any number share it."""
        self.rouse()
        spacing_s = self._settings.poll_s / (4 if self.has_lost_a_member else 1)
        return self._own(await self.fresh(0.0 if self._take_prompt_read() else spacing_s))

    async def fresh_even_without_files(self) -> Bare:
        """One model's lost file must not keep a key from being revoked in all."""
        try:
            return Bare((await self.fresh_soon()).view)
        except Missing:
            view = View((await self._read([under(records.LIVE)], transactions.nothing())).snapshot)
            if view.seal not in (None, self._fingerprint):
                raise
            view.is_public |= self._is_public
            return Bare(view)

    @property
    def has_lost_a_member(self) -> bool:
        """Just now. Its phones have waited long already, so what is put off to save work is done sooner."""
        return now_s() < self._lost_member_s + _LOST_FOR_S

    @property
    def can_wait_for_a_commit(self) -> bool:
        """To beat and to poll. If this server dies, a close waits for its phones once it has invited any."""
        if not (self.state and self.polls_seldom):
            return False
        said = self.state.view.beats.get(self.my_id)
        return bool(said and said.invited and said.round == self.state.book.number)

    def ask_for_claims(self, phones: Iterable[str]) -> None:
        """Of the next read, if it has room, so that `finder.fate_in` may need no other call."""
        if self.state and (self.polls_seldom or is_paced(self.state.book)):
            self._claims_asked.extend(map(self.state.view.round.claim_key, phones))

    async def fresh_in_time(self, phone: str | None = None) -> Fresh:
        """As `fresh_soon`, for a phone. In a round that invites for minutes, it waits for the next poll.

        If there is room, the read also looks for the phone's claim, for `View.absent`.
        """
        if self.is_visiting and self.state and is_paced(self.state.book):
            await self.rhythm.wait_for_the_others(now_s())
        self.rouse()
        if phone and self.state and not self.state.view.is_booked:
            self._claims_asked.append(self.state.view.round.claim_key(phone))
        if self.polls_seldom:
            return self._own(await self.fresh(self.spacing_s, _PATIENT_CROWD))
        return await self.fresh_soon()

    def _take_prompt_read(self) -> bool:
        price_s = _POLLS_A_PROMPT_READ * self._settings.poll_s
        spent_s = max(self._prompt_spent_s + price_s, now_s() - (_PROMPT_READS - 1) * price_s)
        if is_allowed := spent_s <= now_s():
            self._prompt_spent_s = spent_s
        return is_allowed

    async def recent(self) -> State:
        """The last state that was read, however old."""
        return self.state or await self.fresh()

    async def lately(self) -> Lately:
        """The last state, or a new one if this server has been out of touch.

        The others may have been rescued or restored meanwhile, and would contradict an answer from memory.
        """
        if self.is_visiting:
            return Lately(*await self.fresh_soon())
        self.rouse()
        is_old = self._has_dozed or now_s() - self.read_at_s > self._settings.give_up_s
        return self._own(await self.fresh() if is_old else Lately(*await self.recent()))

    def _own(self, state: _Read) -> _Read:
        """A ledger with another seal key may be another cluster's, so no request is answered from it."""
        if state.view.seal not in (None, self._fingerprint):
            raise Unavailable("this server's seal key is not the cluster's")
        return state

    async def with_every_beat(self, state: State) -> State:
        """For an operator's eyes. Nothing that runs all the time may ask for this.

        A beat that may be from before an outage has no date, since its age would pass for a slow clock.
        """
        view, revision_of = copy.copy(state.view), state.view.revision_of
        if not view.is_whole:
            seen = await self.ledger.read(under(records.MEMBER), under(records.BEAT), under(records.TRAFFIC))
            view.traffic = seen.decoded_under(records.TRAFFIC, records.Traffic)
            view.members = seen.decoded_under(records.MEMBER, records.Member)
            view.beats, revision_of = seen.decoded_under(records.BEAT, records.Beat), seen.revision_of
        old = (one for one in view.beats if revision_of(records.BEAT + one) <= self._revision_after_gap)
        view.beats = view.beats | {one: msgspec.structs.replace(view.beats[one], date=None) for one in old}
        return State(view, state.book)

    def digests(self, state: State) -> dict[str, bytes]:
        """What the leader writes with its beat, by key.

        Among bookkeepers it only keeps the invitations, for the time when every beat has gone.
        """
        view, book = state
        is_small = len(view.members) <= self._settings.bookkeepers
        told = self._pooling.digest(view, book.counts, keeps_all=is_small)
        if is_small and told.gone == (view.digest.gone if view.digest else {}):
            return {}
        written = {records.DIGEST: digest.encode(told)}
        if not is_small and book.settings.max_maker_share < 1 and (booked := state.booked()):
            written[records.SEATED] = digest.encode(booked.seated())
        return written

    async def write(self, transaction: Transaction) -> int | None:
        """As `Ledger.write`, for one that compares this incarnation. It is a beat and a poll as well."""
        after = await self.write_and_read(transaction, ())
        return after.revision if after.applied else None

    async def write_and_read(self, transaction: Transaction, also: Sequence[str]) -> Snapshot:
        beat, serve = self.take_beat(transaction.label), self.fresh.beside()
        if transaction.label == "commit":
            self.rhythm.take_the_others_along(now_s())
        reply = await self._call(transactions.together(transaction, beat) if beat else transaction, also=also)
        if beat and not reply.snapshot.applied:
            self.on_beat_lost()
        if not self._taking_in.locked():
            self._beside.add(task := spawn(self._take_in_beside(reply, serve)))
            task.add_done_callback(self._beside.discard)
        return reply.snapshot

    async def write_and_follow(self, transaction: Transaction, also: Sequence[str | Span] = ()) -> Snapshot:
        """For a step of a close, whose outcome the next one needs. `state` is no older when this returns."""
        serve = self.fresh.beside()
        reply = await self._call(transaction, also=also)
        serve(Fresh(*(await self._take_in(reply) or await self.fresh())))
        return reply.snapshot

    async def _take_in_beside(self, reply: _Reply, serve: Callable[[Fresh], None]) -> None:
        with contextlib.suppress(Unavailable):
            if state := await self._take_in(reply):
                serve(Fresh(*state))

    async def _refresh(self) -> Fresh:
        try:
            for _ in range(_ATTEMPTS):
                if state := await self._take_in(await self._call(self.take_beat("read"))):
                    return Fresh(*state)
        finally:
            self._stirred.set()  # The chores go on through an outage.
        raise Unavailable("rounds are being published faster than this server can read them")

    def is_bookkeeper(self, view: View) -> bool:
        """A server that has yet to join is one if there is room. So is a visitor, if there is no digest."""
        most = self._settings.bookkeepers
        is_senior = self.my_id in view.seniors[:most] or len(view.members) < most + self.is_visiting
        is_needed = view.round.phase != "open" and self.state and self.state.book.scheme.needs_all_receipts
        return is_senior or bool(is_needed) or now_s() < self._keeps_books_until_s

    def has_counts(self, state: State) -> bool:
        """Whether they are at most a few seconds old. Digests stop with the leader, long before its fence."""
        view, book = state
        rest_s = view.beats.get(view.leader or "", records.Beat()).rest_s
        usual_s = self._settings.fence_after_s / 2 + rest_s + 2 * self.spacing_s
        is_told = book.is_informed and now_s() - self._digest_after_s <= usual_s
        return view.is_booked or bool(book.final) or is_told

    def keep_books(self, seconds: float) -> None:
        """For an operator, while no leader tells the counts."""
        self._keeps_books_until_s = now_s() + seconds

    def is_catching_up(self, view: View) -> bool:
        return self.is_bookkeeper(view) and not view.is_booked

    async def _call(
        self, transaction: Transaction | None, whole: bool = False, also: Sequence[str | Span] = ()
    ) -> _Reply:
        transaction, asked = transaction or transactions.nothing(), list[str | Span]([under(records.LIVE)])
        if self.state and not whole:
            view, book = self.state
            if self.is_bookkeeper(view):
                extras = [*self._claims_asked, *self._next_commits(self.state)[:_COMMITS_A_READ]]
            else:
                watched = view.seniors[: min(self._settings.bookkeepers, _MOST_WATCHED)]
                asked = [
                    *SHARED_KEYS,
                    *keys_of(self.my_id),
                ]
                asked += (prefix + one for one in watched for prefix in (records.BEAT, records.TRAFFIC))
                extras = list(self._claims_asked)
            self._claims_asked.clear()
            if view.round.phase != "open" and not (view.is_booked or book.final):
                asked.append(records.FINAL)
            taken = len(asked) + len(also) + len(transaction.puts) + len(transaction.deletes)
            asked += extras[: max(0, _MOST_ASKED - taken)]
        return _Reply(asked, (await self._read([*asked, *also], transaction)).snapshot)

    async def _read(self, asked: Sequence[str | Span], after: Transaction) -> _Reply:
        self.ledger.follow_rescue(snapshot := await self.ledger.read(*asked, after=after))
        self._on_read(snapshot)
        return _Reply(asked, snapshot)

    def _next_commits(self, state: State) -> list[str]:
        """Asking for these before they are known to exist spares most polls a second read."""
        view, book = state
        busy = [one for one in view.sequences if one in view.members and one != self.my_id]
        interval_s = max(self._settings.commit_interval_s, self._settings.poll_s)
        since = math.ceil((now_s() - self.read_at_s) / interval_s) if self._saw_commits else 1
        ahead = range(1, 1 + max(1, min(since, _COMMITS_A_READ)))
        return [commit_key(book.number, one, book.sequences[one] + n) for n in ahead for one in busy]

    async def _take_in(self, reply: _Reply) -> State | None:
        """None if the round was published before all of it was read."""
        async with self._taking_in:
            if self.state and self.state.view.revision > reply.snapshot.revision:
                return self.state
            if (view := self._view_of(reply)) is None and self._is_roster_old(reply.snapshot):
                asked = [*reply.asked[: _MOST_ASKED - 3], under(records.MEMBER), under(records.SEQUENCE)]
                reply = await self._read(asked, transactions.nothing())
                self._keep_roster(View(reply.snapshot), reply.snapshot)
                view = self._view_of(reply)
            if view is None:
                reply = await self._call(None, whole=True)
                view = self._keep_roster(View(reply.snapshot), reply.snapshot)
            self.blobs.use(view.storage)
            view.is_public |= self._is_public
            if self.state:
                view.keep_newer_clock(self.state.view)
                if self.state.view.members.keys() - view.members.keys():
                    self._lost_member_s = now_s()
            same_round = self.state and self.state.book.number == view.round.number
            book = self.state.book if self.state and same_round else await self._open(view)
            await book.scheme.catch_up(view)
            if self.is_bookkeeper(view) and not await self._catch_up(book, view, reply.snapshot.entries):
                return None
            if book.is_in_doubt:
                raise Fatal("an error spoiled this aggregator's counts: start it again")
            book.is_informed |= view.is_booked
            book.follow(view)
            book.hear(view.digest, digest.decoded(reply.snapshot, records.FINAL, digest.Final))
            found = reply.snapshot.entries
            view.absent = frozenset(reply.asked).difference(found)
            view.claims = {key: one for key, one in found.items() if key.startswith(records.CLAIMS)}
            view.others = self._pooling.others(view)
            if (told_at := view.revision_of(records.DIGEST)) != self._digest_revision:
                self._digest_revision, self._digest_after_s = told_at, self.read_at_s
            if not self.state or now_s() - self.read_at_s > _GAP_S:
                self._revision_after_gap = view.revision
            if self.state and not same_round:
                self.state.book.scheme.end(view.leader == self.my_id)
            self.state, self.read_at_s = State(view, book), now_s()
            self._has_dozed = self.is_dozing
            self._stirred.set()
            return self.state

    def _view_of(self, reply: _Reply) -> View | None:
        """None if the members have changed, or if this aggregator has become a bookkeeper."""
        (asked, snapshot), roster = reply, self._roster
        earlier = self.state.view if self.state else None
        if under(records.LIVE) in asked:
            return self._keep_roster(View(snapshot, earlier=earlier), snapshot)
        if roster is None or self._is_roster_old(snapshot):
            return None
        if round_in(roster).number != round_in(snapshot).number:  # Publishing deletes every sequence.
            members = {key: one for key, one in roster.entries.items() if key.startswith(records.MEMBER)}
            roster = roster._replace(entries=members)
        kept = {key: entry for key, entry in roster.entries.items() if key not in asked}
        view = View(Snapshot(snapshot.revision, kept | snapshot.entries), False, earlier)
        return None if self.is_bookkeeper(view) or records.MEMBER + self.my_id not in asked else view

    def _is_roster_old(self, snapshot: Snapshot) -> bool:
        roster = self._roster
        return roster is None or roster.revision_of(records.ROSTER) != snapshot.revision_of(records.ROSTER)

    def _keep_roster(self, view: View, snapshot: Snapshot) -> View:
        """The members, and the sequences of the fenced, cannot change while the roster stays as it is."""
        keys = [records.ROSTER, records.ROUND, *(records.MEMBER + one for one in view.members)]
        keys += (records.SEQUENCE + one for one in view.sequences if one not in view.members)
        entries = snapshot.entries
        self._roster = Snapshot(snapshot.revision, {key: entries[key] for key in keys if key in entries})
        return view

    async def _open(self, view: View) -> Book:
        return Book(view.round, await self._open_scheme(view), now_s(), view.round_age_s, view.served_s)

    async def _catch_up(self, book: Book, view: View, at_hand: Mapping[str, Entry]) -> bool:
        """False if the round was published meanwhile, which deletes its commits."""
        unread = [
            (incarnation, sequence)
            for incarnation, last in view.sequences.items()
            for sequence in range(book.sequences[incarnation] + 1, last + 1)
        ]
        self._saw_commits = any(incarnation != self.my_id for incarnation, _ in unread)
        step = {
            commit_key(book.number, *commit): commit for commit in unread[: _READS_A_STEP * _COMMITS_A_READ]
        }
        missing, entries = [key for key in step if key not in at_hand], dict(at_hand)
        batches = [missing[at : at + _COMMITS_A_READ] for at in range(0, len(missing), _COMMITS_A_READ)]
        for snapshot in await each(batches, lambda keys: self.ledger.read(*keys), 2) if batches else ():
            entries |= snapshot.entries
        for number, (key, commit) in enumerate(step.items(), 1):
            if key not in entries:
                return False
            book.record(*commit, receipt_table.decode(entries[key].value))
            if number % _COMMITS_A_READ == 0:
                await asyncio.sleep(0)
        view.is_booked = len(step) == len(unread)
        return True
