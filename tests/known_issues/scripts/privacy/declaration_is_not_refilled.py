"""An export without the ledger must carry declared spending.

Each disk is emptied in turn, and its node is ready before the next. `--upgrade` instead declares under
0.5.0, and needs OLD_RELEASE. `--restore` restores a backup instead. `--control` only restarts the nodes.
"""

import os
import shutil
import sys
import tomllib

from tests.known_issues.rigs.operator import CONTROL, Bug, require, run, say, sets

from layerfold.models import tensor_files

UPGRADE, RESTORE = "--upgrade" in sys.argv, "--restore" in sys.argv


async def rho(rig, name, *options):
    await rig.cli("export", name, *options)
    notes, _ = tensor_files.with_notes((rig.folder / name / "model.safetensors").read_bytes())
    return float(notes.get(tensor_files.RHO_NOTE, 0))


async def case(rig):
    if UPGRADE:
        rig.env |= {"PYTHONPATH": os.environ["OLD_RELEASE"] + "/src", "PYTHONDONTWRITEBYTECODE": "1"}
    await rig.lay_out(3, 1)
    await rig.start()
    await rig.init("privacy.epsilon=8", "privacy.rounds=30", "privacy.turns=30", "fleet=1000")
    await rig.round()
    await rig.cli("settings", *sets("privacy.spent_at_least=6"))
    if UPGRADE:
        await rig.stop()
        rig.use()
        await rig.start()
    elif RESTORE:
        await rig.cli("backup", "backup")
        await rig.empty()
        await rig.cli("restore", "backup")
    else:
        for node in rig.storage:
            await node.stop(30)
            settings = rig.folder / "certs/hosts" / node.name / "storage.toml"
            if not CONTROL:
                shutil.rmtree(tomllib.loads(settings.read_text())["data_dir"])
            await node.start(wait=False)
            await node.ready(120)
    await rig.ready()
    say("declarations on the disks:", len(list((rig.folder / "data").rglob("*-declared*"))))
    due, found = await rho(rig, "with"), await rho(rig, "without", "--without-ledger")
    require(due >= 0.3, f"the ledger's export states {due}")
    if found < 0.3:
        raise Bug(f"the export states rho {found:.2f} without the ledger, and {due:.2f} with it")
    return f"the exports state rho {due:.2f} and {found:.2f}"


run(case)
