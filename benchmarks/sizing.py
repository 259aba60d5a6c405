"""The fewest servers of which `layerfold status` would not warn: `python -m benchmarks.sizing`.

It is arithmetic, for lean rounds of the Tallow shape behind a CDN, on three sites of which one is dark.
"""

import random
from collections import Counter

from layerfold.aggregator.placement import plan
from layerfold.aggregator.reports import shape
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.records import Member
from layerfold.sim import shapes
from layerfold.sim.bench import several
from layerfold.sim.phones.population import Population, skewed_layers

INVITE_S = 480
DRAWS = 3000
MOST_SERVERS = 240
TRAINERS = Counter(
    layer
    for n in range(DRAWS)
    for layer in skewed_layers(Population().phone(n).profile, 24, random.Random(n))
)
LAYERS = [(one.size, TRAINERS[at] / DRAWS) for at, one in enumerate(shapes.layout("tallow").layers)]


def demands(phones: int, models: int, aggregators: int) -> list[shape.Demand]:
    goals = {one.name: one.phones for one in several.plan(models, phones, 0)}
    table = plan.place({str(n): str(n % 3) for n in range(aggregators)}, goals, {})
    shares = {name: len(place.homes) / aggregators for name, place in table.items()}
    bits = shape.BITS_A_VALUE["int4"]
    return [
        shape.Demand(goal / INVITE_S, LAYERS, bits, 0, shares.get(name, 1)) for name, goal in goals.items()
    ]


def fewest(phones: int, models: int, link_gbit_s: float) -> str:
    settings = AggregatorSettings(storage=["unused"], link_gbit_s=link_gbit_s)
    wanted = {count: demands(phones, models, count) for count in range(3, MOST_SERVERS // 2, 3)}
    for total in range(6, MOST_SERVERS, 3):
        for count in (one for one in reversed(wanted) if one < total):
            servers = {str(n): Member(str(n), site=str(n % 3)) for n in range(count)}
            if not shape.warnings(wanted[count], servers, total - count, settings):
                need = shape.links(wanted[count], 2 * count // 3, total - count, settings.commit_interval_s)
                said = ", ".join(f"{name} {gbit_s:.2f}" for name, gbit_s in need._asdict().items())
                return f"{count} aggregators and {total - count} nodes. Gbit/s {said}"
    return f"over {MOST_SERVERS} servers"


if __name__ == "__main__":
    for case in (5000, 1), (50_000, 1), (50_000, 32), (200_000, 1), (200_000, 32):
        for link in 10, 5, 1:  # At 5, links of 10 are 35% full.
            print(f"{case[0]:,} phones, {case[1]} models, {link} Gbit/s: {fewest(*case, link)}")
