"""Rebuilds every published version from the bytes that phones sent."""

import functools
import json

import numpy as np

from tests.audit import formats
from tests.audit.downloads import check_downloads
from tests.audit.exports import check_exports
from tests.audit.formats import F32, PRECISIONS, arrays_of
from tests.audit.private import (
    check_noise,
    check_private_step,
    check_private_total,
    is_private,
    noise_of,
    size_of,
)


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
    makers = history.ops["model"][0]["makers"]
    manifests = {}
    for number in range(history.last + 1):
        reference = references.get(number, {})
        if not report.require(reference.get("manifest") in files, "durable", "version", number, "is gone"):
            return None
        manifest = manifests[number] = json.loads(files[reference["manifest"]])
        chain = manifest["format"], manifest["version"], manifest["previous"]
        report.require(
            chain == (1, number, references.get(number - 1, {}).get("manifest")), "immutable", chain
        )
        wanted = [layer[kind] for layer in manifest["layers"] for kind in PRECISIONS]
        wanted += [
            manifest["frozen"],
            *(layer["average"] for layer in manifest["layers"] if layer["average"]),
        ]
        missing = [file for file in wanted if len(files.get(file["name"], b"")) != file["size_bytes"]]
        missing += [maker for maker in makers if number and (number, maker) not in listed]
        if not report.require(not missing, "durable", "version", number, "lacks", missing):
            return None
    return manifests, files


def check_lean_files(where, layer, entry, files, report):
    """The bfloat16 file is exact, and the packed one within the protocol's bound."""
    exact, halved, lean = (arrays_of(layer, files[entry[kind]["name"]]) for kind in PRECISIONS)
    stored = formats.unpack(files[entry["int6"]["name"]])[0]
    for tensor, weights, half, decoded in zip(layer["tensors"], exact, halved, lean, strict=True):
        rounded = formats.widen(formats.bfloat16_bits(weights))
        report.require(np.array_equal(half, rounded), "lean_files", where, "bfloat16")
        if weights.ndim < 2 or weights.size < 1024:
            holds = np.array_equal(decoded, weights)
        elif layer["kind"] == "head":
            holds = np.array_equal(decoded, rounded)
        else:
            groups = formats.groups(weights.astype(np.float64), 64)
            bound = 1.02 * np.maximum(np.ptp(groups, axis=1) / 63, abs(groups).max(axis=1) / 128) + 2.0**-133
            error = abs(formats.groups(decoded, 64) - groups).max(axis=1)
            holds = stored[tensor["name"]].shape == (len(groups), 52) and (error <= bound).all()
            report.seen["packed weights"] += 1
        report.require(holds, "lean_files", where, tensor["name"])


def check_first(manifest, files, model, report):
    layout, original = manifest["layout"], formats.unpack(model)[0]
    names = [t["name"] for layer in layout["layers"] for t in layer["tensors"]] + [
        t["name"] for t in layout["frozen"]
    ]
    report.require(sorted(names) == sorted(original), "layout", names)
    for file in [manifest["frozen"], *(layer["float32"] for layer in manifest["layers"])]:
        for name, tensor in formats.unpack(files[file["name"]])[0].items():
            report.require(np.array_equal(tensor, original[name]), "layout", name, "changed in version 0")


def sent_layers(receipt, manifest, history, data, report):
    """Each layer that the phone really sent, with what its receipt says of it."""
    layout, key = (
        manifest["layout"],
        (receipt["round"], receipt["maker"], receipt["phone"], receipt["digest"]),
    )
    attempts = history.attempts.get(key)
    if not attempts or attempts[0]["flaw"]:
        return  # reported as exactly_once
    body = data[attempts[0]["body"]]
    tensors, metadata = formats.unpack(body)
    kind = "xxh3" if len(receipt["digest"]) == 32 else "blake3"
    sent = [i for i, layer in enumerate(layout["layers"]) if layer["tensors"][0]["name"] in tensors]
    stated = {entry["layer"]: entry for entry in receipt["layers"]}
    examples = 1 if is_private(manifest) else int(metadata["examples"])
    facts = formats.DIGESTS[kind](body), examples, attempts[0]["profile"], sent
    claims = (
        receipt["digest"],
        receipt["examples"],
        receipt["profile"],
        sorted(e["layer"] for e in receipt["layers"]),
    )
    report.require(facts == claims, "arithmetic", facts, "were sent for", receipt)
    report.seen.update({f"counted {kind}", *(f"counted {tensor.dtype}" for tensor in tensors.values())})
    report.seen["counted with factors"] += any(t.dtype == np.uint8 and t.ndim == 1 for t in tensors.values())
    for index in set(sent) & set(stated):
        layer = layout["layers"][index]
        is_packed = any(tensors[spec["name"]].dtype == np.uint8 for spec in layer["tensors"])
        yield (
            index,
            stated[index] | {"packed": is_packed},
            arrays_of(layer, body, metadata.get(f"scale.{index}")),
        )


