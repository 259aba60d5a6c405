"""Changes that make a sound record show a broken promise, each with the check that must notice."""

import json

import numpy as np

from tests.audit import formats
from tests.audit.disks import examine
from tests.audit.private import is_private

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


def first_manifest(events, data, is_wanted=lambda manifest: manifest["version"] == 1):
    keys = {
        event["version"]: event["reply"]["manifest"].split(".")[-1] for event in answered(events, "version")
    }
    manifests = ((key, json.loads(data[key])) for _, key in sorted(keys.items())[1:])
    return next((key, manifest) for key, manifest in manifests if is_wanted(manifest))


def edit_manifest(events, data, edit, *which):
    key, manifest = first_manifest(events, data, *which)
    edit(manifest)
    data[key] = json.dumps(manifest).encode()


def flip_signs(data, body):
    tensors, metadata = formats.unpack(data[body])
    data[body] = formats.pack({name: negated(tensor) for name, tensor in tensors.items()}, metadata)


def negated(tensor):
    if tensor.dtype != np.uint8:
        return tensor ^ np.uint16(0x8000) if tensor.dtype == np.uint16 else -tensor
    flipped = tensor.copy()
    flipped.ravel()[1::18] ^= 0x80  # every group's scale, and a ninth of any factors
    return flipped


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
    flip_signs(data, event["body"])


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
def take_a_second_attempt_for_other_bytes(events, data):
    counted = next(event for event in answered(events, "update") if event["method"] == "PUT")
    events.append(refusal(counted, "conflict", 409, final=True) | {"server": "the one that it left"})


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
    event = next(event for event in reversed(answered(events, "version")) if event["version"] == 2)
    reading_at = next(event["end"] for event in events if event["op"] == "reading")
    events.append(refusal(event, "not_found", 404, final=True) | {"start": reading_at, "end": reading_at})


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


@caught_by("totals")
def replay_a_packed_update_twice(events, data):
    """Every receipt and count stays right. Only the sum has it twice, as if its values were doubled."""
    for event in answered(events, "update"):
        tensors, metadata = formats.unpack(data[event["body"]])
        sizable = all(1e-9 < layer["norm"] < 1e9 for layer in event["reply"]["layers"])
        if sizable and all(rows.dtype == "uint8" and rows.ndim == 2 for rows in tensors.values()):
            doubled = {name: rows.copy() for name, rows in tensors.items()}
            for rows in doubled.values():
                rows[:, :2] = (rows[:, :2].copy().view("<u2") + 0x80).view("u1")
            data[event["body"]] = formats.pack(doubled, metadata)
            return


@caught_by("lean_files")
def move_a_packed_weight_by_four_steps(events, data):
    key = first_manifest(events, data)[1]["layers"][1]["int6"]["name"].split(".")[-1]
    row = formats.unpack(data[key])[0]["blocks.1.weight"][0].tobytes()
    data[key] = data[key].replace(row, row[:4] + bytes([row[4] ^ 4]) + row[5:])


def commands(events, word):
    return [
        event
        for event in events
        if event["op"] == "command" and event["words"][0] == word and event["output"]
    ]


@caught_by("ended")
def end_a_round_unasked(events, data):
    edit_manifest(events, data, lambda manifest: manifest["round"].update(ended=True))


@caught_by("ended")
def misreport_an_ended_round(events, data):
    commands(events, "end-round")[0]["output"]["layers_changed"] += 1


@caught_by("durable")
def give_up_a_receipt_though_a_majority_has_it(events, data):
    answered(events, "unhonoured")[0]["reply"].append(answered(events, "update")[0]["reply"])


def is_revert(manifest):
    return manifest["reverted_to"] is not None


@caught_by("revert")
def revert_unasked(events, data):
    events[:] = [event for event in events if event.get("words", [None])[0] != "revert"]


@caught_by("revert")
def keep_the_momentum_through_a_revert(events, data):
    edit_manifest(events, data, lambda m: m["layers"][-1].update(state=m["learning"]), is_revert)


@caught_by("release")
def roll_back_too_far(events, data):
    commands(events, "release")[-1]["output"]["earlier"].insert(0, 2)


