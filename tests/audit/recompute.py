"""Rebuilds every published version from the bytes that phones sent."""

import json

import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from tests.audit import formats
from tests.audit.downloads import check_downloads
from tests.audit.formats import F32


def is_signed(key, signature, data):
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(bytes.fromhex(signature), data)
    except InvalidSignature:
        return False
    return True


def final_reading(history, data, report):
    """The manifests and files as served with a minority of disks lost, or None if one is missing."""
    files, reading_at = {}, history.reading_at
    for event in history.answered("file"):
        content = data[event["bytes"]]
        report.require(event["name"].endswith("." + formats.file_hash(content)), "immutable", event)
        if event["start"] > reading_at:
            files[event["name"]] = content
    references = {e["version"]: e["reply"] for e in history.answered("version") if e["start"] > reading_at}
    listed = {(e["version"], e["maker"]) for e in history.answered("receipts") if e["start"] > reading_at}
    key, makers = history.answered("info")[0]["reply"]["manifest_key"], history.ops["model"][0]["makers"]
    manifests = {}
    for number in range(history.last + 1):
        reference = references.get(number, {})
        if not report.require(reference.get("manifest") in files, "durable", "version", number, "is gone"):
            return None
        content = files[reference["manifest"]]
        manifest = manifests[number] = json.loads(content)
        report.require(is_signed(key, reference["signature"], content), "immutable", "signature of", number)
        chain = manifest["format"], manifest["version"], manifest["previous"]
        report.require(
            chain == (1, number, references.get(number - 1, {}).get("manifest")), "immutable", chain
        )
        wanted = [layer[kind] for layer in manifest["layers"] for kind in ("float32", "bfloat16")]
        wanted.append(manifest["frozen"])
        missing = [file for file in wanted if len(files.get(file["name"], b"")) != file["size_bytes"]]
        missing += [maker for maker in makers if number and (number, maker) not in listed]
        if not report.require(not missing, "durable", "version", number, "lacks", missing):
            return None
    return manifests, files


def arrays_of(layer, content, scale=None):
    tensors = formats.unpack(content)[0]
    return [formats.widen(tensors[tensor["name"]], scale) for tensor in layer["tensors"]]


def check_first(manifest, files, model, report):
    layout, original = manifest["layout"], formats.unpack(model)[0]
    names = [t["name"] for layer in layout["layers"] for t in layer["tensors"]] + [
        t["name"] for t in layout["frozen"]
    ]
    report.require(sorted(names) == sorted(original), "layout", names)
    for file in [manifest["frozen"], *(layer["float32"] for layer in manifest["layers"])]:
        for name, tensor in formats.unpack(files[file["name"]])[0].items():
            report.require(np.array_equal(tensor, original[name]), "layout", name, "changed in version 0")


def sent_layers(receipt, layout, history, data, report):
    """Each layer that the phone really sent, with what its receipt says of it."""
    key = receipt["round"], receipt["maker"], receipt["phone"], receipt["digest"]
    attempts = history.attempts.get(key)
    if not attempts or attempts[0]["flaw"]:
        return  # reported as exactly_once
    body = data[attempts[0]["body"]]
    tensors, metadata = formats.unpack(body)
    kind = "xxh3" if len(receipt["digest"]) == 32 else "blake3"
    sent = [i for i, layer in enumerate(layout["layers"]) if layer["tensors"][0]["name"] in tensors]
    stated = {entry["layer"]: entry for entry in receipt["layers"]}
    facts = formats.DIGESTS[kind](body), int(metadata["examples"]), attempts[0]["profile"], sent
    claims = (
        receipt["digest"],
        receipt["examples"],
        receipt["profile"],
        sorted(e["layer"] for e in receipt["layers"]),
    )
    report.require(facts == claims, "arithmetic", facts, "were sent for", receipt)
    report.seen.update({f"counted {kind}", *(f"counted {tensor.dtype}" for tensor in tensors.values())})
    for index in set(sent) & set(stated):
        yield index, stated[index], arrays_of(layout["layers"][index], body, metadata.get(f"scale.{index}"))


