"""Judges a record. Each check's name is explained in PROMISES.md.

Nothing here allows for time: an answer binds every request that started after it ended, and no other.
"""

import bisect
import itertools
import math
import operator
from collections import Counter, defaultdict

from tests.audit.closes import check_arrivals, phone_of, reason
from tests.audit.disks import check_disks
from tests.audit.keys import check_keys
from tests.audit.old_phones import check_old_phones
from tests.audit.operating import check_endings
from tests.audit.private import check_privacy, is_private
from tests.audit.recompute import check_versions
from tests.audit.scores import check_scores
from tests.audit.shipping import check_shipping

FINAL = {"bad_request": 400, "bad_token": 401, "bad_ticket": 401, "forbidden": 403, "not_found": 404}
FINAL |= {"stale": 409, "conflict": 409, "too_large": 413, "bad_range": 416}
FINAL |= dict.fromkeys(["bad_format", "bad_layout", "too_many_layers", "bad_examples", "not_finite"], 422)
AGAIN = {"short_body": 400, "digest_mismatch": 400, "key_revoked": 403, "not_received": 404}
AGAIN |= {"idle_timeout": 408, "offset_mismatch": 409, "rate_limited": 429, "maker_full": 429}
AGAIN |= dict.fromkeys(
    ["in_progress", "round_closing", "behind", "overloaded", "draining", "unavailable"], 503
)
STATUS = FINAL | AGAIN | {"no_longer_known": 410}
COME_BACK = {"not_sampled", "already_counted", "maker_full", "round_closing", "paused"}
MAX_VERSION = 2**53
ROUNDING_S = 0.1
LONGEST_GAP = "longest gap in receipts, s"


def update_of(item):
    return *phone_of(item), item["digest"]


def highest_before(sightings):
    """From (time, number) pairs, a function that gives the highest number seen before a time."""
    sightings = sorted(sightings)
    times = [time for time, _ in sightings]
    highest = [-1, *itertools.accumulate((number for _, number in sightings), max)]
    return lambda time: highest[bisect.bisect_left(times, time)]


class Report:
    def __init__(self):
        self.violations = []
        self.seen = Counter()

    def require(self, holds, name, *evidence):
        if not holds:
            self.violations.append((name, " ".join(map(str, evidence))[:1500]))
        return holds


class History:
    """The record, indexed."""

    def __init__(self, events, report):
        self.events = events
        self.ops = defaultdict(list)
        for event in events:
            self.ops[event["op"]].append(event)
        self.reading_at, self.retention_at = self.time_of("reading"), self.time_of("retention")
        self.forgets_at = min(self.retention_at, self.time_of("most_lost"))
        self.resealed_at = self.time_of("seal_key_replaced")
        self.sealed_rounds = {
            event["reply"]["round"]
            for event in self.answered("check_in")
            if event["reply"].get("private_layers") and event["end"] < self.resealed_at
        }
        self.last = max((event["version"] for event in self.ops["last_version"]), default=0)
        self.references = [
            *((event, event["reply"]) for event in self.answered("latest") + self.answered("version")),
            *((event, event["reply"]["target"]) for event in self.answered("release")),
            *((e, e["reply"]["base"]) for e in self.answered("check_in") if "base" in e["reply"]),
        ]
        self.version_before = highest_before(
            [(event["end"], reference["version"]) for event, reference in self.references]
            + [(event["end"], event["version"]) for event in self.answered("receipts")]
        )
        self._negated_after = highest_before(
            (-event["start"], MAX_VERSION - event["reply"]["version"]) for event in self.answered("latest")
        )
        self.attempts = defaultdict(list)
        for event in self.ops["update"]:
            self.attempts[update_of(event)].append(event)
        self.lists = {}
        for event in self.answered("receipts"):
            self.lists.setdefault((event["version"], event["maker"]), event["reply"])
        # A private round lists a keyed hash of each digest. Only the phone's own receipt has both.
        digests = {e["reply"].get("blinded"): e["digest"] for e in self.answered("update") if "reply" in e}
        digests.pop(None, None)
        self.counted = defaultdict(list)
        for (number, maker), receipts in self.lists.items():
            for receipt in receipts:
                report.require(
                    phone_of(receipt)[:2] == (number, maker), "exactly_once", number, maker, receipt
                )
                self.counted[number].append(
                    receipt | {"digest": digests.get(receipt["digest"], receipt["digest"])}
                )

    def answered(self, op):
        return [event for event in self.ops[op] if event["status"] == 200]

    def commands(self, *names):
        return [event for event in self.ops["command"] if event["words"][0] in names]

    def version_after(self, time):
        """The lowest `latest` asked for after a time: nothing newer can have been published by then."""
        return MAX_VERSION - self._negated_after(-time)

    def time_of(self, op):
        return min((event["end"] for event in self.ops[op]), default=math.inf)