def check_total(where, stated, parts, count, receipts, report):
    """Returns the layer's mean."""
    total, exact, coarse = np.zeros(count, np.int64), np.zeros(count), np.zeros(count)
    report.require(
        stated["unit_exponent"] == formats.exponent(stated["clip"]) - 40, "arithmetic", where, stated
    )
    for entry, arrays in parts:
        values, norm = formats.flat(arrays), formats.norm(arrays)
        typical = formats.typical(values) if entry["packed"] else 0.0
        factor, multiplier, shift = formats.scaling(
            norm, count, entry["weight"], stated["clip"], typical, stated.get("grid_exponent")
        )
        mine = entry | {"norm": norm, "multiplier": multiplier, "shift": shift}
        report.require(
            entry == mine and 1 <= entry["weight"] <= 2**20, "arithmetic", where, entry, "not", mine
        )
        report.seen["clipped layers"] += norm > stated["clip"]
        total += (term := formats.term(values, multiplier, shift))
        exact += (weighted := values.astype(np.float64) * factor)
        if typical and shift > formats.scaling(norm, count, entry["weight"], stated["clip"])[2]:
            coarse += (moved := term * 2.0 ** stated["unit_exponent"] - weighted)
            is_near = np.abs(moved) <= factor * typical / 4 + np.abs(weighted) * 2.0**-22
            report.require(is_near.all(), "precision", where, entry)
            report.seen["layers on a grid"] += 1
    weight = sum(entry["weight"] for entry, _ in parts)
    mine = {"phones": len(parts), "weight": weight, "total_hash": None}
    if parts:
        mine["total_hash"] = formats.file_hash(total.astype("<i8").tobytes())
    if parts and "keyed_hash" in stated and not stated["applied"]:
        keyed = " ".join([mine["total_hash"], *sorted(receipt["digest"] for receipt in receipts)])
        mine |= {"total_hash": None, "keyed_hash": formats.file_hash(keyed.encode())}
    report.require(stated | mine == stated, "totals", where, stated, "not", mine)
    if not parts:
        return np.zeros(count, F32)
    mean, exact = (total * (2.0 ** stated["unit_exponent"] / weight)).astype(F32), exact / weight
    # A delta below the fixed point's unit, such as the load's 1e-30, can only round to that unit.
    floor = 2.0 ** stated["unit_exponent"] * count**0.5
    error = np.linalg.norm(mean - exact - coarse / weight)
    report.require(error <= 1e-4 * np.linalg.norm(exact) + floor, "precision", where, error)
    return mean


def age_of(layer):
    return layer.get("age", layer["steps"])


def check_age(where, layer, optimiser, before, after, searches, report, spent=None):
    """`searches` has each method's steps on the way to a file of weights, so a revert takes them along."""
    counts = searches.get(before["float32"]["name"], {})
    method = "adam" if (optimiser, layer["kind"]) == ("muon", "head") else optimiser
    most = 0 if method == "mean" else max(age_of(before), 50) + 1
    counts = counts | {method: counts.get(method, 0) + 1}
    due = min(most, counts[method])
    if method == "private":
        due = 50 + min(2 * spent["rounds"], 4 * (spent["period"]["budget"]["rounds"] - spent["rounds"]))
    report.require(age_of(after) == due, "average", where, "has an age of", age_of(after), "and not", due)
    searches[after["float32"]["name"]] = counts


def check_average(where, layer, before, after, files, report):
    is_due = age_of(after) > 50
    if report.require(bool(after.get("average")) == is_due, "average", where, after) and is_due:
        kinds = before.get("average") or before["float32"], after["float32"], after["average"]
        old, weights, new = (formats.flat(arrays_of(layer, files[file["name"]])) for file in kinds)
        c = max(1 / 256, 8 / (age_of(after) - 42))
        terms = (1 - c) * old.astype(np.float64), c * weights.astype(np.float64)
        allowed = 4 * np.spacing(np.maximum(*map(abs, terms)).astype(F32))
        report.require((abs(new - sum(terms)) <= allowed).all(), "average", where, "is off")
        report.seen["averages"] += 1


def is_near_step(old, new, step):
    """Within 0.1%. A large weight at a tie can outweigh that, so 0.01% beyond their rounding also passes."""
    length, off = np.linalg.norm(step.astype(np.float64)), old.astype(np.float64) + step - new
    gap = abs(np.nextafter(new, np.copysign(np.inf, off).astype(F32)) - new)
    return (
        np.linalg.norm((new - (old + step)).astype(np.float64)) <= 1e-3 * length
        or np.linalg.norm((abs(off) - gap / 2).clip(0)) <= 1e-4 * length
    )


