"""Five nodes, and one link or one node cut among the nodes only. Prints the seconds from a seal to its version."""

# ruff: noqa: E501

import contextlib
import json

import rig

WIDTH, LAYERS = 1000, 4
SETTINGS = rig.ROUNDS | {"goal": 2, "quorum": 2, "deadline_s": 900, "max_maker_share": 1}


async def case(folder, control):
    async with rig.Cluster(folder, 0, 1, 5, ("a",)) as cluster:
        rig.write_model(path := folder / "model.safetensors", LAYERS, WIDTH)
        await cluster.command("init", path, "--yes", *(f"--set={k}={v}" for k, v in SETTINGS.items()))
        await cluster.ready()
        nodes, worst_s = cluster.storage, 0

        async def close_s():
            for _ in range(2):
                async with cluster.phone("a", masked=False) as client:
                    while not isinstance(
                        got := await client.check_in(rig.Profile(budget=LAYERS)), rig.Invitation
                    ):
                        await rig.asyncio.sleep(0.5)
                    deltas = {at: rig.delta(next(cluster._numbers), at, WIDTH**2) for at in range(LAYERS)}
                    number = (await client.submit(got, deltas, 50)).round
            await cluster.published(number, 90)
            await rig.asyncio.sleep(0.3)
            lines = cluster.aggregators[0].log_path.read_text().splitlines()
            return [json.loads(line) for line in lines if '"event": "published"' in line][-1]["close_s"]

        cuts = {"sound": ([], []), "one link": (nodes[:1], nodes[1:2])}
        cuts |= {one.name: ([one], [other for other in nodes if other is not one]) for one in nodes}
        for what, (some, others) in cuts.items():
            with contextlib.ExitStack() as stack:
                for pair in ((some, others), (others, some)) if some else ():
                    stack.enter_context(cluster.cut(*pair))
                rig.say(what, took := [await close_s() for _ in range(2)])
            worst_s = max(worst_s, *took)
            await rig.asyncio.sleep(8 * bool(some))
            await cluster.ready()
    return worst_s > 10, f"the slowest close took {worst_s} s"


rig.main(case, 400, isolated=True)
