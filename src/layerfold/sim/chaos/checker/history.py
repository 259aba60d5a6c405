"""A record, decoded and indexed."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from typing import Generic, Literal, NamedTuple, TypeVar

import msgspec

from layerfold.protocol.messages import ComeBack, Invitation, Receipt, VersionRef
from layerfold.protocol.reasons import Problem, Reason
from layerfold.sim.chaos.checker.privacy import Privacy
from layerfold.sim.chaos.record import Deletion, End, Ending, Exchange, Record, Revert, Start, Update

T = TypeVar("T")

Promise = Literal[
    "counted_once",
    "versions_only_rise",
    "quorum",
    "stale_refused",
    "durable",
    "clear_answers",
    "privacy",
    "models_apart",
]


class Violation(NamedTuple):
    promise: Promise
    detail: str


class Answer(NamedTuple, Generic[T]):
    exchange: Exchange
    said: T

    def __str__(self) -> str:
        return f"{self.exchange.server} at {self.exchange.began_s:.3f} to {self.exchange.ended_s:.3f} s"


def describe(update: Update) -> str:
    return f"update {update.digest[:12]} of {update.maker}/{update.phone} for round {update.round}"


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        events = record.events()
        self.start = start = next(event for event in events if isinstance(event, Start))
        self.end = next((event for event in events if isinstance(event, End)), None)
        self.updates = {event.digest: event for event in events if isinstance(event, Update)}
        self.is_masked = start.settings.get("masks", "off") != "off"
        self.privacy = Privacy(bytes.fromhex(start.seal_key), self.is_masked) if start.seal_key else None
        self._digests: dict[tuple[int, str, str], list[str]] = defaultdict(list)
        for digest, update in self.updates.items():
            self._digests[update.round, update.maker, update.phone].append(digest)
        self.exchanges = [event for event in events if isinstance(event, Exchange)]
        self.reverts = [event for event in events if isinstance(event, Revert)]
        self.endings = {event.round for event in events if isinstance(event, Ending)}
        deletion = {event.is_done: event.at_s for event in events if isinstance(event, Deletion)}
        self.doomed_s, self.deleted_s = deletion.get(False, math.inf), deletion.get(True, math.inf)
        self.first_sent_s: dict[str, float] = {}
        self.receipts: dict[str, list[Answer[Receipt]]] = defaultdict(list)
        self.refusals: list[Answer[str]] = []
        self.references: list[Answer[VersionRef]] = []
        self.lists: dict[tuple[int, str], list[Answer[list[Receipt]]]] = defaultdict(list)
        self.malformed: list[Violation] = []
        self.outcomes: Counter[str] = Counter()
        for exchange in sorted(self.exchanges, key=lambda exchange: exchange.began_s):
            if exchange.ask == "upload":
                self.first_sent_s.setdefault(exchange.subject, exchange.began_s)
            ask = "resume" if exchange.ask == "upload" and exchange.number else exchange.ask
            try:
                self.outcomes[f"{ask}:{self._index(exchange)}"] += 1
            except ValueError as error:
                problem = f"{exchange.ask} got {exchange.status} {exchange.answer[:80]!r}: {error}"
                self.malformed.append(Violation("clear_answers", f"{problem} ({Answer(exchange, None)})"))
        shown = sorted((answer.exchange.ended_s, answer.said.version) for answer in self.references)
        self._shown_s = [ended_s for ended_s, _ in shown]
        self._highest = list(itertools.accumulate((v for _, v in shown), max, initial=start.first_version))

    def version_known_at(self, at_s: float) -> int:
        """The highest version that any client had been shown by then."""
        return self._highest[bisect.bisect_left(self._shown_s, at_s)]

    def listed(self, number: int) -> list[Receipt] | None:
        """Every maker's list of a round's receipts, or None if one could not be had."""
        lists = [self.lists.get((number, maker), []) for maker in self.start.makers]
        return [receipt for answers in lists for receipt in answers[-1].said] if all(lists) else None

    def _as_answered(self, stored: Receipt) -> Receipt:
        if self.privacy is None or self.is_masked:
            return stored
        if stored.digest != stored.blinded:
            raise ValueError("a private round lists the digest of an update")
        digest = self.privacy.unblinded(stored, self._digests[stored.round, stored.maker, stored.phone])
        return msgspec.structs.replace(stored, digest=digest or stored.digest)

    def _index(self, exchange: Exchange) -> str:
        def said(kind: type[T]) -> T:
            return msgspec.json.decode(exchange.answer, type=kind)

        if exchange.status == 0:
            return "no_answer"
        if exchange.status != 200:
            problem = said(Problem)
            reason = Reason(problem.reason)
            if (exchange.status, problem.final) != (reason.status, reason.final):
                raise ValueError("the status or the final flag does not go with the reason")
            if problem.retry_after_s is None and not reason.final and reason is not Reason.NO_LONGER_KNOWN:
                raise ValueError('"try again" came without a time')
            is_gone = problem.reason in ("not_found", "no_longer_known") and exchange.ended_s > self.doomed_s
            if exchange.ask != "trespass" and not is_gone:
                self.refusals.append(Answer(exchange, problem.reason))
            return problem.reason
        match exchange.ask:
            case "upload" | "lookup":
                self.receipts[exchange.subject].append(Answer(exchange, said(Receipt)))
            case "latest" | "version":
                self.references.append(Answer(exchange, said(VersionRef)))
            case "receipts":
                listed = [self._as_answered(receipt) for receipt in said(list[Receipt])]
                self.lists[exchange.number, exchange.subject].append(Answer(exchange, listed))
            case "check_in":
                reply = msgspec.json.decode(exchange.answer, type=Invitation | ComeBack)
                if isinstance(reply, ComeBack):
                    return reply.reason
                if reply.round != reply.base.version + 1:
                    raise ValueError("the round does not follow its base version")
                self.references.append(Answer(exchange, reply.base))
        return "ok"
