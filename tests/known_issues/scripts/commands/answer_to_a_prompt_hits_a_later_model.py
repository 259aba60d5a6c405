"""`retention --name exp --versions 1` asks about 1 version. While it waits for the answer, `exp` is deleted,
and a new `exp` trains six rounds. The yes must not delete the new model's weights.

With `--control` the answer comes before the model is deleted.
"""

import asyncio

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load()
        await rig.load(name="exp")
        await rig.rounds(1, "exp")
        old = (await rig.row("exp")).id
        question, yes = await rig.at_prompt("retention", "--name", "exp", "--versions", 1)
        if CONTROL:
            done = await yes()
        await rig.cli("models", "delete", "exp", "--yes")
        await rig.load(name="exp")
        await rig.rounds(6, "exp")
        if not CONTROL:
            done = await yes()
        await asyncio.sleep(8)
        if gone := [number for number in range(7) if not await rig.weights(number, "exp")]:
            raise Bug(
                f"`retention` asked of {old}: '{question}' It then exited {done.status}, "
                f"and deleted versions {gone} of {(await rig.row('exp')).id} for good"
            )
    return f"`retention` exited {done.status}, and the later model has all 7 versions"


run(case)
