"""`status` calls a layer starved, and says nothing of the dropped buckets that keep it from changing.

`masks.bits=16`. As woken_tensor_freezes_its_layer, but the layer is one of 24, and has 20 of the 180 phones,
each of which trains eight. `--control` has no tensor wake up.
"""

import re

from tests.known_issues.rigs.masked import CONTROL, blocks, delta, each, finish, running


async def case():
    async with running() as rig:
        model = blocks(rig.folder / "model", {"a.weight": (32, 64), "b.weight": (32, 64)}, 24)
        await rig.init(model, {"goal": 180, "masks.bits": 16})

        def train(maker, index, invitation):
            deltas = {1 + (8 * index + at) % 23: delta(4096) for at in range(8)}
            if maker == "acme" and index < 20:
                deltas.popitem()
                is_awake = CONTROL or invitation.round > 2
                deltas[0] = delta(4096) if is_awake else rig.flat(0, {"a.weight": delta(2048)})
            return deltas, 4

        rounds = [await rig.round(each(60), train) for _ in range(5)]
        frozen = sum(bool(one.dropped(0)) and not one.outcome(0).applied for one in rounds)
        print(text := await rig.command("status"))
        is_told = bool(re.search("dropped|too_long", text, re.I))
        return frozen > 1 and rounds[-1].dropped(0) and not is_told, (
            f"dropped buckets held layer 0 still in {frozen} rounds, and `status` {'speaks' if is_told else 'says nothing'} of them"
        )


finish(case)