def check_step(where, layer, summary, stated, before, after, mean, state, files, report):
    """Returns the optimiser's next state. That is None once a private step has gone into it."""
    report.require(after["steps"] == before["steps"] + 1, "weights", where, "steps")
    optimiser = summary["optimiser"]
    check_average(where, layer, before, after, files, report)
    if mean is None or (state is None and optimiser != "mean"):
        report.seen["steps not recomputed"] += 1
        report.require(after["float32"] != before["float32"], "quorum", where, "did not change")
        return None
    old, new = (formats.flat(arrays_of(layer, files[of["float32"]["name"]])) for of in (before, after))
    step, state = formats.direction(
        optimiser,
        layer,
        mean,
        state,
        before["steps"] + 1,
        stated.get("damping", 1),
        stated.get("shrinking", 1),
        stated.get("rising", 1),
        stated.get("whitening", 0),
    )
    step = F32(stated["rate"]) * step
    is_right = np.array_equal(new, old + step) if optimiser == "mean" else is_near_step(old, new, step)
    report.require(is_right, "weights", where, optimiser, "is off by", abs(new - (old + step)).max())
    report.seen[f"steps by {optimiser}"] += 1
    return state


def check_versions(history, data, report):
    """Returns the manifests by version, and the files by name."""
    if not (reading := final_reading(history, data, report)):
        return {}, {}
    manifests, files = reading
    check_downloads(history, manifests, files, report)
    check_exports(history, manifests, files, data, report)
    check_noise(history, data, report)
    check_first(manifests[0], files, data[history.ops["model"][0]["bytes"]], report)
    layout = manifests[0]["layout"]
    states = [{} for _ in layout["layers"]]
    momenta, searches = {}, {}
    for layer, entry in zip(layout["layers"], manifests[0]["layers"], strict=True):
        check_lean_files("version 0", layer, entry, files, report)
    for number in range(1, history.last + 1):
        old, new, receipts = manifests[number - 1], manifests[number], history.counted[number]
        summary, target = new["round"], new["reverted_to"]
        report.seen["versions"] += 1
        report.require((new["layout"], new["frozen"]) == (layout, old["frozen"]), "layout", "version", number)
        report.require(summary["phones"] == len(receipts), "totals", number, summary["phones"], len(receipts))
        moved = any(layer["applied"] for layer in summary["layers"])
        report.require(moved or summary["ended"], "stays_open", "version", number)
        parts = [[] for _ in layout["layers"]]
        for receipt in receipts:
            for index, entry, arrays in sent_layers(receipt, new, history, data, report):
                parts[index].append((entry | {"of": len(receipt["layers"])}, arrays))
        for index, layer in enumerate(layout["layers"]):
            where, stated = f"version {number} layer {index}", summary["layers"][index]
            before, after = old["layers"][index], new["layers"][index]
            count = size_of(layer)
            if is_private(new):
                noise = functools.partial(noise_of, manifests, number, index, history, data)
                mean, noisy = (
                    None,
                    check_private_total(where, new, stated, parts[index], count, noise, report),
                )
            else:
                mean = check_total(where, stated, parts[index], count, receipts, report)
            if target is not None:
                older = manifests[target]["layers"][index]
                due, after = older | {"state": None, "steps": 0, "age": age_of(older)}, {"age": 0} | after
                report.require(after == due and not stated["applied"], "revert", where, after, "not", due)
                states[index] = {}
                momenta.pop(index, None)
                continue
            has_quorum = len(parts[index]) >= summary["quorum"]
            report.require(stated["applied"] == has_quorum, "quorum", where, len(parts[index]), stated)
            if has_quorum:
                check_lean_files(where, layer, after, files, report)
                optimiser = "private" if is_private(new) else summary["optimiser"]
                # Release 0.6.0 kept no average in private rounds.
                if not (is_private(new) and history.ops["old_logs"] and age_of(after) == 0):
                    check_age(where, layer, optimiser, before, after, searches, report, new.get("privacy"))
                states[index] = check_step(
                    where, layer, summary, stated, before, after, mean, states[index], files, report
                )
                period, momentum = momenta.pop(index, (None, 0))
                if is_private(new):
                    # The manual does not say what a layer carries straight from one period into the next.
                    is_known = momentum is not None and period in (None, new["privacy"]["period"])
                    momentum = 0.9 * momentum + 0.1 * noisy if is_known else None
                    momenta[index] = new["privacy"]["period"], momentum
                    if is_known:
                        weights = [arrays_of(layer, files[of["float32"]["name"]]) for of in (before, after)]
                        check_private_step(
                            where, layer, stated, *map(formats.flat, weights), momentum, report
                        )
            else:
                report.seen["layers carried with contributions"] += bool(parts[index])
                report.require(after == before, "quorum", where, before, "became", after)
    return reading
