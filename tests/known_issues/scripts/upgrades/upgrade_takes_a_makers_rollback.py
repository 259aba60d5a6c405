"""A maker that held and followed again under 0.5.0 has nothing to roll back to after the upgrade.

OLD_RELEASE names a built checkout of 0.5.0. With `--control` the maker never held.
"""

import asyncio
import os
import sys
from pathlib import Path

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, require, run


async def before(folder):
    async with Rig(folder) as rig:
        await rig.load()
        await rig.rounds(3)
        await rig.cli("release", 1)
        for order in () if CONTROL else ("hold", "follow"):
            await rig.cli("channel", order, "--maker", "acme")
        await rig.cli("release", 2)
        await rig.cli("release", 3)
        await rig.cli("channel", "--maker", "acme")


async def case(folder):
    python = Path(os.environ["OLD_RELEASE"], ".venv/bin/python")
    env = os.environ | {"OLD_FOLDER": str(folder)}
    child = await asyncio.create_subprocess_exec(python, *sys.argv, env=env)
    require(not await child.wait(), "the part under 0.5.0 failed")
    async with Rig(folder) as rig:
        await rig.ready()
        done = await rig.cli("channel", "rollback", "--maker", "acme", check=False)
        if (now := (await rig.shipped())[0]) != 2:
            raise Bug(f"the phones had 1, 2 and 3, and stay on {now}: {done.line}")
    return "the phones went back to version 2"


if "OLD_FOLDER" in os.environ:
    asyncio.run(before(Path(os.environ["OLD_FOLDER"])))
else:
    run(case)