def check_answers(history, report):
    for event in history.events:
        report.require("text" not in event, "clear_answers", "not JSON:", event)
        if event.get("status") in (None, 200) or (event["op"], event["status"]) == ("download", 206):
            continue
        code = reason(event)
        report.seen[f"refused {code}"] += 1
        report.require(STATUS.get(code) == event["status"], "clear_answers", event)
        report.require((code in AGAIN) == ("Retry-After" in event), "clear_answers", event)
        if event["method"] != "HEAD":
            reply = event.get("reply", {})
            shape = reply.get("reason"), reply.get("final"), reply.get("retry_after_s") is not None
            report.require(shape == (code, code in FINAL, code in AGAIN), "clear_answers", event)
        # Every token and request here is sound, so only these can be refused for good.
        allowed = {"update": {"stale", "conflict", event.get("flaw")}, "download": {"not_found", "bad_range"}}
        allowed |= {op: {"not_found"} for op in ("version", "release", "receipts", "private")}
        if event["op"] == "update" and code == "key_revoked":
            replaced = any(command["start"] < event["end"] for command in history.commands("keys"))
            report.require(replaced, "clear_answers", "no key was replaced:", event)
        report.require(code not in FINAL or code in allowed.get(event["op"], ()), "clear_answers", event)
        was_sealed = event["op"] == "update" and event["round"] in history.sealed_rounds
        forgets_at = min(history.forgets_at, history.resealed_at) if was_sealed else history.forgets_at
        report.require(code != "no_longer_known" or event["end"] > forgets_at, "kept", event)
    for event in history.answered("private"):
        report.require(False, "private", event)
    for event in history.answered("check_in"):
        reply = event["reply"]
        report.require(reply["status"] == "invited" or reply["reason"] in COME_BACK, "clear_answers", event)


def check_order(history, report):
    for event in history.answered("receipts"):
        first = history.lists[event["version"], event["maker"]]
        report.require(event["reply"] == first, "immutable", "a list of receipts changed:", event)
    references = {}
    for event, reference in history.references:
        first = references.setdefault(reference["version"], reference)
        report.require(reference["manifest"] == first["manifest"], "immutable", first, "became", event)
        report.require(reference["version"] >= event.get("seen", 0), "never_backward", event)
        report.require(reference["version"] == event.get("version", reference["version"]), "immutable", event)
        if event["op"] == "check_in":
            report.require(event["reply"]["round"] == reference["version"] + 1, "quorum", event)
        if event["op"] in ("latest", "check_in"):
            known = history.version_before(event["start"])
            report.require(reference["version"] >= known, "never_backward", known, "was seen before", event)
    for event in history.ops["version"] + history.ops["receipts"]:
        if reason(event) == "not_found" and event["end"] < history.retention_at:
            report.require(event["version"] > history.version_before(event["start"]), "kept", event)
    releases = history.answered("release")
    release_before = highest_before((event["end"], event["reply"]["number"]) for event in releases)
    for event in releases:
        report.require(event["reply"]["number"] >= release_before(event["start"]), "release", event)
    for event in history.ops["release"]:
        report.require(reason(event) != "not_found" or release_before(event["start"]) < 0, "release", event)
    for event in history.ops["retention"]:
        after = [e["version"] for e in history.answered("version") if e["start"] > event["end"]]
        report.require({*event["kept"], history.last} <= set(after), "kept", "after retention:", after)
        report.require(
            releases[-1]["reply"]["target"]["version"] == event["released"], "release", releases[-1]
        )


