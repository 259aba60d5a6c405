"""A small maker's phones get receipts in every round, and none is ever applied.

No fault, and only honest phones: 30 of acme, 30 of bolt and 9 of core. `--control` gives core 10.
"""

from tests.known_issues.rigs.masked import CONTROL, delta, finish, running


async def case():
    phones = {"acme": 30, "bolt": 30, "core": 10 if CONTROL else 9}
    async with running() as rig:
        await rig.init({"weight": (64, 128)}, {"goal": sum(phones.values())})
        rounds = [await rig.round(phones, lambda *_: ({0: delta(8192), 1: delta(8192)}, 4)) for _ in range(4)]
        lost = sum(one.dropped().total() for one in rounds)
        return lost, f"{lost} of core's {8 * phones['core']} acknowledged layers were dropped in four rounds"


finish(case)