@caught_by("trial")
def give_a_trial_to_another_maker(events, data):
    output = next(c["output"] for c in commands(events, "release") if c["ship"].get("maker"))
    other = next(
        e for e in answered(events, "release") if [e["maker"]] != output["trial"]["audience"]["makers"]
    )
    reply = other["reply"] | {"number": output["number"], "target": output["trial"]["target"]}
    events.append(other | {"phone": "outsider", "reply": reply})


@caught_by("signed")
def give_one_phone_the_release_of_another(events, data):
    answered(events, "release")[0]["asker"] = "0" * 64


@caught_by("signed")
def sign_with_a_replaced_key_at_the_end(events, data):
    first = next(event["reply"]["base"] for event in answered(events, "check_in") if "base" in event["reply"])
    events.append(answered(events, "version")[-1] | {"version": 0, "reply": first})


@caught_by("signed")
def sign_another_receipt(events, data):
    first, *_, last = answered(events, "update")
    last["reply"]["signature"] = first["reply"]["signature"][::-1]


@caught_by("keyring")
def name_a_key_without_the_root(events, data):
    answered(events, "info")[0]["reply"]["keyring"]["text"] += " "


@caught_by("old_ticket")
def take_an_upload_under_a_replaced_ticket_key(events, data):
    event = next(event for event in events if event["op"] == "ticket_retired")
    event["new"] = event["old"]


@caught_by("proof")
def leave_a_receipt_out_of_the_signed_record(events, data):
    edit_manifest(events, data, lambda manifest: manifest["round"]["receipt_lists"].pop())
    for event in answered(events, "proof"):
        if event["version"] == 1:
            event["reply"]["manifest"] = data[first_manifest(events, data)[0]].decode()


@caught_by("account")
def understate_epsilon(events, data):
    edit_manifest(
        events, data, lambda m: m["privacy"].update(epsilon=m["privacy"]["epsilon"] * 0.99), is_private
    )


@caught_by("account")
def forget_what_was_spent(events, data):
    edit_manifest(
        events, data, lambda m: m.update(privacy=None), lambda m: m["privacy"] and not is_private(m)
    )


def first_private_list(events):
    return next(
        e for e in answered(events, "receipts") if any("blinded" in receipt for receipt in e["reply"])
    )


@caught_by("turns")
def count_a_phone_that_should_rest(events, data):
    first = first_private_list(events)
    for event in answered(events, "receipts"):
        if (event["version"], event["maker"]) == (first["version"], first["maker"]):
            event["reply"].append(event["reply"][0] | {"digest": "another"})


@caught_by("blinded")
def show_a_private_norm(events, data):
    first = first_private_list(events)
    first["reply"][0]["layers"][0]["norm"] = 0.5


@caught_by("blinded")
def store_a_private_digest(events, data):
    event = next(event for event in answered(events, "update") if "blinded" in event["reply"])
    next(event for event in events if event["op"] == "searched")["found"].append(event["digest"])


@caught_by("noised")
def publish_a_private_total_below_quorum(events, data):
    edit_manifest(
        events, data, lambda manifest: manifest["round"]["layers"][0].update(total_hash="0"), is_private
    )


@caught_by("private_totals")
def flip_the_signs_of_the_private_updates(events, data):
    for body in {event["body"] for event in answered(events, "update") if "blinded" in event["reply"]}:
        flip_signs(data, body)


