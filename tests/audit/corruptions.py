"""Changes that make a sound record show a broken promise, each with the check that must notice."""

import json

from tests.audit import formats

CORRUPTIONS = []


def caught_by(name):
    return lambda corrupt: CORRUPTIONS.append((name, corrupt))


def answered(events, op):
    return [event for event in events if event["op"] == op and event["status"] == 200 and "reply" in event]


def refusal(event, reason, status, final):
    reply = {"reason": reason, "final": final, "retry_after_s": None if final else 1}
    headers = {"Layerfold-Reason": reason} | ({} if final else {"Retry-After": "1"})
    return event | headers | {"status": status, "reply": reply}


def lists_of_first_receipt(events):
    receipt = answered(events, "update")[0]["reply"]
    return receipt, [event["reply"] for event in answered(events, "receipts") if receipt in event["reply"]]


def first_manifest(events, data):
    name = next(event["reply"]["manifest"] for event in answered(events, "version") if event["version"] == 1)
    key = name.split(".")[-1]
    return key, json.loads(data[key])


def edit_manifest(events, data, edit):
    key, manifest = first_manifest(events, data)
    edit(manifest)
    data[key] = json.dumps(manifest).encode()


@caught_by("exactly_once")
def lose_an_acknowledged_update(events, data):
    receipt, lists = lists_of_first_receipt(events)
    for receipts in lists:
        receipts.remove(receipt)


@caught_by("exactly_once")
def count_an_update_twice(events, data):
    receipt, lists = lists_of_first_receipt(events)
    for receipts in lists:
        receipts.append(receipt)


@caught_by("totals")
def flip_the_signs_of_an_update(events, data):
    """Every norm and receipt stays right, so only the total can show it."""
    event = next(
        event
        for event in answered(events, "update")
        if any(layer["multiplier"] and layer["norm"] > 1e-9 for layer in event["reply"]["layers"])
    )
    tensors, metadata = formats.unpack(data[event["body"]])
    flipped = {name: t ^ 0x8000 if t.dtype == "uint16" else -t for name, t in tensors.items()}
    data[event["body"]] = formats.pack(flipped, metadata)


@caught_by("arithmetic")
def misstate_a_multiplier(events, data):
    receipt, lists = lists_of_first_receipt(events)
    for receipts in lists:
        layer = receipts[receipts.index(receipt)]["layers"][0]
        layer["multiplier"] = layer["multiplier"] * 1.000001 or 1.0


@caught_by("same_receipt")
def answer_a_retry_differently(events, data):
    answered(events, "update")[0]["reply"]["examples"] += 1


@caught_by("no_contradiction")
def call_a_counted_update_stale(events, data):
    events.append(refusal(answered(events, "update")[0], "stale", 409, final=True))


@caught_by("no_contradiction")
def forget_a_receipt(events, data):
    event = answered(events, "update")[0]
    events.append(refusal(event, "not_received", 404, final=False) | {"start": event["end"] + 1})


@caught_by("clear_answers")
def fail_with_no_reason(events, data):
    events.append(answered(events, "latest")[0] | {"status": 500, "reply": {}})


@caught_by("stale_refused")
def count_an_update_sent_after_publication(events, data):
    digest = answered(events, "update")[0]["digest"]
    for event in events:
        if event.get("digest") == digest:
            event["start"] = events[-1]["end"]


@caught_by("never_backward")
def serve_an_older_latest(events, data):
    first, *_, last = answered(events, "latest")
    last.update(reply=first["reply"], seen=0)


@caught_by("immutable")
def give_a_number_to_another_manifest(events, data):
    first, *_, last = answered(events, "latest")
    last["reply"]["manifest"] = first["reply"]["manifest"]


@caught_by("weights")
def change_the_last_bit_of_a_weight(events, data):
    _, manifest = first_manifest(events, data)
    index = next(i for i, layer in enumerate(manifest["round"]["layers"]) if layer["applied"])
    key = manifest["layers"][index]["float32"]["name"].split(".")[-1]
    data[key] = data[key][:-4] + bytes([data[key][-4] ^ 1]) + data[key][-3:]


@caught_by("quorum")
def apply_layers_below_quorum(events, data):
    edit_manifest(events, data, lambda manifest: manifest["round"].update(quorum=1000))


@caught_by("settings_fixed")
def change_settings_in_an_open_round(events, data):
    """The first change comes two versions after the start."""
    edit_manifest(events, data, lambda manifest: manifest["round"].update(quorum=2, optimiser="muon"))


@caught_by("durable")
def lose_a_file_with_the_minority(events, data):
    name = first_manifest(events, data)[1]["layers"][0]["float32"]["name"]
    events[:] = [event for event in events if event.get("name") != name]


@caught_by("release")
def lower_the_release_number(events, data):
    last = answered(events, "release")[-1]
    events.append(last | {"start": last["end"] + 1, "reply": last["reply"] | {"number": 0}})


@caught_by("kept")
def drop_a_version_with_no_retention(events, data):
    event = next(event for event in reversed(answered(events, "version")) if event["version"] == 0)
    events.append(refusal(event, "not_found", 404, final=True))


@caught_by("stays_open")
def publish_with_no_layer_at_quorum(events, data):
    next(event for event in events if event["op"] == "starved")["version"] = 1


@caught_by("never_backward")
def invite_to_an_older_base(events, data):
    first = next(event for event in answered(events, "check_in") if "base" in event["reply"])
    events.append(first | {"start": events[-1]["end"]})


@caught_by("bodies")
def damage_a_sound_body(events, data):
    events.append(refusal(answered(events, "update")[0], "digest_mismatch", 400, final=False))


@caught_by("bodies")
def accept_a_garbled_body(events, data):
    digest = answered(events, "update")[0]["digest"]
    for event in events:
        if event.get("digest") == digest:
            event["garbled"] = True


def last_bundle(events):
    return next(event for event in reversed(events) if event["op"] == "download")


@caught_by("downloads")
def ignore_a_range_of_a_bundle(events, data):
    """The headers are right, and the bytes start too early."""
    event = last_bundle(events)
    size = event["size"]
    headers = {"Content-Length": str(size - 1), "Content-Range": f"bytes 1-{size - 1}/{size}"}
    events.append(event | headers | {"status": 206, "range": "1-"})


@caught_by("downloads")
def refuse_a_new_versions_bundle(events, data):
    event = refusal(last_bundle(events), "not_found", 404, final=True)
    events.append(event | {"end": next(e["end"] for e in events if e["op"] == "reading")})


@caught_by("drain")
def drop_an_arriving_upload_on_sigterm(events, data):
    next(event for event in events if event["op"] == "drained")["answer"]["status"] = None


def put_off_the_first_deadline(events):
    """On a slow machine, the first round is overdue before anyone is invited."""
    for event in answered(events, "check_in"):
        if event["reply"].get("round") == 1:
            event["reply"]["deadline_s"] = 3600


@caught_by("maker_cap")
def give_one_maker_the_whole_round(events, data):
    put_off_the_first_deadline(events)
    event = answered(events, "update")[0]
    events += [event | {"phone": f"invented-{i}"} for i in range(20)]


@caught_by("closes_when_due")
def close_before_the_goal_and_the_deadline(events, data):
    edit_manifest(events, data, lambda manifest: manifest["round"].update(phones=3))
    put_off_the_first_deadline(events)
