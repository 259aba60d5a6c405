"""Enough rounds of sensible updates to recompute the whole rule: agreements, rates, floors and averages."""

import asyncio
import itertools
import math
import statistics
from collections import defaultdict

import numpy as np

from tests.audit import formats
from tests.audit.downloads import Downloads, check_downloads
from tests.audit.drills.drill import MAKERS, Drill, one
from tests.audit.drills.readings import check_sums, counted_in, files_of, read
from tests.audit.exports import check_exports, export, export_after_a_disaster
from tests.audit.formats import BUNDLES, F32, file_of
from tests.audit.private import size_of

ROUNDS, GOAL, RECIPE_STEPS = 130, 12, 4
SWINGING_ROUNDS = range(14, 20)
LEAST_AND_MOST = {"block": (1e-6, 0.2), "head": (1e-8, 0.02)}


class Learning(Drill):
    """Each phone steps toward fixed weights, with noise that soon outweighs the signal."""

    async def run(self):
        settings = {"goal": GOAL, "return_rate": 0.2, "max_layers": 8, "max_maker_share": 1}
        await self.init(settings | {"privacy": "off"})
        self.goal = None
        for number in range(1, ROUNDS + 1):
            layers = await self.weights(number - 1)
            self.goal = self.goal or {n: w + self.noise(w) / 50 for layer in layers for n, w in layer.items()}
            # The last round leaves the bottom layer out, and one in five has no bounds.
            layers = layers[1:] if number == ROUNDS else layers
            makers = [*MAKERS[:2] * 5, *MAKERS[2:] * 2] if number % 5 == 0 else MAKERS * 4
            swing = (-1) ** number / 10 * (number in SWINGING_ROUNDS)
            await asyncio.gather(*(self.step(maker, layers, swing) for maker in makers))
            if number % 40 == 0:
                await self.faults.bounce_aggregators()
            await self.published(number)
        await read(self, "at the end")
        await self.ship()

    async def ship(self):
        """Bundles and exports, of versions with averages and without."""
        cluster, record, downloads = self.cluster, self.record, Downloads(self.phones)
        record.add("reading")
        for number, kind in itertools.product((ROUNDS - 1, ROUNDS), BUNDLES):
            name = (await self.phones.insist(self.phones.get_version, number))["reply"]["manifest"]
            sizes = [file_of(layer, kind)["size_bytes"] for layer in (await self.manifest(number))["layers"]]
            for span in [None, *(downloads.span(sizes) for _ in range(10))]:
                await downloads.fetch(f"{name}.{kind}", span=span)
        await self.must("release", 90, "--yes")
        await export(cluster, record, ROUNDS)
        await export(cluster, record, 90, "--release")
        for number in (0, 50, 51):
            await export(cluster, record, number, "--version", number)
        await export_after_a_disaster(cluster, record, ROUNDS, self.faults.minority())

    async def step(self, maker, layers, swing):
        invited = await self.invited(maker)
        deltas = {
            n: (self.goal[n] - w + self.noise(w) / 20 + swing) / 10**4
            for one in layers
            for n, w in one.items()
        }
        await self.send_deltas(invited, deltas)

    @staticmethod
    def check(history, data, report):
        for reading in history.ops["read"]:
            history.counted = counted_in(reading, report)
            manifests = [version["manifest"] for version in reading["versions"]]
            layers = manifests[0]["layout"]["layers"]
            rules = [Rule(layer) for layer in layers]
            for number, index, parts, mean in check_sums(reading, history, data, report):
                stated = manifests[number]["round"]["layers"][index]
                uploaded = sum(layer["phones"] for layer in manifests[number]["round"]["layers"])
                p = min(1, 64 * uploaded * RECIPE_STEPS / (4 * sum(map(size_of, layers))))
                rules[index].step(f"version {number} layer {index}", stated, parts, mean, rules, p, report)
            report.require(report.seen["rates held steady"], "rate", "no swing was slowed")
            files = files_of(reading, data)
            history.last = ROUNDS
            check_downloads(history, manifests, files, report)
            check_exports(history, manifests, files, data, report)
            is_carried = manifests[-1]["layers"][0] == manifests[-2]["layers"][0]
            report.require(
                is_carried and manifests[-1]["layers"][0]["average"]["name"] in files, "quorum", "average"
            )

    @staticmethod
    def corruptions():
        def version(events, number):
            return one(events, "read")["versions"][number]

        def let_one_maker_set_the_rate(events, data):
            version(events, 12)["manifest"]["round"]["layers"][1]["rate"] *= 1.1

        def misstate_an_agreement(events, data):
            entry = version(events, 12)["lists"][0][0]["layers"][1]
            entry["agreement"] = entry.get("agreement", 0) + 400

        def ship_the_noisy_weights(events, data):
            layer = version(events, 60)["manifest"]["layers"][1]
            layer["average"] = layer["float32"]

        def average_too_early(events, data):
            layer = version(events, 50)["manifest"]["layers"][1]
            layer["average"] = layer["float32"]

        def export_the_noisy_weights(events, data):
            files = version(events, ROUNDS)["files"]
            manifest = version(events, ROUNDS)["manifest"]
            due = [manifest["frozen"], *(layer["float32"] for layer in manifest["layers"])]
            one(events, "exported")["files"] = [files[file["name"]] for file in due]

        def bundle_the_noisy_weights(events, data):
            noisy, averaged = [e for e in events if e["op"] == "download" and not e["range"]][-4::3]
            averaged["hash"] = noisy["hash"]

        yield from (("export", export_the_noisy_weights), ("downloads", bundle_the_noisy_weights))
        yield from (("rate", let_one_maker_set_the_rate), ("agreement", misstate_an_agreement))
        yield from (("average", ship_the_noisy_weights), ("average", average_too_early))


