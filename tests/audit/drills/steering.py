"""What one maker can do to weights, clips and rates, and how a round steers phones to its layers."""

import asyncio
import itertools
import statistics

import numpy as np

from tests.audit.drills.drill import MAKERS, Drill, one
from tests.audit.drills.readings import check_sums, counted_in, read

EACH, QUORUM_WAIT_S, SHORT_REACH = 8, 8, 2
ROGUE = MAKERS[-1]
# What the rogue does, and for how many rounds. All makers grow, or stop short, together.
ACTS = [
    ("begin", 12),
    ("outsize", 4),
    ("calm", 15),
    ("push", 15),
    ("repent", 75),
    ("stop short", 15),
    ("grow", 4),
]


class Steering(Drill):
    async def run(self):
        await self.init({"goal": EACH * len(MAKERS), "return_rate": 0.2, "max_layers": 8, "privacy": "off"})
        self.number, self.layers = 0, await self.weights(0)
        self.goal = {name: w + self.noise(w) / 50 for layer in self.layers for name, w in layer.items()}
        self.travel = {name: np.zeros_like(w) for name, w in self.goal.items()}
        for act, rounds in ACTS:
            for _ in range(rounds):
                await self.play(act)
            self.record.add("shown", act=act, says=await self.cluster.command("status"))
        await self.must("settings", "--set", "learning.optimiser=mean")
        for act in ("grow", "boast"):
            await self.play(act)
        await self.must("settings", "--set", f"quorum_wait_s={QUORUM_WAIT_S}")
        await self.play("grow")
        await self.leave_out_a_layer()
        await read(self, "at the end")

    async def play(self, act):
        self.number += 1
        self.record.add("act", act=act, round=self.number)
        await asyncio.gather(*(self.step(act, maker, i) for maker in MAKERS for i in range(EACH)))
        await self.published(self.number)
        before, self.layers = self.layers, await self.weights(self.number)
        for old, new in zip(before, self.layers, strict=True):
            for name in new:
                self.travel[name] = 0.99 * self.travel[name] + new[name] - old[name]

    async def step(self, act, maker, index, lowest=0):
        reach = SHORT_REACH if act == "stop short" and index % 2 else 0
        invited = await self.invited(maker, budget=8, reach=reach, device_class=0)
        weights = {name: w for layer in self.layers[max(reach, lowest) :] for name, w in layer.items()}
        deltas = {n: (self.goal[n] - w + self.noise(w) / 5) / 10**5 for n, w in weights.items()}
        if maker == ROGUE and act == "push":
            deltas = {n: np.sign(self.travel[n]) * 2 * delta.std() for n, delta in deltas.items()}
        factor = 10**5 if (maker, act) == (ROGUE, "outsize") else 100 if act in ("grow", "boast") else 1
        examples = 4096 if maker == ROGUE and (act == "boast" or self.number == 1) else 16
        await self.send_deltas(invited, {n: delta * factor for n, delta in deltas.items()}, examples)

    async def leave_out_a_layer(self):
        """The goal is met, and nobody trains the bottom layer."""
        began = self.record.now()
        await asyncio.gather(*(self.step("grow", m, i, lowest=1) for m in MAKERS for i in range(EACH)))
        prices = []
        while await self.latest() == self.number:
            reply = (await self.check_in(budget=8)).get("reply", {})
            prices += [reply["prices"]] if reply.get("round") == self.number + 1 else []
            await asyncio.sleep(0.2)
        self.record.add("waited", waited_s=self.record.now() - began, prices=prices, start=began)

    @staticmethod
    def check(history, data, report):
        for reading in history.ops["read"]:
            history.counted = counted_in(reading, report)
            check_sums(reading, history, data, report)
            manifests = [version["manifest"] for version in reading["versions"]]
            rounds = {}
            for event in history.ops["act"]:
                summary = Round(manifests[event["round"]], history.counted[event["round"]])
                rounds.setdefault(event["act"], []).append(summary)
            check_limits(rounds, report)
            check_cuts(rounds, {event["act"]: event["says"] for event in history.ops["shown"]}, report)
            check_prices(history, report)

    @staticmethod
    def corruptions():
        def last(events, act):
            return one(events, "read")["versions"][one(events[::-1], "act", act=act)["round"]]

        def weigh_the_rogue(act, weight):
            def change_its_weight(events, data):
                for receipt in last(events, act)["lists"][-1]:
                    for entry in receipt["layers"]:
                        entry["weight"] = weight

            return change_its_weight

        def set_in_a_layer(act, **values):
            return lambda events, data: last(events, act)["manifest"]["round"]["layers"][0].update(values)

        def hurry_past_a_layer(events, data):
            one(events, "waited")["waited_s"] = 1

        def steer_nobody(events, data):
            one(events, "waited")["prices"][-1][0] = 0

        yield from (("cuts", weigh_the_rogue(act, 2**19)) for act in ("outsize", "push"))
        yield from (("cuts", weigh_the_rogue("repent", 1)), ("one_vote", weigh_the_rogue("boast", 2**20)))
        yield from (
            ("one_vote", set_in_a_layer("boast", rate=1)),
            ("one_vote", set_in_a_layer("outsize", clip=1)),
        )
        yield from (("reach", set_in_a_layer("stop short", rate=0.2)), ("steers", steer_nobody))
        yield "steers", hurry_past_a_layer


