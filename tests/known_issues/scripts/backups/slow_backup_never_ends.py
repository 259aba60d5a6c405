"""A backup that needs more than two rounds for one version saves nothing, though every version is kept.

The backup is held to a steady pace by signals, as a slow link would hold it. Nodes delete the optimiser's
state two rounds later, so each of its ten tries begins again with a newer version. It then blames a retention
that nobody has set. `--control` has the same pace, with no phones meanwhile.
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys

os.environ.update(LAYERS="8", ROWS="512")

from tests.known_issues.rigs.operator import CONTROL, Bug, require, run

SECONDS_A_FILE = 0.8


async def case(rig):
    await rig.lay_out(1, 1)
    await rig.start()
    await rig.init("privacy=off", "quorum=1")
    await rig.round()

    async def train():
        while not CONTROL:
            await rig.round()

    training, folder = asyncio.create_task(train()), rig.folder / "backups"
    command = [sys.executable, "-m", "layerfold", "backup", folder, "--versions", "1", "--config", rig.config]
    with (
        subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup,
        contextlib.ExitStack() as end,
    ):
        end.callback(backup.kill)
        paid = 0
        while backup.poll() is None:
            if (copied := len(list(folder.glob("files/v*-weights*")))) > paid:
                backup.send_signal(signal.SIGSTOP)
                await asyncio.sleep(min(7, SECONDS_A_FILE * (copied - paid)))
                backup.send_signal(signal.SIGCONT)
                paid = copied
            await asyncio.sleep(0.001)
        words = backup.stderr.read().strip()
    require(CONTROL or not training.done(), "the rounds stopped")
    training.cancel()
    if backup.returncode:
        require("retention" in words, words)
        raise Bug(f"after {paid} files the folder has {len(list(folder.glob('backup-*')))} backups: {words}")
    return f"the backup was made, with {paid} files, by version {await rig.latest()}"


run(case)