def bounds_of(parts, clip):
    """`low` and `high`, in norms. There are none with fewer than three makers of four phones."""
    makers = defaultdict(list)
    for entry, _ in parts:
        makers[entry["maker"]].append(entry)
    weights = {maker: sum(entry["weight"] for entry in entries) for maker, entries in makers.items()}
    pushes = {
        maker: sum(e["weight"] * e.get("agreement", 0) / 1e4 * min(e["norm"], clip) for e in entries)
        / weights[maker]
        for maker, entries in makers.items()
    }
    voters = sorted(push for maker, push in pushes.items() if len(makers[maker]) >= 4)
    if len(voters) < 3:
        return -math.inf, math.inf
    return min(voters[1], 0), max(voters[-2], 0)


class Rule:
    """One layer under the default optimiser, where every phone reaches and trains every layer."""

    def __init__(self, layer):
        self.layer, self.state, self.rates = layer, {}, []
        self.trace, self.recent, self.squares = np.zeros(size_of(layer), F32), 0, 0.0
        longest = max(side for tensor in layer["tensors"] for side in tensor["shape"])
        is_block = layer["kind"] == "block"
        self.first = min(3 / longest, 0.03) if is_block else min(0.25 / size_of(layer) ** 0.75, 0.00025)

    @property
    def anchor(self):
        return statistics.geometric_mean(self.rates[25:50])

    def floor(self, rules, p):
        if len(self.rates) < 50:
            return 0
        ramp = min(1, (len(self.rates) + 1) / 150)
        if self.layer["kind"] == "head":
            return (0.7 + 2.3 * p) * ramp * self.anchor
        blocks = [rule for rule in rules if rule.layer["kind"] == "block"]
        top = statistics.geometric_mean(rule.anchor for rule in blocks[-(len(blocks) // 3) :])
        return (0.7 + 0.8 * p) * ramp * max(self.anchor, min(top, self.first))

    def feedback(self, stated, parts, g):
        n, length = len(self.rates), float(np.linalg.norm(self.trace))
        h = (
            np.clip(float(g @ self.trace) / length, *bounds_of(parts, stated["clip"]))
            * length
            / (1 - 0.99**n)
        )
        self.squares = 0.9 * self.squares + 0.1 * h**2
        v = min(1, h / math.sqrt(self.squares / (1 - 0.9**n))) if h else 0
        return self.rates[-1] * math.exp(v * min(max(2.5 * abs(v) / n, 0.15), 0.7))

    def steady(self, g, allowed=0.2):
        momentum, g = self.recent.astype(np.float64), g.astype(np.float64)
        cosine = g @ momentum / np.linalg.norm(g) / np.linalg.norm(momentum)
        return max(self.first, self.rates[-1] * math.exp(allowed + cosine))

    def step(self, where, stated, parts, mean, rules, p, report):
        g, due = mean * F32(stated["damping"]), self.first
        if self.rates:
            signs = np.sign(self.trace)
            # A value of the trace that is next to zero may have the other sign here.
            unsure = abs(self.trace) < 0.01 * self.trace.std()
            for entry, arrays in parts:
                values = formats.flat(arrays) / entry["norm"] / np.linalg.norm(signs)
                cosine = values @ signs
                is_near = (
                    abs(entry.get("agreement", 0) / 1e4 - cosine) < 0.002 + 2 * abs(values[unsure]).sum()
                )
                report.require(is_near, "agreement", where, entry, "is not", cosine)
                report.seen["agreements"] += 1
            least, most = LEAST_AND_MOST[self.layer["kind"]]
            free, steady, floor = self.feedback(stated, parts, g), self.steady(g), self.floor(rules, p)
            due = min(max(min(free, steady), floor, least), self.steady(g, 0.6), most)
            report.seen["rates held steady"] += floor < steady < free
            report.seen["rates at their floor"] += floor > free
        report.require(
            math.isclose(stated["rate"], due, rel_tol=0.01), "rate", where, stated["rate"], "not", due
        )
        report.seen["rates"] += 1
        self.rates.append(stated["rate"])
        factors = stated["damping"], stated.get("shrinking", 1), stated.get("rising", 1)
        whitening, b = stated.get("whitening", 0), min(max(10 / len(self.rates), 0.05), 0.2)
        direction, self.state = formats.direction(
            "muon", self.layer, mean, self.state, len(self.rates), *factors, whitening
        )
        self.recent = (1 - b) * self.recent + b * g if whitening else self.state["m"]
        new = 0.02 if len(self.rates) > 100 else 0.01
        self.trace = formats.widen(formats.bfloat16_bits((1 - new) * self.trace + new * direction))
