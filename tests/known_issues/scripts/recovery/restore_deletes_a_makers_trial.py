"""A maker has version 2 on trial, which spares it from retention. After a restore it must be able to approve
it again.

With `--control` the trial is the operator's.
"""

import asyncio

from tests.known_issues.rigs.recovery import CONTROL, Bug, Rig, require, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load("default")
        await rig.rounds("default", 6)
        ship = ("release",) if CONTROL else ("channel", "--maker", "acme", "approve")
        await rig.cli(*ship, 1)
        await rig.cli(*ship, 2, "--share", "50%")
        await rig.cli("retention", "--versions", 2, "--yes")
        await asyncio.sleep(4)
        require(isinstance(await rig.weights("default", 2), bytes), "retention did not spare version 2")
        await rig.back_up()

        await rig.restore()
        await rig.replace_keys()
        await rig.cli("resume", "--last-version", 6, "--without-privacy")
        await asyncio.sleep(5)
        done, weights = await rig.cli(*ship, 2, check=False), await rig.weights("default", 2)
    if isinstance(weights, str):
        raise Bug(
            f"version 2, which half of acme's phones use, is {weights} after the restore: {done.last_line}"
        )
    return "version 2 was shipped again"


run(case)
