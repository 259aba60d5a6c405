"""No answer about an update contradicts another, or the published list of its round's receipts."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason
from layerfold.sim.chaos.checker.history import History, Violation, describe
from layerfold.sim.chaos.record import Update

Seat = tuple[int, str, str]
"""A phone in a round."""


def _seat(holder: Update | Receipt) -> Seat:
    return holder.round, holder.maker, holder.phone


def violations(history: History) -> Iterator[Violation]:
    given = {answer.said for answers in history.receipts.values() for answer in answers}
    given.update(
        receipt for answers in history.lists.values() for answer in answers for receipt in answer.said
    )
    counted: dict[Seat, set[Receipt]] = defaultdict(set)
    for receipt in given:
        counted[_seat(receipt)].add(receipt)
    for (number, maker, phone), receipts in counted.items():
        if len(receipts) > 1:
            yield Violation("counted_once", f"{maker}/{phone} has {len(receipts)} receipts in round {number}")
    yield from _lists(history)
    yield from _receipts(history, given)
    yield from _refusals(history, counted)


def _lists(history: History) -> Iterator[Violation]:
    for (number, maker), answers in history.lists.items():
        name = f"{maker}'s list for round {number}"
        receipts = Counter(answers[0].said)
        if any(Counter(answer.said) != receipts for answer in answers):
            yield Violation("clear_answers", f"{name} changed")
        if any(count > 1 for count in receipts.values()):
            yield Violation("counted_once", f"{name} holds a receipt twice")
        if any((receipt.round, receipt.maker) != (number, maker) for receipt in receipts):
            yield Violation("clear_answers", f"{name} holds a receipt of another round or maker")
    for digest, replies in history.receipts.items():
        update = history.updates[digest]
        if any(reply.said.digest != digest for reply in replies):
            yield Violation("clear_answers", f"{describe(update)} got the receipt of other bytes")
        lists = history.lists.get((update.round, update.maker))
        if lists and replies[0].said not in lists[-1].said:
            yield Violation(
                "counted_once", f"{describe(update)} was acknowledged ({replies[0]}), and is not listed"
            )


def _receipts(history: History, given: set[Receipt]) -> Iterator[Violation]:
    sealed_by_s: dict[int, float] = defaultdict(lambda: math.inf)
    for answer in history.refusals:
        if answer.said == "stale":
            number = history.updates[answer.exchange.subject].round
            sealed_by_s[number] = min(sealed_by_s[number], answer.exchange.ended_s)
    for receipt in given:
        sent_s = history.first_sent_s.get(receipt.digest)
        if sent_s is None:
            if not _from_earlier_run(history, receipt):
                yield Violation("counted_once", f"round {receipt.round} counted {receipt.digest}, never sent")
            continue
        update = history.updates[receipt.digest]
        if receipt.round != update.round:
            yield Violation("stale_refused", f"{describe(update)} was counted in round {receipt.round}")
        elif sent_s > sealed_by_s[update.round] or history.version_known_at(sent_s) >= update.round:
            yield Violation("stale_refused", f"{describe(update)} was sent after the seal, and was counted")
        elif (_seat(receipt), receipt.profile) != (_seat(update), update.profile):
            yield Violation("clear_answers", f"{describe(update)} got a receipt for another phone or profile")


def _from_earlier_run(history: History, receipt: Receipt) -> bool:
    """Only the round that was open when the record began can hold other phones than its own."""
    start = history.start
    return receipt.round == start.first_version + 1 and not receipt.phone.startswith(start.phone_prefix)


def _refusals(history: History, counted: dict[Seat, set[Receipt]]) -> Iterator[Violation]:
    for answer in history.refusals:
        exchange, reason = answer
        if exchange.ask not in ("upload", "lookup"):
            if Reason(reason).final and reason != "not_found":
                yield Violation("clear_answers", f"a well-formed {exchange.ask} was {reason} ({answer})")
            continue
        update = history.updates[exchange.subject]
        told = f"{describe(update)} was {reason} ({answer})"
        digests = {receipt.digest for receipt in counted.get(_seat(update), ())}
        if Reason(reason).final and update.digest in digests:
            yield Violation("counted_once", f"{told}, and it was counted")
        elif reason == "stale" and digests:
            yield Violation("clear_answers", f"{told}, though that phone was counted")
        elif reason == "conflict" and (update.round, update.maker) in history.lists:
            if not any(history.first_sent_s.get(other, math.inf) < exchange.ended_s for other in digests):
                yield Violation(
                    "clear_answers", f"{told}, though no other bytes of that phone had been counted"
                )
        elif reason == "not_received":
            receipts = history.receipts.get(update.digest, [])
            if any(receipt.exchange.ended_s < exchange.began_s for receipt in receipts):
                yield Violation("counted_once", f"{told}, after its receipt")
            elif history.version_known_at(exchange.began_s) >= update.round:
                yield Violation("stale_refused", f"{told}, after its round was published")
        elif Reason(reason).final and reason not in ("stale", "conflict", "not_finite"):
            yield Violation("clear_answers", f"{told}, though it is well formed")
