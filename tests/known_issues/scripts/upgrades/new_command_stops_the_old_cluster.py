"""Between steps 2 and 3 of the upgrade, `keys adopt` exits with 0 and stops every aggregator of 0.4.0.

Needs etcd and the repository's history. The command writes today's settings into a ledger of format 4.
`--replace-all` runs `keys replace-all` instead. `--control` runs the command of 0.4.0.
"""

import asyncio
import sys

from tests.known_issues.rigs.operator import CONTROL, Bug, run


async def case(rig):
    rig.use("0.4.0")
    await rig.lay_out()
    await rig.start()
    await rig.init("privacy=off")
    await rig.send(3)
    if not CONTROL:
        rig.env = {name: value for name, value in rig.env.items() if name != "PYTHONPATH"}
    if "--replace-all" in sys.argv:
        await rig.endorse()
        done = await rig.cli("keys", "replace-all", "certs", "root.key", "--wait", 15, check=False)
        if "is not published yet" in done.err:
            raise Bug(
                "`keys replace-all` waits for a round that it has made every aggregator unable to close"
            )
        return "the open round was published, or nothing was changed"
    (key := rig.config.with_name("operator.key")).unlink()
    await rig.cli("keys", "generate", key, quiet=True)
    done = await rig.cli("keys", "adopt", check=False)
    await asyncio.sleep(3)
    if not await rig.invited(seconds=25):
        raise Bug(f"`keys adopt` exited with {done.status}, and no phone is invited since: {rig.troubles()}")
    return "phones are still invited"


run(case)
