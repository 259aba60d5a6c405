"""Checks that a close refuses no body that had arrived. Only the servers' logs tell when a close began."""

from collections import defaultdict
from urllib.parse import urlsplit

# What a phone has written may still be on its way through a busy machine's buffers.
ON_ITS_WAY_S = 1.0
# The leader logs `closing` just after it begins.
LOGGED_WITHIN_S = 0.25
# After one of these the close waits for the phone, for this many times `flush_s` at least.
GIVEN_UP, WAITS_IN_FLUSHES = ("unavailable", "behind", "draining", "in_progress", "rate_limited"), 4
REJOINED_WITHIN_S = 15


def reason(event):
    return event.get("Layerfold-Reason")


def phone_of(item):
    return item["round"], item["maker"], item["phone"]


def record_closes(cluster, record):
    flush_s = cluster.variant.aggregator.get("flush_s", 5)
    for node in cluster.aggregators:
        for event in node.logged("closing", "fenced", "joined", "draining"):
            at = event["at"] - record.began_unix
            if event["event"] == "closing":
                record.add("closing", at=at, round=event["round"], flush_s=flush_s)
            else:
                record.add("upset", at=at, host=event.get("name", node.host), what=event["event"])


def had_arrived(event, closing_at):
    """It was written long before. Or the server had asked for it, and its machine had acknowledged it all."""
    is_certain = (
        event.get("asked_for") and event.get("acknowledged_at", closing_at) + LOGGED_WITHIN_S < closing_at
    )
    return is_certain or event["at"] + ON_ITS_WAY_S < closing_at


def upsets_of(history, server):
    host = urlsplit(server).hostname
    return sorted((e["at"], e["what"]) for e in history.ops["upset"] if e["host"] == host)


def was_lost(history, server, first, last, flush_s):
    """The server left the cluster between those times, or was frozen past the close's patience."""
    return any(first < at < last + 1 for at, _ in upsets_of(history, server)) or any(
        server in e["servers"] and e["start"] < last and e["end"] > max(first, e["start"] + flush_s / 2)
        for e in history.ops["frozen"]
    )


def could_not_keep_its_place(history, answer, refusal, others):
    """For a body that was given up: its server was no member then, or its resend met a revoked key."""
    upsets = upsets_of(history, answer["server"])
    before = [what for at, what in upsets if at <= answer["start"]]
    after = [(at, what) for at, what in upsets if at > answer["start"]]
    # A fence whose answer was lost is in no log, and shows only when the server joins again.
    rejoined = any(what == "joined" and at < refusal["end"] + REJOINED_WITHIN_S for at, what in after[:1])
    is_revoked = any(
        reason(one) == "key_revoked" and answer["start"] < one["end"] and one["start"] < refusal["end"]
        for one in others
    )
    return before[-1:] != ["joined"] or rejoined or is_revoked


def refusal_of(event, closing, answers):
    """The answer which shows that the close went on without this body, if it had no right to."""
    answer = event["answer"]
    if reason(answer) in ("stale", "round_closing"):
        return answer if closing["at"] < answer["end"] else None
    # A phone stops writing when it is answered, so only the server's machine can vouch for such a body.
    is_certain = event.get("acknowledged_at", closing["at"]) + LOGGED_WITHIN_S < closing["at"]
    if reason(answer) not in GIVEN_UP or not is_certain:
        return None
    until = answer["start"] + WAITS_IN_FLUSHES * closing["flush_s"]
    return next((one for one in answers if reason(one) == "stale" and one["end"] < until), None)


def check_arrivals(history, report):
    began, answers = {}, defaultdict(list)
    for event in sorted(history.ops["closing"], key=lambda event: event["at"]):
        began.setdefault(event["round"], event)
    for event in history.ops["update"]:
        answers[phone_of(event)].append(event)
    counted = {phone_of(receipt) for receipts in history.counted.values() for receipt in receipts}
    for event in history.ops["whole"]:
        answer = event["answer"]
        closing, others = began.get(answer["round"]), answers[phone_of(answer)]
        if not (closing and had_arrived(event, closing["at"])):
            continue
        report.seen["bodies waiting at a close"] += closing["at"] < answer["end"]
        report.seen["whole bodies given up"] += reason(answer) in GIVEN_UP
        if phone_of(answer) in counted or any(reason(one) == "maker_full" for one in others):
            continue
        if refusal := refusal_of(event, closing, others):
            excused = was_lost(history, answer["server"], answer["start"], refusal["end"], closing["flush_s"])
            excused |= refusal is not answer and could_not_keep_its_place(history, answer, refusal, others)
            report.seen["bodies lost with their server"] += excused
            report.require(excused, "arrived", "closing began at", closing["at"], "after", event)
