"""After a restore, `resume --spent` is at its question when a `pause` is confirmed. It then fails, and says
that it changed nothing. But it has spent the budgets for good.

`--control` leaves the pause out.
"""

import asyncio
import os
import pty

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, budget, run


async def case(folder):
    async with Rig(folder / "old") as rig:
        for name in "main", "de":
            await rig.load(*budget(8, 20), name=name)
            await rig.rounds(1, name)
        await rig.cli("backup", folder / "backup")
    async with Rig(folder / "new") as rig:
        await rig.cli("restore", folder / "backup")
        await rig.ready()
        before, (ours, its) = await rig.row("de"), pty.openpty()
        process = await rig.launch("resume", "--last-version", 1, "--spent", 7, stdin=its)
        await asyncio.wait_for(process.stderr.readuntil(b"[y/N]"), 40)
        if not CONTROL:
            await rig.cli("pause")
        os.write(ours, b"y\ny\n")  # It repeats its question, with no word of the pause.
        done = await rig.finish(process)
        after = await rig.row("de")
        if "changed nothing" in done.err and after.epsilon > before.epsilon:
            raise Bug(
                f"it 'changed nothing', and epsilon went from {before.epsilon:.2f} to {after.epsilon:.2f}"
            )
    return "it said what it did"


run(case)