class Round:
    def __init__(self, manifest, receipts):
        self.number, self.layers, self.receipts = manifest["version"], manifest["round"]["layers"], receipts

    def of(self, maker, index, field):
        mine = (receipt for receipt in self.receipts if receipt["maker"] == maker)
        return [entry[field] for receipt in mine for entry in receipt["layers"] if entry["layer"] == index]

    def usual(self, index, field):
        return statistics.median(statistics.median(self.of(maker, index, field)) for maker in MAKERS)

    def rogue(self, index, field):
        """Over an honest maker's."""
        return statistics.mean(self.of(ROGUE, index, field)) / statistics.mean(
            self.of(MAKERS[0], index, field)
        )


def check_limits(rounds, report):
    first, boast, short = rounds["begin"][0], rounds["boast"][0], rounds["stop short"]
    in_order = sorted(itertools.chain(*rounds.values()), key=lambda one: one.number)
    for index, stated in enumerate(boast.layers):
        report.require(first.rogue(index, "weight") == 1, "one_vote", "in the first round, layer", index)
        # The clip is three usual norms. It is still catching up with "grow", so any maker may be cut.
        last, far = rounds["grow"][-2], 10 * stated["clip"] / 3
        left = {m: 1 / 3 if statistics.median(last.of(m, index, "norm")) > far else 1 for m in MAKERS}
        heavy = boast.rogue(index, "weight") * left[MAKERS[0]] / left[ROGUE]
        report.require(1 < heavy <= 4.04, "one_vote", "a phone weighs", heavy, "in layer", index)
        part = sum(boast.of(ROGUE, index, "weight")) / stated["weight"]
        allowed = max(0.5, left[ROGUE] / sum(left.values()))
        report.require(stated["rate"] <= 1.01 * allowed / part, "one_vote", "a maker has", part, "of", stated)
        for before, now in itertools.pairwise(in_order[1:]):
            rise = now.layers[index]["clip"] / before.layers[index]["clip"]
            report.require(rise <= 1.501, "one_vote", "a clip rose by", rise, "in round", now.number)
        for now in rounds["outsize"]:
            ratio = now.layers[index]["clip"] / now.usual(index, "norm")
            report.require(2 < ratio < 4, "one_vote", "a clip is", ratio, "usual norms in round", now.number)
    for count, (before, now) in enumerate(itertools.pairwise(short), 2):
        share = 0.5 + 0.5 * 0.9**count
        fastest = max(layer["rate"] for layer in before.layers[:-1] + now.layers[:-1])
        for layer in now.layers[:SHORT_REACH]:
            report.require(layer["rate"] <= 1.01 * share**6 * fastest, "reach", now.number, layer, fastest)


def check_cuts(rounds, says, report):
    outsized, before = rounds["outsize"], rounds["begin"][-1]
    for index, stated in enumerate(outsized[0].layers):
        holds = stated["rate"] <= before.layers[index]["rate"] * (1 + 1e-6)
        report.require(holds, "cuts", "the rate rose on outsized norms, in layer", index)
        for now in outsized[1:]:
            due = 1 / outsized[0].rogue(index, "norm")
            holds = now.rogue(index, "weight") < 2 * due or set(now.of(ROGUE, index, "weight")) == {1}
            report.require(holds, "cuts", "outsized norms weigh", now.rogue(index, "weight"), "not", due)
        for act, least, most in (("calm", 0.8, 1.25), ("push", 0, 0.25), ("repent", 0.8, 1.25)):
            weight = rounds[act][-1].rogue(index, "weight")
            report.require(
                least < weight < most, "cuts", "after", act, "it weighs", weight, "in layer", index
            )
    dampings = [layer["damping"] for layer in rounds["push"][0].layers]
    report.require(min(dampings) < 1, "cuts", "the round in which a push began has", dampings)
    for act in ("outsize", "push"):
        more = says[act].count(ROGUE) - says[act].count(MAKERS[0])
        report.require(more > 0, "cuts", "status does not name the maker after", act, says[act])


def check_prices(history, report):
    for event in history.ops["waited"]:
        report.require(event["waited_s"] >= QUORUM_WAIT_S, "steers", "it waited only", event["waited_s"])
        bottom, *others = event["prices"][-1] if event["prices"] else (0, 0)
        report.require(abs(bottom + 30) <= 5 and min(others) >= -5, "steers", "late prices:", event["prices"])
        for early in history.answered("check_in"):
            if early["end"] < event["start"]:
                holds = all(abs(price) <= 5 for price in early["reply"].get("prices", []))
                report.require(holds, "steers", early)
