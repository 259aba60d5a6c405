"""What one aggregator knows of the current round: its rules, its counts, and the commits that it has read."""

import math
from collections import Counter, defaultdict

from msgspec.structs import replace

from layerfold.aggregator.state import maker_caps
from layerfold.aggregator.state.commits import Commit, Receipts
from layerfold.aggregator.state.digest import Counts, Digest, Final
from layerfold.aggregator.state.round_clock import RoundClock
from layerfold.aggregator.state.scheme import AnyScheme, BodyFormat
from layerfold.aggregator.state.view import View
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.records import Round


class Book:
    def __init__(
        self, opened: Round, scheme: AnyScheme, now_s: float, age_s: float, served_s: float = 0.0
    ) -> None:
        self.number, self.settings, self.scheme = opened.number, opened.settings, scheme
        self.base = base = scheme.base
        self.check, self.open_layers = scheme.check, scheme.layers
        self.least_phones, self._is_dropped = 0, False
        """With fewer, the round is not worth its part of a privacy budget."""
        self.first_seen_s, self.seal_salt = now_s, opened.seal_salt
        self.clock = RoundClock(age_s, now_s)
        self.served = RoundClock(served_s, now_s)
        """With its pauses. Receipts age by this."""
        self.due_at_s = math.inf
        """When the round became due, by its clock."""
        self._expected_makers, self._first_update_s = opened.maker_count, math.inf

        self.receipts = Receipts(self.number)
        """Only a bookkeeper has those that others committed."""
        self.freed: dict[str, int] = {}
        """Phone -> the revision of a claim that a look-up found to be free, since its holder was fenced."""
        self.by_holder: dict[str, dict[str, int]] = defaultdict(Counter)
        """Maker -> incarnation -> phones."""
        self.sequences: Counter[str] = Counter()
        """Incarnation -> how many of its commits are in here."""
        self._listed = self._told = Counts(
            [0] * len(base.layers), [0] * len(base.layers), 0, Counter(), Counter()
        )
        self.is_informed = False
        """The counts have been the whole cluster's at some time since this book was opened."""
        self._first_digest: int | None = None
        """The revision of the one that was there then, or 0. Its leader may have died long before."""
        self.final: Final | None = None
        self.is_in_doubt = False
        """A commit was recorded only in part."""

    @property
    def failure(self) -> str:
        return self.scheme.failure

    @property
    def format(self) -> BodyFormat:
        return self.scheme.format

    @property
    def is_spent(self) -> bool:
        return self.scheme.is_spent or self.scheme.is_too_dear

    @property
    def counts(self) -> Counts:
        """They may be a few seconds behind the ledger, until `final` is set."""
        return self._told if self._told.phones > self._listed.phones else self._listed

    @property
    def counted(self) -> int:
        return self.counts.phones

    @property
    def by_layer(self) -> list[int]:
        return self.counts.by_layer

    @property
    def toward_quorum(self) -> list[int]:
        return self.counts.toward_quorum or self.by_layer

    @property
    def by_maker(self) -> dict[str, int]:
        """A missing maker gives 0, as in `by_reach`."""
        return self.counts.by_maker

    @property
    def by_reach(self) -> dict[int, int]:
        return self.counts.by_reach

    def layer_weights(self) -> list[int]:
        return self.counts.weights

    def follow(self, view: View) -> None:
        """The seal fixes the guard, so that no reducer releases a total that nobody pays for."""
        self.scheme.follow(view)
        self.scheme.has_receipts = self.has_receipts(view)
        if view.round.phase == "sealed":
            self.least_phones, self._is_dropped = view.round.least_phones, view.round.is_dropped
        else:
            self.least_phones = self.scheme.least_phones

    def has_receipts(self, view: View) -> bool:
        return bool(self.counted) or any(view.sequences.values())

    def hear(self, digest: Digest | None, final: Final | None) -> None:
        if final and final.round == self.number:
            self.final = self.final or final
        revision = digest.revision if digest else 0
        if self._first_digest is None:
            self._first_digest = revision
        self.is_informed |= bool(self.final) or revision > self._first_digest
        for counts in [told.counts for told in (digest, self.final) if told]:
            if counts.phones > self.counted:
                self._told = replace(
                    counts, by_maker=Counter(counts.by_maker), by_reach=Counter(counts.by_reach)
                )

    def record(self, incarnation: str, sequence: int, table: Table) -> None:
        """Take a commit that is known to have landed. Seeing it twice changes nothing."""
        if sequence != self.sequences[incarnation] + 1:
            return
        self.sequences[incarnation], counts = sequence, self._listed
        was_in_doubt, self.is_in_doubt = self.is_in_doubt, True
        self.receipts.add(Commit(incarnation, sequence, table))
        counts.phones += len(table)
        for maker, phones in Counter(phone.partition("/")[0] for phone in table.phones).items():
            counts.by_maker[maker] += phones
            self.by_holder[maker][incarnation] += phones
        for reach, phones in Counter(table.rows["reach"].tolist()).items():
            counts.by_reach[min(reach, len(counts.by_layer))] += phones
        for layer, weight in zip(table.cells["layer"].tolist(), table.cells["weight"].tolist(), strict=True):
            counts.by_layer[layer] += 1
            counts.weights[layer] += weight
        self.scheme.count(table, counts)
        self.is_in_doubt = was_in_doubt

    def elapsed_s(self, now_s: float) -> float:
        return self.clock.elapsed_s(now_s)

    def is_due(self, now_s: float) -> bool:
        return self.counted >= self.settings.goal or self.elapsed_s(now_s) >= self.settings.deadline_s

    def due_for_s(self, now_s: float) -> float | None:
        """The round's clock stands still in a pause and outlasts a restart, and so does this."""
        if not self.is_due(now_s):
            return None
        self.due_at_s = min(self.due_at_s, self.elapsed_s(now_s), self.settings.deadline_s)
        return self.elapsed_s(now_s) - self.due_at_s

    @property
    def quorum(self) -> int:
        return self.scheme.quorum(self.least_phones)

    @property
    def lacking(self) -> int:
        """How many more phones the round needs to reach `least_phones`."""
        return max(0, self.least_phones - self.counted)

    @property
    def is_idle(self) -> bool:
        """It is thin, and is paid for all the same, so that phones get a turn again."""
        return bool(self.lacking) and self.scheme.is_out_of_turns

    @property
    def is_enough(self) -> bool:
        """A close now would change some layer."""
        return (not self.lacking or self.is_idle) and max(self.toward_quorum) >= self.quorum

    @property
    def applies_all(self) -> bool:
        """Every layer has its quorum and every bucket is full, so a close now would apply every update."""
        is_short = self.shortfalls() or self.wanted_phones() or self.lacking
        return bool(self.counted) and not (is_short or self.is_spent or self.failure)

    @property
    def is_withheld(self) -> bool:
        """Of a sealed round: it releases no total and no score, and uses no phone's turn."""
        return self._is_dropped or bool(self.least_phones and not self.is_enough)

    def shortfalls(self) -> dict[int, int]:
        """Layer -> how many more phones it needs to reach Q."""
        quorum, phones = self.quorum, self.toward_quorum
        return {layer: quorum - phones[layer] for layer in self.open_layers if phones[layer] < quorum}

    def wanted_of(self, maker: str) -> set[int]:
        """The layers for which a round that is due still needs that maker's phones."""
        short = self.shortfalls().keys() - self.scheme.closed_layers(maker)
        return short.union(self.counts.unfilled.get(maker, ()))

    def wanted_phones(self) -> int:
        """At most how many it takes to fill every bucket, and each layer that is open to some maker."""
        open_to_some = set[int]().union(*map(self.wanted_of, self.by_maker or [""]))
        for_layers = sum(phones for layer, phones in self.shortfalls().items() if layer in open_to_some)
        return for_layers + sum(sum(own.values()) for own in self.counts.unfilled.values())

    def maker_limit(self, maker: str, now_s: float) -> int | None:
        """The most phones of that maker. Its share is lifted while that could keep the round open."""
        elapsed_s = self.elapsed_s(now_s)
        if self.counted:
            self._first_update_s = min(self._first_update_s, elapsed_s)
        is_short = self.is_informed and self.is_due(now_s) and not self.is_enough
        room = self.scheme.most_phones(maker, is_short)
        if is_short:
            return room
        share = maker_caps.maker_limit(
            self.settings, len(self.by_maker), self._expected_makers, elapsed_s - self._first_update_s
        )
        return min(filter(None, (share, room)), default=None)

    def maker_is_full(self, maker: str, now_s: float) -> bool:
        limit = self.maker_limit(maker, now_s)
        return limit is not None and self.by_maker[maker] >= limit
