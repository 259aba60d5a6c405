"""An experiment judges a version after it was adopted. The experiment's retention then drops the verdict,
and the main model releases those weights unasked. No model is deleted.

`--control` sets no retention.
"""

import asyncio

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, require, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load(name="main")
        await rig.cli("release", 0)
        await rig.cli("init", "--from", "main:0", "--name", "trial")
        bad = await rig.rounds(2, "trial", pull=-1)
        await rig.cli("adopt", f"trial:{bad}", "--name", "main", "--yes")
        line = await rig.compared(bad, "--against", 0, model="trial")
        asked = await rig.cli("release", 1, "--name", "main", check=False)
        require("worse" in asked.err, "it did not ask at first")
        if not CONTROL:
            await rig.cli("retention", "--versions", 2, "--receipt-days", 0.00001, "--name", "trial", "--yes")
        await rig.rounds(5, "trial")
        await asyncio.sleep(10)
        await rig.rounds(1, "trial")
        await asyncio.sleep(3)
        if not (await rig.cli("release", 1, "--name", "main", check=False)).status:
            raise Bug(f"'{line}' It asked at first, and shipped unasked after the experiment's retention")
    return "it asked"


run(case)
