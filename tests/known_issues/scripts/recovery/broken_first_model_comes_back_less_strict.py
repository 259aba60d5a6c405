"""A rescue must take a budget and Q from the manifests that are left, also for a broken first model.

Both are set after the surviving ledger's time, and the model's frozen file is damaged. Every manifest is
left. Needs etcd. `--control` damages nothing.
"""

import asyncio

from tests.known_issues.rigs.recovery import CONTROL, PRIVATE, Bug, Rig, require, run, say, sets, stop, until


async def case(folder):
    async with Rig(folder, ledger_nodes=3) as rig:

        async def has_passed(version):
            return await rig.latest() > version

        frozen = await rig.load_with_frozen("default")
        await rig.load_with_frozen("de")
        await asyncio.sleep(3)
        await stop(rig.ledger_nodes[0])
        await rig.cli("settings", "--name", "default", *sets("goal=5", "quorum=5", *PRIVATE))
        await rig.rounds()
        sent = await asyncio.gather(*(rig.phone() for _ in range(5)))
        require(await until(lambda: has_passed(1), 30), "no private round")
        before = await rig.spent()
        await asyncio.sleep(10)
        await stop(*rig.storage)
        if not CONTROL:
            rig.damage(frozen)
        await rig.rescue(*rig.ledger_nodes[1:])
        await rig.replace_keys()
        await rig.cli("resume", "--name", "de", "--last-version", 0, "--without-privacy")
        if not CONTROL:
            await rig.cli("init", "--from", "de:0", "--name", "default")
        await rig.cli("status", "--name", "default", check=False)
        word = "resume", "--name", "default", "--last-version", 2
        if (await rig.cli(*word, "--without-privacy", check=False)).status:
            await rig.cli(*word, "--spent", before)
        await asyncio.sleep(2)
        latest, after = await rig.latest(), await rig.spent()
        say("a receipt of round 2 is now", await rig.look_up(sent[0]))
        await asyncio.gather(rig.phone(), rig.phone())
        await until(lambda: has_passed(latest), 8)
        made = await rig.manifest()
    if made.version > latest and any(one.applied for one in made.round.layers):
        raise Bug(
            f"version 2 states a budget and Q = 5. Layers then changed with {made.round.phones} phones, "
            f"with the account {made.privacy}, and epsilon went from {before:.2f} to {after:.2f}"
        )
    return f"2 phones changed no layer, and epsilon went from {before:.2f} to {after:.2f}"


run(case)