def check_updates(history, report):
    counted = {}
    for receipt in itertools.chain(*history.counted.values()):
        report.require(phone_of(receipt) not in counted, "exactly_once", "listed twice:", receipt)
        counted[phone_of(receipt)] = receipt
        sent = [event for event in history.attempts.get(update_of(receipt), []) if event["method"] == "PUT"]
        report.require(sent and not sent[0]["flaw"], "exactly_once", "no sound upload behind", receipt)
    for event in history.answered("update"):
        if "reply" in event and event["round"] > history.last:  # the open round has no list yet
            counted.setdefault(phone_of(event), event["reply"])
    sealed_before = highest_before(
        (e["end"], e["round"]) for e in history.ops["update"] if reason(e) == "stale"
    )
    for key, attempts in history.attempts.items():
        receipt = counted.get(key[:3])
        is_counted = receipt is not None and update_of(receipt) == key
        first_sent = min((event["start"] for event in attempts if event["method"] == "PUT"), default=math.inf)
        if key[0] <= max(history.version_before(first_sent), sealed_before(first_sent)):
            report.seen["sent after the seal"] += 1
            report.require(not is_counted, "stale_refused", "counted, though first sent after the seal:", key)
        acknowledged_at = min(
            (event["end"] for event in attempts if event["status"] == 200), default=math.inf
        )
        report.seen["acknowledged"] += acknowledged_at < math.inf
        for event in attempts:
            check_attempt(event, receipt, is_counted, acknowledged_at, history, report)
        check_bodies(attempts, report)
        last = [event for event in attempts if history.reading_at < event["start"] < history.retention_at]
        if is_counted and history.last:
            report.require(
                any(event["status"] == 200 for event in last), "durable", "no receipt at the end:", key
            )
    for event in history.answered("check_in"):
        if event["reply"].get("reason") == "already_counted":
            mine = [key for key in history.attempts if key[1:3] == (event["maker"], event["phone"])]
            known = any(key[:3] in counted or key[0] > history.last for key in mine)
            report.require(known, "no_contradiction", event)


def check_bodies(attempts, report):
    """A phone's retry would hide a server that damages bodies, so "try again" is no excuse here."""
    whole_at = min(
        (e["start"] for e in attempts if e["method"] == "PUT" and "garbled" not in e), default=math.inf
    )
    garbled = [event for event in attempts if "garbled" in event]
    for event in attempts:
        if event["status"] == 200:
            report.require(
                event["end"] > whole_at, "bodies", "a receipt before a sound body was sent:", event
            )
        elif reason(event) in ("digest_mismatch", "short_body"):
            # The start that a PATCH builds on may be from a garbled body that was cut.
            tainted = event["method"] == "PATCH" and any(
                e["server"] == event["server"] and reason(e) != "digest_mismatch" for e in garbled
            )
            report.require("garbled" in event or tainted, "bodies", "a sound body was called damaged:", event)


def check_attempt(event, receipt, is_counted, acknowledged_at, history, report):
    code = reason(event)
    if event["status"] == 200:
        report.seen["resumed"] += event["method"] == "PATCH"
        if report.require(is_counted, "exactly_once", "acknowledged, and not in its round:", event):
            report.require(
                event.get("reply", receipt) == receipt, "same_receipt", receipt, "differs from", event
            )
    elif code in FINAL:
        report.require(not is_counted, "no_contradiction", "counted, and refused for good:", event)
        if code == "stale":
            report.require(not receipt, "no_contradiction", "stale, though the phone is in the round:", event)
            is_open = history.last and event["round"] > history.last + 1  # last + 1 may be sealed
            report.require(not is_open, "stale_refused", "its round is open:", event)
        if code == "conflict":
            report.require(receipt, "no_contradiction", "a conflict with nothing:", event)
    elif code == "not_received":
        report.require(event["start"] < acknowledged_at, "no_contradiction", "after its receipt:", event)
        published = history.version_before(event["start"])
        report.require(event["round"] > published, "stale_refused", published, "was published before", event)


