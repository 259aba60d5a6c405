"""Checks private rounds against docs/privacy.md, and their account against the proof that it links to."""

import io
import json
import math
import subprocess
import sys

import numpy as np
from blake3 import blake3

from tests.audit import formats

NOISE_VARIANCE = 2.0**63
DRAW = """
import json, sys
from layerfold.privacy.gaussian import draw
for key, count in json.load(sys.stdin):
    sys.stdout.buffer.write(draw(bytes.fromhex(key), count).astype("<i8").tobytes())
"""
ORDERS = 1 + np.geomspace(1e-3, 1e5, 20_000)


def is_private(manifest):
    return bool(manifest.get("privacy")) and manifest["privacy"]["private_since"] is not None


def is_spent(manifest):
    account = manifest["privacy"]
    return is_private(manifest) and account["rounds"] >= account["period"]["budget"]["rounds"]


def epsilon_of(rho, delta):
    """Canonne, Kamath and Steinke's conversion, at the best of many orders."""
    slack = (math.log(1 / delta) - np.log(ORDERS)) / (ORDERS - 1) + np.log1p(-1 / ORDERS)
    return float((ORDERS * rho + slack).min())


def rho_of(period, rounds):
    """The worst phone takes the period's first round, and then every turn that it may."""
    decay, echo, squares = period["decay"] / 1024, 0.0, 0.0
    for index in range(rounds):
        echo = decay * echo + (index % period["gap"] == 0)
        squares += echo**2
    length = (period["norm"] << period["shift"]) * math.sqrt(squares)
    length += math.sqrt(period["values"] * rounds) / (1 - decay)
    return length**2 / (2 * NOISE_VARIANCE) + math.ceil(rounds / period["gap"]) * period["score_rho"]


def size_of(layer):
    return sum(math.prod(tensor["shape"]) for tensor in layer["tensors"])


def record_noise(record, manifests, seal_key):
    """The manual says how each key is made, but leaves the sampler to the package, so that is borrowed."""
    wanted = {
        f"noise {manifest['privacy']['noise_id']} {index}": size_of(layer)
        for manifest in filter(is_private, manifests)
        for index, layer in enumerate(manifest["layout"]["layers"])
        if index >= manifest["privacy"]["period"]["first_layer"]
    }
    keys = [(blake3(name.encode(), key=seal_key).hexdigest(), count) for name, count in wanted.items()]
    drawn = io.BytesIO(subprocess.check_output([sys.executable, "-c", DRAW], input=json.dumps(keys).encode()))
    record.add("noise", bytes={name: record.keep(drawn.read(8 * count)) for name, count in wanted.items()})


def noise_of(manifests, number, index, history, data):
    """What round `number` adds to a layer's total."""

    def draw(account):
        return np.frombuffer(
            data[history.ops["noise"][0]["bytes"][f"noise {account['noise_id']} {index}"]], "<i8"
        )

    account = manifests[number]["privacy"]
    if account["rounds"] == 1:
        return draw(account)
    return draw(account) - draw(manifests[number - 1]["privacy"]) * account["period"]["decay"] // 1024


def check_noise(history, data, report):
    """Within six standard errors of a Gaussian's mean and variance."""
    for name, key in history.ops["noise"][0]["bytes"].items():
        z = np.frombuffer(data[key], "<i8") / NOISE_VARIANCE**0.5
        holds = abs(z.mean()) < 6 / z.size**0.5 and abs((z**2).mean() - 1) < 6 * (2 / z.size) ** 0.5
        report.require(holds, "noised", name, "has a deviation of", z.std())


def check_private_total(where, manifest, stated, parts, count, noise, report):
    """Returns the total with its noise, in deviations of the noise."""
    facts = {"phones": len(parts), "weight": len(parts)}
    report.require(stated | facts == stated, "totals", where, stated, "not", facts)
    if len(parts) < manifest["round"]["quorum"]:
        report.require(stated["total_hash"] is None, "noised", where, "is below Q, and shows its total")
        return
    period, total = manifest["privacy"]["period"], np.zeros(count, np.int64)
    for entry, arrays in parts:
        length = period["norm"] / math.sqrt(entry["of"]) * (1 - 2**-20) - math.sqrt(count) / 2
        with np.errstate(all="ignore"):
            if 1e-30 < (norm := formats.norm(arrays)) < math.inf and length > 0:
                total += formats.term(formats.flat(arrays), length / norm, period["shift"])
    total += noise()
    due = formats.file_hash(total.astype("<i8").tobytes())
    report.require(stated["total_hash"] == due, "private_totals", where, stated, "not", due)
    report.seen["private totals"] += 1
    return total / NOISE_VARIANCE**0.5