def check_total(where, stated, parts, count, report):
    """Returns the layer's mean."""
    total, exact = np.zeros(count, np.int64), np.zeros(count)
    report.require(
        stated["unit_exponent"] == formats.exponent(stated["clip"]) - 40, "arithmetic", where, stated
    )
    for entry, arrays in parts:
        values, norm = formats.flat(arrays), formats.norm(arrays)
        factor, multiplier, shift = formats.scaling(norm, count, entry["weight"], stated["clip"])
        mine = entry | {"norm": norm, "multiplier": multiplier, "shift": shift}
        report.require(
            entry == mine and 1 <= entry["weight"] <= 2**20, "arithmetic", where, entry, "not", mine
        )
        report.seen["clipped layers"] += norm > stated["clip"]
        total += formats.term(values, multiplier, shift)
        exact += values.astype(np.float64) * factor
    weight = sum(entry["weight"] for entry, _ in parts)
    mine = {"phones": len(parts), "weight": weight, "total_hash": None}
    if parts:
        mine["total_hash"] = formats.file_hash(total.astype("<i8").tobytes())
    report.require(stated | mine == stated, "totals", where, stated, "not", mine)
    if not parts:
        return np.zeros(count, F32)
    mean, exact = (total * (2.0 ** stated["unit_exponent"] / weight)).astype(F32), exact / weight
    # A delta below the fixed point's unit, such as the load's 1e-30, can only round to that unit.
    floor = 2.0 ** stated["unit_exponent"] * count**0.5
    error = np.linalg.norm(mean - exact)
    report.require(error <= 1e-4 * np.linalg.norm(exact) + floor, "precision", where, error)
    return mean


def check_versions(history, data, report):
    """Returns the manifests by version."""
    if not (reading := final_reading(history, data, report)):
        return {}
    manifests, files = reading
    check_downloads(history, manifests, files, report)
    check_first(manifests[0], files, data[history.ops["model"][0]["bytes"]], report)
    layout = manifests[0]["layout"]
    states = [{} for _ in layout["layers"]]
    for number in range(1, history.last + 1):
        old, new, receipts = manifests[number - 1], manifests[number], history.counted[number]
        summary = new["round"]
        report.seen.update(["versions", f"versions by {summary['optimiser']}"])
        report.require((new["layout"], new["frozen"]) == (layout, old["frozen"]), "layout", "version", number)
        report.require(summary["phones"] == len(receipts), "totals", number, summary["phones"], len(receipts))
        report.require(any(layer["applied"] for layer in summary["layers"]), "stays_open", "version", number)
        parts = [[] for _ in layout["layers"]]
        for receipt in receipts:
            for index, entry, arrays in sent_layers(receipt, layout, history, data, report):
                parts[index].append((entry, arrays))
        for index, layer in enumerate(layout["layers"]):
            where, stated = f"version {number} layer {index}", summary["layers"][index]
            before, after = old["layers"][index], new["layers"][index]
            weights, published, halved = (
                formats.flat(arrays_of(layer, files[file["name"]]))
                for file in (before["float32"], after["float32"], after["bfloat16"])
            )
            rounded = formats.widen(formats.bfloat16_bits(published))
            report.require(np.array_equal(halved, rounded), "weights", where, "bfloat16")
            mean = check_total(where, stated, parts[index], weights.size, report)
            has_quorum = len(parts[index]) >= summary["quorum"]
            report.require(stated["applied"] == has_quorum, "quorum", where, len(parts[index]), stated)
            if not has_quorum:
                report.seen["layers carried with contributions"] += bool(parts[index])
                report.require(after == before, "quorum", where, before, "became", after)
                continue
            report.require(after["steps"] == before["steps"] + 1, "weights", where, "steps")
            step, states[index] = formats.direction(
                summary["optimiser"], layer, mean, states[index], after["steps"]
            )
            step = F32(stated["rate"]) * step
            error = np.linalg.norm((published - (weights + step)).astype(np.float64))
            allowed = 0 if summary["optimiser"] == "mean" else 1e-3 * np.linalg.norm(step.astype(np.float64))
            report.require(
                error <= allowed, "weights", where, summary["optimiser"], error, "is over", allowed
            )
    return manifests