def check_settings(history, manifests, report):
    """Round N has settings that were in force at some time when version N-1 may have been published."""
    first = {"start": -1, "end": -1, "done": True, "settings": history.ops["model"][0]["settings"]}
    changes = [first, *(c | {"done": bool(c["output"])} for c in history.commands("settings"))]
    for number, manifest in manifests.items():
        if not number:
            continue
        before = [e["start"] for e in history.answered("latest") if e["reply"]["version"] < number - 1]
        opened_after = max(before, default=0)
        opened_by = min(event["end"] for event, ref in history.references if ref["version"] >= number - 1)
        replaced = max(c["start"] for c in changes if c["done"] and c["end"] < opened_after)
        possible = [
            c["settings"]
            for c in changes
            if c["start"] < opened_by and (c["start"] >= replaced or not c["done"])
        ]
        used = {"quorum": manifest["round"]["quorum"], "private": is_private(manifest)}
        if not used["private"]:
            used["learning.optimiser"] = manifest["round"]["optimiser"]
        holds = any(settings | used == settings for settings in possible)
        report.require(holds, "settings_fixed", "round", number, "used", used, "not", possible)
    for invitation in (
        event["reply"] for event in history.answered("check_in") if "recipe" in event["reply"]
    ):
        if stated := (manifests.get(invitation["round"], {}).get("round") or {}).get("recipe"):
            report.require(stated == invitation["recipe"], "settings_fixed", stated, "was not in", invitation)


def check_rounds(history, manifests, report):
    """Before the deadline in its invitations, a round closes only at its goal, and caps every maker."""
    goal, deadlines, early = history.ops["model"][0]["goal"], {}, defaultdict(set)
    for event in history.answered("check_in"):
        if (left_s := event["reply"].get("deadline_s", 0)) > 0:
            number = event["reply"]["round"]
            deadlines[number] = min(deadlines.get(number, math.inf), event["start"] + left_s - ROUNDING_S)
    for number, deadline in deadlines.items():
        if history.version_before(deadline) >= number and number in manifests:
            phones = manifests[number]["round"]["phones"]
            due = phones >= goal or manifests[number]["round"]["ended"]
            report.require(due, "closes_when_due", "round", number, "closed early with", phones)
    for event in history.answered("update"):
        if event["end"] < deadlines.get(event["round"], 0):
            early[event["round"], event["maker"]].add(event["phone"])
    for place, phones in early.items():
        report.seen["makers at their cap"] += len(phones) == goal // 2
        report.require(len(phones) <= goal // 2, "maker_cap", place, "has", len(phones), "of", goal)


def check(events, data, report=None):
    report = report or Report()
    history = History(events, report)
    report.seen.update(f"fault {event['name']}" for event in history.ops["healed"])
    for event in history.ops["stall"]:
        report.require(False, "progress", event)
    for event in history.ops["starved"]:
        report.require(event["version"] == 0 and "quorum" in event["says"], "stays_open", event)
    for op, name in (("drained", "drain"), ("resumed", "resume")):
        for event in history.ops[op]:
            report.require(event["answer"]["status"] == 200, name, event)
    report.seen["sums damaged"] = sum(event["sums"] for event in history.ops["damaged"])
    report.seen["losses during a change"] = sum(e["while_running"] for e in history.ops["lost_in_change"])
    times = sorted(
        e["end"]
        for e in history.answered("update")
        if e["method"] == "PUT" and e["end"] > history.time_of("starved")
    )
    report.seen[LONGEST_GAP] = round(max(map(operator.sub, times[1:], times), default=0), 1)
    check_answers(history, report)
    check_order(history, report)
    check_updates(history, report)
    check_arrivals(history, report)
    check_shipping(history, report)
    check_old_phones(history, report)
    if report.require(history.last, "progress", "the run did not reach its final reading"):
        manifests, files = check_versions(history, data, report)
        if manifests:
            check_keys(history, manifests, files, report)
            for one in (
                check_settings,
                check_rounds,
                check_endings,
                check_privacy,
                check_scores,
                check_disks,
            ):
                one(history, manifests, report)
    return report