@caught_by("noised")
def halve_the_noise(events, data):
    for key in next(event for event in events if event["op"] == "noise")["bytes"].values():
        data[key] = (np.frombuffer(data[key], "<i8") // 2).tobytes()


@caught_by("budget")
def invite_past_the_budget(events, data):
    edit_manifest(events, data, lambda m: m["privacy"]["period"]["budget"].update(rounds=1), is_private)
    number = first_manifest(events, data, is_private)[1]["version"]
    event = next(event for event in answered(events, "check_in") if event["reply"].get("private_layers"))
    events.append(event | {"reply": event["reply"] | {"round": number + 1}})


@caught_by("scores")
def count_the_scores_of_other_bodies(events, data):
    for event in events:
        if event["op"] == "scored" and "score" in event["scores"]:
            event["scores"]["score"] = event["scores"]["score"].replace("03.", "04.")


@caught_by("scores")
def count_missing_words_as_zeros(events, data):
    for event in events:
        if event["op"] == "scored" and "score" in event["scores"]:
            event["scores"].setdefault("words", "0 0")


@caught_by("settings_fixed")
def name_another_recipe(events, data):
    edit_manifest(events, data, lambda manifest: manifest["round"]["recipe"].update(steps=999))


@caught_by("sealed")
def store_a_sum_in_the_clear(events, data):
    clear = np.rint(np.random.default_rng(0).normal(0, 2**15, 2**14)).astype("<i4").tobytes()
    events.append({"op": "blob", **examine([clear], [])})


@caught_by("sealed")
def cut_an_update_into_pieces_in_the_clear(events, data):
    """No piece shrinks, and none alone has a run of the update's bytes."""
    body = np.random.default_rng(0).bytes(3000)
    events.append({"op": "blob", **examine([body[start::3] for start in range(3)], [body[-24:]])})


def punctual(events, reason, status, after_s):
    """When a round began to close, and an answer in it from a server that nothing upset."""
    closing = next(event for event in events if event["op"] == "closing")
    answer = refusal(answered(events, "update")[0], reason, status, final=reason == "stale")
    answer |= {"phone": "punctual", "round": closing["round"], "server": "http://sound"}
    answer |= {"start": closing["at"] + after_s - 0.1, "end": closing["at"] + after_s}
    events += [answer, {"op": "upset", "at": closing["at"] - 9, "host": "sound", "what": "joined"}]
    return closing["at"], answer


@caught_by("arrived")
def refuse_a_body_that_had_arrived(events, data):
    closing_at, answer = punctual(events, "stale", 409, 1)
    events.append({"op": "whole", "at": closing_at - 2, "answer": answer})


@caught_by("arrived")
def refuse_a_body_that_had_only_just_arrived(events, data):
    closing_at, answer = punctual(events, "stale", 409, 1)
    times = dict.fromkeys(["at", "acknowledged_at"], closing_at - 0.5)
    events.append({"op": "whole", **times, "asked_for": True, "answer": answer})


@caught_by("arrived")
def close_over_a_body_that_was_told_to_try_again(events, data):
    closing_at, answer = punctual(events, "unavailable", 503, -1)
    punctual(events, "stale", 409, 0.5)
    events.append(
        {"op": "whole", **dict.fromkeys(["at", "acknowledged_at"], closing_at - 1.1), "answer": answer}
    )


def lose_a_server_and_seal(events, loss, waited_s):
    """The body came just before closing began, and its phone never heard from that server."""
    closing_at, answer = punctual(events, None, 503, -0.4)
    answer |= {"status": None, "error": "ServerDisconnectedError"}
    times = dict.fromkeys(["at", "acknowledged_at"], answer["start"])
    sealed = next(event for event in events if event["op"] == "sealed" and event["round"] == answer["round"])
    sealed["at"] = answer["start"] + waited_s
    events += [{"op": "whole", **times, "asked_for": True, "answer": answer}, loss(closing_at)]


@caught_by("arrived")
def seal_too_soon_after_a_fence(events, data):
    lose_a_server_and_seal(events, lambda at: {"op": "upset", "at": at, "host": "sound", "what": "fenced"}, 9)


@caught_by("arrived")
def seal_too_soon_over_a_frozen_server(events, data):
    frozen = {"op": "frozen", "servers": ["http://sound"]}
    lose_a_server_and_seal(events, lambda at: frozen | {"start": at, "end": at + 9}, 4)


@caught_by("old_phones")
def give_an_old_phone_a_receipt_that_is_not_counted(events, data):
    event = answered(events, "update")[0] | {
        "op": "old_phone",
        "outcome": "receipt",
        "phone": "old-uncounted",
        "release": "0.2.0",
    }
    events.append(event | {"told": [event["round"], event["digest"], [0]]})


@caught_by("private_step")
def misstate_a_private_rate(events, data):
    def has_a_step(manifest):
        return is_private(manifest) and any(layer["applied"] for layer in manifest["round"]["layers"])

    def double(manifest):
        for layer in manifest["round"]["layers"]:
            layer["rate"] = layer["rate"] and 2 * layer["rate"]

    edit_manifest(events, data, double, has_a_step)
