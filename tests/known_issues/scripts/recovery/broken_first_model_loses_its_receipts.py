"""A rescue must keep the receipts that the surviving disk has, also those of a broken first model.

Two disks of three are lost while the open round has three receipts, and the model's frozen file is damaged.
Makers must be able to list the three. Needs etcd. `--control` damages nothing.
"""

import asyncio

from tests.known_issues.rigs.recovery import CONTROL, Bug, Rig, Sent, require, run, say, stop


async def case(folder):
    async with Rig(folder) as rig:
        frozen = await rig.load_with_frozen("default", "goal=10")
        await rig.load_with_frozen("de")
        sent = [await rig.phone() for _ in range(3)]
        require(all(isinstance(one, Sent) for one in sent), "a phone was not counted")
        await asyncio.sleep(8)
        await stop(*rig.storage)
        if not CONTROL:
            rig.damage(frozen)
        await rig.rescue(*rig.storage[1:])
        await rig.replace_keys()
        await rig.cli("resume", "--name", "de", "--last-version", 0, "--without-privacy")
        if not CONTROL:
            await rig.cli("init", "--from", "de:0", "--name", "default")
        numbers = {1, await rig.latest(seconds=2)}
        await rig.cli("resume", "--name", "default", "--last-version", 0, "--without-privacy")
        made = await rig.manifest()
        numbers |= {made.version, int(made.previous[1:].partition("-")[0])}
        words = ""
        for number in sorted(numbers - {-1}):
            done = await rig.cli("receipts", number, "--maker", "acme", "--name", "default", check=False)
            words += done.out + done.err
        say("a look-up gives", await rig.look_up(sent[0]))
        await rig.cli("backup", rig.backups, check=False)
    if (named := sum(one.receipt.phone in words for one in sent)) < 3:
        raise Bug(f"{named} of the 3 dropped receipts are named: {words:.400}")
    return "all 3 dropped receipts are named"


run(case)
