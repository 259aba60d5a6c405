"""How far a step is from the float64 mean of packed updates, with the rounding to their grid included."""

import numpy as np

from tests.audit import formats
from tests.audit.drills.drill import Drill, one
from tests.audit.drills.readings import check_sums, counted_in, files_of, read

PLAIN_FROM = 5
ON_A_GRID, PLAIN = 0.02, 1e-4
"""Of the mean's length. A grid's step is a sixteenth of a typical value at most, which gives 1.2%."""


class Precision(Drill):
    async def run(self):
        await self.init({"privacy": "off", "learning.optimiser": "mean"})
        for number in range(1, PLAIN_FROM + 2):
            if number == PLAIN_FROM - 1:
                await self.must("settings", "--set", "learning.clip_factor=0", "--yes")
            tensors = (await self.weights(0))[1]
            for _ in range(6):
                deltas = {name: formats.pack_int4(self.noise(like) / 20) for name, like in tensors.items()}
                await self.send_deltas(await self.invited(), deltas)
            await self.must("end-round", "--yes")
        await read(self, "final")

    @staticmethod
    def check(history, data, report):
        if not report.require(history.ops["read"], "progress", "the drill did not end"):
            return
        reading = history.ops["read"][0]
        history.counted, files = counted_in(reading, report), files_of(reading, data)
        steps = check_sums(reading, history, data, report)
        report.require(len(steps) == PLAIN_FROM + 1, "progress", "only", len(steps), "steps")
        for number, index, parts, _ in steps:
            before, after = (reading["versions"][n]["manifest"] for n in (number - 1, number))
            layer, stated = after["layout"]["layers"][index], after["round"]["layers"][index]
            old, new = (
                formats.flat(formats.arrays_of(layer, files[of["layers"][index]["float32"]["name"]]))
                for of in (before, after)
            )
            clipped = [
                formats.flat(own).astype(float) * min(1, stated["clip"] / e["norm"]) for e, own in parts
            ]
            exact = stated["rate"] * np.average(clipped, 0, [entry["weight"] for entry, _ in parts])
            error = np.linalg.norm(new - old - exact) / np.linalg.norm(exact)
            report.seen[f"millionths off in round {number}"] = round(1e6 * error)
            report.require(error <= (ON_A_GRID if number < PLAIN_FROM else PLAIN), "rounding", number, error)

    @staticmethod
    def corruptions():
        def round_a_plain_mean(events, data):
            version = one(events, "read")["versions"][-1]
            kept = version["files"][version["manifest"]["layers"][1]["float32"]["name"]]
            tensors = formats.unpack(data[kept])[0]
            data[kept] = formats.pack({name: each.round(4) for name, each in tensors.items()}, {})

        yield "rounding", round_a_plain_mean
