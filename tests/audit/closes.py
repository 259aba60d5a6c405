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
# And this many for the phones of a server that was fenced or stopped.
ORPHANS_IN_FLUSHES = 2


def reason(event):
    return event.get("Layerfold-Reason")


def phone_of(item):
    return item["round"], item["maker"], item["phone"]


def record_closes(cluster, record):
    flush_s = cluster.variant.aggregator.get("flush_s", 5)
    for node in cluster.aggregators:
        for event in node.logged("closing", "sealed", "fenced", "joined", "draining"):
            at = event["at"] - record.began_unix
            if event["event"] in ("closing", "sealed"):
                record.add(event["event"], at=at, round=event["round"], flush_s=flush_s)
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


def was_frozen(history, server, first, last, for_s):
    return any(
        server in e["servers"] and e["start"] < last and e["end"] > max(first, e["start"] + for_s)
        for e in history.ops["frozen"]
    )


def was_lost(history, server, first, last, flush_s):
    """The server left the cluster between those times, or was frozen past the close's patience."""
    has_left = any(first < at < last + 1 for at, _ in upsets_of(history, server))
    return has_left or was_frozen(history, server, first, last, flush_s / 2)


def wait_owed_in_flushes(history, event, sealed_at):
    """From its arrival, to a body whose server was then lost. Nothing if it came after the fence."""
    server, arrived_at = event["answer"]["server"], event["answer"]["start"]
    upsets = upsets_of(history, server)
    before = [what for at, what in upsets if at <= arrived_at + LOGGED_WITHIN_S]
    after = [what for at, what in upsets if arrived_at + LOGGED_WITHIN_S < at < sealed_at]
    # A connection that was never accepted takes bytes too, and `joined` does not say when the fence came.
    was_taken = event.get("asked_for") or (server.startswith("https") and after[:1] != ["joined"])
    if before[-1:] != ["joined"] or not was_taken:
        return 0
    return ORPHANS_IN_FLUSHES if after else int(was_frozen(history, server, arrived_at, sealed_at, 0))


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


def check_the_wait(history, report, event, sealed, answers):
    """A lost server excuses the loss of a body only if the close waited for the phone to send it again."""
    answer = event["answer"]
    is_sound = "acknowledged_at" in event and not answer.get("flaw") and not answer.get("garbled")
    is_sound &= not any(reason(one) == "key_revoked" for one in answers)
    if not (is_sound and reason(answer) in (None, "stale", "round_closing", *GIVEN_UP)):
        return
    if flushes := wait_owed_in_flushes(history, event, sealed["at"]):
        report.seen["waits for a lost server's phones"] += 1
        has_waited = sealed["at"] >= answer["start"] + flushes * sealed["flush_s"]
        report.require(
            has_waited, "arrived", "its server was lost, and the seal came at", sealed["at"], event
        )


def check_arrivals(history, report):
    seals = {event["round"]: event for event in history.ops["sealed"]}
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
        if sealed := seals.get(answer["round"]):
            check_the_wait(history, report, event, sealed, others)
        if refusal := refusal_of(event, closing, others):
            excused = was_lost(history, answer["server"], answer["start"], refusal["end"], closing["flush_s"])
            excused |= refusal is not answer and could_not_keep_its_place(history, answer, refusal, others)
            report.seen["bodies lost with their server"] += excused
            report.require(excused, "arrived", "closing began at", closing["at"], "after", event)
