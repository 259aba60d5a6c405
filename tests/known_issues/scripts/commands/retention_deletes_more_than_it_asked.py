"""`retention --versions 2` asks whether to delete the versions that are not pinned. Before the answer, a
second operator runs `unpin 2`, which asks nothing, since every version is still kept. The first then answers
yes. Version 2 must not go, since neither was asked about it.

With `--control` nobody unpins.
"""

import asyncio

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, run, until


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load()
        await rig.rounds(5)
        await rig.cli("pin", 2)
        question, yes = await rig.at_prompt("retention", "--versions", 2)
        if not CONTROL and (await rig.cli("unpin", 2, check=False)).status:
            return "`unpin` was refused"
        if (await yes()).status:
            return "the overtaken `retention` changed nothing"

        async def is_gone(number=1):
            return await rig.weights(number) is None

        await until(is_gone, 30, 0.5)
        await asyncio.sleep(3)
        gone = [number for number in range(6) if await is_gone(number)]
    if 2 in gone:
        raise Bug(f"the only question was {question!r}, and {len(gone)} versions are gone: {gone}")
    return f"the question was {question!r}, and these are gone: {gone}"


run(case)
