"""A rescue from an older ledger leaves the first model broken. The model de trains on, and is backed up.

`restore FOLDER` must take that last backup. With `--control` the first model keeps its files.
"""

import asyncio

from tests.known_issues.rigs.recovery import CONTROL, Bug, Rig, require, run, start, stop


async def case(folder):
    async with Rig(folder, ledger_nodes=3) as rig:
        await rig.load("default", "privacy=off")
        await rig.load("de", "privacy=off")
        scope = (await rig.manifest("de")).model.partition(".")[2]
        await asyncio.sleep(3)
        await stop(rig.ledger_nodes[0])
        await rig.rounds()
        await rig.back_up()
        await asyncio.sleep(8)
        await stop(*rig.aggregators, *rig.storage)
        for path in [one for node in rig.storage for one in node.data_dir.glob("blobs/v*/v*")]:
            if not CONTROL and scope not in str(path):
                path.unlink()
        await rig.cli(*await rig.lose(*rig.ledger_nodes[1:]))
        await start(*rig.aggregators)
        await rig.cli("resume", "--name", "de", "--last-version", 0, "--without-privacy")
        await rig.rounds("de", 3)
        require(isinstance(trained := await rig.weights("de"), bytes), "de is not served")
        await rig.cli("backup", rig.backups, check=False)

        await rig.start_empty()
        if (done := await rig.cli("restore", rig.backups, check=False)).status:
            return f"`restore` refuses: {done.last_line}"
        require(isinstance(restored := await rig.weights("de"), bytes), f"de is not served: {restored}")
        if restored != trained:
            raise Bug(
                "`restore FOLDER` took the backup from before the rescue, without de's last three rounds"
            )
    return "de has its last weights"


run(case)
