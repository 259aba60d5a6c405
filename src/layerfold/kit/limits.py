"""The sizes past which the phone library refuses a kit. Each has the same name in `phone/src/`."""

import math
from collections.abc import Mapping

from layerfold.kit.plan import Graph, Kit, Product, Unsupported

MOST_PLACES = 1 << 14
MOST_SLOTS = 1 << 16
MOST_SLOT_VALUES = 1 << 29
LONGEST_SIDE = 1 << 22
MOST_VALUES = 1_000_000_000
MOST_BYTES = 64 << 20
MOST_START_TOKENS = 64
MOST_ARENA_BYTES = 1 << 30


def check_limits(kit: Kit, shapes: Mapping[str, tuple[int, ...]]) -> None:
    plan, shapes = kit.plan, {**shapes, **{name: each.shape for name, each in kit.base.items()}}
    steps = [step for block in plan.blocks for step in block]
    matrices = [plan.head.tensor, *(step.tensor for step in steps if not isinstance(step, Graph))]
    products = (step for step in steps if isinstance(step, Product))
    rows = (plan.slots[step.input] // shapes[step.tensor][not step.transposed] for step in products)
    shorter = ": try a shorter --window"
    for what, count, most, advice in (
        ("values in one tensor", max(map(math.prod, shapes.values())), MOST_VALUES, ""),
        ("rows or columns in one matrix", max(max(shapes[name]) for name in matrices), LONGEST_SIDE, ""),
        ("tokens before each text", len(kit.tokens.start), MOST_START_TOKENS, ""),
        ("as the token before a text", max(kit.tokens.start, default=0), shapes[plan.head.tensor][0] - 1, ""),
        ("tokens in a batch", plan.sequences * plan.window, MOST_PLACES, shorter),
        ("steps or slots", max(len(steps), len(plan.slots)), MOST_SLOTS, shorter),
        ("activations", sum(plan.slots), MOST_SLOT_VALUES, shorter),
        ("rows in one product", max(rows, default=0), LONGEST_SIDE, shorter),
        ("bytes in one graph", max(map(len, kit.parts().values())), MOST_BYTES, shorter),
    ):
        if count > most:
            raise Unsupported(f"it has {count:,} {what}, and the phone library takes {most:,}{advice}")
