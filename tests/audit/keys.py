"""Checks every signature back to the root key, through replacements of the keys, and the makers' proofs."""

import json

from tests.audit.formats import file_hash, is_signed


def statement(receipt):
    layers = ",".join(str(index) for index in sorted(entry["layer"] for entry in receipt["layers"]))
    words = [receipt[name] for name in ("round", "maker", "phone")]
    words += [receipt.get("blinded") or receipt["digest"], receipt["examples"], layers]
    return " ".join(["layerfold receipt 1", *map(str, words)])


def key_of_round(keyring, number):
    earlier = (old["key"] for old in keyring["earlier_keys"] if old["last_round"] >= number)
    return next(earlier, keyring["manifest_key"])


def check_keyrings(history, report):
    """Returns the last keyring, and every key that the root was seen to name."""
    root, keyrings = history.ops["root"][0]["key"], {}
    for event in history.answered("info") + history.answered("proof"):
        if not (signed := event["reply"]["keyring"]):
            continue
        holds = is_signed(root, signed["signature"], b"layerfold keyring\n" + signed["text"].encode())
        report.require(holds, "keyring", "the root did not sign", signed)
        keyring = json.loads(signed["text"])
        first = keyrings.setdefault(keyring["number"], keyring)
        report.require(keyring == first, "keyring", first, "became", keyring)
    last = json.loads(history.answered("info")[-1]["reply"]["keyring"]["text"])
    replacements = [command["output"] for command in history.commands("keys") if command["output"]]
    numbers = [output["keyring"] for output in replacements]
    report.require(numbers == sorted(set(numbers)), "keyring", "numbers must rise:", numbers)
    report.require(last["number"] >= max(*keyrings, *numbers), "keyring", "the last is", last)
    report.seen["keys replaced"] = len(replacements)
    return last, {output["manifest_key"] for output in [*keyrings.values(), *replacements]}


def check_keys(history, manifests, files, report):
    keyring, keys = check_keyrings(history, report)
    current = keyring["manifest_key"]
    # A server may take a moment to hear of a new key, so any serves until the final reading.
    keys.add(history.ops["root"][0]["endorsed"]["manifest_key"])
    keys |= {earlier["key"] for earlier in keyring["earlier_keys"]}
    claims = {
        (reference["signature"], files[reference["manifest"]], event["start"] > history.reading_at)
        for event, reference in history.references
        if reference["manifest"] in files
    }
    for event in history.answered("release"):
        reply, target = event["reply"], event["reply"]["target"]
        text = (
            f"layerfold release 1 {reply['number']} {target['version']} {target['manifest']} {event['asker']}"
        )
        claims.add((reply["signature"], text.encode(), event["start"] > history.reading_at))
    for signature, text, at_the_end in claims:
        holds = any(is_signed(key, signature, text) for key in ([current] if at_the_end else keys))
        report.require(holds, "signed", text[:200], "at the end" * at_the_end)

    receipts = [event["reply"] for event in history.answered("update") if "reply" in event]
    for number, text, signature in {(r["round"], statement(r), r["signature"]) for r in receipts}:
        report.require(is_signed(key_of_round(keyring, number), signature, text.encode()), "signed", text)

    for event in history.answered("proof"):
        proof, manifest = event["reply"], manifests[event["version"]]
        statements = sorted(map(statement, history.lists[event["version"], event["maker"]]))
        holds = sorted(proof["statements"]) == statements and json.loads(proof["manifest"]) == manifest
        holds &= (
            not statements or file_hash("\n".join(statements).encode()) in manifest["round"]["receipt_lists"]
        )
        holds &= is_signed(current, proof["signature"], proof["manifest"].encode())
        report.require(holds, "proof", event["maker"], "in round", event["version"])
        report.seen["proofs"] += 1

    for event in history.ops["ticket_retired"]:
        answers = event["old"]["status"], event["new"].get("Layerfold-Reason")
        report.require(answers == (200, "key_revoked"), "old_ticket", event)
