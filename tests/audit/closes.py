"""Checks that a close refuses no body that had arrived. Only the servers' logs tell when a close began."""

from urllib.parse import urlsplit

# What a phone has written may still be on its way through a busy machine's buffers.
ON_ITS_WAY_S = 1.0
# The leader logs `closing` just after it begins.
LOGGED_WITHIN_S = 0.25


def record_closes(cluster, record):
    for node in cluster.aggregators:
        for event in node.logged("closing", "fenced", "joined", "draining"):
            at = event["at"] - record.began_unix
            if event["event"] == "closing":
                record.add("closing", at=at, round=event["round"])
            else:
                record.add("upset", at=at, host=event.get("name", node.host), what=event["event"])


def had_arrived(event, closing_at):
    """It was written long before. Or the server had asked for it, and its machine had acknowledged it all."""
    is_certain = (
        event.get("asked_for") and event.get("acknowledged_at", closing_at) + LOGGED_WITHIN_S < closing_at
    )
    return is_certain or event["at"] + ON_ITS_WAY_S < closing_at


def waited_its_turn(answer, closing_at, history):
    """A phone has one upload open on a server, so a body behind its own unfinished one has not been taken."""
    whole = [e["answer"] for e in history.ops["whole"] if had_arrived(e, closing_at)]
    return any(
        all(other[name] == answer[name] for name in ("round", "maker", "phone", "server"))
        and other["method"] in ("PUT", "PATCH")
        and other["start"] < closing_at < other["end"] + ON_ITS_WAY_S
        and other not in whole
        for other in history.ops["update"]
    )


def check_arrivals(history, report):
    """A server that was frozen, fenced or stopped meanwhile is excused, as is one that had answered."""
    began = {}
    for event in history.ops["closing"]:
        began[event["round"]] = min(event["at"], began.get(event["round"], event["at"]))
    counted = {
        (r["round"], r["maker"], r["phone"]) for receipts in history.counted.values() for r in receipts
    }
    full = [event for event in history.ops["update"] if event.get("Layerfold-Reason") == "maker_full"]
    capped = {(event["round"], event["maker"], event["phone"]) for event in full}
    for event in history.ops["whole"]:
        answer = event["answer"]
        closing_at = began.get(answer["round"], 0)
        if not (had_arrived(event, closing_at) and closing_at < answer["end"]):
            continue
        report.seen["bodies waiting at a close"] += 1
        if answer.get("Layerfold-Reason") not in ("stale", "round_closing"):
            continue
        if (answer["round"], answer["maker"], answer["phone"]) in counted:
            continue
        if (answer["round"], answer["maker"], answer["phone"]) in capped:
            continue
        if waited_its_turn(answer, closing_at, history):
            report.seen["bodies behind their phone's other upload"] += 1
            continue
        host, first, last = urlsplit(answer["server"]).hostname, answer["start"], answer["end"]
        excused = any(e["host"] == host and first < e["at"] < last + 1 for e in history.ops["upset"])
        excused |= any(
            answer["server"] in e["servers"] and e["start"] < last and e["end"] > first
            for e in history.ops["frozen"]
        )
        report.seen["bodies lost with their server"] += excused
        report.require(excused, "arrived", "closing began at", closing_at, "after", event)