def cut_what_stands_out(strip):
    left, values, right = np.linalg.svd(strip, full_matrices=False)
    return left * np.minimum(values, 0.1 * sum(side**0.5 for side in strip.shape)) @ right


def check_private_step(where, layer, stated, old, new, momentum, report):
    """The weights must show nothing but the totals with their noise."""
    step = stated["rate"] * formats.by_strips(layer, momentum, cut_what_stands_out)
    error = np.linalg.norm(new - (old + step))
    allowed = 1e-3 * np.linalg.norm(step) + np.linalg.norm(
        np.spacing((old + step).astype(np.float32)).astype(np.float64)
    )
    report.require(error <= allowed, "private_step", where, error, "is over", allowed)
    report.seen["private steps"] += 1


def check_account(number, account, before, manifest, report):
    period, budget = account["period"], account["period"]["budget"]
    report.require(account["rounds"] == number - period["first_version"] + 1, "account", number, account)
    report.require(period["gap"] >= budget["rounds"] / budget["turns"], "turns", number, period)
    layers = manifest["layout"]["layers"][period["first_layer"] :]
    values = sum(map(size_of, layers))
    if number == period["first_version"]:
        report.require(period["rho_before"] >= before["rho"], "account", before, "was forgotten in", account)
    rho = period["rho_before"] + rho_of(period | {"values": values}, account["rounds"])
    least = epsilon_of(rho, account["delta"]) * (1 - 1e-6)
    holds = account["rho"] >= rho * (1 - 1e-9) and least <= account["epsilon"] <= budget["epsilon"]
    report.require(holds, "account", number, "cost", rho, "and", least, "and states", account)


def check_privacy(history, manifests, report):
    before, last_turns, noise_ids = {"rho": 0, "epsilon": 0}, {}, set()
    for number in range(1, history.last + 1):
        manifest = manifests[number]
        account = manifest["privacy"] or {"rho": 0, "epsilon": 0}
        rises = all(account[name] >= before[name] for name in ("rho", "epsilon"))
        report.require(rises, "account", before, "fell to", account, "in", number)
        if is_private(manifest):
            report.seen["private rounds"] += 1
            check_account(number, account, before, manifest, report)
            since = before.get("private_since") or number
            report.require(account["private_since"] == since, "account", number, "is private since", since)
            report.require(account["noise_id"] not in noise_ids, "noised", number, "uses a noise again")
            noise_ids.add(account["noise_id"])
            period = account["period"]
            for receipt in history.counted[number]:
                phone = period["first_version"], receipt["maker"], receipt["phone"]
                rested = number - last_turns.get(phone, -math.inf) >= period["gap"]
                report.require(rested, "turns", phone, "counted in", last_turns.get(phone), "and", number)
                report.seen["later turns"] += phone in last_turns
                last_turns[phone] = number
                blank = {"norm": 0, "multiplier": 0, "shift": 0, "weight": 1}
                hidden = all(entry | blank == entry for entry in receipt["layers"])
                hidden &= receipt.get("blinded") not in (None, receipt["digest"])
                hidden &= all(entry["layer"] >= period["first_layer"] for entry in receipt["layers"])
                report.require(hidden, "blinded", receipt)
        before = account
    for event in history.answered("check_in"):
        if (number := event["reply"].get("round")) and event["reply"]["status"] == "invited":
            asked = bool(event["reply"].get("private_layers"))
            report.require(
                number not in manifests or asked == is_private(manifests[number]), "blinded", event
            )
            spent = number - 1 in manifests and is_spent(manifests[number - 1])
            report.require(not (asked and spent), "budget", "spent, and yet", event)
    report.seen["budgets spent"] += is_spent(manifests[history.last])
