"""One machine has a storage node and an aggregator, and is imaged. The cluster then grows to three nodes, and
the first node is replaced by a fourth. Later the image is started: old disk, old settings, empty scratch_dir.
All three current nodes run, and every address can reach every other. The control gives the aggregator today's
settings.

Needs `unshare --net --mount`.
"""

import asyncio

from tests.known_issues.rigs.nodes import (
    CONTROL,
    Bug,
    Rig,
    all_ready,
    edit,
    put_back,
    run,
    say,
    snapshot,
    start,
    states,
    wipe,
)


async def case(folder):
    async with Rig(folder, nodes=1) as rig:
        (first,), (aggregator,) = rig.cluster.storage, rig.cluster.aggregators
        assert await rig.round()
        await asyncio.sleep(3)
        snapshot(first)
        old = {node.name: node.config_path.read_text() for node in (first, aggregator)}
        later = [rig.new_host() for _ in range(3)]
        edit(rig.cluster.config_path, storage=[first.url])
        for node in later[:2]:
            await node.start()
            assert (await rig.command("nodes", "add", node.name, node.url))[0] == 0
        await later[2].start()
        assert (await rig.command("nodes", "replace", first.name, later[2].name, later[2].url))[0] == 0
        await wipe(first)
        rig.copy_folders(later)
        second, sent = await rig.round(), rig.sent
        assert second and await rig.round() and (before := await rig.round())
        say("latest is", before["version"])
        await asyncio.sleep(25)  # Nodes call a retired one for a few seconds more.

        await wipe(aggregator)
        await put_back(first)
        for node in (first,) if CONTROL else (first, aggregator):
            node.config_path.write_text(old[node.name])
        await start(first, aggregator)
        await all_ready([aggregator], 40)
        say(await states([first, *later]))
        if not (latest := await rig.version()):
            return "the restored machine serves nothing"
        wrong = [f"latest went from {before['version']} to {latest['version']}"] * (
            latest["version"] < before["version"]
        )
        if (
            (again := await rig.round())
            and again["version"] == second["version"]
            and again["manifest"] != second["manifest"]
        ):
            wrong.append(
                f"two new phones got receipts, and version {again['version']} was published with a second manifest"
            )
        if (found := await rig.look_up(sent[0])) not in (sent[0]["receipt"], None):
            wrong.append(f"a receipt of round 2 is now `{found}`")
        if wrong:
            raise Bug("; ".join(wrong))
        return f"latest is still {latest['version']}, and the receipt stands"


run(case)
